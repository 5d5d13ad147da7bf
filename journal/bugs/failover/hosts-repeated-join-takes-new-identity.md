# After a power cut, a repeated `host --join` took a new identity and blocked its own port

**Found by.** An independent test of several hosts, by a model.

**How it showed.** The process waited for a majority that needed its own earlier identity.

**Cause.** A restarted host answered with the empty list of its old bundle, and the joining process never looked again.

**Fix.** [The directory records the identity](hosts-joined-hosts-cannot-restart.md). For a directory of 0.6.0, which has no record, a process that learns that its address belongs to a host of the run continues as that host.

**Tests.** `joined_host_starts_from_its_directory_while_nothing_else_runs` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0. `repeated_join_continues_the_host_that_an_earlier_attempt_has_added` covers the second part.
