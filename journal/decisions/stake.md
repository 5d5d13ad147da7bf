# Unequal stake

## Problem

Quorums of stake alone would break availability. Two thirds of the stake can be a handful of validators, which would then hold a handful of the N / 3 shards that a rebuild needs.
Custody must follow stake, but a shard was named by its validator in every message, store, audit and repair.

## Options

| Option | Result |
|---|---|
| A validator is several identities with one unit each | Exact, but the traffic and the signatures grow with the total stake. Not built. |
| Real-valued stakes, and shards apportioned by them | Rounding lets a quorum hold fewer than two thirds of the shards, so the margin of the promise would depend on the draw. Not built. |
| Whole units, each of which is one coded shard | Chosen. |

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
