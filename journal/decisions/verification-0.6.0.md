# Checks of version 0.6.0 as a whole

These are single runs on 32 cores that other jobs shared, so their times say nothing about speed.

| Check | Commit | Result |
|---|---|---|
| `standard --engine virtual` | 76b9a5c6 | Exit status 0; 48,779 proven, 1,221 no-op and no empty slot |
| `standard --slots 300 --clock fast` | c6545343 | Exit status 0, with the `model_digest` of the virtual run |
| The 140 scripts of known bugs | c6545343 | 133 passed, 2 showed their bug, and 5 could not run |

| Script that did not pass | Cause |
|---|---|
| `core-corrupt-snapshot-never-ready` | A regression, which 76b9a5c6 fixes. The script passed once after that. |
| `hosts-wall-clock-cut-unmarked` | It expects marked slots. The wall clock now marks none, and the run exits with 3. |
| `hosts-failover-hangs-forever`, `hosts-lost-hosts-backdated`, `hosts-old-copy-before-failover` | They wait for `attempt` or `membership` in `plan.json`, which the replicated log has replaced. They prove nothing as they are. |
| `hosts-old-copy-accepted` | Python's `copytree` fails on `transfers/commit.sock`, a new socket in each host's directory. A user's backup script could fail in the same way. |
| `storage-old-run-power-cut-false-violation` | No build of 0.3.0 was at hand. |

## Two crates beyond the planned layout

`live/control` holds the files and types that the coordinator, the agent and the preflight all use. `live/replication` holds the thread, the file and the transport of the
replicated log, so that `live/supervisor` has no I/O.
