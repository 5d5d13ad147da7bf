//! Buffers and verifies the evidence that V2 may need.

use crate::chain::Entry;
use slotsim_spec::signing::PrevoteRejection;
use slotsim_spec::voting::{self, Ballot, VotingRule};
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, BlockRef, Context, Evidence, Slot};
use std::sync::Arc;

/// Bounds the attachments that wait for their block or its slot. The oldest is dropped.
const MAX_ATTACHMENT_COUNT: usize = 8;

/// The evidence for the blocks that a validator may yet prevote. It is verified only if the frozen view needs it.
#[derive(Default, Saveable)]
pub struct OutcomeCheck {
    /// Unverified evidence that was attached to a block.
    attachments: Vec<(BlockRef, Evidence)>,
    /// The blocks whose own evidence has been verified, and whether any evidence for each was valid.
    verdicts: Vec<(BlockRef, bool)>,
}

impl OutcomeCheck {
    pub fn add_attachment(&mut self, block: BlockRef, evidence: &Evidence) {
        if !self.attachments.iter().any(|known| (known.0, &known.1) == (block, evidence)) {
            self.attachments.drain(..(self.attachments.len() + 1).saturating_sub(MAX_ATTACHMENT_COUNT));
            self.attachments.push((block, evidence.clone()));
        }
    }

    pub fn check_outcome(
        &mut self,
        context: &mut Context,
        rule: &'static dyn VotingRule,
        entry: &Entry,
        parent: &Entry,
    ) -> Result<(), PrevoteRejection> {
        let ballot = Ballot {
            config: context.config,
            arrivals: parent.get_arrivals(),
            claimed_view: entry.block.get_claimed_view(),
            own_view: parent.view,
            is_next_slot: parent.reference.slot + 1 == entry.reference.slot,
        };
        voting::check_outcome(rule, ballot, || self.has_valid_evidence(context, rule, entry, parent))
    }

    /// Returns whether valid evidence for the outcome is in the block or attached to it.
    fn has_valid_evidence(
        &mut self,
        context: &mut Context,
        rule: &'static dyn VotingRule,
        entry: &Entry,
        parent: &Entry,
    ) -> bool {
        let (block, claimed_view) = (entry.reference, entry.block.get_claimed_view());
        let mut verify_evidence = |parts: &[Arc<Aggregate>]| {
            rule.is_evidence(context.config, parts, parent.reference, claimed_view)
                && parts.iter().all(|part| context.verify_aggregate(part))
        };
        let index = self.verdicts.iter().position(|&(known, _)| known == block).unwrap_or_else(|| {
            self.verdicts.push((block, verify_evidence(entry.block.evidence.as_slice())));
            self.verdicts.len() - 1
        });
        let is_accepted = &mut self.verdicts[index].1;
        for (_, evidence) in self.attachments.extract_if(.., |(known, _)| *known == block) {
            *is_accepted = *is_accepted || verify_evidence(&evidence);
        }
        *is_accepted
    }

    /// Forgets the blocks up to `slot`.
    pub fn prune(&mut self, slot: Slot) {
        self.attachments.retain(|(block, _)| block.slot > slot);
        self.verdicts.retain(|(block, _)| block.slot > slot);
    }
}
