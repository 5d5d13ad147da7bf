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
