//! The relays' aggregates of one statement: the choice of disjoint ones, and the search for invalid ones.

use crate::{Aggregate, Bitmap, BlsSignature, Context, NodeId, Statement};
use slotsim_state::Saveable;
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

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
    group_index: usize,
    signer_count: usize,
    is_merged: bool,
    verification: Verification,
}

/// What the parts of one group claim. Signers of different groups never overlap.
#[derive(Default, Saveable)]
struct GroupParts {
    part_indices: Vec<usize>,
    claimed: Bitmap,
    /// The number of signers in the merged parts.
    merged_count: usize,
}

#[derive(Saveable)]
pub struct Tally {
    /// The statement and the signers of the merged parts, which are disjoint. Its signature is not yet computed.
    pub merged: Aggregate,
    parts: Vec<Part>,
    /// This and `part_counts` index `parts`, so that the cost of a new part does not grow with the other groups' parts.
    groups: Vec<GroupParts>,
    part_counts: BTreeMap<NodeId, usize>,
}

impl Tally {
    pub fn new(statement: Statement) -> Tally {
        let merged = Aggregate { statement, signers: Bitmap::default(), signature: BlsSignature([0; 48]) };
        Tally { merged, parts: Vec::new(), groups: Vec::new(), part_counts: BTreeMap::new() }
    }

    pub fn count_parts(&self, relay: NodeId) -> usize {
        self.part_counts.get(&relay).copied().unwrap_or(0)
    }

    /// Adds the `aggregate` of `relay`. Its signers must all be members of group `group_index`.
    pub fn add_part(&mut self, relay: NodeId, group_index: usize, aggregate: Arc<Aggregate>) {
        let is_merged = self.merged.signers.count_common(&aggregate.signers) == 0;
        let (signer_count, verification) = (aggregate.signers.len(), Verification::None);
        self.push_part(Part { aggregate, relay, group_index, signer_count, is_merged, verification });
        if !is_merged {
            self.merge_group(group_index);
        }
    }

    fn push_part(&mut self, part: Part) {
        self.groups.resize_with(self.groups.len().max(part.group_index + 1), GroupParts::default);
        let group = &mut self.groups[part.group_index];
        group.part_indices.push(self.parts.len());
        group.claimed.union_with(&part.aggregate.signers);
        if part.is_merged {
            group.merged_count += part.signer_count;
            self.merged.signers.union_with(&part.aggregate.signers);
        }
        *self.part_counts.entry(part.relay).or_default() += 1;
        self.parts.push(part);
    }

    /// Chooses the disjoint parts of one group anew, if that gains signers. Relays split the same members into different
    /// batches, so the largest parts can leave gaps, whereas all parts of one relay leave none.
    fn merge_group(&mut self, group_index: usize) {
        let Some(group) = self.groups.get_mut(group_index).filter(|group| group.merged_count < group.claimed.len())
        else {
            return;
        };
        let mut indices = group.part_indices.clone();
        let relays: Bitmap = indices.iter().map(|&index| self.parts[index].relay).collect();
        // The first choice extends the present one.
        for relay in [None].into_iter().chain(relays.iter().map(Some)) {
            indices.sort_by_key(|&index| {
                let part = &self.parts[index];
                let is_preferred = relay.map_or(part.is_merged, |relay| part.relay == relay);
                Reverse((is_preferred, part.signer_count, part.verification))
            });
            let mut signers = Bitmap::default();
            let choose_part = |&index: &usize| {
                let part_signers = &self.parts[index].aggregate.signers;
                let is_disjoint = signers.count_common(part_signers) == 0;
                if is_disjoint {
                    signers.union_with(part_signers);
                }
                is_disjoint
            };
            let choices: Vec<_> = indices.iter().map(choose_part).collect();
            if signers.len() > group.merged_count {
                group.merged_count = signers.len();
                indices.iter().zip(choices).for_each(|(&index, is_chosen)| self.parts[index].is_merged = is_chosen);
                self.merged.signers = self.merged.signers.subtract(&group.claimed);
                self.merged.signers.union_with(&signers);
            }
            if group.merged_count == group.claimed.len() {
                break;
            }
        }
    }

    /// Removes the parts of `relay`, except those that were verified individually.
    fn remove_parts(&mut self, relay: NodeId) {
        let parts = std::mem::replace(self, Tally::new(self.merged.statement)).parts;
        let is_kept = |part: &Part| part.relay != relay || part.verification == Verification::Individual;
        parts.into_iter().filter(is_kept).for_each(|part| self.push_part(part));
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
            self.remove_parts(relay);
            self.merge_group(group_index);
        }
    }
}
