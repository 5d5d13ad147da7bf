# The guided schedule on real machines

## The question

Hosts on one machine share its cores and have no round trip, so they cannot show whether more hosts make a run faster. With 0.5.0, four hosts
were 1.6 times as fast as one, because every round waited for the slowest host. The guided schedule takes the rounds off the critical path.

1. Are 4 hosts of 8 cores 2.5 times as fast as one, at 1,000 validators? Are 8 faster still?
2. What limits 10,000 validators with `sampling` on 16 hosts: the nodes, the guiding run or the checker?

## The first trial

b7b116d1 on virtual machines of 8 cores without AVX-512, with a round trip of at least 2 ms through tunnels that use those cores. The machines' speeds
vary. Each row is one run, and the coordinator shared the first host's machine. No run had a mismatch, and those of `standard` have one `model_digest`.

| Scenario | Slots | Hosts | Wall ms a slot | Core-seconds a slot: nodes, agents | Rounds a slot | Start-up |
|---|---|---|---|---|---|---|
| `standard` | 100 | 1 | 696; on another machine 717 | 3.9, 0.4 | | 5.3 s |
| `standard` | 100 | 4 | 308 | 4.1, 0.9 | 24 | 1.8 s |
| `standard` | 100 | 8 | 278 | 4.2, 1.5 | 18 | 0.8 s |
| `ten-thousand.toml` | 60 | 16 | 1,070 | 37.1, 24.1 | 42 | 6.2 s |

Four hosts are 2.3 times as fast as one, and eight 2.5 times. 10,000 validators run in real time, but miss the goal of 600 ms.

- At 10,000 validators a host was idle for 46% of the time. The nodes' own work would fit into 290 ms on 128 cores.
- Every host computes the whole guiding run on one thread, which took 56 to 61% of a core, or about 620 ms a slot. That is 10 of the agents' 24 core-seconds,
  and by itself exceeds the goal.
- On eight hosts, the busiest builder took 63% of a core. A slot's chain of building, coding and proving does not shrink with the hosts.

A wrong guess: `top -H` showed each agent's main thread at 70 to 100% of a core, which looked like a busy loop. The thread's own counters showed
that it slept, so that line was not the thread's own time.

## The questions of the second trial

One machine of 32 cores can neither run these sizes at speed, nor lose a machine.

1. Does a run of 10,000 validators pass its first snapshots, and what does a slot take now that the guiding run has threads? What does it take with `full`?
2. Do 30,000 validators start and run on 32 hosts, and do a node's memory and start-up time stay near those at 3,000?
3. Does a run of 10,000 validators under 1,000 clients keep its rows while more hosts are lost and replaced than it started with, the network is cut,
   and the coordinator's machine is destroyed beside a standby?

## Speed in the second trial

40188894 on virtual machines of 8 cores with IFMA, with a round trip of at least 3 ms, and the coordinator on a machine of its own. **Other tenants took 4 to 73% of the
CPU time that a machine asked for,** and a slot waits for the slowest host, so these times are upper bounds. Each row is one run unless it has two times.
No run had a mismatch. The three runs of 10,000 or more validators have the `model_digest` of their virtual runs, and those of `standard` have one digest.

| Scenario | Slots | Hosts | Guide's threads | Wall ms a slot | Core-seconds a slot: nodes, agents | Start-up | Private memory a node |
|---|---|---|---|---|---|---|---|
| `standard` | 300 | 1 | 1 | 596 | 2.7, 0.4 | 5.4 s | 2.2 MB |
| `standard` | 300 | 4 | 1 | 724 | | | |
| `standard` | 300 | 8 | 1 | 381, 345 | 3.6, 1.9 | 1.9 s | 2.4 MB |
| 3,000, `sampling` | 300 | 3 | 1 | 1,044 | 7.8, 3.2 | 6.7 s | 1.4 MB |
| 10,000, `sampling` | 300 | 16 | 4 | 1,882 | 31.9, 41.7 | 13.7 s | 1.1 MB |
| 10,000, `full` | 100 | 16 | 2 | 1,433 | 31.2, 22.8 | 9.9 s | 1.4 MB |
| 30,000, `sampling` | 300 | 32 | 2 | 4,505 | 114.4, 215.9 | 13.4 s | 1.1 MB |

Every speed target is missed: 2.5 times for four hosts, 600 ms for 10,000 validators, 1,200 ms for 30,000, and real time for `full`. One of the four hosts had 73% of its time stolen,
and made them slower than one host. A node's memory meets its target. The start-up at 30,000 is under 15 s but twice that at 3,000, against a target of 1.3 times, and
a pilot run for the bids takes another 20 s before it.

- **The guiding run is the serial limit at 30,000.** The agents used twice the nodes' CPU time, and a host gave up to 913 of its 8,015 grants a slot without the guide, which was behind. Every host
  repeats the whole run. Computing it once, on a machine without nodes, and sending each host its own order would remove that. It was not built.
- **Moves cost more than they gained there.** The slowest host handed over nodes three times, and each replay took about 70 s. A slot took 3 to 4.5 s both before and after them.
- **One end is unexplained.** The first run of 3,000 validators had been stopping for over a minute when I destroyed its machines, without fetching its logs. The repetition stopped in 6 s.

More threads did not help the guiding run, because they wait for each other by spinning while hundreds of nodes want the cores. `sched_yield` took a sixth of one host's samples.
These are two alternating runs of 24 slots for each count, with 10,000 validators on 16 hosts. The run now takes a thread for each 5,000 nodes instead of each 2,500.

| Threads | Wall ms a slot | The agents' core-seconds a slot |
|---|---|---|
| 1 | 1,924, 1,894 | 32.0, 33.2 |
| 2 | 1,783, 1,862 | 35.1, 37.4 |
| 4 | 2,038, 2,005 | 42.3, 46.7 |

## Losing machines under clients

10,000 validators started on six of those hosts, beside a standby and a machine with 1,000 clients. A new machine ran `host --join` about 10 s after each loss, and nobody gave any other command.
The build was 40188894 with the first fix of [the starved replay](../bugs/failover/downloads-starve-a-replay.md), which an earlier attempt had found. That attempt lost four hosts and its coordinator,
and also ended with the virtual run's digest, but its clients were stopped after the third loss.

The run of 130 slots took 48 minutes, **exited with 0, and has the `model_digest` of the virtual run.** It lost seven hosts by plan and one through that fix's bug.

| Failure | Slot | Wall seconds lost |
|---|---|---|
| A host is destroyed | 6, 14, 23, 32, 41 | 114, 124, 132, 170, 137 |
| The network is cut into halves for 20 s | 21 | 21 |
| The coordinator is destroyed, and a host during the standby's replay | 27 | 249 together |
| A host is destroyed, and its replacement runs out of descriptors | 53 | 217 together |

Each figure includes the failover timeout of 30 s. The rest misses the goal of 60 s by up to 2.3 times for a single loss: a new host needs about 40 s to start 1,670 nodes, and then replays up to ten slots
under the clients' load. A slot took about 2 s without the clients and 5 to 10 s with them, because each of their downloads opens 3,334 connections. Another 101 stalls of 2 to 20 s cost 466 s.

The clients' history has 1,210,742 operations. Agreement, validity, order, recovery and transfers hold in it. Its availability is incomplete, because I stopped its final audit before it had retrieved every payload.
The audit had raised the nodes' memory from about 2 MB to 11 MB each, which left a host of 2,400 nodes 1 GB of its 32. I did not find which request does that, and the preflight does not count it.
Over the whole run, 34,205 requests timed out after 15 s. The p99 was 703 ms for a status, 844 ms for records, 383 ms for a transfer and 14.5 s for a payload.

A shorter trial checked the second fix, on c8bb5d42: 40 slots on five hosts under 1,000 clients, with one host lost and replaced by the machine that had run out of descriptors. The loss cost 150 s for 2,008 nodes.
The run exited with 0 and has the virtual run's digest. Its history of 237,458 operations has no violation, and no final audit.
