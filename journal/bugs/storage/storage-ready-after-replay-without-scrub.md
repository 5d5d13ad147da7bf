# After a replay, a validator was `ready` with a corrupt shard

**Found by** an independent test of storage, by a model.

**Symptom.** A bit of an old shard flipped while the run was interrupted. After `resume` the validator was `ready` for 40 slots, until the
periodic scrub reached that shard.

**Cause.** A replay declared the custody verified, and nothing requested a scrub afterwards. It also cancelled a full scrub in progress,
and moved the periodic scrub back to the lowest slot. Reading the code showed a second way: every opening counted the last 256 slots as
verified, although a store with a backup skips that verification.

**Fix.** A store that was not verified before a replay starts a full scrub at its end, unless a rebuild verifies all of its files. The
periodic scrub keeps its position. A store with a backup counts no slot as verified at its opening.

**Cost.** After `resume` or the restart of a host, each validator reads its archive once, at up to 256 slots a second, and is not `ready`
meanwhile. No row depends on that.

**Tests.** `replay_neither_replaces_nor_cancels_the_scrub_after_an_opening` and
`short_store_with_a_damaged_shard_is_not_verified_at_its_opening`. Both failed without the fix. No test covers the periodic scrub's position.
