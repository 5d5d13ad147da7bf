//! Runs the checker on the entries of a recording, and derives the rows and the summary beside it.

use crate::{
    activities::Activities,
    activity::BlockActivity,
    attacks::{AttackOutcome, AttackTally},
    coding::{compute_false_acceptance_bound, count_tolerated_failures},
    delays::Deliveries,
    explanation::explain_outcome,
    failure_log::FailureLog,
    pending_rows::PendingRows,
    row::SlotRow,
    slot_data::SlotData,
    slot_statistics::Outcomes,
    stalls::Stalls,
    statistics::Statistics,
    summary::{Findings, Progress, Summary, get_automatic_speedup},
};
use slotsim_checker::{Checker, OutcomeVerdict, RunHistory};
use slotsim_recording::{
    ArrivalHistory, ArrivalKey, Arrivals, EngineReport, Entry, SampleKind, SlotBatch, to_milliseconds,
};
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Backend, Bitmap, BlockRef, Config, NodeId, Slot, Stakes, View};
use std::{collections::BTreeMap, sync::Arc};

/// The validators over which a row's arrival percentiles are computed.
#[derive(Saveable)]
pub struct RowReceivers {
    pub slot: Slot,
    pub receivers: Vec<(ArrivalKey, Bitmap)>,
    pub missing_receivers: BTreeMap<SampleKind, Bitmap>,
}

#[derive(Saveable)]
pub struct Analysis {
    pub checker: Checker,
    activities: Activities,
    next_arrivals: Arrivals,
    attacks: AttackTally,
    stalls: Stalls,
    failure_log: FailureLog,
    statistics: Statistics,
    pending_rows: PendingRows,
    /// Final rows that the caller has not taken yet.
    pub rows: Vec<SlotRow>,
    /// Unless it is `None`, each row adds an entry when its arrivals are final.
    pub row_receivers: Option<Vec<RowReceivers>>,
}

impl Analysis {
    pub fn new(config: Arc<Config>, backend: Arc<dyn Backend>, slot_count: u64) -> Analysis {
        Analysis {
            activities: Activities::default(),
            next_arrivals: Arrivals::default(),
            attacks: AttackTally::default(),
            stalls: Stalls::default(),
            failure_log: FailureLog::default(),
            statistics: Statistics::new(&config, slot_count),
            pending_rows: PendingRows::default(),
            rows: Vec::new(),
            row_receivers: None,
            checker: Checker::new(config, backend, slot_count),
        }
    }

    pub fn apply_entry(&mut self, entry: &Entry) {
        match entry {
            Entry::Batch(batch) => return self.apply_batch(batch),
            Entry::Arrivals(arrivals) => self.next_arrivals = arrivals.clone(),
            Entry::AttackTargets(targets) => self.attacks.add_targets(targets),
            _ => {}
        }
        self.checker.apply_entry(entry);
        self.activities.apply_entry(entry, self.checker.run.timeline.next_batch_slot);
        self.failure_log.apply_entry(&self.checker.run.config, entry);
    }

    pub fn get_progress(&self) -> Progress {
        let run = &self.checker.run;
        Progress {
            saved_slot: run.chain.saved_slot,
            outcomes: self.statistics.slots.outcomes,
            has_violation: self.checker.has_violation(),
            has_down_node: run.timeline.nodes.iter_values().any(|state| state.is_down),
            have_nodes_caught_up: run.have_nodes_caught_up(),
            is_settled: run.is_settled(),
            is_disturbed: self.failure_log.disturbed_from_slot.is_some(),
            has_advancing_sync: self.checker.recovery.has_advancing_sync(run)
                || self.checker.recovery.has_pending_state_recovery(run),
            has_pending_retrieval: run.find_retrieving_node().is_some(),
        }
    }

    pub fn get_findings(&self) -> Findings {
        let Checker { run, fault_model, availability, .. } = &self.checker;
        Findings {
            open_slot: run.timeline.next_batch_slot.0,
            open_slot_faults: String::new(),
            pending_rows: self.pending_rows.list_rows(run),
            promises: self.checker.get_promises(),
            fault_model_excesses: fault_model.excesses.clone(),
            lost_payload_count: availability.lost_slots.len() as u64,
            finality_stalls: self.stalls.slots.clone(),
            stalls: self.stalls.listed.clone(),
            unplanned_failures: self.failure_log.listed.clone(),
        }
    }

    pub fn is_wall_clock(&self) -> bool {
        self.failure_log.is_wall_clock
    }

    /// Returns whether the next batch needs an [`Entry::Failures`] even if it has no report.
    pub fn needs_crashed_nodes(&self) -> bool {
        self.failure_log.has_open_failure() || !self.checker.run.timeline.unobserved.is_empty()
    }

    /// Iterates over the blocks that were proposed for `slot` in the batches so far, with their builders.
    pub fn iter_proposals(&self, slot: Slot) -> impl Iterator<Item = (BlockRef, NodeId)> {
        self.activities.iter_proposals(slot)
    }

    pub fn find_proposed_builder(&self, slot: Slot) -> Option<NodeId> {
        self.iter_proposals(slot).next().map(|(_, builder)| builder)
    }

    /// Runs the checks that concern the end of the run, and makes the remaining rows final.
    pub fn finish(&mut self, report: EngineReport, format_version: u32) -> Summary {
        for (slot, verdict) in self.checker.finish(&report, &self.failure_log.list_pending_nodes()) {
            self.add_row(slot, verdict);
        }
        if report.is_complete {
            let unsaved_slots = self.checker.run.chain.final_slot.0 + 1..=self.checker.run.slot_count;
            unsaved_slots.for_each(|slot| self.add_row(Slot(slot), OutcomeVerdict::default()));
        }
        self.release_rows(true);
        let Outcomes { proven, noop, empty, unsaved } = self.statistics.slots.outcomes;
        // An interrupted run has no rows for the slots of its last stall. A slot is due to be saved in the next one.
        let last_overdue_slot = self.stalls.listed.last().map_or(0, |stall| stall.last_slot - 1);
        let elapsed_slot_count =
            (proven + noop + empty + unsaved).max(last_overdue_slot.min(self.checker.run.slot_count));
        self.statistics.finish();
        let Checker { run, fault_model, availability, recovery, .. } = &self.checker;
        let (config, statistics) = (&run.config, &self.statistics);
        let mut summary = Summary {
            format_version,
            complete: report.is_complete && run.chain.final_slot.0 >= run.slot_count && report.failures.is_empty(),
            failures: report.failures,
            slot_count: run.slot_count,
            validator_count: config.validator_count,
            builder_count: config.builder_count,
            stakes: config.stakes.as_ref().map(Stakes::to_json),
            voting_rule: config.voting_rule.name.clone(),
            slot_ms: to_milliseconds(config.timing.slot_duration),
            speedup: report.speedup.unwrap_or(get_automatic_speedup(to_milliseconds(config.timing.slot_duration))),
            prevote_deadline_ms: to_milliseconds(config.timing.prevote_deadline),
            observation_deadline_ms: to_milliseconds(config.timing.observation_deadline),
            payload_deadline_ms: config.timing.payload_deadline.map(to_milliseconds),
            promises: self.checker.get_final_promises(),
            fault_model_exceeded_in_slot: fault_model.excesses.first().map(|excess| excess.first_slot),
            fault_model_excesses: fault_model.excesses.clone(),
            lost_payload_count: availability.lost_slots.len() as u64,
            first_audit_only_payload_count: availability.unread_holdings_count,
            attacks: self.attacks.results.clone(),
            dropped_faults: report.dropped_faults,
            notes: Vec::new(),
            digest: statistics.digest,
            model_digest: Some(statistics.model_digest),
            wall_seconds: report.wall_seconds,
            cpu_seconds_per_slot: report.cpu_seconds_per_slot,
            timing_valid: statistics.is_timing_valid()
                && !(self.is_wall_clock() && self.failure_log.disturbed_from_slot.is_some()),
            host_overloaded_slots: statistics.iter_overloaded_slots().collect(),
            finality_stalls: self.stalls.slots.clone(),
            stalls: self.stalls.listed.clone(),
            queue_drop_count: statistics.queue_drop_count,
            proven_bytes_per_second: None,
            proposer_revenue: 0,
            false_acceptance_percent: None,
            false_acceptance_bound_percent: (statistics.slots.false_acceptances)
                .and(compute_false_acceptance_bound(config))
                .map(|bound| 100.0 * bound),
            tolerated_failure_count: count_tolerated_failures(config),
            transaction_latency_p50_ms: None,
            transaction_latency_p99_ms: None,
            time_to_save_ms: statistics.get_save_time_percentiles(SampleKind::Saved),
            clock: report.clock,
            schedule_mismatch_count: report.schedule_mismatch_count,
            regenerated_shards: report.regenerated_shards,
            mode: report.mode,
            segments: report.segments,
            wall_time_to_save_ms: statistics.get_save_time_percentiles(SampleKind::WallSaved),
            disturbed_from_slot: self.failure_log.disturbed_from_slot.map(|slot| slot.0),
            unplanned_failures: self.failure_log.listed.clone(),
            slots: statistics.slots.clone(),
            recovery_slots: recovery.get_recovery_times(run),
            modelled: report.modelled,
            engine_figures: report.figures,
            histograms: statistics.get_histograms(),
        };
        summary.derive_totals(elapsed_slot_count);
        summary
    }

    fn apply_batch(&mut self, batch: &SlotBatch) {
        let (reporters, arrivals) = (batch.group_reporters(), std::mem::take(&mut self.next_arrivals));
        self.checker.begin_batch(batch, &reporters);
        self.record_absences_at_start(batch.slot);
        self.pending_rows.lost_saves.begin_batch(&self.checker.run, &self.failure_log);

        let previous_saved_slot = self.checker.run.chain.saved_slot;
        self.checker.apply_actions(batch, &reporters);
        self.activities.add_batch(&self.checker.run, batch, &reporters);
        self.activities.add_arrivals(&arrivals);
        for slot in (previous_saved_slot.0 + 1..=self.checker.run.chain.saved_slot.0).map(Slot) {
            self.activities.slots.entry(slot).or_default().saved_in_slot = Some(batch.slot);
        }
        let paused =
            self.checker.run.timeline.conditions.paused.iter().chain(self.failure_log.iter_stopped_nodes()).collect();
        self.record_absences_at_end(batch.slot, &paused);
        self.stalls.update_stalls(&self.checker.run, &self.activities, batch, &reporters, &paused);
        self.pending_rows.add_late_saves(batch);
        self.pending_rows.lost_saves.end_batch(&self.checker.run, previous_saved_slot);
        self.statistics.add_batch(batch, &arrivals, &self.checker.run.chain);

        for (slot, kind) in self.failure_log.update_outages(&mut self.checker.run, self.pending_rows.get_first_slot()) {
            let activity = self.activities.slots.entry(slot).or_default();
            activity.failure_kinds.insert(kind);
            self.statistics.mark_slot(slot.0, activity.iter_histograms());
        }

        for (slot, verdict) in self.checker.finalize_slots() {
            self.add_row(slot, verdict);
        }
        self.release_rows(false);
    }

    fn record_absences_at_start(&mut self, slot: Slot) {
        let (run, nodes) = (&self.checker.run, &self.checker.run.timeline.nodes);
        let absent_candidates = list_candidates(run, slot, |node| nodes[node.as_usize()].is_absent(slot));
        let silent_candidates = list_candidates(run, slot + 1, |node| nodes[node.as_usize()].is_down);
        if let Some(activity) = self.activities.get_activity(slot) {
            activity.absent_candidates = absent_candidates;
        }
        if let Some(activity) = self.activities.get_activity(slot + 1) {
            activity.silent_candidates = silent_candidates;
        }
    }

    fn record_absences_at_end(&mut self, slot: Slot, paused: &Bitmap) {
        let (run, Some(activity)) = (&self.checker.run, self.activities.get_activity(slot)) else { return };
        let get_state = |node: NodeId| &run.timeline.nodes[node.as_usize()];
        activity.down_validator_count = run.timeline.count_validators(|_, state| state.is_down) as u32;
        let is_only_paused = |&node: &NodeId| run.config.is_validator(node) && !get_state(node).is_absent(slot);
        activity.paused_validators = run.timeline.conditions.paused.iter().filter(is_only_paused).collect();
        activity.absent_candidates.extend(list_candidates(run, slot, |node| get_state(node).is_down));
        activity.paused_candidates = list_candidates(run, slot, |node| paused.contains(node));
        activity.absent_validators =
            run.timeline.list_validators(|node, state| state.is_absent(slot) || paused.contains(node));
        if run.config.blocks_quorum(&activity.absent_validators)
            && let Some(next_activity) = self.activities.get_activity(slot + 1)
        {
            next_activity.follows_absent_quorum = true;
        }
    }

    fn add_row(&mut self, slot: Slot, verdict: OutcomeVerdict) {
        self.stalls.revise_batch_cause(&self.checker.run, &self.activities, slot);
        let (run, mut activity) = (&self.checker.run, self.activities.take_activity(slot));
        self.activities.clock_steps.prune_steps(run.config.get_slot_start(slot));
        if slot.0 > run.slot_count {
            return;
        }
        let saved = run.chain.get_slot(slot).filter(|_| slot <= run.chain.final_slot);
        let (record, terms) = (saved.map(|saved| saved.record.clone()), saved.and_then(|saved| saved.block));
        let (record, inactive_block) = (record.as_ref(), BlockActivity::default());
        let block_id = record.and_then(|record| record.block_id);
        let other_arrivals = activity.select_arrivals(record);
        activity.include_reported_payloads(&run.config, block_id);
        // The slot's label names the faults of any one of its proposed builders.
        if let Some(label) = activity.find_main_block(block_id).and_then(|block| block.fault_label.clone()) {
            activity.fault_label = label;
        }
        let block = activity.find_main_block(block_id).unwrap_or(&inactive_block);
        let backlog_bytes = self.statistics.transactions.as_ref().map(|queue| queue.get_backlog_bytes(slot));
        let clock_steps = &self.activities.clock_steps;
        let data = SlotData { run, slot, record, terms, activity: &activity, block, backlog_bytes, clock_steps };
        let (explanation, deliveries) =
            (explain_outcome(&data, verdict, &self.activities), Deliveries::new(&data, &self.attacks));
        let (row, missing_receivers) = (SlotRow::new(&data, &explanation, &deliveries), deliveries.missing_receivers);
        if let Some(entries) = &mut self.row_receivers {
            let items = activity.list_main_items(record);
            let groups = activity
                .arrivals
                .iter()
                .filter(|((_, item), _)| items.is_some_and(|items| items.contains(&Some(*item))));
            let receivers =
                groups.map(|(&(kind, item), group)| (ArrivalKey { slot, kind, item }, group.validators.clone()));
            entries.push(RowReceivers {
                slot,
                receivers: receivers.collect(),
                missing_receivers: missing_receivers.clone(),
            });
        }

        if row.is_marked() {
            self.attacks.discard_targets(slot);
        } else {
            let outcome = AttackOutcome {
                timely_count: explanation.timely_count,
                proof_on_time_count: block.proof_on_time_count,
                payload_on_time_count: block.payload_on_time_count,
                block_on_time_count: block.receivers.len(),
                vote_count: block.voters.len(),
                has_prevote_certificate: block.is_certified(),
                has_vote_certificate: row.vote_certificate_ms.is_some(),
                has_proven_bid: (self.activities.slots.get(&(slot + 1)))
                    .is_some_and(|next| next.bid_times.iter().any(|&(view, _)| view == View::Timely)),
                proposer: NodeId(row.proposer),
                proposed_block_count: activity.blocks.iter().filter(|block| block.proposal.is_some()).count(),
            };
            self.attacks.add_outcome(BlockRef { slot, id: block.id }, &outcome);
        }
        if self.statistics.slots.is_measured(&row) {
            self.statistics.remove_samples(other_arrivals.iter().map(|(index, histogram)| (*index, histogram)));
            self.statistics.add_missing_arrivals(slot, missing_receivers);
        }
        self.statistics.add_row(&row);
        self.pending_rows.add_row(row, &activity);
    }

    /// Moves the rows that no longer wait for saves to `rows`.
    fn release_rows(&mut self, has_ended: bool) {
        while let Some((row, missing_save_count)) = self.pending_rows.take_next_row(&self.checker.run, has_ended) {
            self.statistics.add_released_row(&row, missing_save_count);
            self.rows.push(row);
        }
    }
}

impl ArrivalHistory for Analysis {
    /// Returns `None` once the row of `key` is final.
    fn get_receivers(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        self.activities.get_receivers(key)
    }

    fn get_viewers_without_payload(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        self.activities.get_viewers_without_payload(key)
    }

    fn get_restart_slot(&self, node: NodeId) -> Slot {
        self.checker.run.timeline.nodes[node.as_usize()].restart_slot.unwrap_or_default()
    }
}

/// Returns the candidates for proposer of `slot` that satisfy `is_listed`.
fn list_candidates(run: &RunHistory, slot: Slot, is_listed: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    run.config.iter_proposer_candidates(slot).filter(|&node| is_listed(node)).collect()
}
