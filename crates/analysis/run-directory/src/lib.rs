//! The streaming checker of the five promises, and the files of a run directory.
//!
//! ```text
//! events, measurements -> collector -> frame --+-> checker -> rows, Summary
//!                 disks -> Audit -> auditor ---+-> evidence.bin -> check_run -> checker
//! ```
//!
//! A *frame* holds everything that happened during one slot, in a form that does not depend on how the nodes'
//! events interleave. [`Recorder`] documents what an engine calls.

#![forbid(unsafe_code)]

mod arrivals;
mod attacks;
mod auditor;
mod build_id;
mod checker;
mod clocks;
mod collector;
mod custody_auditor;
mod directory;
mod economics;
mod error;
mod failure;
mod files;
mod histogram;
mod input;
mod node_table;
mod open_frame;
mod recheck;
mod recorder;
mod recording;
mod recording_file;
mod row;
mod save_times;
mod schedule;
mod size_estimate;
mod statistics;
mod summary;
mod summary_text;
mod table;
mod trace;
mod traced_node;
mod verdict;

pub use attacks::AttackResult;
pub use build_id::get_build_id;
pub use checker::{Findings, Progress};
pub use collector::EventCollector;
pub use directory::*;
pub use error::{Error, Result};
pub use failure::{FailureKind, UnplannedFailure};
pub use input::*;
pub use node_table::NODES_CSV_FILE;
pub use recheck::{REPLACEMENT_DIRECTORY, check_run, count_final_rows, replay_recording};
pub use recorder::{Recorder, RecorderOptions};
pub use row::*;
pub use save_times::{FrameReader, SaveTimes, read_save_times};
pub use schedule::{DISRUPTED_RETRIEVAL_COUNT, is_disrupted};
pub use size_estimate::{estimate_remaining_bytes, estimate_result_bytes, estimate_trace_bytes};
pub use slotsim_scenario::TraceFilter;
pub use statistics::compute_percentiles;
pub use summary::*;
pub use table::{convert_csv_to_parquet, escape_formula};
pub use trace::MAX_TRACE_BYTES;
pub use traced_node::add_message_tracing;
pub use verdict::*;
