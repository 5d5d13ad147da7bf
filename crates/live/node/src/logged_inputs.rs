//! Follows the host's copy of the input log.

use crate::launch::DISK_FAILURE_EXIT_STATUS;
use slotsim_input_log::{InputEntry, InputLogReader, LoggedInput};
use slotsim_types::{AtomicProtocolTime, ProtocolTime, Transfer};
use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

/// Yields the committed entries from the first on, and `None` whenever it has reached the current end or `max_time`. An
/// unreadable log ends the process, because a builder without it would build other payloads.
pub fn follow_input_log_until(
    path: Option<&Path>,
    max_time: Arc<AtomicProtocolTime>,
) -> impl Iterator<Item = InputEntry> + use<> {
    let (mut reader, mut entries) = (path.map(InputLogReader::follow), VecDeque::<InputEntry>::new());
    std::iter::from_fn(move || {
        if entries.is_empty() {
            entries.extend(reader.as_mut()?.read_entries().unwrap_or_else(|error| {
                slotsim_console::eprintln!("error: {error}");
                std::process::exit(DISK_FAILURE_EXIT_STATUS.into())
            })?);
        }
        entries.pop_front_if(|entry| entry.time <= max_time.load(Ordering::Relaxed))
    })
}

/// Returns [`slotsim_api::ApiOptions::read_logged_transfers`].
pub fn create_transfer_reader(path: Option<&Path>) -> impl Fn() -> Option<Arc<[Transfer]>> + use<> {
    let entries = Mutex::new(follow_input_log_until(path, Arc::new(AtomicProtocolTime::new(ProtocolTime::MAX))));
    move || {
        entries.lock().expect("no reader panics").find_map(|entry| match entry.input {
            LoggedInput::Transfers(transfers) => Some(transfers),
            _ => None,
        })
    }
}
