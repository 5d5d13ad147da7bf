//! Checks the five promises from the entries of a recording, and derives the rows.
//!
//! It reads no disk and shares no decision logic with the nodes: thresholds, records and deadlines are derived here
//! again. Memory is one record for each saved slot, and the activity of the slots whose rows are not final.

mod activity;
mod availability;
mod byzantine;
mod certified;
mod chain;
mod custody;
mod delays;
mod failures;
mod fault_model;
mod findings;
mod late_audits;
mod nodes;
mod pauses;
mod pending_rows;
mod reasons;
mod recovery;
mod retrievals;
mod rollbacks;
mod rows;
mod signing;
mod stalls;
mod state;
mod validity;

use crate::{
    EngineReport, FORMAT_VERSION, ModelExcess, Outcomes, PromiseStatus, Promises, SlotRow, Summary,
    arrivals::Arrivals,
    attacks::AttackTally,
    histogram::to_milliseconds,
    recording::{Action, Entry, FastClocks, Frame, SampleKind, SlotConditions},
    statistics::{Statistics, compute_percentiles},
};
use activity::SlotActivity;
use byzantine::ByzantineFaults;
use certified::UnreportedSignatures;
pub(crate) use chain::Chain;
use custody::Custody;
pub(crate) use custody::DiskLoss;
use failures::Failures;
pub use findings::Findings;
use late_audits::LateAudits;
use nodes::NodeState;
use pauses::Pauses;
use pending_rows::PendingRow;
use recovery::RecoveryCounts;
pub(crate) use retrievals::MAX_RETRIEVAL_SLOTS;
use retrievals::Retrievals;
use rollbacks::ClockEffects;
use slotsim_spec::ProposerRules;
use slotsim_types::{Backend, Bitmap, BlockRef, Config, NodeId, Slot};
use stalls::Stalls;
use std::{collections::BTreeMap, sync::Arc};

/// A row is final, but for its times to save, this many slots after the one in which it was saved, so that it
/// includes late arrivals.
const ROW_DELAY_SLOTS: u64 = 3;

/// How far the checked part of a run has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The highest slot that an honest node has saved.
    pub saved_slot: Slot,
    /// Of the rows written so far, which trail `saved_slot` by a few slots.
    pub outcomes: Outcomes,
    pub has_violation: bool,
    pub has_down_node: bool,
    /// Every honest node that is up has saved the run's last slot and has finished recovering, so the run may end.
    pub is_settled: bool,
}

pub(crate) struct Checker {
    pub config: Arc<Config>,
    backend: Arc<dyn Backend>,
    slot_count: u64,
    /// Q = ceil(2N/3).
    quorum: usize,
    /// W = ceil(N/3).
    pub witness_threshold: usize,
    /// The slot of the latest frame.
    current_slot: Slot,
    pub next_frame_slot: Slot,
    /// The highest slot that an honest node reported as saved.
    pub saved_slot: Slot,
    /// The highest slot in which one block had Q votes, counting one for every Byzantine validator.
    quorum_vote_slot: Slot,
    /// Every row up to this slot is final.
    final_slot: Slot,
    nodes: Vec<NodeState>,
    /// Validators that are Byzantine during the latest frame.
    pub byzantine: Bitmap,
    byzantine_faults: ByzantineFaults,
    /// Nodes whose events may be missing, because their host stopped answering.
    unobserved: Bitmap,
    /// The preceding entry, if it is an [`Entry::UnreadDisks`].
    unread_disks: BTreeMap<Slot, Bitmap>,
    /// Nodes that have a fault that offsets their clock by more than half a slot.
    clock_offset: Bitmap,
    /// The last slot in which a fault could keep running nodes from responding to each other in time.
    impaired_slot: Option<Slot>,
    /// For each node, the last slot in which `slow-disk` can keep an fsync of its current process pending.
    fsync_end_slots: BTreeMap<NodeId, Slot>,
    /// The [`Entry::FsyncEndSlots`] of the next frame.
    next_fsync_end_slots: BTreeMap<Slot, Bitmap>,
    /// The last slot in which the full queue of a modelled link dropped any message.
    queue_drop_slot: Option<Slot>,
    retrievals: Retrievals,
    /// For the blocks whose rows are not final, the validators that were timely only on a clock that was behind.
    late_views: BTreeMap<BlockRef, Bitmap>,
    /// Those of the latest frame, and those of the next one.
    conditions: SlotConditions,
    next_conditions: SlotConditions,
    /// Those of the latest frame, and those of the next one; `None` if the recording lacks them.
    fast_clocks: Option<FastClocks>,
    next_fast_clocks: Option<FastClocks>,
    next_arrivals: Arrivals,
    next_offset_arrivals: crate::arrivals::OffsetArrivals,
    /// In the order of their first slots.
    excesses: Vec<ModelExcess>,
    pub custody: Custody,
    /// The highest slot whose payload has an audit in the recording.
    pub audited_slot: Slot,
    late_audits: LateAudits,
    failures: Failures,
    pauses: Pauses,
    clock_effects: ClockEffects,
    unreported_signatures: UnreportedSignatures,
    stalls: Stalls,
    attacks: AttackTally,
    pub chain: Chain,
    activities: BTreeMap<Slot, SlotActivity>,
    recovery_counts: RecoveryCounts,
    statistics: Statistics,
    pub promises: Promises,
    pending_rows: BTreeMap<Slot, PendingRow>,
    /// Final rows that the caller has not taken yet.
    pub rows: Vec<SlotRow>,
}

impl Checker {
    pub fn new(config: Arc<Config>, backend: Arc<dyn Backend>, slot_count: u64) -> Checker {
        let validator_count = config.validator_count as usize;
        let mut promises = Promises::default();
        promises.agreement.add_examined("node_records", 0);
        promises.validity.add_examined("proofs", 0);
        promises.availability.add_examined("rebuilt_payloads", 0);
        promises.order.add_examined("node_records", 0);
        promises.recovery.add_examined("restarts", 0);
        Checker {
            slot_count,
            quorum: validator_count - validator_count / 3,
            witness_threshold: validator_count.div_ceil(3),
            current_slot: Slot::GENESIS,
            next_frame_slot: Slot::GENESIS,
            saved_slot: Slot::GENESIS,
            quorum_vote_slot: Slot::GENESIS,
            final_slot: Slot::GENESIS,
            nodes: vec![NodeState::default(); config.get_node_count()],
            byzantine: Bitmap::default(),
            byzantine_faults: ByzantineFaults::default(),
            unobserved: Bitmap::default(),
            unread_disks: BTreeMap::new(),
            clock_offset: Bitmap::default(),
            impaired_slot: None,
            fsync_end_slots: BTreeMap::new(),
            next_fsync_end_slots: BTreeMap::new(),
            queue_drop_slot: None,
            retrievals: Retrievals::default(),
            late_views: BTreeMap::new(),
            conditions: SlotConditions::default(),
            next_conditions: SlotConditions::default(),
            fast_clocks: None,
            next_fast_clocks: None,
            next_arrivals: Arrivals::default(),
            next_offset_arrivals: Default::default(),
            excesses: Vec::new(),
            custody: Custody::default(),
            audited_slot: Slot::GENESIS,
            late_audits: LateAudits::default(),
            failures: Failures::default(),
            pauses: Pauses::default(),
            clock_effects: ClockEffects::default(),
            unreported_signatures: UnreportedSignatures::default(),
            stalls: Stalls::default(),
            attacks: AttackTally::default(),
            chain: Chain::new(&config, backend.get_genesis_root()),
            activities: BTreeMap::new(),
            recovery_counts: RecoveryCounts::default(),
            statistics: Statistics::new(&config, slot_count),
            promises,
            pending_rows: BTreeMap::new(),
            rows: Vec::new(),
            config,
            backend,
        }
    }

    pub fn apply_entry(&mut self, entry: &Entry) {
        match entry {
            Entry::Frame(frame) => self.apply_frame(frame),
            Entry::Chain { node, blocks, certificate } => self.extend_chain(*node, blocks, certificate),
            Entry::Failures(failures) => self.failures.prepare_frame(failures),
            Entry::FsyncEndSlots(end_slots) => self.next_fsync_end_slots.clone_from(end_slots),
            Entry::QuorumSides(sides) => self.failures.next_quorum_sides = Some(sides.clone()),
            Entry::ShardWrites(writes) => {
                self.apply_shard_writes(writes);
                self.update_client_presence(writes);
            }
            Entry::Payload(audit) => {
                self.audited_slot = self.audited_slot.max(audit.slot);
                self.postpone_late_audit(audit);
                self.count_requestable_payload();
                if let Some(activity) = self.get_activity(audit.slot) {
                    activity.audit = Some(audit.clone());
                }
            }
            Entry::Holdings(holdings) => {
                holdings.iter().for_each(|(slot, holders)| self.check_final_holders(*slot, holders))
            }
            Entry::Retrieval(audit) => self.check_failed_retrieval(audit),
            Entry::Custody(audit) => self.apply_custody_audit(audit),
            Entry::Conditions(conditions) => self.next_conditions = (**conditions).clone(),
            Entry::Economics(economics) => {
                if let Some(activity) = self.get_activity(economics.slot) {
                    activity.economics = Some(economics.clone());
                }
            }
            Entry::BlockFaults(labels) => {
                for (block, label) in labels {
                    if let Some(block) = self.get_block_activity(*block) {
                        block.fault_label = Some(label.clone());
                    }
                }
            }
            Entry::AttackTargets(targets) => self.attacks.add_targets(targets),
            Entry::CandidateOffsets(offsets) => {
                for &(slot, candidate, offset) in offsets {
                    if let Some(activity) = self.get_activity(slot) {
                        activity.candidate_offsets.entry(candidate).or_insert(offset);
                    }
                }
            }
            Entry::OffsetArrivals(arrivals) => self.next_offset_arrivals = arrivals.clone(),
            Entry::FastClocks(clocks) => self.next_fast_clocks = Some(clocks.clone()),
            Entry::Arrivals(arrivals) => self.next_arrivals = arrivals.clone(),
            Entry::State(audit) => self.check_state_audit(audit, "at the end of the run"),
            Entry::UnreadState(unread) => self.add_unread_state(unread),
            Entry::MaxClockOffsets(offsets) => {
                if let Some(activity) = self.get_activity(self.next_frame_slot) {
                    activity.max_clock_offsets = crate::clocks::flatten_offsets(offsets);
                }
            }
            Entry::SparseMaxClockOffsets(offsets) => {
                if let Some(activity) = self.get_activity(self.next_frame_slot) {
                    activity.max_clock_offsets.clone_from(offsets);
                }
            }
            Entry::FullyPausedNodes(nodes) => {
                if let Some(activity) = self.get_activity(self.next_frame_slot) {
                    activity.fully_paused_nodes.clone_from(nodes);
                }
            }
            Entry::UnreadDisks(disks) => return self.unread_disks.clone_from(disks),
            Entry::WallClock => self.failures.is_wall_clock = true,
            Entry::End(_) | Entry::Seal(_) => {}
        }
        self.unread_disks.clear();
    }

    pub fn get_progress(&self) -> Progress {
        let last_slot = Slot(self.slot_count);
        let mut nodes = self.iter_honest_nodes().filter(|(_, state)| !state.is_down);
        Progress {
            saved_slot: self.saved_slot,
            outcomes: self.statistics.slots.outcomes,
            has_violation: self.promises.iter().any(|(_, promise)| promise.status == PromiseStatus::Violated),
            has_down_node: self.nodes.iter().any(|state| state.is_down),
            is_settled: self.saved_slot >= last_slot
                && nodes.all(|(_, state)| {
                    state.saved_slot >= last_slot && !state.is_recovering && !(state.is_catching_up && state.is_lagging)
                }),
        }
    }

    /// Makes the remaining rows final and runs the checks that concern the end of the run.
    pub fn finish(&mut self, report: EngineReport) -> Summary {
        self.check_unaudited_retrievals();
        self.check_pending_conflicts();
        self.finalize_rows(Slot(u64::MAX));
        self.finish_late_audits(report.is_complete);
        self.check_unverified_reports(report.is_complete);
        if report.is_complete {
            self.check_final_records();
            self.check_unobserved_nodes();
            self.check_final_holdings_count();
            if report.clock.is_some() {
                self.check_client_answers();
            }
            self.add_unsaved_rows();
        }
        self.release_rows(true);
        let complete = report.is_complete && self.final_slot.0 >= self.slot_count;
        if !complete {
            let cause = if report.is_complete { "the slot was not saved" } else { "the run was interrupted" };
            let Promises { agreement, validity, availability, order, recovery } = &mut self.promises;
            for promise in [agreement, validity, availability, order, recovery] {
                promise.add_missing_data(self.final_slot + 1, cause.into());
            }
        }
        self.statistics.finish();
        self.promises.update_exercised();
        let (config, statistics) = (&self.config, &self.statistics);
        let histograms = statistics.get_histograms();
        Summary {
            format_version: FORMAT_VERSION,
            complete: complete && report.failures.is_empty(),
            failures: report.failures,
            slot_count: self.slot_count,
            validator_count: config.validator_count,
            builder_count: config.builder_count,
            voting_rule: config.voting_rule.name.clone(),
            slot_ms: to_milliseconds(config.timing.slot_duration),
            prevote_deadline_ms: to_milliseconds(config.timing.prevote_deadline),
            observation_deadline_ms: to_milliseconds(config.timing.observation_deadline),
            promises: self.promises.clone(),
            fault_model_exceeded_in_slot: self.excesses.first().map(|excess| excess.first_slot),
            fault_model_excesses: self.excesses.clone(),
            lost_payload_count: self.custody.lost_slots.len() as u64,
            attacks: self.attacks.results.clone(),
            dropped_faults: report.dropped_faults,
            notes: Vec::new(),
            digest: statistics.digest,
            model_digest: Some(statistics.model_digest),
            wall_seconds: report.wall_seconds,
            cpu_seconds_per_slot: report.cpu_seconds_per_slot,
            timing_valid: statistics.is_timing_valid()
                && !(self.is_wall_clock() && self.failures.disturbed_from_slot.is_some()),
            host_overloaded_slots: statistics.iter_overloaded_slots().collect(),
            finality_stalls: self.stalls.slots.clone(),
            stalls: self.stalls.listed.clone(),
            queue_drop_count: statistics.queue_drop_count,
            time_to_save_ms: compute_percentiles(histograms.time_to_save_ms.iter().copied()),
            clock: report.clock,
            wall_time_to_save_ms: compute_percentiles(statistics.iter_bins(SampleKind::WallSaved)),
            disturbed_from_slot: self.failures.disturbed_from_slot.map(|slot| slot.0),
            unplanned_failures: self.failures.listed.clone(),
            slots: statistics.slots.clone(),
            recovery_slots: self.get_recovery_times(),
            modelled: report.modelled,
            engine_figures: report.figures,
            histograms,
        }
    }

    fn apply_frame(&mut self, frame: &Frame) {
        self.check_unaudited_retrievals();
        if frame.slot != self.next_frame_slot {
            let message = format!("the evidence continues with slot {}", frame.slot);
            self.promises.agreement.add_missing_data(self.next_frame_slot, message);
        }
        (self.current_slot, self.next_frame_slot) = (frame.slot, frame.slot + 1);
        self.conditions = std::mem::take(&mut self.next_conditions);
        self.record_slow_clocks();
        self.update_byzantine_validators(frame);
        self.fast_clocks = self.next_fast_clocks.take();
        self.clock_offset.union_with(&frame.faults.clock_offset);
        self.record_states_before_failures();
        let delayed_nodes = self.list_delayed_failing_nodes();
        let mut absent_candidates =
            self.list_candidates(frame.slot, |node| self.is_node_down(node) || self.is_node_recovering(node));
        let silent_candidates = self.list_candidates(frame.slot + 1, |node| self.is_node_down(node));
        if let Some(activity) = self.get_activity(frame.slot + 1) {
            activity.silent_candidates = silent_candidates;
        }

        // Votes come first, because the records of this frame may rest on them.
        let reporters = self.group_reporters(frame);
        for (action, nodes) in frame.actions.iter().zip(&reporters) {
            if matches!(action, Action::Unobserved | Action::DiskUnreadable) {
                self.unobserved.union_with(nodes);
            }
        }
        // A power loss can erase every report of a quorum's votes. Their certificate is verified in any case.
        if self.unobserved.iter().filter(|&node| self.config.is_validator(node)).count() >= self.quorum {
            self.quorum_vote_slot = self.quorum_vote_slot.max(frame.slot);
        }
        let arrivals = std::mem::take(&mut self.next_arrivals);
        self.add_activity(frame, &reporters);
        self.add_arrivals(&arrivals);
        self.clock_effects.add_frame(frame);
        self.apply_histories(frame);
        self.check_certified_statements(frame, &reporters);
        for (action, nodes) in frame.actions.iter().zip(&reporters) {
            let Some(node) = nodes.iter().find(|&node| !self.byzantine.contains(node)) else { continue };
            match action {
                Action::Saved(record) => self.check_report(node, record, self.count_honest(nodes)),
                Action::Started { saved_slot, .. } => self.raise_saved_slot(node, *saved_slot),
                _ => {}
            }
        }
        self.update_recovery();
        self.check_fault_model();

        let down_validator_count = self.count_validators(|node, _| self.is_node_down(node)) as u32;
        absent_candidates.extend(self.list_candidates(frame.slot, |node| self.is_node_down(node)));
        let paused: Bitmap = self.conditions.paused.iter().chain(self.failures.iter_stopped_nodes()).collect();
        let absent_validators =
            self.list_validators(|node, state| state.is_absent(frame.slot) || paused.contains(node));
        let paused_candidates =
            self.config.iter_proposer_candidates(frame.slot).filter(|&node| paused.contains(node)).collect();
        if let Some(activity) = self.get_activity(frame.slot) {
            (activity.paused_candidates, activity.absent_validators) = (paused_candidates, absent_validators);
            activity.absent_candidates = absent_candidates;
            activity.down_validator_count = down_validator_count;
        }
        self.record_impairments(frame);
        self.check_retrievals(frame);
        self.update_stalls(frame, &paused);
        self.add_late_saves(frame);
        self.statistics.add_frame(frame, &arrivals);
        self.update_failures(frame);
        self.update_pause_start_slots();
        self.record_lost_saves(delayed_nodes);
        self.record_restarted_validators();
        self.finalize_rows(frame.slot - ROW_DELAY_SLOTS);
        self.check_late_audits();
        self.release_rows(false);
    }

    /// Returns the candidates for proposer of `slot` that satisfy `is_listed`.
    fn list_candidates(&self, slot: Slot, is_listed: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.config.iter_proposer_candidates(slot).filter(|&node| is_listed(node)).collect()
    }

    /// Returns the nodes that performed each of the frame's actions.
    fn group_reporters(&self, frame: &Frame) -> Vec<Bitmap> {
        let mut reporters = vec![Bitmap::default(); frame.actions.len()];
        for history in &frame.histories {
            history.action_indices.iter().for_each(|&index| reporters[index as usize].union_with(&history.nodes));
        }
        reporters
    }

    fn count_honest(&self, nodes: &Bitmap) -> usize {
        nodes.len() - nodes.count_common(&self.byzantine)
    }

    fn count_validators(&self, is_counted: impl Fn(NodeId, &NodeState) -> bool) -> usize {
        self.config.iter_validators().zip(&self.nodes).filter(|&(node, state)| is_counted(node, state)).count()
    }

    fn list_validators(&self, is_listed: impl Fn(NodeId, &NodeState) -> bool) -> Bitmap {
        let validators = self.config.iter_validators().zip(&self.nodes);
        validators.filter(|&(node, state)| is_listed(node, state)).map(|(node, _)| node).collect()
    }

    fn iter_honest_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeState)> {
        (0..).map(NodeId).zip(&self.nodes).filter(|&(node, _)| !self.byzantine.contains(node))
    }
}

/// Names a node as scenarios do.
fn describe_node(config: &Config, node: NodeId) -> String {
    match node.0.checked_sub(config.validator_count) {
        Some(builder) => format!("builder {builder}"),
        None => format!("validator {node}"),
    }
}
