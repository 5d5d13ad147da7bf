//! Identifies a collection of attestations by its slot and phase.

use slotsim_state::Saveable;
use slotsim_types::{Announcement, Slot, Statement, StatementKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Phase {
    Prevote,
    Vote,
    Observation,
    UncertifiedView,
}

impl Phase {
    pub const COUNT: usize = 4;

    /// Returns whether the attestations are signed at the observation deadline, unsolicited, for the next proposer.
    pub fn is_at_deadline(self) -> bool {
        matches!(self, Phase::Observation | Phase::UncertifiedView)
    }
}

/// One collection of attestations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub struct Round {
    pub slot: Slot,
    pub phase: Phase,
}

impl Round {
    pub fn from_statement(statement: &Statement) -> Round {
        let phase = match statement.kind {
            StatementKind::Prevote => Phase::Prevote,
            StatementKind::Vote => Phase::Vote,
            StatementKind::Observation(_) => Phase::Observation,
            StatementKind::UncertifiedView(_) => Phase::UncertifiedView,
        };
        Round { slot: statement.slot, phase }
    }

    /// Returns the round whose attestations `announcement` solicits.
    pub fn from_announcement(announcement: &Announcement) -> Option<Round> {
        match announcement {
            Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => {
                Some(Round { slot: block.slot, phase: Phase::Prevote })
            }
            Announcement::PrevoteCertificate(certificate, _) => {
                Some(Round { slot: certificate.statement.slot, phase: Phase::Vote })
            }
            Announcement::ObservationRequest(slot) => Some(Round { slot: *slot, phase: Phase::Observation }),
            _ => None,
        }
    }

    /// Returns the slot whose proposer collects this round, because it depends on the result.
    pub fn get_collector_slot(&self) -> Slot {
        if self.phase.is_at_deadline() { self.slot + 1 } else { self.slot }
    }

    /// Returns whether the round is within one slot of `slot`. Attestations of other rounds are dropped.
    pub fn is_near(&self, slot: Slot) -> bool {
        self.slot.0.abs_diff(slot.0) <= 1
    }
}
