# Host delay and CPU time of the live cluster

## Problem

The first complete 1,000-validator runs kept all promises and exited with status 3. A run is valid only if the host's p99
added delay on proofs and deadline timers stays below 24 ms in 99% of the slots, and it exceeded that in about half of them.
The median proof leaves its builder at 185 ms, when 1,000 processes are verifying the prevote certificate on 32 cores.

Mean load says nothing here. The cluster uses under half of the machine, but nearly all of it in the first 450 ms of a slot.

## Steps

Each pair was run alternately three times on an otherwise idle 32-core virtual machine. "Delay" is the per-slot p99 host delay.

`max-payload`, 16 slots, median and maximum of each run:

| Option | Delay (ms) | Core-seconds a slot |
|---|---|---|
| Every validator at nice 19 | 36 / 2,107, 21 / 63, 28 / 67 | 18.9, 14.4, 15.5 |
| The same, and the builder sends the proof to each validator | 32 / 49, 33 / 48, 30 / 44 | 14.1, 15.6, 15.0 |
| Fast validators at nice 19, the rest under `SCHED_IDLE` (kept) | 8 / 37, 7 / 17, 8 / 46 | 14.3, 14.5, 14.4 |
| The same, with direct proofs | 23 / 43, 20 / 38, 21 / 26 | 15.1, 15.3, 15.1 |

Wrong guess: direct proofs remove the relay's wait, but 1,000 datagrams that each wake a process take the builder about 20 ms.
The change was a loop over the validators in `Publisher::publish_proof`, before the broadcast.

`standard` without faults, 30 slots, slots above 24 ms in each run:

| Option | Slots above 24 ms | Cause of those slots |
|---|---|---|
| Two priorities, as above (70e6034) | 13, 11, 13 | 200 relays of equal priority verify the certificate at once |
| A fixed proof relay in each group at nice 2; the prover starts before the shards are cut (3787939) | 4, 1, 1 | The prover shares a core with its builder or a relay for 24 to 35 ms |
| Two cores reserved for provers (fa4f00d), and the best-effort I/O class | 0 of 25, one run, maximum 13 ms | |

Wrong guess: appends to the event log blocking on the file system's journal. With the run directory on tmpfs, 2 to 4 slots
of 30 were still late. That run did show what the disk costs: 9.2 instead of 10.6 core-seconds, and a time to save (median
of the slots' p99) of 288 instead of 386 ms.

`SCHED_IDLE` has a trap. It also selects the idle I/O class, which mq-deadline serves only when nothing else is queued. Beside
another program's writes, flushes took over two seconds and a run saved no block. The node now sets its I/O class itself.

## The baseline

Commit 91a193b26b11f57e1c1f587af2b40878ed7489cb, the baseline, is the first on which `slotsim run standard --slots 500`
was seen to exit with 0. It ran on 26 of the 32 cores, because builds used the others.

| Figure | Value |
|---|---|
| Fault-free slots proven and saved in the next slot | 455 of 457 |
| Slots with a host delay above 24 ms | 5, which is the limit |
| Core-seconds a slot | 11.4 |
| Time to save, p50 / p99 / maximum | 410 / 897 / 2,268 ms |
| Start-up | 1.5 s |
| Private memory of a validator, mean / maximum | 9.5 / 32 MB |
| Disk | 3.22 GB, against an estimate of 3.34 GB |

On that commit and those 26 cores the other scenarios exited with 3, with every promise kept. `prover-killer` was late in 20
of 200 slots. `max-payload` proved 152 of 200 at 18.2 core-seconds, in a run from which the hypervisor took 383 core-seconds.

## Retries that fed the overload

Slots 57 and 58 were late in three runs with the same payload sizes. I first suspected the disk, but its request rate was flat.
Those slots had 25,000 messages more than their neighbours and a vote certificate at 820 to 950 ms. After a large payload, the
first votes took longer than two relay timeouts, so the proposer saw no progress and within one more timeout addressed every
validator directly. Each validator then verified its own signature as its own relay, and the proposer, with a thirtieth of a core,
merged all parts again for each duplicate. Three changes went in together and were not timed apart: votes wait four timeouts, a
relay does not verify a batch of only its own signature, and a part that adds no signer is only stored.

Alternating on one machine, `max-payload` cost 14.9, 14.8 and 13.8 core-seconds on the baseline (20 slots, so start-up weighs more)
and 13.6, 13.3 and 13.4 on d357c89 (200 slots). No slot of those 600 was lost or saved late. On a second machine, with 285
core-seconds stolen, d357c89 also saved 200 of 200 on time, at 14.2 core-seconds, and 3 slots were delayed.

## Where the CPU time went in 0.1.0

`perf` over five slots of `max-payload`, in core-seconds a slot: event loops 11.8, flusher threads 1.1, the prover 0.16 and
the supervisor 0.07. Within these, BLS field arithmetic is about 5, BLAKE3 1.1, and the kernel's socket copies and page
clearing 1.4. Wake-ups and context switches are about 1.7.

BLS costs 1.7 times its single-thread unit cost, most likely because the 32 virtual cores are 16 physical ones and its
multiplier-bound code gains little from the second thread. One verification takes 1.44 ms on an idle core here, against the
1.03 ms on which the floor of 6.2 core-seconds rests. With these unit costs the floor is near 9 to 10, and the time to save
is that work divided by the cores.

## From 13.3 core-seconds to under 10

A profile by 40 ms of the slot showed that prevotes were signed at 160 ms although the block arrives at 10. The flushers were
waiting in the block layer's writeback throttle, which wakes one waiter at a time, and each waiter then queued for a core under
`SCHED_IDLE`. Likewise four proposers in five had a thirtieth of a core. An unprivileged thread cannot raise its priority, so a
validator keeps one thread at the normal priority and moves its event loop there while others wait for it.

Single runs of `max-payload`, 12 to 30 slots, most of them beside builds on 8 other cores. Times are medians over the slots.

| Change | Core-seconds | Prevote certificate | Time to save, p99 |
|---|---|---|---|
| 0.1.0 | 13.0 | 223 ms | 488 ms |
| Only flushers at the normal priority | 13.2 | 179 ms | 444 ms |
| Only proposers and first relays at the normal priority | 14.1 | 249 ms | 522 ms |
| Both | 13.4 | 137 ms | 371 ms |
| Then the IFMA pairing (`pairing.md`) | 10.2 | 124 ms | 293 ms |
| Then IFMA key sums, flushers at nice 12 and fewer reads of the CPU clock, with 12 s of steal | 10.4 | 138 ms | 330 ms |
| Then a second timeout before observations are requested, with 2 s of steal | 9.1 | 129 ms | 296 ms |

- The last two rows differ by 9,000 messages a slot: the flushes at the deadline outlasted the 84 ms after which the next proposer
  asked six relays a group for observations. Steal explains an unknown part of that step.
- Flushers at nice 0 delayed the payload (p99 164 to 186 ms in three runs) more than at nice 12 (139 to 154 ms), at nearly the
  same time to save. Either way the payload now competes with voting; its p99 was 108 ms in 0.1.0.
- The CPU clock was 0.14 core-seconds in the profile. Its reduction and that of the key sums were not timed apart in a cluster.

Tried and dropped:

| Option | Result |
|---|---|
| `O_DIRECT`, with and without `O_DSYNC` | 1,000 processes flushing at once took 46 to 54 ms at the median instead of 58 to 60 (102 in one run), with the same CPU time and 2.1 requests a flush. Too little for aligned buffers and a second path on tmpfs. |
| `aggregator_timeout` of 4%, so that certificates hold whole groups | 9.9 instead of 10.2 to 10.4 core-seconds, and 15 ms more to save. At 6%, 11.6 core-seconds. |

The profile before the last two rows, in core-seconds a slot: kernel work of event loops 3.2, BLS 2.4, other user code 1.8, flushers
1.7, BLAKE3 0.65 and interrupts 0.3. The machine is saturated for the first 280 ms, so the time to save is still work divided by cores.
Of the flushers' time, 0.65 is contention on the disk's flush queue. Not tried: `vmsplice` for chunks, and `io_uring` instead of the
flusher thread.

Without IFMA the same commit costs 12.7 to 13.1 core-seconds against the baseline's 13.1 to 14.3: the priorities shorten the tail, and
nearly all of the CPU gain is the pairing. With 1,000 clients, messages rise from 42,000 to between 50,000 and 58,000 a slot and the cost to
12.3 core-seconds. That run was not profiled, and it had 0.3 core-seconds of steal a slot.

A validator's mean memory rises slowly at 1,000 validators (`multi-host.md`). At 64 validators it stayed at 2.7 to 2.9 MB from slot 765 to
slot 5,308 of `soak-short-slots.toml`, so nothing leaks in every slot. First use of rare roles is the likely cause, which is not confirmed.

## Proofs near the deadline

A prover on a reserved core finishes 880 ms of CPU time 1 to 10 ms late. That matches the steal of those runs, 0.5 to 1% of each core,
which no scheduling inside the guest removes. The last core also takes every interrupt of the disk, so provers no longer use it;
that gain was below the noise. A proof that is released after the deadline then meets 1,000 deadline timers and flushes, and up to
8 of its 62 relays handled it 3 to 17 ms late.

## Faults under client load

In 0.1.0 six of the seven live robustness cases lost slots at 1,000 validators or failed. Besides aggregation (`aggregation.md`):

| Symptom | Cause | Fix |
|---|---|---|
| `thirds` lost slots 21 and 32 as `shard-missing` in every run | I guessed a lost datagram, then a slow proposer. Logging the requests showed almost none: the 222 returning validators held the head's payload, and each encoded it in the prevote round, building 8 MB of tables first. | They fetch the shard when observations show that the head is `timely`. Asking the usual rebuilder took 550 ms, because it had restarted too, so they ask one of those observers. |
| After a third returned, the host stayed saturated for 20 s with 1,000 threads waiting for the disk | The same encodings for shard repair, then the flusher convoy above, then retries | Repair asks a rebuilder even if the payload is held |
| `outbidding` lost 5 slots while 600 validators got no shard from the builder | Each derived its shard at the deadline | Coding without tables (`erasure-coding.md`) |
| `partitions` lost a slot with 666 prevotes | Probably one validator that asked signers on the other side for the parent | It asks the block's builder and proposer |

## The quickstart on two cores

With 16 validators and 1.2 s slots, the quickstart exited with status 3 on two otherwise idle cores. The prover shared them
with every validator during the two voting rounds, and 15 of 22 slots had a host delay of 30 to 46 ms against a limit of 24.
A host with 10 nodes a core gets none of the priorities above. The alternatives ran with every process under `SCHED_IDLE`,
which lowers the delay, so compare them with the first row:

| Quickstart | Slots | Largest delay (ms) | Limit (ms) |
|---|---|---|---|
| 16 validators | 6 | 26 | 24 |
| 16 validators, twice the latency | 6 | 29 | 24 |
| 7 validators | 6 | 5 | 24 |
| 7 validators, and slots, proofs and links 1.5 times as long (kept) | 22 | 3 | 36 |

One late slot of 22 invalidates the run, so the option with the most margin was kept. It takes 52 s.

## The wall clock against baselines

Both machines have 32 virtual AMD EPYC cores. Machine A has AVX-512 IFMA, and B does not. Steal is the CPU time that other tenants took.

These figures are from commit 149e347 (0.2.0), with 1,000 validators, 40 builders and 2 MB in every slot. [benchmark.md](../../docs/guides/benchmark.md)
defines the cases and columns.

`scripts/benchmark.py --baselines DIR`, three alternating runs of each version, listed in order. A ran 30 slots with `extra_slots=2`,
and B 80.

| Machine | Program | Core-seconds a slot | Time to save, p50 | p99 | Exit status | Steal |
|---|---|---|---|---|---|---|
| A | slotsim | 10.2, 9.0, 9.3 | 342, 284, 288 ms | 489, 428, 480 ms | 3, 0, 0 | 60, 7, 13 s |
| A | Commit 91a193b | 16.3, 13.1, 11.2 | 554, 446, 390 ms | 1,998, 728, 507 ms | 3, 3, 0 | 110, 57, 4 s |
| A | Fan-out floor; libp2p gossipsub | 2.05; 116 | | | | 3; 16 s |
| B | slotsim | 13.1, 12.8, 12.7 | 398, 386, 386 ms | 630, 487, 484 ms | 0, 0, 0 | 8, 4, 2 s |
| B | Commit 91a193b | 13.1, 13.1, 14.3 | 425, 430, 440 ms | 866, 797, 2,878 ms | 3, 3, 3 | 2, 4, 8 s |
| B | Fan-out floor; libp2p gossipsub | 3.33; 141 | | | | 0; 8 s |

The floor and libp2p ran once on each machine, with 1,000 nodes, and only gossip the payload. A validator had 8 MB of private memory on
average, and at most 18 MB on A and 28 MB on B.

One run each on A, the last three with `extra_slots=2`:

| Case | Proven, and saved in the next slot | Core-seconds a slot | Time to save, p50 / p99 | Host delay of proofs: median / worst slot | Overloaded slots | Steal |
|---|---|---|---|---|---|---|
| `clients`, 2,000 slots | 2,000 | 12.3 | 318 / 421 ms | 3.1 / 45 ms | 12 | 789 s |
| `deadline`, 40 slots | | 10.2 | 288 / 506 ms | 4.4 / 19 ms; 16 slots above 5 ms | 0 | 6 s |
| `shortest-slot`, 100 slots of 800 ms | 100 | 8.7 | 265 / 357 ms | 3.1 / 15 ms | 3 | 1 s |
| `shortest-slot`, 100 slots of 600 ms | 100 | 9.2 | 273 / 368 ms | 3.6 / 13 ms | 12 | 13 s |

- With 1,000 clients the run exited with 0 and the history checker passed. A validator's mean memory reached 18 MB during the slots and
  26 MB during the clients' final audit; one that rebuilds payloads had up to 50 MB.
- Slots of 600 and 800 ms lose no block, but more than 1% of them exceed the limit on host delay, so their timing is invalid. The
  shortest slot measured with valid timing is 1.2 s.

`failover --slots 60` on B kills 100 validators and the leading builder under client load. Time to save, p99, over three alternating
runs of each `protocol.proposer_selection`:

| Mode | Before | At the kill | While down | Catch-up | Empty slots |
|---|---|---|---|---|---|
| `scheduled` | 502 to 570 ms | 1,604 to 1,632 ms | 1,597 to 1,623 ms | 1,660 to 1,762 ms | 3, 3, 3 |
| `skip-absent` | 487 to 500 ms | 478 to 520 ms | 426 to 445 ms | 570 to 1,723 ms | 0, 0, 1 |

The p50 is 362 to 464 ms in every phase of both. The tail of `scheduled` is the blocks whose successor's proposer is down.
