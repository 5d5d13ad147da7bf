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

mod activity;
mod arrivals;
mod attacks;
mod auditor;
mod build_id;
mod checker;
mod clock_spread;
mod clocks;
mod coding;
mod collector;
mod columns;
mod custody_auditor;
mod directory;
mod economics;
mod error;
mod failure;
mod files;
mod histogram;
mod input;
mod metrics;
mod node_table;
mod open_frame;
mod reason;
mod recheck;
mod recorder;
mod recorder_options;
mod recording;
mod recording_file;
mod save_times;
mod schedule;
mod slot_data;
mod slot_set;
mod statistics;
mod summary;
mod summary_text;
mod table;
mod trace;
mod traced_node;
mod verdict;

pub use attacks::AttackResult;
pub use build_id::get_build_id;
pub use checker::{Findings, Progress, describe_node};
pub use coding::CodingGuarantees;
pub use collector::EventCollector;
pub use columns::SlotRow;
pub use directory::*;
pub use error::{Error, Result};
pub use failure::{FailureKind, UnplannedFailure};
pub use histogram::to_milliseconds;
pub use input::*;
pub use metrics::{METRICS, Metric, MetricSource, Reduction};
pub use node_table::NODES_CSV_FILE;
pub use reason::*;
pub use recheck::{check_run, replay_recording};
pub use recorder::Recorder;
pub use recorder_options::RecorderOptions;
pub use save_times::{FrameReader, SaveTimes, read_save_times};
pub use schedule::{DISRUPTED_RETRIEVAL_COUNT, is_disrupted};
pub use slot_set::SlotSet;
pub use slotsim_scenario::TraceFilter;
pub use summary::*;
pub use table::{ColumnType, convert_csv_to_parquet, escape_formula};
pub use trace::MAX_TRACE_BYTES;
pub use traced_node::add_message_tracing;
pub use verdict::*;
