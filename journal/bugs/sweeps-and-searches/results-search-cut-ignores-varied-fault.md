# A search cut its runs by the file's faults

**Found by.** An independent test of research results, by a model.

**Symptom.** With `faults.0.every=500..5000`, every run had 1,000 slots, and a value that satisfies the constraint was rejected.

**Cause.** The run length was chosen once, before the varied values were applied.

**Fix.** If any varied value changes a setting on which the cut depends, the runs keep the scenario's length. One length that suits every
value rarely exists, and a length for each value would unpair the runs.

**Tests.** `varied_schedule_prevents_the_cut`. The finder's script passes.

**Cost.** Such searches simulate whole runs unless `--slots` is given: 10,000 slots instead of 1,000 in the finder's case.

**Superseded.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md), and `only_the_slots_option_shortens_the_runs` replaces the tests of its rules.
