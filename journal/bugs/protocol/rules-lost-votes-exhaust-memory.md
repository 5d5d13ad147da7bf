# Memory and CPU time grew while blocks were certified and their votes were lost

**Found by.** The model that bounded [stalls without certified blocks](../figures/results-stall-cost-grows-quadratically.md).

**Symptom.** A `loss` from 19% to 85% of every slot, beside a `delay` of 50 ms, lets prevotes pass and no vote. So does a `slow-disk` of 600 to 1,500 ms on all validators. Every node then held every block of the stall with its shard.

**Cause.** Each of those blocks will be saved, so none can be dropped. Votes had one chance, in the slot of their block.

**Fix.** The stall now ends by itself. With 16 unsaved blocks, a validator sends a vote for the parent together with its prevote, and the tip's vote certificate travels with the head's certificate and the block (V8).
A fault that lets blocks be certified therefore lets them be saved. V4's deadline never protected agreement, because clocks may be wrong; its other conditions apply to late votes too.

That left disks of 1,300 and 1,500 ms unbounded. There a certificate forms only after the prevotes for a sibling, which forbid the late vote. With 32 unsaved blocks, a proposer therefore leaves a pending block two slots (A10).

| Option | Why not |
|---|---|
| Propose nothing, and collect only late votes | Prevotes for a sibling can deny the head its quorum for ever. |
| Propose ever more rarely | It breaks the recovery within 5 slots. |
| Read blocks and shards back from the disk | The store's working set and the checker's open rows would still grow. |

One virtual run each, with 30 validators, on one thread of a busy machine:

| Slots of the `loss` | Before | After |
|---|---|---|
| 500 | 33 MB, 5.6 ms a slot | 24 MB, 3.8 ms a slot |
| 2,000 | 73 MB, 13.0 ms a slot | 26 MB, 3.3 ms a slot |

With disks of 900 to 1,600 ms for 576 slots, at most 33 blocks were saved at once.

**Where else.** We wrongly thought that no built-in fault could still make the chain grow. [Lost late votes](rules-late-votes-lost-memory-still-grows.md) and [late bids](rules-sibling-blocks-forbid-late-votes.md) did. Late votes weaken a case beyond the fault model: if two validators lose their disks in turn
before any later vote certificate, a Byzantine proposer could combine their earlier votes. An honest proposer combines only those that it receives for its own slot.

**Test.** `memory_stays_bounded_while_blocks_are_certified_and_votes_are_lost` was expected to fail, and has the same fault. It compared slots 100 and 200. The count now rises and falls, so it checks a fixed limit on memory and disk in each of 2,000 slots.
Two tests beside it have the other faults. The mutants `v8`, `v8-certificate` and `a10` fail them. Two exhaustive models have late votes, and `v8-later-prevote` fails one.
1,000 random scenarios with these stalls pass the fuzzer's checks, beside Byzantine validators, lost disks, restarts and clock offsets.

**Cost.** Nothing below 16 unsaved blocks. From there, one message from each validator to the proposer a slot. From 32, up to two more empty slots before finality resumes. `vote_count` includes late votes, and such a stall is reported as several shorter ones.
