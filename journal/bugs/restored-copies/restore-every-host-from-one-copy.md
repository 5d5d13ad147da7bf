# Saved slots change if every host is restored from one copy

**Found by.** A model, which followed up [the copies that `resume` accepts](restore-wall-old-copy-false-violation.md). The bug is open.

**Symptom.** We ran eight validators on four hosts under `--clock wall`, with 600 ms slots. We copied the hosts' directories, read the records some time later,
killed everything, restored some hosts and resumed.

| Restored hosts | Age of the copy | Coordinator | Result |
|---|---|---|---|
| 1 | 1.5 s | Killed before the copy | Accepted, and no record changed |
| 2 | 0.7 s | Killed before the copy | Accepted, and no record changed |
| 3 | 1 s | Killed before the copy | Refused |
| 3 | 0.7 s | Running | Refused |
| 4 | 5 s | Running | Refused |
| 4 | 0.8 to 1.5 s | Running | Accepted in 5 of 5 runs, and the last one or two records changed |
| 4 | 5 s | Killed before the copy | Accepted, and 8 records changed |

**Cause.** `compare_locks` protects every slot that any remaining store, event log or evidence shows as saved. If every host is restored, only the run directory
remains, and it lags behind the nodes. Every validator has then lost flushed data, which is outside the fault model, but `resume` promises to refuse an old copy.

**Why no fix is possible.** Without a coordinator, the files are byte for byte those that a kill at the time of the copy leaves, and `resume` must accept those.
The directories may move to other machines, so inodes and file times prove nothing either. A running coordinator could store the saved slot more often, which would shorten
its 2 s. Closing them would make each save wait for the coordinator's disk, and the wall clock waits for nothing.

**Test.** `restoring_every_host_from_one_copy_changes_no_saved_slot_on_the_wall_clock` is expected to fail.
