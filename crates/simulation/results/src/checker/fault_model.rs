//! Finds where the run exceeded the fault model, and by what. That explains a violation, and never excuses one.

use super::Checker;
use crate::{ExcessCause, ModelExcess, SlotSet};
use slotsim_types::{Bitmap, Config, NodeId};

impl Checker {
    /// Checks the limits of the fault model at the end of the current frame.
    pub(super) fn check_fault_model(&mut self) {
        let lost_disks = self.list_validators(|node, state| {
            state.has_lost_disk_since(self.current_slot)
                || state.has_unrecovered_disk_loss()
                || self.custody.unrepaired.contains(node)
        });
        self.check_faulty_validators(&lost_disks, &self.conditions.slow_clocks.clone());
        self.check_recovery_clocks();
    }

    /// Records an excess if a node recovers from a disk loss while clocks are more than one slot apart (R1).
    fn check_recovery_clocks(&mut self) {
        let states = (0..).map(NodeId).zip(&self.nodes);
        let mut nodes: Bitmap =
            states.filter_map(|(node, state)| state.has_lost_disk_since(self.current_slot).then_some(node)).collect();
        nodes.union_with(&self.unrecovered_nodes);
        if let Some(clocks) = self.next_diverged_clocks.take().filter(|_| !nodes.is_empty()) {
            self.add_excess(ExcessCause::RecoveryClocks, |checker| {
                let [nodes, clocks] = [&nodes, &clocks].map(|nodes| describe_nodes(&checker.config, nodes));
                format!("recovery from a lost disk ({nodes}) needs clocks within one slot, and offsets ({clocks}) exceeded that")
            });
        }
        let is_unrecovered = |node: &NodeId| {
            let state = &self.nodes[node.as_usize()];
            state.is_down || state.is_recovering || state.is_catching_up
        };
        self.unrecovered_nodes = nodes.iter().filter(is_unrecovered).collect();
    }

    /// Records an excess if W validators are Byzantine, in `lost_disks` or in `slow_clocks`.
    pub(super) fn check_faulty_validators(&mut self, lost_disks: &Bitmap, slow_clocks: &Bitmap) {
        let byzantine = self.byzantine.clone();
        let mut faulty = byzantine.clone();
        faulty.union_with(lost_disks);
        let mut groups = vec![(&byzantine, "Byzantine"), (lost_disks, "with a lost disk that was not yet repaired")];
        if faulty.len() >= self.witness_threshold {
            self.add_validator_excess(ExcessCause::FaultyValidators, faulty.len(), &groups);
        }
        faulty.union_with(slow_clocks);
        if faulty.len() >= self.witness_threshold && !slow_clocks.is_empty() {
            groups.push((slow_clocks, "with a clock behind by more than clock_skew"));
            self.add_validator_excess(ExcessCause::SlowClocks, faulty.len(), &groups);
        }
    }

    fn add_validator_excess(&mut self, cause: ExcessCause, faulty_count: usize, groups: &[(&Bitmap, &str)]) {
        self.add_excess(cause, |checker| {
            let groups = groups.iter().filter(|(validators, _)| !validators.is_empty());
            let groups: Vec<_> = groups.map(|(validators, fault)| describe_validators(validators, fault)).collect();
            let limit = checker.witness_threshold - 1;
            format!("{faulty_count} validators were faulty, and {limit} are tolerated: {}", groups.join("; "))
        });
    }

    fn add_excess(&mut self, cause: ExcessCause, format_message: impl FnOnce(&Checker) -> String) {
        let slot = self.current_slot.0;
        if let Some(excess) = self.excesses.iter_mut().find(|excess| excess.cause == cause) {
            return excess.slots.push(slot);
        }
        let message = format_message(self);
        self.excesses.push(ModelExcess { cause, first_slot: slot, message, slots: [slot].into_iter().collect() });
    }
}

/// Returns a text such as `validators 0-3 and builders 1`.
fn describe_nodes(config: &Config, nodes: &Bitmap) -> String {
    let roles = [("validators", 0..config.validator_count), ("builders", config.validator_count..u32::MAX)];
    let texts = roles.into_iter().filter_map(|(role, ids)| {
        let nodes = nodes.iter().filter(|node| ids.contains(&node.0));
        let indices: SlotSet = nodes.map(|node| u64::from(node.0 - ids.start)).collect();
        (indices.slot_count > 0).then(|| format!("{role} {}", indices.format_ranges()))
    });
    texts.collect::<Vec<_>>().join(" and ")
}

/// Returns a text such as `334 with a slow clock (validators 0-333)`.
pub(super) fn describe_validators(validators: &Bitmap, attribute: &str) -> String {
    let indices: SlotSet = validators.iter().map(|node| u64::from(node.0)).collect();
    format!("{} {attribute} (validators {})", validators.len(), indices.format_ranges())
}
