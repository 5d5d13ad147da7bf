# One name that no longer resolved blocked the replacement of other hosts

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** No host started on a machine that had returned. [Resolving on the coordinator](field-replacement-resolves-own-name.md) had caused it.

**Cause.** The error of one machine discarded the tasks of all.

**Fix.** Each machine has its own result, and an error is a warning.

**Tests.** `machine_whose_name_cannot_be_resolved_does_not_block_the_others` in `launched_hosts.rs`. It uses the new return type, so it could not run against the earlier code; the finder's scripts showed both bugs there and pass now.
