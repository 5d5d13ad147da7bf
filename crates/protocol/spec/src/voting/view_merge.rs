//! `view-merge`: the outcome must match the frozen view, or the block must carry evidence for it.

use super::{Ballot, VotingRule};
use slotsim_types::{Config, Stake, View};

pub struct ViewMerge;

impl VotingRule for ViewMerge {
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        ballot.claimed_view == ballot.own_view
    }

    fn get_evidence_threshold(&self, config: &Config, view: View) -> Option<Stake> {
        Some(match view {
            View::Timely => config.get_witness_threshold(),
            View::Late => config.get_total_stake() - config.get_quorum() + 1,
        })
    }

    fn get_conclusive_threshold(&self, config: &Config) -> Option<Stake> {
        Some(config.get_quorum())
    }
}
