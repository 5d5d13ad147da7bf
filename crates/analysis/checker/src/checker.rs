//! Passes each entry to the timeline, the chain and the checkers that need it.

use crate::{
    agreement::AgreementChecker,
    availability::{AvailabilityChecker, AvailabilityOutput, describe_missing_shards},
    fault_model::FaultModel,
    occasion::Occasion,
    order::OrderChecker,
    recovery::RecoveryChecker,
    run_history::RunHistory,
    validity::{OutcomeVerdict, ValidityChecker},
    verdict::{PromiseResult, PromiseStatus, Promises},
    violation::ViolationKind,
};
use slotsim_recording::{Action, CustodyAudit, EngineReport, Entry, PayloadAudit, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Backend, Bitmap, Block, Config, NodeId, Outcome, Record, Slot};
use std::{collections::VecDeque, sync::Arc};

/// A slot is final this many slots after the one in which it was saved, so that its verdict and its row include late reports.
const FINALIZATION_DELAY_SLOTS: u64 = 3;

/// Bounds the search for a node whose result another can share.
const MAX_COMPARED_NODE_COUNT: usize = 8;

/// Checks the five promises on the entries of a recording.
///
/// For an [`Entry::Batch`], call [`Self::begin_batch`], [`Self::apply_actions`] and [`Self::finalize_slots`]. The metrics read
/// [`Self::run`] between these calls. Pass any other entry to [`Self::apply_entry`], and end with [`Self::finish`].
#[derive(Saveable)]
pub struct Checker {
    pub run: RunHistory,
    pub fault_model: FaultModel,
    pub agreement: AgreementChecker,
    pub validity: ValidityChecker,
    pub availability: AvailabilityChecker,
    pub order: OrderChecker,
    pub recovery: RecoveryChecker,
    /// For each saved slot that is not final, in order, the slot during which an honest node first saved it.
    saved_in_slots: VecDeque<Slot>,
}

impl Checker {
    pub fn new(config: Arc<Config>, backend: Arc<dyn Backend>, slot_count: u64) -> Checker {
        Checker {
            fault_model: FaultModel::default(),
            agreement: AgreementChecker::new(config.get_node_count()),
            validity: ValidityChecker::new(),
            availability: AvailabilityChecker::new(),
            order: OrderChecker::new(config.get_node_count()),
            recovery: RecoveryChecker::new(),
            saved_in_slots: VecDeque::new(),
            run: RunHistory::new(config, backend, slot_count),
        }
    }

    pub fn get_promises(&self) -> Promises {
        let [agreement, validity, availability, order, recovery] = self.list_results().map(Clone::clone);
        Promises { agreement, validity, availability, order, recovery }
    }

    /// Like [`Self::get_promises`], and also says which promises the run has exercised.
    pub fn get_final_promises(&self) -> Promises {
        let mut promises = self.get_promises();
        promises.update_exercised();
        promises
    }

    pub fn has_violation(&self) -> bool {
        self.list_results().iter().any(|result| result.status == PromiseStatus::Violated)
    }

    fn list_results(&self) -> [&PromiseResult; 5] {
        let Checker { agreement, validity, availability, order, recovery, .. } = self;
        [&agreement.result, &validity.result, &availability.result, &order.result, &recovery.result]
    }

    pub(crate) fn list_results_mut(&mut self) -> [&mut PromiseResult; 5] {
        let Checker { agreement, validity, availability, order, recovery, .. } = self;
        [&mut agreement.result, &mut validity.result, &mut availability.result, &mut order.result, &mut recovery.result]
    }

    /// Applies an entry other than [`Entry::Batch`].
    pub fn apply_entry(&mut self, entry: &Entry) {
        let Checker { run, validity, availability, recovery, .. } = self;
        match entry {
            Entry::Chain { node, blocks, certificate } => self.extend_chain(*node, blocks, certificate),
            Entry::ShardWrites(writes) => availability.add_shard_writes(run, writes),
            Entry::Payload(audit) => {
                availability.add_payload_audit(run, audit);
                validity.add_payload_audit(run, audit);
            }
            Entry::Holdings(holdings) => {
                holdings.iter().for_each(|(slot, holders)| availability.check_final_holders(run, *slot, holders));
                self.apply_availability_outputs();
            }
            Entry::Retrieval(audit) => availability.check_failed_retrieval(run, audit),
            Entry::DownlinkCapacity(byte_count) => availability.set_downlink_capacity(*byte_count),
            Entry::DownlinkExcess(excess) => availability.set_downlink_excess(*excess),
            Entry::Custody(audit) => self.apply_custody_audit(audit),
            Entry::State(audit) => recovery.check_state_audit(run, audit, Occasion::End),
            Entry::UnreadState(unread) => recovery.add_unread_state(run, unread),
            Entry::UnreadDisks(disks) => return availability.unread_disks.clone_from(disks),
            Entry::ChangedFile(name) => {
                self.agreement.result.add_missing_data(Slot::GENESIS, format!("{name} was changed during the run"))
            }
            Entry::MissingAudit { slot, message } => availability.result.add_missing_data(*slot, message.clone()),
            Entry::MissingShards { slot, validators } => {
                let message = describe_missing_shards(validators);
                availability.result.add_violation(ViolationKind::ShardNotStored, *slot, message)
            }
            Entry::UnreadHoldings(count) => availability.unread_holdings_count += count,
            _ => run.timeline.prepare_batch(entry),
        }
        self.availability.unread_disks.clear();
    }

    /// Takes the faults, the votes and the views of `batch`. The nodes keep their states from before its actions.
    /// `reporters` is [`SlotBatch::group_reporters`].
    pub fn begin_batch(&mut self, batch: &SlotBatch, reporters: &[Bitmap]) {
        let run = &mut self.run;
        self.availability.check_unaudited_retrievals(run);
        if batch.slot != run.timeline.next_batch_slot {
            let message = format!("the recording continues with slot {}", batch.slot);
            self.agreement.result.add_missing_data(run.timeline.next_batch_slot, message);
        }
        run.timeline.begin_batch(batch, reporters, run.chain.saved_slot);
        self.agreement.begin_batch(run, batch, reporters);
        self.validity.add_batch(run, batch, reporters);
        self.order.begin_batch(run, batch);
        self.recovery.begin_batch(run);
        self.fault_model.slow_clocks = self.validity.list_slow_clock_viewers(run, run.chain.saved_slot);
        self.fault_model.slow_clocks.union_with(&run.timeline.conditions.slow_clocks);
    }

    pub fn apply_actions(&mut self, batch: &SlotBatch, reporters: &[Bitmap]) {
        self.apply_histories(batch);
        self.agreement.check_certified_statements(&self.run, batch, reporters);
        for (action, nodes) in batch.actions.iter().zip(reporters) {
            let Some(node) = nodes.iter().find(|&node| !self.run.timeline.byzantine.contains(node)) else { continue };
            match action {
                Action::Saved(record) => {
                    self.agreement.result.add_examined("node_records", self.run.timeline.count_honest(nodes) as u64);
                    self.raise_saved_slot(node, record.slot);
                    self.compare_record(node, record);
                }
                Action::Started { saved_slot, .. } => self.raise_saved_slot(node, *saved_slot),
                Action::ChainRestored(tip) => {
                    let honest_nodes = nodes.subtract(&self.run.timeline.byzantine.validators);
                    self.run.chain.unverified_tips.extend(honest_nodes.iter().map(|node| (node, *tip)));
                }
                _ => {}
            }
        }
        self.compare_restored_tips();
        let run = &mut self.run;
        for restart_slot in run.timeline.end_catch_ups(run.chain.saved_slot) {
            self.recovery.add_caught_up_node(run, restart_slot);
        }
        self.recovery.update_syncs(run);
        self.fault_model.check_current_faults(run);
        self.availability.check_retrievals(run, batch);
    }

    /// Returns the slots that become final with the current batch, in order.
    pub fn finalize_slots(&mut self) -> Vec<(Slot, OutcomeVerdict)> {
        self.run.timeline.apply_unplanned_failures();
        let verdicts = self.finalize_slots_up_to(self.run.timeline.current_slot - FINALIZATION_DELAY_SLOTS);
        self.availability.check_late_audits(&self.run);
        self.apply_availability_outputs();
        self.availability.unread_disks.clear();
        verdicts
    }

    /// Runs the checks that concern the end of the run, and returns the remaining saved slots. `failed_nodes` are those
    /// that have yet to recover from an unplanned failure.
    pub fn finish(&mut self, report: &EngineReport, failed_nodes: &Bitmap) -> Vec<(Slot, OutcomeVerdict)> {
        self.availability.check_unaudited_retrievals(&self.run);
        let verdicts = self.finalize_slots_up_to(Slot(u64::MAX));
        self.availability.finish(&self.run, report);
        self.apply_availability_outputs();
        self.agreement.finish(&self.run, report.is_complete, failed_nodes);
        if report.is_complete {
            self.recovery.check_restarted_nodes(&self.run);
        }
        let final_slot = self.run.chain.final_slot;
        if !report.is_complete || final_slot.0 < self.run.slot_count {
            let cause = if report.is_complete { "the slot was not saved" } else { "the run was interrupted" };
            for result in self.list_results_mut() {
                result.add_missing_data(final_slot + 1, cause.into());
            }
        }
        verdicts
    }

    /// Checks an audit that was made after the run, which ended with the shards of `final_holders`.
    pub(crate) fn check_repeated_audit(&mut self, audit: &PayloadAudit, final_holders: Option<&Bitmap>) {
        let run = &self.run;
        let Some(saved) = run.chain.get_slot(audit.slot).filter(|_| run.is_retained(audit.slot)) else { return };
        self.availability.check_repeated_audit(run, audit, final_holders);
        if let Some(root) = audit.post_state {
            self.validity.check_post_state(audit.slot, root, saved.record.post_state);
        }
        self.apply_availability_outputs();
    }

    /// No node's actions depend on those of another node in the same batch. Nodes with equal states and histories therefore get equal
    /// states, and only the first of them is checked unless its result concerns it alone.
    fn apply_histories(&mut self, batch: &SlotBatch) {
        let has_equivocation = batch.faults.iter_kinds().any(|kind| matches!(kind, "equivocate" | "fork"));
        // The latest nodes that were checked, each with its earlier states and its history if those decide its result.
        let mut checked_nodes = VecDeque::new();
        for (history_index, history) in batch.histories.iter().enumerate() {
            for node in history.nodes.iter() {
                let (index, role) = (node.as_usize(), self.run.timeline.get_role(node, has_equivocation));
                let (states, signing_histories) = (&mut self.run.timeline.nodes, &mut self.agreement.signing_histories);
                let key =
                    Some((history_index, states.get_value_id(index), signing_histories.get_value_id(index), role));
                if let Some(&(source_index, _)) = checked_nodes.iter().find(|(_, known_key)| *known_key == key) {
                    states.share_value(index, source_index);
                    signing_histories.share_value(index, source_index);
                    continue;
                }
                let mut is_specific = false;
                for action in history.action_indices.iter().map(|&index| &batch.actions[index as usize]) {
                    is_specific |= self.agreement.check_action(&self.run, node, role, action);
                    is_specific |= self.order.check_action(&self.run, node, role, action);
                    is_specific |= self.recovery.check_action(&self.run, node, role, action);
                    self.run.timeline.apply_action(node, role, action);
                }
                let source_indices = checked_nodes.iter().map(|&(source_index, _)| source_index);
                self.run.timeline.nodes.share_equal_value(index, source_indices.clone());
                self.agreement.signing_histories.share_equal_value(index, source_indices);
                checked_nodes.truncate(MAX_COMPARED_NODE_COUNT - 1);
                checked_nodes.push_front((index, key.filter(|_| !is_specific)));
            }
        }
        self.run.timeline.end_actions(batch);
    }

    /// Appends `blocks`, from the disk of `node`, if they extend the tip and `certificate` commits the last.
    fn extend_chain(&mut self, node: NodeId, blocks: &[Arc<Block>], certificate: &Aggregate) {
        let run = &mut self.run;
        let Some(last_block) = self.order.check_block_links(run, node, blocks) else { return };
        if !self.agreement.check_vote_certificate(run, node, last_block, certificate) {
            return;
        }
        self.order.result.add_examined("block_links", blocks.len() as u64);
        for block in blocks {
            self.agreement.check_block(run, block);
            self.validity.check_block(run, block);
            run.chain.append_block(&run.config, &*run.backend, block);
        }
        for (node, record) in run.chain.take_verifiable_reports() {
            self.compare_record(node, &record);
        }
        self.compare_restored_tips();
    }

    /// A block's id covers its ancestors, so the tip decides whether all restored records are the chain's.
    fn compare_restored_tips(&mut self) {
        for (node, tip, is_committed) in self.run.chain.take_verifiable_tips() {
            self.agreement.result.add_examined("restored_chains", 1);
            if !is_committed {
                let message = format!("after a restart, {}", self.run.describe_foreign_tip(node, tip));
                for result in [&mut self.agreement.result, &mut self.recovery.result] {
                    result.add_violation(ViolationKind::ConflictingChain, tip.slot, message.clone());
                }
            }
        }
    }

    fn compare_record(&mut self, node: NodeId, record: &Record) {
        if let Some(conflict) = self.run.chain.find_conflict(node, record) {
            self.agreement.check_record_conflict(&self.run, &conflict);
            self.order.check_record_conflict(&self.run, &conflict);
            self.recovery.check_record_conflict(&self.run, &conflict);
        }
    }

    /// Notes that the honest `node` has saved `slot`.
    fn raise_saved_slot(&mut self, node: NodeId, slot: Slot) {
        let run = &mut self.run;
        if slot <= run.chain.saved_slot {
            return;
        }
        self.agreement.check_first_save(run, node, slot);
        while run.chain.saved_slot < slot.min(self.agreement.quorum_vote_slot.max(run.timeline.current_slot)) {
            run.chain.saved_slot = run.chain.saved_slot + 1;
            self.validity.record_save(run, run.chain.saved_slot);
            self.saved_in_slots.push_back(run.timeline.current_slot);
        }
    }

    fn apply_custody_audit(&mut self, audit: &CustodyAudit) {
        let run = &mut self.run;
        if !audit.unrepaired.subtract(&run.timeline.unrepaired).is_empty() {
            run.timeline.unrepaired.union_with(&audit.unrepaired);
            self.fault_model.check_current_faults(run);
        }
        run.timeline.unrepaired.clone_from(&audit.unrepaired);
        self.availability.check_custody_audit(run, audit);
        self.apply_availability_outputs();
    }

    /// Makes the verified slots final that both began and were saved during `last_slot` or before.
    fn finalize_slots_up_to(&mut self, last_slot: Slot) -> Vec<(Slot, OutcomeVerdict)> {
        let mut verdicts = Vec::new();
        while self.saved_in_slots.front().is_some_and(|&saved_in_slot| saved_in_slot <= last_slot)
            && let Some(record) = self.run.chain.get_slot(self.run.chain.final_slot + 1).map(|it| it.record.clone())
            // Clocks that are ahead can save a slot before its batch, which has its fault label and its traffic.
            && (record.slot <= last_slot || record.slot.0 > self.run.slot_count)
        {
            self.saved_in_slots.pop_front();
            self.run.chain.final_slot = record.slot;
            self.agreement.finalize_slot(record.slot);
            if record.outcome == Outcome::Proven {
                self.availability.finalize_proven_slot(&self.run, record.slot);
                self.apply_availability_outputs();
            }
            verdicts.push((record.slot, self.validity.finalize_slot(&self.run, &record)));
        }
        verdicts
    }

    fn apply_availability_outputs(&mut self) {
        for output in self.availability.outputs.drain(..) {
            match output {
                AvailabilityOutput::UnavailableAtSave { slot, holder_count } => {
                    self.validity.add_unavailable_payload(slot, holder_count)
                }
                AvailabilityOutput::DisksWithoutShard(lost_disks) if self.fault_model.excesses.is_empty() => {
                    self.fault_model.check_faulty_validators(&self.run, &lost_disks, &Bitmap::default())
                }
                AvailabilityOutput::DisksWithoutShard(_) => {}
                AvailabilityOutput::FaultyWithoutShard { lost_disks, former_byzantine } => {
                    self.fault_model.check_lost_payload(&self.run, &lost_disks, &former_byzantine)
                }
            }
        }
    }
}
