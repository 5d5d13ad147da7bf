# Fast clocks below a quorum stalled finality long after their correction

**Found by.** An independent test of the core, by a model, beside [a false violation](../verdicts/core-future-lease-violates-recovery.md). The manual was first weakened to allow it.

**Symptom.** Four of 7 validators and a builder were 12.5 slots ahead in slots 10 to 13. In 10 of 12 seeds, 15 or 16 slots were empty.

**Cause.** A fast proposer saw a gap of up to 16 slots after its head, took it for empty slots, and proposed. The fast validators prevoted, and could then sign in no earlier slot (V1, V4).

**Why the voting rules stay.** A validator that has prevoted in slot w cannot vote in an earlier slot v. Its prevote may be for a block that skips v, and that block can still
get a certificate from the Byzantine validators and the honest ones that did not vote in v. Both branches could then be saved. So the future prevote must not be solicited.

**Fix.** A3 already required Q observations of the previous slot after a gap of 16 slots. They show that a quorum has reached the slot. A proposer whose clock may be ahead now needs them after a gap of two.
Its clock may be ahead if the head's block arrived after the end of its slot, counting the clock's steps since then.
 The rule only withholds blocks, so no rule of safety changes,
and the exhaustive model, whose proposers may sign any block, already covers it. We did not require the observations after every gap, because the block after down proposers would then wait for the slowest of Q validators.

Each cell has the least and the most empty slots of 12 seeds, with 7 validators.

| Fast clocks | Before | After |
|---|---|---|
| Four by 12.5 slots, in slots 10 to 13 | 5 to 16 | 4 to 5 |
| The same in slots 1 to 4 | 14 to 16 | 4 to 5 |
| Three by 7.5 slots, in slots 10 to 13 | 3 to 11 | 3 to 4 |
| Four gain half a slot in each of slots 4 to 13 | 9 to 15 | 7 to 11 |

**Limit.** A Byzantine proposer could still solicit such prevotes, at any distance. No built-in fault does, and the promise of progress assumes an honest proposer.
While over a third of the clocks are ahead, those validators miss the deadlines of the others, as before.

**Cost.** No messages. A proposer whose clock has stepped forward by a slot, or that fetched its head late, waits for Q observations after two empty slots. The rows of such runs can change.

**Tests.** `finality_resumes_when_fast_clocks_below_a_quorum_are_corrected`. The program without the fix has the stall in its scenarios, as the table shows.
Two scenarios of `future_slots.rs` needed a future lease from two fast clocks, which no longer arises. Three more validators now supply the observations and do not prevote.
Validator 0 restores the same leases as before, of slots 41 and 20, while the chain goes on, and the assertions are unchanged.
The case `evicted-payload-reason` needed future blocks from clocks that were fast for a third of each slot, which is too short for the observations. It now has no block during that fault.
`view_that_precedes_a_timely_payload_is_no_eviction` therefore uses the new case `evicted-payload-of-future-block`.
