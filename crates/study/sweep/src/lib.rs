//! Grids of runs with paired seeds, and their tables.
//!
//! ```text
//! --vary -> Dimension -> Grid (every scenario validated) -> SweepDirectory -> execute_runs -> SweepResults -> tables
//! ```
//!
//! The run directories are the only record of progress, so any number of processes can work on one sweep. The caller
//! supplies the engine as a [`Runner`]. `docs/guides/sweeps.md` describes the command and the files.

#![forbid(unsafe_code)]

mod columns;
mod difference;
mod dimension;
mod directory;
mod disk_usage;
mod estimate;
mod execution;
mod grid;
mod growth;
mod independence;
mod key_usage;
mod locked_run;
mod metrics;
mod percentile;
mod quantity;
mod reduction;
mod results;
mod rounding;
mod run_lengths;
mod share;
mod stopping_rule;
mod tables;
mod text;
mod upgrade;

pub use difference::{AmountPair, Difference, RatePair};
pub use dimension::{Dimension, list_fixed_assignments};
pub use directory::{MANIFEST_FILE, SweepDirectory};
pub use disk_usage::{check_disk_space, estimate_catch_up_bytes, estimate_checkpoint_bytes, format_bytes};
pub use estimate::{Estimate, RateSample};
pub use execution::{Runner, execute_runs};
pub use grid::{Axis, Grid, GridOptions, MAX_RUN_COUNT, Manifest, Run, create_default_path};
pub use independence::SlotModel;
pub use key_usage::KeyUsage;
pub use locked_run::{LockedRun, RunEngine};
pub use metrics::{METRICS, Metric, Sample};
pub use percentile::PercentileSample;
pub use quantity::{AxisType, Unit};
pub use reduction::{Retention, estimate_reduced_bytes};
pub use results::{PointResult, RunResult, SweepResults, Violation, combine_exit_statuses};
pub use share::Share;
pub use stopping_rule::{StoppingRule, WidthTarget};
pub use tables::{write_missing_tables, write_tables};
pub use text::{
    align_columns, describe_exit_status, describe_speedups, format_difference, format_results, format_violations,
};
pub use upgrade::archive_earlier_sweep;
