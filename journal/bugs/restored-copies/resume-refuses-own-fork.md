# `resume` refused a run's own fork as another continuation

**Found by.** An independent test of runs on several hosts, by a model. It was a regression of the [comparison at the last saved row](resume-accepts-other-continuation.md), and was never released.

**Symptom.** The coordinator was killed, and a fault then erased the disks of all nodes, so the chain began again from genesis. `resume` exited with 2 and named
"different continuations". The run could not finish, and its violation was never reported.

**Cause.** A store counted as foreign if its chain skipped the block of a saved row. The run's own chain does so after such a fork, and the exemption for violations
did not apply, because the checker had not yet read the events of the fork.

**Fix.** That part of the comparison is undone. A store is foreign only if its last block up to the last saved row differs from the row of that block's slot.
A chain that forks after the evidence's end adds blocks only in later slots, whether it continues from genesis or from an older block.

**Test.** `run_that_forks_after_the_last_saved_row_is_not_refused` fails without the fix.

**Open.** Another continuation passes `resume` if all its slots from the divergence to the last saved row are empty, because its stores give the same input as such a fork.
Exempting only nodes that logged a lost disk after the evidence's end would not be enough, because a node can lose its disk earlier and stay down until the fork.
`store_that_skips_the_block_of_a_row_is_foreign` shows the case, and is now expected to panic.
