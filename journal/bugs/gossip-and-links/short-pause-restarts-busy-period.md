# A short pause restarted the busy period of a saturated downlink

**Found by.** An independent test of recent fixes, by a model. It is a regression of [the rule for bursts](slow-uplinks-start-backoff.md).

**Symptom.** Six of ten validators had links of 4 Mbit/s and a `pause` of 30 ms in every second slot. The backoff did not start, and more honest blocks became no-ops.

**Cause.** The chunks that arrive during a pause all get its end as their time. Their gap of zero counted as a burst at any mean rate.

**Fix.** Neither a gap of zero nor the next gap counts as a burst.

| Slots not proven | Before the regression | With it | Now |
|---|---|---|---|
| The case, live, of 300 | 13 | 59 | 12 |
| The case, virtual, of 1,800 | 255 | 612 | 216 |
| Without pauses, virtual, of 3,000 | 19 | 19 | 19 |
| The case of slow uplinks with 2% loss, virtual, of 1,000 | 134 | 9 | 9 |

**Cost.** None was measured. A pause that delays only one chunk can still restart the period.

**Test.** `blocks_are_proven_if_slow_validators_have_short_pauses` runs the case.
