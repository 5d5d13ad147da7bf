# `thirds --seed 4` resumes finality after 7 slots

**Found by.** The robustness suite, whose limit is 5 slots.

**Symptom.** The thirds swap in slot 29, and the next block is saved in slot 36.

**Cause.** The restarted third signs from slot 32 (R1, R2), and the quorum needs it. The scheduled proposers of slots 31 to 35 are all down.

**No rule closes it.** Under `scheduled`, only the slot's one proposer may sign a block (S1), so slots 32 to 35 can have none, and a save needs a new block. Signing before slot 32 would
let a validator with a stale disk sign twice, as the mutants `r2-wait` and `r1-clock-margin` show. Slot 36 is the first in which a block can exist, and it is saved. Another proposer is what
`skip-absent` provides, and this seed passes with it. The manual's promise excepts three proposers in a row that are down.

**The suite's limit was wrong,** because it lacked that exception. It now extends to the slot of the next running proposer, only under `scheduled`, and only if the proposers of the limit's
last three slots are all down. That excuses less than the manual does. The limit on signing follows it, because a validator has nothing to prevote before that slot. That extension applies only to
the restarts of that slot, which the summary lists in `recovery_slots.delayed_signing`.

**Tests.** `finality_resumes_with_the_first_running_scheduled_proposer` runs this seed. `only_three_consecutive_down_proposers_at_the_limit_extend_it` has the cases that still miss the limit.
