# A trace omitted the messages of a node whose clock was slots off

**Found by.** A model, while it traced another bug.

**Symptom.** With `trace.slots`, a node whose `clock-offset` exceeded a slot could lack `message_sent` and `message_received`. Its other events were there.

**Cause.** `TracedNode` had only the node's clock, and reports messages within one slot of the selected ones.

**Fix.** Both engines give the wrapper the offset of that clock. It is not in `Context`, so the protocol still cannot read true time.

**Where else.** The collector, which selects all other events, already used true time.

**Test.** `trace_has_the_messages_of_a_node_whose_clock_is_several_slots_ahead` failed before.

**Cost.** None.
