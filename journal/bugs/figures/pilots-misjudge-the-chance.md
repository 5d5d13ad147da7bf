# Late payloads and packet loss give builders a wrong chance

**Status.** Fixed. An independent test of [the measured proving budget](bids-collapse-for-proven-blocks.md) by a model found both cases.

Each row has 22 validators, `whole` gossip and three seeds. The winning bid for a certain block averages 92% of its value.

| Case | Proven | Bids | Control |
|---|---|---|---|
| Blocks of 100 kB and 600 ms, while 30% of the payloads have 16 MB and are late | 98 to 100% | 41 to 48% | 91 to 92% without the large payloads |
| Proofs of 1 MB that take 1.72 s of 12 s, under 5% packet loss | 0 to 4% | 89 to 91% | 0 to 7% if a slow block in the last slot starts the pilots |

**First cause.** `estimate_threshold` takes each no-op of a pilot as a late proof. Late payloads therefore lower the mean and widen the deviation. The chance fell from 85% at
150 ms to 37% at 750 ms, while the proven share of all blocks stayed near 73%. The pilots now count late payloads separately: from the smallest late size on, the chance is multiplied by the share that was on time.
Only leaving those slots out made the small blocks right and the large ones certain, a mean chance of 100% against 72%.

**Second cause.** `measure_budget` runs no pilot if the formula makes every proof certain. That formula ignores packet loss. The first pilot now runs for every large proof.

**Third cause.** With small, early proofs no pilot ran, so late payloads went unnoticed. Every run now has [a screening pilot](../../decisions/pilot-runs.md).

**Fourth cause.** That screening had 8 slots, and missed a backlog that grows slowly: builders were certain of 8 MB blocks of which 38% were proven. A narrow margin now starts
[a longer screening](../../decisions/pilot-runs.md#payloads-that-are-only-sometimes-late). `chances_match_outcomes_if_the_largest_payload_is_only_sometimes_late` covers it.

**Tests.** `chances_match_outcomes_if_some_payloads_are_late` and `chances_match_outcomes_of_fast_provers_under_packet_loss` are unchanged, and must now pass.
`chances_match_outcomes_of_fast_provers_if_some_payloads_are_late` and `chances_match_outcomes_if_late_payloads_are_rare` cover the third cause.
