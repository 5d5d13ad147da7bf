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

## An independent test of equal results

A model that had written none of the code tested the release build of 947e7f1b. It injected no unplanned failure.

### Both engines on the built-in scenarios

`scripts/compare_engines.py` compares the exit status and the `model_digest`.

| Runs | Seed | Slots of the long scenarios | Result |
|---|---|---|---|
| 1,000 validators under `fast`, without `standard` | 1 | 300 | 7 of 8 are equal. `gossip-overload` did not run live, because its preflight needs 247 GB of memory. |
| 16 validators on 1 core | 2 | 30 | 9 of 9 are equal. |
| 16 validators under `paced` | 3 | 30 | 9 of 9 are equal. |
| 16 validators on 3 hosts of one machine | 4 | 30 | 9 of 9 are equal. |

### Clients and fault commands

45 runs of 90 slots had 7 or 10 validators on 1, 2, 3 or 5 hosts, under `paced` or `fast`. They accepted 2,166 random commands for node, network, builder and validator faults.
The tester's own checker read 496,158 operations, and executed the downloaded payloads to derive every root, balance and receipt. It verified no signature or payload commitment.
No answer was wrong, and every model column equalled that of the run's `fork`. Builders acknowledged 35,011 submissions. Each transfer executed, lost its nonce to a conflicting one, or waited behind a nonce gap.
The checker rejected each of eight histories with one altered operation.

In one more run, 1,000 clients sent 40,000 transfers while builders were crashed, paused and partitioned. All executed, and the rows equalled the fork's.

### Virtual checkpoints

All 64 comparisons with 16 validators gave equal results. They ran `resume`, `explain` and `fork` with flipped bits, truncated files, misnamed or foreign checkpoints and deleted objects.
Fourteen of them compared a fork with `--set` from a checkpoint with the same fork from slot 1. The limits on time and size for `standard` were not measured.

### Finds

Reading the code and the tests led to all five, and the random runs to none. Each was repeated, and passed without its trigger.

| Find on 947e7f1b | Cause |
|---|---|
| A builder with 1 Gbit/s up and 3 Mbit/s down had no execution state 1,947 slots after one crash, under four of four seeds. With uplinks of 3 Mbit/s it recovered. | Probably the timeouts and windows, which take the uplink's rate for the downlink's. The replay's shards then displace the snapshot's pages. |
| Clients' transfers changed `bytes`, `messages` and the `model_digest`. A builder had executed a no-op, and lacked the next payload, which had the same length. | A builder finds states by their roots, and only a transfer makes those two roots differ. The random runs drew a length for each payload, which hides this. |
| `fork --slot 20 --set slots=25` dropped the command `withhold-proof --slots 8-26`, so earlier no-ops became proven. Its warning blamed the build. | Any command that was invalid in the fork's scenario counted as committed too late. |
| `slotsim fault` exited with 2 and "too late to apply", but changed the slots that a later command with a `probability` drew. | The coordinator refused it after the commit, by a stricter rule than the one with which every process applies the log. |
| A repeated POST of a pending transfer got `409 insufficient_balance`, and the transfer later executed. | The balance was checked before the pool. |

## A model's check of changed fault tests

The same model read the changes to tests from c6545343 to 947e7f1b, and those of four other commits below. It ran only what the table says. The commits that are not listed weaken no test.

| Commit and change | Verdict | Evidence |
|---|---|---|
| 215ca7cf: `copy_from_during_a_repair_counts_as_a_second_disk_loss` replaces a host without a builder, after its draft failed with one | **Weaker than its draft** | The draft's failure has the symptom of the first find above, which uses this test's settings. The test does check the count of losses. A builder's recovery on those links needs its own test. |
| 8a5db1b9: `builders-replay-under-heavier-loss` has 8 extra slots again, and is expected to fail | Correct, but weaker | It passes with 7, 9 and 30 extra slots, fails with 8 and 31, and fails with 8 without its crash. The expected failure skips the statuses of all builders and four later checks. |
| 7a4f3099: under congestion and packet loss, `check_statuses` limits each backlog to two slots | Accepted, by reading | The case is unchanged, and reaches the skipped checks again. Only a backlog that begins in the last two slots is newly excused. The limit comes from this case's measurements, and not from a rule. |
| 37bc7682: `committed_input_survives_a_power_cut_although_a_former_leader_has_a_longer_log` commits a bound instead | As strict for its rule, but its workload changed | Only the new test catches `supervisor-rank-by-ballot`. The old one still passes, so it should have stayed. The other five new or changed mutants are caught. |
| 37bc7682: the simulation's checker excuses answering hosts that a resumed copy declares lost | Wider, as the design allows | `--lost-hosts` starts another timeline. Seeds 0 to 139,999 also pass without this excuse. |
| 37bc7682: that checker compares no bound when a copy is adopted | Wider, and **not shown to be necessary** | The same seeds pass without it. Its comment says that later data is refused, but the history ends there unchecked. The checker compared no bound there before c9833952 either. |
| c9833952: narrower excuses of that checker | Stricter, by reading | |
| 8c09b0d9, c095b451: new seeds for `pushed-shard-misses-prevote` and `slow-root-delays-stripe` | As strict | The files differ only in their seeds. Both original seeds remain in tests that must pass, and passed a replay. |
| c0c6d517: `a5-remaining-shards` has a new case with seed 687 | As strict | Both earlier cases remain. All three passed a replay. The mutant was not run. |
| c0c6d517: a test that counts queries catches `f5-query-count` | Weaker evidence for the rule | The case remains and passed a replay, but no test shows that the rule saves a slot. |
| 244ff4e8: a faulty builder stops withholding once another builder's block is certified | Accepted | The fault is narrower, but a new test covers the collusion that it removes. `foreign-payload-withheld` is unchanged and passed a replay. |

## A walkthrough of the manual

A model that had written none of the code followed the manual in a fresh clone of d4a380ab, so these findings are model-labelled. Other jobs
saturated the machine, and only CPU times are given. The first two steps used a release build from before that commit and before the manual was cut.

| Step | Result |
|---|---|
| The README's `run` | 15 proven, 6 no-op and 1 empty slot. The files are where the README says. |
| Steps 2 to 4 of the tutorial | 74 no-ops in 2.4 core-seconds, and the quoted sentence of `explain`. The sweep gives 20.8, 6.2, 1.33, 0.27 and 0.07%. The search gives (7.2 s, 7.4 s] in 4.7 core-minutes. |
| `cargo install --locked --debug --git` with a `file:` URL | It installs in 44 core-minutes. `quickstart` has one `model_digest` on both engines and in the release build. `check`, `fault`, a transfer's submission, SIGTERM and `resume` behave as documented. |
| `cargo package --no-verify` | 45 crates, 2.7 MB in all. Unpacked outside the workspace and patched in, they pass `cargo check` of the binary with the live engine. |
| The tutorial's voting rule | In 100 slots, it loses 25 as `outcome-rejected`, and `view-merge` loses none. |
| A strategy that never bids `proven` | Validators refuse its blocks, so no slot is saved, and no promise is violated. |
| A fault that drops everything that a validator sends | With 3 of 10 validators, only a member's own slot is empty. With 4, all 8 slots of the fault are. |

The last three were one unoptimized build with `--no-default-features`. Each took one new file, and two lines in one existing file, which makes six files.
The fault also changes `docs/scenario.schema.json`, which a test compares, so it needs a seventh file that one command generates.

About 25 small runs of the release build tested the manual's examples and limits, and all agreed with it. The manual names every column of `slots.csv`,
every top-level field of that run's `summary.json` and every key of the schema.

| Find in the manual | Change |
|---|---|
| The loop that waits for a replaced disk ended at once, while the validator was down, because `jq -e` of jq 1.6 exits with 0 on empty input. An operator who relied on it could erase more disks than a payload survives. | The loop compares the answer with `true`. In one run, the old loop ended without an answer, and the new one only with `ready`. |
| The steps for a fault left out the schema and `register_kinds!`. Those for a strategy left out the module and `plan_shard_supply`. | They name them. |
| The README's edited `standard` would run live, with 1,040 processes for 50,000 slots. | It passes `--engine virtual`. |
| `quickstart` prints an empty slot and a missed attack, and nothing said that these are expected. | The README and the list of scenarios say so. |
| The tutorial did not explain `is_next_slot`, or say that the search takes minutes. | It does. |
| Hop, prover killer, record, strategy, real-world time and replay were not in the glossary. W was also a Brownian motion. | They are defined, and the motion is B. |

The model also read most code changes from 40188894 to f6e70b83, without the mechanical 399c48d6, and ran none of their tests. It found no loss of data, wrong answer or empty test.
Two suspicions were wrong. A bid of 30,900 gwei beside a median of 50,000,000 came from a builder with almost no chance to prove in time. `gossip-overload` with 20 validators
seemed to hang before slot 1, but finished in 12 core-seconds.

It left out these checks:

- Builds with the profiles `release` and `quick`, the README's `cargo test`, and so the tutorial's ten minutes on two cores
- The README's runs and sweep of `standard` at full size, the studies, and several machines
- The new rule, strategy and fault on the live engine, and the test suite with them
- A linked binary from the packaged crates, and the crate `allocator`, which came later and was only packaged

## Two crates beyond the planned layout

`live/control` holds the files and types that the coordinator, the agent and the preflight all use. `live/replication` holds the thread, the file and the transport of the
replicated log, so that `live/supervisor` has no I/O.
