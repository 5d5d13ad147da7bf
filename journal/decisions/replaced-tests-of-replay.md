# The tests that recovery by replay replaced

Replay replaced restarts and marked slots, so many fault tests changed their expectation. Such a test must keep its failure, workload and seed.
A model that had written none of the changes checked that, and ran the scripts of 140 earlier bugs. Every verdict here is that model's.

## Method

The authors' lists were incomplete. A script therefore compared the name, attributes and body of every Rust test in 947e7f1b and 5b53c12b.
95 names were gone, and 72 bodies had changed. The model read the changes of the tests, their helpers, the fuzzer, the simulation's checker and the mutants.
Most deleted unit tests of the marks it judged by their names, and by running them again. It repeated the comparison up to 32d8fe2c.

Where a failure or workload had changed, it restored the original and ran it. All runs used optimized development builds, at a load average of 200 to 400 on 32 cores.

## Findings

| Trigger | Effect | Runs | Cause | State in 32d8fe2c |
|---|---|---|---|---|
| A run of 0.3.0 is resumed after a power cut. | It stopped at a damaged event log. | 2 of 2; not after SIGKILL | The reader expected a replay to repair a gap from before a restart. | Fixed, and tested again |
| A `fast` run has the retention that the preflight recommends for 157 MB. | The disk is full near slot 600 of 900, and the run stops. | 3 of 3; not with checkpoints every 2 s | The estimate of undo data divides 40 s of wall time by the protocol's slot length. | Open |
| Another build resumes a run in slot 24, during a pause of slots 6 to 30. | `disturbed_from_slot` is 24, but the slowest save of row 7 is 22.5 ms instead of 6,912. No save counts as missing. | 2 of 2; not with the same build | The count of prevented saves was deleted with the marks, and so were its three tests. | The slot is now 5, as a build of the fix showed. The saves [count again](../bugs/marked-slots/disturbed-slot-too-late.md) in a later commit. |
| 300 shards of a running validator are zeroed. | `ready` stays true while the host rebuilds them, for up to about 4 s. No payload is lost. | 2 of 3; not if it is down meanwhile | Only a lost store clears `ready`. | Open |
| Before the first checkpoint, the stores of four paused validators of seven are deleted, and a fifth one's host is lost. | The run stops and demands restored files. A plain `resume` continues it undisturbed. | 2 of 2; no control | [A download during the replay](../bugs/failover/read-during-a-replay-stops-the-run.md) | Fixed later |

## Restored workloads

| Test | What had changed | Result of the original |
|---|---|---|
| `failover_reads_the_shards_that_would_remain` | Checkpoints every 300 ms | The last finding |
| `failover_counts_stores_that_were_replaced_*` | Checkpoints every 300 ms | The stores are rebuilt, with the same records. |
| `quorum_of_hosts_without_data_waits_on_the_protocol_clock` | It waits for a checkpoint. | The same refusals, and then an undisturbed run |
| `all_hosts_without_data_or_from_old_copies_wait_*` | Checkpoints every 300 ms | The old copies are admitted, so the originals are then refused. The copies finish the run with the same ids and roots. |
| `hosts_that_lose_their_{stores,node_directories}_in_turn_*` | Each loss waits for the rebuild. | The records stay, and the run is undisturbed. |
| `refusal_names_its_cause_and_changes_no_file` | Another build runs the last three cases. | The run's own build refuses them too. |
| `old_run_directory_reports_no_expired_payload_as_lost` | The copy replaces the original. | It exits with 0. |

## Other replaced tests

All are accepted. *Undisturbed* means exit status 0 and the model digest of a virtual run, which is stricter than each old expectation.

| Tests | New expectation |
|---|---|
| `clients::acknowledged_transfer_survives_a_killed_run`, `host_clock::all_hosts_restart_beside_*`, `interruption::resumes_after_sigkill_and_after_ctrl_c` | Undisturbed |
| The four tests of `host_interruption` | Undisturbed. The warning about an old copy is no longer asserted. |
| `hosts::resumed_coordinator_finishes_without_a_lost_host`, `hosts_rejoin_on_the_protocol_clock`, `resume::coordinator_that_is_lost_during_the_final_check_*` | Undisturbed |
| `host_failures::resume_names_the_cause_if_it_declares_too_many_hosts_dead` | The old workload is undisturbed. A longer one keeps the refusal. |
| `host_rejoin::copy_from_during_a_repair_*` | Undisturbed. The copy no longer falls into a repair. |
| The two `host_rejoin::quorum_of_foreign_stores_waits*` | The same refusal, with another text |
| `replay::killed_agent_and_kills_during_its_recovery_change_no_row` | Unchanged, but each kill now waits for the end of the agent's nodes. Before, the test could select a node that was already ending. The model did not run the original. |
| `repair::data_directory_that_the_operator_erases_*`, `five_erased_data_directories_*` | Undisturbed. The second keeps a refusal after a checkpoint, and its old expectation on the wall clock. |
| `resume::old_host_data_is_refused_*`, `refusal_on_several_hosts_*` | Another build refuses, and the run's own replays. |
| `stale_state::store_that_is_restored_*`, `old_run_directory_that_lacks_*`, `host_that_is_lost_during_a_failover_*`, `power_loss_that_erases_*` | Undisturbed. The last keeps its verdicts under another build. |
| `store_damage::each_corrupt_chain_entry_*`, `store_whose_changed_files_*`, `snapshot_of_a_whole_node_*`, `host_that_restarts_from_a_snapshot_*`, `host_snapshot_with_*` | The virtual rows, except the last three of the interrupted run. The first two keep their exits and losses on the wall clock. |
| `power_loss::power_loss_erases_no_checked_slot_*` | No row is marked. |
| `unplanned::random_failures_*`, `overlapping_failures_*`, `node_that_is_killed_during_a_pause_*`, `builders_without_free_descriptors_*`, and the four unit tests of the trial's report | Every model column is equal. The trials now take a checkpoint every 2 s. |
| `unplanned::run_that_loses_too_many_hosts_stops_and_resumes` | The old loss of two hosts is undisturbed. A loss of three keeps the stop. |
| `restart_invalidates_the_timing_*`, `lost_datagram_is_logged_*`, `failure_lists_an_earlier_slot_*`, and seven tests of `results/failures.rs` | Only the outage is marked, and the exit status is 3. That is weaker, as the changelog says. The late report moved by one slot. |
| `fork::unplanned_exit_of_a_node_is_in_the_input_log_*` | The same kill logs nothing. An added restart keeps the test of the entry, which may now follow `disturbed_from_slot` by two slots. |
| The two browser tests of `failures.test.mjs`, and one of `live-facts.test.mjs` | The kill marks nothing. Each resume uses another build, so that it still marks slots. |
| The two unit tests of `shard_audit.rs` | Their author reports equivalents on real stores, which the model did not read. |
| `validator_serves_a_shard_of_its_log_only_*` | A starting node serves a shard that it holds, and denies none. |
| `missing_log_is_an_error_unless_*`, `quorum_of_copies_that_lack_one_flush_*`, `interval_covers_a_percentile_*` | More cases or assertions |
| `every_node_is_ready_in_the_last_slot_under_packet_loss` | Under congestion, no backlog lasts three slots. That misses one from the last two slots. |
| `run_continues_until_a_long_sync_*` | Only a precondition changed. |
| Five tests that were expected to fail | They must pass. |

The other changed bodies follow a signature, the new last transfer of a payload, or a new term of the disk estimate.

### The simulation and the mutants

The scripted histories keep their failures. The random ones draw more kinds, so each seed gives another history. Every assertion of the old check of a restart is in
`recovery_checker.rs`. The checker [accepts more in three ways](replay-decisions.md#the-simulation).

All 175 mutants remain, and 27 are new. Those that moved to `crates/protocol/strategy` keep their tests. `a4-held-bid` now ranks a held bid last instead of dropping it.
`late-subscription` has a new case, and its old one remains a regression test. The model did not run the mutants.

### Weaker expectations that the changelog lacked

- A trial allows 60 s for a failover instead of 15 s.
- A validator whose shards are damaged no longer reports `ready: false`.

## Deleted tests

The model ran the old `divergence.rs` and `failures.rs` against the new code. 15 of their 86 tests pass. The others fail in their own code, and none in the product's.
Their deletion is accepted, because they predicted which slots a restart changes. The exceptions are `summary_does_not_understate_the_saves_that_a_failure_prevents`
and the two `saves_that_the_failure_of_*`, which tested a figure.

`killed_validators_change_no_later_row_under_message_loss_or_skip_absent` replaces the four tests of `engine_differences.rs`. It keeps their three scenarios and compares
whole rows, but with one seed instead of 20 to 400.

These names are gone. A few of `failures.rs` continue under another name.

```text
crates/analysis/run-directory/tests/results/divergence.rs
  restart_marks_the_slots_of_a_later_message_loss restart_marks_the_rest_of_its_stall_of_the_votes delay_that_stalls_no_votes_extends_no_marks
  votes_that_a_restart_interrupts_are_a_stall_only_if_later_ones_are_late_too loss_of_no_messages_extends_no_marks
  restart_under_skip_absent_marks_the_faults_that_another_proposer_can_meet restart_under_skip_absent_marks_a_later_arrival_near_the_deadline
  stall_after_a_marked_block_marks_its_end stall_after_an_unmarked_block_has_no_marks stall_under_a_timing_fault_is_marked_after_a_marked_block
  timing_fault_extends_no_marks_without_a_stall_or_a_marked_tip omit_proof_is_marked_only_after_a_marked_block stall_under_omit_proof_extends_no_marks_under_view_merge
  restart_marks_the_slots_of_the_slow_fsyncs_that_it_discards stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending
  proof_fault_is_marked_only_under_a_delay_after_a_marked_block proof_near_the_deadline_is_marked_under_a_delay_after_a_marked_block
  early_proof_is_marked_under_a_delay_only_if_two_hops_reach_the_deadline recovery_marks_the_slots_of_the_slow_fsyncs_that_it_avoids
  vote_stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending partition_with_a_quorum_does_not_end_the_marks_of_a_proof_fault
  partition_interrupts_the_marks_of_a_stall_only_without_a_quorum omit_proof_is_marked_under_view_merge_while_proofs_can_be_late
  later_empty_slots_renew_the_marks_only_if_the_quorum_needs_a_slow_disk
crates/analysis/run-directory/tests/results/failures.rs
  host_restart_is_one_failure_that_marks_from_the_first_unsaved_slot_until_its_nodes_sign failure_after_the_save_of_the_previous_slot_does_not_mark_that_slot
  failure_during_a_finality_stall_marks_every_unsaved_slot failure_marks_the_slots_that_clocks_ahead_of_true_time_have_reached
  marks_do_not_advance_while_the_chain_waits_for_true_time marks_do_not_advance_while_the_chain_waits_under_a_second_offset
  marks_advance_with_a_quorum_of_clocks_that_is_ahead_while_nothing_is_saved marked_and_overloaded_slots_share_the_limit_of_valid_timing
  slow_recovery_marks_slots_unless_a_fault_explains_it recovery_that_a_fault_delays_marks_the_slots_of_its_proposer_and_those_after_the_fault
  builder_that_restarts_during_a_stall_marks_it_only_while_it_lacks_its_state recovering_validator_that_would_complete_the_quorum_marks_slots
  recovering_validator_that_would_complete_the_quorum_of_its_side_of_a_partition_marks_slots
  recovering_validator_that_decides_no_quorum_of_a_partition_marks_only_its_proposals validator_that_restarts_during_a_stall_marks_the_end_of_that_stall
  validator_that_is_paused_during_a_whole_slot_has_no_missing_events views_that_are_missing_with_the_event_log_of_a_lost_host_mark_their_slots
  mark_for_missing_events_subtracts_each_arrival_once failure_of_a_host_does_not_mark_the_slots_since_an_old_copy
  pause_before_the_failure_of_a_host_is_a_loss_of_events_only_with_the_disk paused_validator_is_not_down_because_its_event_log_ends
  restart_during_a_pause_changes_no_cause_of_an_unmarked_slot failure_during_a_pause_keeps_the_state_that_an_undisturbed_run_shows
  recovery_that_a_pause_interrupts_changes_no_cause_of_an_unmarked_slot failure_of_a_paused_node_marks_the_slot_within_which_its_pause_began
  missing_events_change_no_reason_of_an_unmarked_slot missing_events_make_no_attack_miss slots_that_are_marked_for_missing_events_belong_to_a_listed_failure
  validator_is_not_down_in_the_slot_in_which_its_event_log_ends_before_a_pause failure_of_a_validator_marks_the_slot_whose_proposer_its_last_missing_prevote_selects
  event_log_that_ends_between_a_view_and_a_pause_lacks_no_event marks_continue_after_a_pause_with_the_first_unsaved_slot
  marks_after_a_pause_cover_the_unsaved_block_and_omit_the_empty_slots_after_it failure_of_a_paused_validator_marks_the_rows_that_would_have_its_arrivals
  failure_after_a_pause_marks_no_row_that_has_the_arrivals_of_the_validator saves_that_the_failure_of_a_paused_node_prevents_rank_last
  saves_that_the_failure_of_a_partitioned_node_prevents_rank_last arrivals_of_a_validator_that_a_partition_keeps_recovering_rank_last
  failure_of_a_delayed_validator_marks_the_rows_that_lack_its_proof_arrival missing_arrival_that_a_failure_does_not_cause_still_exceeds_the_delay_bound
  summary_does_not_understate_the_saves_that_a_failure_prevents
crates/virtual/tests/engine_differences.rs
  restart_changes_later_outcomes_only_under_message_loss outcomes_under_message_loss_do_not_depend_on_an_earlier_restart
  restart_under_skip_absent_changes_later_outcomes_only_during_a_fault outcomes_on_slow_links_under_skip_absent_do_not_depend_on_an_earlier_restart
```

## The scripts of earlier bugs

Each script ran in its own network namespace, against fcce3e2f or, for some repetitions, 1a8db6db. 127 of the 140 passed unchanged at the first attempt.

| Script | Why it did not pass | Adaptation | Result |
|---|---|---|---|
| `storage-old-run-power-cut-false-violation` | The first finding | None | It passes in 1a8db6db. |
| `operator-resume-counts-disk-twice` | The second finding. `resume` itself accepts the run. | None | It times out. |
| `storage-ready-with-missing-shards` | It waits for `ready: false`. | The first rebuilt shard also counts as the detection. | The fourth finding |
| `history-interrupt-writes-no-results` | One cluster did not start within 60 s, before any failure. The script deleted its log, so the cause is unknown. | It prints that log. | Four repetitions passed, with over 120 starts. |
| `hosts-lost-hosts-backdated`, `hosts-old-copy-accepted`, `hosts-old-copy-before-failover`, `hosts-plan-exceeds-request-limit` | They read `attempt` in `plan.json`, so they were not run unchanged. | They wait 2 s instead. | Passed |
| `hosts-failover-hangs-forever` | It reads a host's `plan.json`. | It reads the coordinator's. | Passed |
| `history-unmarked-slot-changed-after-kill`, `late-failover-marks-over-six-slots` | They require a marked slot. | They require none, and exit status 0. | Passed |
| `hosts-wall-clock-cut-unmarked` | It requires marks on the wall clock. | It requires exit status 3, and no change before `disturbed_from_slot`. | Passed |
| `clients-second-corruption` | It requires 503 for a corrupt record. | It also accepts the correct record. | Passed |
