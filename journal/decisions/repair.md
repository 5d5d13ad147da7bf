# Shard repair

## The problem

Independent checks of 0.2.0 destroyed payloads by replacing disks.

- `ready` meant only that a node had the chain. Live, with 7 validators and 1,500 slots of history, it came after about
  1 s with 1,500 shards missing. Erasing each disk after the previous validator was ready made 348 of 1,498 payloads
  irretrievable.
- Each validator repaired three payloads at a time, oldest first, through the client's retrieval path. That is 3 payloads
  for each latency of a rebuild: 16 a slot with 333 empty disks, and 35 with one. Three thirds erased 15 slots apart lost
  652 of 1,105 payloads. A lost payload held one of the three retrievals through six rebuilders' timeouts, in every pass.
- Repair shared everything with the slot path. Its shards had the priority of gossip, decoding ran in the handler, the
  request raised the rebuilder's thread priority, and a vote's `fdatasync` wrote every repaired shard before it.

## Roofline

For the standard scenario: 1.2 s slots, payloads of 1 MB on average, and shards of 3.5 kB with their paths. A home link
carries 75 MB a slot up and 150 MB down, and a datacenter link 1,500 MB. Reed-Solomon needs W shards to restore even one, so
each payload must be decoded somewhere once. These figures are computed, not measured.

| Resource | Cost of a payload with 333 empty disks | Payloads a slot |
|---|---|---|
| Uplinks of the 667 intact validators, if all were home links | 667 shards, 2.3 MB | 21,000 |
| Downlink of one empty validator | 1 shard | 43,000 |
| Its disk, at the model's 50 us a shard and the time scale of 10 | 5 us | 240,000 |
| 667 modelled cores | Decoding and encoding: 7.6 ms, 0.76 ms after scaling | 1,000,000 |
| One rebuilder alone, on a home link | 333 shards out, 1.2 MB | 64 |
| **One live host of 32 cores**, 6 to 10 of its 38 core-seconds a slot taken | 1,000 messages of 65 us, and decoding: 73 ms | **about 400** |
| **7 validators**, one empty disk | 1 shard of 342 kB into its downlink | **440**, and 225 at 2 MB |

So at 1,000 validators no modelled resource is near its limit. 0.2.0 was bound by latency, and the work must be spread,
because one rebuilder cannot reach 200. The real limit is the live host, where the cost is the number of messages. The
design therefore minimizes messages for each payload, and needs a limit on the whole cluster's work that no node coordinates.

## Design

[docs/concepts/repair.md](../../docs/concepts/repair.md) has the rules. The reasons:

| Choice | Reason | Rejected, by calculation |
|---|---|---|
| The rebuilder surveys all validators and pushes to all that lack a shard | One rebuild serves everyone, whenever each asks. It also finds exactly W holders. A batch of 8 spreads the 2,000 messages of the survey. | A larger cache at the rebuilder costs 3 MB a payload, and fails once requesters drift apart. |
| All requesters use one order and one rebuilder | The cluster's load is then one requester's window. | A random order for each requester reaches the link roofline, and starts 333 windows at once on a live host. |
| The order comes from 16 inventories, the same for everyone | 32 messages a slot for each requester, and the work is bounded by 64 ranges whatever the backlog. | Exact counts cost 2,000 messages for each requester. Different samples would break the common order. |
| One round a slot, sized by its median latency | Every requester sees the same latency. | A node's own queueing delay differs between nodes, and the least delayed one would set the cluster's rate. |
| The requester counts the answers that show a loss | A faulty rebuilder could otherwise make everyone `ready`. | Keeping answers across surveys adds up a loss that never existed, during a rolling replacement. |
| At most 1,024 shards a round | A disk at the end of a standard run takes 54 slots. The protocol clock hides host load from the latency, so this limit alone bounds a slot's wall time there. | The link roofline is 20 times higher, and would cost a live host 1,500 core-seconds in one slot. |

Two things that `ready` depends on turned up in the store. After a corrupt chain entry the archive keeps its shards, but the
node took all but 8 MB of them for missing, and would have denied them: `Input::ShardFound` corrects that. And opening verifies
only the last 256 shards, so `ready` also waits for the scrub.

## Measurements

Payloads a slot on the virtual engine after 2,000 slots, from the crash to the last shard. 0.2.0 ran with its own defaults
(ideal transport, unscaled CPU time), and for at most 31 slots at 1,000 validators. The other columns use `tcp`. Each adds one
step to the column before it; a dash was not measured.

| Validators, empty disks, payloads | 0.2.0 | Batches, pushes and a window of half a slot | First rebuilder is the fastest of 4 | Rounds last until the bids | Smallest window at the deadline |
|---|---|---|---|---|---|
| 1,000, 333, 1 MB | 16 | 400 | - | 400 | 400 |
| 1,000, 333, 2 MB | 14 | 286 | - | 400 | 400 |
| 1,000, 1, 1 MB | 35 | 333 | - | 333 | 286 |
| 100, 33, 2 MB | - | 250 | 250 | 286 | - |
| 100, 33, 1 MB, 50,000 slots | - | 980 | - | 980 | 926 |
| 7, 1, 1 kB | 125 | 333 | - | 333 | 286 |
| 7, 1, 1 MB | 74 | 143 | 154 | 167 | 167 |
| 7, 2, 1 MB | - | 111 | 133 | 143 | - |
| 7, 1, 2 MB | 53 | 71 | 80 | 105 | 105 |

A backlog of 2,000 ends while the window is still doubling, so the large clusters' rates are mostly the ramp. A payload costs
about 1,000 messages with 333 empty disks, of which 667 carry shards. Seven validators miss 200 a slot with large payloads. After the
ramp they reach about 250 at 1 MB and 140 at 2 MB, 60% of their roofline, and the links are left idle from the bids until
the next block is complete. The last step costs a slot. It is a precaution that was not measured on a loaded host: by the
roofline, a full round at the deadline would run 200 ms or more into the next slot there.

| Case | 0.2.0 | Now |
|---|---|---|
| Three thirds erased 15 slots apart, after 1,000 slots | 652 lost | None; each third is repaired within 5 slots after that of its crash |
| 100 disks erased every 8 slots, after 2,000 slots | Repair stopped | None lost |
| Live, 7 validators, 1,500 slots of 60 ms, each disk erased after `ready` | 348 irretrievable | None; `ready` after 0.7 to 2 s |
| Live on the wall clock, 200 validators and 200 clients, 66 empty disks, 99 payloads of 2 MB | 6 slots of repair | 3; neither stalled |
| Live on the protocol clock, 1,000 validators and 1,000 clients, 333 empty disks | No such clock | Every slot proven whose proposer was up |
| Live on the protocol clock, 100 of 1,000 disks erased in slots 40 and 180 | No such clock | The same |

The live runs shared their host with other programs, and both runs of 200 validators had invalid timing. On an idle host with 32 cores, 333 of 1,000
disks were erased after 41 payloads of 2 MB, on the wall clock and under 1,000 clients. In three alternating runs each, 0.2.0 and ab2bb1a both
lost only the four slots whose proposer was down. That history is too short, or that host too quiet, to reproduce the stall of 16 slots, so
this shows no regression and no fix.

## Wrong guesses

- Starting a round as soon as a restarted validator had the current block rebuilt the first window up to three times,
  because validators finish syncing at different moments and a rebuilder cannot push to one that lacks the block. They now
  start at a common time of the slot. One that syncs a slot later still causes a second rebuild.
- With `whole` gossip a vote certificate of 7 validators took up to 307 ms during repair, against 78 ms with `segmented`, and
  the single queue of its links looked like the cause. Without any repair it takes 292 ms. Letting background messages yield
  there removes only the other 15 ms.
- Preferring fast rebuilders was expected to matter at every size. It gained 8 to 20% with 7 validators, and nothing with 100.
- Timeouts followed the latency from a request's first attempt, which includes the timeouts themselves. After message loss they
  grew to 12 slots, and the last batches waited that long on a healthy network (fuzz seed 518632). They now follow the latest
  attempt. Of 200 seeds of that case, those that needed 11 or more slots after the loss fell from 44 to 1 at 18% loss, and from
  78 to 10 at 30%. Four repairs without loss, of 7 and 1,000 validators, ended in the same slot as before.

## Rates in 0.6.0

Once a slot, a validator requests its missing shards in batches. It starts with the slots whose shards are missing on the most validators.
One validator decodes each batch, and sends a shard to every validator that lacks one. Repair has the background priority
on the links, and delays no vote.

These rates are from the virtual engine, for empty disks after 2,000 slots of the default workload.

| Validators | Empty disks | Payloads a slot |
|---|---|---|
| 1,000 | 333 | 400 |
| 1,000 | 1 | 286 |
| 7 | 1 | 154 |

To measure a rate, divide the column `repaired_shard_count` of `slots.csv` by the number of disks:

```sh
slotsim run scenarios/robustness/empty-disks.toml --engine virtual --set slots=2030 --set faults.0.slots=2000
```
