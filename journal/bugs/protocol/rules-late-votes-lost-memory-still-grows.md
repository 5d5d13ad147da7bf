# Memory still grew in a stall of the votes if late votes were lost

**Found by.** An independent test of [the first fix](rules-lost-votes-exhaust-memory.md), by a model.

**Symptom.** With slow disks, a third of 150 validators down and a `loss` of 10%, 778 certified blocks were unsaved after 2,000 slots, in 131 MB.

**Cause.** A prevote was solicited again until it arrived, and a late vote was sent once.

**Fix.** A validator repeats its late vote when the proposer solicits it again. From 32 unsaved blocks its prevote travels only in the same message (V8).
No loss can then deliver the prevote without the vote. If that message is lost, the block stays uncertified, which A8 and A9 bound. Proposals continue, so the chain resumes as soon as messages arrive.

**Where else.** The finder's case with 13 validators has 33 unsaved blocks instead of 406. Two adversaries can still make the chain grow, and [built-in faults can act like the second](hidden-certificates-grow-memory.md).
One drops exactly the vote certificates. The other hides each prevote certificate until a sibling is prevoted. Proposers cannot wait for it longer without breaking the recovery within 5 slots, because its holder may be down.

**Test.** `lost_late_votes_are_repeated` and `memory_stays_bounded_while_all_votes_and_late_votes_are_lost`, whose mutants are `v8-repetition` and `v8-attached-prevote`.
The script passes, with 19 unsaved blocks and 41 MB over 2,000 slots. The exhaustive models allow both changes already, because their adversary chooses which prevotes and late votes arrive.

**Cost.** Nothing below 16 unsaved blocks. From there, at most one message a validator per `relay_timeout`. From 32, a prevote needs the direct link to the proposer.
