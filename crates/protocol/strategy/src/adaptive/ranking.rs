//! A2: how sure a proposer is that a quorum will prevote the outcome that a bid gives its parent.

use super::data::{can_quorum_have_data, has_data_source, has_timely_quorum};
use super::fallback::can_fall_back;
use crate::proposer::{BidStatus, ParentStatus};
use slotsim_types::{Slot, View};

/// In increasing priority.
#[derive(Clone, Copy, PartialEq)]
pub enum Support {
    /// `proven`, but nobody is known to supply the data, and the voting rule may accept `noop` without evidence.
    NoDataSource,
    /// No evidence, and the proposer's default view differs. Or a fallback to `noop` that would drop a timely proof.
    None,
    /// No evidence, but [`ParentStatus::get_default_view`] agrees, or the voting rule has no evidence.
    OwnView,
    /// `timely` evidence, but the quorum needs `late` validators that may lack their shard or a large proof (A5).
    EvidenceWithoutData,
    LateEvidence,
    /// `timely` evidence, and a quorum can have the data by the prevote deadline. Or no validator needs either (O6).
    EvidenceWithData,
}

pub fn get_support(parent: &ParentStatus, bid: &BidStatus) -> Support {
    let (has_noop_fallback, uses_evidence) = (can_fall_back(parent), parent.rule.has_evidence(parent.config));
    let has_payload = parent.arrivals.payload.is_some() || parent.own_view == View::Timely;
    // No `late` evidence needs to form in these cases, so a withholder's bid could otherwise win in every slot.
    let needs_data_source = has_noop_fallback || !(has_payload || uses_evidence);
    let is_known_timely = parent.block.slot != Slot::GENESIS
        && (has_timely_quorum(parent) || (parent.own_view == View::Timely && !uses_evidence));
    match bid.claimed_view {
        View::Late if has_noop_fallback && is_known_timely && has_data_source(parent) => Support::None,
        View::Timely if needs_data_source && !has_data_source(parent) => Support::NoDataSource,
        _ if !uses_evidence => Support::OwnView,
        View::Timely if parent.is_presumed_timely => Support::EvidenceWithData,
        View::Timely if bid.evidence.is_some() || parent.has_timely_evidence => {
            if can_quorum_have_data(parent, bid) {
                Support::EvidenceWithData
            } else {
                Support::EvidenceWithoutData
            }
        }
        // B3: genesis has one outcome.
        View::Late if parent.block.slot == Slot::GENESIS => Support::LateEvidence,
        View::Late if bid.evidence.is_some() || parent.has_late_evidence => Support::LateEvidence,
        view if view == parent.get_default_view() => Support::OwnView,
        _ => Support::None,
    }
}
