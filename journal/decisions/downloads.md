# Payload downloads

## The problem

A node had 8 payload buffers, and a retrieval needed a free one. A waiting request evicted a buffer that was idle for 1 s or
5 s old, which closed its downloads ([promise-audit.md](promise-audit.md)). That bounded memory, but 40 stalled downloads were
served 8 a second ahead of everyone else, and a download that needed more than 5 s could not finish beside others. The
timeout of 10 s also counted the wait for a buffer, so a burst that the link could not carry in 10 s was refused in part.

## Method

`scripts/measure_downloads.py` against validator 0 of `max-payload` with 16 validators and 2 builders on the wall clock, with
the ideal transport. The client of the bursts was in another network namespace, behind a veth pair with `tc tbf` and a queue
of 20 ms. 0.2.0 and the new version alternated three times. The host had 32 cores and a load average of about 80, so
the ranges are wide.

A link of 1 Gbit/s carries 956 Mbit/s of TCP payload, so 600 MB need 5.0 s. At 300 Mbit/s they need 16.7 s.

| Load | 0.2.0 | Files |
|---|---|---|
| None: the first of nine fetches | 97, 166, 99 ms | 135, 93, 80 ms |
| The same beside 40 stalled downloads | 4,826, 4,804, 4,661 ms | 95, 106, 92 ms |
| The same beside 20 downloads at 250 kB/s | 9,359, 9,535, 9,329 ms | 148, 86, 102 ms |
| Those of the 20 that complete | 5, 5, 5 | 20, 20, 20 |
| 300 fetches of one payload at 1 Gbit/s, p99 | 5.19, 5.11, 5.10 s | 5.11, 5.15, 5.09 s |
| 300 payloads at 1 Gbit/s, p99 | 8.00, 7.08, 5.47 s | 7.36, 7.97, 5.41 s |
| Those that complete | 298, 299, 300 | 300, 300, 300 |
| 300 payloads at 300 Mbit/s, those that complete | 180, 182, 182 | 300, 300, 300, with a p99 of 16.9, 17.0, 16.8 s |
| The validator's peak resident memory | 66 MB | 81 MB |

## Options

| Option | Result |
|---|---|
| A buffer in memory for every download | Not built. 300 payloads are 600 MB, and 1,280 of 16 MB are 20 GB. Any smaller pool fails with that many more clients. |
| Evict at once, and retrieve the payload again when its client reads on (`MAX_FILES = 0`) | By itself this removes the waits and the closed downloads: 20 of 20 complete, and a fetch beside them takes 82 ms. But that load with its nine fetches took 202 retrievals, and each one costs the cluster a rebuild or a transfer. |
| Move the displaced payload to an unnamed file first (chosen) | The same times with 28 retrievals, one a payload. The previous option remains for a full or failing disk and past the limit on files. |
| Write every payload to a file | Not built. A slow or full disk would delay or deny the common case, a few fast clients. |
| 16 retrievals at a time instead of 8, with 24 instead of 16 in the core | No gain. 130 payloads at 1 Gbit/s had a p99 of 2.27 to 2.41 s against 2.29 to 2.47 s, in four alternating runs. |

Files have a checksum for each part, because the commitment is verified only before the write.

## Wrong guesses and what remains

- The send path looked like the limit of 300 fetches. It was not: 0.2.0 already filled 1 Gbit/s with one payload, and at 10 Gbit/s
  the new version has a p99 of 0.9 s, with a Python client.
- The number of concurrent retrievals was the next guess. Without any rate limit, both 8 and 16 give 910 to 930 Mbit/s for distinct
  payloads. That matches a home validator's modelled downlink, 100 Mbit/s times the time scale of 10, which every payload must
  cross first. Both versions had runs of 7 to 8 s on the overloaded host; they were not repeated on an idle one.
- In one run of 0.2.0 at 200 Mbit/s, with a full drop-tail queue on the sending host, the kernel aborted one of 300 connections
  (`TCPAbortOnTimeout`). It did not recur in the other runs, and nothing in this design prevents it.

## 300 payloads from a node of 1,000 validators

The target is 800 Mbit/s. `burst-many` over loopback reached 479, 609 and 711 Mbit/s during `standard --clock fast` on [an idle machine](speed-0.6.0.md#method).
A prototype then chose a variant by the node's index, and each of three runs measured the eight nodes in a random order. The times are the API thread's, as medians.

| Variant | Mbit/s | CPU time (s) | Wait for a core (s) |
|---|---|---|---|
| Unchanged | 614, 656, 675 | 2.31 | 1.05 |
| A hedge timeout of 2 s instead of 250 ms | 731, 734, 683 | 2.10 | 0.88 |
| 16 connections instead of 64, and so larger batches | 792, 704, 797 | 1.91 | 0.82 |
| Both | 749, 819, 826 | 1.85 | 0.79 |
| **No verification of single shards** | 877, 769, 923 | 1.67 | 0.82 |
| That with the longer hedge timeout | 845, 879, 849 | 1.67 | 0.84 |
| That with 16 connections | 893, 952, 859 | 1.54 | 0.81 |
| All three | 938, 883, 964 | 1.45 | 0.76 |

The two times add up to about 90% of each burst, so that thread is the limit. We had suspected the hedge timeout, which also counts the wait for a connection. It is the smallest gain.

A rebuild encodes the payload again and compares its commitment, so the verification of 334 shards only tells which one is wrong. A retrieval now skips it at first, and collects verified
shards if its rebuild fails. No unverified byte reaches a client, and a wrong shard costs one more collection and rebuild.

**The target is narrowly missed.** In three later runs of b576393d, on another machine of that kind, validators 0, 1 and 2 served 696, 752 and 800, then 684, 827 and 807, and then
779, 722 and 796 Mbit/s. The median is 779, and below the prototype's 877. The old version did not run on that machine. Validator 0 had the slowest burst in two of these runs, and it was
also the prototype's unchanged node, so the table may overstate the gain of 34%. Its other three pairs of rows with and without the verification differ by 13 to 16%.

The other two changes were not kept. With 16 connections, a single download on a real network would wait for four times as many round trips. With the longer timeout, one stopped validator would delay it by 2 s.
The next limit is the three threads of the rebuilds, which take about 13 ms of CPU time for each payload without GFNI.

## Timeouts on the protocol clock

With the clock held for 10 s, the API answered `payload_unavailable` and the checker's probe recorded a failure, although the retrieval
was on schedule in protocol time. A timeout on the run's clock alone would be wrong under `--clock fast`, because that clock
waits for the nodes but not for the API's thread or the probe. A timeout therefore has to pass on both clocks. The probe's HTTP
client has only wall timeouts, so it repeats its request while run time remains.

That left one false violation: a node that is stopped from outside and released by the clock is paused in effect, but the checker knew
only scheduled pauses. The evidence has the slots of such releases and not the nodes, so a failure in one of them is excused,
as under a pause of the asked node. The rule is in the checker and not in the probe, so the failure stays in the evidence and
is counted, and it also works on several hosts, where the coordinator cannot read the clock's count of releases.

## Timeouts and limits in 0.6.0

`run_time_ms` is null before slot 1, and while the node's process waits for its start. It is also null from 2.5 s after the node's host has lost
contact with both the coordinator and another host, or with more than two thirds of the validators. The node may then have moved, so read `endpoints.json` again.

A standard `EventSource` follows one node across restarts and `resume` without a gap or a repeat. It would stop at any
error status, so `/v1/events` answers every valid request with 200. It waits while the node recovers. For `disk_error` and
`overloaded` it sends the error as a comment and ends the stream, and the client reconnects.

A download changes no node's state and uses no modelled link, so it also works while the run's clock waits.
A node serves a payload that it has in memory at once. For any other, it fetches shards in wall time, verifies them and rebuilds the payload.
It asks no validator that is down, paused, under `false-sync`, or cut off from it by a `partition` or a `loss` of 100%.

| Error | Cause |
|---|---|
| `payload_unavailable` | Too many validators have answered that they hold no shard. |
| `payload_timeout` | Too few shards arrived before the timeout. |
| `overloaded` | The timeout passed while the request waited behind other downloads. |

The timeout is 10 s or 8 slots, whichever is longer. It must pass on both the wall clock and the run's clock.
While the faults leave fewer than W validators to ask, either clock suffices.

A download never waits for another client to read. The node moves the payloads of slow clients to temporary files, or retrieves them again later.
If that retrieval fails, the response ends short of its `Content-Length`. `scripts/measure_downloads.py` measures downloads beside slow and stalled clients.

| Resource | Limit |
|---|---|
| Connections | 1,280 from clients, and 64 to validators. Both are lower under a low descriptor limit. |
| Request head | 16 KiB within 10 s, which is also the idle timeout |
| Request body | 1 KiB within 5 s |
| Stalled client | Disconnected after 30 s with full socket buffers |
| Payload retrievals | 32 at a time. All requests for one payload share one retrieval. |
| Payloads | 44 in memory, and 512 or 1 GiB in files |
| Transfers | 500 a second |
| Pending transfers | An executable transfer is refused while 10,000 are executable or 30,000 are pending. A blocked one is refused while 10,000 are pending. Every sender may still have 16. |

A client may close its sending side after any request except `GET /v1/events`, where this ends the stream.
