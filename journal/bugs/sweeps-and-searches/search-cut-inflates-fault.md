# A search cut a scenario whose fault does not repeat

**Found by.** An independent test of research results, by a model.

**Symptom.** A crash of 240 s without `slots` costs 2% of 10,000 slots. The search measured 20% in 1,000 slots, and found no value for `lost_percent<10`.
With 1,400 slots and a fault in `1-400` of every 1,000, it confirmed `noop_percent<50` for a scenario with 57%.

**Cause.** `choose_slot_count` ignored `duration`, and took a fault's share of one period for its share of the scenario.

**Fix.** A fault with a `duration`, no `slots` and a `probability` above 50% prevents the cut, also if a varied key makes it so. So does an incomplete last period,
unless the scenario has 100 whole ones.

**Tests.** `fault_with_a_duration_is_cut_only_if_it_recurs` and `incomplete_last_period_prevents_the_cut_unless_it_is_negligible`. Both fail without the fix.

**Cost.** These searches use the whole scenario unless they have `--slots`. That includes such a fault of the `proposer`, although it recurs in each slot.

**Superseded.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md), and `only_the_slots_option_shortens_the_runs` replaces the tests of its rules.
