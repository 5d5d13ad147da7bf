# One honest `late` member makes a block a no-op under `committee`

**Status.** Open. No fix was tried. All five promises hold, and both cases pass under `view-merge`.

**Found by.** The fuzzer, in seeds 4039535 and 4042689.

**Symptom.** An honest block is a no-op with the reason `timely-proof-dropped`, although a quorum was `timely`.

**Cause.** In both cases, an honest validator did not have the block by its deadline and said so, and its seats alone were `late` evidence. The rule accepts that evidence by definition.

| Seed | Threshold | The `late` member |
|---|---|---|
| 4042689 | 1 of 1 | It was down during the block's slot. Five empty slots followed, and it signed its view after its restart. |
| 4039535 | 15 of 16 | It has 14% of the stake. With `relay_count = 1` and 11 of 21 validators that do not forward, it got no message of the slot before the deadline, so A11 did not fetch the block. |

**Why it is open.** In the first case the view is true, so only another rule would give another outcome. The fuzzer excuses only evidence from Byzantine members, and we did not widen that.
The second case needs a request for the block without any sign that there is one, which every validator would send in every empty slot.

**Tests.** `honest_block_of_seed_4039535_is_proven` and `honest_block_of_seed_4042689_is_proven` are expected to fail.
