# A trace omits the messages of a node whose clock is slots off (open)

**Found by.** A model, while it traced another bug.

**Symptom.** With `trace.slots`, a node whose `clock-offset` exceeds a slot can lack `message_sent` and `message_received`. Its other events are there.

**Cause.** `TracedNode` has only the node's clock, and reports messages within one slot of the selected ones.

**Fix.** None has been tried. The engines would have to give it the true time.

**Test.** `trace_has_the_messages_of_a_node_whose_clock_is_several_slots_ahead` is expected to fail.
