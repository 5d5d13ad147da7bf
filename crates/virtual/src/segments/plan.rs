//! Decides whether a run is divided into segments, and where.

use crate::{memory::get_total_memory_bytes, placement::Placement, setup::Setup};
use slotsim_types::{EXPIRY_INTERVAL_SLOTS, Slot};
use std::ops::Range;

/// A segment starts this many slots after an expiry. A draft that starts at the expiry has the run's timing by then, and the
/// downloads of the latest snapshot have ended.
pub const WARM_UP_SLOT_COUNT: u64 = 56;

/// In a shorter run, finding out that its states do not converge would cost over a tenth of its time.
const MIN_SEGMENT_COUNT: usize = 64;

/// Each slot is simulated twice, so fewer threads gain more by dividing the nodes.
const MIN_THREAD_COUNT: usize = 8;

/// A longer draft needs fewer warm-up slots for each segment, but delays the final passes behind it.
const MAX_DRAFT_SEGMENT_COUNT: usize = 6;

/// Bounds the drafted segments that wait in memory.
const LEAD_SEGMENTS_PER_THREAD: usize = 16;

/// Checkpoints by wall time would leave `explain` and `fork` a long replay. A run has about this many instead, and
/// their interval is within this range of segments.
const CHECKPOINT_COUNT: usize = 48;
const CHECKPOINT_INTERVAL_RANGE: (usize, usize) = (8, 64);

/// What a node adds to a thread: its machine, its waiting drafts, and the checker's input for a segment.
const THREAD_BYTES_PER_NODE: u64 = 200_000;

/// The threads use at most the host's memory divided by this.
const MEMORY_DIVISOR: u64 = 4;

pub struct SegmentPlan {
    /// Segment `i` has the slots from `boundaries[i]` to `boundaries[i + 1]`. The run's last slots are in none.
    boundaries: Vec<Slot>,
    pub thread_count: usize,
    /// All nodes on one worker.
    pub placement: Placement,
}

impl SegmentPlan {
    /// Returns `None` if the run from `first_slot` is too short, or has state that never expires.
    pub fn new(setup: &Setup, first_slot: Slot, thread_count: usize) -> Option<SegmentPlan> {
        let settings = setup.scenario.get_settings();
        let first_boundary = first_slot.0.next_multiple_of(EXPIRY_INTERVAL_SLOTS) + WARM_UP_SLOT_COUNT;
        let later_boundaries = (first_boundary..setup.model.slot_count).step_by(EXPIRY_INTERVAL_SLOTS as usize);
        let boundaries = Vec::from_iter([first_slot].into_iter().chain(later_boundaries.map(Slot)));
        if boundaries.len() <= MIN_SEGMENT_COUNT
            || thread_count < MIN_THREAD_COUNT
            || !setup.faults.has_only_builder_faults()
            || settings.virtual_engine.real_backend
            || setup.model.config.transactions.is_some()
            || setup.model.config.noop_target.is_some()
            || settings.trace.is_some()
            || setup.node_wrapper.is_some()
        {
            return None;
        }
        let thread_bytes = setup.model.config.get_node_count() as u64 * THREAD_BYTES_PER_NODE;
        let thread_count = thread_count.min((get_total_memory_bytes() / MEMORY_DIVISOR / thread_bytes) as usize);
        let placement = Placement::new(&setup.model.topology, 1);
        (thread_count >= MIN_THREAD_COUNT).then_some(SegmentPlan { boundaries, thread_count, placement })
    }

    pub fn get_segment_count(&self) -> usize {
        self.boundaries.len() - 1
    }

    pub fn get_slots(&self, segment: usize) -> Range<Slot> {
        self.boundaries[segment]..self.boundaries[segment + 1]
    }

    pub fn has_checkpoint_after(&self, segment: usize) -> bool {
        let (min_interval, max_interval) = CHECKPOINT_INTERVAL_RANGE;
        segment.is_multiple_of((self.get_segment_count() / CHECKPOINT_COUNT).clamp(min_interval, max_interval))
    }

    /// Returns how many segments after the checker's a draft may start.
    pub fn get_draft_lead(&self) -> usize {
        LEAD_SEGMENTS_PER_THREAD * self.thread_count
    }

    /// Returns the segments of each draft. Their lengths rise at the start, so that they end one after another and the serial
    /// checker works during the whole run. They fall at the end, so that all threads finish together.
    pub fn list_drafts(&self) -> Vec<Range<usize>> {
        // No segment starts from the end of the last one.
        let (mut drafts, mut start, end) = (Vec::new(), 1, self.get_segment_count() - 1);
        while start < end {
            let rising_length = 1 + drafts.len() * (MAX_DRAFT_SEGMENT_COUNT - 1) / self.thread_count;
            let falling_length = (2 * (end - start)).div_ceil(self.thread_count);
            let length = rising_length.min(falling_length).min(MAX_DRAFT_SEGMENT_COUNT);
            drafts.push(start..start + length);
            start += length;
        }
        drafts
    }

    /// Returns whether the rejections have cost so much that the rest of the run should do without segments. Each takes
    /// about as long as four segments do without them.
    pub fn is_exhausted(&self, accepted_count: usize, rejected_count: usize) -> bool {
        rejected_count >= accepted_count / 4 + 2 * self.get_segment_count() / MIN_SEGMENT_COUNT
    }
}
