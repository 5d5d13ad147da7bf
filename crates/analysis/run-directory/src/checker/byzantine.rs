//! Follows which validators are Byzantine at each time.
//!
//! A validator is Byzantine from the start of a fault until a block after the fault's last slot has a vote certificate.
//! Until then, what it signed can still decide an outcome.

use super::{Checker, describe_node};
use crate::recording::{Action, Frame, SampleKind, SlotConditions};
use slotsim_types::{Bitmap, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct ByzantineFaults {
    /// Validators that have a Byzantine fault in any slot.
    scheduled: Bitmap,
    /// Those that have one during the current frame.
    pub active: Bitmap,
    /// Conflicts that scheduled validators signed during the latest frame. A fault follows the validator's clock, so
    /// `clock_skew` lets it begin before its slot does.
    pending_conflicts: Vec<(NodeId, Slot, String)>,
    /// The slots in which each validator was Byzantine, as long as its events of those slots may arrive in a later frame.
    unobserved_slots: BTreeMap<NodeId, BTreeSet<Slot>>,
    /// The slots of each validator's fault that have begun in true time, and that its slow clock may still have to reach.
    slow_clock_slots: BTreeMap<NodeId, BTreeSet<Slot>>,
}

impl Checker {
    /// Takes the faults of `frame`, before any of its events.
    pub(super) fn update_byzantine_validators(&mut self, frame: &Frame) {
        let faults = &mut self.byzantine_faults;
        faults.scheduled.union_with(&frame.faults.byzantine);
        faults.active = faults.scheduled.subtract(&self.conditions.dormant_byzantine);
        // `clock_skew` also lets a fault end after its slot does.
        let settled_slot = self.saved_slot.min(frame.slot - 2);
        let is_unobserved = |node: NodeId| self.unobserved.contains(node);
        faults.unobserved_slots.retain(|&node, _| is_unobserved(node));
        for node in std::mem::take(&mut self.byzantine).iter().filter(|&node| is_unobserved(node)) {
            // `fast_clocks` still describes the previous frame.
            let clocks = self.fast_clocks.iter().flatten().filter(|(_, validators)| validators.contains(node));
            let shown_slots = clocks.map(|(&slot, _)| slot).chain([frame.slot - 1]);
            faults.unobserved_slots.entry(node).or_default().extend(shown_slots);
        }
        for node in faults.scheduled.iter() {
            let Some(state) = self.nodes.get_mut(node.as_usize()) else { continue };
            if let Some(slots) = faults.slow_clock_slots.get_mut(&node) {
                *slots = slots.split_off(&state.saved_slot);
                if is_unobserved(node) {
                    faults.unobserved_slots.entry(node).or_default().extend(slots.iter());
                }
            }
            if faults.active.contains(node) {
                state.fault_slot = Some(frame.slot);
                if self.conditions.slow_clocks.contains(node) {
                    faults.slow_clock_slots.entry(node).or_default().insert(frame.slot);
                }
            }
            if faults.active.contains(node) || state.fault_slot > Some(settled_slot) {
                (state.byzantine_slot, state.signing) = (Some(frame.slot), Default::default());
                self.byzantine.insert(node);
            }
        }
        self.check_pending_conflicts();
    }

    /// Removes from the next `frame` the times to save of the slots that no honest node has saved by its end, because
    /// they would precede `saved_in_slot`.
    pub fn remove_early_byzantine_saves(&self, frame: &mut Frame, conditions: &SlotConditions) {
        let mut scheduled = frame.faults.byzantine.clone();
        scheduled.union_with(&self.byzantine_faults.scheduled);
        let mut byzantine = scheduled.subtract(&conditions.dormant_byzantine);
        byzantine.union_with(&self.byzantine);
        let saved_slot = (frame.histories.iter())
            .filter(|history| history.nodes.count_common(&byzantine) < history.nodes.len())
            .flat_map(|history| history.action_indices.iter().map(|&index| &frame.actions[index as usize]))
            .filter(|action| matches!(action, Action::Saved(_)))
            .fold(self.saved_slot, |slot, action| slot.max(action.get_slot()));
        frame.samples.retain(|&(slot, kind), _| kind != SampleKind::Saved || slot <= saved_slot);
    }

    /// Records that `node`, which is not Byzantine during the current frame, contradicted itself about `slot`.
    pub(super) fn add_conflict(&mut self, node: NodeId, slot: Slot, conflict: &str) {
        // As for `pending_conflicts`, a fault may begin before its slot.
        let byzantine_slots = self.byzantine_faults.unobserved_slots.get(&node);
        if byzantine_slots.is_some_and(|slots| slots.contains(&slot) || slots.contains(&(slot + 1))) {
            return;
        }
        let message = format!("{} {conflict}", describe_node(&self.config, node));
        match self.byzantine_faults.scheduled.contains(node) {
            true => self.byzantine_faults.pending_conflicts.push((node, slot, message)),
            false => self.promises.agreement.add_violation(slot, message),
        }
    }

    pub(super) fn check_pending_conflicts(&mut self) {
        for (node, slot, message) in std::mem::take(&mut self.byzantine_faults.pending_conflicts) {
            if !self.byzantine.contains(node) {
                self.promises.agreement.add_violation(slot, message);
            }
        }
    }

    /// Returns the validators that have been Byzantine or lost disk contents in `slot` or later, or have not reported since a loss.
    pub(super) fn list_faulty_validators(&self, slot: Slot) -> Bitmap {
        self.list_validators(|_, state| {
            state.was_byzantine_since(slot) || state.has_lost_disk_since(slot) || state.has_pending_disk_loss
        })
    }
}
