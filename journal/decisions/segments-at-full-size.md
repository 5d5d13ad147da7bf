# Segments at full size: where the time goes

**The question for a cluster.** One machine needs over an hour for the standard run in segments, and no test on it has passed slot 1,000 with 1,000 validators. Do all 50,000 slots
finish with the virtual run's `model_digest` and without a rejected boundary? And with many workers, what is the limit: the workers, the planner, the coordinator's merge or its link?
Eight workers show whether the workers function on real machines. Only the full number can show the coordinator's limits.

**Method.** Virtual machines of 8 AMD EPYC cores with IFMA and a round trip of at least 2 ms, one for the coordinator and one for each worker. Each run was made once.
The tables come from `segments.csv`. A first attempt lost seven minutes, because the script copied `worker.json` with mode 644 and every worker refused it.

## The answer

**All 50,000 slots of 9e8fad11 finished in 707 s on 64 workers, and exited with 0.** 928 segments were accepted, none was rejected, and no boundary was moved.
The `model_digest` 1871c42352ea... is that of the virtual runs of 0.7.0 and of 89e2fcfa. The sequential run of 0.7.0 took 8,046 s on 32 cores. The run had no fault of a node or machine.

**The limit is about 88 s, so the run takes 8 times as long.** That is the 0.9 core-seconds that a slot's operations need with batched signatures, on 512 cores. The serial chain of states needs 32 s.

| Share of the slots | Planned | Started | Run | Checked |
|---|---|---|---|---|
| 50% | 366 s | 366 s | 398 s | 402 s |
| 90% | 623 s | 623 s | 639 s | 643 s |
| All | 689 s | 689 s | 701 s | 701 s |

Half of the workers ended at 691 s, 90% at 698 s and the last at 701 s. The report took the other 6 s. The last ones were last because their boundaries were planned last.

| Machines | User | Kernel, with sending | Disk wait | Idle | Other tenants |
|---|---|---|---|---|---|
| Workers, while they had a task | 58.5% | 19.9% | 0.0% | 20.2% | 1.1% |
| Coordinator, whole run | 76.1% | 7.7% | 0.0% | 2.7% | 13.3% |

- **The workers mostly waited for the plan.** Every segment started as soon as it was planned. The 128 task slots were occupied for a quarter of the run, and the accepted tasks used 35% of the workers' cores.
- **The plan's virtual run is the limit.** It had 90% of the coordinator's CPU time in a sample of 15 s, and simulates each slot twice on 8 cores. We had expected it to take about 250 s.
- **A slot took 2.49 core-seconds on the workers,** 1.91 of them in user mode, and 0.09 on the coordinator. At that cost 512 cores need 243 s.
- **The segments were too short.** 541 of 928 had under 48 slots, because the schedule shortens them for 128 tasks at once. A task spent 16.7 s in its slots, and 5.9 s in its other phases.
- 51 duplicates took 6.9% of the attempts' time. The coordinator's memory reached 1.9 GB, and its directory 2.2 GB, of which 255 MB remained.

**Eight workers** ran 2,000 slots of baf69105 in 116 s, without a rejection. Their plan was complete after 27 s, and their cores were 8% idle and 28% in the kernel. Half of them ended at 104 s, 90% at 107 s and the last at 115 s.

## What stands in the way

1. The plan. One pass would halve it, and its virtual segments could run on the workers, which were idle.
2. The 2.49 core-seconds of a slot, against 0.9.

The coordinator has had mimalloc's huge pages since f9591c8e, which this run did not have.

## One machine

The manual's [performance page](../../docs/reference/performance.md) has three alternating runs against 0.7.0 on 32 idle cores. 400 slots in segments take 0.76 of the sequential run's wall time, and 0.77 of its CPU time.
The full virtual run did not get measurably faster, although the checker's serial thread fell from 1.26 to 0.12 ms a slot: its 32 threads use 28 cores for the two passes, and never waited for the checker.
