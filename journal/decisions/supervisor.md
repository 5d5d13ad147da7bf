# The live supervisor

All figures are from a 32-core virtual machine that was running other builds and clusters (load average 100 to 400), with
the `dev` profile. They show proportions, not the engine's limits.

## A coordinator and a host agent

**Problem.** The supervisor must kill or restart up to 1,040 nodes on time, and must also run a checker that rebuilds and
executes every payload. No node may outlive it.

| Option | Verdict |
|---|---|
| One process | Rejected by reasoning, not measured. `PR_SET_PDEATHSIG` must be set between `fork` and `exec`, so each start would copy the checker's page tables. The checker and the signals would also share a priority. |
| Nodes set the signal themselves, so that `posix_spawn` can be used | Rejected: a node that is paused before it has done so survives the supervisor. |
| Nodes exit at the end of their standard input | Kept for the orderly stop. It cannot end a paused node. |
| A small agent process per host, below the coordinator | Chosen. The death signal passes down both levels, and the same agent serves several machines. |

The death signal is bound to the *thread* that forked, so nodes are spawned by a pool that lasts as long as the agent.
The agent's loop only sends signals; spawning and disk faults run in that pool, and files are written by another thread.

| Measured at 1,000 validators, 40 builders and 2 MB | Result |
|---|---|
| Until all nodes listen | 1.9 s; 4.8 s at load average 200 |
| Coordinator and agent, without faults | 0.10 of 10.9 core-seconds a slot |
| The latest signal, with 334, 200 and 1,040 nodes signalled at once at load average 200 | 177 ms behind schedule |
| Restarting all 1,040 nodes with `drop-unsynced`, same load | 3 slots until all had started, and about 9 core-seconds in the supervisor |

The last row is the weak spot. Disk faults are applied at the restart, by 8 threads, and the agent reads a node's whole
event log to append `NodeDown` to it. Writing that entry into the node's own log was chosen because it orders the outage
between the node's events with no merge.

## The slot clock after an interruption

| Option | Verdict |
|---|---|
| Keep the start time | Safe, but an overnight gap turns the rest of the run into empty slots. |
| Go back to the last saved slot | Unsafe: R1 assumes that a node with a lost disk has a clock within one slot of what it signed. |
| Continue with the slot after the last one seen | Chosen. It costs the 3 empty slots of any restart of all nodes. |

The last slot seen is the later of the event logs' last timestamp and the agent's report, which is synced every second
because the logs are not. A first start leaves a lead before slot 0; a resumed clock gets none, since it would read a
time that nodes have already seen.

**Failure.** The start time was first a field of `plan.json`, which is synced before it is renamed. The resume test failed
once with no proven block in its last six slots. Of four manual repetitions, one lost slots 8 to 23 with no node running,
while the other three stalled over the same seconds: the disk had blocked every sync for about 8 s, and the clock ran
meanwhile. The start time now has a file of its own that is published first and synced afterwards. That file may be lost
in a power failure, so `resume` treats every start as a restart, even if nothing shows that a node ran.

## Syncing the keys

Keys cannot be replaced, so they are synced before a node starts. One `syncfs` looked cheaper than 2,000 syncs. It also
waits for every other program's dirty pages: 20 nodes took 4.0 s to start. With parallel syncs of the run's own files, 9
nodes took 0.2 to 0.3 s.

## Auditing stores

A validator that crashed before saving a slot has its shard only in its log, and searching a log decodes both of its
files. With 333 validators down that would be 333 searches a slot. The audit searches logs only when the archives alone
show fewer holders than promise 3 needs.

## Unexpected exits

Aborting would discard hours of a run because of one node, and restarting silently would hide a bug. The node stays down
and the exit is reported. SIGKILL and SIGTERM count as crashes, because a researcher may kill a pid from `endpoints.json`
on purpose. Any other cause makes the exit status 3.

## Preflight constants

They come from `max-payload --slots 15` and should be measured again when the node changes.

| Quantity | Measured | Estimate |
|---|---|---|
| Core-seconds a slot | 10.9 | 10.8 |
| Private memory of all nodes | 10.1 GB; 16.7 GB after 333 restarts with empty disks | 14.8 GB |
| Disk after 17 slots | 0.73 GB at slot 16 | 0.78 GB |
| Descriptors of a node | 59 at most; 174 under overload | 100 on average |
| Threads | 4,973 | 6,240 |
| Event log of a validator | 350 bytes a slot | 350 |

One run cannot separate the CPU cost per node from the cost per byte. The split follows the unit costs of signatures and
of a loopback copy.
