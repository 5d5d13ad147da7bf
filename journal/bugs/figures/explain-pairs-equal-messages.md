# `explain` can pair a receipt with the wrong copy of a message

**Found by.** A model, while it traced fuzz seed 80156006.

**Symptom.** Under a `delay` of 1,200 ms, `explain --slot 11 --node 0` shows a transit time of 1 ms.

**Cause.** A trace has no message ids. `Trace::parse` pairs each receipt with the latest equal send, which is right if the earlier copies
were lost, and wrong if they are still in flight.

**Fix.** A pair is ambiguous if an equal message on its link has another or an unknown send time, and a listing then shows only one end of it.
The totals of the timeline do not depend on the pairing. A narrower rule, which hides a time only while several copies are pending, is not enough:
retries that began before the selected slots alternate with their receipts, so each receipt finds exactly one pending copy, the wrong one.

**Tests.** `explain_shows_no_transit_time_below_the_delay_of_repeated_messages` fails without the fix.
`pairs_of_equal_messages_are_ambiguous_unless_they_have_one_send_time` replaces the test that was expected to fail, and includes its trace.

**Cost.** Messages that repeat, such as relay acknowledgements, are listed with one time instead of two.

[A later fix](explain-pairs-untraced-send.md) covers copies from outside the selected slots.
