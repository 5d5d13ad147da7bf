# Preflight: memory, address space and advice

## Memory

Version 0.3.0 estimated 8.1 GB for `gossip-overload` with 200 validators, and the run used 35.9 GB. The estimate gave every
node three payload buffers, whatever the gossip mode.

We sampled `RssAnon` plus `VmPTE` of every process five times a second, with release binaries of f8c1ad2 and `--clock fast`
on a busy 32-core machine. The peak is the largest sum, in one run each. Kernel socket buffers are not in it. The peaks of
35.9 and 28 GB come from earlier runs. All values are in GB, and a test of `preflight/memory.rs` holds them.

| Scenario | Changes | Validators + builders | Slots | Peak | Estimate of 0.3.0 | Estimate now |
|---|---|---|---|---|---|---|
| `gossip-overload` |  | 30 + 4 | 22 | 3.66 | 1.23 | 7.51 |
| `gossip-overload` |  | 200 + 40 | 35 | 35.90 | 8.1 | 62.93 |
| `gossip-overload` |  | 50 + 40 | 35 | 18.01 | 4.52 | 30.01 |
| `max-payload` | announced, 6 MB | 40 + 4 | 100 | 1.98 | 1.47 | 2.10 |
| `max-payload` |  | 1000 + 40 | 12 | 8.91 | 14.85 | 14.61 |
| `max-payload` | whole, go-libp2p | 30 + 4 | 14 | 1.15 | 0.82 | 2.16 |
| `max-payload` | whole, go-libp2p, 16 MB | 30 + 4 | 14 | 8.44 | 2.25 | 10.52 |
| `max-payload` | whole, 16 MB | 30 + 4 | 14 | 6.35 | 2.25 | 7.81 |
| `max-payload` | whole, go-libp2p, 6 MB | 30 + 4 | 14 | 3.31 | 1.23 | 5.64 |
| `max-payload` | whole, lan, 6 MB | 30 + 4 | 14 | 2.14 | 1.23 | 3.19 |
| `max-payload` | whole, 6 MB | 30 + 4 | 14 | 2.28 | 1.23 | 3.19 |
| `max-payload` | whole | 200 + 4 | 20 | 3.91 | 2.87 | 6.11 |
| `max-payload` | announced | 50 + 4 | 20 | 0.87 | 1.06 | 1.15 |
| `max-payload` | segmented | 50 + 4 | 20 | 0.73 | 1.06 | 1.04 |
| `max-payload` | announced, 16 MB | 50 + 4 | 20 | 4.95 | 3.33 | 5.68 |
| `max-payload` | segmented, 16 MB | 50 + 4 | 20 | 3.99 | 3.33 | 4.82 |
| `max-payload` | sampling, 6 MB | 50 + 4 | 20 | 1.01 | 0.81 | 1.52 |
| `max-payload` | whole | 50 + 40 | 30 | 2.89 | 3.44 | 4.64 |
| `max-payload` | whole, go-libp2p, 16 MB | 24 + 4 | 50 | 8.25 | 1.93 | 8.99 |
| `max-payload` | whole, 16 MB | 24 + 4 | 60 | 6.32 | 1.93 | 6.64 |
| `noop-run` |  | 50 + 8 | 100 | 0.89 | 1.33 | 1.43 |
| `partition` |  | 50 + 8 | 100 | 1.16 | 1.33 | 1.43 |
| `partition` |  | 400 + 40 | 58 | 4.48 | 7.65 | 8.61 |
| `prover-killer` |  | 50 + 8 | 100 | 0.86 | 1.33 | 1.28 |
| `quickstart` |  | 7 + 4 | 22 | 0.13 | 0.55 | 0.52 |
| `real-time-prover` |  | 50 + 8 | 100 | 0.87 | 1.33 | 1.28 |
| `standard` | sampling | 10000 + 40 | 100 | 28.00 |  | 42.96 |
| `standard` |  | 50 + 8 | 100 | 0.83 | 1.33 | 1.28 |
| `third-down` |  | 50 + 8 | 100 | 0.95 | 1.33 | 1.43 |

The old estimate had two faults. A builder uses about 15 times the payload size, not 3, which a constant had hidden at 2 MB.
And under `whole` gossip the host delivers every duplicate at once, so the recipient holds it until its modelled arrival.

| Model of the messages in flight | Result |
|---|---|
| The limit of 256 MiB for every node | Over 64 GB for 240 nodes, even in runs that need 6 GB. |
| A fixed number of copies for each node | No number fits: `gossip-overload` takes 200 MB a node with 50 validators, and 150 MB with 200. The builders' fast uplinks send most copies. |
| What each uplink sends in `max_queue_delay`, up to one copy for each peer | It covered the 25 runs known then, and missed two longer ones with 16 MB payloads that we ran afterwards. |
| The same for twice that time, as a message also waits on the downlink (chosen) | It covers all runs, and is up to 2.1 times the peak of those above 1 GB. |

## Address space

Under `ulimit -v 1600000` even the quickstart aborted. The coordinator reserved 3.1 GB and the agent 0.9 GB while they used 10 MB,
because glibc gives each thread an arena of 64 MiB. Nodes already had one arena. Refusing every limit below 3.1 GB would have
been correct and useless. With `MALLOC_ARENA_MAX=1` the run passed at 200 MB, but one arena would serialize the virtual engine's
allocations. So the number of arenas is limited only under `ulimit -v`, to an eighth of it. The preflight then needs about 450 MB for
a small run on 32 cores.

The switch of 0.4.0 then moved queued messages from their senders into the agent. In seven further runs on a development build,
two of them cut short, the totals stayed below the estimate. But the agent took 77 MB for 1,040 nodes under `segmented`, one payload a node
under `announced`, and up to 3.4 under `whole`: 1.8 GB in `gossip-overload` with 50 validators. The address space counts that.

## Advice

The error advised a custody retention for `standard`, although the chain and the event logs, which no retention deletes, took
92 GB. The preflight now bisects each option, parsing the scenario as that command line would. It names only a value that it
has estimated to fit, which takes under 0.3 s with 10,000 validators. We first offered `validators.count` for disk too. It
hardly helps, because the shards of a payload have about the same total size for any number of validators.

## The limits that are compared in 0.6.0

| Limit | Compared with |
|---|---|
| Cores | The CPU affinity, and the cgroups' CPU quotas |
| Memory | Available memory, and the cgroups' memory limits |
| Address space | `ulimit -v` |
| Disk | Free space at `--output` |
| Open files | `ulimit -Hn`, `fs.file-max` |
| Threads | `ulimit -Hu`, `kernel.pid_max`, `kernel.threads-max`, and the cgroups' `pids.max` |
| Ports, two for each node | Free ports from 10240 up |

If memory or disk is short, the error also names the largest `validators.count`, `--slots` or
`protocol.custody_retention_slots` that fits, with 5% to spare. It omits a setting for which no value fits:
