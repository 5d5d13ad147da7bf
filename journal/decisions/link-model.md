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

## Constants and limits in 0.6.0

The uplink is busy for `size / uplink rate`. `size` includes 64 bytes of framing. Spread is constant for a pair and
jitter only adds, so each pair has a minimum latency, at least 1 us. Jitter can reorder control messages, and under
`ideal` all messages.

TCP has Linux's constants: an initial window of 10 segments, at most 4 MiB, and a retransmission timeout of the round trip plus 200 ms.
A cold connection makes a message wait 0 round trips up to 14 kB, 2 for a chunk, 4 for 300 kB and 7 for 2 MB.

| `congestion_control` | Window | After idle time, under `tcp` | After a loss |
|---|---|---|---|
| `reno` (default) | As above | Slow start | Half the window |
| `cubic` | Slow start also ends when the round trip rises (HyStart) | Slow start | 70% of the window, then cubic growth |
| `bbr` | Version 1: paced at a multiple of the connection's recent delivery rate | Unchanged | Unchanged |

Only `cubic` and `bbr` are calibrated. Under them, connections also share the uplink fairly, and start with a handshake. Under `reno`, the uplink
sends bytes in the order of writing. On one thread, `standard` takes 2.1 times the CPU time under `cubic`, and 1.5 times under `bbr` (medians of three alternating runs of 150 slots on a busy machine).

With `transport = "host"`, the hosts' own network and kernel carry the messages. Their delay is then a result, and not host delay.

- It needs the live engine with `--clock wall`, and `time_scale` is 1.
- Regions, classes, `packet_loss` and `uplink_buffer` only describe the network. The nodes still choose trees and timeouts by them.
- Each TCP socket gets `congestion_control`. Unless the nodes run as root, `net.ipv4.tcp_allowed_congestion_control` must list it.
- Messages of up to 16 KiB, except chunks, are UDP datagrams.
- `partition`, `delay` and `loss` faults still apply.

`round_trip_times` has a row for each region, in the order of `regions`. Each includes the time within that region.

| Form | Meaning |
|---|---|
| Square | The latency from one region to another is half of the entry in the sender's row, so it may be asymmetric |
| Upper or lower triangle, with short rows or filled with zeros | Mirrored |
| An entry `""` or `"-"` | The time of the opposite direction |
| Any other zero between two regions | An error, unless all of them are zero; write `"1ns"` for no latency |

With `format_version = 1`, every zero means no latency.

- The bytes of acknowledgements, receive windows, later versions of BBR, and QUIC. A recipient's restart keeps the sender's window.
- Loss from congestion on a downlink. A busy one queues, and keeps its throughput.
- Under `reno`, handshakes and equal shares of an uplink.
- A window that limits the sum of small control messages.
- Delay of a message that is already queued. One that overtakes it is charged to the messages that come later, so a
  link can briefly exceed its rate by the overtaking bytes, but not on average. Background transfers are
  optimistic during a payload burst.
- Congestion in the backbone, cross traffic, and latency that drifts or has a heavy tail.
