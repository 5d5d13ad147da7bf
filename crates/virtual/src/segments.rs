//! Runs segments of slots in parallel (`journal/decisions/parallel-segments.md`).
//!
//! A block's id depends on the timing of every earlier slot, so each segment is simulated twice. Its *draft* starts from
//! genesis shortly before it, and soon has the true timing but other ids. Renaming the drafts in order gives a guess of
//! the state at each boundary, from which the *final pass* runs. A segment counts only if that guess equals the
//! whole state at the end of the previous one, so the results are those of a sequential run.

mod dispatcher;
mod forecast;
mod plan;
mod renaming;
mod tasks;

pub use plan::SegmentPlan;
pub use tasks::{FinalPass, Simulator};

use crate::{error::Result, node_states::NodeStates};
use dispatcher::Dispatcher;
use std::{ops::ControlFlow, sync::Arc, thread};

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

/// Runs the segments of `simulator` from `nodes`, or else from time 0. Passes the index, the result of `final_pass` and the end of
/// each to `on_segment`, in order. Returns early if too many guesses are wrong.
pub fn run_segments<T: Send>(
    simulator: &Simulator,
    nodes: Option<NodeStates>,
    final_pass: &FinalPass<T>,
    mut on_segment: impl FnMut(usize, T, &NodeStates) -> Result<ControlFlow<()>>,
) -> Result<SegmentOutcome> {
    let plan = simulator.plan;
    thread::scope(|scope| {
        let mut dispatcher = Dispatcher::new(scope, simulator, final_pass);
        let (mut nodes, mut index, mut counts) = (nodes.map(Arc::new), 0, SegmentCounts::default());
        while index < plan.get_segment_count() && !plan.is_exhausted(counts.accepted, counts.rejected) {
            let Some(segment) = dispatcher.wait_for_segment(index, &nodes)? else {
                return Ok(SegmentOutcome { nodes: None, counts });
            };
            if let Some(guess) = &segment.guessed_start {
                if Some(guess) != nodes.as_deref() {
                    counts.rejected += 1;
                    dispatcher.restart_final_passes();
                    continue;
                }
                counts.accepted += 1;
            }
            if on_segment(index, segment.output, &segment.end)?.is_break() {
                return Ok(SegmentOutcome { nodes: None, counts });
            }
            (nodes, index) = (Some(Arc::new(segment.end)), index + 1);
        }
        Ok(SegmentOutcome { nodes: nodes.map(Arc::unwrap_or_clone), counts })
    })
}
