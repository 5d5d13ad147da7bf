# The recorder took an upgraded run for another chain

**Found by.** An independent test of the fixes for clients, by a model.

**Symptom.** `slotsim-history record` stopped when 0.5.0 resumed a run of 0.4.0.

**Cause.** Every response had to repeat the chain header of the first, and nodes of 0.4.0 send none.

**Fix.** A header with the genesis' chain id is always accepted.

**Tests.** `header_with_the_chain_id_of_the_genesis_is_always_accepted`. The finder's script passes.

**Cost.** None.
