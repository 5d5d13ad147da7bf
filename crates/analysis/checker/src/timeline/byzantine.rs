//! Follows which validators are Byzantine at each time.
//!
//! A validator is Byzantine from the start of a fault until a block after the fault's last slot has a vote certificate.
//! Until then, what it signed can still decide an outcome.

use crate::timeline::node::NodeState;
use slotsim_recording::{FastClocks, SlotBatch, SlotConditions};
use slotsim_state::{Saveable, SharedVec};
use slotsim_types::{Bitmap, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Saveable)]
pub struct ByzantineValidators {
    /// Those that are Byzantine during the current batch.
    pub(crate) validators: Bitmap,
    /// Those that have a Byzantine fault in any slot.
    pub(crate) scheduled: Bitmap,
    /// Those that have one during the current batch.
    pub(crate) active: Bitmap,
    /// The slots in which each validator was Byzantine, as long as its events of those slots may arrive in a later batch.
    unobserved_slots: BTreeMap<NodeId, BTreeSet<Slot>>,
    /// The slots of each validator's fault that have begun in true time, and that its slow clock may still have to reach.
    slow_clock_slots: BTreeMap<NodeId, BTreeSet<Slot>>,
}

impl ByzantineValidators {
    #[inline]
    pub fn contains(&self, node: NodeId) -> bool {
        self.validators.contains(node)
    }

    pub fn has_validators(&self) -> bool {
        !self.validators.is_empty()
    }

    /// Returns the validators that are Byzantine now or in the next `batch`, which has `conditions`.
    pub fn list_for_next_batch(&self, batch: &SlotBatch, conditions: &SlotConditions) -> Bitmap {
        let mut scheduled = batch.faults.byzantine.clone();
        scheduled.union_with(&self.scheduled);
        let mut byzantine = scheduled.subtract(&conditions.dormant_byzantine);
        byzantine.union_with(&self.validators);
        byzantine
    }

    /// Returns whether `node` was Byzantine in `slot`, and its events of that slot arrive only now.
    pub(crate) fn was_unobserved_in(&self, node: NodeId, slot: Slot) -> bool {
        self.unobserved_slots.get(&node).is_some_and(|slots| slots.contains(&slot))
    }

    /// Takes the faults of `batch`, before any of its events.
    pub(super) fn begin_batch(
        &mut self,
        batch: &SlotBatch,
        conditions: &SlotConditions,
        previous_fast_clocks: Option<&FastClocks>,
        unobserved: &Bitmap,
        saved_slot: Slot,
        nodes: &mut SharedVec<NodeState>,
    ) {
        self.scheduled.union_with(&batch.faults.byzantine);
        self.active = self.scheduled.subtract(&conditions.dormant_byzantine);
        // `clock_skew` also lets a fault end after its slot does.
        let settled_slot = saved_slot.min(batch.slot - 2);
        let is_unobserved = |node: NodeId| unobserved.contains(node);
        self.unobserved_slots.retain(|&node, _| is_unobserved(node));
        for node in std::mem::take(&mut self.validators).iter().filter(|&node| is_unobserved(node)) {
            let clocks = previous_fast_clocks.into_iter().flatten().filter(|(_, validators)| validators.contains(node));
            let shown_slots = clocks.map(|(&slot, _)| slot).chain([batch.slot - 1]);
            self.unobserved_slots.entry(node).or_default().extend(shown_slots);
        }
        for node in self.scheduled.iter() {
            let Some(state) = nodes.get(node.as_usize()) else { continue };
            let is_unsettled = state.fault_slot > Some(settled_slot);
            if let Some(slots) = self.slow_clock_slots.get_mut(&node) {
                *slots = slots.split_off(&state.saved_slot);
                if is_unobserved(node) {
                    self.unobserved_slots.entry(node).or_default().extend(slots.iter());
                }
            }
            if self.active.contains(node) {
                nodes[node.as_usize()].fault_slot = Some(batch.slot);
                if conditions.slow_clocks.contains(node) {
                    self.slow_clock_slots.entry(node).or_default().insert(batch.slot);
                }
            }
            if self.active.contains(node) || is_unsettled {
                nodes[node.as_usize()].byzantine_slot = Some(batch.slot);
                self.validators.insert(node);
            }
        }
    }
}
