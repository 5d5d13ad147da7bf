# Trials of unplanned failures

## Problem

In 0.3.0 a stall could lose hundreds of slots with exit status 0, because no test compared a disturbed run with an undisturbed one.
`slotsim-unplanned` does that from outside, with commands, signals, `endpoints.json` and the HTTP API.

## Options

| Decision | Chosen | Not chosen |
|---|---|---|
| A disk that hangs | `ptrace` holds each thread of one host at its next `fsync`. It needs no privileges and no hook in the product. Reads and unsynced writes do not block. | Freezing a file system needs root. A FIFO in place of a file blocks one known `open` only. |
| The undisturbed run | Virtual by default, which also compares the engines | A live one doubles the duration, and remains an option. |
| Marked slots of one failure | The next failure waits for recovery and 10 slots, so the rows alone attribute each mark. | The summary's own attribution is part of what is tested. |
| Size in CI | 60 to 610 slots of 60 ms with up to 12 nodes, mostly on the paced clock, whose speed has an upper bound | 400 to 3,100 slots with 20 nodes: no test ended within 200 s at a load average of 170. |

## What the first trials found

| Trial | Finding | Fix |
|---|---|---|
| Three of four hosts down, then the fourth erased, then all started | The last host to answer was failed over at once. With the erased host, 8 of 16 validators lost their disks and did not become ready in 300 s. | A return restarts the others' failover timeout, and a restarted host reports its empty disk before its first epoch. |
| A host stopped until its nodes move | `endpoints.json` kept the old URLs, and the summary named the hosts that took the nodes. | Both follow the membership. |
| Builders without free descriptors | They failed every retrieval for up to 60 slots, a violation of availability. | A failed read of the API ends the node. |
| A restart during a pause | A slot was proven on the virtual engine and empty live. | The virtual node handles its start when the pause ends. |

## Trials after those fixes

Each ran once on `scenarios/robustness/unplanned.toml` with `--clock fast`, in the dev profile on 32 busy cores, and passed.

| Validators | Clients | Hosts | Slots | Failures | Marked slots of each |
|---|---|---|---|---|---|
| 1,000 | 1,000 | 8 | 60 | `destroy-host` and `stall-disk`. The failover took 24.4 s with a timeout of 20 s. | 4 and 0 |
| 1,000 | 1,000 | 1 | 60 | `kill-all` and `kill-node` | 5 and 4 |
| 16 | 50 | 5 | 400 | 14, of 13 kinds | 3 to 6, and 0 for each wait |
| 10 | 20 | 1 and 4 | 400 | 16 restarts of hosts or of the whole run, each | 4 to 6 |

A restart of every node marked 6 slots in 18 of 23 cases, so the limit of 6 has no slack there.

## The kinds and limits in 0.6.0

| `--kinds` | Failure |
|---|---|
| `stop-node`, `stop-agent`, `stop-host` | SIGSTOP for less than `--failover-timeout` |
| `stop-all-nodes`, `stop-coordinator` | SIGSTOP for longer than that |
| `stall-disk` | `ptrace` blocks every `fsync` of one host's processes for longer than that. |
| `kill-node`, `hang-node` | SIGKILL, or SIGSTOP until the node is replaced |
| `restart-host`, `erase-host` | A host is killed, and starts again with its disk or an empty one. |
| `destroy-host`, `hang-host` | A host is killed for good, or stopped until its nodes have moved. |
| `kill-coordinator` | SIGKILL, then `resume` |
| `kill-all` | SIGKILL of every process, then `resume` |

Each failure waits until every node has recovered from the previous one. With `--overlap-percent`, that share of them then overlaps a further `kill-node` or
`restart-host`, which precedes them by at most a slot. A host loses its disk only while at least four remain. The trial
exits with 1 unless all of these hold:

- Every row equals that of the undisturbed run in the columns of `model_digest`. That run is virtual, or live with `--reference-engine live`.
- The run exits with 0, and lists each failure that has ended a process.
- The run's checker and the history checker find that every promise holds.

The trial exits with 3 if only a failover is too slow. The limits are `--failover-timeout` plus 60 s until the next saved slot, and twice the usual
p99 for record and status requests to the other hosts meanwhile. `cargo test --test cli unplanned` runs small trials, and fuzz cases on the live engine.
