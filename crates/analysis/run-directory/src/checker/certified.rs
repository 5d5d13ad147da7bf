//! Finds double signing of which a lost event log hides one half: the certificates of the chain still name their signers.

use super::Checker;
use crate::recording::{Action, Frame};
use slotsim_types::{Aggregate, Bitmap, Digest, Slot, Statement, StatementKind};
use std::collections::BTreeMap;

/// By slot, the prevote and the vote for the committed block, each with its signers that have not reported it.
#[derive(Default)]
pub(super) struct UnreportedSignatures(BTreeMap<Slot, Vec<(Statement, Bitmap)>>);

impl Checker {
    /// Compares a certificate of a committed block with the statements that its signers have reported.
    pub(super) fn add_certificate(&mut self, certificate: &Aggregate) {
        let statement = certificate.statement;
        if statement.slot <= self.final_slot {
            return;
        }
        self.unreported_signatures.0.entry(statement.slot).or_default().push((statement, certificate.signers.clone()));
        let blocks = self.activities.get(&statement.slot).into_iter().flat_map(|activity| &activity.blocks);
        let is_vote = statement.kind == StatementKind::Vote;
        let reports: Vec<_> =
            blocks.map(|block| (block.id, if is_vote { &block.voters } else { &block.prevoters }.clone())).collect();
        for (block_id, reporters) in reports {
            self.compare_with_certificates(&statement, block_id, &reporters);
        }
    }

    /// Compares the statements of `frame` with the certificates. `reporters` is parallel to the frame's actions.
    pub(super) fn check_certified_statements(&mut self, frame: &Frame, reporters: &[Bitmap]) {
        for (action, reporters) in frame.actions.iter().zip(reporters) {
            if let Action::Attested(statement) = action {
                self.compare_with_certificates(statement, statement.block.id, reporters);
            }
        }
    }

    /// Takes the report of `reporters` that they signed a statement of this kind and slot for the block `block_id`.
    fn compare_with_certificates(
        &mut self,
        &Statement { kind, slot, .. }: &Statement,
        block_id: Digest,
        reporters: &Bitmap,
    ) {
        let Some(mut certified) = self.unreported_signatures.0.remove(&slot) else { return };
        for (statement, signers) in certified.iter_mut().filter(|(statement, _)| statement.kind == kind) {
            if statement.block.id != block_id {
                let verb = if kind == StatementKind::Vote { "voted (V4)" } else { "prevoted (V1)" };
                let conflict = format!(
                    "{verb} for block {block_id:?}, and signed the certificate of block {:?}",
                    statement.block.id
                );
                for node in reporters.iter().filter(|&node| signers.contains(node)) {
                    let state = &self.nodes[node.as_usize()];
                    let is_faulty = state.was_byzantine_since(slot)
                        || self.clock_offset.contains(node) && state.disk_loss_slot.is_some();
                    // The signing history has both statements of a validator whose log is complete.
                    if state.was_unobserved_since(slot) && !is_faulty {
                        self.add_conflict(node, slot, &conflict);
                    }
                }
            }
            *signers = signers.subtract(reporters);
        }
        certified.retain(|(_, signers)| !signers.is_empty());
        if !certified.is_empty() {
            self.unreported_signatures.0.insert(slot, certified);
        }
    }
}
