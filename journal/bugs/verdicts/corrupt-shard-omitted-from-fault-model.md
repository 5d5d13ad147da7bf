# A corrupt shard alone did not count toward the fault model

**Found by.** A reading of the store's recovery, by a model.

**Symptom.** If shards were corrupted on W or more validators whose chains stayed intact, `fault_model_excesses` was empty.

**Cause.** A node logged a lost disk only for its log and its chain.

**Fix.** It also logs each finding of a lost shard, at its start or later. The validator then counts as faulty until the audit finds its shards again and that
slot is saved. This is no lost disk, so it excuses no rollback, lower lock or changed view.

**Where else.** Corruption counts from its discovery. A snapshot's shard does not count, because the store cannot tell a lost one from one that never arrived.

**Tests.** `corrupt_shard_makes_its_validator_faulty_until_it_is_repaired`, its twin `corrupt_shard_excuses_no_rollback`, and
`opening_names_a_lost_shard_once_and_the_shards_that_outlast_their_chain`. They do not compile without the fix.

**Cost.** A further kind of entry in the event log and the evidence. The checker reads that validator's later shards once.
