# Runs at full size on 0.5.0

All ran on one machine of 32 cores. Only the 50,000 slots had it to themselves.

| Run | Commit | Result |
|---|---|---|
| `standard --engine virtual`, 50,000 slots | eb7d064 | Exit status 0, no empty slot, 307 s |
| `standard --clock fast`, 1,500 slots, with a SIGKILL near slot 170 | 0f4f26f | `resume` and `check` exit with 0, and 6 slots are marked. |
| The live robustness suite, with 1,000 validators and 1,000 clients | f5a12bf | All 8 cases pass. |
| `cargo test --tests` on 2 cores without root | 14a507e, and a slightly later commit for `cli` | Every test passes. The `cli` tests take 22 minutes. |
| Fuzz seeds 70,000,000 to 70,039,999 | 14a507e | None fails. |
| Fuzz seeds 80,000,000 to 80,199,999 | 0cfc5c7 | 7 fail. Five pass after later fixes. [80129809](../bugs/protocol/false-observers-lack-shards.md) and [80156006](../bugs/gossip-and-links/slow-root-delays-stripe.md) are open. |
| Fuzz seeds 90,000,000 to 90,039,999 | 0f4f26f | None fails. |
| Nine recorded runs of the five studies | eb7d064 | Eight have the recorded digest. The one under `whole` gossip differs, since its pacing has changed. |

The protocol changed after the 200,000 seeds, so they do not cover its final form.

Of seeds 100,000,000 to 100,199,999 on 7dcbf4a, 9 failed, and 100102746 and 100141266 are open. Seed 80129809 is fixed.
Of seeds 110,000,000 to 110,199,999 on a8d4c48, 5 failed. Seeds 110118329 and 110167139 were fixed later, and 110164455 is open. Commits 5723bee, 2044f0c and df046ff changed the protocol after those.
Of seeds 150,000,000 to 150,199,999 on ffc9cfc, 3 failed. Seeds [150030389 and 150047837](../bugs/protocol/half-timely-block-vetoed.md) were fixed later, and [150147480](../bugs/verdicts/slow-clock-view-outlasts-offset.md) is open.

## After the last fixes

| Run | Commit | Result |
|---|---|---|
| About 100,000 seeds from 120,000,000 | About 03eb78f | 120046553 failed, and is fixed. |
| About 140,000 seeds from 130,000,000 | acd402d | Four failed, and all are fixed. |
| Seeds 150,000,000 to 150,199,999 | ffc9cfc | Three failed. [150147480](../bugs/verdicts/slow-clock-view-outlasts-offset.md) is open, and the others are fixed. |
| Seeds 170,000,000 to 170,199,999 | 33a28a2 | Three failed. [170143566](../bugs/protocol/pushed-shard-misses-prevote.md) is open, and the others are fixed. |
| Seeds 190,000,000 to 190,199,999 | f2789fa, which has the final protocol | [190107041](../bugs/protocol/evidence-follows-proposal.md) and [190114429](../bugs/protocol/crashes-delay-proof.md) failed, and are open. |
| `standard --engine virtual`, 50,000 slots | The code of f5ec634 | Exit status 0, and no empty slot |
| A record of clients' requests at 1,000 validators, with a checker by an independent model | The code of f5ec634 | No violation in 152,842 requests |
