# Each clock step before genesis added a sequence of deadlines

**Found by.** An independent test of the core, by a model.

**Symptom.** With a `clock-offset` of -2 h and `clock-drift` on one node, a run's time was quadratic: 31.7 CPU seconds for 4,000 slots of 13 nodes, against 3.8 s with the drift alone.

**Cause.** A clock step sets the deadline timer and the bid timer again. The older copy was recognized by its slot, but before genesis that slot is always 0.
No copy was dropped, and each set its own successor.

**Fix.** `TimerSequence` also records when the first copy expires, and drops a copy that expires before the pending timer is due. Validators and builders share it.

**Not chosen.** Setting no copy while the deadline is over a slot away would fix the drift, but a clock that alternates between true time and a time before genesis would still collect copies.

**Cost.** None.

**Test.** `clock_steps_before_genesis_leave_one_sequence_of_each_timer` has both kinds of step, for a validator and a builder. It failed without the fix.
