//! Collects and verifies the observations that a restarted validator waits for (R2).

use crate::follower::Follower;
use slotsim_spec::recovery;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Context, Slot, StatementKind};
use std::sync::Arc;

/// Bounds the aggregates that wait for the block that they name. The oldest are dropped, so that a peer cannot keep
/// valid ones out by naming blocks that do not exist.
const MAX_PENDING_AGGREGATES: usize = 64;

#[derive(Default, Saveable)]
pub struct Recovery {
    /// Unverified observations.
    pending: Vec<Arc<Aggregate>>,
    /// The verified observers of recent slots.
    observers: Vec<(Slot, Bitmap)>,
}

impl Recovery {
    pub fn add_observations(&mut self, context: &Context, aggregates: &[Arc<Aggregate>]) {
        let is_recent = |slot: Slot| slot.0.abs_diff(context.get_slot().0) <= 2;
        self.pending.retain(|aggregate| is_recent(aggregate.statement.slot));
        self.observers.retain(|&(slot, _)| is_recent(slot));
        for aggregate in aggregates.iter().take(MAX_PENDING_AGGREGATES) {
            if matches!(aggregate.statement.kind, StatementKind::Observation(_))
                && is_recent(aggregate.statement.slot)
                && aggregate.signers.is_within(context.config.validator_count)
                && !self.pending.contains(aggregate)
            {
                self.pending.push(aggregate.clone());
            }
        }
        self.pending.drain(..self.pending.len().saturating_sub(MAX_PENDING_AGGREGATES));
    }

    /// Returns the slot t once the head is at least as high as any lock that the validator may have lost.
    pub fn find_recovery_slot(&mut self, context: &mut Context, follower: &Follower) -> Option<Slot> {
        let tip_slot = follower.chain.get_tip_slot();
        let Some(restart_slot) = follower.get_restart_slot() else { return Some(tip_slot) };
        // Observations are verified only if the tip does not suffice.
        recovery::find_recovery_slot(context.config, restart_slot, tip_slot, []).or_else(|| {
            self.verify_pending(context, restart_slot, follower.chain.tree.get_head().reference.slot);
            let observer_stakes =
                self.observers.iter().map(|(slot, observers)| (*slot, context.config.sum_stake(observers)));
            recovery::find_recovery_slot(context.config, restart_slot, tip_slot, observer_stakes)
        })
    }

    fn verify_pending(&mut self, context: &mut Context, restart_slot: Slot, head_slot: Slot) {
        let is_countable = |aggregate: &mut Arc<Aggregate>| {
            recovery::counts_toward_recovery(&aggregate.statement, restart_slot, head_slot)
        };
        for aggregate in self.pending.extract_if(.., is_countable) {
            if context.verify_aggregate(&aggregate) {
                match self.observers.iter_mut().find(|(slot, _)| *slot == aggregate.statement.slot) {
                    Some((_, observers)) => observers.union_with(&aggregate.signers),
                    None => self.observers.push((aggregate.statement.slot, aggregate.signers.clone())),
                }
            }
        }
    }
}
