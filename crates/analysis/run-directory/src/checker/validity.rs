//! Promise 2: no post-state without a valid, on-time proof and an available payload.

use super::{
    Checker,
    activity::{BlockActivity, SlotActivity},
    describe_node,
    fault_model::describe_validators,
};
use crate::recording::{MilestoneKind, ViewReport};
use slotsim_types::{Bitmap, Block, BlockRef, Digest, ProofClaim, Record, SigningDomain, Slot, View};

/// The only voting rule that promises never to drop a proof which Q non-faulty validators had on time.
pub(super) const VIEW_MERGE: &str = "view-merge";

impl Checker {
    /// Checks the outcome that `child` gives to the chain's tip (B1, B2).
    pub(super) fn check_parent_outcome(&mut self, child: &Block) {
        let parent = &self.chain.tip;
        let Some(proof) = &child.parent_proof else {
            if child.pre_state != parent.pre_state {
                let message = format!("a no-op changed the state from {:?} to {:?}", parent.pre_state, child.pre_state);
                self.promises.agreement.add_violation(parent.slot, message.clone());
                self.promises.validity.add_violation(parent.slot, message);
            }
            return;
        };
        self.promises.validity.add_examined("proofs", 1);
        let expected = ProofClaim {
            chain_id: self.config.chain_id,
            block: parent.get_ref(),
            pre_state: parent.pre_state,
            commitment: parent.commitment,
            proving_cost: parent.proving_cost,
            post_state: child.pre_state,
        };
        if *proof.claim != expected || parent.slot == Slot::GENESIS {
            let message = format!("the accepted proof claims {:?}, not {expected:?}", *proof.claim);
            self.promises.validity.add_violation(parent.slot, message);
        } else if !self.backend.verify(parent.builder, SigningDomain::Proof, proof.claim.get_digest(), &proof.signature)
        {
            let message =
                format!("the accepted proof is not signed by {}", describe_node(&self.config, parent.builder));
            self.promises.validity.add_violation(parent.slot, message);
        }
    }

    /// Checks a view that `nodes` froze (O1), and returns whether it is `timely` with arrival times to match.
    pub(super) fn check_view(&mut self, report: &ViewReport, nodes: &Bitmap) -> bool {
        if report.view == View::Late {
            return false;
        }
        self.promises.validity.add_examined("timely_views", self.count_honest(nodes) as u64);
        let arrivals = [
            ("block", report.is_block_on_time),
            ("payload", report.is_payload_on_time),
            ("proof", report.is_proof_on_time),
        ];
        let Some((item, _)) = arrivals.into_iter().find(|&(_, is_on_time)| !is_on_time) else { return true };
        if let Some(node) = nodes.iter().find(|&node| !self.byzantine.contains(node)) {
            let message = format!("validator {node} froze a timely view without having the {item} by the deadline");
            self.promises.validity.add_violation(report.block.slot, message);
        }
        false
    }

    /// Checks a proven slot, and returns false if its proof was late.
    pub(super) fn check_proven_slot(
        &mut self,
        record: &Record,
        activity: &SlotActivity,
        block: &BlockActivity,
    ) -> bool {
        let reference = BlockRef { slot: record.slot, id: block.id };
        let is_on_time = !self.list_timely_validators(reference, block).is_empty()
            || self.count_restored_views(record.slot, block) > 0;
        let is_undecided = !is_on_time && self.has_lost_view(record.slot, block);
        if is_undecided {
            let message = "the events that could show a timely view of the proof were lost";
            self.promises.validity.add_missing_data(record.slot, message.into());
        } else if !is_on_time {
            self.add_late_proof(record.slot, block);
        }
        match activity.audit.as_ref().and_then(|audit| audit.post_state) {
            Some(root) => self.check_post_state(record.slot, root, record.post_state),
            None => {
                let message = "the payload was not executed, because it or an earlier one was not rebuilt";
                self.promises.validity.add_missing_data(record.slot, message.into());
            }
        }
        is_on_time || is_undecided
    }

    /// Returns whether the lost events of an honest validator may have held a `timely` view of `block`.
    fn has_lost_view(&self, slot: Slot, block: &BlockActivity) -> bool {
        let lost_count = self.count_validators(|node, state| {
            state.was_unobserved_since(slot) && !state.was_byzantine_since(slot) && !block.viewers.contains(node)
        });
        lost_count > 0 && !self.is_released_late(slot, block)
    }

    fn is_released_late(&self, slot: Slot, block: &BlockActivity) -> bool {
        block.get_milestone_time(MilestoneKind::ProofPublished) > Some(self.config.get_observation_deadline(slot))
    }

    /// Returns the validators that froze a `timely` view with arrival times to match, on their clocks and in true time.
    fn list_timely_validators(&self, reference: BlockRef, block: &BlockActivity) -> Bitmap {
        block.confirmed_timely.subtract(self.late_views.get(&reference).unwrap_or(&Bitmap::default()))
    }

    fn add_late_proof(&mut self, slot: Slot, block: &BlockActivity) {
        let slow_clocks = self.list_validators(|node, state| {
            (block.confirmed_timely.contains(node) || block.timely_observers.contains(node))
                && state.slow_clock_slot >= Some(slot)
        });
        let cause = match slow_clocks.is_empty() {
            true => "no honest validator was timely".into(),
            false => {
                format!("it was on time only for {}", describe_validators(&slow_clocks, "whose clocks were behind"))
            }
        };
        self.promises.validity.add_violation(slot, format!("late proof accepted: {cause}"));
    }

    /// Takes the slow clocks of the current frame, and the views that they made timely.
    pub(super) fn record_slow_clocks(&mut self) {
        for node in self.conditions.slow_clocks.iter() {
            self.nodes[node.as_usize()].slow_clock_slot = Some(self.current_slot);
        }
        self.late_views.retain(|block, _| block.slot > self.final_slot);
        for (&block, validators) in &self.conditions.late_views {
            self.late_views.entry(block).or_default().union_with(validators);
        }
    }

    pub(super) fn check_post_state(&mut self, slot: Slot, executed_root: Digest, saved_root: Digest) {
        self.promises.validity.add_examined("executed_payloads", 1);
        if executed_root != saved_root {
            let message = format!("executing the payload gives state {executed_root:?}, not {saved_root:?}");
            self.promises.validity.add_violation(slot, message);
        }
    }

    /// Checks a no-op slot, and returns whether Q non-faulty validators had its proof on time.
    pub(super) fn check_noop_slot(&mut self, slot: Slot, activity: &SlotActivity, block: &BlockActivity) -> bool {
        let timely = self.list_timely_validators(BlockRef { slot, id: block.id }, block);
        let timely_count = timely.subtract(&activity.faulty_validators).len();
        let is_dropped = timely_count >= self.quorum;
        if is_dropped && self.config.voting_rule.name == VIEW_MERGE {
            let message = format!("timely proof dropped: {timely_count} non-faulty validators were timely");
            self.promises.validity.add_violation(slot, message);
        }
        is_dropped
    }

    /// A crash can fall between a view's write and its report. The view then shows only in later observations, without
    /// arrival times, so that of a slow clock counts only if the proof was released by the deadline.
    pub(super) fn count_restored_views(&self, slot: Slot, block: &BlockActivity) -> usize {
        let is_released_late = self.is_released_late(slot, block);
        self.count_validators(|node, state| {
            let is_trusted = !(is_released_late && state.slow_clock_slot >= Some(slot));
            let is_restored = state.restart_slot >= Some(slot) && !block.viewers.contains(node);
            block.timely_observers.contains(node) && is_trusted && is_restored
        })
    }
}
