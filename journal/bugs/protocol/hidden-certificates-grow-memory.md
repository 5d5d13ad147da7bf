# Memory grows while every prevote certificate is hidden (open)

**Found by.** The model that bounded [stalls of the votes](rules-late-votes-lost-memory-still-grows.md), by reasoning. Another model reproduced it with built-in faults.

**Symptom.** One `delay` fault a slot adds four slots to the messages of that slot's proposer, from just before it forms its prevote certificate. With 40 validators, 167 blocks were unsaved
after 1,000 slots. The run took 39 MB, against 21 MB without those faults. The five promises hold, and the blocks are saved when the faults end.
The faults are inside the fault model, so the bound on memory and disk without finality does not hold for all of it.

Growth needs a fault that follows the schedule of proposers. One certificate that appears in time saves the chain, so in 3,000 slots at most 174 blocks were unsaved.
With a one-way `partition` in place of each `delay`, at most 65 were in 1,000 slots.

**Cause.** A proposer waits two slots for a pending block's certificate (A10), and then proposes a sibling. The prevotes for that sibling forbid the late votes for the block.
Its certificate then appears, and the chain is one block longer.

**Attempts.** We reverted both.

| From 40 unsaved blocks | Result |
|---|---|
| No further block is proposed. | Finality never resumed, as [predicted](rules-rolling-restarts-unbound-vote-stall.md). |
| The wait of A10 grows by one slot with each block. | At most 43 blocks were unsaved, and 45 under a delay of seven slots. |

The second wait also applies to a block that never gets a certificate. At 45 blocks it lasts seven slots, which would break the recovery within 5 slots of a fault's end.
An adversary that lengthens its delay would still make memory grow. A full fix needs a further round of prevotes for an existing block, which changes the safety rules.

**Lost vote certificates.** An adversary that drops exactly the vote certificates has the same effect, by reasoning. It must tell messages apart by kind, which no built-in fault does, so no test shows it.

**Test.** `unsaved_blocks_stay_bounded_while_every_prevote_certificate_is_delayed` is expected to fail.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
