# Link model

## Problem

The virtual engine passes about 40,000 messages a slot, 2 x 10^9 in a standard run. Each 10 ns a message costs 20
core-seconds a run, and each extra event a message costs far more. The live engine must use the same code, with sender
and recipient in different processes. So the model needs state that splits by node, one event for most messages, and a
latency floor for the parallel engine's lookahead.

Timings are from a 32-core AMD EPYC virtual machine that was busy with other builds (load average 27 to 94).

## Queues: three finish times instead of a scheduler

A link stores one finish time per priority. A message starts at its priority's finish time and adds its duration to that
and every lower priority. The result is known when the message is sent, and is never revised. A real priority queue needs
an event per transmission, because a later message can delay a queued one. It was not built for the engines.

The price is that an overtaken message arrives early. A throwaway program compared the model with an exact preemptive
queue on one 500 Mbit/s uplink, for 500 slots, with the lower priority sent in the first 30 ms and the higher in the
first 100 ms:

| Traffic per slot | Higher priority | Lower priority arrives early by |
|---|---|---|
| 100 control messages of 400 B over 62 bulk chunks | Exact | p50 0.12 ms, p99 0.27 ms |
| 62 bulk chunks over 31 background chunks | Exact | p50 20 ms, p99 48 ms |

The slot path is therefore accurate, while sync and retrieval are optimistic during a payload burst. The overtaking bytes
are charged to later messages, so long transfers still get only the remaining bandwidth.

The downlink treats a message as ready at `arrival - size / rate`. An idle downlink then delivers at `arrival`, with no
second event, and a transfer is limited by the slower end. Adding both transfer times (store and forward) would make a
64 KiB hop between home links 50% slower than a streamed one.

## Latency: a hash instead of a table

Time per lookup between random pairs, three alternating runs:

| Nodes | Region matrix and a hash of the pair | Table of N x N `u32` |
|---|---|---|
| 1,000 | 6.6, 5.1, 5.8 ns | 2.6, 2.1, 2.1 ns (4 MB) |
| 10,000 | 5.9, 6.4, 6.0 ns | 17.1, 17.2, 16.7 ns (400 MB) |

The table wins by 3.5 ns at 1,000 nodes when it has the cache to itself, but the live engine would need it in every
process. The hash is used at all sizes.

A whole message, uplink and downlink, takes 24.0, 20.0 and 14.8 ns at 1,000 nodes and 33.5, 22.0 and 24.0 ns at 10,000
(`cargo run --release -p slotsim-link --example link_benchmark`).

## Choices that were reasoned, not measured

- Jitter only adds, so a pair's latency is a true lower bound. It is drawn from the sender's message count, which does not
  depend on how threads interleave.
- Datacenter links have 1 ms of access latency. Without it the lookahead of `global` would be 0.135 ms instead of 0.315.
- Access latency is 10 ms one way at each home end. The longest path is then under 23 ms after scaling, so a round trip
  fits in the 60 ms relay timeout.
- Queues drop at one slot of delay. Unbounded queues would make recovery from an overload as long as the overload.
- A partition applies at sending. A message in flight when it starts is still delivered.
