# Sampling timers took all memory

**Found by.** New fuzz seeds, run by a model.

**Symptom.** A run with `sampling`, `skip-absent` and shard relays reached 74 GB.

**Cause.** A timer names only a slot, and its handler set one timer for each incomplete sampling of that slot. With several blocks in a slot, the timers multiplied at every expiry.

**Fix.** The handler sets one timer, for the earliest due time.

**Where else.** `ProofTimer::Request` also sets a timer for each block of a slot, but each one consumes an offer, so their number is bounded. `slotsim fuzz` still names no seed if the system ends it for lack of memory.

**Test.** `sampling_timers_of_several_blocks_in_a_slot_do_not_multiply`, which the mutant `sampling-timer` fails. The script passes.

**Cost.** None.
