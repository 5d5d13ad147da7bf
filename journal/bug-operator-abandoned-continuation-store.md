# `resume` accepted a store from an abandoned continuation

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A backup was resumed twice, and the continuations saved different blocks. One validator's store from the first was then restored into the second.
That validator served conflicting records, and never caught up.

**Cause.** `resume` compared only slots and flush positions, so the store passed as an older copy.

**Fix.** Each host reads the blocks of the last eight slots of every store. If a saved row of `slots.csv` contradicts one, `resume` exits with 2 and names the store.
A run with a violation is exempt, because it may have forked by itself and must still finish.

**Where else.** Several hosts share the check. It cannot see continuations that differ only after the last saved row, or a store that is swapped while the run is in progress.
A node cannot tell such a store from a real fork, which it must not hide, so the run then still ends with a violation of recovery.

**Tests.** `store_of_an_abandoned_continuation_is_refused` fails without the fix. `block_is_foreign_only_if_a_saved_row_of_a_run_without_a_violation_contradicts_it` covers the exemptions.
The finder's script passes.

**Open.** `store_that_differs_only_after_the_last_saved_row_is_foreign` shows the first case, and is expected to panic. The swap during a run
was reproduced with real processes, and has no deterministic test.
Comparing the stores with each other was tried, and refuses the first. It was not kept, because a real fork in the last slots gives
the same input: `resume` would tell the operator to delete a store before the checker has reported the fork. The second needs the rows at each start of a node,
but only the coordinator has them, and a host restarts its nodes without it.

**Cost.** `resume` reads `slots.csv`, and eight blocks of each node.
