# A corrupt snapshot shard kept a validator from becoming `ready`

**Found by** an independent test of the protocol core, by a model.

**How it showed.** A validator that was down while the next snapshot was certified, and whose old snapshot shard was corrupt, reported one missing shard until the
end of the run.

**Cause.** `is_snapshot` ignored the certificate on the disk. Once the validator knew a later one, the lost shard entered the backlog of payload repair.

**Fix.** It includes that certificate, which is the only one whose shard the store reports. The node handles the report at once, so no deadline can replace the
certificate in between.

**Where else.** If peers still had the old snapshot, its repaired shard replaced the payload's shard of that slot. This was seen once, and a test of the store
reproduces it. The store now refuses a repaired shard that is not that of the slot's block. The two other effects, on the backlog and on
request batches, needed the snapshot in the backlog.

**Tests.** `lost_shard_of_a_replaced_snapshot_is_not_taken_for_that_of_a_payload` and `repaired_shard_of_a_snapshot_does_not_replace_that_of_the_payload`.
The script passes.

**Cost.** One more read of the chain for each repaired shard.
