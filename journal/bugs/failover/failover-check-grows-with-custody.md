# A failover of a long run can take more than 15 s after its timeout

**Found by.** A review of the changes since 0.4.0, by a model.

**Symptom.** We killed one of four hosts on one busy machine, with 16 validators, payloads of 2 MB and no retention, and evicted the shards from the page cache.

| Slots | Shards on the remaining hosts | From the timeout to the move |
|---|---|---|
| 100 | 0.40 GB | 0.7 s |
| 1,733 | 6.95 GB | 6.2 s |

At that rate, 1.1 GB/s, the check alone takes 15 s after about 4,200 slots. We did not run that many. The protocol clock stands still meanwhile and `--host-timeout` does not
apply, so the cost is wall time.

**Cause.** [Before a move](hosts-failover-loses-proven-payloads.md), the remaining hosts read every shard in custody.

**Failed attempt.** We limited the check to the latest 16 payloads. In a run of 12 validators we then killed a host in slot 60, and overwrote the oldest shards of six other validators. The
nodes moved, availability no longer held, and the run exited with 1. With the whole check, no node moved, and after `resume` with the killed host's disks every promise held.
Only a read shows silent damage, so no check of constant length keeps those payloads. Ending each payload's reads at W shards would save a constant factor, 2 in the runs above.

**Test.** `failover_of_a_long_run_reads_no_more_than_its_time_limit_allows` is expected to fail. It counts 40 GB of reads for 10,000 slots, and measures no time. Its assertion holds if the check reads only the
latest batch, which fails `names_the_first_payload_that_the_remaining_disks_cannot_rebuild`. W shards of each payload would still be 20 GB.

**Cost.** The bug stays open. `custody_retention_slots` bounds the shards that are read.
