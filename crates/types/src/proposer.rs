//! S1 to S3: which validator proposes a slot.

use crate::{Config, Header, NodeId, Slot, derive_index};
use serde::{Deserialize, Serialize};

/// The candidates of a slot under [`ProposerSelection::SkipAbsent`]. Each further one divides the slots lost to absent
/// proposers by 3, and lets Byzantine proposers pass the role among themselves 1.5 times as long
/// (journal/absent-proposers.md).
const CANDIDATE_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProposerSelection {
    /// S1: the seeded schedule alone.
    #[default]
    Scheduled,
    /// S2 and S3: skips candidates that appear to be down, which saves most of their slots.
    /// It is off by default because it favours fast and Byzantine validators. Turn it on to study long outages
    /// (journal/absent-proposers.md).
    SkipAbsent,
}

impl ProposerSelection {
    pub fn is_scheduled(&self) -> bool {
        *self == ProposerSelection::Scheduled
    }
}

impl Config {
    /// S1: returns the first candidate of `slot`.
    pub fn get_scheduled_proposer(&self, slot: Slot) -> NodeId {
        self.draw_proposer(&[slot.0])
    }

    /// Iterates over the validators that propose `slot` on some chain, in order of precedence. One may occur twice.
    pub fn iter_proposer_candidates(&self, slot: Slot) -> impl Iterator<Item = NodeId> + '_ {
        let candidate_count = if self.proposer_selection.is_scheduled() { 1 } else { CANDIDATE_COUNT };
        let substitutes = (1..candidate_count).map(move |rank| self.draw_proposer(&[slot.0, rank]));
        std::iter::once(self.get_scheduled_proposer(slot)).chain(substitutes)
    }

    pub fn is_proposer_candidate(&self, slot: Slot, node: NodeId) -> bool {
        self.iter_proposer_candidates(slot).any(|candidate| candidate == node)
    }

    /// Returns whether S3 applies: one of the two slots before `slot` is empty on the chain of `parent`, whose
    /// certificate is then too old to show which validators are up.
    pub fn allows_takeover(&self, slot: Slot, parent: &Header) -> bool {
        !self.proposer_selection.is_scheduled() && parent.get_parent().slot + 2 < slot
    }

    /// Iterates over the validators that may sign a child of `parent` in `slot`, in order of precedence. There is at
    /// least one, and exactly one unless S3 applies.
    ///
    /// S2 reads the certificate inside `parent`, which the parent's id covers. The parent's own certificate would be
    /// one slot more recent, but a block can have several.
    pub fn iter_proposers(&self, slot: Slot, parent: &Header) -> impl Iterator<Item = NodeId> + use<'_> {
        let (first_rank, count) = if self.allows_takeover(slot, parent) {
            (0, CANDIDATE_COUNT as usize)
        } else {
            let signers = &parent.parent_certificate.signers;
            (self.iter_proposer_candidates(slot).position(|candidate| signers.contains(candidate)).unwrap_or(0), 1)
        };
        self.iter_proposer_candidates(slot).skip(first_rank).take(count)
    }

    fn draw_proposer(&self, counters: &[u64]) -> NodeId {
        NodeId(derive_index(self.seed, "proposer", counters, self.validator_count as usize) as u32)
    }
}
