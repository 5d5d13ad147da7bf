# `slotsim-history` took a burst to a lagging node for a rollback

**Found by.** An independent test of clients, by a model.

**Symptom.** A node behind a partition answered a burst with `not_saved`, and the history checker reported a rollback. With retention it also rejected correct expiries.

**Cause.** The checker did not know the slot of a burst, so it read the answer as "nothing is saved".

**Fix.** A burst names its slot like any other payload request.

**Where else.** Every other request that has a slot was listed.

**Test.** `burst_that_gets_not_saved_is_a_rollback_only_for_a_reported_slot` failed before, and also has the real rollback. The script passes.

**Cost.** None.
