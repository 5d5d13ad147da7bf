# The speed targets of 0.6.0

## Method

Unless a line says otherwise, the figures are three runs of a release build on an otherwise idle virtual machine with 32 cores and without AVX-512. Two versions or workloads
alternated. `scripts/benchmark.py --clock fast` ran them, so a slot's wall time comes from a builder's status. The hypervisor withheld between 1 and 230 CPU seconds from a run,
and the slowest runs are mostly those that lost the most.

## Scenarios against 0.5.0

The target is 0.6 times the wall time. Each cell lists the runs in their order, for 1c8ea52a and e2e371da. No run had a schedule mismatch.

| Scenario | Slots | 0.5.0: ms a slot | 0.6.0 | Ratio of medians | 0.5.0: core-seconds a slot | 0.6.0 | Ratio |
|---|---|---|---|---|---|---|---|
| `max-payload` | 300 | 509, 474, 421 | 229, 223, 232 | 0.48 | 7.81, 7.92, 7.50 | 5.02, 4.99, 5.01 | 0.64 |
| `prover-killer` | 200 | 448, 430, 437 | 236, 234, 243 | 0.54 | 7.76, 7.55, 7.73 | 5.71, 5.74, 5.78 | 0.74 |
| `noop-run` | 70 | 398, 361, 366 | 215, 213, 218 | 0.59 | 6.51, 6.10, 6.15 | 4.39, 4.34, 4.36 | 0.71 |
| `partition` | 110 | 432, 366, 381 | 253, 207, 215 | 0.56 | 6.45, 5.82, 5.91 | 4.61, 4.24, 4.21 | 0.72 |
| `standard` with 100 validators | 300 | 111, 110, 105 | 65, 65, 67 | 0.59 | 1.33, 1.32, 1.27 | 1.04, 1.05, 1.07 | 0.80 |

All five medians meet the target, two of them narrowly. The third pair with 100 validators has 0.64. The nodes' private memory was at most 3.1 GB, against 4 to 25 GB.

**The CPU time misses its target of 0.6 without IFMA.** `standard` took 4.26 and 4.23 core-seconds a slot, and 4.68 in a run with much steal time, against
[6.3](guided-schedule.md#against-050-on-an-idle-machine). [The profile](cpu-time-of-a-slot.md) has the attempts. We found no further change of 0.45 core-seconds that keeps each node's own verifications.

## The guided schedule by itself

Both rows are 100 slots of `standard` on b576393d, with `--schedule` as the only difference, and `wall_ms_per_slot` of their summaries. All six runs have one `model_digest`.

| Schedule | ms a slot | Core-seconds a slot | Grants a slot |
|---|---|---|---|
| `conservative` | 425, 431, 399 | 5.71, 5.79, 5.52 | 21,700 |
| `guided` | 179, 183, 193 | 4.18, 4.21, 4.37 | 2,940 |

It takes 0.43 times the wall time and 0.74 times the CPU time. Without it, exact order would be slower than 0.5.0 despite every other change.
The mapping, the journal, the scrub's budget and the parallel checker have no switch, and were not timed singly on an idle machine.

## The slowest slots

The target for the p99 of slots without a fault is 2.5 times their median. The status is polled every 20 ms, which is the error of each value.

| Scenario | p50 / p99 in ms | Ratio | 0.5.0 |
|---|---|---|---|
| `standard` | 219 / 444, 177 / 284, 176 / 304 | 2.0, 1.6, 1.7 | Not measured |
| `max-payload` | 218 / 366, 216 / 385, 219 / 398 | 1.7, 1.8, 1.8 | 4.7, 3.0, 2.4 |
| `standard` with 100 validators | 64 / 112, 65 / 113, 65 / 116 | 1.8, 1.7, 1.8 | 3.2, 3.2, 3.6 |

In `noop-run` and `partition` the ratio is 3.1 to 4.1. With 36 and 50 such slots their p99 is the maximum, and these slots include the ones in which nodes catch up after a fault.

## Clients

1,000 clients of `slotsim-history` may lengthen a slot by a quarter. They share the cores with the nodes. Both rows are 300 slots of `standard` on 921454c1.

| Load | ms a slot | Core-seconds a slot | Steal time (s) |
|---|---|---|---|
| None | 227, 185, 184 | 4.68, 4.26, 4.23 | 227, 8, 5 |
| 1,000 clients | 236, 214, 228 | 5.39, 5.18, 5.37 | 100, 42, 72 |

The medians differ by 23%, and the worst run with clients exceeds the best one without by 28%. Every history passed its check.

**A wrong guess.** On a loaded machine these clients had tripled the CPU time of a slot, so we expected a large miss. Clients pace themselves in wall time, however. A slot that other
programs slow down therefore gets more of their requests. By the same rule a faster processor gets fewer requests in each slot.

## The loss of a host under that load

```sh
slotsim-unplanned standard --slots 400 --set extra_slots=100 --clients 1000 --hosts 8 --kinds destroy-host --failures 1 \
    --failover-timeout 30s --checkpoint-interval 20s --seed SEED --output DIR
```

On 921454c1 with seeds 951, 769 and 332, the next slot was saved 51.1, 42.3 and 50.8 s after the kill. That is 12 to 21 s after its detection, against a limit of 60 s.
Every row equalled the virtual run's. Record and status requests to the other hosts had a p99 of 19.2, 13.5 and 21.7 ms meanwhile.

**The trial's limit on latency could not fail.** It compared those values with a usual p99 of 930 to 1,340 ms. That came from the final audit, in which the clients' one thread
reads every record from every node. The usual p99 now ends where the audit begins.

Three more trials ran a4c8686c with that fix, for 300 slots and 90 extra ones, on 30 cores while tests used the other two. They took 41.2, 47.6 and 42.9 s until the next saved slot, and kept every row.
Each cell has the p99 in ms for seeds 1, 2 and 3.

| Request | Before | During the failover | After |
|---|---|---|---|
| Status | 62, 52, 45 | 22, 20, 21 | 140, 57, 50 |
| Records | 53, 51, 44 | 21, 25, 24 | 144, 58, 50 |
| Certificate or proof | 47, 48, 44 | 18, 21, 26 | 155, 58, 46 |
| Transfer | 78, 88, 62 | 18, 43, 16 | 89, 70, 65 |
| Payload | 325, 322, 329 | 470, 365, 432 | 530, 357, 358 |

Reads stay within twice their usual p99. They are faster during a failover, probably because the clock stands still for the 30 s of the timeout, and the cores are idle. The 11 to 18 s of the replay
were not measured apart from that time. Payloads are the worst, at up to 1.45 times their earlier p99 meanwhile, and nothing was changed for them. We did not find out why seed 1 was slower afterwards.
The clients' one thread also verifies the responses, so these values include its delays.

## The estimate of the duration

The constants of 0.5.0 printed 3 h 42 min for a standard run that proceeded at the rate of 1 h 34 min. They predated the guided schedule and ignored the processor. We fitted them again
to the first four rows, and took the factor of 0.6 for IFMA from the fifth. The last four rows are [single runs on other machines](many-machines.md). Only the last one had a part in the fit, for the growth above 1,000 validators.

| Scenario | Cores | Old estimate (ms a slot) | New | Measured |
|---|---|---|---|---|
| `standard` | 32 | 266 | 185 | 185 |
| `max-payload` | 32 | 309 | 220 | 229 |
| `prover-killer` | 32 | 454 | 238 | 236 |
| `standard` with 100 validators | 32 | 98 | 65 | 65 |
| `standard` with IFMA | 32 | 266 | 111 | 113 |
| `standard` | 8 | 834 | 631 | 696 |
| `standard` | 4 x 8 | 377 | 295 | 308 |
| `standard` | 8 x 8 | 282 | 221 | 278 |
| `ten-thousand.toml` | 16 x 8 | 780 | 975 | 1,070 |

The estimates for several hosts are calculated with a round trip of 2 ms, and the new one for eight hosts is a fifth too low. The factor for IFMA also covers whatever else is faster on that newer processor.

Later runs on hosts with up to 61% steal time took about twice their estimates: 1.9 s a slot with 10,000 validators on 16 hosts, and 4.5 s against 2.5 with 30,000 on 32.

## Not measured

- `standard` did not run against 91a193b. That commit has only the wall clock, so its slot takes at least 1,200 ms, and 185 ms is at most 0.15 times that.
- No idle machine had IFMA, so the targets of 0.45 times the wall time and 0.6 times the CPU time have no alternating runs on such a processor.
