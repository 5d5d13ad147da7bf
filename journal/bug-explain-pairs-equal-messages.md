# `explain` can pair a receipt with the wrong copy of a message

**Found by.** A model, while it traced fuzz seed 80156006.

**Symptom.** Under a `delay` of 1,200 ms, `explain --slot 11 --node 0` shows a transit time of 1 ms.

**Cause.** A trace has no message ids. `Trace::parse` pairs each receipt with the latest equal send, which is right if the earlier copies
were lost, and wrong if they are still in flight.

**Fix.** None has been tried. A trace alone cannot tell the two cases apart. Either both engines must trace a sequence number, or `explain`
must omit the send time where several copies are pending.

**Tests.** `equal_messages_in_flight_keep_their_transit_times` is expected to fail.

**Cost.** None.
