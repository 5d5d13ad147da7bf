# An honest block became a no-op while its `timely` observations were outstanding

**Found by.** Fuzz seeds 100093471 and 100141856.

**Symptom.** A lying third and one slow validator formed `late` evidence against an early, honest block. The `timely` observations were delayed, and the next proposer chose `noop`.

**Cause.** A4 makes a proposer with early data wait for those observations and request them again. It had two gaps.

| Seed | Gap | Fix |
|---|---|---|
| 100093471 | The proposer did not wait. Its data had to be early by the delay bound, but an honest block is early by one prevote round, which was shorter. | The shorter of the two times counts. |
| 100141856 | It requested the observations two relay timeouts after the deadline, and they arrived 97 ms after its wait had ended. | With `late` evidence, it requests them after one. |

**Test.** The regression cases `early-data-short-prevote-round` and `timely-observations-requested-late`, which fail without the fixes.

**Cost.** One more request for observations in such a slot. If the prevote round is shorter than the delay bound, more proposers wait for a quarter of it.

**Still open.** Seed 320000624 fails with and without these fixes. Its proposer requests the observations as soon as `late` evidence forms, and `timely` evidence follows 0.3 ms after the wait has ended.
`timely_evidence_after_the_wait_makes_no_honest_block_a_noop` is expected to fail.
Seed 110164455 is the same kind under `committee`: in its shrunk case, `timely` evidence forms 4.1 ms after the proposal. `committee_evidence_after_the_wait_makes_no_honest_block_a_noop` is expected to fail.

**Attempt.** We set the first A4 timeout to a third of the prevote deadline instead of a quarter. Seeds 320000624 and 110164455 passed, as did 6,000 seeds and the tests of fuzz, gossip, faults and virtual.
We did not keep it, because two hops of a third each would leave no time for processing. Rule A4 and the manual's figures also depend on the quarter.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
