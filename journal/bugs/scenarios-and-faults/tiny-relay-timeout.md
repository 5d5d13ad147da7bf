# A `relay_timeout` of 1 us made a run very slow

**Found by.** A lead from an independent test, by a model.

**Symptom.** Ten slots of 20 validators took 29 s at 1 us, 1.0 s at 100 us, 0.23 s at 1.2 ms and 0.20 s at the default.

**Cause.** Retries repeat at that interval until a deadline.

**Fix.** A new run refuses a value below 0.1% of the slot, which is also the limit of the gossip heartbeat.

**Test.** `removed_values_are_refused_only_for_a_new_run`. We did not run it without the fix.

**Cost.** A scenario with such a value must raise it.
