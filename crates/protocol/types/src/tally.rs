//! The relays' aggregates of one statement: the choice of disjoint ones, and the search for invalid ones.

use crate::{Aggregate, Bitmap, BlsSignature, Context, NodeId, Statement};
use slotsim_state::Saveable;
use std::{cmp::Reverse, sync::Arc};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Saveable)]
enum Verification {
    None,
    /// Valid in a sum with other parts. Two faulty relays can make their errors cancel.
    Joint,
    Individual,
}

#[derive(Saveable)]
struct Part {
    aggregate: Arc<Aggregate>,
    relay: NodeId,
    group_index: Option<usize>,
    signer_count: usize,
    is_merged: bool,
    verification: Verification,
}

#[derive(Saveable)]
pub struct Tally {
    /// The statement and the signers of the merged parts, which are disjoint. Its signature is not yet computed.
    pub merged: Aggregate,
    parts: Vec<Part>,
}

impl Tally {
    pub fn new(statement: Statement) -> Tally {
        let merged = Aggregate { statement, signers: Bitmap::default(), signature: BlsSignature([0; 48]) };
        Tally { merged, parts: Vec::new() }
    }

    pub fn count_parts(&self, relay: NodeId) -> usize {
        self.parts.iter().filter(|part| part.relay == relay).count()
    }

    pub fn add_part(&mut self, relay: NodeId, group_index: Option<usize>, aggregate: Arc<Aggregate>) {
        let is_merged = self.merged.signers.count_common(&aggregate.signers) == 0;
        if is_merged {
            self.merged.signers.union_with(&aggregate.signers);
        }
        let (signer_count, verification) = (aggregate.signers.len(), Verification::None);
        self.parts.push(Part { aggregate, relay, group_index, signer_count, is_merged, verification });
        if !is_merged {
            self.merge_group(group_index);
        }
    }

    /// Chooses the disjoint parts of one group anew, if that gains signers. Relays split the same members into different
    /// batches, so the largest parts can leave gaps, whereas all parts of one relay leave none.
    fn merge_group(&mut self, group_index: Option<usize>) {
        let mut parts: Vec<_> = self.parts.iter_mut().filter(|part| part.group_index == group_index).collect();
        let mut claimed = Bitmap::default();
        parts.iter().for_each(|part| claimed.union_with(&part.aggregate.signers));
        let mut best_count: usize = parts.iter().filter(|part| part.is_merged).map(|part| part.signer_count).sum();
        if best_count == claimed.len() {
            return;
        }
        let relays: Bitmap = parts.iter().map(|part| part.relay).collect();
        // The first choice extends the present one.
        for relay in [None].into_iter().chain(relays.iter().map(Some)) {
            let is_preferred = |part: &Part| relay.map_or(part.is_merged, |relay| part.relay == relay);
            parts.sort_by_key(|part| Reverse((is_preferred(part), part.signer_count, part.verification)));
            let mut signers = Bitmap::default();
            let choose_part = |part: &&mut Part| {
                let is_disjoint = signers.count_common(&part.aggregate.signers) == 0;
                if is_disjoint {
                    signers.union_with(&part.aggregate.signers);
                }
                is_disjoint
            };
            let choices: Vec<_> = parts.iter().map(choose_part).collect();
            if signers.len() > best_count {
                best_count = signers.len();
                parts.iter_mut().zip(choices).for_each(|(part, is_chosen)| part.is_merged = is_chosen);
            }
        }
        self.update_signers();
    }

    fn update_signers(&mut self) {
        self.merged.signers = Bitmap::default();
        for part in self.parts.iter().filter(|part| part.is_merged) {
            self.merged.signers.union_with(&part.aggregate.signers);
        }
    }

    fn combine_parts(&self, context: &mut Context, is_included: impl Fn(&Part) -> bool) -> Option<Aggregate> {
        let (mut signers, mut signatures) = (Bitmap::default(), Vec::new());
        for part in self.parts.iter().filter(|part| part.is_merged && is_included(part)) {
            signers.union_with(&part.aggregate.signers);
            signatures.push(part.aggregate.signature);
        }
        Some(Aggregate {
            statement: self.merged.statement,
            signers,
            signature: context.combine_signatures(&signatures)?,
        })
    }

    /// Returns the sum of the merged parts if it is valid.
    pub fn build_aggregate(&self, context: &mut Context) -> Option<Aggregate> {
        let is_verified =
            self.parts.iter().all(|part| !part.is_merged || part.verification == Verification::Individual);
        self.combine_parts(context, |_| true).filter(|aggregate| is_verified || context.verify_aggregate(aggregate))
    }

    /// Verifies the sum of the unverified merged parts whose relay satisfies `is_included`.
    pub fn verify_jointly(&mut self, context: &mut Context, is_included: impl Fn(NodeId) -> bool) {
        let is_due = |part: &Part| part.is_merged && part.verification == Verification::None && is_included(part.relay);
        if self.combine_parts(context, is_due).is_some_and(|aggregate| context.verify_aggregate(&aggregate)) {
            self.parts.iter_mut().filter(|part| is_due(part)).for_each(|part| part.verification = Verification::Joint);
        }
    }

    /// Makes the jointly verified parts unverified again.
    pub fn forget_joint_verification(&mut self) {
        let parts = self.parts.iter_mut().filter(|part| part.verification == Verification::Joint);
        parts.for_each(|part| part.verification = Verification::None);
    }

    /// Verifies each unverified merged part, and replaces the parts of the relays that have sent an invalid one.
    pub fn verify_individually(&mut self, context: &mut Context, banned_relays: &mut Bitmap) {
        let is_due = |part: &&mut Part| part.is_merged && part.verification == Verification::None;
        while let Some(part) = self.parts.iter_mut().find(is_due) {
            if !banned_relays.contains(part.relay) && context.verify_aggregate(&part.aggregate) {
                part.verification = Verification::Individual;
                continue;
            }
            let (relay, group_index) = (part.relay, part.group_index);
            banned_relays.insert(relay);
            self.parts.retain(|part| part.relay != relay || part.verification == Verification::Individual);
            self.update_signers();
            self.merge_group(group_index);
        }
    }
}
