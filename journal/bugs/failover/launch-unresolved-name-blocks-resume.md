# `resume` failed if the name of a lost machine no longer resolved

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** "cannot resolve c", although the other machines had all data.

**Cause.** The launch resolved each machine without a host, and returned the error.

**Fix.** Such a machine gets no task, and [its replacement](launch-unresolved-name-blocks-replacement.md) warns later.

**Tests.** `machine_whose_name_cannot_be_resolved_does_not_block_the_others` in `launched_hosts.rs`. It uses the new return type, so it could not run against the earlier code; the finder's scripts showed both bugs there and pass now.
