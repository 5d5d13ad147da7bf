//! Collects what a proposer knows about a block, for its strategy.

use super::{observations::ObservationCollection, proof_supply::ProofSupply};
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_strategy::ParentStatus;
use slotsim_types::{Bitmap, Context, Slot, View};

/// What the proposer of `slot` knows besides the bids.
#[derive(Clone, Copy)]
pub struct AuctionInputs<'a> {
    pub slot: Slot,
    pub follower: &'a Follower,
    pub observations: &'a ObservationCollection,
    pub proof_supply: &'a ProofSupply,
}

impl AuctionInputs<'_> {
    /// `list_bidders` returns the other builders that have bid the outcome for which a view stands.
    pub fn describe_parent<'c>(
        self,
        context: &Context<'c>,
        parent: &Entry,
        list_bidders: impl Fn(View) -> Bitmap,
    ) -> ParentStatus<'c> {
        let AuctionInputs { slot, follower, observations, proof_supply } = self;
        let (config, tree, block) = (context.config, &follower.chain.tree, parent.reference);
        let [timely_observers, late_observers] =
            [View::Timely, View::Late].map(|view| observations.get_viewers(block, view));
        let reachable_observers = if config.has_small_proofs() {
            Bitmap::default()
        } else {
            let mut observers = timely_observers.clone();
            observers.union_with(&late_observers);
            proof_supply.list_reachable_observers(config, follower, slot, block, &observers)
        };
        ParentStatus {
            config,
            rule: follower.protocol.voting_rule,
            proposer: context.node,
            now: context.now,
            slot,
            block,
            payload_length: parent.block.payload_length,
            arrivals: parent.get_arrivals(),
            own_view: parent.view,
            is_payload_held: follower.payloads.get_payload(&parent.block.get_payload_id()).is_some(),
            timely_observers,
            late_observers,
            reachable_observers,
            has_timely_evidence: observations.find_evidence(block, View::Timely).is_some(),
            has_late_evidence: observations.find_evidence(block, View::Late).is_some(),
            is_presumed_timely: observations.is_presumed_timely(config, follower, block),
            may_be_below_lock: block.slot < tree.get_head().reference.slot
                && !observations.has_quorum(context, block.slot),
            proven_bidders: list_bidders(View::Timely),
            noop_bidders: list_bidders(View::Late),
            last_proving_slot: tree.iter_proving_children(block, slot).map(|child| child.slot).max(),
        }
    }
}
