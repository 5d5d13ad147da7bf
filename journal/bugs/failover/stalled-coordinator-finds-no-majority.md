# A stalled second coordinator found no majority among intact hosts

**Symptom.** A `resume` that was stopped for a while exited with "no majority", and named hosts whose directories were intact. A tester saw it once.

**Cause.** A stalled process skips its ticks, so its old statuses still counted as fresh. One new status showed a later generation, which the old ones lacked.
A `resume` that has heard every host fails at once. A scripted history gave the same message. The tester's run itself could not be repeated.

**Fix.** A refusal from statuses takes effect only if every host gives the same result for a later poll. That costs one tick.

**Test.** `second_coordinator_that_stalls_at_its_start_finds_the_majority`.
