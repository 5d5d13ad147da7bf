# Several machines, and the soak runs

All figures are from AMD EPYC virtual machines whose traffic passes through a user-space tunnel on their own cores. It
makes packets expensive: the hosts were busy for 1.4 to 2.8 times the CPU time of the run's own processes. Processor speed
differed between machines. Each figure is one run. **Timing was invalid in every run on these machines**. In the first
runs, the host's p99 added delay was about 90 ms with 1,000 validators on two-core hosts, against a limit of 24 ms. Nearly all of it
was on proofs, and provers took 1.2 to 2.5 times their CPU time beside the tunnel and the host's validators. These runs show
that the promises hold, and are no source of protocol timings.

## Gathering one result without a shared file system

The first design passed the plan, the event logs and the stores through a shared directory. Without one, the start time
had to be fixed in advance and every store copied back afterwards (12 GB for the 2,000-slot run).

| Question | Chosen | Rejected |
|---|---|---|
| How a host gets its keys | One bundle, as a file or on standard input, which `srun` and `ssh` forward | Download from the coordinator: secrets would cross the network, which needs encryption |
| Plan and faults | Hosts fetch them, from the coordinator or any host | Pushing: the host's service would no longer be read-only, and a replaced host would need the coordinator |
| Events | Fetched every 100 ms, with a cursor in time | Mirroring log bytes: a power loss truncates a log below the mirror's offset |
| A silent host | The check waits for it, 2 minutes by default | Counting it as down at once: a host that is only cut off still votes and holds shards, so the checker would report violations that did not happen |
| Audit | W shards in one request to each host | One shard a request: 334 round trips of about 3 ms a slot (computed, not run) |
| Clocks | Measured with every plan request and corrected | Only reporting them: offsets were up to 34 ms at the start and drifted to 160 ms within an hour |

With correction, the largest step of a running node's clock was 5.7 ms in 46 minutes on 80 hosts, one of which was set 3 s
ahead on purpose. Stepping one of 16 hosts back by 500 ms during a run lost no slot. The least round trip was 0.7 to 2.2 ms.

Slurm 22.05 with four `slurmd` on one machine: `sbatch` with `srun` as the launcher ran `quickstart` with exit status 0.
After SIGKILL of the coordinator and of `srun` under `salloc --no-shell`, `resume` gave a complete result. A job array of
three tasks finished a sweep of six runs.

**Failure.** The first power cut of 26 hosts left every one unable to start: their event logs had a length but only
zeros, header included, which the reader took for another format. Killing processes had never shown it. Fixed in 113b5f2.

Still open: while the audit waits for a host, the coordinator prints nothing and ignores the first Ctrl-C.

## The standard size on 80 hosts

`scenarios/soak-standard.toml` on 3787939 with the fix of 113b5f2, 80 hosts of 2 cores, 16 clients of `slotsim-history`.
By mistake, the 16 clients of the failed first attempt also ran for the first 900 slots, outside this history.

| Fault | Slots | Finality |
|---|---|---|
| Power cut, 26 hosts (325 validators, the three leading builders) | 220 to 245 | Continued; only slots of absent proposers were empty |
| Power cut, 27 hosts (351 validators) | 320 to 345.0 | Resumed at 348.1 |
| Partition of those 26 hosts | 399 to 425 | Continued, with gaps of up to 4 slots |
| Partition of those 27 hosts | 483 to between 507.5 and 509.0 | Resumed at 509.1 |
| The leading builder's host replaced, with an empty disk | 601 to 644 | Continued; ready within 8 s |
| Unplanned loss of a host, replaced with an empty disk | About 1,770 to 2,105 | Continued; the check timed out on it, went on, and took it back |

All five promises held in both checkers: 73,562 client operations, 1,139 restarts, and 1,795 proven, 103 no-op and 102 empty
slots. CPU time was 12.3 core-seconds a slot. On one host that no machine fault hit, it stayed at 0.15 to 0.16 s a slot,
descriptors stayed near 500, and the disk held 147.6 MB against an estimate of 157.8 MB.

**Memory was not flat.** The mean validator on that host grew from 8 MB to 24 MB at slot 2,000, and to 28 MB after the
final audit. The largest stayed at 35 MB from slot 1,000 on (52 MB over all hosts), so it is not a leak: each validator
reaches that level with its first rebuilds, and the allocator was told to keep freed memory.

Validators now release freed memory every 64 slots. With 100 validators and clients for 100 slots, the mean at slot 182 was
13.2 and 13.3 MB with it (on af8b73e) and 17.3 MB without (on 6cebf0c with 0c6d50b); the largest was 27 against 34 MB. CPU time was
1.12 and 1.21 against 1.18 core-seconds a slot, on three machines. That is a partial fix: the erasure code's 8.4 MiB of tables
stay after a validator's first rebuild.

### The second run

The same scenario on 4526078, whose erasure code keeps no tables, with 16 clients. The 40 hosts with a builder had 4 cores, and the
others 2. Validators now had lower priorities on these hosts too.

| Fault | Slots | Finality |
|---|---|---|
| Power cut, 26 hosts (312 validators, the three leading builders) | 220.5 to 245.5 | Continued; only slots of absent proposers were empty |
| Power cut, 27 hosts (351 validators) | 341.4 to 366.3 | Resumed at 369.1, after 2.8 slots |
| Partition of those 27 hosts | 424.7 to between 449.7 and 450.3 | Resumed at 450.2 |
| The leading builder's host replaced, with an empty disk | 483 to 513 | Continued; its shards were back by slot 527 |
| The scenario's four partitions | 6 slots each | Resumed within 0.3 slots |

All five promises held in both checkers, with no slots excused as impaired: 70,812 client operations (313 timed out, 1,277 were
disconnected), 1,126 restarts, and 1,825 proven, 83 no-op and 92 empty slots. No slot was lost without a fault. Hosts without
machine faults held 154.5 MB against an estimate of 164.3 MB.

| Slots | 10 to 95 | 560 to 700 | 950 to 1,095 | 1,900 to 2,000 | 2,200 to 2,300 |
|---|---|---|---|---|---|
| CPU time of nodes, core-seconds a slot | 8.02 | 8.30 | 8.40 | 8.25 | 8.03 |
| Private memory of a validator, mean / largest, MB | 7.7 / 26 | 8.8 / 26 | 8.9 / 28 | 10.2 / 27 | 10.4 / 21 |
| Descriptors of all nodes | 34,454 | 36,195 | 37,168 | 37,557 | 34,200 |

**The mean memory still grew by a third**, and I did not find which allocations remain. Most of the growth fell in the stretches with
faults, and 0.1 MB in slots 700 to 1,095. The largest validator of the whole run had 36 MB.

**Timing was invalid in 513 slots**, where 20 are allowed. The median p99 host delay was 13 ms. It exceeded the limit in 29 of 938 slots with
a payload below 1 MB and in 481 of 970 above, which suggests that proofs wait behind chunks in the tunnel.

## 10,000 validators

160 hosts with 63 nodes each: 2 cores, but 8 for the three leading builders. The virtual engine had proved every slot with
41 messages per validator and slot, because it has no per-packet cost, no interface queue and a constant cost of
verification. Each row adds to the one above it.

| Change | Samples | Proven | Messages a slot, p50 | Vote certificate, p50 |
|---|---|---|---|---|
| None (a sampled retrieval also failed, which is a violation) | 16 | 9 of 30 | 895,000 | 1,387 ms |
| Ask the builder for samples only once none has arrived for the timeout | 16 | 10 of 30 | 878,000 | 1,409 ms |
| Hold a rebuild's next wave while answers keep arriving | 4 | 23 of 30 | 445,000 (first 14 slots) | 1,116 ms |
| Sum keys by group; relay timeout 12%, aggregator timeout 5% | 4 | 29 of 30 | 189,000 (first 22 slots) | 493 ms |
| Pace datagrams (a third had no power for 10 slots) | 4 | 67 of 70 | 215,000 | 348 ms |
| The same code, with clients | 16 | 20 of 20 | 545,000 | 572 ms |

- My first guess, that requests to the builder were the cause, was wrong: the first change alone gained nothing. The third and
  fourth rows change two things each, so they do not separate them.
- Verifying a certificate of Q of 10,000 signers took 3.5 to 5.7 ms for scattered signers, which is what every certificate
  cost before. It takes 1.0 to 1.6 ms for whole groups, and 0.9 to 1.4 ms for all signers (three runs each, on a busy machine).
  The longer aggregator timeout is meant to keep groups whole.
- The leading builder's interface had dropped a third of its packets: its queue holds 2,000, and `sendmmsg` reports no error.
  With pacing the median `timely_count` rose from 9,068 to 10,000.

**The first full run collapsed** (725e5e9 with ad226a2 and 28b43eb). After 3,286 validators returned from 25 slots without
power, only 4 of the 50 slots from 132 on saved anything, at 1 to 3 million messages a slot. All of them asked the same rebuilder
for a shard at once, timed out on all six, and rebuilt the payload themselves. 0c6d50b spreads those requests and scales their
timeouts with N. With the same faults, repair then finished in 16 slots, none of them empty, at under 710,000 messages a slot.

`scenarios/ten-thousand.toml` on 6cebf0c with 0c6d50b, 16 samples, 6 clients:

| Fault | Slots | Finality |
|---|---|---|
| Power cut, 53 hosts (3,286 validators) | 104 to 129.4 | Continued; four absent proposers in a row stalled it until 130.5 |
| Power cut, 53 hosts (3,339 validators) | 188 to 212.7 | Resumed at 218.4: **5.7 slots, against a target of 5**. A host needs 4 to 7 s to start 63 processes that each load 10,000 keys. |
| Partition of those 53 hosts | 263 to between 283.6 and 284.9 | Resumed at 286.7 |
| One host replaced, with an empty disk | 321 to 355 | Continued |

All five promises held in both checkers: 32,311 client operations, 6,701 restarts, and 425 proven, 4 no-op and 71 empty slots.
The hosts were near their limit (median 79% busy). After slot 400, ten stalls of 3 to 6 slots had no injected cause;
six were during the clients' final audit.

| Per validator and slot, on the same 16 hosts over 40 slots, with clients | 1,000 | 10,000 | Ratio |
|---|---|---|---|
| CPU time of validator processes | 8.9 ms | 15.2 ms | 1.7 |
| Modelled bytes sent and received | 141 kB | 82 kB | 0.6 |

### The start of a node

One validator of 10,000 took 88 ms of CPU time until it listened, so 63 of them needed 2.8 s of two cores before any caught up.
About a third was hexadecimal decoding of the keys, a quarter their curve checks and group sums, and most of the rest JSON and page
faults. The store and the overlay, which I had suspected, were not among the large costs.

| CPU time to listen and exit, three alternating means of five starts | ms | Page faults |
|---|---|---|
| Before | 82, 79, 93 | 2,575 |
| No prefaulted payload buffers for a validator that samples, and key sums in IFMA lanes (ea1589e) | 70, 72, 77 | 2,330 |
| Also the host's `genesis.cache` (4526078) | 12, 12, 13 | 770 |

A faster hexadecimal decoder would have saved at most that third, and a binary genesis file would have kept the curve checks and
needed a second format version. The cache needs no version, because every start of a host writes it again. Half of what remains is
kernel time, and much of the rest is sorting for groups and placements. A validator's private memory fell from 9 to 3 MB. After a power cut, the 63 nodes of
a host listened 0.7 to 1.7 s after its agent had started them, while the first ones were already catching up.

### A proof waited for the shards

With that start, a 130-slot run showed proofs arriving about 200 ms after their release, and 120,000 more messages than usual in
most of those slots. The pacing had put the proof in one queue behind 10,000 shards. Its relays acknowledged too late, so the builder
tried twelve more in each group. Since 810d4b0 shards have their own queue.

| 160 hosts, 6 clients, the same first 50 slots | One queue | Two queues |
|---|---|---|
| Host delay of a leading builder's proof, p99 of a slot | 110 to 1,320 ms, mostly 150 to 230 | 38 to 128 ms |
| Messages a slot | 417,000 to 595,000 | 413,000 to 456,000 |
| Slots with all 10,000 validators timely | 8 | 48 |

The second run also had the faster erasure code and key sums, and other machines, so the last row is not the queue's gain alone.
Both gave validators lower priorities on every host with more nodes than cores; that change was not measured by itself.

### The second full run

`scenarios/ten-thousand.toml` on 149e347, with the same sizes of hosts and 6 clients. A recovery counts from the command that starts
the hosts or ends the partition.

| Fault | Slots | Finality |
|---|---|---|
| Power cut, 53 hosts (3,286 validators) | 99.9 to 124.9 | Continued, with a gap from 99.4 to 102.1. The proposers of 126 to 128 were among the restarting validators, so it stalled from 125.4 to 130.0: **5.1 slots after the restart, against a target of 5**. |
| Power cut, 53 hosts (3,339 validators) | 183.2 to 208.2 | Resumed at 211.6, after 3.4 slots (3.8 in the 130-slot run) |
| Partition of those 53 hosts | 258.2 to between 283.2 and 285.3 | Resumed at 285.5, after at most 2.3 slots |
| One host replaced, with an empty disk | 316.6 to 349 | Continued; its shards were back by slot 422 |

All five promises held in both checkers, with no slots excused as impaired: 31,755 client operations, 6,701 restarts, and 438 proven,
3 no-op and 59 empty slots. Of the 62 lost slots, 53 had no quorum of running validators or were the first after one returned, 7 had an absent
proposer, and 2 were split views right after the first cut. No stall lacked an injected cause. 307 requests timed out; the bursts of
300 payload requests had a median of 5.7 s and reached their limit of 15 s.

| Slots | 10 to 95 | 225 to 255 | 400 to 495 | 600 to 700 |
|---|---|---|---|---|
| CPU time of nodes, core-seconds a slot | 87.6 | 89.1 | 90.9 | 87.2 |
| Private memory of a validator, mean / largest, MB | 3.1 / 24 | 3.2 / 61 | 3.3 / 24 | 3.6 / 20 |
| Descriptors of all nodes | 200,752 | 201,138 | 201,059 | 200,448 |

A host without faults held 324.6 MB against an estimate of 349.6 MB. The replaced one held 271.6 MB against 192.5 MB, because **the
preflight of a late start counts only the remaining slots**, and not the history that an empty disk fetches.

| Per validator and slot, slots 13 to 52 or so, with 6 clients | 1,000 | 10,000 | Ratio |
|---|---|---|---|
| CPU time of validator processes, on the same 13 hosts of 2 cores | 5.4 ms | 8.6 ms | 1.6 |
| Modelled bytes that all nodes sent, builders' gossip and retrievals included | 109 kB | 30 kB | 0.3 |

One of those hosts showed half the others' CPU time at 1,000; the medians also give 1.6.

**Timing was invalid in all 500 slots**, with a median p99 host delay of 60 ms. There are three causes:

- The 63 validators of a host handle their deadline at once on two cores. That alone made the timer 30 to 35 ms late, even in slots with
  7,000 messages, against a limit of 24 ms.
- A leading builder's proof still took 40 to 130 ms longer than modelled. It shares the tunnel with the shards, which left at about 20,000
  packets a second.
- The other 37 builders had two-core hosts, where a proof was released after 2.4 to 3.8 times its CPU time.

### What limits the next factor of ten

1. The builder sends one datagram to each validator. The median validator had its shard and samples 530 ms into the slot, and the
   p99 was close to the deadline of 900 ms; at 1,000 validators the median was 220 ms. 100,000 shards would take 3 s at the paced rate. They would have to go through
   relays, and repair would need more than one rebuilder for each payload.
2. The erasure code: scenarios are limited to 30,000 validators.
3. Cores: a validator needs 8.6 ms a slot and its host twice that, and valid timing needs fewer than about 20 validators a core (computed from the
   deadline's delay). That is 5,000 cores for 100,000.
4. One coordinator reads every event, a rebuild asks a third of all validators, and every node still holds all addresses and groups.

## 50,000 short slots

`scenarios/soak-short-slots.toml` on 833a094: 64 validators and 3 builders on one machine of 8 cores.

A node costs 6 to 7 ms of CPU time a slot whatever the slot's length, so 60 ms slots need 7 of the 8 cores: 58% and 76% of 390
slots were proven with two sets of deadlines. 80 ms is the shortest that I found to keep up, with longer timeouts.

| | Slots 1 to 6,196 | Slots 43,348 to 49,540 |
|---|---|---|
| CPU time of nodes, a slot | 0.459 s | 0.477 s |
| CPU time of the supervisor, a slot | 5.4 ms | 7.7 ms |
| Private memory of the mean validator, at the end | 11.4 MB | 12.0 MB |
| Descriptors of all nodes, at the end | 2,821 | 2,867 |

All five promises held through 712 restarts, with 45,361 proven, 1,861 no-op and 2,778 empty slots. The run directory held
6.13 GB against an estimate of 6.73 GB. The slowest catch-up of the run took 206 slots, so the validator that restarted with
an empty disk in slot 49,161 had all records within 16.5 s. Its shards came back at about 7 a slot, and most were still
missing at the end.Timing was invalid: 2% of such a slot is 1.6 ms.

Runs with 90 and 96 ms slots on two more machines also held every promise. They proved 46,246 and 46,257 slots, used 6.29 GB
each, and their slowest catch-ups took 17.6 and 20.8 s.

## Long runs on the wall clock

All five promises held in each. The timing was invalid in each, so they show robustness and cost, not protocol timings.

| File in `scenarios/` | Hardware | Result |
|---|---|---|
| `soak-short-slots.toml`: 64 validators, 50,000 slots | 8 cores | CPU time a slot grew 4%, and memory and descriptors stayed flat. Disk use was 9% below the estimate. An empty disk synced the records within 16.5 s. |
| `soak-standard.toml`: 1,000 validators, 2,000 slots | 80 hosts: 4 cores with a builder, else 2 | Finality resumed 2.8 slots after a power cut to a third of the hosts, and within 1 slot after a partition. CPU time stayed at 8.0 to 8.4 core-seconds a slot, and descriptors within 10%. A validator's mean memory grew from 7.7 to 10.4 MB; the largest had 36 MB. Disk use was 6% below the estimate. The hosts delayed 513 slots. |
| `ten-thousand.toml`: 10,000 validators, `sampling`, 500 slots | 160 hosts: 8 cores for the three leading builders, else 2 | 438 slots proven, and every lost one was during a machine fault or the recovery from it. Finality resumed 3.4 and 5.1 slots after two power cuts, against a target of 5, and within 2.3 slots after a partition. CPU time was 87 to 91 core-seconds a slot, a validator's mean memory 3.1 to 3.6 MB, and disk use 7% below the estimate. The hosts delayed every slot. |

Both runs on many hosts were under client load, and one host of each was replaced with an empty disk without a stall.
