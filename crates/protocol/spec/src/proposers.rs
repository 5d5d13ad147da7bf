//! S1 to S4: which validator proposes a slot.

use slotsim_types::{Config, Header, NodeId, Slot};

/// The candidates of a slot under `skip-absent`. Each further one divides the slots lost to absent
/// proposers by 3, and lets Byzantine proposers pass the role among themselves 1.5 times as long
/// (journal/decisions/absent-proposers.md).
const CANDIDATE_COUNT: u64 = 4;

pub trait ProposerRules {
    /// S1: returns the first candidate of `slot`.
    fn get_scheduled_proposer(&self, slot: Slot) -> NodeId;

    /// Iterates over the validators that propose `slot` on some chain, in order of precedence. One may occur twice.
    fn iter_proposer_candidates(&self, slot: Slot) -> impl Iterator<Item = NodeId>;

    /// S4: relays serve every validator for which this holds.
    fn is_proposer_candidate(&self, slot: Slot, node: NodeId) -> bool;

    /// Returns whether S3 applies: one of the two slots before `slot` is empty on the chain of `parent`, whose
    /// certificate is then too old to show which validators are up.
    fn allows_takeover(&self, slot: Slot, parent: &Header) -> bool;

    /// Iterates over the validators that may sign a child of `parent` in `slot`, in order of precedence. There is at
    /// least one, and exactly one unless S3 applies.
    ///
    /// S2 reads the certificate inside `parent`, which the parent's id covers. The parent's own certificate would be
    /// one slot more recent, but a block can have several.
    fn iter_proposers(&self, slot: Slot, parent: &Header) -> impl Iterator<Item = NodeId>;
}

impl ProposerRules for Config {
    fn get_scheduled_proposer(&self, slot: Slot) -> NodeId {
        draw_proposer(self, &[slot.0])
    }

    fn iter_proposer_candidates(&self, slot: Slot) -> impl Iterator<Item = NodeId> {
        let candidate_count = if self.proposer_selection.is_scheduled() { 1 } else { CANDIDATE_COUNT };
        let substitutes = (1..candidate_count).map(move |rank| draw_proposer(self, &[slot.0, rank]));
        std::iter::once(self.get_scheduled_proposer(slot)).chain(substitutes)
    }

    fn is_proposer_candidate(&self, slot: Slot, node: NodeId) -> bool {
        self.iter_proposer_candidates(slot).any(|candidate| candidate == node)
    }

    fn allows_takeover(&self, slot: Slot, parent: &Header) -> bool {
        !self.proposer_selection.is_scheduled() && parent.get_parent().slot + 2 < slot
    }

    fn iter_proposers(&self, slot: Slot, parent: &Header) -> impl Iterator<Item = NodeId> {
        let (first_rank, count) = if self.allows_takeover(slot, parent) {
            (0, CANDIDATE_COUNT as usize)
        } else {
            let signers = &parent.parent_certificate.signers;
            (self.iter_proposer_candidates(slot).position(|candidate| signers.contains(candidate)).unwrap_or(0), 1)
        };
        self.iter_proposer_candidates(slot).skip(first_rank).take(count)
    }
}

fn draw_proposer(config: &Config, counters: &[u64]) -> NodeId {
    config.draw_validator_by_stake("proposer", counters)
}
