//! Gives the checker the reports of the parallel segments of a run.

use crate::{
    error::Result,
    node_states::NodeStates,
    reporting::{ReadSchedule, find_audit_start, report_slots},
    segments::{FinalPass, SegmentOutcome, SegmentPlan, Simulator, run_segments},
    supervisor::Supervisor,
};
use std::sync::atomic::Ordering;

/// Simulates and checks the segments of `plan` from `nodes`, or else from time 0.
pub fn check_segments<'a>(
    plan: &'a SegmentPlan,
    supervisor: &mut Supervisor<'a>,
    nodes: Option<NodeStates>,
    mut save_checkpoint: impl FnMut(&mut Supervisor, &NodeStates) -> Result<()>,
) -> Result<SegmentOutcome> {
    let interrupt = supervisor.interrupt;
    let is_interrupted = || interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
    let simulator = Simulator::new(supervisor.setup, plan, &is_interrupted);
    let final_pass: &FinalPass<_> = &|Simulator { setup, plan, .. }, worker, slots, is_cancelled| {
        let start = find_audit_start(setup, worker);
        let report = report_slots(setup, &plan.placement, worker, slots, start, ReadSchedule::EachSlot, is_cancelled)?;
        Ok(report.map(|(report, _)| (report, find_audit_start(setup, worker), worker.event_count)))
    };
    run_segments(&simulator, nodes, final_pass, |index, (report, audit_start, event_count), end| {
        supervisor.replace_workers(&plan.placement);
        supervisor.image.workers[0].event_count = event_count;
        let flow = supervisor.check_report(report, audit_start)?;
        if flow.is_continue() && plan.has_checkpoint_after(index) {
            save_checkpoint(supervisor, end)?;
        }
        Ok(flow)
    })
}
