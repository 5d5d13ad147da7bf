# Under `sampling`, a payload that was released just after its slot was called missing

**Found by.** An independent test of the open leads of 0.6.0, by a model.

**Symptom.** A `withhold-payload` fault with a `release_at` of 105% gave the reason `payload-missing`, and `payload-late` under `full`.

**Cause.** Validators that sample report no late payload, so the time of the release decides. The limit was the end of the slot, but gossip accepts a payload until the observation deadline two slots later.

**Fix.** The limit is that deadline. Within one delivery time before it, the two modes can still give different reasons.

**Failed attempts.** The time at which the block is saved is too early, and the time at which its row is final is too late.

**Cost.** None.

**Test.** `payload_that_is_released_after_its_slot_is_late_until_gossip_prunes_it` in `crates/virtual/tests/reasons.rs`. It was seen to fail without the fix.
