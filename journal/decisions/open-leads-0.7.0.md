# Verdicts on the open leads of 0.6.0

A model that had written none of the fixes judged each known defect of 0.6.0 that had no script. *Ran* means a run of an optimized
development build from shortly before ddc10113, with 6 to 40 validators and every host on one machine. *Read* means the code, its
tests and the journal alone. A second such model judged the [tests](#tests), and only it ran tests of the project.

## Open bugs

None of these had a fix or a test when it was judged. A linked one now has a test that is expected to fail.

| Bug | Evidence |
|---|---|
| A last workload row `average` is dropped. | Ran. The rows `best`, `worst` and `average` gave two blocks and status 0, although the last row is no mean of the others. An ambiguous file should be refused. |
| A builder on a slow uplink that seldom wins bids as if it were certain. | Ran. With a win share of 2%, 1 Mbit/s and 2 MB payloads, it bid 91% of the value, and all its 11 blocks were no-ops. The pilots screen 4 to 8 slots, and all builders share the result. |
| Under `sampling`, a payload that is released just after its slot is `payload-missing`. | Ran. A `release_at` of 105, 115 and 140% gave `payload-late` under `full`. The outcome is right. |
| [A host that receives only small packets stops the run](../bugs/failover/settle-dropped-large-packets-stop-run.md), without a failover or a cause. | Ran. With packets above 1,000 bytes dropped for one host of three, 3 of 3 runs stopped at `--host-timeout`. With all its packets dropped, the run finished. |
| [A host that was slow may never get its nodes back](../bugs/failover/recovered-host-keeps-reduced-share.md). | Read, in `SpeedMonitor::end_window`. Its speed rises only while it has a node, and is busy at most half as long as the median host. A host that has kept over half of its share does not reach that by recovering. No row depends on it. |

## Fixed

| Defect | Commit | Evidence |
|---|---|---|
| `--lost-hosts` forked a run whose hosts answered. | 0c7d76c2 | Read. [The fork remains](../bugs/failover/lost-hosts-beside-a-running-coordinator.md) if those hosts and their coordinator are both cut off, which the manual states. |
| A late audit could excuse a real failure if a disk was erased next. | 56157aa0, ecaa49ae | Read. A disk fault waits for the audit, except under `wall` and [in a replay](../bugs/verdicts/replay-erases-disks-before-their-audit.md), which is an open bug. |
| A flipped bit in `evidence.bin` gave status 0. | c70d5d7e | Read, with [its test](../bugs/storage/evidence-bit-flip-passes.md). |
| A restarting node served an expired payload, and `/certificate` showed unpublished blocks. | 9a82bce2 | Read, with [their tests](../bugs/downloads-and-api/clients-early-expiry.md). |
| One mistyped `host --index` aborted the start. | 177dc066, by its description | Ran. 0.6.0 exits with 2. The run now waits for the right host, and exits with 0. |
| Concurrent `--ssh` installs renamed over a running program. | 0ead8181 | Read. An intact copy is kept. Two installs can still both find none, and NFS was not tried. |
| Damage to `supervisor.inputs`, and `resume --bundle` from damaged copies, were untested. | 82bf6de9, 22406407, b0c2b07d | An independent test by a model found [a stop](../bugs/storage/operator-damaged-input-archive-stops-run.md), [wrong figures](../bugs/storage/operator-damaged-bundle-changes-results.md) and [a false violation](../bugs/verdicts/operator-bundle-without-results-false-gap.md). |

## Limits

The manual states each. An asterisk marks a statement that this entry has added.

| Limit | Page | Evidence |
|---|---|---|
| With retention, `check` executes only the payloads from the latest snapshot on. | [results](../../docs/reference/results.md#checking-a-run-again)* | Ran. It rebuilt all 69 unexpired payloads, executed 23, and said so in a note. Rule C4 deletes the earlier states. The manual had promised every payload, which was false. The run itself executed all 127. |
| A retrieval that is still running at the end is not judged. | [promises](../../docs/concepts/promises.md#failed-retrievals)* | Ran. With downlinks of 50 kbit/s and 8 slots, 2 extra slots gave status 0, and 8 gave a violation in slot 16. The shorter run ends before that timeout. |
| Damage that nothing reads before a payload expires is not counted. | [results](../../docs/reference/results.md#summaryjson)* | Read. |
| Until a third of the stores are rebuilt, only a replay can continue the run. | [several machines](../../docs/guides/multi-host.md#lost-data)* | Ran. Directly after the loss of one host of three, another build was refused with status 2. The same build then finished with 0. |
| A power cut that damages the host journal costs those stores if no replay is possible. | [storage](../../docs/internals/storage.md#the-host-journal)* | Read. `power_losses_that_damage_or_erase_the_host_journal_change_no_row` covers the replay. |
| A run waits for `--lost-hosts` once its log has no majority, and a third of foreign stores stops it. | [several machines](../../docs/guides/multi-host.md#failures) | Read. Continuing could fork the run. |
| A damaged `genesis.json` keeps a host from starting. | [several machines](../../docs/guides/multi-host.md#failures)* | Ran. The error names the file. Once it was deleted, the host started and the run exited with 0. |
| A footer with an unknown label below free-text labels is a block. | [data files](../../docs/guides/data-files.md#accepted-forms) | Ran. Nothing tells it from a block. |
| The chance of a payload that is late in bursts is off by up to 18 points. | [economics](../../docs/concepts/economics.md#bids)* | From [the earlier measurement](pilot-runs.md), which was not repeated. |
| A clock offset just below the prevote deadline gives `block-late`. | [results](../../docs/reference/results.md#lost-slots)* | Ran. 295 ms gave that cause, and 310 ms gave `clocks-differ`. The block is late on those clocks, so the label is true. |
| After a hypervisor's pause, `run_time_ms` can be old for 2.5 s. | [API](../../docs/reference/api.md#restarts-and-switching-nodes)* | Read. The lease lasts that long, and no clock of the host shows the pause. |
| Readers of certificates slow downloads. | [API](../../docs/reference/api.md#limits-of-one-node)* | From [the earlier measurement](../bugs/downloads-and-api/lead-certificate-readers-starve-downloads.md), in which every download finished. |
| A lagging validator makes the others keep more shards. | [retention](../../docs/concepts/retention.md#what-to-expect)* | From [the design](rebuilding-stores.md). |
| Memory and disk grow while every prevote certificate is delayed. | [delivery](../../docs/concepts/delivery.md#stalls) | Read. A test asserts the growth. Whether a rule could bound it was not examined. |
| Every transfer stays in memory, and retention needs a certified snapshot. | [results](../../docs/reference/results.md#the-input-log), [retention](../../docs/concepts/retention.md#what-to-expect) | Read. Since 82bf6de9, each process also keeps `supervisor.inputs` in memory. |
| A slow clock counts as faulty until its block is saved. | [promises](../../docs/concepts/promises.md#fault-model) | Read. Its `timely` view is false and stays usable, so W false views exist. The run still exits with 1. |
| A slot is lost if a third lies and one more validator is slow, and in two further cases. | [voting rules](../../docs/concepts/voting-rules.md#what-an-attack-costs-the-successor) | Read. Only Q - 1 honest validators are inside the bound, and progress needs Q. The tests require the slot to survive without either fault. The two further cases were not examined. |
| A builder needs long for its state on a slow downlink, and no virtual run waits. | [promises](../../docs/concepts/promises.md#what-the-checker-verifies)* | Ran. At 2 Mbit/s it took 96 slots. Shorter runs gave `incomplete`, and no violation. |
| The `paced` clock catches up after a stall. | [clock](../../docs/concepts/clock.md)* | Ran. After a stop of 12 s it ran three slots a second. |
| `ready` waits for a scrub of the whole chain. | [storage](../../docs/internals/storage.md#damage) | Read. At 256 slots a second, 9,600 slots take the reported 38 s. |
| The preflight omits the temporary files of downloads. | [live engine](../../docs/internals/live-engine.md#preflight)* | Read. The API's table of limits has them. |

## Not reproduced

| Lead | Attempt |
|---|---|
| Under `wall`, killing all hosts left validity incomplete. | Validity held in all four runs that were checked for it, one of which also killed and resumed the coordinator. |
| A disk that fills in the first second of `resume` ends it. | On one machine, it was full for 3 s from 0.02, 0.05, 0.1, 0.2 and 0.8 s on. All five runs exited with 0. By the code, a separate host begins to wait only once its clock has started. That was not tried. |
| The launcher starts no host during the final check. | That is so by the code. A host that was killed as the nodes stopped cost a failover in 3 of 3 runs, which exited with 0. A kill during the audit itself was not tried. |

## Undecided

| Lead | Verdict |
|---|---|
| A run of 3,000 validators was still stopping after a minute. | Read. No logs remain, so the cause is unknown. It shows no hang, because the machines were destroyed before the coordinator's limit: `wait_for_stop` ends with an error after `--host-timeout` plus 12 s, by default 132 s. |
| A cluster once did not start within 60 s. | Read. Its log is lost. It happened at a load average of 200 to 400, and over 120 later starts passed. |
| A recovery at 10,000 validators takes over 60 s. | Read. It is a missed target of speed, and stays open. [The manual](../../docs/reference/performance.md#several-machines) has the measured times. One machine cannot repeat that run. |

## Leads of a test of the figures

An independent test by a model left these leads. Another model ran each on the virtual engine, with a release build of b7260940.

| Lead | Verdict |
|---|---|
| `option_exercised` is true for a proof that was never ready. | [Fixed](../bugs/figures/option-exercised-without-a-proof.md) |
| `payload_delay_ms` includes a clock offset under `sampling`. | [Fixed](../bugs/figures/corrected-slow-clock-counts-as-delay.md) |
| `search` says that a value fails although the metric has none. | [Fixed](../bugs/figures/search-fails-metric-without-value.md) |
| `timely_count` was 15 where the trace has 16 `timely` views. | Reproduced, and no bug. A validator was paused from just before the deadline of slot 20 until slot 31, and only then froze its view. The slot was saved in slot 21, so that view took no part in the outcome. The manual now says that a row can lack it. |
| `whole` gossip with small chunks is slow. | It is bounded. With 50 validators, 16 MB payloads and 4 KiB chunks, runs of 30, 60 and 240 slots took 58, 92 and 414 s of CPU time on a loaded machine, and 431, 447 and 523 MiB. |
| Clocks that step back and forth in every slot leave no blocks. | Reproduced, and no promise covers it. Of 148 runs with such steps, 10 had more than eight empty slots, all with steps of a slot or more. In those, every slot from the third after the fault on was proven. All five promises held in all 148. [The conditions of progress](../../docs/concepts/promises.md#fault-model) now name this case. |

## Not examined

- The time of pilot runs under overload.
- The preflight's terms for copies of checkpoints, and the memory that builders never return.
- A machine that joined and was lost five times under a lasting cut between two hosts.
- The lock of shared chain files on NFS, and compaction of the log on several hosts under failures.

## Tests

| Doubt | Verdict |
|---|---|
| `full_disk_stops_only_that_node` failed once. | It failed only when starved of CPU time, which is the probable cause. [Its timeout now excludes starvation](../bugs/tests/full-disk-test-needs-cpu-time.md). |
| `each_corrupt_chain_entry_*` no longer covers damage during a rebuild. | Restored by a test that holds the rebuild. The gap had hidden [a bug](../bugs/storage/rebuild-drops-damage-in-its-range.md), which is fixed. |
| No test forces damage between a catalog's verification and its copy. | [One does now](../bugs/storage/damaged-catalog-entered-checkpoints.md), and it fails without the fix. |
| `disk = "corrupt"` no longer exercises the checksums. | Ran with the comparison of the checksums of tables and files removed. Two older tests of the store failed, but none changed a single byte of a snapshot. `snapshot_file_with_an_inverted_byte_is_never_served` now does, and failed too. |
| Tests hold the clock. | Read. [The hold](clock-hold.md) lowers a limit that a lagging checker lowers too, and removes no assertion. A late test meets idle nodes, so under load it covers less. No run has forced every test to its hold. |
| Three timeouts are unexplained. | Read. All came at a load average of 400, and the output of two is lost. They remain unexplained. |
| The limit on a failover rose from 15 or 20 s to 60 s. | Read. It is weaker, and equals the design's target. No test notices a failover that becomes slower within it. The old limit was not restored, because it measured the machine's load. |
| Ten expected failures became limits. | Read, in [their entry](limits-and-findings.md). Each keeps its faults and seed. The five fuzz cases had lost the fuzzer's other checks, which [are restored](#check-against-the-tests-code). |
| Some replacements are narrower. | Read, in [their entry](replaced-tests-of-replay.md). The tests of marked slots went with that mechanism. No test with processes copies a store during a repair, and the many seeds of restarts under loss were not restored. |
| Six fixes have an inferred cause. | Read. Each has a test of its mechanism, and none of its race, reused process id or collapse at thousands of nodes. Those causes remain inferred. |
| The fuzzer accepts a backlog of two slots under packet loss. | From [its entry](../bugs/tests/final-status-under-packet-loss.md): that applies only with `network.packet_loss`, and to no generated case. The old check failed without any fault. The replacement is sound. |
| The live fuzzer kills only nodes. | Since 728c13a9 it also suspends and kills the coordinator. Its draws of scenarios are unchanged. |
| Five old scripts no longer reach their cases. | Read. `full_pool_refuses_transfers_and_executes_every_accepted_one`, `client_that_disconnects_after_a_half_close_cancels_its_retrieval` (for both scripts of abandoned downloads), `attacks_in_marked_slots_are_not_counted` and `old_host_data_is_refused_before_the_results_are_removed` cover them. |

### Check against the tests' code

The verdicts above that say *Read* relied on the journal. A third model compared five of them with the tests themselves.

| Doubt | Verdict |
|---|---|
| Tests hold the clock. | Confirmed. Both `random_failures_*` tests have 450 slots, and 11 and 14 failures. The hold lets each failure come up to halfway to the next one. Each must still be followed by two saved slots and ready nodes, and every model column must equal the virtual run's. |
| Three timeouts are unexplained. | They remain so. `run_directory_and_store_of_another_timeline_*` still asserts the renamed store and both refusals. It now replaces the store by renaming, which removed its other failure. |
| The limit on a failover rose to 60 s. | Confirmed as weaker. Only the program `slotsim-unplanned` applies it, and no test does. It is a limit on wall time, so no deterministic test can restore it. The timeouts of 10 and 60 s in the two membership tests are options of the product, and no limits of an assertion. |
| Ten expected failures became limits. | Restored. `cases_pass_every_check_of_the_fuzzer_outside_the_slot_of_their_limit` passes the five cases through `check_case` with their own seeds, and exempts one slot of each. In the case of the published rule, that leaves no check for a stall during the fault, where another test asserts every slot. |
| Restarts under loss run one seed. | Sound. The old tests needed many seeds to find a changed outcome. The new one compares every model column with a run without the kill, which a restart from disk changes under any seed. |
| No test copies a store during a repair. | Too strong. `unrepaired_store_is_behind_its_recorded_version_only_if_it_lacks_a_flush` does that to a real store, and came with the fix. Only the test with processes lost it, because a replay now hides that repair. It was not restored on the wall clock, where it would be a timed test. |
| Lost saves compare only times to save. | Confirmed. They compare the three percentiles of every row with an undisturbed run, and those are the figures that a lost save changes. |
| Six fixes have an inferred cause. | `record_whose_flush_was_not_durable_*` recreates the state that its race leaves. The test of the socket names a live process that serves another directory, which is what a reused process id gives. The tests of the slow recovery and of the work past the bound build their triggers. The unlisted stall has a test of only the monitor's half, and the starved replay only of its count of threads. Those two causes remain inferred. |

### The supervisor's simulation

The uses of each excuse were counted in seeds 0 to 20,000 of both kinds of history. Of these 40,000 histories, 1,795 left the fault model.

| Excuse or doubt | Uses | Verdict |
|---|---|---|
| Either order of a `--lost-hosts` timeline | 0 | It is [the open fork](../bugs/failover/lost-hosts-beside-a-running-coordinator.md), which has an expected failure. |
| A foreign majority with a joined host | 0 | It needs foreign logs on the coordinator and on most voters, which is outside the fault model. |
| A refusal after a move or an accepted failover | 45 | It applies only if another failure may prevent the replay. A restriction to planned moves and accepted failovers would fail two histories, which were not traced. |
| A complete store is discarded. | 215 stores | Only a checkpoint shows that their replay has ended. They still count as lost, so no restart exceeds a third. |
| Up to 16 waits in a row | At most 9 | Each wait has its own limit. |
| The branch point is not checked without clients. | | True of the pinned seeds without clients, which publish no slot and test other rules. The random histories checked 56,578 branch points, and now fail with fewer than one in two histories. |
| `recording_alone_shows_*` gave both clocks the time and the saved slot. | | Each clock now gets only the value that it uses. The protocol clock ignores the saved slot by design, and the test fails without its comparison of the time. |

Two new assertions bound all excuses. A history may leave the fault model only after a restore, a late mount or `--lost-hosts`, and fewer than a tenth may.
