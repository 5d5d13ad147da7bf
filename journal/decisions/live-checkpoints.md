# A host's checkpoints, and how its agent carries out a replay

## The problem

An agent restarted a killed node from its disk. The protocol saw that restart, so rows changed, and the checker had to guess which. A replay needs the
state of every node at one time. That state is 1.3 to 3.2 GB at the standard size, or 61 to 260 MB with equal values stored once
([checkpoints-and-forks.md](checkpoints-and-forks.md)). It must survive the loss of its host.

## Who writes a node's state

The options in these three tables were compared by reasoning. Only the chosen ones were built.

| Option | Why, or why not |
|---|---|
| Each node writes a file, and shared objects by their hash | It takes over 1,000 syncs, small values stay duplicated, and a full disk reaches the nodes while the clock holds. |
| The agent collects the states through the switch | Chosen. Saving all nodes as one `Saveable` value removes the duplicates without new code. Only the collection holds the clock. |

## The files

| Option | Why, or why not |
|---|---|
| One file for each part | The evidence and the catalog grow with the run, and each copy would send them again. |
| Pack files with an index | Objects outlive checkpoints at different rates, which needs repacking. |
| A header and loose objects of at most 1 MiB | Chosen. One function writes, sends and fetches a part, and takes only what the target lacks. Two parts of the standard run took 205 to 240 MB in 308 to 403 files. |

## Faults during a replay

| Option | Why, or why not |
|---|---|
| The agent kills and damages again | A replayed `crash` would take away an API that is up, and would change a store that a failed replay still needs. |
| A second set of processes replays | It doubles the memory. |
| Every node has a process, and applies its faults itself | Chosen. The agent applies nothing until the end, and its cursor over the faults never goes back. |

Three details followed from reading the code:

- A node handles its crash one nanosecond before the clock reaches it. So no checkpoint and no end of a replay may fall on a node action. Both are one
  nanosecond after the start of a slot.
- The published clock reads the replay's end throughout. If the requests for a bound followed it, each failed replay would raise the bound, and the
  supervisor would never see a failure repeat. They follow the nodes' own time.
- A disk mode waits while any host rebuilds a store. A fence must not wait for it, because the rebuild may need the host that was just lost.

One was missed. The slots between the failure and the bound first run on overlays, so their votes are durable only at the end of the replay. A review
by a model found that a restart from disk could then meet a saved block without a quorum of locks. The supervisor refuses such a restart.

## Time to the newest slot

The limit is 60 s after the failure is detected. A script injected each failure when the next part was being written, which is near the worst moment. It
then waited until a restarted node had saved a new slot. These are single runs of a release build on one host, with a checkpoint every 20 s. The
machine's 32 cores were shared, with a load average of 220 to 570, so a standard slot took about 4.8 s.

| 1,000 validators, `paced` | With `fork` | With `posix_spawn` |
|---|---|---|
| Killed node | 28.2 s | |
| Killed node with a lost store | | 21.3 s |
| Killed agent | 134.1 and 59.0 s | 46.3 and 27.3 s |
| Killed coordinator, from the start of `resume` | | 48.4 s |

The first design missed the limit because of [the cost of `fork`](../bugs/failover/fork-of-a-large-agent.md). Starting and loading 1,040 nodes fell from 109
and 43 s to between 9 and 10 s.

| 7 validators, `fast`, 4 cores | Near slot 500 | Near slot 12,400 |
|---|---|---|
| Killed node | 13.5 s | 9.8 s |
| Killed node with a lost store | 4.9 s | 6.4 s |
| `resume` | 8.3 s | 7.8 s |

The time until the replay began was at most 2.3 s at both lengths. No long run was measured at 1,000 validators.
[verification-of-replay.md](verification-of-replay.md) has the times for several hosts.

## Cost

The limit is 5% of the wall time. On the loaded machine, checkpoints held the clock for 164 of 4,835 ms a slot, which is 3.4%.

On an idle machine of 32 cores, 140 standard slots on the `fast` clock ran alternately. They took 687, 543 and 541 ms a slot without checkpoints, and
582, 576 and 566 ms with them. The medians differ by 6%, so that build probably missed the limit. The clock was held for only 5.4 ms a slot. The nodes'
CPU time rose from 5.60 to 5.79 core-seconds a slot, and that of the agent and the coordinator from 1.17 to 1.28. Builders have saved fewer bytes since.

An interval of 25 s would save a fifth of the cost. It was rejected by an estimate. A run that is bound by its cores and loses two hosts of five would
replay about 29 s of work at 60% of its speed, which with the start of the nodes leaves no slack below 60 s.

## The run's files and `resume` in 0.6.0

These are in the run directory, beside the results.

| Path | Holds |
|---|---|
| `endpoints.json` | `{role, index, url, pid, data_directory, chain_id}` for each node. It follows restarts; `pid` is `null` while the node is down. It is replaced atomically. `resume` keeps the URLs unless another process has taken a port, and then warns. |
| `resources.csv` | Every 5 s: cumulative CPU time, private memory, descriptors, threads and disk use. |
| `preflight.json` | Each estimate, with what was available. |
| `genesis.json` | Public keys, addresses and the scenario. |
| `plan.json` | The clock's mode, the hosts and the timeouts. It also shows the current generation, the moved nodes and the injected faults. |
| `supervisor.log`, `hosts/<index>/supervisor.log` | The coordinator's and the host's copy of the replicated log, with the recorded versions of the stores. |
| `audited-slot.json`, `release-bound.json` | Under custody retention, the slots up to which validators may delete, or may have deleted, expired shards. |
| `chain-bases/` | The old chain files that stores share. |
| `flush-positions/<node>` | The log position of each node's latest flush. |
| `event-gaps.json` | On the wall clock, the times from which the check lacked the events of a silent host. |
| `nodes/<role>-<index>/` | `data/` (the store, with its stamp `generation-<number>.json`), `events.log`, `stderr.log`, `secrets.json` (mode 600), and the record of the last disk fault. |
| `hosts/<index>/state.json` | The host agent's latest report. |
| `hosts/<index>/checkpoints/` | The parts of checkpoints, in a directory of mode 700. It is deleted when the run is complete. |
| `hosts/<index>/genesis.cache` | The decoded genesis file that the nodes map. |
| `rebuild/` | The catalog from which stores are rebuilt. The agent deletes it when it exits. |
| `transfers/socket-path` | The path of the socket through which builders commit clients' transfers, in a directory of mode 700. |
| `control/fault.sock` | The socket of `slotsim fault`, in a directory of mode 700. |

`plan.json` and the small state files start with a `checksum`. Remove it after an edit, or `resume` refuses the file.

On one machine, no process outlives `run`: the kernel kills the host agent when the coordinator ends, and the nodes when the agent ends,
paused ones too. After Ctrl-C there is a `summary.json` with `"complete": false`, also if the agent does not react within 12 s and is killed. After SIGKILL, `manifest.json` says
`incomplete`, `slots.csv` holds the slots checked so far, and `slotsim check` prints their summary.

The checker never goes back. `resume` loads its latest checkpoint, and applies the rest of `evidence.bin`. A checkpoint is complete only once the
checker has passed it, so a replay gives every event that the checker lacks. The check pauses during a replay, and repeats each read that the replay has
overlapped. Afterwards it compares a digest of the events of each replayed slot with the recorded one.

In these cases `resume` names the cause, changes no file and exits with 2:

- The preflight fails.
- `plan.json`, `genesis.json`, `evidence.bin` or a node's `secrets.json` is absent or invalid, or a store belongs to another node or run.
- `scenario.toml` has other settings than the run began with.
- The evidence or a store is later than the bound, as in a copy of a running run.
- Too many stores are lost, as after a backup was restored over a run that had been resumed.

Back up a run while it is stopped, and restore it into an empty directory. If the original has continued, the backup starts another timeline,
which lacks the later transfers and fault commands.
