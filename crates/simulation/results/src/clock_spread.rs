//! Finds the slots in which injected offsets put clocks more than one slot apart.

use slotsim_types::{Bitmap, Nanos, NodeId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct ClockSpread {
    /// The current offsets that are not zero, of validators and builders.
    offsets: BTreeMap<NodeId, Nanos>,
    /// Those that were replaced since the latest call of `take_diverged_clocks`.
    replaced_offsets: Vec<(NodeId, Nanos)>,
}

impl ClockSpread {
    /// `is_slot_start` means that the previous offset did not apply during the current slot.
    pub fn set_offset(&mut self, node: NodeId, offset: Nanos, is_slot_start: bool) {
        let previous = if offset == 0 { self.offsets.remove(&node) } else { self.offsets.insert(node, offset) };
        self.replaced_offsets.extend(previous.filter(|_| !is_slot_start).map(|offset| (node, offset)));
    }

    /// Ends a slot. Returns the nodes that had an offset in it, if those and true time span more than `max_spread`.
    pub fn take_diverged_clocks(&mut self, max_spread: Nanos) -> Option<Bitmap> {
        let mut offsets = std::mem::take(&mut self.replaced_offsets);
        offsets.extend(self.offsets.iter().map(|(&node, &offset)| (node, offset)));
        let (min, max) = offsets.iter().fold((0, 0), |(min, max), &(_, offset)| (offset.min(min), offset.max(max)));
        (max - min > max_spread).then(|| offsets.iter().map(|&(node, _)| node).collect())
    }
}
