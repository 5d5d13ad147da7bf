# Unequal stake

## Problem

Quorums of stake alone would break availability. Two thirds of the stake can be a handful of validators, which would then hold a handful of the N / 3 shards that a rebuild needs.
Custody must follow stake, but a shard was named by its validator in every message, store, audit and repair.

## Options

| Option | Result |
|---|---|
| A validator is several identities with one unit each | Exact, but the traffic and the signatures grow with the total stake. Not built. |
| Real-valued stakes, and shards apportioned by them | Rounding lets a quorum hold fewer than two thirds of the shards, so the margin of the promise would depend on the draw. Not built. |
| Whole units, each of which is one coded shard | Chosen until 0.7.0. See [Exact stakes](#exact-stakes). |

A validator's shards travel and are stored as one fragment under its index, as with `custody_count`. Only the lengths differ, so the stores, the repair and the
messages stay as they were. Every threshold becomes a sum of units, and the arguments for the promises carry over with N as the total stake.
A fragment has at most the K shards of a rebuild, so no message is longer than a payload.

The mean validator gets 8 units. A shard has at least 64 bytes, so more units would inflate small payloads: with 1,000 validators, the builder already sends at least 512 kB of shards, against 64 kB.
Under a Pareto distribution the smallest validators have one or two units, so their ratios are coarse.

## What could not simply be weighted

- The sample of 64 validators whose heads a restarted node asks for can miss most of the stake. With unequal stakes it asks all.
- The test of membership in a committee would cost one permutation step for each unit. The seats are drawn directly instead.
- A rebuild estimates how many holders it lacks from the median stake, which asks more of them than the mean would.
- The histograms of arrival times name no validators. The reason `block-late` therefore uses the validators that acted in time.

## Checks

The exhaustive model of the cluster treats validators as interchangeable. A separate model checks the properties of the thresholds that it relies on, for all 1,344 assignments of
stakes 1 to 4 to three to five validators. Two mutants count validators instead.

The fuzzer limits its faulty validators to a number whose stake is tolerable whichever they are, so it reaches the limit of the fault model only if it draws the largest. It draws no stakes in its
cases with loaded links. A validator with a large stake on a slow link has a large shard, and progress under that load is not checked.

## Exact stakes

### Problem

Whole units rounded the stakes themselves. With 20 validators of 100,000 and 80 of 32, the small ones held 0.13% and counted as 10%. A crash of 30.1% of the stake counted
as 37.0%, and finality stalled for 32 slots. Real lists have that shape. The table above rejected apportioned shards because a quorum could then hold too few of them. That was a wrong guess: it holds only if rounding may go down.

### Shards

| Option | Result |
|---|---|
| More units | The smallest validator of that list needs 62,500 units in all, which exceeds the erasure code. Not built. |
| Round to the nearest, and find K by a knapsack over the validators | The least storage, but 2e8 steps at 12,000 validators in each process that resolves the scenario, and clients cannot verify K cheaply. Not built. |
| Round down, to at least 1 | A mutant. It halts 5 of 23 runs of the cluster model, because a third of the stake cannot rebuild the parent. |
| Round up | Chosen. |

Let N be the total stake and T a nominal number of shards. A validator with stake s gets ceil(s T / N) shards, and K = ceil(T / 3).

1. A certified `proven` outcome leaves shards with a stake of Q = N - floor(N / 3) (V3). With floor(N / 3) of it down, N - 2 floor(N / 3) remain, which is at least N / 3.
2. Validators with a stake of at least N / 3 have at least T / 3 shards, because none was rounded down. The count is whole, so it is at least K.
3. A validator stores at most K of its shards. If that cuts any, it can rebuild alone.

Nothing depends on T or on the distribution, so no list is refused for its shape. The price is storage: there are fewer than T + n shards for n validators, so with T = 8 n the factor 3 becomes at most 3.4, and 3.75 at 12,000 validators.
With T = N this is the earlier layout, so a stored genesis needs no conversion. Clients get `shard_counts`, and the history checker verifies that each count is at least s (3 K - 2) / N.
The checker derives its holder threshold from the shards that each validator really has, and counts lost payloads and failed retrievals in shards.

### Width

| Option | Result |
|---|---|
| `f64` | Gwei totals pass 2^53, and a sum depends on its order. |
| `u64` after dividing by the common factor | Holds gwei and lamports. A list in wei without a common factor has 85 bits or more. |
| `u128`, with a total of at most 5e33 | Chosen. A product with any count below 2^16 fits. |

JSON has the stakes as numbers below a total of 2^53, and as strings above. Three places are not exact in every case:

- A draw has 64 random bits, so a validator's probability is within 2^-64 of its share.
- Two 64-bit counters of the recording, `EarlyViews` and `OverdueDeletions`, drop the low bits of stakes whose total exceeds 2^62. They feed one reason and one statistic, and no verdict.
- A rule's parameter is an `i64`, so a rule with a share of the stake as a parameter refuses a total of 2^63 or more.

A committee's seats were a sample of the units without replacement. They are now independent draws, as in EIP-7732.

### Stored runs

A stored scenario below `format_version` 7 is the only description of a virtual run's genesis, so it keeps the rounding. A new run of such a file must not. It therefore stores `validators.has_exact_stakes`.

### The sum of a certificate

Every virtual node summed the stake of each certificate's signers. A table for each byte of the bitmap or a popcount for each bit of the stakes would stay quadratic, and a sum inside `Bitmap` would cost equal stakes too.
Each thread now keeps its last eight large sets, and sums only the difference from the nearest, which also serves a proposer's growing tally.

The figures are the CPU time of 8 slots with 10,000 validators and Pareto stakes, divided by that with equal stakes in the same build. They are three alternating runs on a loaded machine.

| Build | Ratios |
|---|---|
| 0.7.0 | 2.08, 2.28, 1.91 |
| With the cache | 1.05, 0.86, 0.91 |

### Checks

The model of the thresholds now also covers T from 1 to 24, with stakes up to 1e33 that differ by one unit. A copy of the exhaustive cluster model got a stake and a shard count for each validator, and every outage of a third of the stake.
It found no violation and no halt in 24 configurations with 189 million states: seven stake lists with a Byzantine validator, and one with lost disks, each with T of 4, 7 and 13. Two more lists with lost disks did not finish in 15 minutes.
The fuzzer gives 40% of its cases with stakes a unit of 1e9 or 2^80, offsets of a few units, and in half of those validators far below one shard.
