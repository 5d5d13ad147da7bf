//! A proposer's collection of the previous slot's observations into evidence (O3, O4) and into a quorum (R2).

use crate::aggregation::Collector;
use crate::follower::Follower;
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Bitmap, BlockRef, Config, Context, Event, Evidence, NodeId, Slot, Statement, StatementKind, View,
};
use std::sync::Arc;

/// Honest validators name only a few blocks in one slot. Smaller aggregates beyond this many are left out.
const MAX_QUORUM_STATEMENTS: usize = 16;

pub enum Publication {
    /// For the builders.
    Evidence(Evidence),
    /// For every node, after a slot without a vote certificate.
    Quorum(Vec<Arc<Aggregate>>),
}

#[derive(Saveable)]
pub struct ObservationCollection {
    slot: Slot,
    collector: Collector,
    /// Apart from the observations, because they show no lock and so must not count toward R2.
    uncertified_views: Collector,
    evidence: Vec<(BlockRef, View, Evidence)>,
    /// The observations have had their time, so `timely` evidence is no longer held back until it is conclusive.
    pub is_overdue: bool,
    is_quorum_published: bool,
    /// O5: some node may need evidence.
    pub is_demanded: bool,
    /// One of them is a validator, whose view may therefore be `late`.
    may_have_late_view: bool,
}

impl ObservationCollection {
    pub fn new(slot: Slot) -> ObservationCollection {
        ObservationCollection {
            slot,
            collector: Collector::default(),
            uncertified_views: Collector::default(),
            evidence: Vec::new(),
            is_overdue: false,
            is_quorum_published: false,
            is_demanded: false,
            may_have_late_view: false,
        }
    }

    pub fn add_demand(&mut self, may_be_late: bool) {
        self.is_demanded = true;
        self.may_have_late_view |= may_be_late;
    }

    /// O6: returns whether the absence of demands shows that every validator inside the delay bound is `timely` for `block`.
    pub fn is_presumed_timely(&self, config: &Config, follower: &Follower, block: BlockRef) -> bool {
        let tip = follower.chain.tree.get_tip();
        follower.protocol.voting_rule.observes_on_demand(config)
            && !self.may_have_late_view
            && (tip.reference, tip.view, block.slot) == (block, View::Timely, self.slot)
    }

    pub fn add_aggregate(&mut self, follower: &Follower, relay: NodeId, aggregate: Arc<Aggregate>) {
        self.add_demand(aggregate.statement.kind.get_view() == Some(View::Late));
        let collector = match aggregate.statement.kind {
            StatementKind::UncertifiedView(_) => &mut self.uncertified_views,
            _ => &mut self.collector,
        };
        collector.add_aggregate(&follower.protocol.groups, relay, aggregate);
    }

    pub fn has_seen_invalid_aggregate(&self) -> bool {
        self.collector.has_seen_invalid_aggregate()
    }

    pub fn get_observers(&self) -> Bitmap {
        self.collector.get_signers(|_| true)
    }

    /// Returns the validators that are claimed to have `view` of `block`.
    pub fn get_viewers(&self, block: BlockRef, view: View) -> Bitmap {
        let is_counted = |statement: &Statement| statement.block == block && statement.kind.get_view() == Some(view);
        let mut viewers = self.collector.get_signers(is_counted);
        viewers.union_with(&self.uncertified_views.get_signers(is_counted));
        viewers
    }

    pub fn find_evidence(&self, block: BlockRef, view: View) -> Option<&Evidence> {
        self.evidence.iter().find(|known| (known.0, known.1) == (block, view)).map(|(_, _, evidence)| evidence)
    }

    pub fn has_evidence(&self, block: BlockRef) -> bool {
        self.evidence.iter().any(|&(known, ..)| known == block)
    }

    /// Returns whether a quorum is claimed to have observed blocks up to `block_slot`, as R2 counts them.
    pub fn has_quorum(&self, context: &Context, block_slot: Slot) -> bool {
        context.config.is_quorum(&self.collector.get_signers(|statement| statement.block.slot <= block_slot))
    }

    fn needs_quorum(&self, follower: &Follower) -> bool {
        !self.is_quorum_published && follower.chain.get_tip_slot() < self.slot
    }

    /// Returns the validators whose observations have arrived, if more are needed. `expects_timely_observations`
    /// returns whether outstanding ones may overrule `late` evidence.
    pub fn get_observers_if_incomplete(
        &self,
        context: &Context,
        follower: &Follower,
        expects_timely_observations: impl Fn() -> bool,
    ) -> Option<Bitmap> {
        let (config, head) = (context.config, follower.chain.tree.get_head());
        // A4: the relay of the `timely` observations may be the slow validator that completed the `late` evidence.
        let may_overrule_late_evidence =
            || self.find_evidence(head.reference, View::Late).is_some() && expects_timely_observations();
        let needs_evidence = follower.protocol.voting_rule.has_evidence(config)
            && (!self.has_evidence(head.reference) || may_overrule_late_evidence());
        let is_in_time = (config.get_observation_deadline(self.slot)..config.get_prevote_deadline(self.slot + 1))
            .contains(&context.now);
        (is_in_time && (needs_evidence || self.needs_quorum(follower))).then(|| self.get_observers())
    }

    pub fn poll_publication(&mut self, context: &mut Context, follower: &Follower) -> Option<Publication> {
        let block = follower.chain.tree.get_head().reference;
        for view in [View::Late, View::Timely] {
            if self.find_evidence(block, view).is_none()
                && let Some(evidence) = self.build_evidence(context, follower, block, view)
            {
                self.evidence.push((block, view, evidence.clone()));
                context.report(Event::EvidenceFormed { slot: self.slot + 1, block, view });
                return Some(Publication::Evidence(evidence));
            }
        }
        self.build_quorum(context, follower).map(Publication::Quorum)
    }

    fn build_evidence(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        block: BlockRef,
        view: View,
    ) -> Option<Evidence> {
        let (config, rule) = (context.config, follower.protocol.voting_rule);
        // Conclusive evidence spares every builder a second bid, and without faults it follows within milliseconds.
        let needs_conclusion = view == View::Timely
            && !self.is_overdue
            && !self.has_evidence(block)
            && context.now < config.get_slot_start(self.slot + 1);
        let is_sufficient = |claim: &Aggregate| {
            rule.meets_threshold(config, claim, view) && (!needs_conclusion || rule.is_conclusive(config, claim))
        };
        let recent_signers = &follower.chain.tree.get_head_certificate().signers;
        let statement = Statement { kind: StatementKind::Observation(view), slot: self.slot, block };
        if let Some(observations) = self.collector.build_aggregate(context, &statement, recent_signers, is_sufficient) {
            return Some(Arc::new(vec![observations]));
        }
        // O4: some validators, or all, did not know at the deadline that the block was certified.
        let uncertified_statement = Statement { kind: StatementKind::UncertifiedView(view), ..statement };
        let claim = self.uncertified_views.iter_claims().find(|claim| claim.statement == uncertified_statement)?;
        if !is_sufficient(&Aggregate { signers: self.get_viewers(block, view), ..claim.clone() }) {
            return None;
        }
        let parts: Vec<_> = [(&mut self.collector, statement), (&mut self.uncertified_views, uncertified_statement)]
            .into_iter()
            .filter_map(|(collector, statement)| {
                collector.build_aggregate(context, &statement, recent_signers, |_| true)
            })
            .collect();
        rule.is_evidence(config, &parts, block, view).then(|| Arc::new(parts))
    }

    fn build_quorum(&mut self, context: &mut Context, follower: &Follower) -> Option<Vec<Arc<Aggregate>>> {
        let head_slot = follower.chain.tree.get_head().reference.slot;
        if !self.needs_quorum(follower) || !self.has_quorum(context, head_slot) {
            return None;
        }
        let claims = self.collector.iter_claims().filter(|claim| claim.statement.block.slot <= head_slot);
        let mut statements: Vec<_> =
            claims.map(|claim| (context.config.sum_stake(&claim.signers), claim.statement)).collect();
        statements.sort_by_key(|&(stake, _)| std::cmp::Reverse(stake));
        statements.truncate(MAX_QUORUM_STATEMENTS);
        let recent_signers = &follower.chain.tree.get_head_certificate().signers;
        let aggregates: Vec<_> = statements
            .iter()
            .filter_map(|(_, statement)| self.collector.build_aggregate(context, statement, recent_signers, |_| true))
            .collect();
        let observers: Bitmap = aggregates.iter().flat_map(|aggregate| aggregate.signers.iter()).collect();
        self.is_quorum_published = context.config.is_quorum(&observers);
        self.is_quorum_published.then_some(aggregates)
    }
}
