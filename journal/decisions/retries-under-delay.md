# Retries when a round trip exceeds `relay_timeout`

## The problem

A delay of 100 ms on every hop cost 11 times as much as `standard`, and one of 300 ms 64 times. At 2,000 validators the run hung. A profile
showed the proposer's tally, which scanned all parts for each new one. The parts were so many because no acknowledgement arrives within a
timeout of 60 ms. Six more relays of each group then forwarded every announcement and collected every signature, the members were
addressed directly after that, and a stalled round repeated the direct attempt at every timeout.

## The tally and the equivocator

The tally now indexes its parts by group and by relay, and the equivocator builds its two halves from words. The digests of five runs, with
delays, equivocation and invalid signatures, were unchanged. These are single runs of a development build against the release of 0.7.0, in ms a slot.

| Case | 0.7.0 | After |
|---|---|---|
| 300 ms, 4 slots | 830 | 240 |
| 300 equivocators, 20 slots | 122 | 62 |

## Options for the retries

With 100 ms on each hop, a block must leave for a working relay within 100 ms, or for a member within 200 ms. An acknowledgement takes 200 ms.
So **the proposer cannot learn that a relay has failed before it is too late**, and some retry must be blind. We first expected an adaptive
timeout to win, and that argument ruled it out before the measurement did.

Each option was built, and ran 12 slots with 1,000 validators. The cells are thousands of events a slot, and `standard` has 34.
The last two columns are the median time of the prevote certificate at 100 ms, and the empty slots at 100 ms with 333 validators that do not forward.

| Option | 30 ms | 60 ms | 100 ms | 300 ms | Certificate | Empty slots |
|---|---|---|---|---|---|---|
| 0.7.0 | 72 | 121 | 135 | 238 | 344 ms | 0 |
| A timeout that follows the measured round trip | 38 | 56 | 81 | 173 | 419 ms | **4** |
| At most two retries | 72 | 117 | 131 | 208 | 344 ms | 0 |
| A repeated direct attempt waits for a round trip | 72 | 117 | 131 | 214 | 344 ms | 0 |
| That, and the direct attempt replaces the six relays | 51 | 76 | 69 | 188 | 285 ms | 0 |
| That, and one relay replaces them | 43 | 60 | 76 | 170 | 345 ms | 0 |
| **That, and the six relays are omitted** | 38 | 51 | 66 | 165 | 345 ms | 0 |

The last option keeps the time of the direct attempt, and so the worst case. Its certificates, proofs and times to save were within 4 ms of
those of 0.7.0 in every case, also with a third down or sending invalid signatures. The earlier direct attempt is faster, but it costs more at
small delays, and would change the result of every study of delays. The round trip is the minimum over all acknowledgements, counted in timeouts,
so a faulty relay cannot raise it. It belongs to one broadcast, and ends with it.

## What the chosen option still needed

| Finding | Change | Effect |
|---|---|---|
| At 300 ms, the second request for observations began with six relays, and blind repetitions doubled their intervals. | It begins with the direct attempt, and a probe replaces the repetitions. | 165 to 130 thousand events |
| At 10,000 validators and 100 ms, the direct attempt took a home uplink half a second, and every second slot was lost. | It sends what the uplink carries in one timeout, the silent groups first. | No slot of 4 lost |
| With one probe for each group, 7 validators needed two more timeouts after an outage. A test of vote stalls failed. | About 30 validators are probed, which in a small network are all. | It passes. |
| Under 100 ms and 10% message loss, 68 of 90 payloads were late instead of 53. A validator forwards no chunk before it has the block. | A block keeps its six relays. | 54 of 90, and 65 with two relays. At 100 ms that costs 16 thousand events. |
| A mutant without probes survived, because O6 sent the block again. In a stricter test, the answers to the probes counted as progress, and delayed the repetition until the slot was lost. | They no longer count. | The slot is kept. |

## Progress

Seeds 0 to 2,999 of the fuzzer passed with 0.7.0's retries, with the first form of the chosen option, and after the first three findings above. Seeds 3,000 to 3,699 passed with the first four.
The `successors` example made 1,581 attacks at 50 and 100 ms, before the last two findings. No slot was lost, and 995 blocks were proven, against 994 before.

## What remains

With `benchmark_settings.py` on a busy machine, 100 ms costs 2.2 times as much as `standard` and 300 ms 3.6 times, with 2.5 and 3.4 times the events.
Those runs include a pilot and 8 slots without the fault. These single runs have no pilot and two such slots, and show that the aim of 4 times is met only in the first cell.

| Validators | No delay | 100 ms | 300 ms |
|---|---|---|---|
| 1,000, 40 slots | 22 ms a slot | 3.1 times, with 2.7 times the events | 5.4 times, with 3.7 |
| 10,000, 6 slots | 376 ms a slot | 4.4 times, with 4.2 | 7.0 times, with 5.2 |

At 300 ms the profile is flat. Of 133 thousand messages, 55 are the queries and offers of gossip's repair, and 27 are proofs that members forward under F2,
because the direct copy precedes the group's by more than a timeout. Both decide when data arrives, so fewer of them would change the results beyond the bound.

With 10,000 validators a group has 100 members, so the first six relays remain for every announcement. The paced direct attempt is too slow to replace them.

## Ctrl-C

An interrupt waited for the end of a slot or of a virtual segment. A slot now looks for it 256 times, and is abandoned. One case still took 10 s, and its profile showed a further
quadratic cost: the spanning tree by which nodes are assigned to worker threads. It is now omitted above 4,096 nodes. We did not measure what the shorter lookahead costs there.
On a busy machine, the command then ended within 0.3 s in `gossip-overload`, its pilots and delayed slots of 10,000 validators, and within 0.5 to 1.6 s with 30,000 and 100,000.
