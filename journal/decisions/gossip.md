# Payload gossip

## Problem

2 MB must reach 1,040 nodes in every slot. The live engine's floor is one send and one receive per chunk and node, and
every further message is a wake-up. The virtual engine pays for each event. libp2p gossipsub costs about 80 core-seconds a
slot, against a budget of 8 for everything. Delivery must survive any third of the validators.

Figures come from `crates/protocol/gossip/examples/compare.rs` (simulated time without CPU time, `global` profile, one seed, from the start of the
slot) and `crates/protocol/gossip/examples/calibrate.rs`. Both are deterministic. Counts are per node and slot.

## Options

| Design | p50 / p99 (ms) | Copies | Control messages | Senders | p99 in the slot in which the fastest third fails |
|---|---|---|---|---|---|
| Gossipsub, whole message (`whole`) | 128 / 259 | 4.87 | 26 | 4.9 | 706 |
| Push to 2, announce to the rest (`announced`) | 112 / 184 | 2.70 | 117 | 7.0 | 207 |
| 1 tree with pull repair | 27 / 36 | 1.00 | 0 | 1.0 | 502 |
| 2 striped trees | 27 / 34 | 1.00 | 0 | 2.0 | 416 |
| **4 striped trees** (`segmented`) | 26 / 35 | 1.00 | 0 | 4.0 | 362 |
| 8 striped trees | 28 / 40 | 1.00 | 0 | 7.7 | 344 |

The floor is 16 ms for a home downlink plus the latency of block and payload. `announced` handles a sudden failure best,
since it has no structure to lose, but it costs about 200 messages a node where the trees cost 31. Trees are the default,
and `announced` stays selectable. Four stripes get most of the repair speed of eight with half the connections.

## Repair

Repair has two phases (query and offer, then request) because a node cannot tell a dead parent from a withheld payload or a
slow host. A direct request would duplicate everything that is merely late. Queries stand until the payload is pruned, so a
withheld payload costs 16 messages a node, and one that was given to a single validator reaches all in 347 ms.

| Change | Case | Before | After |
|---|---|---|---|
| Subscribe to the peer that served a stripe | random third down, p99 | 267 ms and 11.6 control messages (first slot) | 87 ms and 0.0 (second slot) |
| The first timeout follows the last push | 100 ms added per hop, control messages | 5.6 (first slot) | 0.4 (fifth slot) |
| Shorter rounds once there is an offer; a new offer replaces a retry | fastest third makes false offers, completed in the slot | 940 of 1,039 | 990 |
| Prefer a peer that has served a stripe | the same | 990 | 1,039; last at 552 ms, but at 1,010 ms in slot 10 |
| Ask three peers after two failures | the same, last node in slot 10 | 1,010 ms | 590 ms, with 1.14 copies instead of 1.04 |

Offering pushed stripes together instead of singly went in with the adaptive timeout and with a fix to the simulation
(added delay now applies to the block too). Together they cut the first delayed slot from 27 control messages to 5.6; they
were not measured apart.

Wrong guesses:

- Preferring the fastest peer that offers looked free. When the fast peers lie, their offers also arrive first, and they won
  every retry. The last three rows above are the fix.
- The first tree builder skipped builders when it chose parents, and could run ahead of the attached nodes, which made a
  node its own parent in a small region. `every_node_descends_from_the_publisher_through_validators` covers it.
- A test expected duplicates to end one slot after failed parents return, and one stripe was still duplicated. A builder
  gets nothing from its parent in a slot in which it publishes, so it may unsubscribe a slot later. The test now checks
  the slot after that.

Still open: with the fastest third down, subscriptions follow the order of the first repair and form deep trees (p99 211 ms,
against 91 ms with a random third down). Loss of 30% takes until 1,000 ms.

## Calibrating `whole`

Differences from rust-libp2p under Shadow, as p10 / p50 / p90 / copies:

| Model of the uplink | 2 MB | 128 KiB |
|---|---|---|
| Equal shares for all active uploads, paced by timers; control messages overtake | +70% / +65% / +52% / +3% | +40% / +32% / +31% / -21% |
| Order of writing, 256 KiB per turn; control messages wait | +12% / +5% / +1% / -8% | +8% / +5% / +4% / -20% |
| And IDONTWANT is written with each connection's first window | +12% / +5% / +1% / -5% | +8% / +5% / +4% / -5% |

Equal shares were the obvious model of TCP, and wrong for this reference. The first version is commit 46c0b94. Per-node traces
showed why:

- With 128 KiB, a sender's mesh peers complete 71, 93, 114, 136 ms after it: one message time apart. Small messages leave
  one after the other.
- With 2 MB they complete together (2,326 to 2,359 ms for 7 peers, which is 7 message times), so large messages are
  interleaved. A flow-control window explains both, and yamux's default is 256 KiB. No other value was tried.
- Those 7 uploads are not slowed by the IWANT responses of the same sender, which end 1.4 s later or more. Later writes
  wait. Under equal shares, IWANTs slow exactly the early nodes on which the spread depends.

The final model needs no pacing timers: 3 timers a node instead of 39.

`announced` was written from the one-line description of EIP-8411's scheme and not adjusted. Its medians are within 8% of
the study's. The study's whole messages are 1.3 to 3.2 times slower than `whole`. Two guesses did not explain it: equal shares
give 6.95 s at 2 MiB, and answering every IHAVE with IWANT gives 4.67 s, against 4.66 s now and 15.0 s in the study. A
transport that loses throughput under congestion remains a guess.

## The modes in 0.6.0

A node forwards a payload only after a valid block has named it. It forgets the payload two slots later, after which only shards can rebuild it.
Peers are static and follow from the seed. There is no peer scoring, discovery, encryption or compression.

The chunks form *stripes*, and each stripe has a static tree that follows the regions and the uplinks. Builders are leaves, because all of them may be
Byzantine. A slot without faults costs each node one copy of each chunk.

Delivery does not depend on the trees. A node that lacks chunks queries random validators, and requests each missing stripe from one that offers it.
A payload that was given to one validator therefore reaches all. If a parent has sent nothing by the observation deadline, the node subscribes to
the peer that served that stripe, until the parent returns.

The trees assume that regions and uplinks are public and true, which an open network cannot ensure. A Byzantine parent that sends part of a stripe keeps its
children, and costs them a repair in every slot.

A node that holds the complete payload sends IDONTWANT to its mesh, and the payload to each mesh peer from which it has no IDONTWANT. Uploads take turns on the
uplink and cannot be cancelled. Votes share their connections. At three heartbeats the node also sends IHAVE to peers outside its mesh.
It prunes a mesh peer that stays silent through a slot with a payload.

`rust-libp2p` requests a payload from one announcer at a time. `go-libp2p` requests it from every announcer, so its duplicates grow with the payload's size.

Validators pace the forwards that would run into the last delay bound before the deadline, so that the next block does not wait behind them. In every mode they also pace
gossip to builders that outnumber them. Gossipsub does neither, so set `pace_forwards = false` for a claim about it.

A long queue on a node's downlink expires every request, and the responses to the retries would keep it full. Under `segmented` and `announced`, a node that
receives late duplicates therefore retries only once a slot, until three slots after the last of them. It can then be late for a payload whose first request fails.
`whole` does not back off, because it models gossipsub's overload.

A few validators cannot send every builder a copy within the delay bound. Builders that outnumber the validators therefore serve each other. Under `segmented`, more than 64 of them form trees of their own.

Under `whole` and `announced`, a proof above 8 KiB travels like a payload, through a second mesh of all nodes. Under `whole`, a node forwards it after
`prover.verification_time`. Under `announced`, it forwards each chunk at once. Under `segmented`, proofs travel through relays.
