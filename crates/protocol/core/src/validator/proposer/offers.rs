//! The bids that a proposer holds.

use slotsim_types::{Bid, BlockRef, NodeId, View};
use std::sync::Arc;

pub struct Offer {
    pub bid: Arc<Bid>,
    pub has_valid_evidence: bool,
}

#[derive(Default)]
pub struct Offers(pub Vec<Offer>);

impl Offers {
    /// Iterates over the builders of the bids that give `parent` the outcome for which `view` stands.
    pub fn iter_bidders(&self, parent: BlockRef, view: View) -> impl Iterator<Item = NodeId> + '_ {
        let headers = self.0.iter().map(|offer| &offer.bid.header);
        headers
            .filter(move |header| (header.get_parent(), header.get_claimed_view()) == (parent, view))
            .map(|header| header.builder)
    }
}
