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

## The last independent check

A model that had written none of the code ran the scripts of known bugs, and repeated [the test of recovery](verification-of-replay.md#method) with that test's recorder and checker.
The verdicts and causes here are model-labelled. No record showed a lost transfer or command, a changed record, an answer that went back in time, or a row that differed from the virtual run's.

The release builds shared 32 cores with the full standard run, at a load average of 200 to 500. After the first 15 minutes they ran at idle priority, where one thread once got 17 s of CPU time in 660 s.
The runs of c8bb5d42 and 008ecf2b had four cores, at a load average of 20 to 150. The times therefore say nothing about the product.

### The promises

| Promise | Source | What the checker requires |
|---|---|---|
| Honest nodes report one post-state for a saved block. | Brief | All answers for a slot are equal, form a chain, and match `slots.csv`. |
| No post-state lacks a valid, timely proof and an available payload. | Brief | Exactly the proven slots have a proof. Its own execution of the payloads gives every root. It verifies no signature, and timeliness only through equal rows. |
| A proven payload stays retrievable. | Brief | It downloads them, and no answer is `payload_unavailable`, other bytes or a premature expiry. |
| Clients see saved slots in order, without a gap, rollback or fork. | Brief | Event streams that switch nodes are consecutive. No node denies a slot that it has served. |
| A restarted node catches up to the same states. | Brief | Its records, balances and receipts equal the checker's, and the run's own verdict holds. |
| An unplanned failure changes no row, id or root. | Manual | The run exits with 0, is undisturbed, and has every model column of `fork --slot 1`. |
| No acknowledged transfer or command is lost, and a refused one has no effect. | Manual | Each transfer is executed, replaced or behind a nonce gap, and never unknown. The logged commands match the exit statuses. |
| No answer goes back in time, also after a move. | Design | Saved slots, account states, `run_time_ms` and generations never decrease. |
| A host of an older generation publishes nothing new, and nodes show one lineage. | Design | Clients also ask former addresses. No generation begins in a published slot. |
| Old, foreign and damaged data is rebuilt, or the run names the cause and stops. | Manual | The checks above hold after such failures. |
| Hosts may join, leave or be lost, and so may the coordinator. A briefly full disk only costs time. | Manual | The checks above hold, and no process gives up. |
| The run is back at its newest slot within 60 s. | Design | The clock is two slots further within 60 s of an episode's last failure. **40188894 missed this 8 times under load.** |
| A disturbed run keeps the five promises. | Manual | Every check of the clients' answers holds after power cuts without checkpoints. |

The test did not measure the cost of checkpoints, or the clients' latency during a replay.

### Overlapping failures

| Commit | Runs | Failures | Overlapping | Operations | Acknowledged transfers | Accepted commands | Rows, all equal | Longest recovery |
|---|---|---|---|---|---|---|---|---|
| 40188894 | 2 with 1,000 validators on 5 hosts | 61 | 59 | 73,177 | 7,166 | 114 | 232 | 56.9 s |
| 40188894 | 11 with 12 validators on 1 to 5 hosts | 204 | 195 | 157,588 | 3,468 | 357 | 526 | 126.8 s |
| c8bb5d42 | 11 with 12 validators on 1 to 5 hosts | 246 | 219 | 93,227 | 4,468 | 387 | 528 | 29.8 s |
| 008ecf2b | 7 with 12 validators on 1 to 5 hosts | 147 | 141 | 50,595 | 2,325 | 262 | 336 | 44.0 s |

Both large runs lost hosts with their disks, two of five in the first. Together they had 5 joins, 2 hosts that got SIGTERM, 10 power cuts and 5 signals to template processes, and payloads of 50 to 300 kB.
The small runs added unequal stakes, sampling, several proof systems, foreign timelines and lost coordinators.
Those of the two later commits passed every check, and lost hosts eight times while clients downloaded payloads. **No commit after 40188894 was checked with 1,000 validators.**

These remarks concern 40188894:

- Eight of the 57 recoveries in the small runs took over 60 s. A slot without a failure then took about 10 s, and the two logs that were read show steady progress. Load is the likely cause. Four of those seven seeds ran again on c8bb5d42 with less load, and recovered within 30 s.
- One `resume` was refused because a killed agent had not yet run to release its lock. The next one succeeded. The harness now waits for that exit.
- A twelfth small run stopped, and is not counted. One of its hosts got a copy from another timeline with a third of the validators, which the supervisor refuses by design.
  In a directed test, deleting those stores as the message advises let the run finish undisturbed.

### Directed tests

Reading the newest code suggested two gaps in the earlier trials. Neither hid a bug in 40188894.

| Guess | Test | Result |
|---|---|---|
| A log rotation that only the host journal holds is lost in a power cut. Payloads far below `payload.max_size` had made rotations rare. | 23 power cuts with partial writeback in 3 runs, with a rotation every few slots. 15 also deleted every checkpoint. | Every answer was right. |
| A resumed coordinator lacks the checker's state for some feature. The fuzzer kills only nodes. | 25 random mixes of features and faults, with 58 kills and 29 interruptions of the coordinator, and 30 kills of nodes | `slots.csv`, `summary.json` and `nodes.csv` equalled the virtual run's. |

That comparison omits the host's measurements, ids and the checker's counts of examined items. It also omits the traffic and arrival times in `nodes.csv`, which begin at `first_measured_slot` after a kill of the coordinator.

The model also read 27d20afd, 94268943 and 008ecf2b, and found no mistake.

**Shared chain files were not tested under failures.** They need 128 nodes and over 4,200 slots, which the machine could not run in time.

### The 140 scripts of known bugs

On 40188894, 130 passed, including every script of the bugs that were open in 0.5.0 and needed a direct fix. One showed its bug, and load left nine undecided.
Those ten ran again on c8bb5d42, where eight passed. The 130 were not repeated there.

| Script | On 40188894 | On c8bb5d42 |
|---|---|---|
| `operator-resume-counts-disk-twice` | [The bug had returned](../bugs/preflight/resume-counts-journal-and-checkpoints-twice.md). A smaller script showed it in 2 of 2 runs, and passed without the kill. | Both scripts passed. |
| `hosts-wall-clock-cut-unmarked`, adapted to require exit status 3, no violation and a disturbance that covers every lost slot | Two runs each lost one slot before the cut, as an overloaded wall clock does. | It passed. |
| `clients-executed-transfer-409`, `clients-full-mempool` | The sequential clients were too slow. | They passed with 64 concurrent requests to a builder. The first needed a connection for each request, after one run had ended with a broken pipe. |
| `hosts-node-crash-forgotten`, `known-down-relays-lose-slots`, `known-paused-node-memory`, `results-sweep-disk-estimate-exceeded` | They timed out. | They passed with longer timeouts. |
| `late-failover-marks-over-six-slots`, `operator-live-sweep-descriptor-leak` | They timed out. | **They did not finish, and prove nothing.** The first had reached slot 4,618, and its failure is in slot 6,000. |

Thirteen of the 130 passed as adapted copies, with the same failure, workload and seed.

| Script | Change |
|---|---|
| `history-unmarked-slot-changed-after-kill`, `hosts-lost-hosts-backdated`, `hosts-old-copy-before-failover` | They require exit status 0 and the virtual run's `model_digest`, which is stricter than a limit on marks. |
| `hosts-failover-hangs-forever`, `hosts-old-copy-accepted` | They wait for the coordinator's state instead of removed keys of a plan. |
| `history-node-exit-during-resume-ends-run` | It finds a forked node by its name. |
| `clients-second-corruption` | The first answer may already be right, because damage is rebuilt on demand. |
| `clients-pending-transfer-404` | It submits on 64 connections, because each 202 now waits for a commit. |
| `operator-hot-copy-resume` | The copy omits a file that vanishes. |
| `field-slurm-launcher-inherits-task-count`, `field-slurm-script-loses-results` | They follow the guide's new command. |
| `long-sync-false-recovery-violation` | Its timeout is longer. |
| `hosts-failover-evicts-healthy-host` | **Weaker:** it allows the design's 60 s instead of 20 s. The original missed 20 s twice under load, and chose the right host both times. |

`hosts-old-copy-before-failover` passed in two of its three finished runs. In the third, `resume` exited with 2, because the excluded host had seen no coordinator within its `--linger` of 5 s.
By the code, any host's failure ends a start until the coordinator has learned from the log that the host is excluded. That did not repeat.

## Two crates beyond the planned layout

`live/control` holds the files and types that the coordinator, the agent and the preflight all use. `live/replication` holds the thread, the file and the transport of the
replicated log, so that `live/supervisor` has no I/O.

## The last runs of 008ecf2b

`standard` with `crash` of 33% of the validators exits with 0 for 50,000 virtual slots, and all five promises hold. So does `standard` with a retention of 1,000 slots, without a restart.

The fuzzer had 20 minutes on a busy machine, so its counts are far below the 1,000 live and 200,000 virtual seeds that were planned. **Two seeds failed. Neither has a known cause or a test.**

| Engine | Seeds in finished batches | Failure |
|---|---|---|
| Virtual | 5,000 from 620,000,000 on, and part of one more batch | Seed 620003200 aborted the process under `ulimit -v` of 16 GB, and its message was lost. Alone it had not ended after 40 s, nor after 30 s on 40188894. I suspect unbounded memory. |
| Live | 140 from 630,000,000 on, in six ranges | Seed 630000006 ended incomplete after a killed node, because "the audit was waiting for a replay". It passed three repetitions, so it is probably a race. |
