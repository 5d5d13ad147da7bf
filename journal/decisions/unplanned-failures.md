# Unplanned failures

## Problem

The clock of 0.3.0 waited 5 s for a node, a message, a host or the checker, and then ran on. Under `fast` that skipped hundreds of slots in
a second, hosts on two sides of a partition got different times, and a node that restarted at an earlier time signed twice. Every
part of the design that could lose a message needed such a timeout: datagram buffers, evicted connections, full send queues, and a process that died
between announcing a message and sending it.

## Options

| Question | Choice | Alternative, and why not |
|---|---|---|
| How does the clock never wait for a lost message? | Nothing is lost: one socket from each node to [a switch](switch.md), which knows every message in flight. | Keep the peer sockets and close each way to lose a message. There were five known ways, and a restart would still need to cancel announcements in shared memory that the dead process may have been writing. Not built. |
| Who decides that a host has restarted or is lost? | The coordinator, in two phases (`membership.rs`) | A majority of hosts. The clock waits for the coordinator's checker in any case, so a second authority adds nothing. |
| At what time do a restarted host's nodes start? | The least time that a surviving host has promised. No round ends without every host, so that bounds every clock. | The synced bound. It is up to 1.5 slots later, and the nodes would miss those slots too. |
| And if no host survives? | The highest synced bound. Each host's bound limits all hosts, so any one disk suffices. | 0.3.0 limited each host by its own bound only, which an erased disk forgets. The coordinator's limit is three slots ahead, and would mark more than six slots. |
| How far ahead is the bound? | The end of the slot, renewed at its middle | The end of the next slot, as in 0.3.0, marks one more slot. |
| When does a node hang alone? | After a stall of 1.5 s the agent wakes every node, and it syncs its own file twice a second. | Counting only the nodes that have a grant. In a quiet part of the slot that is one node, also when the whole host is stopped. |

## What the tests found

The acceptance test (`slotsim-unplanned`) was written from the design, without the code. It found these faults:

- After an outage of several hosts, the last one to return was failed over at once, and an erased host was not counted as unrepaired. Together they
  wiped 8 of 16 validators. Each return now gives the others the timeout again.
- `endpoints.json` kept the old URL of a moved node, and the summary named its new host as the lost one.
- A node whose API could not read its store kept running. It now exits, and is started again.
- At 1,000 validators under 1,000 clients, 7 of 7 trials on another kind of machine stopped with "address already in use". The ephemeral range
  was 16384 to 32767 there, so clients' connections took the ports of nodes that were down. The assumption of Linux's default range dated from 0.1.0.
  The ports now avoid the actual range.

SIGKILL keeps unsynced writes, so no trial found the last fault. A real power cut of a single machine in slot 28 lost every event since the checker's
last checkpoint: 32 slots were marked, and validity was incomplete. Syncing all 1,040 logs would add a third flush to every slot, and holding the clock
until a slot is checked would make the checker serial. The coordinator now syncs its inputs after each slot, and 8 validators sync their frozen views. Four further
cuts each marked 6 slots, and validity held. No automated test covers those syncs.

## Limits

- After a power cut of every host, the summary can list up to two marked slots as stalled although they were saved, because their events are lost.
- A host's clock can be ahead of another's by one round, which in an idle part of a slot is more than the tolerance. No node runs in that gap,
  and the promise above covers it.
- A host that was failed over cannot join again.
- The messages of a paused node stay in the switch's memory, as they do on the virtual engine.
