# A validator that was still syncing a long chain violated recovery

**Found by.** An independent test, by a model.

**Symptom.** A validator was down for all 50,000 slots of a virtual run. It had not synced the chain within the 8 extra slots, and the run exited with 1.

**Cause.** The checker allowed five saved slots after any restart, although the time of a sync grows with the chain.

**Fix.** The five slots count from the last progress of the sync. Progress is a new minimum of the records that the node lacks, so a sync that is no faster than
the chain makes none. The step that ends the sync does not count, so a node that catches up in one step has the same limit as before.

That alone turned the false violation into exit status 3. The virtual engine therefore also continues while such a verdict is open. The count of missing records
must fall, so the run ends. The fuzzer fails any case that needs those slots, so it excuses nothing new.

| Rejected option | Reason |
|---|---|
| A limit that grows with the chain | It needs a rate, which depends on the links. One validator took 2, 14 and 24 slots for 3,000 records at 2, 1 and 0.5 Mbit/s. |
| Let a node that makes progress pass | It has not shown the same records, nor signed again. |

**Tests.** `long_syncs.rs` of the run directory, and `run_continues_until_a_long_sync_has_ended_or_has_stopped`.

**Run.** `standard` with 330 of 1,000 validators down exited with 0 after 50,000 virtual slots. The slowest validator needed 9 slots to catch up.
With 333 down it also exited with 0, both before and after the limit on sync requests, and the slowest needed 10 slots. A time limit interrupted the second run in slot 48,476, and `resume` finished it.

**Wrong guess.** A sync later seemed to stall after a dropped message. The virtual engine had begun to discard the events after the extra slots.

**Limits.** A run on the wall clock waits for at most 30 slots, and recovery is then incomplete. A builder's replay reports no progress, so a run waits for it [a bounded time](run-ends-before-open-verdict.md).
