//! Reports the slots of one worker to a checker on another thread (`journal/decisions/split-checker.md`).

use crate::{audit::ClusterImage, error::Result, placement::Placement, setup::Setup, worker::Worker};
use slotsim_results::{AuditStart, EventCollector, RecorderOptions, Report, Reporter};
use slotsim_scenario::Scenario;
use slotsim_types::{Blob, Slot};
use std::ops::{ControlFlow, Range};

/// When a reporter reads the disks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadSchedule {
    EachSlot,
    /// Only where it must, like that of a live segment. The simulated disks do not keep an expired shard for it.
    Sparse,
}

/// Simulates `slots` on `worker`, which has all nodes, and returns their report and the next `start`. Returns `None` if it is cancelled.
pub fn report_slots(
    setup: &Setup,
    placement: &Placement,
    worker: &mut Worker,
    slots: Range<Slot>,
    start: Option<AuditStart>,
    schedule: ReadSchedule,
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<(Report, Option<AuditStart>)>> {
    let mut reporter = Reporter::new(&setup.create_recorder_options(), slots.start, start);
    reporter.set_busy_time(worker.find_max_busy_time());
    let (read_slots, mut image) = (reporter.list_read_slots(slots.end), ClusterImage::new(placement));
    for slot in (slots.start.0..slots.end.0).map(Slot) {
        if worker.run_slot_until(slot, &is_cancelled).is_break() {
            return Ok(None);
        }
        reporter.close_slot([&mut worker.engine.collector]);
        if slot + 1 < slots.end && (schedule == ReadSchedule::EachSlot || read_slots.contains(&(slot + 1))) {
            worker.fill_image(slot, &mut image.workers[0]);
            reporter.read_stores(&mut image)?;
        }
    }
    worker.fill_image(slots.end - 1, &mut image.workers[0]);
    Ok(Some(reporter.finish_unencoded(&mut image)?))
}

/// Returns the highest durable block of `worker` with its pre-state, which only the modelled backend derives from the root.
pub fn find_audit_start(setup: &Setup, worker: &Worker) -> Option<AuditStart> {
    let tip = worker.engine.chain.lock().entries.find_tip()?;
    let state = setup.model.backend.decode_snapshot(&Blob(tip.pre_state.0.to_vec().into()))?;
    Some((tip, state))
}

/// Simulates the calibrated `scenario` on this thread, and passes a report of every `slot_count` slots
/// to `on_report` until that returns `Break`. It shows that the results do not depend on the boundaries between reports.
pub fn generate_reports(
    scenario: &Scenario,
    slot_count: u64,
    schedule: ReadSchedule,
    mut on_report: impl FnMut(&RecorderOptions, Report) -> ControlFlow<()>,
) -> Result<()> {
    let setup = Setup::new(scenario, None)?;
    let (placement, options) = (Placement::new(&setup.model.topology, 1), setup.create_recorder_options());
    let collector = EventCollector::new(options.config.clone(), options.trace.clone(), Slot::GENESIS);
    let mut worker = Worker::new(&setup, &placement, 0, Slot::GENESIS, collector, None);
    worker.boot_machines(&placement.workers[0], Slot::GENESIS);
    let mut start = None;
    for first_slot in (0..).step_by(slot_count as usize).map(Slot) {
        let (slots, own_start) = (first_slot..first_slot + slot_count, find_audit_start(&setup, &worker).or(start));
        let result = report_slots(&setup, &placement, &mut worker, slots, own_start, schedule, || false)?;
        let Some((report, next_start)) = result else { break };
        start = next_start;
        if on_report(&options, report).is_break() {
            break;
        }
    }
    Ok(())
}
