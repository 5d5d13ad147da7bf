//! Follows the host's copy of the input log.

use crate::launch::DISK_FAILURE_EXIT_STATUS;
use slotsim_clock::ClockTable;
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

/// Returns [`slotsim_api::ApiOptions::read_logged_transfers`]. It yields only the batches that `table` counts as acknowledged,
/// because the API reports each of their transfers as durable.
pub fn create_transfer_reader(
    path: Option<&Path>,
    table: Option<Arc<ClockTable>>,
) -> impl Fn() -> Option<Arc<[Transfer]>> + use<> {
    let reader = Mutex::new((follow_transfer_batches(path), 0));
    move || {
        let (batches, batch_count) = &mut *reader.lock().expect("no reader panics");
        if table.as_ref().is_some_and(|table| table.get_acknowledged_batch_count() <= *batch_count) {
            return None;
        }
        batches.next().inspect(|_| *batch_count += 1)
    }
}

/// Implements [`slotsim_api::ApiOptions::iter_logged_transfers`].
pub fn iter_logged_transfers(path: Option<&Path>) -> Box<dyn Iterator<Item = Transfer>> {
    Box::new(follow_transfer_batches(path).flat_map(|batch| batch.to_vec()))
}

fn follow_transfer_batches(path: Option<&Path>) -> impl Iterator<Item = Arc<[Transfer]>> + use<> {
    let entries = follow_input_log_until(path, Arc::new(AtomicProtocolTime::new(ProtocolTime::MAX)));
    entries.filter_map(|entry| match entry.input {
        LoggedInput::Transfers(transfers) => Some(transfers),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_input_log::InputLogWriter;

    #[test]
    fn api_reads_only_acknowledged_transfers() {
        let (file, table) = (tempfile::NamedTempFile::new().unwrap(), Arc::new(ClockTable::create().unwrap()));
        let batches = [0, 1].map(|nonce| Arc::<[_]>::from([Transfer { from: 1, to: 2, amount: 3, nonce }]));
        let entries =
            batches.clone().map(|it| InputEntry { time: ProtocolTime::ZERO, input: LoggedInput::Transfers(it) });
        InputLogWriter::initialize(file.path()).unwrap().append_entries(&entries).unwrap();
        let read_transfers = create_transfer_reader(Some(file.path()), Some(table.clone()));
        for batch in batches {
            assert_eq!(read_transfers(), None);
            table.add_acknowledged_batches(1);
            assert_eq!(read_transfers(), Some(batch));
        }
    }
}
