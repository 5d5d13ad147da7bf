# The throughput of an interrupted run was divided by slots that never ran

**Found by.** An independent test of research results, by a model.

**Symptom.** After 347 of 50,000 slots, the summary said 531 B/s instead of 76.5 kB/s.

**Cause.** The duration included every unsaved slot, and those include the slots that never began.

**Fix.** The duration is that of the rows. The unsaved slots of a halt have rows, and still count. The other rates of the summary, of `diff` and of sweeps already divide by rows or by simulated slots.

**Cost.** None. The sealed summary of a run that 0.6.0 interrupted keeps its figure until the run is resumed.

**Test.** `crates/virtual/tests/theory/throughput.rs`. It was seen to fail without the fix.
