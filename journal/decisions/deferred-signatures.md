# A segment's nodes verify signatures in batches

## Problem

A validator makes two pairing checks and three Ed25519 checks a slot. In the profile of 0.7.0 these took 1,200 of 4,400 core-ms with AVX-512 IFMA, and more without.
A batch within one slot gains nothing. Nothing of a segment counts before its end, so a node there can act first and verify later.

## The batch

Nearly every certificate consists of whole aggregation groups, so its key is the total minus the absent groups. A random linear combination of any number of them needs one pair for each group,
one for the total and one for the signatures. All of those points of G2 are fixed, and the template computes their lines once. Each certificate then costs its subgroup check, one multiplication
by a 64-bit randomizer, and an addition for each absent group. A certificate with a partial group or without a hint is checked at once, as are the checks of relays and proposers.
Ed25519 uses the cofactored batch equation, which accepts what ZIP 215 accepts. Each process seeds its randomizers from the operating system after its fork.

The prototype measured these hot microseconds a certificate:

| | Immediate | 4 slots | 8 | 16 | 32 |
|---|---|---|---|---|---|
| IFMA | 348 | 405 | 253 | 159 | 117 |
| Without | 650 | 1,040 | 615 | 312 | 190 |

A batch therefore holds up to 512 signatures, which is about 100 slots. A task defers nothing unless it has a slot for every four groups.

The subgroup check cannot join the batch. The cofactor of G1 has the factor 3, so a random combination would miss a point outside G1 one time in three.

## Where a node may defer

An invalid signature must give the rows of an immediate check, and no built-in fault may repeat a segment.

| Option | Why, or why not |
|---|---|
| No deferral in a scenario with a Byzantine fault | It needs a list of the faults that forge signatures, and a new fault would be forgotten. |
| The guide marks each rejection for its node, in the grants | It is exact, but changes the scheduler and the frames for a gain only under constant forgery. |
| **The guide marks each slot in which no node rejects such a signature** | The modelled backend sets one flag, and the clock's table has a ring of slots. A slot that the guide has not reached is checked at once. |

The guide is only a hint. If it is wrong, a batch fails or the nodes leave the guide, and the task is repeated without one, and so without deferral.

Each node publishes the size of its batch whenever it writes its event log. The cluster refuses a process that ends or is saved with a size above 0. That count does not depend on
the calls that empty the batch. Two mutants, run once by hand, skipped the batch before a crash and at the end. Both tasks failed with "node 0 has not verified
27 deferred signatures", or 34. The tests of `slotsim-segments` force the deferral of a forged proof, and expect the failed batch at both places.

## Results

Tasks of 32 slots of `standard`, with 1,000 validators, on 4 loaded cores and tmpfs, in core-seconds for the whole task. The builds ran in turn.

| | Immediate | Deferred | Ratio |
|---|---|---|---|
| IFMA | 141.5, 123.3, 121.0 | 115.0, 86.5, 103.3 | 0.81, 0.70, 0.85 |
| `SLOTSIM_DISABLE_AVX512=1`, one pair | 159.6 | 118.0 | 0.74 |

The two batches were measured only together. The prototype had 640 core-ms a slot for BLS and 110 for Ed25519. The last batch adds about 2 ms a node to the end of a task.

## What remains

Of a validator's 2,200 core-ms a slot, 450 are still multiplications in G1 with IFMA, and 340 are blst, mostly hashing to the curve. Half of the 450 is the transposition of
single points into vector lanes. Eight deferred certificates at once would need none, for an estimated 110 core-ms or 3.5%. A signature cannot wait for seven others.
Neither was built. Chunk hashes take 290, and allocation and copying 180.
