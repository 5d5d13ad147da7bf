//! Promise 2: no post-state without a valid, on-time proof and an available payload.

use crate::{
    chain::describe_noop_state_change, fault_model::describe_validators, run_history::RunHistory,
    verdict::PromiseResult, violation::ViolationKind,
};
use slotsim_recording::{Action, MilestoneKind, PayloadAudit, SlotBatch, ViewReport};
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Block, BlockRef, Config, Digest, NodeId, Outcome, Proof, ProofClaim, ProtocolTime, Record, SigningDomain,
    Slot, Statement, StatementKind, View,
};
use std::collections::BTreeMap;

/// The only voting rule that promises never to drop a proof which Q non-faulty validators had on time.
const VIEW_MERGE: &str = "view-merge";

/// Whether the outcome of a saved slot matches the validators' views.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutcomeVerdict {
    pub is_late_proof_accepted: bool,
    /// Q non-faulty validators had the proof of a no-op on time. That is a violation only under `view-merge`.
    pub is_timely_proof_dropped: bool,
    /// The `timely` views of a proven block that a crash left unreported, and that later observations show.
    pub restored_view_count: usize,
}

#[derive(Saveable)]
pub struct ValidityChecker {
    pub result: PromiseResult,
    /// Of the slots that are not final.
    slots: BTreeMap<Slot, SlotViews>,
}

#[derive(Default, Saveable)]
struct SlotViews {
    /// The slot during which a validator first froze a view. It is an earlier one if clocks are ahead.
    first_view_slot: Option<Slot>,
    /// The validators that were faulty at any time from then until the slot was saved.
    faulty_validators: Bitmap,
    /// The state root after the audit's execution of the payload.
    executed_root: Option<Digest>,
    /// By block id.
    blocks: BTreeMap<Digest, BlockViews>,
}

#[derive(Default, Saveable)]
struct BlockViews {
    /// The true time at which the builder first sent the proof.
    proof_release_time: Option<ProtocolTime>,
    /// Validators that froze any view.
    viewers: Bitmap,
    /// Those whose view was `timely`, that had no Byzantine fault then, and whose arrival times are all within the deadline.
    confirmed_timely: Bitmap,
    /// Validators that were timely only on a clock that was behind.
    timely_on_slow_clocks: Bitmap,
    /// Validators that signed a `timely` observation, and had no Byzantine fault from its slot until its report.
    timely_observers: Bitmap,
}

impl BlockViews {
    /// Returns the validators that froze a `timely` view with arrival times to match, on their clocks and in true time.
    fn list_timely_validators(&self) -> Bitmap {
        self.confirmed_timely.subtract(&self.timely_on_slow_clocks)
    }

    fn is_released_late(&self, config: &Config, slot: Slot) -> bool {
        self.proof_release_time > Some(config.get_observation_deadline(slot))
    }

    /// A crash can fall between a view's write and its report. The view then shows only in later observations, without
    /// arrival times, so that of a slow clock counts only if the proof was released by the deadline.
    fn count_restored_views(&self, run: &RunHistory, slot: Slot) -> usize {
        let is_released_late = self.is_released_late(&run.config, slot);
        let observers = self.timely_observers.subtract(&self.viewers);
        let states = observers.iter().map(|node| &run.timeline.nodes[node.as_usize()]);
        let trusted_states = states.filter(|state| !(is_released_late && state.slow_clock_slot >= Some(slot)));
        trusted_states.filter(|state| state.restart_slot >= Some(slot)).count()
    }
}

/// Counts the distinct systems of the run for which `builder` has signed the claim of `proof`.
fn count_signed_systems(run: &RunHistory, proof: &Proof, builder: NodeId) -> usize {
    let is_signed = |&system_index: &u8| {
        let digest = Proof::get_signed_digest(&proof.claim, system_index);
        let mut signatures = proof.iter_signatures().filter(|&(index, _)| index == system_index);
        signatures.any(|(_, signature)| run.backend.verify(builder, SigningDomain::Proof, &digest, &signature))
    };
    (0..run.config.get_proof_system_count()).filter(is_signed).count()
}

impl ValidityChecker {
    pub(crate) fn new() -> ValidityChecker {
        ValidityChecker { result: PromiseResult::new("proofs"), slots: BTreeMap::new() }
    }

    /// Takes the releases, views and observations of `batch`. `reporters` is parallel to its actions.
    pub(crate) fn add_batch(&mut self, run: &RunHistory, batch: &SlotBatch, reporters: &[Bitmap]) {
        for (&block, validators) in &run.timeline.conditions.late_views {
            if let Some(block) = self.get_block_views(run, block) {
                block.timely_on_slow_clocks.union_with(validators);
            }
        }
        for milestone in batch.milestones.iter().filter(|milestone| milestone.kind == MilestoneKind::ProofPublished) {
            if let Some(block) = self.get_block_views(run, milestone.block) {
                block.proof_release_time.get_or_insert(milestone.time);
            }
        }
        for (action, nodes) in batch.actions.iter().zip(reporters) {
            match action {
                Action::Attested(statement) if statement.kind == StatementKind::Observation(View::Timely) => {
                    self.add_timely_observation(run, statement, nodes)
                }
                Action::ViewFrozen(report) => self.add_view(run, report, nodes),
                _ => {}
            }
        }
    }

    fn add_timely_observation(&mut self, run: &RunHistory, statement: &Statement, nodes: &Bitmap) {
        let Some(block) = self.get_block_views(run, statement.block) else { return };
        // A pause can delay the report of a Byzantine observation until after its fault.
        let faulty = run.timeline.byzantine.scheduled.iter().filter(|&node| {
            run.timeline.byzantine.active.contains(node)
                || run.timeline.nodes.get(node.as_usize()).is_none_or(|state| state.fault_slot >= Some(statement.slot))
        });
        block.timely_observers.union_with(&nodes.subtract(&faulty.collect()));
    }

    fn add_view(&mut self, run: &RunHistory, report: &ViewReport, nodes: &Bitmap) {
        let is_confirmed = self.check_view(run, report, nodes);
        let Some(views) = self.get_slot_views(run, report.block.slot) else { return };
        views.first_view_slot.get_or_insert(run.timeline.current_slot);
        let block = views.blocks.entry(report.block.id).or_default();
        block.viewers.union_with(nodes);
        if is_confirmed {
            block.confirmed_timely.union_with(&nodes.subtract(&run.timeline.byzantine.active));
        }
    }

    /// Returns the validators whose slow clocks made them `timely` for a block after `saved_slot`. Such a view outlasts the
    /// offset, and can decide the outcome until the block is saved.
    pub(crate) fn list_slow_clock_viewers(&self, run: &RunHistory, saved_slot: Slot) -> Bitmap {
        let mut viewers = Bitmap::default();
        for (&slot, views) in self.slots.range(saved_slot + 1..) {
            for block in views.blocks.values() {
                viewers.union_with(&block.timely_on_slow_clocks);
                if block.is_released_late(&run.config, slot) {
                    let was_slow = |node: &NodeId| run.timeline.nodes[node.as_usize()].slow_clock_slot >= Some(slot);
                    viewers
                        .union_with(&block.timely_observers.subtract(&block.viewers).iter().filter(was_slow).collect());
                }
            }
        }
        viewers
    }

    /// Notes that `slot` was first saved during the current batch.
    pub(crate) fn record_save(&mut self, run: &RunHistory, slot: Slot) {
        if let Some(views) = self.slots.get_mut(&slot)
            && let Some(first_view_slot) = views.first_view_slot
        {
            views.faulty_validators = run.timeline.list_faulty_validators(first_view_slot);
        }
    }

    pub(crate) fn add_payload_audit(&mut self, run: &RunHistory, audit: &PayloadAudit) {
        if let Some(views) = self.get_slot_views(run, audit.slot) {
            views.executed_root = audit.post_state;
        }
    }

    /// Records that `holder_count` holders could not rebuild the payload of `slot` when it was saved.
    pub(crate) fn add_unavailable_payload(&mut self, slot: Slot, holder_count: usize) {
        let message = format!("the payload could not be rebuilt when it was saved, with {holder_count} holders");
        self.result.add_violation(ViolationKind::UnavailablePayloadAccepted, slot, message);
    }

    /// Compares the outcome of `record` with all views of its block.
    pub(crate) fn finalize_slot(&mut self, run: &RunHistory, record: &Record) -> OutcomeVerdict {
        let mut views = self.slots.remove(&record.slot).unwrap_or_default();
        let block = record.block_id.and_then(|id| views.blocks.remove(&id)).unwrap_or_default();
        match record.outcome {
            Outcome::Proven => self.check_proven_slot(run, record, views.executed_root, &block),
            Outcome::Noop => self.check_noop_slot(run, record.slot, &views.faulty_validators, &block),
            Outcome::Empty => OutcomeVerdict::default(),
        }
    }

    fn check_proven_slot(
        &mut self,
        run: &RunHistory,
        record: &Record,
        executed_root: Option<Digest>,
        block: &BlockViews,
    ) -> OutcomeVerdict {
        let restored_view_count = block.count_restored_views(run, record.slot);
        let is_on_time = !block.list_timely_validators().is_empty() || restored_view_count > 0;
        let is_late_proof_accepted = !is_on_time && !self.has_lost_view(run, record.slot, block);
        if is_late_proof_accepted {
            self.add_late_proof(run, record.slot, block);
        } else if !is_on_time {
            let message = "the events that could show a timely view of the proof were lost";
            self.result.add_missing_data(record.slot, message.into());
        }
        match executed_root {
            Some(root) => self.check_post_state(record.slot, root, record.post_state),
            None => {
                let message = "the payload was not executed, because it or an earlier one was not rebuilt";
                self.result.add_missing_data(record.slot, message.into());
            }
        }
        OutcomeVerdict { is_late_proof_accepted, restored_view_count, ..OutcomeVerdict::default() }
    }

    fn check_noop_slot(&mut self, run: &RunHistory, slot: Slot, faulty: &Bitmap, block: &BlockViews) -> OutcomeVerdict {
        let timely_validators = block.list_timely_validators().subtract(faulty);
        let (timely_count, is_timely_proof_dropped) = (timely_validators.len(), run.is_quorum(&timely_validators));
        if is_timely_proof_dropped && run.config.voting_rule.name == VIEW_MERGE {
            let message = format!("timely proof dropped: {timely_count} non-faulty validators were timely");
            self.result.add_violation(ViolationKind::TimelyProofDropped, slot, message);
        }
        OutcomeVerdict { is_timely_proof_dropped, ..OutcomeVerdict::default() }
    }

    /// Checks the outcome that `child` gives to the chain's tip (B1, B2).
    pub(crate) fn check_block(&mut self, run: &RunHistory, child: &Block) {
        let parent = &run.chain.tip;
        let Some(proof) = &child.parent_proof else {
            if let Some(message) = describe_noop_state_change(parent, child) {
                self.result.add_violation(ViolationKind::NoopChangedState, parent.slot, message);
            }
            return;
        };
        self.result.add_examined("proofs", 1);
        let expected = ProofClaim {
            chain_id: run.config.chain_id,
            block: parent.get_ref(),
            pre_state: parent.pre_state,
            commitment: parent.commitment,
            proving_cost: parent.proving_cost,
            post_state: child.pre_state,
        };
        if *proof.claim != expected || parent.slot == Slot::GENESIS {
            let message = format!("the accepted proof claims {:?}, not {expected:?}", *proof.claim);
            self.result.add_violation(ViolationKind::InvalidProof, parent.slot, message);
        } else if count_signed_systems(run, proof, parent.builder) < run.config.get_proof_threshold() {
            let (builder, threshold) = (run.describe_node(parent.builder), run.config.get_proof_threshold());
            let systems = if threshold > 1 { format!(" for {threshold} systems") } else { String::new() };
            let message = format!("the accepted proof is not signed by {builder}{systems}");
            self.result.add_violation(ViolationKind::InvalidProof, parent.slot, message);
        }
    }

    /// Checks a view that `nodes` froze (O1), and returns whether it is `timely` with arrival times to match.
    fn check_view(&mut self, run: &RunHistory, report: &ViewReport, nodes: &Bitmap) -> bool {
        if report.view == View::Late {
            return false;
        }
        self.result.add_examined("timely_views", run.timeline.count_honest(nodes) as u64);
        let arrivals = [
            ("block", report.is_block_on_time),
            ("payload", report.is_payload_on_time),
            ("proof", report.is_proof_on_time),
        ];
        let Some((item, _)) = arrivals.into_iter().find(|&(_, is_on_time)| !is_on_time) else { return true };
        if let Some(node) = nodes.iter().find(|&node| !run.timeline.byzantine.contains(node)) {
            let message = format!("validator {node} froze a timely view without having the {item} by the deadline");
            self.result.add_violation(ViolationKind::FalseTimelyView, report.block.slot, message);
        }
        false
    }

    /// Returns whether the lost events of an honest validator may have held a `timely` view of `block`.
    fn has_lost_view(&self, run: &RunHistory, slot: Slot, block: &BlockViews) -> bool {
        let lost_count = run.timeline.count_validators(|node, state| {
            state.was_unobserved_since(slot) && !state.was_byzantine_since(slot) && !block.viewers.contains(node)
        });
        lost_count > 0 && !block.is_released_late(&run.config, slot)
    }

    fn add_late_proof(&mut self, run: &RunHistory, slot: Slot, block: &BlockViews) {
        let slow_clocks = run.timeline.list_validators(|node, state| {
            (block.confirmed_timely.contains(node) || block.timely_observers.contains(node))
                && state.slow_clock_slot >= Some(slot)
        });
        let (kind, cause) = match slow_clocks.is_empty() {
            true => (ViolationKind::LateProofAccepted, "no honest validator was timely".into()),
            false => {
                let validators = describe_validators(&slow_clocks, "whose clocks were behind");
                (ViolationKind::LateProofOnSlowClocks, format!("it was on time only for {validators}"))
            }
        };
        self.result.add_violation(kind, slot, format!("late proof accepted: {cause}"));
    }

    pub(crate) fn check_post_state(&mut self, slot: Slot, executed_root: Digest, saved_root: Digest) {
        self.result.add_examined("executed_payloads", 1);
        if executed_root != saved_root {
            let message = format!("executing the payload gives state {executed_root:?}, not {saved_root:?}");
            self.result.add_violation(ViolationKind::WrongPostState, slot, message);
        }
    }

    /// Returns `None` if `slot` is final.
    fn get_slot_views(&mut self, run: &RunHistory, slot: Slot) -> Option<&mut SlotViews> {
        (slot > run.chain.final_slot).then(|| self.slots.entry(slot).or_default())
    }

    fn get_block_views(&mut self, run: &RunHistory, block: BlockRef) -> Option<&mut BlockViews> {
        Some(self.get_slot_views(run, block.slot)?.blocks.entry(block.id).or_default())
    }
}
