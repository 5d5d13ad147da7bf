# On one machine, a stop of under a second marked no slot

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall`, the only builder was stopped for 650 ms. In 5 of 12 cases the empty slot counted as fault-free.

**Cause.** The agent kept every stop, but only the check of several hosts read them. On one machine the supervisor saw the stopped nodes once a second.

**Fix.** The check reads each slot's stops from `state.json`, and the agent reports as soon as a node stops or continues.

**Where else.** `resume` uses the same check for the slots that a killed coordinator had left. Several hosts also report earlier now.
[A late report](late-report-hides-stop.md) has its own fix.

**Test.** `stop_between_two_reports_is_recorded_on_one_machine`. It fails without the fix. The script passed 3 of 3 times.

**Cost.** One read of a small file for each slot.
