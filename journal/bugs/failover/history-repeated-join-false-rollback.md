# A repeated `host --join` admitted one address twice

**Found by.** An independent test of client histories, by a model.

**How it showed.** The coordinator read the events of one process under two indices, and accused its validators of rollbacks.

**Cause.** Each attempt has a new id, a host kept proposing the abandoned one, and the log compared only ids.

**Fix.** The leader appends no join with the address of a committed or accepted one, and the proposer then drops it. The waiting process continues as the host that has its address. The check is not part of applying an entry, so a log of 0.6.0 keeps its indices.

**Tests.** `attempts_to_join_from_one_address_add_one_host` in the supervisor's simulation failed without the fix. The simulation's hosts all had one address, and now have distinct ones. `repeated_join_continues_the_host_that_an_earlier_attempt_has_added` covers the waiting process.
