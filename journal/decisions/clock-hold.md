# Tests hold the clock

**Problem.** Runs became three times as fast, and each of three CI runs then showed another test whose fault injection came too late. We read all process tests for
that pattern. Nearly every one starts a finite run, waits for a slot and then injects its failure, with nothing but wall time between that slot and the end.

The tests on the paced clock were thought to be safe, because their slots take a fixed wall time. That guess was wrong. The pace has a fixed origin, so after a stall
the clock runs at full speed until it has caught up. A stall of 6 s is followed by 100 slots of 60 ms at the speed of the fast clock. This probably explains why 14 failures used more than 450 slots.

| Option | Verdict |
|---|---|
| More slots, as in 40188894 | It moves the limit, which still depends on the speed. |
| Runs that never end and are interrupted | Used where a test interrupts its run anyway (`store_damage`). A trial needs a complete run for its verdict. |
| SIGSTOP for the coordinator, which stops the clock within three slots | It is a failure of its own, and the stopped coordinator cannot answer the real one. |
| Every injection at a stopped clock | It is exact, but each failure would meet idle nodes. |
| **A limit that the clock reaches only if the test is late** | Chosen. The failures keep their timing on a machine of the usual speed. |

**Mechanism.** `SLOTSIM_CLOCK_HOLD` names a file with a slot. The check loop lowers the limit that it gives the clock anyway, so the nodes see only a lagging checker.

- Every command that a `Workspace` spawns is held before its last slot until the test waits for its output. A test whose failure must precede an earlier slot names that slot.
- A trial's clock runs five slots beyond the latest slot that the trial has waited for, and up to halfway to the next scheduled failure.
  Some conditions need protocol time, so a wait at the limit grants two slots a second.

The wall clock cannot be held. Its tests keep their reserved cores.

## Replaced tests

Each keeps its failures, workload, seed and expectations.

| Test | Cause | Change |
|---|---|---|
| `random_failures_*` | See above. | They have 450 slots again. |
| `stall_of_every_node_or_of_the_disk_*` | The 6 s began at the first blocked sync, but the clock can run on after it. The recorded stall was then split, or shorter than 4 s. | The syncs stay blocked until the clock has stood for 6 s. |
| `run_that_loses_too_many_hosts_stops_and_resumes` | The `--host-timeout` of 8 s, which causes the stop, also applied to the resumed run, where [a slow commit](../bugs/failover/lead-bound-not-committed.md) exceeded it. | None. The default timeout for `resume` was reverted, see below. |
| `host_that_returns_to_its_original_directory_*` | A killed node has its ports until its last thread has ended. On the wall clock one thread has the policy `SCHED_IDLE`, so under load that can take longer than the 5 s that a host waits. We read this from the code, and did not reproduce it. | The test waits until no thread of the old node remains. |
| Eight tests of `store_damage` | They wait for reports in wall time during 1,000 fast slots. | The runs have 100,000 slots, which they never reach. |
| `chain_survives_resume_and_empty_builder_disks_*` | It assumed that a checkpoint had allowed a deletion by slot 44. It failed once under load. | It waits for the deletion, which must still precede slot 54. |
| Four tests that need a run without a checkpoint | A slow run reached the interval of 20 s or 30 s. One failed under load. | The interval is one hour. |
| `simultaneous_runs_do_not_collide_and_leave_no_process` | It failed once at a load of 700, probably because another process had reused a pid. | It compares the processes' start times. |

A model that had not written these changes checked them by reading. They are as strict, with two exceptions, which it reverted.

- The longer timeout for `resume` raised the limit of a failing fault test. The timeout now [counts a slow commit as progress](../bugs/failover/recovery-is-no-progress.md) instead.
- `run_whose_shards_were_deleted_without_a_snapshot_*` had lost its switch to another build, without which it replays from genesis and tests no migration.

The tests of `store_damage` now compare with a virtual run of the scenario instead of a fork. That is equal only because they have no logged input.

## Independent checks of two earlier changes

A model that had written neither change checked both.

**40188894, 900 slots for the random failures.** It weakened no assertion, but it changed the workload: the slots of the failures are drawn from the run's length. It did not remove the cause, and is reverted.

**8aecdd92, the test of a frozen view's sync.** The change was right, because the sync had moved to a thread. The test still shows which validators sync. It no longer shows that anything waits for the sync,
although [the design](cost-of-storage.md) says that the node's next vote does on the protocol clock. `lock_on_a_later_block_is_flushed_only_after_the_sync_of_a_frozen_view` now shows that, and fails without the wait.
The old test's last assertion cannot tell the order of the write and the sync any more, so its message no longer claims to. On the wall clock no vote waits for that sync, and none is promised to.

## What has run

The changed tests ran only at load averages of 260 to 780, where the clock rarely reaches a hold. That the tests also pass at their holds follows from reading them.
That reading found one error: a disk stall waited for a sync without letting a held clock advance.

Four trials reached the limit of 900 s that we had set for them, at about one slot a second: both `random_failures_*`, `overlapping_failures_*` and `killed_validators_restart_*`.
The trial on six hosts was then in slot 260 of 450, and the others had injected all their failures.
