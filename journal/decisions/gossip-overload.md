# An overload that only matters under attack

In 0.2.0, `gossip-overload` lost more slots without its attacker than with it. It halved the home links, and every message waited in
one queue. The replacement had to use the default links, inject no delay, and lose honest successors only with both causes.

## What was tried

One seed, 10 to 16 slots, `whole` gossip with `go-libp2p`, and `tcp` unless stated.

| Rule | Attack | Payloads | Validators | Slots lost |
|---|---|---|---|---|
| `view-merge` | `split-view` of 50 or 80%; 256 B or 300 kB proofs | 2 to 8 MB | 1,000 | None. Evidence took at most 60 ms. |
| Both | `split-view` of 50 or 75%; 256 B or 1 MB proofs | 8 to 16 MB | 120 | None |
| `view-merge` | The proof goes only to the slowest 50 or 80% | 4 to 8 MB | 200 | None, but more no-ops |
| `view-merge` | The payload is released late | 4 and 8 MB | 200 | None |
| `view-merge`, `ideal` links | The payload is released at 70% | 4 MB | 200 | 3 of 10, and none with an early release |
| `view-merge` | A split, and 30 or 33% of the validators sign invalidly | 6 and 8 MB | 1,000 | At most 1 of 10, at 8 MB; at 33% also without the split |
| Published | A 1 MB proof goes only to the slowest 40%; deadline 75% | 6 and 8 MB | 1,000 | None |
| Published | The same for 45%; deadline 90% | 8 and 10 MB | 1,000 | 2 of 7 attacks |
| Published | The same; deadline 95% | 50 kB | 1,000 | 1 of 7, so the attack alone does harm |
| Published | Deadline 90%, mesh degree 12, 50 peers | 6 MB | 1,000 | 5 of 7, and none at 50 kB. Chosen. |

The wrong guess was that a larger payload would be enough. A small message waits for at most 1,000 packets, or 24 ms on a home
uplink, and under `view-merge` a no-op needs nothing but small messages. The published rule has no such exit: timely validators refuse
the no-op, so the next builder needs the proof, and a large proof waits for the whole backlog. One idle holder is enough to pass it
on, which is probably why a denser mesh does more than a larger payload.

The late release on `ideal` links defeats the default rule, but only because that model lets a block wait behind every payload. It was
rejected as an artefact. An `omit-proof` bid loses slots under the published rule without any overload, but they are the attacker's own.

The parameters were chosen on seed 1. `docs/guides/studies.md` has the result on seeds 101 to 105, which were run once, afterwards.

## After proofs moved into the mesh

The 25 lost successors in 50 attacks depended on the relays: a proof waited behind the payloads of a few home links. Through the mesh, its
recipients forward it at once and on many paths, so the next builder nearly always gets it.

| Proof finished at, of 12 s | 300 validators: slots lost in 3 seeds of 5 attacks | 1,000 validators: in 3 seeds of 10 attacks |
|---|---|---|
| 7 s | 0, in one seed | 1 |
| 7.5 s | 1 | 1 |
| 7.75 s | 1 | |
| 8 s | 2 | 2 |
| 8.25 s | 4 | |

The scenario now attacks at 8 s, because its test at 300 validators found no lost slot at 7 s. At 1,000 validators no lost slot directly
followed an attack. With 2 MB payloads and 300 kB proofs, six combinations of deadline and attack time lost nothing under the published rule
at 300 validators.
