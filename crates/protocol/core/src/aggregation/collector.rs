//! A proposer's merging of the relays' aggregates of one round.

use super::Groups;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Context, NodeId, Statement, Tally};
use std::sync::Arc;

/// Bounds the aggregates that one relay can make a collector keep.
const MAX_PARTS_PER_RELAY: usize = 64;

/// Verifies only the merged aggregate, and its parts one by one only if that fails.
#[derive(Default, Saveable)]
pub struct Collector {
    tallies: Vec<Tally>,
    /// Relays that sent an invalid aggregate.
    banned_relays: Bitmap,
}

impl Collector {
    /// Returns a collector for a later round of the same slot, which ignores the same relays.
    pub fn create_successor(&self) -> Collector {
        Collector { tallies: Vec::new(), banned_relays: self.banned_relays.clone() }
    }

    pub fn has_seen_invalid_aggregate(&self) -> bool {
        !self.banned_relays.is_empty()
    }

    pub fn add_aggregate(&mut self, groups: &Groups, relay: NodeId, aggregate: Arc<Aggregate>) {
        let Some(group_index) = groups.get_group_index(relay) else { return };
        if self.banned_relays.contains(relay)
            || aggregate.signers.is_empty()
            || !aggregate.signers.is_within(groups.all_validators.len() as u32)
            || !aggregate.signers.iter().all(|signer| groups.are_in_one_group(signer, relay))
            || self.tallies.iter().map(|tally| tally.count_parts(relay)).sum::<usize>() >= MAX_PARTS_PER_RELAY
        {
            return;
        }
        let statement = aggregate.statement;
        let index = self.find_tally_index(&statement).unwrap_or_else(|| {
            self.tallies.push(Tally::new(statement));
            self.tallies.len() - 1
        });
        self.tallies[index].add_part(relay, group_index, aggregate);
    }

    /// Drops the invalid parts before a retry, because they hide the members that it must reach. `recent_signers` are
    /// the signers of a recent certificate, whose parts are probably valid.
    pub fn verify_claims(&mut self, context: &mut Context, recent_signers: &Bitmap) {
        for tally in &mut self.tallies {
            tally.verify_jointly(context, |_| true);
            tally.verify_jointly(context, |relay| recent_signers.contains(relay));
            tally.verify_individually(context, &mut self.banned_relays);
        }
    }

    fn find_tally_index(&self, statement: &Statement) -> Option<usize> {
        self.tallies.iter().position(|tally| tally.merged.statement == *statement)
    }

    /// Iterates over the statements and the signers that relays claim for each. The signatures are placeholders.
    pub fn iter_claims(&self) -> impl Iterator<Item = &Aggregate> {
        self.tallies.iter().map(|tally| &tally.merged)
    }

    /// Returns the claimed signers of the statements that satisfy `is_counted`.
    pub fn get_signers(&self, is_counted: impl Fn(&Statement) -> bool) -> Bitmap {
        let mut signers = Bitmap::default();
        self.iter_claims()
            .filter(|claim| is_counted(&claim.statement))
            .for_each(|claim| signers.union_with(&claim.signers));
        signers
    }

    /// Returns a verified aggregate of `statement` whose signers satisfy `is_sufficient`, if the parts allow one.
    pub fn build_aggregate(
        &mut self,
        context: &mut Context,
        statement: &Statement,
        recent_signers: &Bitmap,
        is_sufficient: impl Fn(&Aggregate) -> bool,
    ) -> Option<Arc<Aggregate>> {
        let index = self.find_tally_index(statement)?;
        let tally = &mut self.tallies[index];
        // The first search for invalid parts is cheap, and the second is complete.
        for attempt in 0..3 {
            if tally.merged.signers.is_empty() || !is_sufficient(&tally.merged) {
                break;
            }
            if let Some(aggregate) = tally.build_aggregate(context) {
                return Some(Arc::new(aggregate));
            }
            if attempt == 0 {
                tally.verify_jointly(context, |relay| recent_signers.contains(relay));
            } else {
                tally.forget_joint_verification();
            }
            tally.verify_individually(context, &mut self.banned_relays);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{BlockRef, BlsSignature, Config};

    #[test]
    fn overlapping_batches_leave_no_gap() {
        let groups = Groups::new(&Config::new_uniform(100, 1));
        let members = &groups.groups[0].members;
        let batches = [(0, 0..4), (0, 4..7), (0, 7..10), (1, 2..9)];
        for first_index in 0..batches.len() {
            let mut collector = Collector::default();
            for (relay, range) in batches.iter().cycle().skip(first_index).take(batches.len()).cloned() {
                let (statement, signers) =
                    (Statement::new_prevote(BlockRef::default()), members[range].iter().copied());
                let aggregate = Aggregate { statement, signers: signers.collect(), signature: BlsSignature([0; 48]) };
                collector.add_aggregate(&groups, members[relay], Arc::new(aggregate));
            }
            assert_eq!(collector.get_signers(|_| true).len(), 10, "first batch {first_index}");
        }
    }
}
