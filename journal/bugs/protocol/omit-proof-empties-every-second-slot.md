# Under a weaker rule, `omit-proof` can empty six slots of honest proposers in a row

**Found by.** Fuzz seed 100141266. The bug is open.

**Symptom.** Under `view-merge-unsigned`: "from slot 128 on, 6 slots of available proposers in a row have no block". The shrunk case has one fault, `omit-proof` on the builder that always bids highest.

**Cause.** The rule has no evidence, so the proposer takes that builder's `noop` bid, and the `timely` validators refuse it. The view no longer binds in the next slot, which has a block.
The even slots from 120 to 140 are empty, and all odd ones are proven. By chance, Byzantine validators proposed slots 129, 131, 133, 135 and 137, so every slot of an honest proposer between them was lost.
The chain did not halt, and every row is true.

**What we tried.** Commit b9e834e let the fuzzer count a Byzantine proposer's block as the end of a stall. We reverted it, because a run in which no honest proposer ever has a block would then pass.

**Why it stays.** A proposer without evidence could only prefer its own view to the highest bid. That would be another rule than the published one, whose lost successors the studies measure.
`view-merge` loses no such slot.

**Test.** `omitted_proofs_empty_no_six_slots_of_honest_proposers_under_a_weaker_rule` is expected to fail.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
