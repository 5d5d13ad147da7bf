//! A live run as segments of slots, which workers execute in parallel. `docs/guides/segments.md` is the manual.
//!
//! ```text
//! planner -> boundaries -> pool -> workers (task) -> results -> SegmentList -> checker, API
//! ```

#![forbid(unsafe_code)]

mod attempt_log;
mod coordinator;
mod duplicates;
mod files;
mod job;
mod launch;
mod merging;
mod plan_feed;
mod planning;
mod record_api;
mod run;
mod run_state;
mod schedule;
mod segment_list;
mod session;
mod sizing;
pub mod task;
mod task_set;
mod test_hooks;
mod worker;
mod worker_watch;

pub use run::{PreparedRun, SegmentOptions, check, resume};
pub use run_state::is_segmented_run;
pub use session::remove_temporary_files;
pub use worker::{WorkerSettings, run_attempt, run_worker};
