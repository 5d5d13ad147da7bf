# The fuzzer reported a stall in which every second slot had a block

**Found by.** Fuzz seed 100141266.

**Symptom.** Under `view-merge-unsigned`: "from slot 128 on, 6 slots of available proposers in a row have no block". The shrunk case has one fault, `omit-proof` on the builder that always bids highest.

**Trace.** The rule has no evidence, so the proposer takes that builder's `noop` bid, and the `timely` validators refuse it. The view no longer binds in the next slot, which has a block. The manual describes this cost of `omit-proof`.
The even slots from 120 to 140 are empty, and all odd ones are proven, so no block waits more than two slots for its successor.

**Cause.** The fault is in the fuzzer. It removed the slots of excluded proposers before it looked for 6 slots in a row without a block. By chance, excluded validators proposed slots 129, 131, 133, 135 and 137.
They were Byzantine but running, and their saved blocks were the reason why the attack could empty the next slot again.

**Fix.** In the run under a weaker rule, a saved block between those slots ends the stall, whoever proposed it. The empty slots of excluded proposers still do not count. The check of `view-merge` is unchanged, because that rule loses no successor.

**What we did not do.** A proposer could prefer its own view under the rules without evidence. That would change the model of the published rule, whose lost successors the studies measure.

**Test.** The fuzz regression `false-stall-between-excluded-proposers`, which fails without the fix. `block_of_an_excluded_proposer_ends_a_stall_only_in_the_second_run` shows that 6 such slots without a block between them still fail.

**Cost.** No run changes.
