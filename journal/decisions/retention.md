# Keeping the state recoverable under custody retention

## Problem

In 0.2.0 only builders held the state, and a builder without it executed payloads from its own snapshot, which is up to 64
slots old, or from genesis. `custody_retention_slots` deleted those payloads. With a retention of 8, four builders and 100
validators, one restart of all builders with intact disks in slot 110 ended the chain: 109 of 600 slots were saved. A live run
of 7 validators stopped at 59 of 130 when its builders lost their disks. The fuzzer never set the option.

## Options

Only the last was built. The others failed on paper, so their figures are estimates.

| Option | Why not |
|---|---|
| Builders write their snapshot every slot, or the retention has a minimum of 64 | Covers intact disks only. |
| Validators delete when builders report a snapshot | A builder can lie, and its disk can be lost. |
| A builder codes the snapshot and sends each validator its shard: 4.8 MB in all | A shard verifies against a commitment, but nothing ties that commitment to the state root. A faulty builder gets garbage certified, and the payloads are deleted. |
| The state root or the proof commits to the snapshot's shards | Cheapest on the network, but it changes every root or the proof format, so runs of 0.2.0 could not resume. |
| The snapshot is part of every K-th payload | Custody and repair come free, but the experiment's payload sizes change, and 1.6 MB more meets the deadline in that slot. |
| A prevote requires the previous snapshot's shard | Expiry would follow from the chain alone, but a withheld snapshot would stop the chain. |
| A committee verifies, the rest take shards | Safety becomes a probability, and the adversary knows the seed. W verifiers would be certain, but save only two thirds of the traffic for a second protocol. |
| **Every validator verifies the whole snapshot, keeps a shard, and signs; a quorum's certificate allows deletion** | Chosen. It trusts no builder and touches no vote. |

## Details that were not obvious

- **A shard alone must not allow deletion.** A builder could give three snapshots to three disjoint sets of fewer than W
  validators, each of which would delete its payloads. Hence the certificate.
- **A certificate alone must not either.** A faulty collector could hold one back until its signers' disks have been replaced.
  A validator therefore deletes only once it holds that shard, and builders try the two highest certificates.
- **An empty disk does not know that it lacks a shard.** It must ask. Asking everybody costs two million messages when 1,000
  validators resume, so it asks 1/32 of them a slot, and stops at W answers or at the current interval's certificate.
- **No flush is added.** A shard counts as durable once a later commit is.
- **A snapshot is a payload to the retrieval code.** Its repair and a builder's download use the same rebuild as V3's shards.
- The virtual disk derived expiry from its tip, so a `stale` fault brought deleted shards back. It now records them as lost.

## Wrong guess

I let builders use a coded snapshot only at or below their durable tip. Fuzz seed 24803 halted for good: a `false-sync`
validator gave the only builder the chain without a vote certificate. Its tip stayed at genesis, it treated 30 blocks as unsaved,
and it waited for their expired payloads. The 13,500 seeds before it had passed. A builder now also counts as lagging when a
snapshot block follows the payload that it waits for. In the next 50,000 seeds, 40% of them with retention, none of those failed.

## Measurements

Virtual engine, default scenario (1,000 validators, 40 builders) for 600 slots without faults, one run each, on a shared host:
`slotsim run FILE --engine virtual --threads 2 --set protocol.custody_retention_slots=R`.

| R | K | Bytes | Messages | Time to save, p50 / p99 | CPU time |
|---|---|---|---|---|---|
| Unlimited | | 642.0 GB | 15.91 M | 44.5 / 85.0 ms | 16.7 s |
| 512 | 256 | 645.2 GB (+0.5%) | 15.92 M | 44.5 / 84.5 ms | 15.9 s |
| 1 | 16 | 701.2 GB (+9.2%) | 16.06 M (+0.9%) | 44.5 / 84.5 ms | 16.2 s |

On the live engine, with 150 validators, 6 builders and R = 1 on an overloaded host, a slot took 1.42 instead of 1.28 core-seconds, and
a validator 13.2 instead of 6.8 MB, which the preflight now counts. The host was too busy to compare times to save.

The virtual differences in CPU time are noise. The case above now saves all 600 slots, with 2 empty and 1 no-op. The live case saves
all 130, through two losses of every builder's disk.

## Runs of 0.2.0

An interrupted run of 0.2.0 may already lack the payloads that its builders need: one with a retention of 8, stopped in slot 53,
had shards from slot 32 on and no builder snapshot. The checker's `audit-state.bin` is then the only copy of the state, so `resume`
copies it to the builders once, before any node starts. After a SIGKILL that file is up to 60 s old or absent, and nothing can help.

## Intervals and special cases in 0.6.0

K is R/2, within 16 to 128, and 128 without retention. It is lower if K payloads exceed 256 MiB, and higher if a builder would serve more than 32 validators a slot.

A certificate has the strength of V3: Q validators hold shards, so W remain with a third down or faulty. Votes, records and
bids never wait for a snapshot.

| Situation | Result |
|---|---|
| R is at least 2K | Shards may be deleted as soon as they expire. |
| R is smaller | Shards outlast R, up to about 1.25 K + 4 slots. A live store deletes them at its next checkpoint. |
| The checker of a live run lags or is down | Validators keep the expired shards that it has not audited. Under `--clock wall`, disks grow as without retention until it catches up. |
| A third of the validators need more than K slots for a download | Only every second, fourth or later snapshot is certified, and shards stay that much longer. |
| Every builder withholds or falsifies snapshots | No certificate forms and nothing more is deleted. Disks grow as without retention, beyond the preflight's estimate. |
| Every builder restarts before Q validators have downloaded a snapshot | That snapshot may get no certificate. Expired shards then stay up to K slots longer. |
| Every builder loses its disk | Slots are empty until one has retrieved the snapshot and executed the later payloads. If snapshots were certified, those are at most about 1.25 K. On the default links that takes up to 6 slots, and downloading the blocks adds about one slot for every 20,000 slots of history. |

If the latest certified snapshot is more than both R and 2K slots old, the summary has a `deletion` line that lists those
slots, as does `overdue_deletion_slots` in `summary.json`.

At the end of a run with retention the checker recovers the final state from the validators' disks alone, and `check` repeats that. A
failure is a violation of recovery: `state lost`. Recovery is incomplete instead if the disks of unreachable hosts may have the missing shards.

Every K slots a validator downloads, hashes and codes 1.6 MB at background priority, and stores 1/W of that.
The journal has the measurements.
