# Controls of the noise between seeds

## Problem

One seed decided both the blocks and the places of the nodes. Two builders win 86% of the slots, so their regions moved the no-ops of a study from 13 to 22% between seeds. The first slots of a run also use cold TCP connections.

## The network

`network.seed` decides each node's region and class, the nodes of a random override, and each pair's latency. Jitter, loss, gossip peers and groups stay with `seed`: they change in a real network too, and the seeds of a sweep should sample them.
`builders.regions` is a list by index, like `builders.speeds`. `network.overrides` could already place a builder, and still has the last word.

## The warm-up

| Option | Result |
|---|---|
| Further slots before slot 1 | Every fault's slots and every draw would shift, so runs with and without a warm-up would not be paired. Not built. |
| A column in each row | It would change the digest of every run. Not built. |
| Leave the first rows out of the figures, as marked slots are | Chosen. The rows, the digest and the checks do not change. |

The count is in the run's `Config`, because the recording's header carries that to `check`. Stalls, attacks and violations are events, and include the warm-up.
