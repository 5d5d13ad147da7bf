# `check` of a killed run reported expired payloads as lost

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a stopped coordinator was killed under `--clock wall`, `check` exited with 1.

**Cause.** It decided expiry by the recording, and the disks were 25 slots ahead.

**Fix.** For a run that is not complete, a payload that lacks shards counts as expired if a validator's stored chain has passed the end of
its custody.

**Where else.** The chain is read after the shards, so the rule also holds for a run in progress.

**Test.** `payload_of_a_killed_run_is_lost_only_if_it_has_not_expired_on_the_disks`, which has both cases. The tests were not run without
the fix.

**Script.** The unchanged script passes.

**Cost.** None.
