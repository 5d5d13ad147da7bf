# A search cut a fork's scenario before the fork

**Found by.** An independent test of research results, by a model.

**Symptom.** A search of a fork at slot 1,001 ran 1,000 slots, and confirmed under 5% of no-ops where the scenario has 50%.

**Cause.** `choose_slot_count` read only the last period's settings. It also ignored the backlog of `[transactions]` and the penalty of `protocol.noop_target`, which depend on the length of the run.

**Fix.** Such scenarios are not cut. `--slots` lists the changes of a fork that it drops.

**Cost.** These searches run the whole scenario.

**Test.** `settings_that_depend_on_the_run_length_prevent_the_cut` in `crates/study/search/src/space.rs`, and `truncation_lists_the_changes_of_a_later_fork_as_dropped` in `crates/model/scenario/tests/scenario/fork.rs`. They were seen to fail without the fix.

**Superseded.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md), and `only_the_slots_option_shortens_the_runs` replaces the tests of its rules.
