# An independent test of recovery by replay

A model that had written none of the code ran live clusters under overlapping unplanned failures. It recorded every client request, and checked the record with its own
checker. No record showed a lost transfer or command, a changed record or an answer that went back in time. Two bugs changed rows, and both are fixed.

The builds were optimized development builds. They ran on 32 cores that other jobs shared, at a load average of 250 to 400, so the times are pessimistic.

## Method

The coordinator and each host had a network namespace and an ext4 file system on a loop device. An *episode* started two to five seeded failures at random offsets, or up
to eight at 1,000 validators. It ended when the clock was two slots further. Some episodes began while a checkpoint was being saved.

| Group | Failures |
|---|---|
| Processes | Killed and stopped nodes, agents and coordinators; SIGKILL of everything; Ctrl-C and `resume` |
| Machines | A power cut of one or all, which discards unsynced writes; a disk that is full for up to 4 s; one-way and two-way packet loss |
| Lost hosts | One of three or four, and two of five. Each lost its disk, or returned after its nodes had moved. |
| Copies | Deleted, old and foreign stores and host directories; an old run directory. The foreign ones came from a backup that was resumed with another transfer. |
| Damage | Flipped, zeroed, truncated and deleted archives, logs, snapshots, undo data, checkpoints and host journals |
| Coordinator | A lost disk with `resume --bundle` at another address; `--standby` beside a lost, stopped or disconnected coordinator |

An episode destroyed data only on a minority of the hosts, or on under a third of the validators of fewer than three hosts. Meanwhile clients sent transfers, downloaded payloads and
followed event streams, and `slotsim fault` injected random faults. The small trials had 12 validators and 70 slots on one to five hosts. They ran with and without retention, and
with checkpoint intervals from 300 ms to the default.

The checker requires the following:

- All answers for a slot are equal, form a chain and match `slots.csv`. Its own execution of the downloaded payloads gives every root, balance and receipt.
- No node's records, accounts, clock or generation go back, also after a restart or a move. All nodes show one lineage.
- Every acknowledged transfer is executed, replaced or behind a nonce gap. Every accepted command is recorded, and no refused one.
- No process gives up, the run exits with 0 undisturbed, and every model column equals that of `fork --slot 1`.

It verifies no signature. It reported each of 11 deliberate edits of a passed record.

## Results

A failure *overlaps* if another one is in progress between its start and the next advance of the clock. The recovery time runs from an episode's last failure to its end.

| Commit | Runs | Failures | Overlapping | Acknowledged transfers | Accepted commands | Rows, all equal | Longest recovery | Result |
|---|---|---|---|---|---|---|---|---|
| f7ba7617 | 10 small | 215 | 173 | 7,282 | 449 | 700 | 7.2 s | All passed. |
| f7ba7617 | 1,000 validators on 5 hosts | 24 | 22 | 3,002 | 20 | 42 | 29.3 s | It passed. It drew no lost host. |
| 8153bece | 10 small | 239 | 208 | 8,286 | 499 | 700 | 9.6 s | 8 passed. |
| 78dc9fc2 | 1,000 validators on 5 hosts, of which 2 were lost | 32 | 30 | 4,238 | 28 | 50 | 69.1 s | One recovery exceeded 60 s. |

- In one trial of 8153bece, `resume` refused a disk that was full for a moment. The next `resume` finished the run undisturbed.
- In the other, the test itself left the fault model by setting 8 of 12 clocks back. The live and the virtual run both reported a late proof in slot 49.
- The recovery of 69 s followed the kill of at least 694 nodes on three hosts, before nodes were started with `posix_spawn`. That exact case was not repeated.
- In 7 of the 15 losses of hosts in those small trials, the run waited for `resume --lost-hosts`. The design requires that when other failures have left the log without a majority.
- 19 power cuts in two runs also deleted every checkpoint. Both runs were disturbed, as designed, and passed every check of the clients' answers.

### Time and latency during a replay

This is one run of f7ba7617 with 1,000 validators, 40 builders, three hosts, payloads of 100 kB to 2 MB and the default interval. Each failure came while a checkpoint was being saved,
which gives the longest replay. The failures were in slots 5 to 20, so the run says nothing about long histories.

| Failure | From detection until the next slot is saved | Status p99 | Record p99 | Download p99 |
|---|---|---|---|---|
| None | | 37 ms | 38 ms | 0.7 s |
| A killed node, three times | 16 to 21 s | 30 ms | 39 ms | 1.1 s |
| A restarted host | 21 s | 25 ms | 23 ms | 0.7 s |
| A lost host | 24 s | 24 ms | 25 ms | 4.4 s |

Each status and record figure has at least 1,600 requests, and each download figure 26 to 74. No request to a surviving node failed. The other jobs dominate these latencies,
so a quiet machine may give another ratio.

## Bugs

| Trigger | Effect | State |
|---|---|---|
| A node dies while a host's disk is nearly full. | The replay failed, and the run was disturbed. | Fixed, and tested again |
| One bit of a host's catalog flips. | Every later checkpoint and its copies had the damage, and the next replay disturbed the run. | Fixed, and tested again |
| `resume --bundle` or `--standby` runs at another address. | It could not listen on the old address, and exited. Tests on the loopback interface cannot show that. | Fixed, and tested again |
| A host starts while its disk is full. | It exited, and during a `resume` it also ended the run. | Fixed, and tested again |
| The unchecked end of an event log is damaged. | The run stopped, and blamed a silent host. | Fixed in 34cfa2eb, not tested again |
| A disk is full during a `crash` fault. | The agent exited. This happened once, and four scripts did not repeat it. | Fixed in 34cfa2eb, not tested again |
| `fault --end` follows its fault while the clock waits. | It was refused, and the fault lasted. | Fixed in c1fe70b5, not tested again |
| `resume` starts while its disk is full. | It exits with 2, and loses nothing. | Open in 8153bece |

These guesses were wrong, and each run stayed undisturbed:

- A damaged checkpoint object spoils the later checkpoints that share it.
- Deleting the store of a running node goes unnoticed.
- Replacing every host's disk in turn outruns the rebuild.
- A damaged `supervisor.log` or `supervisor.inputs` on one host loses inputs.

The test did not cover the cost of checkpoints, runs of more than 200 slots, I/O errors of a device, launchers, or copies from another run.

## Replaced tests

The same model read these changes. It ran none of the tests.

| Change | Verdict |
|---|---|
| `slotsim-unplanned` in 341aedac | Accepted. It now compares every model column. Its limit for a failover rose from 15 s to the design's 60 s, which is weaker. |
| `stale_state.rs` and `resume.rs` in c25052f2 | Accepted. The failures are unchanged, and the refusals in `resume.rs` are still tested under another build. |
| `run_continues_until_a_long_sync_has_ended_or_has_stopped` in a64d275d | Accepted. Only a precondition changed. |

## A second check, of 9ee37c2a

Another model, which had also written none of the code, reviewed the checker and repeated the test. **The commits after 9ee37c2a were not checked,** and some change the live engine.
No checked record showed a lost transfer, a changed record or an answer that went back in time. Two of the ten small trials did not finish, so their records are unchecked.

| Runs | Failures | Overlapping | Acknowledged transfers | Accepted commands | Rows, all equal | Longest recovery |
|---|---|---|---|---|---|---|
| The 8 small trials that finished | 219 | 187 | 7,470 | 413 | 560 | 7.3 s |
| 1,000 validators on 5 hosts, of which 2 were lost | 25 | 21 | 1,652 | 20 | 42 | 14.7 s |

The small trials needed `resume --lost-hosts` four times for five losses. The recovery time omits a failover, because a loss of hosts ends only when their nodes have moved.
The longest stall of the clock at 1,000 validators was 51.7 s. It included Ctrl-C, `resume` and a failover timeout of 30 s.
The review also added two requirements: every requested slot has a row, and no row has `unplanned_failure`.

### Open findings

**A standby can fail to take over just after Ctrl-C and `resume`.** That ended both unfinished trials, which had five hosts. The hosts had just restarted when the coordinator failed.

- In one, host 1 restarted again. After 60 s the standby exited with "no majority without the data of host 1", although that host was waiting for a coordinator.
- In the other, two hosts were also lost. After 45 s the standby exited with "No host answers any more", although three were waiting.

It is [fixed](../bugs/failover/standby-ignores-restarted-hosts.md) since. The harness then ran `resume` without `--bundle` in the standby's directory, which cannot work. Whether `resume --bundle` would have continued is unknown.

A power cut with widespread damage to the journal of the only host [ended the run](../bugs/storage/damaged-journal-ends-the-run.md) too. That is fixed.

### Directed tests

These passed on fcce3e2f or 5b53c12b, with 12 validators.

| Test | Size |
|---|---|
| Power cuts of everything, without checkpoints, on one and three hosts | 16 cuts |
| Power cuts after a random subset of the dirty pages was written back, without checkpoints or with another build | 17 cuts |
| The same on four hosts without checkpoints, with a damaged, old or deleted journal on one | 9 cuts |
| Compaction of the replicated log under random failures | 7,356 transfers, 18 failures |
| Two validators lag for 57 slots under a retention of 12, and their stores or one host's directory are deleted | 2 runs, 6 losses |
| A damaged end of an event log, `fault --end` while the clock waits, and a full disk at `resume` or during a `crash` | 1 run each |

The last row tests the last four bugs above again. The script for the `crash` had never failed, so it does not prove that fix.

| Figure of a virtual run | Result | Derived independently |
|---|---|---|
| No-ops of `fit-deadline` in 1,500 slots, with a margin of 20% and an `estimate_error` of 0.3 | 22.0% | 22.8%, with a standard error of 1.1 points |
| `proven_bytes_per_second` and `proposer_revenue` in two runs | Equal | From the rows of `slots.csv` |
| The p50 and p99 of the block, payload and proof of one slot | Equal | From `arrivals.parquet` |

This model also read and accepted the changed tests in 5d720333, 10cafa6f and e9c3a69c. It did not check the replaced tests of failed hosts, of the rebuild or of the supervisor's simulation.

### The tools

They were Python scripts that shared no code with the product, and are not in the repository. They injected the failures and made the checks under [Method](#method).

- A power cut stopped the machine's processes, called `EXT4_IOC_SHUTDOWN` without a log flush, disconnected and killed them, and mounted the disk again.
  That discards all unsynced pages, so the partial writeback first called `sync_file_range` on random ones.
- A full disk was a file that `posix_fallocate` grew. Packet loss was a neighbour entry with an unused MAC address.
- The recorder wrote each request with its start, end and answer. It never repeated an acknowledged transfer, so that a lost one stayed visible.
