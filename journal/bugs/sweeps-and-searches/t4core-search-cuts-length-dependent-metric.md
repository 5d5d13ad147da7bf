# A search cut the scenario although its metric grows with the length

**Found by.** An independent test of the core, by a model.

**Symptom.** A search of 20,000 slots ran 1,000, and confirmed `longest_noop_run<7.5` for a value at which whole runs have 8 to 10.

**Cause.** Without `--slots`, a search cut each scenario that matched no entry of a list of exceptions. The list did not consider the metric, and five earlier bugs had each added to it.

**Fix.** The default cut is removed. Only `--slots` shortens the full runs, and the guide says that the answer then holds for that length. The exploration still uses short runs, whose errors cost only time.

**Rejected.** A list of safe cases, of which the narrowest is a rate in a scenario without faults. Seven such runs of 4,000 to 6,000 slots showed no trend, but that is no proof.
The first slot differs from the others and is 0.1% of 1,000 slots, which is a usual threshold. Queues can grow slowly at the very limit that a search approaches.
A violation or an incomplete run also changes the result, and a longer run is likelier to have one.

**Test.** `only_the_slots_option_shortens_the_runs` in `crates/study/search/src/space.rs`, which was seen to fail without the fix. It replaces the eight tests of the removed rules.

**Cost.** A search of a long scenario takes up to as many times longer as the scenario is longer than the former cut: 10 for `standard`, and 50 for 50,000 slots without scheduled faults.
The guide's first example now has `--slots 5000`, which is the length that it had. The tutorial's search and the guide's second one were never cut.
