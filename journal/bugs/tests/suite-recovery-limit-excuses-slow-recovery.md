# The suite passed a recovery of any length

**Found by.** An independent review of the changed tests, by a model. The [exception for down proposers](../protocol/thirds-seed-4.md) caused it, so no release has it.

**Symptom.** `power-loss` with a partition after the restart passed with a recovery of 20 slots.

**Cause.** The exception read the column `proposer_down`, which also covers a running proposer that has not recovered. A slow recovery thus extended its own limit.

**Fix.** Only a proposer that a `crash` fault of the scenario holds down counts.

**Where else.** The check of unexpected empty slots reads the same column, and relies on these limits to bound the recovery.

**Test.** `proposers_that_have_not_recovered_extend_no_limit` has the finder's scenario, which showed the bug. The test itself was not run without the fix.
