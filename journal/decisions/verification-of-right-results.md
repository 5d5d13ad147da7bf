# Verification of the corrected figures

This is an independent test, by a model that wrote none of the code. It used the manual and release builds of baf69105, 9e8fad11
and 4624ce2c, beside 0.7.0. The expected values come from hand calculations and from Python with exact integers. The machine was busy, so the times
compare a run only with itself.

## Values

| Subject | Case | Expected | The program |
|---|---|---|---|
| Quorum | 7 or 40 validators with random stakes, of up to 1e24 in the stake file, and each total modulo 3. Exactly floor(N/3) is down, or one unit more. | Progress, or none | All 18 cases agree, and `stakes` has every digit. |
| Draws | Stakes of 50, 30, 15, 4 and 1 ETH and 1 wei; 10,000 proposers | 5,000, 3,000, 1,500, 400, 100, 0 | 4,986, 3,041, 1,494, 391, 88, 0 |
| `stake:` | 333 ETH + 1 wei, 333 ETH, 333 ETH - 1 wei and 1 ETH, with 33.3%, 33.31% and 66.6% | Validator 1; 0; 0 and 2 | The same |
| Availability | A third misses the payloads, and a third with 12 stakes of 1 wei loses its disks. The real backend. | The last third has 67, 73 and 70 shards, and needs 67, 72 and 70. | No payload is lost. The third case has the same `model_digest` in 8 segments. |
| Stake files | 38 forms: wei, 18 decimals, UTF-16, decimal commas, separators of thousands, units, totals, empty cells | The exact stakes, or an error that names the cause | 36 agree; see the first find. |
| Workload | 100 sorted rows, of which 19 are too slow and 11 `failed`; 200 slots | Two permutations, 38 `proof-late`, 22 `proof-missing` | The same, for two seeds |
| | `fit-deadline` builders, 100 slots | 11 no-ops | 11 |
| Missing values | 45 files with 0, -1, `NA`, 9999, 65535, empty cells and so on, in the first, a middle or the last row | An error with the line and the remedy, unless the value can be real | The same. A size or a value of 0 is accepted. |
| Latencies | An asymmetric matrix with permuted columns, rows and case, and as a list | One matrix | One matrix and one `model_digest` |
| `validators-down` | 4 of 10 validators are down in slots 2 to 30. | No `bids-refused` | 23 `validators-down`, 9 `proposer-down`. A pause and unequal stakes give no `bids-refused` either. |
| Pilots | `real-time-prover`, 150 validators, `whole`, 10 slots | 4.33 s, and 3.94 s of CPU time | 4.17 s and 3.88 s. 0.7.0 printed 1.31 s of 13.31 s. |
| | 12 validators, live and in segments | 10.01 s and 8.58 s | 9.87 s and 8.40 s |
| Gossipsub | Slots of 6 s at `speedup = 1` | The rows of `heartbeat = "700ms"` and `forward_timeout = "1s"` | Equal digests |
| | `peer_count` of 200, 256 and 257 | A run, a run, an error | The same |
| Intervals | 24 and 0 lost slots of 6,000, by Clopper and Pearson | [0.256451, 0.594587] and [0, 0.0615] | [0.256451, 0.594587] and [0, 0.061] |
| | Their paired difference | It excludes zero. | +0.40 [0.24, 0.59]. Over all seeds it is 0.40 ± 0.72, where Student's gives ± 0.54. |
| | 40 sweeps with true no-op rates of 1% and 8% | At least 95% cover. | 40 of 40, for both means and the difference |
| Rounding | 900 kB in each slot of 12 s | 75,000 B/s, without an interval | 75000. 0.7.0 has 74999.99999999997. |
| Grown sweeps | Six commands on one directory, which add, reorder and remove seeds, values and keys | The three tables of a fresh sweep, and only new runs execute. | The same. A changed data file is refused, or its runs are repeated. |
| Interrupts | Three times each of SIGINT, SIGTERM and SIGKILL; SIGINT in a live sweep | The results of an uninterrupted sweep | The same. After SIGINT and SIGTERM the runs continue. These short runs started again after SIGKILL. |
| Arrays | Three tasks at once, one of them killed; one task with its own directory | Complete, equal tables | The same |
| `--until-width` | `noop_percent=3`, with true rates of 10% and 30% | Widths of at most 3 | 9.52 [8.91, 10.25] and 30.16 [29.04, 31.28], after 44 seeds. An unreachable width exits with 3. |
| Unused keys | 26 sweeps and a search | An error that names the setting, or an effect | 18 such errors. `lazy_degree` under `announced`, `pace_forwards` and `trace.slots` are accepted, and changed no row there. |
| Filter | 16 runs, 8 with a violation, in Chromium; then no-ops of at least 20%, and above 20% | 8, 3 and 2 rows | 8, 3 and 2 |
| The code's limit | 49,154 validators: virtual with the real backend, live, and in segments | Exit status 2, and no directory | The same, in under 0.1 s |
| Suspension | A stopped run or sweep whose directory is emptied and used again | No file of the second changes. | The same, and the first exits with 3. |
| Version 6 | A workload, and gossipsub's timers | The file's order; 350 ms and 500 ms | The same. A fork of a run of 0.7.0 keeps its rounded stakes, and a new run of its file has exact ones. |
| Combined | A workload with `failed`, stakes in wei, a permuted matrix, a warm-up, a committee, a crash and split views | One result on both engines | Equal `model_digest` in 10 segments, none rejected |

The scripts `field-small-stakes-stall-finality`, `field-short-run-uses-first-rows`, `field-sweep-restarts-interrupted-runs`,
`field-array-task-runs-part-of-its-sweep` and `field-peer-count-limit` pass on 9e8fad11.

## The committee

Each case splits the views of 450 blocks, on 4624ce2c. With seats drawn with replacement and a tie that keeps the block, the proven
share is a binomial tail. The errors are two standard deviations.

| Seats | Timely stake | Expected | If a tie were a no-op | The program |
|---|---|---|---|---|
| 4 | 50% | 0.688 | 0.312 | 0.671 ± 0.044, also under `simple` and version 6 |
| 6 | 40%, in wei | 0.456 | 0.179 | 0.440 ± 0.047 |
| 10 | 40% | 0.367 | 0.166 | 0.389 ± 0.046 |
| 512 | 50% | 0.518 | 0.482 | 0.516 ± 0.047 |
| 512 | 48% | 0.194 | 0.171 | 0.202 ± 0.038 |

The cases with 512 seats are too short to tell the two rules apart. The script `field-committee-tie-is-noop` still reports its bug.
It makes 256 of 512 validators timely, which is no longer a tie of the seats: the block is proven with 5 of the seeds 1 to 12.

Not tested: HyStart and CUBIC's timeout, the effects of flooding and IDONTWANT, the standby's exit status, and the wall clock's verdicts.

## Finds

1. A stake file lost a validator whose name starts with `#` or is `Total` or `Sum`, without a message, and every later index shifted.
   623155f8 refuses such a file, which I confirmed on 4624ce2c.
2. The manual lists `heartbeat` and `lazy_degree` for `whole` only. `announced` reads both, and `heartbeat` changes its rows.
3. The CSV tables still have a last digit of noise in some values, such as 0.39999999999999997 for 24 of 6,000. No interval comes from it.

## Replaced tests

I read the changes to tests, the checker and the fuzzer since 0.7.0, and ran none of those tests. The replacements keep their
triggers and are as strict, or their mechanism is gone, except for these:

| Test | What was lost |
|---|---|
| `fallback_to_noop_keeps_agreement_shards_and_the_views_of_the_next_slot` | Under `committee`, the model allows every late proof in the next slot. That follows EIP-7732, but the model no longer checks that a `late` verdict binds an honest proposer. |
| `every_built_in_scenario_runs_in_short_segments` | 9e8fad11 cut it from 20 slots to 10. The faults of `partition`, `third-down` and `gossip-overload` begin in slot 11. Two new tests have such faults in other scenarios. |
| The supervisor's pinned seeds | 296,217 is gone without a replacement, and three other seeds of its test remain. By its author's account, 269,164 has lost its trigger, and only its scripted twin has it. 25 and 4,081 replace 9,990 and 1,942 with other triggers; their author saw each fail without its fix. |
| `slow_round_trips_neither_add_relays_nor_repeat_the_direct_attempt` | With two backup relays, its limits rose from 532 to 910 copies, and from 1,106 to 1,484. |
| `timeout_is_an_overload_only_if_enough_validators_are_sending_their_shards` | Its replacements had no response with a head and no body. 105a3d47 adds that test. |
