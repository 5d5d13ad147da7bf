# Calibrating the link model against kernel TCP

## Problem

One run on 97 machines under BBR gave a payload median of 1,180 ms, where the model had 677. The proof's p99 was 1,019 ms, against the
model's 1,543. The model had Reno, and fixed each arrival when the message was written.

## Measurements

The transport `host` ran 18 set-ups on 249 machines, as three networks at once. `docs/concepts/calibration.md` has the results. The BBR run
repeated the earlier one within 4%. Six runs guided the model, and twelve were read only after its last change.

`ss` showed that BBR retransmitted up to 24% of the builder's bytes without any configured loss. A burst of 3,000 UDP packets then
measured the shaper's queue: about 50 ms at each end, dropping the rest. That is an input, `uplink_buffer`, and not a constant.

## Options

Sharing among the messages of one handler was rejected unbuilt. The builder writes its 96 shards in the handler after its chunks, and those
shards are what slows the chunks. So the arrival cannot be known at the write, and the uplink needs events.

The table gives the differences for 2 MB under `segmented`, as payload p50, payload p99, proof p50 and proof p99 in percent.

| Step | CUBIC | BBR |
|---|---|---|
| Reno, in order of writing | -33, -12, -24, -25 | -45, -9, -17, +55 |
| The algorithm, handshakes, and turns of 128 KiB | -1, +43, +2, +27 | -27, -37, +3, -5 |
| HyStart on a round's shortest delay, from 16 segments | -7, +43, -6, -5 | |
| CUBIC's epoch survives idle time | -12, +2, -7, -26 | |
| That without HyStart | -18, -8, -13, -26 | |
| That with HyStart, but without handshakes | -12, +2, -6, -26 | -27, -37, +3, -4 |
| Turns of 2 ms, and a window limit in BBR's startup | -12, +3, -1, -26 | -4, +3, +9, -7 |
| With a router of 50 ms | -5, -5, -1, +9 | -24, -18, -7, -5 |

- The +43% looked like too much HyStart, and removing HyStart hid it. The cause was an epoch that restarted with every slow start.
- Turns of 128 KiB made the queue so long that BBR's estimate collapsed on some connections. The fuzzer found that, as a lost slot without
  faults (seed 902). Linux sizes its packets by the rate. After that change, 4,000 seeds passed.
- The router is no clear gain: 44 of 48 held-out figures are within 20% with it, and 43 without. It also causes the worst miss, +108%.
  It stays optional.

## The default

`cubic` is Linux's default, but it doubles the virtual engine's CPU time, where the budget was 10%. As the default it also failed two
tests of bounded memory, probably because it remembers up to 512 connections a node, and the test of `gossip-overload`. `reno` therefore
stays the default. Without packet loss, the first study differs by 0.1 points between the two. The socket table is not optimized yet.

## Shadow and mainnet

With the reference's `flood_publish = false`, the cold median for 128 KiB was 27% too slow. Shadow's Reno adds a segment for every
acknowledged packet, also when the window is not in use. Five packets of handshake then save one round trip at each hop, which gives -4%.
The five are counted from libp2p's protocol steps, not captured.

For 100 kB at 9,000 nodes, cold connections are 2.6 times slower than warm ones, which is the whole reported gap to mainnet. `cubic` gave a
median of 985 ms, and `bbr` 535, before the last steps above. We found only a p95 to compare with, so no profile claims a match.

## Proofs in the mesh

A proof is a second topic of the payload router, so the two cannot drift apart. The proposer's estimate under A2 counts on relays. Without
them it would have to refuse `proven` below Q timely views, which would bias the no-op rate. Relays therefore still act, but only from the
deadline on, when they can no longer change a view.

## The calibration in 0.6.0

The repository holds 18 such runs, from virtual machines with shaped links of 30 to 150 Mbit/s and round trips of 20 to 220 ms. They cover all three gossip modes,
payloads of 200 kB to 2 MB, and 0.5% packet loss. Their nodes were of an earlier build, and ten runs reported host delay. This command prints every figure:

No constant is fitted. The table counts the payload and proof figures of the twelve runs that were first read after the model was written.
Only BBR's bandwidth filter is newer than that.

In August 2025, mainnet blocks needed [about 800 ms](https://ethresear.ch/t/an-analysis-of-attestation-timings-in-a-6-s-slot/23016) at the p95.
This run gives a p99 of 1,366 ms, or 482 ms with `network.transport = "tcp-warm"`:

    slotsim run max-payload --engine virtual --slots 12 --set timing.slot=12s --set validators.count=9000 --set builders.count=1 \
        --set payload.size=100kB --set network.gossip=whole

Mainnet's connections also carry attestations and blobs, so they are probably neither cold nor fully warm. Run both transports to bound a result.
