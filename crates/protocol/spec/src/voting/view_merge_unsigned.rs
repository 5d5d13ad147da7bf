//! `view-merge-unsigned`: a `timely` validator refuses `noop`, and a `late` one accepts either outcome.

use super::{Ballot, VotingRule};
use slotsim_types::View;

pub struct ViewMergeUnsigned;

impl VotingRule for ViewMergeUnsigned {
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        !ballot.is_next_slot || ballot.own_view == View::Late || ballot.claimed_view == View::Timely
    }
}
