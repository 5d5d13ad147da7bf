//! `frozen-only`: the outcome must match the frozen view, and nothing overrides it.

use super::{Ballot, VotingRule};

pub struct FrozenOnly;

impl VotingRule for FrozenOnly {
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        !ballot.is_next_slot || ballot.claimed_view == ballot.own_view
    }
}
