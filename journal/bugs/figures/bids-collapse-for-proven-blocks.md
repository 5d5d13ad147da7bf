# Bids collapsed for blocks that were always proven

**Found by.** An independent test of research results, by a model.

**Symptom.** With 1,000 validators, 300 kB proofs and a proving time of 7.5 s of 12 s, all 300 blocks were proven. Bids were 17% of the value, against 92% at 5 s.
Slower provers therefore earned several times the profit.

**Cause.** A builder's chance came from a formula for the time until nearly every validator has the proof, with a fixed uncertainty of 5%. But a block needs only a third to
two thirds of them, depending on the next proposer and the voting rule. The formula had been corrected once before, for `announced` gossip.

These are the proving times between which the share of proven blocks falls from 100% to 0%, in ms of a 1,200 ms slot. They are from 1,500 slots of
version 0.5.0 with 400 validators, in bins of 20 ms:

| Proof | `segmented` | `whole` | `announced` |
|---|---|---|---|
| 256 B | 880 to 900 | 880 to 900 | 880 to 900 |
| 20 kB | 860 to 900 | 860 to 880 | 820 to 860 |
| 300 kB | 840 to 880 | 760 to 820 | 780 to 840 |
| 1 MB | 800 to 860 | 660 to 780 | not measured |

Even for small proofs the formula gave 840 ms. A right chance needs the mean to within a few ms.

| Option | Result |
|---|---|
| A better formula | Not built. The threshold depends on the voting rule, A2's estimates, the regions, congestion control and the mesh, so every new setting would need another term. |
| Builders learn from the chain | Not built. Early bids would be wrong, faults would look like slow proofs, and runs that differ in one setting would no longer be paired. |
| **Measure it in pilot runs on the virtual engine** | Chosen. The real handlers decide, so the chance follows any setting and any rule that a user adds. |

Three pilot runs of 12, 32 and 128 slots narrow the range of proving times, and the last gives the mean and the deviation. Bids in the case above are now 92% at both costs.

In the study of the heavy tail, the fast builder's share of the profit fell from 20% to 13%. Its table of no-ops is unchanged.

**A wrong guess.** At first each range followed only from the previous deviation. With 20 validators and 1 MB proofs, half of the blocks are proven between 810 and 840 ms,
and the second pilot missed that plateau. The chance was 35 points too low there. A range is now at least as wide as the time from the mean to the deadline.

**Cost.** In single runs on a loaded machine, the case above took 7.5 s of CPU time, and 6.0 s at the cost of 5 s. No pilot runs if the old formula makes every proof
certain, as in `standard`. The pilots stop once every proving time is clear of their range. Ctrl-C takes effect only after them.
The fuzzer sets a budget in 98% of its cases, because its builders have one speed.

A live run keeps the measured budget in its genesis file. `scenario.toml` does not have it, so that a changed copy is measured again.

**Tests.** `theory::bids` compares the chance in the bids with the outcomes, for four proof sizes in each gossip mode.
`both_engines_bid_with_the_measured_proving_budget` covers the live engine.
