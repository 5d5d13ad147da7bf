# Builders that restarted in a stall of the votes bid nothing for 13 slots

**Found by.** An independent test of stalls, by a model.

**Symptom.** A `loss` from 19% to 85% of each slot stalled the votes. After a restart of both builders in slot 14 or 30, 13 slots were empty.

**Cause.** A builder replayed saved payloads up to 14 at a time, but fetched those of unsaved blocks one by one. The trace showed one payload a slot.

**Fix.** It requests as many unsaved payloads as a validator's uplink sends in half a slot, and at most 14. It does not do so while it
downloads the chain or if the payloads may have expired, because a snapshot may then replace them.

**Where else.** `execute_unsaved_blocks` and the replay are the only loops that fetch payloads in order. Payloads too large for that window are still fetched one by one.

**Test.** `builders_that_restart_during_a_stall_bid_again_within_six_slots`. Its two cases have 4 and 3 empty slots; we measured the 13 with the
same faults on the earlier program. Restarts in the even slots from 6 to 34 cost 2 to 7.

**Cost.** A builder caches up to 28 more payloads until it has the head's state, as in a replay.
