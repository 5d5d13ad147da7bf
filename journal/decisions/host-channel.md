# The channel between hosts

## Problem

The services of 0.3.0 used a MAC framing of their own and no encryption. Node traffic crossed hosts on thousands of connections, on
which one host of a two-host run counted about 4,000 TCP timeouts. Clock reports were dropped when a connection failed. The protocol
clock needs the opposite: one stream for each pair of hosts that never loses or repeats a frame.

## Options

Only the chosen options were built, so the others have reasons and no figures.

| Decision | Chosen | Not chosen |
|---|---|---|
| Secure channel | TLS 1.3 by rustls, with raw Ed25519 public keys derived from the service key, so `bundle.json` is unchanged | Noise needs a record layer of our own. X.509 needs a certificate generator and depends on the hosts' clocks. QUIC does the work of each packet in user space. |
| Cryptography | ring | rustls deprecates that provider, because it has no post-quantum key exchange. aws-lc-rs has one, and a much larger C build. |
| Port | The service port, with a plaintext greeting that selects requests or the mesh | ALPN selects only after the handshake, when a blocking TLS connection would have to move to tokio. |
| After a partition | A connection that is silent for 3 s is replaced, and the session repeats unacknowledged frames | TCP alone doubles its retransmission timeout up to 120 s. |
| Silence | Counted in ticks of the mesh's own timer | With a clock, a process that was stopped would find every peer silent. |
| A peer that is removed and listed again | Its sequence numbers continue | Numbers that restart at 0 would look like duplicates to the peer, which has kept its session. |

## Measurements

`cargo run -p slotsim-channel --example mesh_speed`, three runs on loopback in the dev profile. The 32 cores had a load average of 85, so
waits for a core dominate the tails and the round trip to 99 peers.

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Round trip to one peer, p50 | 118 µs | 66 µs | 116 µs |
| The same, p99 | 2 ms | 0.8 ms | 1 ms |
| Round trip to the slowest of 99 peers, p50 | 6 ms | 8 ms | 8 ms |
| Frames of 100 B on one connection | 1.9 M/s | 2.0 M/s | 1.8 M/s |
| Frames of 64 KiB | 7.1 Gbit/s | 6.5 Gbit/s | 6.0 Gbit/s |
| One frame of 1 GiB | 2.3 Gbit/s | 4.9 Gbit/s | 3.7 Gbit/s |
