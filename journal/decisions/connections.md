# Connections

## Problem

Links had a rate and a latency, and no congestion window. Real gossipsub under Shadow needs 1,120 ms for the first 128 KiB
message and 376 ms for later ones. Linux resets an idle window within seconds, and a node sends a large message once a slot,
so the first figure is the one that applies. The model had to keep one event a message, state that splits by node, and an
arrival time that is known at sending.

## Design

- **Rounds, not packets.** A connection keeps its window, the start of the round and the bytes sent in it. A message leaves in
  flights, so 2 MB in one message costs 8 steps. With loss, each segment has one draw, and the mean window is within 20% of
  Mathis's formula from 0.01 to 1% (`crates/model/link/tests/tcp.rs`).
- **A calendar for the uplink.** One finish time, as `ideal` has, cannot express that a connection waits for acknowledgements.
  Holding the link through the wait would serialize the slow starts of 32 children. Charging the bytes at once, and delaying
  only the arrival, would lose the contention of the last flights. Both were reasoned, not built. A sorted list of reserved
  intervals is exact for the order of writing, and adjacent ones merge, so 10,000 shards are one interval.
- **No state for small control messages.** They fit in any window, and are most of the messages.
- **Bounded state.** A connection whose window has decayed equals a new one, so removing it changes nothing. Under `tcp-warm` or
  with loss, a node keeps the latest 256 idle ones, and up to twice that between sweeps.
- **`tcp-warm` starts cold once.** Connections that start open would equal `ideal` but for headers. This way one run has both
  the cold and the warm rows of the reference, as Shadow's did.
- **The `delay` fault is not in the round trip.** 100 ms a hop would put 1 s of slow start in every stripe, so the fault would no
  longer test the protocol's delay bound, which is about messages.

## Timeouts of `segmented`

2 MB to 1,000 validators (`examples/compare.rs`), as copies / p99 in ms. The fault-free p99 rose from 35 to 172 ms. *Guard*
means that a stripe is not requested while it is being pushed. The times are what is added to the repair interval and to the
request timeout.

| Variant | 100 ms a hop | Released 100 ms late | Fastest third down | It makes false offers | Control messages in a fault-free slot of 60 kB |
|---|---|---|---|---|---|
| Unchanged | 1.16 / 571 | 1.26 / 272 | 1.17 / 610 | 1.40 / 641 | not measured |
| Guard | 1.00 / 571 | 1.08 / 272 | 1.14 / 610 | 1.34 / 649 | 110 |
| Guard, 0 and 30 ms | 1.00 / 571 | 1.08 / 272 | 1.02 / 643 | 1.16 / 698 | 110 |
| Guard, 60 and 0 ms | 1.00 / 571 | 1.00 / 272 | 1.11 / 717 | 1.28 / 752 | 0 |
| Guard, 60 and 60 ms | 1.00 / 571 | 1.00 / 272 | 1.01 / 751 | 1.11 / 886 | 0 |

The last row was the first guess: allow the worst pair's slow start everywhere. It has the fewest duplicates, and its last node
finished at 972 ms, after the deadline. A duplicate costs less than that. The timeouts now allow the longer of the transmission
and a typical pair's slow start of one chunk (30 ms). That leaves the interval of 2 MB unchanged and adds 22 ms to a request, and
the fault-free slots of 60 kB have no control message.

Retrieval needed nothing, because a control message acknowledges a request before its chunks. Samples fit in the initial window.

## Cost

Core-milliseconds a slot of `standard` on the virtual engine, on one thread of a machine with a load average near 100, in three
alternating runs of 250 slots:

| Version | Runs |
|---|---|
| 0.2.0 | 10.4, 13.2, 15.3 |
| `ideal` | 10.2, 14.6, 17.6 |
| `tcp` | 14.3, 16.3, 19.5 |

With 2 MB in every slot, the connections and the calendar take 18% of the profile. A quarter of the connections' part is the cache
miss on their table, which the engine's prefetch stages could hide; that was not tried. Skipping empty removals from the calendar,
and keeping the connection's code out of the control path, gained nothing that this noise shows. At 10,000 validators the peak
memory is 183 MB against 155 MB.

Slow start costs slots only in `real-time-prover`. The other built-in scenarios had the same outcome counts under `ideal` and `tcp`.
