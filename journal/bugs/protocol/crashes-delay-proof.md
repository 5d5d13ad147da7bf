# Crashes in and just before a slot make its block a no-op under `committee` (open)

**Found by.** Fuzz seed 190114429.

**Symptom.** Three of 12 validators crash in slots 2 and 3, with `relay_count = 1`. The proof of slot 3 is released at 172 ms, but its last arrival is at 983 ms, after the deadline of 780 ms.
Seven validators are timely, one fewer than a quorum, and the block becomes a no-op with the reason `split-view`. The five promises hold.

**Cause.** It was not traced. The crashed validators are probably the relays of the proof.

**Attempt.** None.

**Test.** `crashes_during_a_slot_make_no_honest_block_a_noop_under_committee` is expected to fail.
