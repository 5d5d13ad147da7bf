# The slot after a restart of the only builder differs between the engines (open)

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** 2 to 4 of 120 slots are proven on the virtual engine and empty on the live one.

**Cause.** Traces of slot 31 show a race with the close of bidding at 150 ms. The restarted builder has the execution state at 143.3 ms on
the virtual engine and at 157.2 ms on the live one. The 14 ms arise while it retrieves and executes 30 payloads, for which the live engine
charges measured CPU time. Whether CPU time or the choice of peers accounts for them was not isolated. The difference is 10%, inside the 20%
within which the engines' times agree.

**Fix.** None. Any deadline turns a small difference of times into another outcome, and moving this one only moves the race. Equal outcomes
need modelled CPU time on the live engine, which would remove what it measures.

**Tests.** `slot_after_the_restart_of_the_only_builder_does_not_depend_on_cpu_time` is expected to fail: doubling the modelled CPU time
changes outcomes in the same scenario.

**Cost.** None.
