# Repairs ahead of a builder's backlog made its proofs late

**Status.** Reduced. A proof with less slack than half a `relay_timeout` can still be late.

**Found by.** An independent test of retrievals, by a model. It was a regression from [the repair budget](tproto-deferred-repair-waits-behind-proof.md), and no release had it.

**Symptom.** With 3 of 10 validators that do not forward, payloads of 2 MB and a builder's uplink of 10 Mbit/s, seed 105 proved 0 of 100 slots instead of 98. Recovery from a short delay was also slower.

**Cause.** Validators that miss chunks in every slot spend the budget in every slot, and the responses delay the proof. The builder also granted the whole budget while it still had the backlog of an earlier slot.

**Fix.** The budget is half a `relay_timeout`, less the backlog from before the payload.

| Proven slots | Without a budget | Before | After |
|---|---|---|---|
| The scenario above, 14 seeds of 30 slots | 402 | 335 | 401 |
| The same, 25 other seeds of 100 slots | 2,482 | 2,385 | 2,439 |
| 8 Mbit/s, a delay of 300 ms in two slots, 14 seeds of 30 slots | 143 | 126 | 143 |
| 14 Mbit/s, proofs of 1 MB, 1% loss, 14 seeds of 30 slots | 298 | 419 | 419 |
| The same with 3% loss | 162 | 420 | 417 |
| 300 random scenarios with slow builders | Not run | 6,027 | 6,036 |

**Attempts.** Subtracting the earlier backlog from a whole `relay_timeout`, or granting nothing after any earlier backlog, fixed only the third row. Removing the budget loses far more under loss than it gains.

**Still open.** Seed 105 proves 55 of 100 slots. In its trace, the builder repairs four or five chunks in a slot, and the proof's median arrival is 3 ms after the deadline.

**Cost.** With 3% loss, 30 further seeds proved 886 of 900 slots instead of 896. The rows of runs in which a builder's backlog exceeds `relay_timeout` can change.

**Tests.** `repairs_for_validators_that_do_not_forward_leave_time_for_the_proof` has two seeds whose slots the program without the fix loses.
`repairs_leave_time_for_a_proof_without_slack` has seed 105, and is expected to fail.

**A cost of the halved budget.** A slow builder [loses slots under packet loss](tfinal-halved-repair-budget-loses-slots.md).
