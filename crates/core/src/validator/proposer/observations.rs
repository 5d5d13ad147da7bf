//! A proposer's collection of the previous slot's observations into evidence (O3) and into a quorum (R2).

use crate::aggregation::Collector;
use crate::follower::Follower;
use slotsim_types::{Aggregate, Bitmap, BlockRef, Context, NodeId, Slot, Statement, StatementKind, View};
use std::sync::Arc;

/// Honest validators name only a few blocks in one slot. Smaller aggregates beyond this many are left out.
const MAX_QUORUM_STATEMENTS: usize = 16;

pub enum Publication {
    /// For the builders.
    Evidence(Arc<Aggregate>),
    /// For every node, after a slot without a vote certificate.
    Quorum(Vec<Arc<Aggregate>>),
}

pub struct ObservationCollection {
    slot: Slot,
    collector: Collector,
    published_evidence: Vec<(BlockRef, View)>,
    is_quorum_published: bool,
}

impl ObservationCollection {
    pub fn new(slot: Slot) -> ObservationCollection {
        ObservationCollection {
            slot,
            collector: Collector::default(),
            published_evidence: Vec::new(),
            is_quorum_published: false,
        }
    }

    pub fn add_aggregate(&mut self, follower: &Follower, relay: NodeId, aggregate: Arc<Aggregate>) {
        self.collector.add_aggregate(&follower.protocol.groups, relay, aggregate);
    }

    pub fn has_seen_invalid_aggregate(&self) -> bool {
        self.collector.has_seen_invalid_aggregate()
    }

    pub fn get_observers(&self) -> Bitmap {
        self.collector.get_signers(|_| true)
    }

    /// Returns whether a quorum is claimed to have observed blocks up to the head, as R2 counts them.
    pub fn has_quorum(&self, context: &Context, follower: &Follower) -> bool {
        let head_slot = follower.chain.tree.get_head().reference.slot;
        self.collector.get_signers(|statement| statement.block.slot <= head_slot).len() >= context.config.get_quorum()
    }

    fn needs_quorum(&self, follower: &Follower) -> bool {
        !self.is_quorum_published && follower.chain.get_tip_slot() < self.slot
    }

    /// Returns the validators whose observations have arrived, if more are needed.
    pub fn get_observers_if_incomplete(&self, context: &Context, follower: &Follower) -> Option<Bitmap> {
        let head = follower.chain.tree.get_head().reference;
        let needs_evidence = follower.protocol.voting_rule.get_evidence_threshold(context.config, View::Late).is_some()
            && self.published_evidence.iter().all(|&(block, _)| block != head);
        let is_in_time = context.now < context.config.get_prevote_deadline(self.slot + 1);
        (is_in_time && (needs_evidence || self.needs_quorum(follower))).then(|| self.get_observers())
    }

    pub fn poll_publication(&mut self, context: &mut Context, follower: &Follower) -> Option<Publication> {
        let (config, rule, head) =
            (context.config, follower.protocol.voting_rule, follower.chain.tree.get_head().reference);
        let recent_signers = &follower.chain.tree.get_head_certificate().signers;
        for view in [View::Timely, View::Late] {
            let statement = Statement { kind: StatementKind::Observation(view), slot: self.slot, block: head };
            if !self.published_evidence.contains(&(head, view))
                && let Some(evidence) = self.collector.build_aggregate(context, &statement, recent_signers, |merged| {
                    rule.is_evidence(config, merged, head, view)
                })
            {
                self.published_evidence.push((head, view));
                return Some(Publication::Evidence(evidence));
            }
        }
        if !self.needs_quorum(follower) || !self.has_quorum(context, follower) {
            return None;
        }
        let claims = self.collector.iter_claims().filter(|claim| claim.statement.block.slot <= head.slot);
        let mut statements: Vec<_> = claims.map(|claim| (claim.signers.len(), claim.statement)).collect();
        statements.sort_by_key(|&(signer_count, _)| std::cmp::Reverse(signer_count));
        statements.truncate(MAX_QUORUM_STATEMENTS);
        let aggregates: Vec<_> = statements
            .iter()
            .filter_map(|(_, statement)| self.collector.build_aggregate(context, statement, recent_signers, |_| true))
            .collect();
        let observers: Bitmap = aggregates.iter().flat_map(|aggregate| aggregate.signers.iter()).collect();
        self.is_quorum_published = observers.len() >= config.get_quorum();
        self.is_quorum_published.then_some(Publication::Quorum(aggregates))
    }
}
