//! A2 and A4: how sure a proposer is that a quorum will prevote the outcome that a bid gives its parent.

use super::observations::{ObservationCollection, create_timely_claim};
use super::supply::{self, is_payload_early};
use super::{auction::Auction, proof_supply::ProofSupply};
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_spec::auction::{self, OutcomeStatus, Support, list_timeouts};
use slotsim_types::{Aggregate, Availability, Bitmap, Config, Context, Evidence, Header, Nanos, Slot, View};

/// What a proposer knows besides the bids.
#[derive(Clone, Copy)]
pub struct AuctionInputs<'a> {
    pub follower: &'a Follower,
    pub observations: &'a ObservationCollection,
    pub proof_supply: &'a ProofSupply,
}

/// One outcome of one parent, with what a proposer knows about it.
pub struct BidAssessment<'a> {
    pub follower: &'a Follower,
    observations: &'a ObservationCollection,
    proof_supply: &'a ProofSupply,
    auction: &'a Auction,
    pub parent: &'a Entry,
    slot: Slot,
    view: View,
    /// The verified evidence in the bid, if any.
    bid_evidence: Option<&'a Aggregate>,
}

impl<'a> BidAssessment<'a> {
    pub fn new(
        inputs: AuctionInputs<'a>,
        auction: &'a Auction,
        parent: &'a Entry,
        header: &'a Header,
        has_valid_evidence: bool,
    ) -> BidAssessment<'a> {
        let bid_evidence = header.evidence.as_deref().filter(|_| has_valid_evidence);
        let AuctionInputs { follower, observations, proof_supply } = inputs;
        BidAssessment {
            follower,
            observations,
            proof_supply,
            auction,
            slot: header.slot,
            parent,
            view: header.get_claimed_view(),
            bid_evidence,
        }
    }

    pub fn get_support(&self, context: &Context) -> Support {
        let (config, parent) = (context.config, self.parent.reference);
        let status = OutcomeStatus {
            parent_slot: parent.slot,
            claimed_view: self.view,
            own_view: self.parent.view,
            has_bid_evidence: self.bid_evidence.is_some(),
            has_timely_evidence: self.observations.find_evidence(parent, View::Timely).is_some(),
            has_late_evidence: self.has_late_evidence(),
            is_presumed_timely: self.is_presumed_timely(config),
            has_payload: self.parent.payload_received_at.is_some() || self.parent.view == View::Timely,
            has_noop_fallback: self.has_noop_fallback(config),
            has_timely_quorum: self.has_timely_quorum(config),
        };
        let has_data = || {
            (self.is_conclusive(config) && !status.has_late_evidence)
                || (self.can_quorum_have_shards(context)
                    && self.can_quorum_have_proof(config)
                    && (self.is_payload_held() || !self.has_shard_supply_failed(config)))
        };
        auction::get_support(config, self.follower.protocol.voting_rule, status, has_data, || {
            self.has_data_source(context)
        })
    }

    fn has_noop_fallback(&self, config: &Config) -> bool {
        self.follower.protocol.voting_rule.has_noop_fallback(config, self.parent.get_arrivals(), self.slot)
    }

    fn has_timely_quorum(&self, config: &Config) -> bool {
        self.get_viewers(View::Timely).len() >= config.get_quorum()
    }

    /// Returns whether honest nodes hold the parent's payload and proof. A committee's evidence does not show that,
    /// because all of its signers may lie. Q `timely` observers include W honest ones. The proposer's own view
    /// counts only until a `proven` block has failed, because samples can pass without enough shards.
    fn has_data_source(&self, context: &Context) -> bool {
        let config = context.config;
        self.has_timely_quorum(config)
            || (self.parent.view == View::Timely
                && !self.follower.chain.tree.has_proving_child(self.parent.reference, self.slot))
            || ((config.has_small_proofs() || self.parent.proof.is_some())
                && (self.is_payload_held()
                    || (self.can_quorum_have_shards(context) && !self.has_shard_supply_failed(config))))
    }

    fn is_payload_held(&self) -> bool {
        self.follower.payloads.get_payload(&self.parent.block.get_payload_id()).is_some()
    }

    /// Returns whether a `proven` block has failed, and a quorum needs `late` validators. Bids and arrival times then show
    /// no source of shards, because nodes that lacked the parent's certificate for two slots have evicted its payload.
    fn has_shard_supply_failed(&self, config: &Config) -> bool {
        let parent = self.parent.reference;
        // An earlier block has failed before that eviction, and so for another reason.
        self.follower.chain.tree.iter_proving_children(parent, self.slot).any(|child| child.slot > parent.slot + 2)
            && self.get_viewers(View::Late).len() + config.get_quorum() > config.validator_count as usize
    }

    pub fn is_presumed_timely(&self, config: &Config) -> bool {
        self.observations.is_presumed_timely(config, self.follower, self.parent.reference)
    }

    /// Returns whether an honest builder or this proposer holds the payload, and so sends the missing shards (A5).
    /// Some bids may come from accomplices of the parent's builder, so they count only beside the proposer's own arrival.
    /// Samples are no such arrival, because that builder can answer the proposer's and withhold the other shards.
    fn can_quorum_have_shards(&self, context: &Context) -> bool {
        let config = context.config;
        match self.get_other_bidders(View::Timely).len() {
            // Gossip has the delay bound and the prevote round to reach the others from the `timely` validators.
            // Those may be Byzantine except a few holders, so it must also have reached half of the bidders.
            holder_count
                if config.availability == Availability::Full
                    && self.is_conclusive_with_own_view(context)
                    && holder_count >= self.count_bidders_without_payload() =>
            {
                true
            }
            0 if config.availability == Availability::Full => {
                is_payload_early(config, self.parent) || self.is_timely_shard_source(context)
            }
            0 => self.can_send_shards(context, list_timeouts(config)[0]),
            holder_count => {
                holder_count + 1 == config.builder_count as usize
                    || (is_payload_early(config, self.parent)
                        && (config.availability == Availability::Full || self.is_payload_held()))
                    || ((self.parent.payload_received_at.is_some() || self.is_half_timely(config))
                        && self.has_every_bidder_payload())
                    || self.is_timely_shard_source(context)
            }
        }
    }

    /// Under `full`, a `timely` proposer sends the missing shards. If half of the validators are `timely`, gossip from
    /// them is a second source, so the estimate of that upload need not meet the prevote deadline.
    fn is_timely_shard_source(&self, context: &Context) -> bool {
        let is_timely = self.parent.view == View::Timely && context.config.availability == Availability::Full;
        let send_offset = context.now - context.config.get_slot_start(self.slot);
        is_timely && (self.can_send_shards(context, send_offset) || self.is_half_timely(context.config))
    }

    /// A5: returns whether this proposer must send the missing shards, because the `proven` bids may all be accomplices'.
    pub fn needs_own_shards(&self, context: &Context) -> bool {
        self.get_other_bidders(View::Timely).is_empty()
            || (self.is_timely_shard_source(context)
                && !is_payload_early(context.config, self.parent)
                && !self.has_every_bidder_payload())
    }

    /// Returns whether gossip has had a delay bound before the deadline to bring every validator the payload, from which
    /// each derives its shard, and has brought it to every bidder. The bid of the parent's builder alone does not show that.
    pub fn has_payload_spread(&self, config: &Config) -> bool {
        config.availability == Availability::Full
            && is_payload_early(config, self.parent)
            && self.has_every_bidder_payload()
            && (config.builder_count == 1 || !self.get_other_bidders(View::Timely).is_empty())
    }

    pub fn has_every_bidder_payload(&self) -> bool {
        self.count_bidders_without_payload() == 0
    }

    fn count_bidders_without_payload(&self) -> usize {
        self.get_other_bidders(View::Late).subtract(&self.get_other_bidders(View::Timely)).len()
    }

    /// Returns whether half of the validators had the parent's data at the previous deadline. Those observations replace
    /// the arrivals of a proposer on a slow link. They count for one slot only, so false ones cost at most that slot.
    fn is_half_timely(&self, config: &Config) -> bool {
        self.parent.reference.slot + 1 == self.slot
            && 2 * self.get_viewers(View::Timely).len() >= config.validator_count as usize
    }

    /// Returns whether the `timely` observations would be conclusive if this proposer were `timely` too.
    fn is_conclusive_with_own_view(&self, context: &Context) -> bool {
        let (config, mut viewers) = (context.config, self.get_viewers(View::Timely));
        viewers.insert(context.node);
        self.is_half_timely(config)
            && self
                .follower
                .protocol
                .voting_rule
                .is_conclusive(config, &create_timely_claim(self.parent.reference, viewers))
    }

    /// Returns whether this proposer holds the payload and can send the `late` validators their shards.
    fn can_send_shards(&self, context: &Context, send_offset: Nanos) -> bool {
        self.is_payload_held()
            && supply::can_send_shards(context, self.parent, self.get_viewers(View::Late).len(), send_offset)
    }

    /// Returns the builders, other than the parent's, that have bid the outcome for which `view` stands.
    pub fn get_other_bidders(&self, view: View) -> Bitmap {
        let bidders = self.auction.iter_bidders(self.parent.reference, view);
        bidders.filter(|&builder| builder != self.parent.block.builder).collect()
    }

    /// Returns whether `proven` lacks only a bid, or this proposer's rebuild, to outrank `late` evidence.
    fn lacks_only_shard_source(&self, context: &Context) -> bool {
        let config = context.config;
        // A slow hop can keep the proposer's own arrival from being early, and a `noop` bid can overtake its `proven` one.
        let is_timely = self.parent.view == View::Timely;
        let is_payload_distributed = self.parent.payload_received_at.is_some() && self.is_half_timely(config);
        self.observations.find_evidence(self.parent.reference, View::Timely).is_some()
            && (is_timely
                || is_payload_distributed
                || is_payload_early(config, self.parent)
                || self.is_conclusive_with_own_view(context))
            && self.can_quorum_have_proof(config)
    }

    /// V6: returns whether Q observers have the proof, or can receive it by the prevote deadline.
    fn can_quorum_have_proof(&self, config: &Config) -> bool {
        config.has_small_proofs() || {
            let (mut holders, mut observers) = (self.get_viewers(View::Timely), self.get_viewers(View::Late));
            observers.union_with(&holders);
            let (supply, parent) = (self.proof_supply, self.parent.reference);
            holders.union_with(&supply.list_reachable_observers(config, self.follower, self.slot, parent, &observers));
            holders.len() >= config.get_quorum()
        }
    }

    /// `late` evidence can stand beside a `timely` quorum after disks are lost, or through equivocation.
    fn has_late_evidence(&self) -> bool {
        self.observations.find_evidence(self.parent.reference, View::Late).is_some()
    }

    /// Returns whether the bid names a large proof that validators may need (V6), and that neither the proposer nor
    /// the proof relays can send them.
    pub fn lacks_proof(&self, config: &Config) -> bool {
        self.view == View::Timely
            && !config.has_small_proofs()
            && self.parent.proof.is_none()
            && !self.is_conclusive(config)
            && !(self.is_half_timely(config) && self.can_quorum_have_proof(config))
    }

    /// Returns the validators that are claimed to have `view` of the parent.
    pub fn get_viewers(&self, view: View) -> Bitmap {
        self.observations.get_viewers(self.parent.reference, view)
    }

    /// Returns the evidence to attach to the block, unless the bid has its own.
    pub fn find_attachment(&self) -> Option<&'a Evidence> {
        self.observations.find_evidence(self.parent.reference, self.view).filter(|_| self.bid_evidence.is_none())
    }

    /// Returns whether so many validators are `timely` that the others are not needed.
    pub fn is_conclusive(&self, config: &Config) -> bool {
        let rule = self.follower.protocol.voting_rule;
        self.bid_evidence.is_some_and(|evidence| rule.is_conclusive(config, evidence))
            || rule.is_conclusive(config, &create_timely_claim(self.parent.reference, self.get_viewers(View::Timely)))
    }

    /// A4: returns how long into its slot the proposer waits for a better bid or for evidence, before it takes this.
    pub fn get_waiting_time(&self, context: &Context, support: Support) -> Nanos {
        let (config, observations) = (context.config, self.observations);
        let [evidence_timeout, bid_timeout] = list_timeouts(config);
        let (parent, head) = (self.parent.reference, self.follower.chain.tree.get_head().reference);
        match support {
            // V1: the validators may have locked the head.
            _ if parent.slot < head.slot && !observations.has_quorum(context, parent.slot) => bid_timeout,
            Support::NoDataSource if self.has_noop_fallback(config) => bid_timeout,
            Support::None if self.has_noop_fallback(config) => evidence_timeout,
            _ if !self.follower.protocol.voting_rule.has_evidence(config) => 0,
            Support::LateEvidence if self.lacks_only_shard_source(context) => evidence_timeout,
            Support::LateEvidence if observations.expects_timely_observations(config, self.follower, self.parent) => {
                evidence_timeout
            }
            Support::LateEvidence | Support::EvidenceWithData => 0,
            Support::EvidenceWithoutData if !self.has_late_evidence() => {
                // Without a source of shards, liars may have completed this evidence, and `late` evidence may follow.
                let has_source =
                    self.can_quorum_have_shards(context) || !self.get_other_bidders(View::Timely).is_empty();
                if has_source || config.builder_count == 1 { 0 } else { evidence_timeout }
            }
            // No bid that the evidence favours may come, and a block after `bid_timeout` can miss the prevote deadline.
            _ if self.has_noop_fallback(config) => evidence_timeout,
            _ if observations.has_evidence(parent) || self.is_presumed_timely(config) => bid_timeout,
            _ => evidence_timeout,
        }
    }
}
