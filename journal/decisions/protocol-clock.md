# The protocol clock

This is the clock of version 0.3.0. [switch.md](switch.md) replaces it.

## Problem

At 1,000 validators the live engine of 0.2.0 measured its host. On `max-payload` the time to save was 390 ms against 60 ms on the virtual
engine, and most runs ended with invalid timing. Priorities had already been pushed as far as they go (live-performance.md): a slot
has about 9 core-seconds of work, nearly all of it in the first 50 ms of protocol time, and 32 cores need at least 280 ms for that.

## Roofline

With 9.1 core-seconds a slot, 32 cores need 284 ms. The prover's 172 ms are serial, but can overlap that burst. Every step of the clock also
waits for its slowest `fdatasync`. The measured 498 ms keep 57% of the cores busy.

## Decisions

Only the window was chosen by measurement. The other alternatives below were rejected by reasoning, and not built.

- **Messages in flight.** The sender announces a count and an arrival time in the recipient's entry before it sends. Holding the time at the
  sender until `send` returns is simpler, but TCP may keep the bytes after that, and `fast` would skip a slot past them. Acknowledgements
  would double the small messages. With announcements a node does not even watch its sockets: it wakes once a step, when something is due,
  instead of once for the receipt and once for the delivery.
- **The scan's race.** A sender can announce to an entry that the keeper has passed, and raise its own time before the keeper gets there. A
  second scan does not close that, because the chain can continue. One shared minimum, reset before the scan and read after it, does.
- **A polling keeper.** Nodes could wake the keeper, or scan themselves. Polling every 50 us needs no wake-up protocol in that direction.
- **Deadlines.** If every timer waited for the watermark, 1,000 deadlines that differ by clock skew would fire one after another, each
  behind the previous one's flush. So a node publishes a second time without its deadlines and flushes, which cannot change another
  node's view, and deadlines wait only for that minimum. They fire together when no proof is near, and in order when one is.
- **Flushes block their node.** Handling later inputs first and treating the completion as late would add up to a window to each of the
  three flushes on the path to a saved record.
- **The prover holds only its finish time**, and shows progress by a heartbeat. Publishing its progress as time would only add waits.
- **Datagram buffers.** A recipient that sleeps until the modelled arrival can overflow its socket, and a lost message costs a 5 s hold. A
  sender therefore reserves space in the table, and uses the stream when there is none.
- **One timeout for all stopped nodes.** Halfway through a hold the keeper wakes every node. Without that, nodes that were stopped together
  would each hold the clock when their next input fell due.
- **Faults are barriers.** A process that is killed between an announcement and its `send` looks like a lost message. At a barrier no
  node is running, and a restart takes no protocol time, as on the virtual engine.

## Window

`standard --slots 14 --clock fast` on 32 idle cores, three runs of each. The virtual engine's time to save is 46.0 ms (p99 83.0).

| Window, step | Wall time a slot | Core-seconds | Time to save, p50 | Worst slot's p99 host delay on votes |
|---|---|---|---|---|
| 2 ms, 1 ms | 691, 596, 583 ms | 9.2 to 10.1 | 46.5 ms | 1.0 ms |
| **4 ms, 2 ms** | 562, 498, 498 ms | 9.0 to 9.8 | 46.5 ms | 2.5 ms |
| 8 ms, 2 ms | 486, 467, 470 ms | 9.1 to 9.4 | 47.0 to 47.5 ms | 7.5 ms |
| 8 ms, 4 ms | 503, 461, 454 ms | 8.9 to 9.5 | 48.0 to 48.5 ms | 8.0 ms |
| 16 ms, 4 ms | 475, 453, 425 ms | 8.9 to 9.5 | 53.5 to 55.0 ms | 23.5 ms |

The first run of each lost 30 s in all to the hypervisor. Block, payload and proof arrival were within 0.5 ms of the virtual engine's
at every window. From 4 to 8 ms the wall time falls by 6% and the error triples, so the window is 4 ms. Even 16 ms leaves 425 ms, so the
rest is not synchronization of the window: the next gain must come from less work.

The first run, at a load average of 100 to 200 from other programs, already had the virtual engine's percentiles to 0.5 ms, at 1,211 ms a slot.

## Mistakes

- A restarted node took its start time from the horizon, which can be a window past the barrier. A restart at a slot boundary then got R1's r
  one slot higher in some runs. A test that compares both modes with the virtual engine failed once under load, and showed it.
- A node whose disk was full exited with announced messages still in its queue, and each such exit held the clock for 5 s. The robustness
  case `restarts` found it. The node now sends them first.
- `restarts` later had one forced release during a repair. The cause was not confirmed. A rebuilder has more than 400 inbound connections,
  and closing one can lose a frame that its sender is just writing, so the sender now closes it.
- The API's and the probe's timeouts were in wall time, so a hold of 10 s turned a retrieval that was on schedule into a violation.
- The history checker converted wall times to slots linearly, and placed failed requests of a partition before that partition. Statuses now
  carry the clock's reading.
- Only the first slot of a forced release counted as distorted, so nodes that were stopped for 150 slots left the timing valid.

## Threads and descriptors

The first version kept the flusher, reader and background threads, and woke each node through an inherited `eventfd`. 10,000 nodes then
needed 40,000 threads or more, where `pid_max` was 32,768, and 20,080 descriptors in the agent, where the limit was 20,000. On this clock a
node waits for its disk jobs in any case, so its event loop now does them, and the keeper wakes it with `SIGURG`, read from a `signalfd`. The
effect on CPU time was not measured by itself.

## Scheduling

The priorities, the priority thread and the provers' cores are not used on this clock. They stay for `wall`, whose time to save depends on them.

## Recovery times under client load

`scenarios/robustness/run.sh` runs eight fault scenarios at 1,000 validators, with 1,000 clients on the same machine. These runs were on
`paced`, on a machine with 32 cores and IFMA that other programs loaded, between commits 8c7b4cd and b5c4b2e. In each, every promise held, the timing was valid,
and no slot was lost beyond [those that the rules cost](../../docs/concepts/promises.md). `partitions` and `restarts` passed after
[fixes](#mistakes) of faults that their earlier runs found.

| Case | Slots until finality resumed | Slots until restarted validators signed | Record request, p99 |
|---|---|---|---|
| `thirds` | 4 | 4 | 36 ms |
| `partitions` | 0 | | 48 ms |
| `power-loss` | 3 | 3 | 79 ms |
| `killed-run` | 0 | 3 | 89 ms |
| `restarts` | 1 | 3 | 106 ms |
| `byzantine` | 2 | | 186 ms |
| `outbidding` | 0 | | 389 ms |
| `empty-disks` | 0 | 3 | 83 ms |

## The clock's terms and timeouts in 0.6.0

Time in which an agent or the coordinator was itself stopped counts toward no timeout. A coordinator whose own disk hangs
exits with 3 at most 30 s after `--host-timeout`.

If a power cut has also erased every `timely` view of a proven slot from the event logs, validity is incomplete.

Each node has one socket, to the *switch* in its host's agent. The switch keeps every message until its modelled arrival is due. It then sends
the recipient a *grant* to run, together with its messages. The node answers with the messages that it has sent and the time of its next input.
A real flush or proof finishes before the node handles its modelled completion.

| Term | Meaning |
|---|---|
| Watermark | The earliest timestamp that any node has not finished. Messages in flight count. |
| Horizon | The time up to which a node may run. No further message can reach the node by then. |
| Barrier | The next node fault. The clock stands there until the agent has killed or started the affected processes. |

The clock also waits when it is three slots ahead of the checker. Several machines share one clock.
