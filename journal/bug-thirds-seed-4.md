# `thirds --seed 4` resumes finality after 7 slots

**Found by.** The robustness suite, whose limit is 5 slots.

**Symptom.** The thirds swap in slot 29, and the next block is saved in slot 36.

**Cause.** The restarted third signs from slot 32 (R1, R2), and the quorum needs it. The scheduled proposers of slots 31 to 35 are all down.

**No rule closes it.** Under `scheduled`, only the slot's one proposer may sign a block (S1), so slots 32 to 35 can have none, and a save needs a new block. Signing before slot 32 would
let a validator with a stale disk sign twice, as the mutants `r2-wait` and `r1-clock-margin` show. Slot 36 is the first in which a block can exist, and it is saved. Another proposer is what
`skip-absent` provides, and this seed passes with it. The manual's promise excepts three proposers in a row that are down.

**Test.** `finality_resumes_in_five_slots_although_the_scheduled_proposers_are_down` is expected to fail. The suite's limit is unchanged.
