//! Finds where the run exceeded the fault model, and by what. That explains a violation, and never excuses one.

use super::Checker;
use crate::{ExcessCause, ModelExcess, SlotSet};
use slotsim_types::{Bitmap, NodeId};

impl Checker {
    /// Counts the validators that are faulty at the end of the current frame.
    pub(super) fn check_fault_model(&mut self) {
        let lost_disks = self.list_validators(|node, _| self.has_unrepaired_loss(node));
        self.check_faulty_validators(&lost_disks, &self.conditions.slow_clocks.clone());
    }

    /// Returns whether `node` has lost disk contents by the current frame, and has not repaired them before it.
    pub(super) fn has_unrepaired_loss(&self, node: NodeId) -> bool {
        let state = &self.nodes[node.as_usize()];
        state.future_loss_slot.is_none_or(|slot| slot <= self.current_slot)
            && (state.has_lost_disk_since(self.current_slot)
                || state.has_unrecovered_disk_loss()
                || self.custody.unrepaired.contains(node))
    }

    /// Records an excess if W validators are Byzantine, in `lost_disks` or in `slow_clocks`.
    pub(super) fn check_faulty_validators(&mut self, lost_disks: &Bitmap, slow_clocks: &Bitmap) {
        let byzantine = self.byzantine.clone();
        let mut faulty = byzantine.clone();
        faulty.union_with(lost_disks);
        let mut groups = vec![(&byzantine, "Byzantine"), (lost_disks, "with a lost disk that was not yet repaired")];
        if faulty.len() >= self.witness_threshold {
            self.add_excess(ExcessCause::FaultyValidators, faulty.len(), &groups);
        }
        faulty.union_with(slow_clocks);
        if faulty.len() >= self.witness_threshold && !slow_clocks.is_empty() {
            groups.push((slow_clocks, "with a clock behind by more than clock_skew"));
            self.add_excess(ExcessCause::SlowClocks, faulty.len(), &groups);
        }
    }

    fn add_excess(&mut self, cause: ExcessCause, faulty_count: usize, groups: &[(&Bitmap, &str)]) {
        let slot = self.current_slot.0;
        if let Some(excess) = self.excesses.iter_mut().find(|excess| excess.cause == cause) {
            return excess.slots.push_with_limit(slot, usize::MAX);
        }
        let groups = groups.iter().filter(|(validators, _)| !validators.is_empty());
        let groups: Vec<_> = groups.map(|(validators, fault)| describe_validators(validators, fault)).collect();
        let limit = self.witness_threshold - 1;
        let message =
            format!("{faulty_count} validators were faulty, and {limit} are tolerated: {}", groups.join("; "));
        self.excesses.push(ModelExcess { cause, first_slot: slot, message, slots: [slot].into_iter().collect() });
    }
}

/// Returns a text such as `334 with a slow clock (validators 0-333)`.
pub(super) fn describe_validators(validators: &Bitmap, attribute: &str) -> String {
    let indices: SlotSet = validators.iter().map(|node| u64::from(node.0)).collect();
    format!("{} {attribute} (validators {})", validators.len(), indices.format_ranges())
}
