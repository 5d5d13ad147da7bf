# `on-demand-volatile` dropped a timely proof after a crash

**Found by.** The manual admitted it, and a model reproduced it.

**Symptom.** A crash after the deadline changed frozen views, and made a timely block a no-op.

**Cause.** The mode omitted the flush of a view. [No other flush can hold that view](../../decisions/flushes.md), and the omission was its only difference from `on-demand`.

**Fix.** A new run, sweep or search refuses the value and names `on-demand`. An existing run still opens, and its nodes flush the view when it is resumed.

**Test.** `removed_values_are_refused_only_for_a_new_run`, and the flush count in `slot_without_faults_costs_the_documented_signatures_and_flushes`. We did not run them without the fix. The script passes.
`shard_is_durable_before_a_proven_prevote` used the mode, and now delays a shard past the deadline. The mutant `o1-flush` moved from the specification to the voter, so only a cluster test catches it.

**Cost.** Users of the mode lose its speed: a slot of `standard` took 241 ms with it in 0.4.0.
