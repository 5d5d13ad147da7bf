# Faults that did not do what they said

All figures are from the virtual engine with seed 1, unless an engine is named.

## `split-view` with a large proof

With 1,000 validators, 2 MB payloads and 300 kB proofs, a request for 500 timely validators gave about 900. Every voting rule
therefore seemed to resist the attack. The 500 copies take 120 ms on the builder's uplink, and a recipient forwards its copy after 60 ms.

| Option | Result |
|---|---|
| Whole copies, of which the last leaves `margin` before the deadline (0.3.0) | See the table below. |
| Whole copies to fewer recipients, chosen with the link model so that forwarding supplies the rest | Not built. It would repeat the forwarding rules in the attacker, and could not choose who is timely. |
| Charge the direct copies only 256 bytes | Not built. It would make attacks succeed that no uplink can carry. |
| Send all but the last bytes at once, and the last bytes `margin` before the deadline | Chosen. Any TCP sender can do this, and it pays for every byte. |

The table has the range of `timely_count` over 20 slots, for a request of 500.

| Proof | Whole copies | Two parts, in the order of the ids | Two parts, other regions first |
|---|---|---|---|
| 300 kB | 896 to 958 | 500 | 500 |
| 1 MB | 998 to 1,000 | 498 to 500 | 500 |
| 1.5 MB | Not measured | 490 to 500 | 500 |
| 2 MB | Not measured | 379 to 465 | 378 to 476 |

At 2 MB the copies are 1 GB, which takes longer than the time between the proof and the deadline. Under `frozen-only`, the attack
with 300 kB proofs now costs 10 of 20 slots, and under `view-merge` none.

The validator's fault wrapper joins the two parts, so neither the core nor an engine knows of them. The first attempt made nobody
timely, because the virtual engine gave honest validators no wrapper. It now wraps them if the scenario has a `split-view`.

## Reporting misses

The recorder takes each attack's target from the schedule and writes it to the evidence, so `check` derives the same report. Reading
the scenario in the checker instead would miss injected faults. A miss does not change the exit status, because a sweep over release
times is meant to include attacks that fail.

## `pause`

With all 16 validators paused from 10% to 77% of every second slot, the virtual engine proved 20 of 20 blocks and the live one 12.
The virtual engine held messages until the end of the pause, but kept their arrival times, so a paused validator was timely. It now
stamps them with the end of the pause. Both engines then have the same `timely_count` in all 20 slots, including one of 13 and one of 14.

A pause also lengthened a running proof, on the virtual engine only. Under the protocol clock a proof is due at its start plus its
cost. The virtual engine now does the same, which stands for a prover on a machine of its own.

## The other kinds and the selectors

33 settings that cover all 23 kinds ran on both engines, with 16 validators and 300 kB proofs. All had the same outcomes and the same
`timely_count` around the fault. Those runs and a reading of the code found these defects.

| Defect | Cause |
|---|---|
| `fastest:1` selected all nodes. | The number was read as a share. A whole number is now a count, as after `random:`. |
| `fastest:` and `slowest:` indexed an empty list in `network.overrides`. | The links were not assigned yet. |
| A builder fault with `builders` was missing from the `fault` column in 19 of 30 slots. | A proposer whose clock is ahead proposes during the previous frame, in which the label did not look for the builder. |
| `clock-offset` refused `"-30%"`. | A share had no sign. |

A share that rounds down to no node selects none in a stored scenario. [A new run refuses it](../bugs/scenarios-and-faults/recipients-share-selects-no-node.md).
