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
