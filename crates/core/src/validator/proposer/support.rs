//! A2 and A4: how sure a proposer is that a quorum will prevote the outcome that a bid gives its parent.

use super::observations::ObservationCollection;
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_types::{
    Aggregate, Availability, Bitmap, BlsSignature, Config, Context, Evidence, Header, Nanos, Slot, Statement,
    StatementKind, View,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    /// No evidence, and the proposer's own view differs.
    None,
    /// No evidence, but the proposer's own view agrees, or the voting rule has no evidence.
    OwnView,
    /// `timely` evidence, but the quorum needs `late` validators that may lack their shard or a large proof (A5).
    EvidenceWithoutData,
    Evidence,
}

/// One outcome of one parent, with what a proposer knows about it.
pub struct Prospect<'a> {
    pub follower: &'a Follower,
    observations: &'a ObservationCollection,
    pub parent: &'a Entry,
    view: View,
    /// The verified evidence in the bid, if any.
    bid_evidence: Option<&'a Aggregate>,
}

impl<'a> Prospect<'a> {
    pub fn new(
        follower: &'a Follower,
        observations: &'a ObservationCollection,
        parent: &'a Entry,
        header: &'a Header,
        has_valid_evidence: bool,
    ) -> Prospect<'a> {
        let bid_evidence = header.evidence.as_deref().filter(|_| has_valid_evidence);
        Prospect { follower, observations, parent, view: header.get_claimed_view(), bid_evidence }
    }

    pub fn get_support(&self, config: &Config) -> Support {
        let parent = self.parent.reference;
        let has_evidence = self.bid_evidence.is_some() || self.observations.find_evidence(parent, self.view).is_some();
        match self.view {
            _ if !self.follower.protocol.voting_rule.has_evidence(config) => Support::OwnView,
            // B3: genesis has one outcome.
            View::Late if has_evidence || parent.slot == Slot::GENESIS => Support::Evidence,
            View::Timely if has_evidence => {
                let has_data = (config.has_small_proofs() && has_payload_spread(config, self.parent))
                    || (self.is_conclusive(config) && !self.has_late_evidence());
                if has_data { Support::Evidence } else { Support::EvidenceWithoutData }
            }
            view if view == self.parent.view => Support::OwnView,
            _ => Support::None,
        }
    }

    /// `late` evidence can stand beside a `timely` quorum after disks are lost, or through equivocation.
    fn has_late_evidence(&self) -> bool {
        self.observations.find_evidence(self.parent.reference, View::Late).is_some()
    }

    /// Returns whether the bid names a large proof that validators may need (V6) and the proposer cannot send them.
    pub fn lacks_proof(&self, config: &Config) -> bool {
        self.view == View::Timely
            && !config.has_small_proofs()
            && self.parent.proof.is_none()
            && !self.is_conclusive(config)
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
        let (rule, block) = (self.follower.protocol.voting_rule, self.parent.reference);
        self.bid_evidence.is_some_and(|evidence| rule.is_conclusive(config, evidence)) || {
            let statement = Statement { kind: StatementKind::Observation(View::Timely), slot: block.slot, block };
            let signers = self.get_viewers(View::Timely);
            rule.is_conclusive(config, &Aggregate { statement, signers, signature: BlsSignature([0; 48]) })
        }
    }

    /// A4: returns how long into its slot the proposer waits for a better bid or for evidence, before it takes this.
    pub fn get_waiting_time(&self, context: &Context, support: Support) -> Nanos {
        let (config, observations) = (context.config, self.observations);
        let [evidence_timeout, bid_timeout] = list_timeouts(config);
        let (parent, head) = (self.parent.reference, self.follower.chain.tree.get_head().reference);
        match support {
            // V1: the validators may have locked the head.
            _ if parent.slot < head.slot && !observations.has_quorum(context, parent.slot) => bid_timeout,
            _ if !self.follower.protocol.voting_rule.has_evidence(config) => 0,
            Support::Evidence => 0,
            Support::EvidenceWithoutData if !self.has_late_evidence() => 0,
            _ if observations.has_evidence(parent) => bid_timeout,
            _ => evidence_timeout,
        }
    }
}

/// Returns how long a proposer waits for evidence, and for a bid that agrees with its evidence. After the first, a
/// block still has three quarters of the prevote round for its two hops. Builders stop bidding at the second.
pub fn list_timeouts(config: &Config) -> [Nanos; 2] {
    [config.timing.prevote_deadline / 4, config.timing.prevote_deadline / 2]
}

/// Returns whether gossip has had a delay bound before the deadline to bring every validator the payload of `entry`,
/// from which each derives its shard.
pub fn has_payload_spread(config: &Config, entry: &Entry) -> bool {
    let latest_arrival = config.get_observation_deadline(entry.reference.slot) - config.get_delay_bound();
    config.availability == Availability::Full && entry.payload_received_at.is_some_and(|time| time <= latest_arrival)
}
