# Transport and event loop of the live node

## Problem

1,040 processes on 32 cores must each receive 2 MB and a dozen small messages in a 1.2 s slot, behind a modelled link.
The floor for moving and hashing those bytes is about 2.4 core-seconds a slot. All of the work falls into the first
300 ms of a slot, so the host is saturated then, whatever its average load.

## Design

| Choice | Reason | Cost |
|---|---|---|
| UDP for frames up to 16 KiB | Relays and proposers rotate, so TCP needs either N connections a node or a handshake for most messages. One `sendmmsg` sends 64. | No flow control: a burst of shards needs a large receive buffer, or several sockets on one port. |
| TCP for chunks | A 64 KiB chunk and its Merkle path exceed a datagram, and a stripe exceeds the default receive buffer. | Two system calls for the first chunk of a burst. |
| The sender sends at once and the recipient waits | The real transfer overlaps the modelled latency, and kernel timestamps make the recipient's scheduling irrelevant to its view. | Up to two wake-ups a message. |
| The MAC omits fragment data | The Merkle check already hashes it; a MAC would hash 2 MB again for each hop at both ends. | None found: forged data fails that check. |
| `poll` on a `timerfd`, the UDP sockets and a nested `epoll` | Streams can be left unwatched for one wait without a system call. `epoll_wait` has millisecond timeouts, and those of `ppoll` have a slack of up to 0.5% of the wait. | A second call when streams are ready. |
| `mallopt` instead of a buffer pool | Chunks are reference-counted and outlive their handler. An allocator that never trims is a pool. | Specific to glibc. |
| LZ4 with a 1 KiB dictionary for the event log | A slot's events repeat three digests. No event needs its own compact encoding. | A log is read from its start. |

## Measurements

1,000 validators, 40 builders, 2 MB payloads, 9 to 15 slots with the first 4 left out, on a 32-core virtual machine,
started by a minimal launcher without the checker. **The machine was shared, and no option was timed three times
alternately.** Builds ran at the same time, and the hypervisor took between 3 and 190 core-seconds from a run. One
configuration gave 8.6 and 19 core-seconds within 20 seconds, differing only in how proofs were sent. Read the table as
single observations, not as a ranking.

| Run | Validators' core-s a slot | Context switches a validator and slot | Time to save, p50 / p99 (ms) | Stolen core-s |
|---|---|---|---|---|
| Slack 2 ms, nice 19 | 9.96 | 50 | 375 / 502 | not recorded |
| Slack 4 ms, nice 19, Reno instead of BBR | 8.61 | 47 | 329 / 382 | 3 |
| Slack 6 ms, nice 10, Reno | 9.23 | 49 | 404 / 693 | 4 |
| Slack 4 ms, nice 10 | 10.49 | 49 | 383 / 654 | 28 |
| No slack, nice 10, Reno | 13.04 | 60 | 504 / 580 | 53 |
| TCP only, slack 4 ms, nice 10, Reno | 17.66 | 54 | 1 slot of 5 proven | 112 |

Builders add 0.9 to 1.1 core-seconds. A validator has 8 MB of private memory (p99 9 to 12 MB), takes about one page
fault a slot, and logs 360 to 440 bytes a slot. All nodes listened after 1.0 s.

The profile of the first run, in core-seconds a slot:

| Work | Cost |
|---|---|
| BLS | 5.0 |
| System calls of the event loop (sends 1.2, `poll` and scheduling 0.6, receives 0.4) | 2.8 |
| Flusher thread | 1.3 |
| BLAKE3 | 0.8 |
| libc: allocation and copies | 0.6 |
| This crate's own code | 0.3 |

BLS costs 1.7 times its unit costs at the counted 2.4 verifications and 3 signatures a node. The likely cause is that
saturated virtual cores share physical ones. The sum also bounds the time to save: 8 core-seconds take 250 ms on 32
cores, so a p99 of 250 ms needs less work, not better scheduling.

## What failed, and what is open

- **Nice 19 for every validator was wrong.** It protects the prover: in the two quietest runs the median host delay of a
  proof was 2.5 ms at nice 19 and 35 ms at nice 10. But beside unrelated load a cluster of 200 validators, which needs
  under two cores, fell seconds behind. Validators now yield only on a host with more than 16 nodes a core.
- **Host delay on proofs misses its goal.** The best p99 was 40 ms, against 6 ms for deadline timers. A proof of 172 ms
  is relayed while every core verifies certificates, and a relay waits behind about 30 runnable processes. With 100
  validators the p99 was 1.6 ms. Sending the proof directly to every validator removes that hop. It gave a p99 of 61 and
  72 ms, but in runs with 16 and 102 stolen core-seconds, which delay the prover itself. Measure it again on an idle host.
- **Counting every copy of a proof overstated that delay**, since a view depends on the first. The measurement now compares
  the first actual arrival with the first modelled one.
- **Overload feeds itself.** Once the host is late by more than `relay_timeout`, gossip repair and relay retries start.
  Duplicates rose from 0 to 1-2 MB a validator and slot, messages from 37 to over 100, and those runs saved nothing.
- **A loaded host fails the benchmark.** `slotsim run max-payload --slots 20` on a busy machine kept all five promises,
  but proved 9 of 20 slots at 14.7 core-seconds a slot and exited with invalid timing.
- **No measurable gain, so not adopted:** Reno, `SCHED_BATCH`, and a flusher thread of higher priority. Eight clusters of
  125 validators, each pinned to 4 cores and run at once with one option changed, all cost 12.6 to 14.9 ms a validator
  and slot. TCP only was among them at 12.7 ms: with 125 validators every connection stays open, so it is no worse there.
  Neither that run nor those above separate the gain of `mallopt` from the noise.
- **Not tried:** `vmsplice` for chunks, which would avoid the sender's copy and the zeroing of socket pages (0.4
  core-seconds) but needs buffers that outlive the transfer; and one wake-up a small message, by holding it at the sender.

## The transport in 0.6.0

On the protocol clock, a node's standard input is a Unix socket to the switch. It carries the node's commands and all of its
messages. Chunks, large proofs and snapshot pages are stored once a host, in a shared mapping that nodes read in place and verify themselves.
A message names such data by its offset. The switch reuses an offset once every recipient has dropped the data or has ended. Data that does not fit passes the socket.

The rest of this section describes the wall clock.

Frames of up to 16 KiB are UDP datagrams. Chunks and larger frames use one-way TCP connections that open on demand. Frames, queues and connections are bounded.
A full queue or a broken connection drops messages, and the protocol retries.

A MAC covers each frame except its chunk or shard data, which the recipient verifies against the payload commitment. An invalid datagram is ignored, and an invalid frame
closes its connection. All nodes of a run share the transport key, so a modified node could name another sender. Frames are not encrypted.

Unless `network.transport` is `host`, nodes with different IP addresses tell each other how many datagrams they have sent. A recipient that has received fewer logs a
`message-loss`, unless it was down or paused.
