//! Records and checks a run, and keeps the files of its run directory.
//!
//! ```text
//! events, measurements -> collector -> batch --+-> checker, metrics -> rows, Summary
//!                 disks -> Audit -> auditor ---+-> evidence.bin -> check_run -> checker, metrics
//! ```
//!
//! [`Recorder`] documents what an engine calls. This crate re-exports the types of `slotsim-recording`, `slotsim-checker` and
//! `slotsim-metrics` that its interface uses.

#![forbid(unsafe_code)]

mod appended_file;
mod arrival_trace;
mod build_id;
mod directory;
mod directory_identity;
mod error;
mod files;
mod measurement_files;
mod node_table;
mod options;
mod output_lock;
mod recheck;
mod recorder;
mod recording_file;
mod report_failures;
mod reporter;
mod reports;
mod save_times;
mod size_estimate;
mod table;
mod trace;
mod traced_node;

pub use arrival_trace::{ARRIVALS_CSV_FILE, ArrivalItem, TracedArrival, read_traced_arrivals};
pub use build_id::get_build_id;
pub use directory::*;
pub use directory_identity::{DirectoryIdentity, LOCK_FILE, WORKING_DIRECTORY_NAME};
pub use error::{Error, Result};
pub use files::{FINAL_FILES, INITIAL_FILES};
pub use node_table::NODES_CSV_FILE;
pub use options::RecorderOptions;
pub use output_lock::OutputLock;
pub use recheck::{
    CheckSources, REPLACEMENT_DIRECTORY, check_run,
    input_files::verify_input_files,
    replay::{count_final_rows, replay_recording},
};
pub use recorder::{InputReader, Merge, MergeStatus, Recorder};
pub use reporter::Reporter;
pub use reports::{Report, ReportedBatch, SegmentReport, Window};
pub use save_times::{BatchReader, SaveTimes, read_save_times};
pub use size_estimate::{estimate_remaining_bytes, estimate_result_bytes, estimate_trace_bytes};
pub use slotsim_checker::{
    Audit, AuditCheckpoint, AuditStart, DiskTime, ExcessCause, Finding, ModelExcess, PromiseResult, PromiseStatus,
    Promises, Question, QuestionKind, RecoveryTimes, SlotSet, ViolationKind, find_chain_end,
};
pub use slotsim_metrics::{
    AttackResult, BuilderResult, ColumnType, DelayBound, DelayExcess, EXIT_INCOMPLETE, FaultFreeSlots, Findings,
    Histograms, LossCause, LostSlots, MissingArrivals, Outcomes, Progress, Reason, RowOutcome, RunLength,
    SaveTimePercentiles, SlotRow, SlotStatistics, Stall, StallCause, Summary, Traffic, UnplannedFailure,
    is_host_column, is_model_column,
};
pub use slotsim_recording::{
    DISRUPTED_RETRIEVAL_COUNT, EngineReport, EventCollector, FailureKind, Measurement, Percentiles, RegenerationCounts,
    ReplayedFailure, RetrievalResult, SegmentCounts, compute_percentiles, is_disrupted,
};
pub use slotsim_scenario::TraceFilter;
pub use table::{convert_csv_to_parquet, escape_formula};
pub use trace::MAX_TRACE_BYTES;
pub use traced_node::add_message_tracing;
