# Verification of segments and regeneration

This is an independent test, by a model that wrote none of the code. It used the release builds of 9e8fad11 and 4624ce2c as a user would,
with 7 to 30 validators, 2 to 4 builders and loopback hosts. The oracles were the virtual run's `model_digest`, verdicts and exit status, and
the history that `slotsim-history` recorded. The finds are as of 4624ce2c.

## Promises

| | Promise | Result |
|---|---|---|
| S1 | Segments give the rows, ids, roots and verdicts of a sequential run, in every scenario. | Find 4 |
| S2 | No segment is rejected. | Find 8 |
| S3 | A killed, paused, full or damaged worker costs only time. A task that fails everywhere stops the run with its true error. | Finds 3 and 9 |
| S4 | `resume` keeps every stored result, and the workers that the user has started keep their tasks. | Finds 5 and 7 |
| S5 | Clients of the coordinator see no gap, rollback or invalid certificate. Downloads, transfers and fault commands get an error. | Find 2 |
| S6 | No process or temporary file outlives a run. | Find 9 |
| S7 | `check`, `report`, `explain`, `fork` and `diff` work on the result. | Holds |
| S8 | Bad options get a quick, true error. | Find 9 |
| R1 | A lost or damaged store changes no row, even if every store is lost. | Finds 1 and 6 |
| R2 | What a fault has destroyed stays lost. | Holds |
| R3 | Clients' records, downloads and acknowledged transfers survive a regeneration. | Holds |

## Trials

| Trial | Count | Result |
|---|---|---|
| Drawn scenarios in segments of 1 to 16 slots, against the virtual engine, and then `check`. They combine every kind of disk, partitions, Byzantine validators, builder and clock faults, retention, stakes, workloads, sampling, `cubic`, `bbr`, `whole` and `announced`. | 182, of which 64 violate a promise | All exit statuses are equal. Two differ in rows and verdicts (find 4). One segment of about 1,700 is rejected (find 8). |
| Segments with up to 10 kills, pauses and damaged files each, of nodes, tasks, workers and the coordinator. The workers are local, launched, or started separately. | 8, six of them with clients | Five pass. Two show finds 2 and 3, and one finds 7 and 9. |
| Full or small disks, a moved or deleted run directory, and damaged files before `resume` | 23 | Finds 3, 5 and 9. Damaged keys or a damaged `segments.json` are refused with status 2. |
| Segments against a sequential run with the same keys | 1 | Only the measurements of the host differ. |
| Bad options and files | 23 | Find 9 |
| Sequential `fast` runs on 1, 3 and 4 hosts with transfers and downloads. Stores are deleted, damaged, truncated or restored, while the run is stopped or running, and nodes and hosts are killed. One run loses every store after slot 1,100. | 46 runs, 144 failures | 41 have the virtual run's digest and exit status. Four show find 1, and one find 6. |
| Of these, runs in which a fault has destroyed payloads | 4 | `lost_payload_count` equals the virtual run's. In one, every store was deleted twice, and all nine nodes then refused a destroyed payload and served an intact one. |

Not tested: real ssh and Slurm, workers that are cut off, power losses, workers of another build, and more than 30 validators.

## Finds

1. **A store that is deleted while a `crash` fault holds its node down gives a wrong result.** Validator 3 of 7 is down in slots 40 to 80, and its `data/` is
   deleted in slot 55 of the running cluster. The host treats that as damaged files, and the node restarts at slot 0. The rows change, and the run is not marked as disturbed. With
   `disk = "keep"`, it exits with 1 for a rollback. This occurred in four of five runs, and in the one run of 0.7.0. In the fifth, the host reported no damage before the restart, and replayed correctly.
2. **The coordinator's API rolls back after `resume`** (three of three runs, and two drawn trials). The trigger is a kill while a task is repeated because its report lacks a shard.
   The API had published later segments, and then reports `is_caught_up` with `saved_slot` 22 after 46. The records do not change.
3. **Damage to a worker's files in both attempts of a task is reported as a violation of availability,** with status 1. A second, intact worker prevents it.
   The manual says that the second report counts, but the true error is the disk's.
4. **After a fork of the chain, segments give other rows and verdicts.** In one case the run stops with "the next report lacks a committed block after the slot", and agreement and recovery are
   `incomplete` where the virtual and the sequential run find violations. In the other, a proven slot is `unsaved`. Both need a `fork` coalition beyond the fault model, and still exit with 1.
5. **A flipped bit in `segments/state-64` stops every `resume`** with "entity not found". Damaged boundaries, chain files and results are computed again.
6. **Deleting four of nine stores under running nodes once stopped a run on three hosts.** The clock waited for `--host-timeout` while the regeneration repeated "cannot open chain-0000000000".
   About 60 other such deletions did not reproduce it.
7. **SIGTERM of the coordinator ends the workers that the user has started,** silently and with status 0. The manual says that they keep their tasks, which holds only after SIGKILL.
8. **The plan differs in `snapshot_custody`** for 30 validators with a retention of 32 slots, after a `corrupt` crash of 20 in slot 37 and a `stale` crash of four in slots 45 to 48. The boundary at
   slot 48 is rejected, and the result is right.
9. **Smaller finds.** A coordinator that never gets a usable worker ignores `--host-timeout`. `--first-port 0` is accepted. A deleted `segments.json` gives an error about
   `secrets.json`. In one of two runs, the local worker created `segments/workers` again at the old path of a moved run directory.

## State of the finds

Finds 3, 5, 7 and 9 were fixed in 9ba06325, which the test did not repeat. Find 2 was fixed in df7631b8, and has no regression test. Finds 1, 4, 6 and 8 are open, and the manual lists them.

Find 4 needs `--segments --segment-slots 3` and this scenario:

```toml
seed = 1011
slots = 30
validators.count = 16
builders.count = 3
payload.max_size = "80kB"
payload.size = {uniform=["5kB","80kB"]}
prover.cost = "8ms"
protocol.strategy = "simple"
prover.systems = [{name="a"},{name="b",cost_factor=1.5},{name="c"}]
timing.payload_deadline = "50%"
[[faults]]
slots = "25-25"
kind = "delay"
amount = "400ms"
[[faults]]
slots = "17-18"
kind = "crash"
disk = "corrupt"
offset = "186ms"
validators = "1-10"
builders = "0-0"
[[faults]]
slots = "7-8"
kind = "partition"
groups = [{validators="2-9",builders="0-0"}]
one_way = false
[[faults]]
kind = "fork"
validators = "0-8"
builders = "all"
slots = "8-11"
[[faults]]
kind = "partition"
groups = [{validators="9-11",builders="0-0"}]
slots = "8-11"
```

Find 8 needs `--segments --segment-slots 16` and this one. Its workload is a file of the test, which is not kept.

```toml
seed = 1110
slots = 56
validators.count = 30
builders.count = 2
payload.max_size = "80kB"
protocol.custody_retention_slots = 32
network.gossip = "announced"
protocol.proposer_selection = "skip-absent"
workload.file = "blocks.csv"
[[faults]]
slots = "37-37"
kind = "crash"
disk = "corrupt"
offset = "49ms"
validators = "1-20"
[[faults]]
slots = "45-48"
kind = "crash"
disk = "stale"
offset = "274ms"
validators = "18-21"
```
