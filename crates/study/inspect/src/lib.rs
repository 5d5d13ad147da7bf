//! `explain`, `fork` and `diff`, which `docs/guides/inspecting.md` describes.
//!
//! ```text
//! slots.csv ---------------------------------------------+-> text
//! a replay, or the run's trace.jsonl -> Trace -> Timeline +-> explanations/slot-N.json -> report.html
//! ```

#![forbid(unsafe_code)]

mod arrivals;
mod clocks;
mod deliveries;
mod diff;
mod explain;
mod fork;
mod replay;
mod text;
mod timeline;
mod trace;

pub use arrivals::{ARRIVALS_PARQUET_FILE, ArrivalRow, write_arrivals};
pub use diff::compare_runs;
pub use explain::{SlotMessages, SlotQuery};
pub use fork::Fork;
