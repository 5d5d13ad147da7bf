# On the wall clock, a replaced coordinator confirmed faults that no host applied

Found by an independent test of the operator's tools, by a model.

**Symptom.** A coordinator that continued after a `resume` from a copy accepted `slotsim fault`, and its rows named that fault and not the one of its successor.

**Cause.** The wall clock had no epochs, so nothing told the two apart.

**Fix.** A `resume` beside running hosts raises the epoch. A coordinator that sees a later epoch exits, and it asks the hosts for theirs before it records a fault.

**Test.** `replaced_coordinator_on_the_wall_clock_exits_and_accepts_no_fault`. The script passes.

**Cost.** One more round trip for each `slotsim fault` on the wall clock, or one more timeout if a host is silent.
