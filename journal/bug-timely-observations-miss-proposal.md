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
We did not try a longer wait, which would take time from the prevote round. `timely_evidence_after_the_wait_makes_no_honest_block_a_noop` is expected to fail.
