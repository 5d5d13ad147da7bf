# Detailed results of the studies

[The guide](../docs/guides/studies.md) has the command and the findings of each study. These are the further tables and observations from the same runs.

## The observation deadline

No-ops, in percent of slots:

| Deadline | Lab | 2025 | 2025, `ideal` links |
|---|---|---|---|
| 60% | 3.9 [2.4, 5.3] | 53.7 [44.0, 63.4] |  |
| 75% (default) | 1.9 [1.3, 2.5] | 19.2 [17.0, 21.3] | 13.5 [12.3, 14.6] |
| 85% | 1.6 [0.8, 2.4] | 7.5 [5.1, 9.9] |  |
| 95% | 1.5 [0.8, 2.2] | 3.6 [1.4, 5.8] | 2.8 [0.4, 5.1] |
| 99% | 1.5 [0.7, 2.2] | 2.9 [1.2, 4.5] |  |

- **The default of 75% is too early for a 2025 prover.** Nearly one block in five is a no-op, over five times as many as at 95%.
- **[Slow start](../docs/concepts/network-model.md#connections) costs that prover 342 of 6,000 slots at 75%**, and 51 at 95%. They become no-ops, because
  the median proof arrives 55 ms later than on `ideal` links. It costs the lab's prover, whose proof fits one packet, none.
- The lab's prover gains little from a later deadline. Its step between 70% and 75% is the prover-killers, whose proofs take
  860 ms. Withheld payloads and vanished builders remain at any deadline.
- No slot is lost at any deadline, up to 99%. But no attacker here follows the deadline, and nothing slows the network. The margin after
  the deadline is what absorbs the delays of study 2.

The last column of the table adds `--set network.transport=ideal`.

## Sensitivity to the network

These are the no-ops of the 2025 prover in percent, from three seeds of 300 slots. The rows are paired with each other, but not with the
longer runs above. Each row adds its settings to this command:

```sh
slotsim sweep studies/deadline.toml --slots 300 --seeds 3 --vary timing.observation_deadline=75%,95% \
    --set 'prover.cost={lognormal={median="660ms",sigma=0.23}}' --set prover.proof_wire_size=300kB
```

| Settings | Deadline of 75% | 95% |
|---|---|---|
| None: `cubic`, with slow start after idle time | 17.8 | 3.1 |
| `network.transport=tcp-warm` | 15.2 | 2.4 |
| `network.packet_loss=0.5%` | 22.4 | 4.0 |
| `network.uplink_buffer=50ms` | 17.8 | 3.1 |
| `network.congestion_control=reno` | 17.6 | 3.0 |
| `network.congestion_control=bbr` | 15.1 | 2.4 |
| The same, with `network.packet_loss=0.5%` | 15.9 | 2.4 |
| `network.overrides=[{builders="0-2",region="europe"}]` | 15.8 | 2.7 |
| The same, with `east-asia` | 20.4 | 3.7 |
| `network.gossip=whole` | 26.2 | 4.3 |
| `prover.verification_time=10ms`, which stands for 100 ms | 19.7 | 3.4 |

## Voting rules under attack

In percent of slots:

| Rule | Lost, split 50%: 100 ms | 125 ms | Lost, prover-killer, 50 ms | Late accepted, split 0%: 0 ms | 100 ms | Timely dropped, split 80%, 100 ms |
|---|---|---|---|---|---|---|
| `view-merge` | 0 | 0 | 0 | 0 | 0 | 0 |
| `view-merge-unsigned` | 0 | 0.3 [0.0, 5.0] | 0 | 25.0 [21.1, 30.1] | 9.7 [7.2, 14.4] | 0 |
| `frozen-only` | 25.0 [21.1, 30.1] | 25.0 [21.1, 30.1] | 7.8 [2.0, 13.7] | 2.8 [0.3, 7.4] | 2.8 [0.3, 7.4] | 9.2 [5.0, 13.9] |
| `committee` | 0 | 0 | 0 | 0 | 0 | 0 |

- **The published rule violates validity.** Up to 50 ms it accepts every proof that is released after the deadline; with more delay, some of
  them miss the next bid. It loses no slot up to 100 ms, and 2 in 150 even splits at 125 ms.

- `committee` is as safe and as live as the default here, with about half of the observations, although it turns half of
  the even splits into no-ops. These attacks do not aim at the committee, and all validators are honest.

## Availability modes

Arrival and traffic are with an honest builder, and traffic is the mean alone. Under `sampling`, arrival is that of a validator's shard and samples.

| Payload | Mode | Payload p99 (ms) | Traffic (kB per node and slot) | Proven (%): honest | Serves 20% | Releases at 70% |
|---|---|---|---|---|---|---|
| 2 MB | `whole` | 555 [476, 633] | 9,139 | 100 | 100 | 0 |
| 2 MB | `segmented` | 185 [155, 216] | 2,018 | 100 | 100 | 64 [0, 100] |
| 2 MB | `sampling` | 59 [57, 61] | 187 | 100 | 0 | 100 |
| 8 MB | `whole` | 1,295 [1,113, 1,477] | 44,716 | 96 [85, 100] | 100 | 0 |
| 8 MB | `segmented` | 254 [230, 279] | 8,068 | 100 | 100 | 0 |
| 8 MB | `sampling` | 157 [149, 165] | 710 | 100 | 0 | 0 |
| 16 MB | `whole` | 2,357 [2,133, 2,581] | 85,701 | 19 [0, 54] | 6 [0, 32] | 0 |
| 16 MB | `segmented` | 732 [362, 1,102] | 16,148 | 100 | 100 | 0 |
| 16 MB | `sampling` | 215 [201, 229] | 1,410 | 100 | 0 | 0 |

- No mode loses a slot at any size, whatever the builder does. A payload that is late only makes its own block a no-op.
- `whole` sends about five copies to each node. Its p99 is 391 ms at 1 MB, and at 16 MB most honest blocks are no-ops, with large
  differences between seeds. `segmented` proves every honest block, but at 16 MB its p99 nears the deadline. That figure depends on the
  congestion control: under `reno` it is 279 ms.
- **The default sends eleven times the bytes of `sampling`**, and is slower at every size.
- Gossip defeats a builder that serves a fifth, because those validators pass the payload on. Under `sampling` a fifth of
  the shards cannot rebuild it, so every such block is a no-op.
- **`sampling` lets a builder withhold for longest.** A payload of up to 4 MB that is kept private for 70% of the slot is still proven, so
  its builder can wait that long before it decides whether to abandon the block. Under `segmented` two thirds of the payloads of up to 2 MB
  are, with large differences between seeds. Under `whole` none is.
- Under `segmented`, the proposer's choice decides most of those late 2 MB payloads. In about 60% of the slots they reach between a third and two thirds of the
  validators on time, so both outcomes have evidence. The proposer [prefers `proven`](../docs/concepts/protocol.md#when-both-outcomes-have-evidence), because the
  others have the payload by their prevote. The rule that protects honest blocks from a lying third thus also lets a builder withhold a little longer.

## The deadline under a heavy tail

No-ops, in percent of slots:

| Deadline | Lognormal | Heavy tail | Heavy tail, and one builder twice as fast |
|---|---|---|---|
| 60% | 1.6 [0.0, 3.8] | 4.3 [0.6, 8.0] | 1.0 [0.0, 2.6] |
| 75% (default) | 0.05 [0.00, 0.53] | 2.2 [0.6, 3.7] | 0.6 [0.0, 1.9] |
| 95% | 0 | 1.3 [0.0, 3.2] | 0.5 [0.0, 1.6] |

- **A later deadline does not remove a heavy tail.** From 75% to 95%, no-ops fall only from 2.2% to 1.3%.
- A lognormal model of the typical block misses nearly all of these no-ops. At 75% the tail adds 2.1 [1.5, 2.7] points in paired runs.
- One fast builder removes more no-ops than the latest deadline does, because it outbids the others for the blocks that only it can prove.
  At 75% its share of the blocks rises from 11% to 14%, and its share of all builders' profit from 11% to 20%.

## The free option

Profit is the mean of all builders together, in millions of gwei a slot:

| Penalty (% of the bid) | Volatility 50%: exercised (%) | Profit | Volatility 77%: exercised (%) | Profit |
|---|---|---|---|---|
| 0 | 0.78 [0.16, 1.41] | 5.21 | 5.7 [4.6, 6.7] | 6.70 |
| 25 | 0.15 [0.00, 0.62] | 5.16 | 2.9 [2.2, 3.7] | 5.97 |
| 50 | 0.03 [0.00, 0.52] | 5.16 | 1.2 [0.8, 1.8] | 5.60 |
| 100 | 0 | 5.16 | 0.10 [0.00, 0.58] | 5.39 |
| 200 | 0 | 5.16 | 0 | 5.38 |

- Waiting costs nothing else. Every no-op was an exercised option, and no slot was lost.

## The best attack on each voting rule

- **No attack compromised a slot under `view-merge`.** That is no proof, because the search covers only these attacks and adds no network delay.
- **Two rules need no Byzantine validator to fail.** The best attacks on `view-merge-unsigned` and `frozen-only` do as well with honest votes.
  The published rule accepted every proof that the builder released between 75.5% and 89% of the slot.
- Under `frozen-only` the validators refuse the block that omits the proof. Their views bind for one slot, so they accept the same omission in the next.
- **The attack on `committee` needs the builder and the validators.** After an even split, the honest 70% of the committee have no majority for either view.
  `false-observation` names another block in every fourth slot, and exactly those slots lose their successors. A split with honest votes
  compromised no slot, and no run violated a promise.
