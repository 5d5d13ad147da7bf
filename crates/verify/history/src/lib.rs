//! A black-box check of the five promises.
//!
//! [`record_history`] runs clients against a live cluster and appends what each one sent and received to a file.
//! [`check_history`] judges that file. The crate reads only `endpoints.json` and the HTTP API, and implements the
//! formats of `docs/reference/api.md` and `docs/reference/payloads.md` itself, so it shares no code with the nodes.

#![forbid(unsafe_code)]

mod certificate;
mod check;
mod clients;
mod download_timeout;
#[cfg(test)]
mod format_tests;
mod history;
mod payload;
mod recorder;
mod session;
#[cfg(test)]
mod session_tests;

pub use check::{CheckOptions, Percentiles, Property, Report, Verdict, check_history};
pub use history::*;
pub use recorder::{RecordOptions, record_history};
pub use session::get_time_us;
