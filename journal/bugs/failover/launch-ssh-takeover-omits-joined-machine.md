# `resume --bundle --ssh` did not start a host that had joined on another machine

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** With a bundle from before the join, `resume` timed out without a majority. Version 0.6.0 does that too.

**Cause.** A host that the logs name was [given only to a machine that the launcher lists](hosts-bundle-predates-replaced-host.md).

**Fix.** With `--ssh`, the machine of such a host is added once it refuses connections.

**Test.** `ssh_starts_a_host_that_has_joined_on_another_machine` in `launched_hosts.rs`. It failed without the fix.
