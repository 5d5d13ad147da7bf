# `search` cut recurring disk losses to their first period

**Found by.** An independent test of the figures, by a model.

**Symptom.** Pairs of 7 validators lost their disks every 1,000 of 8,000 slots. `search` confirmed from runs of 1,000 slots that no payload is lost, but each whole run lost over 6,000.

**Cause.** A repair covers the whole history, so it takes longer in each period. `choose_slot_count` took one period of any recurring fault as representative.

**Fix.** A crash that damages a disk prevents the cut, also at a varied value. So does a retention that ends within the run, because a shorter run expires fewer payloads or none.

**Test.** `disk_damage_and_retention_prevent_the_cut`, which failed without the rule for retention; the other rule was not removed alone. The finder's search now runs all 8,000 slots, finds the violation and exits with 1, which its script reports as a harness error.

**Cost.** Such searches run whole scenarios unless `--slots` is given.

**Superseded.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md), and `only_the_slots_option_shortens_the_runs` replaces the tests of its rules.
