# Absent proposers

## Problem

Under the seeded schedule a proposer that is down costs its slot, and its predecessor is saved a slot later. The proposer also collects the
previous slot's observations, so recovery (R2) waits for one that is up. With a third down, three absent proposers in a row have
probability 1/27, and `slotsim-robustness --engine virtual thirds --seed 4` needed 7 slots to resume finality, against a limit of 5.

## Options

| Option | Result |
|---|---|
| Read the signers of the parent's own certificate | Rejected by reasoning. It is a slot more recent, but a block has many certificates: anyone can add a signature to one. Each would name another proposer. |
| First signer in an unbounded candidate sequence | Rejected by the model below. A Byzantine proposer omits the honest candidates that precede a Byzantine one, and keeps the role for good. |
| First signer among four candidates, and the schedule after an empty slot | Built first ("Add the option of skipping absent proposers"). `thirds` on seed 4 still needed 7 slots: the chain shows nothing during a stall. |
| Alternate signers and non-signers during a stall | Rejected by reasoning. It is ideal if the two thirds are disjoint, but three losses in a row have probability up to 2/27 if they overlap, and nodes with different heads would name different collectors. |
| Any candidate may sign after an empty slot, and heartbeats elect one (S3) | Kept. Seed 4 resumed in 3 slots, the minimum that R1 and R2 allow. |
| S3 also in the second slot after an empty one | Kept. The first block after a stall holds a certificate from before it, which chose a crashed validator in slot 45 or 46 of `thirds` on 2 of 4 seeds. |

Relays had to change too (S4). A relay that has just restarted lacks the parent, so it serves any candidate and answers the one that asked.
The limit of two blocks a slot now applies to each signer; otherwise one candidate could keep out another's block.

### The number of candidates

A Markov model of S2 over 400,000 slots, not a run of the simulator: a third is Byzantine, a Byzantine proposer's certificate gives slot
n + 2 to a Byzantine candidate if there is one, and an honest proposer's certificate is unbiased. It leaves out S3.

| Candidates | Slots without a running candidate, a third down | Slots with a Byzantine proposer | Byzantine slots in a row, p99 |
|---|---|---|---|
| 1 (the schedule) | 33% | 33% | 4 |
| 2 | 11% | 43% | 6 |
| 3 | 3.7% | 53% | 10 |
| **4** | 1.2% | 63% | 15 |
| 6 | 0.14% | 79% | 38 |
| 8 | 0.02% | 89% | 84 |
| 64 | 0 | 100% | the whole run |

Four keeps the loss near 1%. Whatever the attack, (2/3)^4 = 20% of the slots have only honest candidates. No built-in fault chooses signers or
competes under S3; `proposers::choice_of_signers_cannot_exclude_honest_proposers` tests the bound on the selection function.

## Measurements

Virtual engine, 1,000 validators, 2 MB payloads, 200 slots, seeds 1, 2 and 3. The validators that are down are `random` and crash in slot 2.
The Byzantine ones are `fastest:33.3%`, with `equivocate` and `false-observation`.

| Faults | Mode | Empty slots | Time to save p50, ms | p99, ms | Messages a slot |
|---|---|---|---|---|---|
| None | `scheduled` | 0, 0, 0 | 59.5, 59, 60 | 102, 101, 102.5 | 41,667, 41,659, 41,655 |
| | `skip-absent` | 0, 0, 0 | 57, 57, 58.5 | 95.5, 91, 94 | 41,667, 41,659, 41,655 |
| 100 down | `scheduled` | 18, 17, 13 | 100, 99.5, 99.5 | 1,332, 1,332, 1,309 | 37,466, 37,826, 38,672 |
| | `skip-absent` | 1, 0, 1 | 98, 98, 98 | 131, 133.5, 132.5 | 40,723, 41,113, 40,997 |
| 333 down | `scheduled` | 60, 64, 60 | 196.5, 201.5, 184.5 | 3,801, 3,797, 4,992 | 26,092, 25,712, 27,003 |
| | `skip-absent` | 1, 3, 3 | 192, 191, 180 | 241.5, 1,390, 1,382 | 36,337, 36,398, 37,302 |
| 333 Byzantine | `scheduled` | 4, 1, 1 | 68.5, 68, 69.5 | 3,654, 4,864, 3,655 | 70,589, 69,071, 70,208 |
| | `skip-absent` | 4, 2, 9 | 68.5, 70.5, 76 | 4,896, 4,896, 6,112 | 84,908, 83,982, 88,887 |

With validators down, `skip-absent` sends more messages because more slots have a block.

| `thirds`, seeds 1 to 12 | Slots to resume finality | Empty slots of 58 | Seeds within all limits |
|---|---|---|---|
| `scheduled` | 3 to 7, median 4 | 16 to 30 | 11 |
| `skip-absent` | 3 on every seed | 9 to 12 | 12 |

The other robustness cases pass under `skip-absent` on seeds 1 to 3, except that `byzantine` loses one or two slots as `outcome-rejected` on
seeds 1 and 2. Under `scheduled` that happens on seed 2: an equivocating proposer's block is certified after the observation deadline, so no
observation names it, and with a split view its successor has no evidence.

**Bias.** In 1,000 fault-free slots on each of three seeds, S2 replaced the scheduled proposer in 30 to 32%. The bias follows distance, not
the link class.

| Validators | Share | Slots proposed, `scheduled` | Slots proposed, `skip-absent` |
|---|---|---|---|
| Europe | 49.8% | 49 to 51% | 60 to 68% |
| Eastern North America | 25.6% | 24 to 27% | 28 to 34% |
| The other five regions | 24.6% | 24 to 26% | 4 to 7% |
| Data centre links | 20% | 17 to 20% | 17 to 20% |

## A wrong guess

`thirds` lost slot 44 as `block-late` on 2 of 12 seeds under `skip-absent`, and I suspected the takeover. The trace of seed 2 showed one returning
validator that took over two slots to fetch the chain. It asked the signers of a certificate one at a time, and half of them were down. Asking
four at once after three failures removed both losses, and three under `scheduled` that had been reported as `shard-missing` and `no-quorum`.

## Decision

`scheduled` stays the default. `skip-absent` is far better when validators crash, but it changes what a study measures even without faults: a
quarter of the validators almost never propose, which lowers the p99 time to save by 6 to 10 ms. It is also worse against Byzantine
validators, both in the runs and in the worst case, and it weakens the condition for progress from one honest proposer to four honest
candidates. The protocol under study has a seeded schedule. Use `skip-absent` to study long outages or to bound the time to resume.
