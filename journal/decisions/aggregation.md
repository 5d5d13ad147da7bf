# Broadcast and aggregation of small messages

## Problem

Each slot has four broadcasts (block, two certificates, proof) and three collections (prevotes, votes, observations) among
1,000 validators. A BLS verification costs 1.1 to 1.6 ms here, so the budget allows each validator two a slot. The overlay
must also work with exactly Q validators up, whichever third is down.

## Options rejected by arithmetic

None of these was built.

| Option | Cost a slot | Why not |
|---|---|---|
| Everyone verifies every vote | 1,000 x 1,000 x 1.3 ms a round | 34 times the machine |
| Flood small messages over a degree-8 mesh | 28,000 more messages, against 10,000 in all now | Also, with a third down, some node has no live neighbour in about 10% of draws, and at exactly Q that loses the slot |
| Fixed aggregators, all-to-all among them | 1,000 more messages and 32 more verifications a round | A dead aggregator needs an election, and each aggregator forms a different certificate, so a block's parent certificate could not be recognized by equality |
| Everyone answers the proposer directly | 1,000 messages a round at one node | The proposer's work grows as N, and one bad signature costs up to 1,000 verifications |

## Choice

The proposer is the root, since a slot is lost anyway when it is down. It picks a relay in each of sqrt(N) groups, and a
relay needs no prior state. Failover is then only the proposer sending the same message to someone else, and its last step is
the direct star of the fourth option. The signers of recent aggregates tell the proposer who is up, so no heartbeat exists.

## Measurements

Virtual engine, 1,000 validators, commit a358a0c. `max-payload` for 100 slots, and `third-down` for 35 (333 validators
down from slot 11). Message counts include about 32,000 chunks a slot in `max-payload`.

| `relay_count` | Messages a slot | Time to save p50 / p99 / max | Third down: messages | Third down: p50 | Slots lost with the proposer up |
|---|---|---|---|---|---|
| 1 (chosen) | 41,722 | 59.0 / 101.5 / 123.5 ms | 20,972 | 181.5 ms | 0 |
| 2 | 47,896 | 57.5 / 98.0 / 104.0 ms | 26,053 | 177.5 ms | 0 |
| 4 | 60,175 | 57.0 / 96.5 / 101.5 ms | 36,037 | 160.5 ms | 0 |

A second standing relay adds 60% to the small messages and gains 3.5 ms at p99, so the spare relays stay on the timeout. The
proof is the exception and starts with two, because a retry 60 ms later would turn a timely proof late.

`aggregator_timeout` of 0.5%, 1%, 2% and 4% of the slot gave a p99 of 100.5, 100.5, 101.5 and 102.0 ms without faults: groups
follow regions, so nearly every batch completes before its timer. It stays at 2%, because on a loaded live host a shorter one
splits batches, and each batch costs a verification.

## Invalid signatures on the live engine

With 333 validators sending invalid signatures, exactly Q valid ones exist. The live `byzantine` case at 1,000 validators lost
10 of those 11 slots although every validator prevoted, and the virtual engine formed certificates as late as 790 ms. I assumed
that verification saturated the host. That was only the first cause:

| Step, each on top of the previous | Live: slots lost of 17 to 26 | Virtual: certificate of slot 17 |
|---|---|---|
| Proposers and relays at normal priority (`live-performance.md`) | 9 | 790 ms |
| Relays ignore an offender for the slot; retries back off; only addressed relays count | not run | 653 ms |
| Retries spread over the group, and verification is three times cheaper (`pairing.md`) | 8, on a host with spare time | 337 ms |
| Each group's parts are also merged relay by relay; every part is verified on arrival after an invalid one | 2 | slot 23 lost on all 6 seeds |
| Parts are verified jointly before a retry instead, and observations go to one relay | 0 | no such loss on 6 seeds |

- The slots that stayed lost were a merge bug. Live relays send several batches each, and the largest disjoint ones from two
  relays leave gaps. The virtual engine hid it, because its relays nearly always send one batch.
- Verifying on arrival made the next proposer check hundreds of single observations, so that it missed its own slot. They were
  single because each member answered whichever relay had asked it last.
- Members that were addressed directly first counted as tried relays, which left later retries without candidates.

## Details that mattered

- Batches are disjoint rather than cumulative. The proposer then only adds them up, and an overlap after a retry is resolved
  by the merge above and, if that leaves someone out, by the next retry.
- Retrying on a fixed timer would feed an overloaded host more load. A group whose relay acknowledged is retried only when
  the count of attestations stops rising, or at every third timeout. That was still too eager for votes
  (`live-performance.md`), which now wait four timeouts.
- With 333 validators sending invalid signatures, the third attempt reached every member directly and the proposer verified
  1,000 answers one by one: the certificate took 965 to 1,069 ms, and the next slot could be lost. After an invalid aggregate
  the attempts now stay at six relays a group, which verify in parallel. The `byzantine` case then lost no such slot on seeds
  1, 3, 4 and 6; seed 2 loses one slot to `outcome-rejected`, before the invalid signatures start.
- A block's parent certificate is compared with the known one and verified only if it differs. Skipping the check whenever the
  parent is known to be certified would let a garbage certificate into the chain, where catch-up would later serve it as the
  certificate at the end of a batch.

## Relays and catch-up in 0.6.0

Validators form floor(sqrt(N)) groups that follow regions. A proposer sends its block, and later each certificate, to one
relay in each group. The relay forwards it to the members, and returns their attestations as a verified BLS aggregate.
Observations take the same path to the next slot's proposer, which sends evidence to the builders.

The role of relay rotates among a group's fastest members. If a relay fails, the origin tries more relays after each `relay_timeout`, and in
the end each member directly. Invalid signatures are found and left out.

A validator with the whole payload derives a missing shard. To retrieve a payload, every node asks the same seeded sequence of validators.
The first that is up collects K shards, and serves everyone from that one rebuild.

A restarted node asks the validators for their heads (R3), and needs Q answers. Among more than 64 validators it needs two thirds of a seeded sample of 64.
If a third of the validators have an old chain, fewer than one sample in a million has that many of them.
