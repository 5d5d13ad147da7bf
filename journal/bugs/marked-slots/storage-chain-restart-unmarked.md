# A restart after chain corruption was neither named nor marked

**Found by** an independent test of storage, by a model.

**How it showed.** A flipped bit in a running validator's chain emptied its next slot as a proposer. The run exited with 0, and counted the slot as fault-free.

**Cause.** The node restarted inside its process, and only the host agent records unplanned failures.

**Fix.** The node exits with status 5, and the agent restarts it, also on the wall clock. The restart inside the process is gone. Logging the failure from
the node would have needed a new kind in three formats, and would have left the stale state of
[../storage/storage-second-corruption-not-repaired.md](../storage/storage-second-corruption-not-repaired.md).

**Where else.** Builders take the same path, and these exits count toward the limit of five. The `corrupt` disk mode makes the next start verify the whole chain, so
that a hole which is older than 4,096 slots does not surface later as an unplanned failure. The node's `eprintln!` calls, which panicked if
`stderr.log` was on the failed disk, now use the macro that discards errors; that has no test.

**Tests.** `each_corrupt_chain_entry_is_repaired_and_named_as_an_unplanned_failure`. The script passes.

**Cost.** Clients of that node must connect again. The marked slots can make a short run exit with 3.
