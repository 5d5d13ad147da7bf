# A late proof is accepted, and the summary reports no excess of the fault model

**Found by.** Fuzz seed 150147480. The reduced case also fails on 0.4.0.

**Symptom.** Validity is violated in slot 325 with "late proof accepted", and `fault_model_excesses` is empty.

**Cause.** With 5 validators, W is 2. One validator's clock was behind in slots 324 to 326, so it froze a `timely` view of a late proof. The chain then stalled until slot 344.
A second validator equivocated in slot 343, and its observation completed `timely` evidence with that view. The case passes without either fault.

W validators were therefore faulty for this block, but never in the same slot. A frozen view lasts until its block is decided, while the checker counts a slow clock only during the offset.
The violation is true, and the run exits with 1.

**Attempt.** A proposer with Q `late` observers ranked `timely` evidence below `late` evidence. The seed passed, but the reduced case failed under 19 of 30 seeds with and without that change, so we did not keep it.
The checker could count such a validator until the block is saved. We left it unchanged, because the fuzzer would then excuse more late proofs.

**Fix.** The checker now does count it, but only a validator whose `timely` view was late in true time, and only until that block is saved. The violation and
the exit status are as before. The summary adds the excess, which the fuzzer accepts as the cause, as it does for any W slow clocks.

**Replaced test.** `corrected_slow_clock_and_later_equivocator_cause_no_late_proof` was expected to fail with the late proof. Its unchanged case is now a regression
case of the fuzzer. `validator_stays_faulty_while_the_view_of_its_slow_clock_can_decide_a_block` requires the exact slots of the excess.

A model that had not written the change read both tests. The case file is unchanged. Its expectation is weaker than the old one, because the late proof is still accepted
and the excess now excuses it. The second test is an addition, in which the equivocation lasts until slot 24 instead of 17.
