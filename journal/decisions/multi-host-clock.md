# The protocol clock on several hosts

This is the clock of version 0.3.0. [switch.md](switch.md) replaces it.

## Problem

Every run on several machines had ended in "timing invalid" ([multi-host.md](multi-host.md)), on 80 and 160 hosts. The protocol
clock removed that on one machine, through a table in shared memory. Across machines it needs a minimum over all hosts and over the
messages between them, without a process whose loss stops the rest.

## Design

Keepers exchange reports in rounds, all to all (`crates/clock/src/exchange.rs`). A report holds the host's earliest unfinished time,
merged with the arrivals of the messages that it announces in that report. A host reports round r + 1 only after it has applied all
reports of round r, so each message is covered first by its sender's report and then by its recipient's.

These were decided by reasoning, and the alternatives were not built:

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who takes the minimum? | Every host | A leader needs 2H messages a round instead of H², but a second hop and an election. |
| Has a node all announced messages? | A sequence number for each pair of sending host and recipient, 8 bytes a frame | Counts, as on one machine. A message can overtake its announcement, and then hides an earlier one that is still in flight. Numbers also make write-offs exact, and later allowed resending. |
| What does a repeated report say? | The same times, and no announcements | A fresh scan. Some hosts would finish the round with the first version and some with the second, and a message announced in the second would be covered by nobody. |
| What time does a client's input get? | The host's reading. A round skips at most 1/50 of a slot, which bounds the difference between hosts. | The time that the host last reported: it can be most of a slot ahead. |
| How fast is a minority? | Half of its mean speed, at most half of the wall clock's | The wall clock's speed. The runs below are 2 to 4 times slower than that, so the minority would lead and the majority would jump. |
| Where does a restarted host continue? | At a synced bound, the end of the next slot, or at the majority's time | At its last report, which is a second old: many slots under `fast`. |
| How does `slotsim fault` reach all hosts in time? | A host takes a new limit from the checker only once it has the commands, and a command lies beyond the old limit. | Stopping the clock until delivery, as on one machine. A coordinator that dies in between would stop it for good. |

## Measurements

Virtual machines whose traffic passes through a tunnel in user space, on their own cores; the mean round trip was 3.5 ms. Each row is one run.

**1,000 validators, 40 hosts of 2 cores**, `standard --slots 40 --clock fast`: exit 0 at the first attempt, no delayed slot, no forced
release, time to save 44.5 ms at p50 and 87.5 ms at p99. A slot took 2.5 s. The nodes used 8.2 core-seconds a slot, and the agents 21.
On one host of a later run, 35% of the agent's time was the keeper's, 25% the sending threads', and 40% the service's threads'.
So the all-to-all exchange costs more than the nodes do at this ratio of 26 nodes a host. It is the first thing to replace: two hops
over a grid would send 12 messages a round from each host instead of 39.

**10,000 validators with `sampling`, 12 hosts of 8 cores**, `--clock fast`. The guess that pacing each node would keep losses rare was
wrong: 830 nodes answer at once, and the interface's queue holds 2,000 packets.

| Change | Packets that the interfaces dropped | Slots with a forced release | Wall time a slot |
|---|---|---|---|
| Each node paced by itself | 167,000 of 4.1 million | 7 of 7 | about 18 s |
| One pacer for the host: 30 µs a datagram, bursts of 256 | 844 of 10.7 million, all on one host with 16% steal time | 1 of 20 | 3.4 s |
| And resending | None of 44 million; two hosts were made to lose 1% for 1.5 s | 0 of 100, exit 0 | 3.3 s |

On 4 hosts the same run took 6.3 s a slot for 20 slots, with valid timing.

No rate prevents a loss while the tunnel's process is descheduled, and the sender gets no error. So senders keep datagrams until the
watermark has passed their arrival, and send them again when the keeper probes its nodes, 2.5 s into a hold. Recipients drop copies by
sequence number. That needs no acknowledgement and no further message.

**Faults under 300 clients**, 1,000 validators on the 40 hosts, `paced`: power cut to 13 hosts for 15 s, a partition of the same hosts
for 20 s, SIGKILL of the coordinator and `resume` after 15 s, power cut to all hosts, and SIGTERM of everything and `resume`. The run's
checker found all five promises held, over 2,418 restarts; 78 of 90 slots were proven, and 8 had a forced release. The clients' checker
found one violation in 92,780 operations: a `payload_unavailable` after 10 s, requested as the 13 hosts came back. The API's timeout
was in wall time, and the clock waits while nodes start. The timeout now has to pass on both clocks. A second run with that change, host
pacing and resending had the same faults at the same times, except for the final SIGTERM, and one host lost its disk. Both checkers found
no violation, in 58,550 operations. In both runs the timing was invalid, because slots with an excluded host count.

## Failures found by reading

- A host whose disk hangs cannot renew its bound, but kept reporting, which would have held every host for good. It now falls silent.
- After a power loss the peers' connections to the host are dead, and each first write to one would lose a message and cost a hold.
  Nodes therefore close their connections to a host that has restarted or was excluded.

## Limits

- A minority that was cut off from a majority which then slows to less than half its speed gets ahead. If one of its hosts also loses its
  disk and joins the majority, its validators recover at an earlier time than they had reached.
- A jump passes the synced bound until the next write has finished.
- A sender whose queue to a peer is full drops a message that it has already announced. That costs a hold and a forced release.
