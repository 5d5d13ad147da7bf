# A very slow run never completed a checkpoint

**Symptom.** Found by reading. With more than about 20 s of wall time a slot, each checkpoint timed out after 60 s, before the checker had passed it.

**Fix.** Each timeout doubles the next one. Starting the timer some slots after the checkpoint would not have covered a slow copy.

**Test.** `checkpoint_completes_in_a_run_whose_slots_take_longer_than_the_first_timeout`.
