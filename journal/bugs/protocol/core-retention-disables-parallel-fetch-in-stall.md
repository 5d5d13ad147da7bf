# With a short retention, builders that restarted in a stall still bid nothing for 13 slots

**Found by.** An independent test of [the earlier fix](builders-restart-in-vote-stall.md), by a model.

**Symptom.** With `custody_retention_slots = 8`, the scenario of that fix's test had 13 empty slots instead of 4.

**Cause.** A builder fetched unsaved payloads one by one if the first was more than the retention behind the clock. Payloads expire by saved slots, so none expires during a stall.

**Fix.** The age of that payload counts only if the builder knows a later certified snapshot. Otherwise the age of its head counts, because an old head means that its chain may be incomplete.

**Where else.** The replay of saved payloads sets its window by the payloads that have arrived, and not by the clock.

**Test.** The third case of `builders_that_restart_during_a_stall_bid_again_within_six_slots`. We did not run that case without the fix. The script has the same faults, and now gives 4 empty slots instead of 13.

**Cost.** In 127 random stalls with a retention of 8 to 16 slots, empty slots fell from 934 to 876, and no run proved fewer blocks. Of 113 runs with long outages of builders and no stall, one lost a further slot.

**Large payloads.** The finder also saw 9 and 11 empty slots with 2 MB payloads and no retention. This fix does not affect those runs, and they break no promise.
In the trace of the second, the builders restart in slot 30 without a snapshot, and need 30 payloads while the `loss` still drops every message for two thirds of each slot.
Most retrievals time out, and several payloads that arrived early are fetched again. Progress is promised only once the fault has ended.

We ended the `loss` 0, 2 or 20 slots after the restart in 192 runs, with 7 or 40 validators, 1 to 6 builders and restarts in slots 10 to 70. Up to 21 slots were empty, and
a block was always saved within 3 slots of the end, against the limit of 5. `block_is_saved_within_five_slots_after_a_stall_in_which_builders_restarted` checks that limit.
