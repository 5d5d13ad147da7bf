# `resume` wrote one slot's events to the trace twice

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After SIGKILL and `resume`, `time_ms` went back by one slot.

**Cause.** A slot's events reach the trace before its frame reaches the evidence, and `resume` appended.

**Fix.** `resume` truncates the trace at the first event that it will check again.

**Where else.** A partial last line is removed too.

**Test.** `resumed_trace_has_each_event_once_after_a_kill_in_any_part_of_its_write`. The tests were not run without the fix.

**Script.** The unchanged script passes, with six trials.

**Cost.** `resume` reads the trace once.
