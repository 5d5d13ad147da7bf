# The slot after a restart of the only builder differed between the engines

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** 2 to 4 of 120 slots were proven on the virtual engine and empty on the live one.

**Cause.** Traces of slot 31 showed a race with the close of bidding at 150 ms. After retrieving and executing 30 payloads, the restarted
builder had the execution state at 143.3 ms on the virtual engine and at 157.2 ms on the live one.

**Fix.** Nothing was changed for this bug alone. After the fixes of retrievals and of the builders' recovery, this scenario no longer has
the race. [A race with another deadline](core-late-votes-differ-between-engines.md) can still decide a slot differently.

**Tests.** `slot_after_the_restart_of_the_only_builder_does_not_depend_on_cpu_time` doubles the modelled CPU time, and failed before those
fixes. The finder's script passes five times.

**Cost.** None.
