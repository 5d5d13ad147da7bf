# Leads about faults and results that needed no change of the code

Independent tests by models saw these once, or read them from the code.

| Lead | Finding |
|---|---|
| `fault --end` between two occurrences cancels the later ones. | `FaultChange::End` is defined that way, and nothing else could stop a fault with `every` or `probability`. The manual did not say so, and now does. |
| A `duration` beyond `slots` is cut. | The schema defines it as "the length, if the fault ends before its last slot does". Both keys are limits, and the manual now says that the first applies. |
| `vanish` does not take precedence over `omit-proof`. | `omit-proof` changes the bid, and a builder vanishes only after its bid, so both apply (`builder_that_will_vanish_still_omits_the_proof_from_its_bid`). The manual's sentence was too broad. |
| `noop-run` gives 28 no-ops, not 30. | The proposers of slots 14 and 40 are among the crashed validators, so those slots are empty, with the reason `proposer-down`. The manual's description is corrected. |
| Interrupted sweeps of old releases were not tested. | Sweeps of 20 runs were interrupted under 0.2.0, 0.3.0 and 0.4.0. `sweep` refuses each, names both versions and changes no file. `report` opens each, and `check` gives 0 for the finished runs and 3 for the interrupted one. The old release can then still finish the sweep. |

The other leads of that list were bugs: [joined runs of no-ops](../marked-slots/marked-slot-joins-noop-runs.md), [`diff` after `slotsim fault`](../scenarios-and-faults/diff-ignores-fault-commands.md)
and [a scenario that was read for each point](../sweeps-and-searches/results-search-rereads-scenario.md).
