# After a fault has lost a payload, the loss of one of three hosts stops the run

**Found by.** An independent test of several hosts, by a model.

**Symptom.** A `crash` fault emptied the disks of 8 of 10 validators, which is beyond the fault model. The two remaining shards of the first payloads were on one host,
which was killed later. No nodes were moved, "because 3 shards of the payload of slot 1 would remain, and 4 are required", and the run stopped as incomplete in 3 of 3 attempts.
Without the kill it completes and reports the violation of availability.

**Cause.** The checkpoint has the lost validators' own shards as spare shards, which is all that their stores need. But `check_counts` requires W shards of every payload
that they held, and `rebuild_shards` can only decode a whole payload. Neither copies a spare shard as it is.

**Fix.** The count skips a slot if every lost store's shard is a spare shard. If a payload cannot be decoded, the decoder returns the verified shards that it has found,
and both the writer and a node's read take the store's own shard from them.

**Cost.** None. Each such payload takes the search of every file, as it did before it failed.

**Test.** `host_with_the_last_shards_of_a_lost_payload_can_be_rebuilt` in `crates/live/rebuild/tests/rebuild/lost_payloads.rs` was expected to fail. It now also rebuilds the
stores and compares their files.
