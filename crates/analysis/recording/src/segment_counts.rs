//! How a live run in segments has used its plan.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentCounts {
    /// The segments that the checker has seen.
    pub accepted_count: u64,
    /// The boundaries that were dropped after a planned state had differed from the real one. That is a defect.
    pub rejected_count: u64,
    /// The attempts beyond the first of each task.
    pub repeated_count: u64,
    /// The desired boundaries that the planner has moved or left out.
    pub skipped_boundary_count: u64,
}
