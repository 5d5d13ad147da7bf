# A live run in segments: the queue and the coordinator

`slotsim run SCENARIO --segments` first worked from start to finish on one machine in commit `afe00b5a`. The planner, the start from a
state, regeneration and the split checker have their own entries.

## The problem

The live standard run took over two hours, and eight machines were only 2.5 times as fast as one. A prototype computed the longest
dependency chain of 100 standard slots, with a core for every node. It has 27.6 hops a slot:

| ms a slot | Hop of 0 ms | 0.1 ms | 1 ms |
|---|---|---|---|
| The dependencies of 0.7.0, burn on 8 threads | 26.4 | 27.2 | 45.8 |
| Burn fully overlapped | 21.9 | 23.6 | 45.8 |
| Builders' work free too | 18.5 | 20.3 | 42.6 |

Ten minutes need 12 ms. Dividing the nodes therefore cannot get below 17 minutes, and the slots must be divided. The same prototype ran
1,040 processes as four segments with the digest, ids and roots of one run. A segment's start and stop cost 14 s and the CPU time of 7
slots. Its model gave 33, 18, 9.7, 5.8 and 3.8 minutes on 16, 32, 64, 128 and 256 machines of 8 cores.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Who connects? | Workers poll the coordinator. A poll has the worker's whole state, and its answer every attempt that the worker should have. | The coordinator calls hosts, as in a sequential run. That needs a membership, and a rule for each lost message. |
| Where does a task run? | In a process of its own, which the worker kills to cancel it | A thread. The agent has threads and global state, and each would need a clean end. |
| What does `resume` load? | Each task's result, and the boundaries. The checker reads the reports again from genesis, while the workers run. | Checkpoints of the checker and its ledger. The second pass also serves a repeated report and a dropped last boundary. |
| When does the checker see a report? | Once the next segment is accepted | At once. A mismatch replaces both segments, so each would cost a pass from genesis. |
| How does a run continue beyond its end? | With further planned segments. The first plan has two spare boundaries. | From the real end state, which has 43 to 155 MB and would be sent at the end of every run. |
| What does the API serve from? | An ordinary store, filled from the accepted results, behind the nodes' server | A second implementation of the records' routes |
| Are stores kept for `check`? | No | The last ones. They are on the workers, which share no file system with the coordinator. |

**A plan that is wrong from some slot on.** Dropping one boundary for each mismatch makes the repeated segment longer by one each time,
which is quadratic and serial. The number of dropped boundaries doubles instead.

**When is a task given up?** Three failures on any workers are too few: machines with full disks fail at once, and so get most of the
tasks. A failure on all of 64 machines takes too long. A worker's failure therefore counts only if it has completed another task since,
or if every worker has failed twice. A worker that has failed waits before its next task.

## Lengths and duplicates

These figures come from a model, not from machines: the real queue, with 64 simulated machines that run two tasks each. A cluster takes 0.6 s
a slot alone and 1.04 s beside another, its start 14 s, the plan 3 ms a slot and the checker 1.8 ms. The failures destroy 6 machines and slow 6
fourfold at random times. The cells are the seconds for 50,000 slots, and with failures the range of 6 seeds.

A length is the lesser of the slots before it and a share of those after it, divided by the 128 tasks.

| Lengths | No failure | Duplicates only on idle workers | Also before waiting tasks, at a gain of 2 | At a gain of 1.2 | And from the recent speed |
|---|---|---|---|---|---|
| Long from the start, share 0.7, at least 40 | 547 | 679-855 | 679-855 | 679-815 | 613-726 |
| Short at the start, share 0.7, at least 40 | 503 | 665-699 | 605-680 | 569-620 | 559-612 |
| **Short at the start, share 0.5, at least 32** | **502** | 612-695 | 577-613 | **562-608** | 564-597 |
| Half as long at the start, share 0.5, at least 32 | 521 | 626-688 | 589-626 | 587-603 | 589-604 |

- I first shortened only the last segments. With 128 tasks of 273 slots, the last worker then starts when 70% of the run is planned.
- I expected idle workers to be enough. But a slow machine holds an early segment, the checker waits behind it, and up to 86 s of
  checking follow the last task. From the third column on, slow workers also get only tasks that they can complete in time.
- An estimate from the recent speed gains nothing with the chosen lengths, and is left out.
- With a plan of 13 ms a slot, which is the sequential virtual run, every variant takes about 700 s. The plan is then the limit.

A killed coordinator would lose the tasks in progress, which is about half a segment of each worker. A new queue therefore adopts the
attempts of workers that the user has started. Launched workers exit instead, so that no process outlives a killed run.

## The plan beside local tasks

The planner first used every core. Its sequential virtual run waits for all of its threads at every step, and these competed with 2,080
node processes. It now has one thread if the tasks run on the same machine. `standard --slots 130` on 4 cores of a loaded machine, in the
`dev` profile, one run each:

| Threads of the virtual run | Plan complete | Coordinator's CPU time | Whole run |
|---|---|---|---|
| 4 | 91 s | 57 s | 199 s |
| 1 | 12 s | 9 s | 187 s |

In the second run the 4 segments had 3.5 core-seconds a slot, and the directory at most 0.9 GB. The cores were 86% in user code, 14% in
the kernel and 0.5% idle. A task took 2.2 s to derive its state, 4.4 s to start, 73 s for its slots, 4.8 s to stop and 1 s to report.

The coordinator also uses the virtual engine's allocator with huge pages. A plan of 163 standard slots on one loaded core took 8.4, 7.2 and 11.3
CPU seconds without it, and 6.5, 7.8 and 7.7 with it, alternately. The ranges overlap, so these runs do not establish the gain.

## Failures on one machine

- Five workers ran 2,500 slots of 7 validators. One was killed, one paused, one cut off by a link that went down, and one had a full disk.
  The coordinator was killed once. The run had the virtual run's `model_digest`, with 59 accepted segments, 16 repeated and none rejected.
- Its tail was a segment in which an emptied validator repaired 2,300 shards. It was slow on every worker, and three others duplicated it.
  A task now has at most three running attempts.
- Slurm 22.05 with three `slurmd` and `srun` as the launcher: SIGKILL of the coordinator left no job and no file, and `resume` finished the run.

## Bugs that the tests found

- The simulation: a task that had failed everywhere was started again in the poll that reported its failure, and so was never given up.
  It appeared only after restarts of the queue were added, which left all workers free at once.
- The simulation, seed 1015 of 6,000: a full disk and the task's own error came at the same progress, and the message named the disk. It now
  has both.
- The simulation, seed 235: after a restart of the queue, a late worker with a full disk completed the expected number of workers while the
  only healthy one was paused. The queue now waits for a time instead of a number. 20,000 seeds then passed.
- The test with boundaries inside long faults hung. A builder that withholds its proof keeps the payload that it has built on the parent's
  post-state, and the regenerator lacked that recipe.
- A worker that the user had started waited for ten minutes after a complete run, because the coordinator had exited between two polls.
- The live fuzzer killed the local worker before its first poll, and the run took that for a failed preflight.
- My first mutant for a dropped shard write deleted only the archive. The audit rightly found the shards in the write-ahead log.
