# Bulk data in a shared mapping

## Problem

A standard run held 17 to 18 GB. Each of 1,040 nodes kept its own copy of about three payloads, and of the pages of each snapshot. Each copy also
passed a socket: about 1 GB a slot. The prototype's ring removed both costs, but overwrote chunks without asking their readers.

## Design

The switch owns one memory file, and every node maps it read-only. Shared data enters it at its first delivery, keyed by its BLAKE3 hash. A frame then
names an extent, which the node wraps in `Bytes`. Gossip, the payload cache and the API therefore hold references, and none of them changed.
Every node still hashes every chunk itself.

| Question | Options | Choice |
|---|---|---|
| When is an extent free? | After some slots; reference counts in the mapping; leases in the switch | Leases. A paused node holds a payload for any time. A killed node would leak shared counts, and they need a writable mapping. A connection's leases end with it. |
| One file or one for each chunk? | A sealed file for each chunk needs no leases. | One file. 17,000 deliveries a slot would each take a descriptor, an `mmap`, page faults and an `munmap`. A reused extent is already in each node's page table. |
| What if it is full? | Wait, grow, or send the bytes | Send the bytes. The mapping then affects only the cost. |
| What does a checkpoint hold? | Extents or bytes | Bytes, so moves and replays need nothing new. |

These options were compared by reasoning. The allocator is `range-alloc`, whose best fit reuses freed ranges: the standard workload touches 6 to 7 MB of the mapping.
The mapping replaced forwarding by index and the memory files for `sendfile` of [one-machine.md](one-machine.md).

## Results

These are single runs on 4 cores of a machine with a load average of 150 to 450, with 250 validators and 10 builders for 40 slots, on the conservative schedule.
Both had the same `model_digest`.

| | Private memory of a validator | Of all nodes | Node CPU ms a slot | Supervisor |
|---|---|---|---|---|
| Before | 7.2 MB | 2,140 MB | 825 | 232 |
| With the mapping | 1.7 MB | 780 MB | 842 | 211 |

**The CPU time did not change measurably.** We expected a tenth. The copies were 3% of the samples, and 22 wake-ups a node hid the rest.

With [the template](node-template.md) and the guided schedule, the nodes of a standard run of 100 slots held 2.0 GB, of which the builders had 1.3.

## A replay had the highest peak

Reading the code showed that a node copied its part of a checkpoint three times: from the socket, into the request, and into its state. Large values of a request now
go through the mapping, and loading shares their allocations (`ReuseSharedValues`). The agent hashes each node's values once more for that.
With 150 validators and payloads of 2 MB, killing one node raised the private memory of the others from 0.8 MB to 8.5 and 8.9 MB in two runs. It now reaches 0.8 and 1.9 MB.
The two builds also differ in other commits.

## The preflight

Peaks of the proportional anonymous and shared memory of all processes, sampled about once a second, on the conservative schedule. `MAPPED_RUNS` in the preflight's tests has all runs.

| Scenario | Validators, builders | Before, GB | Now | Validators | Builders | Agent and coordinator | Mapping |
|---|---|---|---|---|---|---|---|
| `gossip-overload` | 30, 4 | 3.66 | 1.29 | 0.29 | 0.45 | 0.52 | 0.03 |
| `max-payload`, `whole` | 200, 4 | 3.91 | 0.59 | 0.28 | 0.18 | 0.13 | 0.01 |
| 16 MB, `whole` | 30, 4 | 6.35 | 2.32 | 0.66 | 1.10 | 0.50 | 0.05 |
| 16 MB, `segmented` | 50, 4 | 3.99 | 1.98 | 0.76 | 0.74 | 0.40 | 0.08 |
| Proofs of 4 MB | 100, 3 | 1.4 | 0.30 | 0.09 | 0.06 | 0.15 | 0.00 |

With 200 validators and 40 builders, `gossip-overload` was cut off in slot 23 of 35. Its nodes then held 4.7 GB, of which a validator had 4.1 MB, and that was still rising.

The earlier figures are those of [preflight.md](preflight.md). The wall clock has no mapping, and keeps the earlier estimate.
