//! The checker's pass over the reports of the accepted segments.

use anyhow::Result;
use slotsim_results::{EngineReport, Merge, MergeStatus, RecorderOptions, RegenerationCounts, RunDirectory, Summary};

use crate::task::TaskResult;

/// A [`Merge`], with the totals of the results that it has applied.
pub struct Merging {
    pub merge: Merge,
    pub segment_count: u64,
    regenerated_shards: RegenerationCounts,
}

impl Merging {
    /// Starts at genesis, and replaces the result files of an earlier pass.
    pub fn create(directory: &RunDirectory, options: &RecorderOptions) -> Result<Merging> {
        Ok(Merging {
            merge: Merge::create(directory, options.clone())?,
            segment_count: 0,
            regenerated_shards: Default::default(),
        })
    }

    pub fn apply_result(&mut self, result: TaskResult, is_final_attempt: bool) -> Result<MergeStatus> {
        self.segment_count += 1;
        self.regenerated_shards += result.regenerated_shards;
        Ok(self.merge.apply_report(result.report, is_final_attempt)?)
    }

    pub fn finish(self, report: EngineReport) -> Result<Summary> {
        Ok(self.merge.finish(EngineReport { regenerated_shards: self.regenerated_shards, ..report })?)
    }
}
