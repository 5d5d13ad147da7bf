# After a pause, `committee` lost a further slot or accepted a late proof

**Found by.** An independent comparison of versions, by a model, which saw the lost slots. [The narrower fallback](weaker-rules-lose-honest-blocks.md) caused it, so no release has it.

**Symptom.** The case has four validators, one builder, an equivocator, two pauses and two losses. The table has the sums of seeds 1 to 100.

| Version | Empty slots | Runs that exit with 1 |
|---|---|---|
| 0.4.0 | 375 | 1 |
| d7211fa | 359 | 7 |
| Before the fix | 431 | 49 |
| After it | 361 | 3 |

**Cause.** The pause started while the proof was in transit, so only its builder had it on time. That builder bid `noop` only after observations had given it a reason, and paused validators publish none.
The first proposer after the pause had only the `proven` bid. It signed that bid if it had the proof by then, and nothing otherwise.

**Fix.** Without a committee's decision, a builder also bids `noop` if W `timely` reports have not reached it a sixth of the delay bound before the slot.

**What we tried first.** A `noop` bid from builders that had the proof late left 43 violations, because this builder had it on time. A bid at the start of the slot reached the proposer after its timeout
in all six runs with a `delay` of 90 ms. A bid at the cutoff, as on d7211fa, lets an equivocating proposer drop a timely proof: with 3 of 19 validators down, 3 equivocating and delays of 20 to 100 ms, that version has
7 no-ops in 6,000 slots, and the fix has none.

**Where else.** `view-merge` has no fallback, and bids both outcomes whenever the outcome is open. Under the rules without evidence, a builder bids by its own view by definition.

**What remains.** If the builder is paused too and a hop takes about 90 ms, both bids arrive after the proposer's timeout, and it takes the first. `committee` accepts either outcome after an empty slot, and the checker reports the violation.

**Test.** `pause_of_all_validators_costs_no_further_slot_and_proves_no_late_proof_under_committee`. Without the fix, 72 of 72 runs of that kind proved the late proof; the test itself was not run without it.

**Cost.** A proposer that withholds the observations after an empty slot can obtain a `noop` bid under `committee`, as it could in 0.4.0.
