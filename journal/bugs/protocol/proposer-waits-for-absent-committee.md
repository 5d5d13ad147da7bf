# Proposers waited in every slot for evidence that a committee could not form

**Found by.** Fuzz seed 1004056.

**Symptom.** 191 of 575 validators are down, and each hop takes a third of the prevote deadline. Under `committee` with 465 of 514 seats, no slot from 4 to 32 had a block. The case passes under `view-merge`.

**Cause.** The remaining validators were all `timely`, and too few for evidence. Each proposer waited a quarter of the prevote deadline for it. Its block then missed some validators, and the quorum needed all of them.
After a slot without a block, this rule accepts either outcome without evidence, so that wait could not help.

**Fix.** Under `adaptive`, a proposer does not wait after such a slot if it and half of the stake are `timely`, and the data has a source. The slot right after a block can still be lost. `simple` is unchanged.

**Cost.** The rows of `committee` runs with empty slots change. `late` evidence that would have formed during the wait no longer prevents one `proven` block, which may then fail.

**Test.** The regression case `proposer-waits-for-absent-committee` failed without the fix.
