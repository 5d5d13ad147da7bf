//! Promise 1: every honest node reports the same record for a saved slot, and no honest validator contradicts itself.

mod certificates;
mod signing;

use crate::{
    chain::{RecordConflict, describe_noop_state_change},
    disks::Audit,
    run_history::RunHistory,
    timeline::node::NodeRole,
    verdict::PromiseResult,
    violation::ViolationKind,
};
use certificates::{CertificateConflict, UnreportedSignatures};
use rayon::prelude::*;
use signing::SigningHistory;
use slotsim_recording::{Action, SlotBatch};
use slotsim_state::{Saveable, SharedVec};
use slotsim_types::{Aggregate, Bitmap, Block, BlockRef, Digest, NodeId, Slot, Statement, StatementKind};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Saveable)]
pub struct AgreementChecker {
    pub result: PromiseResult,
    /// The highest slot in which one block had Q votes, counting one for every Byzantine or unobserved validator.
    pub(crate) quorum_vote_slot: Slot,
    /// Of the blocks whose slots are not final.
    signers: BTreeMap<BlockRef, BlockSigners>,
    /// Indexed by [`NodeId`].
    pub(crate) signing_histories: SharedVec<SigningHistory>,
    unreported_signatures: UnreportedSignatures,
    /// Vote certificates of coming blocks whose signatures are valid.
    #[saveable(cache)]
    verified_certificates: BTreeMap<BlockRef, Arc<Aggregate>>,
    /// Conflicts that validators with a scheduled Byzantine fault signed during the latest batch. A fault follows the
    /// validator's clock, so `clock_skew` lets it begin before its slot does.
    pending_conflicts: Vec<(NodeId, Slot, String)>,
}

#[derive(Default, Saveable)]
struct BlockSigners {
    prevoters: Bitmap,
    voters: Bitmap,
}

impl AgreementChecker {
    pub(crate) fn new(node_count: usize) -> AgreementChecker {
        AgreementChecker {
            result: PromiseResult::new("node_records"),
            quorum_vote_slot: Slot::GENESIS,
            signers: BTreeMap::new(),
            signing_histories: SharedVec::new(SigningHistory::default(), node_count),
            unreported_signatures: UnreportedSignatures::default(),
            verified_certificates: BTreeMap::new(),
            pending_conflicts: Vec::new(),
        }
    }

    /// Counts the votes of `batch` before its other actions, because its records may rest on them.
    pub(crate) fn begin_batch(&mut self, run: &RunHistory, batch: &SlotBatch, reporters: &[Bitmap]) {
        for node in run.timeline.byzantine.validators.iter() {
            self.signing_histories[node.as_usize()] = SigningHistory::default();
        }
        self.check_pending_conflicts(run);
        let unobserved: Bitmap = run.timeline.unobserved.iter().filter(|&node| run.config.is_validator(node)).collect();
        // A power loss can erase every report of a quorum's votes. Their certificate is verified in any case.
        if run.is_quorum(&unobserved) {
            self.quorum_vote_slot = self.quorum_vote_slot.max(batch.slot);
        }
        for (statement, nodes) in
            iter_statements(batch, reporters).filter(|(it, _)| it.block.slot > run.chain.final_slot)
        {
            let signers = self.signers.entry(statement.block).or_default();
            match statement.kind {
                StatementKind::Prevote => signers.prevoters.union_with(nodes),
                StatementKind::Vote => {
                    signers.voters.union_with(nodes);
                    let mut possible_voters = signers.voters.clone();
                    possible_voters.union_with(&unobserved);
                    possible_voters.union_with(&run.timeline.byzantine.validators);
                    if run.is_quorum(&possible_voters) {
                        self.quorum_vote_slot = self.quorum_vote_slot.max(statement.block.slot);
                    }
                }
                _ => {}
            }
        }
        let statement_count = run.timeline.count_honest_actions(batch, |action| matches!(action, Action::Attested(_)));
        self.result.add_examined("signed_statements", statement_count);
    }

    /// Call before the timeline applies `action`. Returns false only if the result depends on nothing of `node` but its `role`, its
    /// state in the timeline and its signing history, and has changed nothing else.
    #[inline]
    pub(crate) fn check_action(&mut self, run: &RunHistory, node: NodeId, role: NodeRole, action: &Action) -> bool {
        let history = &mut self.signing_histories[node.as_usize()];
        let conflict = match *action {
            Action::Attested(ref statement) if role.is_honest => history.add_statement(statement),
            Action::ViewFrozen(ref report) if role.is_honest => history.add_view(report.block, report.view),
            Action::Started { saved_slot, .. } if !run.timeline.nodes[node.as_usize()].is_old_copy(saved_slot) => None,
            Action::Started { .. } | Action::DiskLost | Action::FutureDiskLoss { .. } => {
                history.apply_disk_loss(run.timeline.clock_offset.contains(node));
                return true;
            }
            _ => None,
        };
        conflict.inspect(|conflict| self.add_conflict(run, node, action.get_slot(), conflict)).is_some()
    }

    /// Compares the statements of `batch` with the certificates of the chain.
    pub(crate) fn check_certified_statements(&mut self, run: &RunHistory, batch: &SlotBatch, reporters: &[Bitmap]) {
        for (statement, nodes) in iter_statements(batch, reporters) {
            let conflicts = self.unreported_signatures.add_reports(run, statement, statement.block.id, nodes);
            self.add_certificate_conflicts(run, conflicts);
        }
    }

    /// Checks that Q validators voted in a slot after `slot`, which the honest `node` is the first to have saved.
    pub(crate) fn check_first_save(&mut self, run: &RunHistory, node: NodeId, slot: Slot) {
        if slot >= self.quorum_vote_slot {
            let (name, quorum) = (run.describe_node(node), run.config.describe_stake(run.quorum));
            let message = format!("{name} saved the slot before {quorum} had voted for a successor");
            self.result.add_violation(ViolationKind::SaveWithoutQuorum, slot, message);
        }
    }

    pub(crate) fn check_record_conflict(&mut self, run: &RunHistory, conflict: &RecordConflict) {
        self.result.add_violation(
            ViolationKind::ConflictingRecord,
            conflict.found.slot,
            run.describe_conflict(conflict),
        );
    }

    /// Verifies the signatures of the next `certificates` on all cores, so that their serial checks need not.
    pub fn verify_certificates_ahead(&mut self, run: &RunHistory, certificates: Vec<Arc<Aggregate>>) {
        let valid = certificates.into_par_iter().filter(|certificate| run.backend.verify_aggregate(certificate));
        self.verified_certificates = valid.map(|certificate| (certificate.statement.block, certificate)).collect();
    }

    /// Returns whether `certificate`, from the disk of `node`, commits `block`.
    pub(crate) fn check_vote_certificate(
        &mut self,
        run: &RunHistory,
        node: NodeId,
        block: BlockRef,
        certificate: &Aggregate,
    ) -> bool {
        self.result.add_examined("vote_certificates", 1);
        let statement = &certificate.statement;
        let is_valid = (statement.kind, statement.slot, statement.block) == (StatementKind::Vote, block.slot, block)
            && run.is_quorum(&certificate.signers)
            && (self.verified_certificates.remove(&block).is_some_and(|verified| *verified == *certificate)
                || run.backend.verify_aggregate(certificate));
        if is_valid {
            self.add_certificate(run, certificate);
        } else {
            let message = format!(
                "{} committed the block of slot {} with an invalid vote certificate ({} {}, quorum {})",
                run.describe_node(node),
                block.slot,
                run.config.sum_stake(&certificate.signers),
                if run.config.stakes.is_some() { "units of stake" } else { "signers" },
                run.quorum
            );
            self.result.add_violation(ViolationKind::InvalidCertificate, run.chain.get_last_slot() + 1, message);
        }
        is_valid
    }

    /// Checks the committed `child` of the chain's tip.
    pub(crate) fn check_block(&mut self, run: &RunHistory, child: &Block) {
        self.add_certificate(run, &child.parent_certificate);
        if let Some(message) = describe_noop_state_change(&run.chain.tip, child) {
            self.result.add_violation(ViolationKind::NoopChangedState, run.chain.tip.slot, message);
        }
    }

    pub(crate) fn finalize_slot(&mut self, slot: Slot) {
        while self.signers.first_key_value().is_some_and(|(block, _)| block.slot <= slot) {
            self.signers.pop_first();
        }
    }

    /// `failed_nodes` are those that have yet to recover from an unplanned failure.
    pub(crate) fn finish(&mut self, run: &RunHistory, is_complete: bool, failed_nodes: &Bitmap) {
        self.check_pending_conflicts(run);
        self.check_unverified_reports(run, is_complete);
        if is_complete {
            self.check_final_records(run);
            self.check_unobserved_nodes(run, failed_nodes);
        }
    }

    /// Requires the disk of each honest node that was up at the end to hold the blocks of the records that it reported,
    /// and no other chain.
    pub(crate) fn check_stored_chains(&mut self, run: &RunHistory, audit: &mut dyn Audit) {
        let nodes =
            run.timeline.iter_honest_nodes().filter(|(_, state)| !state.is_down && state.saved_slot > Slot::GENESIS);
        let starts: Vec<_> = nodes.map(|(node, _)| (node, Slot::GENESIS)).collect();
        for (&(node, _), end_slot) in starts.iter().zip(audit.list_chain_ends(&starts)) {
            self.result.add_examined("stored_chains", 1);
            if end_slot <= run.timeline.nodes[node.as_usize()].saved_slot {
                let message = format!("the store of {} lacks blocks that it had saved", run.describe_node(node));
                self.result.add_missing_data(end_slot + 1, message);
            }
            let segment = audit.read_chain(node, end_slot.min(run.chain.tip.slot) - 1, 1);
            let tip = segment.and_then(|segment| Some(segment.blocks.first()?.get_ref()));
            if let Some(tip) = tip.filter(|&tip| run.chain.contains_block(tip) == Some(false)) {
                self.result.add_violation(
                    ViolationKind::ConflictingChain,
                    tip.slot,
                    run.describe_foreign_tip(node, tip),
                );
            }
        }
    }

    /// Compares a certificate of a committed block with the statements that its signers have reported.
    fn add_certificate(&mut self, run: &RunHistory, certificate: &Aggregate) {
        let statement = &certificate.statement;
        if statement.slot <= run.chain.final_slot {
            return;
        }
        self.unreported_signatures.add_certificate(certificate);
        let blocks = self.signers.range(BlockRef { slot: statement.slot, id: Digest::default() }..);
        let mut conflicts = Vec::new();
        for (block, signers) in blocks.take_while(|(block, _)| block.slot == statement.slot) {
            let reporters = if statement.kind == StatementKind::Vote { &signers.voters } else { &signers.prevoters };
            conflicts.extend(self.unreported_signatures.add_reports(run, statement, block.id, reporters));
        }
        self.add_certificate_conflicts(run, conflicts);
    }

    fn add_certificate_conflicts(&mut self, run: &RunHistory, conflicts: Vec<CertificateConflict>) {
        for CertificateConflict { validator, slot, description } in conflicts {
            self.add_conflict(run, validator, slot, &description);
        }
    }

    /// Records that `node`, which is not Byzantine during the current batch, contradicted itself about `slot`.
    fn add_conflict(&mut self, run: &RunHistory, node: NodeId, slot: Slot, conflict: &str) {
        // As for `pending_conflicts`, a fault may begin before its slot.
        if [slot, slot + 1].into_iter().any(|slot| run.timeline.byzantine.was_unobserved_in(node, slot)) {
            return;
        }
        let message = format!("{} {conflict}", run.describe_node(node));
        match run.timeline.byzantine.scheduled.contains(node) {
            true => self.pending_conflicts.push((node, slot, message)),
            false => self.result.add_violation(ViolationKind::ConflictingStatement, slot, message),
        }
    }

    fn check_pending_conflicts(&mut self, run: &RunHistory) {
        for (node, slot, message) in std::mem::take(&mut self.pending_conflicts) {
            if !run.timeline.byzantine.contains(node) {
                self.result.add_violation(ViolationKind::ConflictingStatement, slot, message);
            }
        }
    }

    /// Reports the saved slots for which no disk supplied blocks and a valid vote certificate.
    fn check_unverified_reports(&mut self, run: &RunHistory, is_complete: bool) {
        let slot = run.chain.get_last_slot() + 1;
        if slot <= run.chain.saved_slot {
            let message = "the slot was reported as saved, but no valid vote certificate for it was found".to_owned();
            if is_complete {
                self.result.add_violation(ViolationKind::MissingCertificate, slot, message);
            } else {
                self.result.add_missing_data(slot, message);
            }
        }
    }

    /// Reports missing data for each running node that lacks records of the run. Recovery covers those that have restarted.
    fn check_final_records(&mut self, run: &RunHistory) {
        for (node, state) in
            run.timeline.iter_honest_nodes().filter(|(_, state)| !state.is_down && state.restart_slot.is_none())
        {
            if let Some(message) = run.describe_missing_records(node) {
                self.result.add_missing_data(state.saved_slot + 1, message);
            }
        }
    }

    /// Reports missing data for each node that became unobserved while running, and that no unplanned failure accounts for.
    fn check_unobserved_nodes(&mut self, run: &RunHistory, failed_nodes: &Bitmap) {
        for node in run.timeline.unobserved.iter().filter(|&node| !failed_nodes.contains(node)) {
            let state = &run.timeline.nodes[node.as_usize()];
            // Only a node that has stopped loses its disk, as on a lost host.
            let loss_slot = state.log_loss_slot.filter(|&slot| !state.has_lost_disk_since(slot));
            if let Some(slot) = loss_slot.filter(|_| state.saved_slot.0 < run.slot_count) {
                let message = format!("the events of {} are missing from slot {slot} on", run.describe_node(node));
                self.result.add_missing_data(state.saved_slot + 1, message);
            }
        }
    }
}

fn iter_statements<'a>(
    batch: &'a SlotBatch,
    reporters: &'a [Bitmap],
) -> impl Iterator<Item = (&'a Statement, &'a Bitmap)> {
    batch.actions.iter().zip(reporters).filter_map(|(action, nodes)| match action {
        Action::Attested(statement) => Some((statement, nodes)),
        _ => None,
    })
}
