# After a restore from before its join, a machine never joined again

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** It said that it had joined, and waited for a coordinator that did not know it. [The record of its identity](hosts-joined-hosts-cannot-restart.md) had caused it.

**Cause.** The record of the abandoned history overrode the answers of the running hosts.

**Fix.** The records are read only if no host of a generation answers. A machine that starts before the restored run does must still repeat its command.

**Tests.** `machine_joins_although_its_directory_records_a_join_that_the_run_lacks` in `tests/cli/host_restart.rs`. It failed with the earlier program.
