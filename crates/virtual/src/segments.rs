//! Runs segments of slots in parallel (`journal/decisions/parallel-segments.md`).
//!
//! A block's id depends on the timing of every earlier slot, so each segment is simulated twice. Its *draft* starts from
//! genesis shortly before it, and soon has the true timing but other ids. Renaming the drafts in order gives a guess of
//! the state at each boundary, from which the *final pass* runs. The checker reads a segment only if that guess equals the
//! whole state at the end of the previous one, so the results are those of a sequential run.

mod dispatcher;
mod forecast;
mod plan;
mod renaming;
mod tasks;

pub use plan::SegmentPlan;

use crate::{error::Result, node_states::NodeStates, supervisor::Supervisor};
use dispatcher::Dispatcher;
use std::{sync::Arc, thread};
use tasks::Simulator;

/// The guesses that were right, and those that were wrong.
#[derive(Clone, Copy, Default)]
pub struct SegmentCounts {
    pub accepted: usize,
    pub rejected: usize,
}

pub struct SegmentOutcome {
    /// The state from which the run must continue; `None` if it was interrupted.
    pub nodes: Option<NodeStates>,
    pub counts: SegmentCounts,
}

/// Simulates and checks the segments of `plan` from `nodes`, or else from time 0. Returns early if too many guesses are wrong.
pub fn run_segments<'a>(
    plan: &'a SegmentPlan,
    supervisor: &mut Supervisor<'a>,
    nodes: Option<NodeStates>,
    mut save_checkpoint: impl FnMut(&mut Supervisor, &NodeStates) -> Result<()>,
) -> Result<SegmentOutcome> {
    let simulator = Simulator::new(&supervisor.setup.scenario, plan, supervisor.interrupt);
    thread::scope(|scope| {
        let mut dispatcher = Dispatcher::new(scope, &simulator);
        let (mut nodes, mut index, mut counts) = (nodes.map(Arc::new), 0, SegmentCounts::default());
        while index < plan.get_segment_count() && !plan.is_exhausted(counts.accepted, counts.rejected) {
            let segment = dispatcher.wait_for_segment(index, &nodes)?;
            if let Some(guess) = &segment.guessed_start {
                if Some(guess) != nodes.as_deref() {
                    counts.rejected += 1;
                    dispatcher.restart_final_passes();
                    continue;
                }
                counts.accepted += 1;
            }
            supervisor.replace_workers(&plan.placement);
            supervisor.image.workers[0].event_count = segment.event_count;
            if supervisor.check_report(segment.report, segment.audit_start)?.is_break() {
                return Ok(SegmentOutcome { nodes: None, counts });
            }
            if plan.has_checkpoint_after(index) {
                save_checkpoint(supervisor, &segment.end)?;
            }
            (nodes, index) = (Some(Arc::new(segment.end)), index + 1);
        }
        Ok(SegmentOutcome { nodes: nodes.map(Arc::unwrap_or_clone), counts })
    })
}
