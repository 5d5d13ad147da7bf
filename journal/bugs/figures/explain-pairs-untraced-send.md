# `explain` paired a receipt with a later send

**Found by.** An independent test of the results, by a model.

**Symptom.** With 10 validators, 2 builders and a `delay` of 3,700 ms in slots 1 to 20, `explain --slot 6 --node 0` listed a transit time of 108 ms.

**Cause.** The selected slots had one send and one receipt of a repeated message. The receipt was of a copy from before them, and the copy that was sent in them
arrived after them. The slots between an explained slot and a late successor are not traced either.

**Fix.** `Trace::mark_untraced_sends` keeps a pair only if every slot is traced from the first in which the message can exist to that of its receipt. That first
slot follows from the slot that the message concerns, the bid cutoff and the largest `clock-offset`. The timeline omits a first send for the same reason.
Tracing from slot 0 would exceed the size limit of a trace, and no earlier start is safe for every delay.

**Tests.** `every_listed_pair_of_times_belongs_to_one_copy` compares the listings with the true times of two copies that are lost, overtaken or outside the trace.
It, `timeline_omits_a_first_send_that_may_precede_the_trace` and `explain_pairs_no_receipt_of_a_message_from_before_its_slots` fail without the fix.
`equal_messages_in_flight_keep_their_transit_times`, which c801371 had removed, is restored with its trace and its exact transit time, and now checks the listings.

**Cost.** A message about an older slot or about none, such as a relay acknowledgement, is listed with one time even if it has no copy.

**Limit.** `timing.clock_skew` is not added to the offset, because that would hide every time of the parent's proof. It is at most half a slot, so it can matter only
for a repeated message about the parent whose first copy is sent within the skew of that slot's start.

**Regression.** An independent test, by a model, found that one early `clock-offset` hid the send times of every later slot. An offset now counts only if its clock
reached the listed slots, which `explain_lists_transit_times_long_after_a_clock_offset` shows.
