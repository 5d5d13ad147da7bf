//! A proposer's estimates of whether a quorum can prevote the outcome that a bid gives its parent (A2, A4, A5).

use crate::auction::{OutcomeStatus, ProposalRejection, Support, get_support, list_timeouts};
use crate::views::{Arrivals, get_early_deadline};
use crate::{ProposerRules, require, voting::VotingRule};
use slotsim_types::{
    Aggregate, Availability, Bitmap, Block, BlsSignature, Config, Header, Nanos, NodeId, NodeTime, Slot, Statement,
    StatementKind, View,
};

/// The facts about a bid's parent that are computed only if an estimate needs them.
pub trait ParentKnowledge {
    /// Returns the validators that are claimed to have `view` of the parent.
    fn get_viewers(&self, view: View) -> Bitmap;

    /// Returns the builders, other than the parent's, that have bid the outcome for which `view` stands.
    fn get_other_bidders(&self, view: View) -> Bitmap;

    /// Returns those of `observers` to which a proof relay can send the parent's proof by the prevote deadline.
    fn list_reachable_observers(&self, config: &Config, observers: &Bitmap) -> Bitmap;

    fn has_whole_payload(&self) -> bool;

    /// Returns whether Q observations show that no block above the parent is locked.
    fn has_quorum(&self, config: &Config) -> bool;
}

/// A bid for `slot`, with what `proposer` knows about its parent.
pub struct BidStatus<'a> {
    pub config: &'a Config,
    pub rule: &'static dyn VotingRule,
    pub proposer: NodeId,
    pub slot: Slot,
    pub head_slot: Slot,
    pub parent: &'a Block,
    /// When the parts of the parent reached the proposer.
    pub arrivals: Arrivals,
    pub outcome: OutcomeStatus,
    /// The verified evidence in the bid, if any.
    pub bid_evidence: Option<&'a Aggregate>,
    pub knowledge: &'a dyn ParentKnowledge,
}

impl BidStatus<'_> {
    /// A2: the proposer may take this bid at `now`. Returns the support by which [`crate::auction::get_rank`] ranks it.
    pub fn check_bid(&self, now: NodeTime) -> Result<Support, ProposalRejection> {
        let BidStatus { config, proposer, slot, parent, .. } = *self;
        require!(
            config.iter_proposers(slot, parent).any(|node| node == proposer),
            ProposalRejection::NotProposer { node: proposer, slot }
        );
        let support = get_support(config, self.rule, self.outcome, || self.can_quorum_have_data());
        self.check_waiting_time(now, support)?;
        require!(!self.lacks_proof(), ProposalRejection::ProofUnavailable { parent_slot: parent.slot });
        Ok(support)
    }

    /// A4: the proposer has waited long enough for a better bid or for evidence.
    fn check_waiting_time(&self, now: NodeTime, support: Support) -> Result<(), ProposalRejection> {
        let earliest_time = self.config.get_slot_start(self.slot) + self.get_waiting_time(support);
        require!(now >= earliest_time, ProposalRejection::TooEarly { now, earliest_time });
        Ok(())
    }

    /// A4: returns how long into its slot the proposer waits for a better bid or for evidence, before it takes this.
    fn get_waiting_time(&self, support: Support) -> Nanos {
        let [evidence_timeout, bid_timeout] = list_timeouts(self.config);
        let OutcomeStatus { has_timely_evidence, has_late_evidence, is_presumed_timely, .. } = self.outcome;
        match support {
            // V1: the validators may have locked the head.
            _ if self.parent.slot < self.head_slot && !self.knowledge.has_quorum(self.config) => bid_timeout,
            _ if !self.rule.has_evidence(self.config) => 0,
            Support::LateEvidence if self.lacks_only_shard_source() => evidence_timeout,
            Support::LateEvidence if self.expects_timely_observations() => evidence_timeout,
            Support::LateEvidence | Support::EvidenceWithData => 0,
            Support::EvidenceWithoutData if !has_late_evidence => {
                // Without a source of shards, false observations may have completed this evidence, and
                // `late` evidence may follow.
                let has_source =
                    self.can_quorum_have_shards() || !self.knowledge.get_other_bidders(View::Timely).is_empty();
                if has_source || self.config.builder_count == 1 { 0 } else { evidence_timeout }
            }
            _ if has_timely_evidence || has_late_evidence || is_presumed_timely => bid_timeout,
            _ => evidence_timeout,
        }
    }

    /// A2: conclusive evidence without `late` evidence needs no estimate.
    fn can_quorum_have_data(&self) -> bool {
        (self.is_conclusive() && !self.outcome.has_late_evidence)
            || (self.can_quorum_have_shards() && self.can_quorum_have_proof())
    }

    /// Returns whether the bid names a large proof that validators may need (V6), and that neither the proposer nor
    /// the proof relays can send them.
    fn lacks_proof(&self) -> bool {
        self.outcome.claimed_view == View::Timely
            && !self.config.has_small_proofs()
            && self.arrivals.proof.is_none()
            && !self.is_conclusive()
            && !(self.is_half_timely() && self.can_quorum_have_proof())
    }

    /// Returns whether an honest builder or this proposer holds the payload, and so sends the missing shards (A5).
    /// Some bidders may collude with the parent's builder, so bids count only beside the proposer's own arrival.
    fn can_quorum_have_shards(&self) -> bool {
        match self.knowledge.get_other_bidders(View::Timely).len() {
            // Gossip has the delay bound and the prevote round to reach the others from the `timely` validators.
            // Those may be Byzantine except a few holders, so it must also have reached half of the bidders.
            holder_count
                if self.config.availability == Availability::Full
                    && self.is_conclusive_with_own_view()
                    && holder_count >= self.count_bidders_without_payload() =>
            {
                true
            }
            0 if self.config.availability == Availability::Full => is_payload_early(self.config, self.arrivals),
            0 => {
                let late_count = self.knowledge.get_viewers(View::Late).len();
                self.knowledge.has_whole_payload()
                    && can_send_shards(self.config, self.proposer, self.parent, late_count)
            }
            holder_count => {
                holder_count + 1 == self.config.builder_count as usize
                    || is_payload_early(self.config, self.arrivals)
                    || ((self.arrivals.payload.is_some() || self.is_half_timely()) && self.has_every_bidder_payload())
            }
        }
    }

    /// V6: returns whether Q observers have the proof, or can receive it by the prevote deadline.
    fn can_quorum_have_proof(&self) -> bool {
        self.config.has_small_proofs() || {
            let (mut holders, mut observers) =
                (self.knowledge.get_viewers(View::Timely), self.knowledge.get_viewers(View::Late));
            observers.union_with(&holders);
            holders.union_with(&self.knowledge.list_reachable_observers(self.config, &observers));
            holders.len() >= self.config.get_quorum()
        }
    }

    /// Returns whether `proven` lacks only a bid, or this proposer's rebuild, to outrank `late` evidence.
    fn lacks_only_shard_source(&self) -> bool {
        // A sample from one slow validator can keep the proposer's own arrival from being early.
        let has_samples = self.config.availability != Availability::Full && self.outcome.own_view == View::Timely;
        self.outcome.has_timely_evidence
            && (has_samples || is_payload_early(self.config, self.arrivals) || self.is_conclusive_with_own_view())
            && self.can_quorum_have_proof()
    }

    /// Returns whether this proposer had the parent's data early, and outstanding observations can still let `proven`
    /// outrank `late` evidence. False `late` observations can arrive before the `timely` ones.
    fn expects_timely_observations(&self) -> bool {
        let possibly_timely =
            self.config.iter_validators().collect::<Bitmap>().subtract(&self.knowledge.get_viewers(View::Late));
        self.arrivals.is_complete_at(get_early_deadline(self.config, self.parent.slot))
            && !possibly_timely.subtract(&self.knowledge.get_viewers(View::Timely)).is_empty()
            && self.rule.check_threshold(self.config, &self.create_timely_claim(possibly_timely), View::Timely).is_ok()
    }

    /// Returns whether gossip has had a delay bound before the deadline to bring every validator the payload, from which
    /// each derives its shard, and has brought it to every bidder.
    pub(crate) fn has_payload_spread(&self) -> bool {
        self.config.availability == Availability::Full
            && is_payload_early(self.config, self.arrivals)
            && self.has_every_bidder_payload()
    }

    pub(crate) fn has_every_bidder_payload(&self) -> bool {
        self.count_bidders_without_payload() == 0
    }

    fn count_bidders_without_payload(&self) -> usize {
        self.knowledge.get_other_bidders(View::Late).subtract(&self.knowledge.get_other_bidders(View::Timely)).len()
    }

    /// Returns whether half of the validators had the parent's data at the previous deadline. Those observations replace
    /// the arrivals of a proposer on a slow link. They count for one slot only, so false ones cost at most that slot.
    fn is_half_timely(&self) -> bool {
        self.parent.slot + 1 == self.slot
            && 2 * self.knowledge.get_viewers(View::Timely).len() >= self.config.validator_count as usize
    }

    /// Returns whether so many validators are `timely` that the others are not needed.
    pub(crate) fn is_conclusive(&self) -> bool {
        self.bid_evidence.is_some_and(|evidence| self.rule.is_conclusive(self.config, evidence))
            || self.rule.is_conclusive(self.config, &self.create_timely_claim(self.knowledge.get_viewers(View::Timely)))
    }

    /// Returns whether the `timely` observations would be conclusive if this proposer were `timely` too.
    fn is_conclusive_with_own_view(&self) -> bool {
        let mut viewers = self.knowledge.get_viewers(View::Timely);
        viewers.insert(self.proposer);
        self.is_half_timely() && self.rule.is_conclusive(self.config, &self.create_timely_claim(viewers))
    }

    /// Returns unsigned `timely` observations of the parent by `signers`, for comparison with a threshold.
    fn create_timely_claim(&self, signers: Bitmap) -> Aggregate {
        let block = self.parent.get_ref();
        let statement = Statement { kind: StatementKind::Observation(View::Timely), slot: block.slot, block };
        Aggregate { statement, signers, signature: BlsSignature([0; 48]) }
    }
}

/// Returns whether a node had the payload one delay bound before the deadline.
pub(crate) fn is_payload_early(config: &Config, arrivals: Arrivals) -> bool {
    arrivals.payload.is_some_and(|time| time <= get_early_deadline(config, arrivals.slot))
}

/// Returns whether `shard_count` shards of `parent` arrive by the prevote deadline if they are sent after A4's first wait.
pub(crate) fn can_send_shards(config: &Config, sender: NodeId, parent: &Header, shard_count: usize) -> bool {
    let shard_length = config.get_custody_length(parent.payload_length);
    let transfer_time = config.get_upload_time(sender, shard_count * shard_length as usize)
        + config.get_slow_start_time(shard_length.into());
    list_timeouts(config)[0] + config.get_delay_bound() / 3 + transfer_time <= config.timing.prevote_deadline
}
