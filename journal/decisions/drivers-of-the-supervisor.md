# The coordinator, the agents and `resume` only drive the supervisor

**Problem.** A start, a `resume` on one machine, a `resume` of several hosts, a returning host and a failover each had their own rules, in the coordinator or in the host.
They guessed the age of a store from inodes, file times, event logs and other stores. [Each fix](../bugs/restored-copies/) left a case in which a restore forked or stopped the chain.

**Decision.** There is one sequence: fence, report the stores, validate, commit, start. The agent stamps each store with its generation, and changes no file before its admission.

| Question | Options | Choice |
|---|---|---|
| Who writes the stamp | The node, in `identity`, or the agent | The agent. A node that a fault holds down would keep an old stamp. |
| Logs that are restored without their stamp | Trust the stamp, or record the generation in the log too | Both. With the stamp alone, a validator served another chain in `logs_of_an_abandoned_timeline_are_recognized_beside_the_current_stamp`. A single archive file of another timeline is still not recognized. |
| The stamp's name | `generation.json`, or one with the number | With the number. The fixed name came first. A backup that is extracted over a resumed run would overwrite it, and leave the other later files unnoticed. |
| The position of a wiped store | Reset the flush position, ignore it until `ready`, or ignore it until the next flush | Until the next flush. The node needs the old position to report its loss. Ignoring it until `ready` came first, and [hid an old copy](../bugs/restored-copies/copy-during-repair-false-rollback.md). |
| A kill between a disk fault and its stamp | Stamp before or after | Before, and no fault deletes the stamp. Otherwise a fault that wipes a third of the disks could make `resume` refuse the run for good. |
| A lost store | Always empty it, or keep it | Keep it if it was stamped at the latest takeover, because it then only lacks data. Otherwise rename it. |
| The start time beside running hosts | The bound, or the time of their clocks | Their clocks. The bound is up to 1.5 slots later, and the outage would be marked too late. |
| How a host gets the plan and the time | Pull with other hosts as fallback, or push | Push. A host needs a coordinator for its admission anyway, and one that has moved has no service at the old address. |

A run without a replicated log has no stamps. `agent/src/host/migration.rs` derives its losses from the event logs, and its time from `time-bound.json`.
The first version did no more, on the wrong guess that old copies of such a run were too rare to matter. An independent test by a model then forked a run of 0.5.0 from copies that 0.5.0 refuses.
`coordinator/src/unstamped_run.rs` therefore keeps three of the old comparisons, for the first generation of such a run only: the hosts' times, the validators' locks, and the saved rows.

The same test found waits without an end. The start waited for hosts that were declared dead, and the final check for a host that was refused. Both now end with the supervisor's decision.

## Speed

These are wall milliseconds a slot under `--clock fast`, before and after the change, from alternating runs of the dev profile. They had 4 cores of a machine with a load
average near 200, so they rule out only a large loss. A bound now takes a commit instead of one local sync.

| Run | Before | After |
|---|---|---|
| 7 validators | 64, 20, 33 | 33, 23, 23 |
| 64 validators | 64, 105, 79 | 66, 83, 73 |
| 32 validators on 3 hosts | 62, 81, 97, 97, 114, 100, 105 | 78, 110, 110, 94, 98, 98, 99 |

## Replaced tests

The limit for lost stores fell from a quorum to a third, and the coordinator refuses instead of the host. Tests whose only change is the text of a message are not listed.

| Test | Old expectation | New expectation |
|---|---|---|
| `quorum_of_old_copies_waits_on_the_wall_clock`, `quorum_of_foreign_stores_waits_if_the_only_other_host_starts_last`, `host_with_one_lost_store_joins_complete_copies_on_the_wall_clock`, `host_with_one_lost_store_joins_resumed_copies_of_a_killed_run` | Expected to fail | They pass. The hosts start together, because none is admitted alone. |
| `quorum_of_hosts_without_data_waits_*` | The hosts wait beside `resume`. | `resume` exits with 2 and names them, twice. The third one keeps the records. |
| `hosts_that_lose_their_stores_in_turn_*`, `hosts_that_lose_their_node_directories_in_turn_*` | The fourth host is refused. | The second, third and fourth are refused. |
| `empty_host_waits_beside_*` | The old copies start, and the empty host waits. | No host starts. |
| `hosts_rejoin_on_the_wall_clock` | The hosts rejoin without a coordinator. | They rejoin at `resume`. |
| `failover_counts_stores_that_were_replaced_while_their_nodes_are_down` | A complete copy counts as lost. | It does not, so the copy now lacks its logs. |
| `resume_refuses_absent_foreign_and_old_host_data_*` | One old or absent host needs `--lost-hosts`. | It counts as a lost disk, and the promises hold. |
| `old_host_data_is_refused_*`, `refusal_on_several_hosts_keeps_*` | An old `time-bound.json` of one host is refused. | Old files of three hosts are refused. |
| `refusal_names_its_cause_and_changes_no_file` | A stray `clock-3.json` is refused. | That step is gone with the clock files. |
| `store_of_an_abandoned_continuation_is_refused` | `resume` refuses. | It renames the store, and the node serves the run's records. |
| `..._is_renamed_during_a_run_and_an_older_copy_is_kept` | A store from before the latest `resume` stays. | It is renamed too. |
| `old_run_directory_that_lacks_an_injected_fault_*` | The user copies a host's plan. | The command comes from the hosts' log. |
| `copy_that_predates_a_failover_*` | The lost host exits with 2. | It exits with 0, because its nodes have moved. |
| `host_that_is_lost_during_a_failover_*` | Host 3 hangs before it accepts the move. | It hangs before it starts the moved nodes. |
| `node_that_is_killed_before_the_clock_starts_*` | Absent hosts hold the start. | A blocked node holds it. |
| `resume_beside_running_hosts_does_not_need_its_clock_file` | An empty clock file | An empty `supervisor.log` |
| `disk_mode_*_applied_once*` | The test edits the bound. | It commits the bound to the log. |
| `store_damage::host_*snapshot*` | They restore `time-bound.json` or `events.store`. | They restore `supervisor.log` or the stamp. |
| `change_of_the_store_is_logged_once_*` | A new inode or file time is logged. | Those two cases are gone. |
| `hosts_restart_from_complete_copies_*` | Host 1 starts after the others have reported. | It starts right after them. |
| `wall_clock_records_the_time_*` | It first waits for `time-bound.json`. | It waits for `state.json`. |
| `return_to_the_original_directory_is_no_rollback`, `same_start_in_the_latest_directory_is_a_rollback`, `outage_of_a_lost_host_is_not_dated_*`, `corrupt_time_bound_*`, and unit tests of the old plan, exclusion, service and lease wait | Internals that are gone | Deleted. `host_that_returns_to_its_original_directory_*` still passes. |
| `five_erased_data_directories_*` | An entry of the event log records a fault's loss. | The entry and a stamp record it. |
| `fault_after_a_resume_*`, `fault_after_a_restart_*` | Two tests of the command's time | One, with the log's bound |
| `wall_clock_command_reaches_every_host_*`, `command_is_kept_and_written_again_*` | Delivery through the plan | Deleted. The log commits a command. |

The unit tests of the deleted modules went with them: `consistency`, `clock_history`, `foreign_stores`, `stored_data`, `store_fingerprint`, `rejoin`, `rejoin_check`, `failover_check`, `observed_stores`,
`admitted_flushes`, `flush_history`, `announcement`, `restart`, `directory`, and the detection of lost hosts, which is now in the supervisor. Eight of them were expected to fail. These tests replace those:

| Deleted expected failure | Passing test |
|---|---|
| `store_that_differs_only_after_the_last_saved_row_is_foreign` | `store_that_has_run_on_after_a_backup_is_refused` |
| `store_that_skips_the_block_of_a_row_is_foreign`, `store_is_foreign_although_a_lagging_reference_has_its_prefix` | `store_of_an_abandoned_timeline_*` |
| `store_that_is_restored_without_its_identity_file_counts_as_replaced` | `logs_of_an_abandoned_timeline_*` |
| `hosts_that_keep_some_stores_and_start_together_form_no_quorum` | The same as a process test |
| `original_store_is_outdated_after_a_vote_in_an_unrepaired_copy`, `report_expires_while_a_firewall_rejects_connections` | `original_directories_are_outdated_after_a_short_run_*`. No host runs without a committed generation. |
| `resume_confirms_a_copy_after_an_attempt_in_which_no_host_started` | `host_with_one_lost_store_joins_resumed_copies_*`. A copy needs no confirmation. |
