//! Finds double signing of which a lost event log hides one half: the certificates of the chain still name their signers.

use crate::run_history::RunHistory;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Digest, NodeId, Slot, Statement, StatementKind};
use std::collections::BTreeMap;

/// `validator` reported a statement that contradicts the certificate of `slot`, which it signed too.
pub(super) struct CertificateConflict {
    pub validator: NodeId,
    pub slot: Slot,
    pub description: String,
}

/// By slot, the prevote and the vote for the committed block, each with its signers that have not reported it.
#[derive(Default, Saveable)]
pub(super) struct UnreportedSignatures(BTreeMap<Slot, Vec<(Statement, Bitmap)>>);

impl UnreportedSignatures {
    pub fn add_certificate(&mut self, certificate: &Aggregate) {
        let statement = certificate.statement;
        self.0.entry(statement.slot).or_default().push((statement, certificate.signers.clone()));
    }

    /// Takes the report of `reporters` that they signed a statement of this kind and slot for the block `block_id`.
    pub fn add_reports(
        &mut self,
        run: &RunHistory,
        &Statement { kind, slot, .. }: &Statement,
        block_id: Digest,
        reporters: &Bitmap,
    ) -> Vec<CertificateConflict> {
        let mut conflicts = Vec::new();
        let Some(mut certified) = self.0.remove(&slot) else { return conflicts };
        for (statement, signers) in certified.iter_mut().filter(|(statement, _)| statement.kind == kind) {
            if statement.block.id != block_id {
                let verb = if kind == StatementKind::Vote { "voted (V4)" } else { "prevoted (V1)" };
                let description = format!(
                    "{verb} for block {block_id:?}, and signed the certificate of block {:?}",
                    statement.block.id
                );
                for node in reporters.iter().filter(|&node| signers.contains(node)) {
                    let state = &run.timeline.nodes[node.as_usize()];
                    let is_faulty = state.was_byzantine_since(slot)
                        || run.timeline.clock_offset.contains(node) && state.disk_loss_slot.is_some();
                    // The signing history has both statements of a validator whose log is complete.
                    if state.was_unobserved_since(slot) && !is_faulty {
                        conflicts.push(CertificateConflict { validator: node, slot, description: description.clone() });
                    }
                }
            }
            *signers = signers.subtract(reporters);
        }
        certified.retain(|(_, signers)| !signers.is_empty());
        if !certified.is_empty() {
            self.0.insert(slot, certified);
        }
        conflicts
    }
}
