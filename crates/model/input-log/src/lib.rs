//! The input log. With the build and the scenario, it decides the result of a run.
//!
//! Every entry has a protocol time that no node had reached when the entry was committed. The live engine appends to the
//! log, and both engines read it.

#![forbid(unsafe_code)]

mod entry;
mod error;
mod frame;
mod log;
mod reader;
mod transfer_feed;
mod writer;

pub use entry::{InputEntry, LoggedInput};
pub use error::InputLogError;
pub use frame::{FILE_NAME, FORMAT_VERSION};
pub use log::InputLog;
pub use reader::InputLogReader;
pub use transfer_feed::add_transfer_feed;
pub use writer::InputLogWriter;
