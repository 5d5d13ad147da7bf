# `resume` accepted a store from an abandoned continuation

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A backup was resumed twice, and the continuations saved different blocks. One validator's store from the first was then restored into the second.
That validator served conflicting records, and never caught up.

**Cause.** `resume` compared only slots and flush positions, so the store passed as an older copy.

**Fix.** Each host reads every store's chain at the last saved row of `slots.csv`. If the rows contradict one, `resume` exits with 2 and names the store.
A run with a violation is exempt, because it may have forked by itself and must still finish.

**Where else.** Several hosts share the check. It cannot see continuations that differ only after the last saved row.
[A run directory of another continuation, and a store that is swapped during a run](resume-accepts-other-continuation.md), have their own entry.

**Tests.** `store_of_an_abandoned_continuation_is_refused` fails without the fix. `block_is_foreign_only_if_a_saved_row_of_a_run_without_a_violation_contradicts_it` covers the exemptions.
The finder's script passes. The first test now waits for the slot that its fault command names, and asserts that the two continuations differ there.

**Open.** `store_that_differs_only_after_the_last_saved_row_is_foreign` shows that case, and is expected to panic.
Comparing the stores with each other was tried, and refuses it. It was not kept, because a real fork in the last slots gives
the same input: `resume` would tell the operator to delete a store before the checker has reported the fork.

**Cost.** `resume` reads `slots.csv`, and a few blocks of each node.
