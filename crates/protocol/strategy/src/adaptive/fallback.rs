//! When builders and proposers can fall back to `noop`.

use crate::proposer::ParentStatus;
use slotsim_spec::views::Arrivals;
use slotsim_spec::voting::{Ballot, VotingRule};
use slotsim_types::{Config, Slot, View};

/// The fallback needs a slot between the parent and `slot`, and a rule under which no evidence is required to overrule a
/// `timely` view.
pub fn has_noop_fallback(config: &Config, rule: &'static dyn VotingRule, arrivals: Arrivals, slot: Slot) -> bool {
    let ballot = Ballot { config, arrivals, claimed_view: View::Late, own_view: View::Timely, is_next_slot: false };
    arrivals.slot + 1 < slot && (!rule.has_evidence(config) || rule.accepts_outcome(ballot))
}

pub fn can_fall_back(parent: &ParentStatus) -> bool {
    has_noop_fallback(parent.config, parent.rule, parent.arrivals, parent.slot)
}
