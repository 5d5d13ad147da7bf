//! Turns the planner's boundaries into segments, as far ahead as the run needs them.

use anyhow::Result;
use slotsim_live::Notification;
use slotsim_planner::SkippedSlot;
use slotsim_types::Slot;

use crate::files::get_boundary_name;
use crate::planning::{PlanContext, PlanEvent, Planner};
use crate::run_state::RunState;

/// The planner waits while the boundaries of the unchecked segments take this much, unless the workers need more.
const MAX_PLANNED_BYTES: u64 = 2_000_000_000;
/// The boundaries beyond the required slots that each plan has. An extension to one of them needs no new plan.
const SPARE_BOUNDARY_COUNT: usize = 2;

pub struct PlanFeed<'a> {
    context: PlanContext<'a>,
    /// Where the run is expected to end.
    end_slot: Slot,
    /// With the slots that it has been asked for and has not passed.
    planner: Option<(Planner, Vec<Slot>)>,
    /// No task can start at the end of the list, because its boundary is lost or was never possible.
    lacks_end_boundary: bool,
    /// Why the planner has skipped its latest slot.
    skip_reason: Option<String>,
    /// Of the latest boundary.
    boundary_bytes: u64,
}

impl<'a> PlanFeed<'a> {
    pub fn new(context: PlanContext<'a>, end_slot: Slot, lacks_end_boundary: bool) -> Self {
        PlanFeed { context, end_slot, planner: None, lacks_end_boundary, skip_reason: None, boundary_bytes: 0 }
    }

    /// Extends the segments toward `required_end_slot`, and returns whether they have changed. Those before `checked_slot` are
    /// checked. A segment that ends without a boundary is replaced by a longer one.
    pub fn extend_segments(
        &mut self,
        state: &mut RunState,
        (checked_slot, required_end_slot): (Slot, Slot),
        notify: &mut dyn FnMut(Notification),
    ) -> Result<bool> {
        let list_end_slot = state.segments.get_end_slot();
        if self.planner.is_none() && list_end_slot < required_end_slot {
            let mut slots = Vec::from_iter(self.lacks_end_boundary.then_some(list_end_slot));
            let mut later_slots = state.schedule.iter_slots(list_end_slot, self.end_slot).peekable();
            slots.extend(std::iter::from_fn(|| later_slots.next_if(|&slot| slot < required_end_slot)));
            slots.extend(later_slots.take(1 + SPARE_BOUNDARY_COUNT));
            let start_slot = if self.lacks_end_boundary { Slot::GENESIS } else { list_end_slot };
            self.planner = Some((Planner::start(self.context, start_slot, slots.clone())?, slots));
        }
        let mut is_changed = false;
        while !self.is_far_ahead(state, checked_slot)
            && let Some((planner, slots)) = &mut self.planner
            && let Some(event) = planner.try_receive_event()
        {
            match event {
                PlanEvent::Boundary(slot) => {
                    let passed_slots = slots.drain(..slots.partition_point(|&it| it <= slot));
                    let skipped_count = passed_slots.filter(|&it| it != slot && it <= self.end_slot).count();
                    state.skipped_boundary_count += skipped_count as u64;
                    self.boundary_bytes = self.context.files.get_file_bytes(&get_boundary_name(slot));
                    self.add_segment(state, slot);
                    self.lacks_end_boundary = false;
                    is_changed = true;
                }
                PlanEvent::Skipped(SkippedSlot { slot, reason }) => {
                    if self.skip_reason.replace(reason.clone()).is_none() && slot < self.end_slot {
                        notify(Notification::Notice(format!("no segment can start at slot {slot}: {reason}")));
                    }
                }
                PlanEvent::Ended { planner_error } => {
                    let end_slot = slots.iter().copied().find(|&slot| slot >= required_end_slot);
                    let skipped_count = slots.iter().filter(|&&slot| slot < self.end_slot).count();
                    self.planner = None;
                    let start_slot = state.segments.get_end_slot();
                    let Some(end_slot) = end_slot.filter(|_| start_slot < required_end_slot) else { break };
                    if let Some(cause) = planner_error
                        .map(|error| format!("{error:#}"))
                        .or(self.skip_reason.take())
                        .filter(|_| skipped_count > 0)
                    {
                        notify(Notification::Warning(format!(
                            "the slots from {start_slot} on run as one segment: {cause}"
                        )));
                    }
                    state.skipped_boundary_count += skipped_count as u64;
                    self.add_segment(state, end_slot);
                    self.lacks_end_boundary = true;
                    is_changed = true;
                }
                PlanEvent::StorageFailed(error) => return Err(error),
            }
        }
        Ok(is_changed)
    }

    fn add_segment(&self, state: &mut RunState, end_slot: Slot) {
        if end_slot > state.segments.get_end_slot() {
            state.segments.add_segment(end_slot);
            if self.lacks_end_boundary {
                state.segments.join_segments(state.segments.get_segments().len() - 2, 1);
            }
        }
    }

    fn is_far_ahead(&self, state: &RunState, checked_slot: Slot) -> bool {
        let segments =
            state.segments.get_segments().iter().rev().take_while(|segment| segment.slots.start >= checked_slot);
        let open_count = segments.clone().filter(|segment| segment.hashes.is_none()).count();
        segments.count() as u64 * self.boundary_bytes >= MAX_PLANNED_BYTES
            && open_count >= 2 * state.schedule.parallel_task_count
    }
}
