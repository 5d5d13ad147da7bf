# `whole` against more published runs

## Problem

`whole` matched the one run from whose traces it was designed. On others it was 30 to 55% too slow with a slow publisher, and its
duplicates did not grow with the message. `docs/concepts/calibration.md` describes the three networks: Rust, Waku and Go.

Figures are differences from the published ones, from 2 to 6 seeds. The commit "Add switches that measure the mechanisms of whole
gossip" has the program and the variants, except the earliest form of uploads. No numeric constant was tuned, but mechanisms were
kept or dropped by their results. So none of the three networks is an independent test any more.

## Each mechanism alone

On TCP links. Rust is p10 / p50 / copies of a warm 2 MB message, Waku the mean, and Go the duplicates of the first message.

| Change | Rust | Waku, 10 kB | Waku, 500 kB | Go, 128 KiB | Go, 2 MiB | Kept |
|---|---|---|---|---|---|---|
| None | +19 / +10 / -4 | +55 | +31 | -27 | -60 | |
| The publisher adds peers up to D | +17 / +8 / -4 | +46 | +34 | -27 | -60 | Yes |
| It floods, within one heartbeat | +16 / +6 / -4 | +18 | +42 | -27 | -60 | Yes |
| A turn is the bandwidth-delay product | +18 / +10 / -1 | +55 | +2 | -27 | -59 | Yes |
| IDONTWANT expires after 3 s | +19 / +10 / -4 | +55 | +31 | -27 | -60 | Yes; 3 points at 4 MiB |
| IWANT to every announcer | +19 / +10 / +13 | +55 | +31 | -5 | -44 | For go-libp2p |

Waku's raw rows showed the turn: 500 kB messages arrive 108 ms apart, which is one transmission. nim-libp2p sends them one
after the other, where turns of 256 KiB made them all end late.

## Each further step

| Change | Figure | Before | After |
|---|---|---|---|
| The builder has `peer_count` connections | Waku, 10 kB | +18 | +10 |
| | Rust, cold 2 MB, p10, without flooding | +27 | +16 |
| Connections take turns on a downlink | Go, 2 MiB | -44 | -39 |
| IDONTWANT expires after 3 heartbeats | Go, 2 MiB and 4 MiB | -37, -44 | -35, -36 |
| A control message waits for at most 1,000 packets | Go, 2 MiB and 4 MiB | -35, -36 | -25, -17 |
| go-libp2p grafts up to D, for a mean mesh of 8.5 | Go, 128 KiB and 2 MiB | -5, -25 | +15, -14 |

The builder's connections were a plain bug. It dialled half of `peer_count` like everyone, and nobody dialled it. It showed
when flooding did not move the p10 of 2 MB at all.

The publisher's shards were a wrong guess. They follow the payload on the uplink: the whole engine gives 1,654 ms as the median of
Waku's 500 kB, and gossip alone 1,652 ms as the mean.

## What failed

- **Uploads that write one buffer at a time**, so that later ones join in. With a buffer of one bandwidth-delay product the Rust
  median was 46% too slow. With two it was within 20%, and Go's 2 MiB gained 7 points, but its uploads end one after the other
  where the traces have them together.
- **Control messages that overtake everything** gave -14 on Go's 2 MiB, but -19 on the copies of Rust's 128 KiB, because
  IDONTWANT arrived too soon. The bounded queue is what a host has, and lies between the two.
- **One IWANT rule for all.** With IWANT to every announcer, the copies of Rust's 2 MB are 41% too many. With one at a time, Go's
  duplicates at 2 MiB are 60% too few. The two libraries differ in their source, so `mesh.library` selects one.

## Still open

- Go's duplicates grow 1.5 times from 128 KiB to 2 MiB, and the published ones 2.0 times. Each size is within 20%, at opposite
  ends. On warm connections, which that study did not measure, they are +40 and -21. Shadow loses packets at a busy downlink, and
  this model does not; a uniform loss of 0.1% gained 6 points on the first message.
- The Rust run has flooding off. Set so, 15 of its 16 figures are within 20%, and the median of cold 128 KiB is +27. Shadow grows
  a window with every acknowledged packet of the handshake, which is probably why its first hops take two round trips where
  ten segments need three.
