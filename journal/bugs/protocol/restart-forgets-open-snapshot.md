# A restarted validator took no part in the open snapshot

**Found by.** Fuzz seed 130028725.

**Symptom.** Validator 9 restarted in slot 39 and was `ready`, and then was not `ready` in slot 53, although it was caught up and lacked no shard of a payload.

**Cause.** A validator learned of a snapshot block only when it saved that block. One that restarted with the block already on its disk neither downloaded that snapshot nor attested to it
nor collected attestations. In this case six of 19 validators forgot the snapshot of slot 32, so its
certificate needed all 13 others and formed only in slot 52. Four validators then lacked their shards of a certified snapshot, and were rightly not `ready` while they retrieved them. If more than
a third restart, the snapshot gets no certificate, and expired shards stay for another interval.

**Fix.** With retention, a restarted validator reads the first block of its tip's interval from its disk, unless it has that interval's certificate, and resumes C2 and C3.

**Test.** `retention::restarted_validators_certify_the_open_snapshot` and the case `restart-forgets-open-snapshot.toml`.

**Cost.** One read of one block at a restart, and the download that the validator would have made without the restart.
