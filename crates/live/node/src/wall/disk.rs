//! The blocking work of a node on its disk: fsync, reads, and the reads, decoding and syncs of shard repair.

use slotsim_clock::FlushRecordTable;
use slotsim_store::{Store, StoreError};
use slotsim_types::{Backend, BackgroundJob, BackgroundResult, Read, ReadPurpose, ReadResult};
use std::sync::Arc;

pub enum Completion {
    Flushed { flush_count: usize },
    Read { purpose: ReadPurpose, result: ReadResult },
    Background(BackgroundResult),
}

/// Work that any thread can do. Tasks of one kind must complete in the order of their creation.
pub type DiskTask = Box<dyn FnOnce() -> Result<Completion, StoreError> + Send>;

/// One fsync serves `flush_count` flushes. With a `record_table` the task also waits until another host has recorded them.
pub fn create_flush_task(store: &Store, flush_count: usize, record_table: Option<Arc<FlushRecordTable>>) -> DiskTask {
    let flusher = store.get_flusher();
    Box::new(move || {
        flusher.flush()?;
        if let Some(table) = record_table {
            table.wait_for_record(FlushRecordTable::RECORD_TIMEOUT);
        }
        Ok(Completion::Flushed { flush_count })
    })
}

pub fn create_read_task(store: &Store, purpose: ReadPurpose, read: Read) -> DiskTask {
    let reader = store.get_reader();
    Box::new(move || reader.read(read).map(|result| Completion::Read { purpose, result }))
}

/// Does the part of `job` that only the store's writer may do, which does not wait for the disk.
pub fn create_background_task(
    store: &Store,
    backend: Arc<dyn Backend>,
    job: BackgroundJob,
) -> Result<DiskTask, StoreError> {
    Ok(match job {
        BackgroundJob::ReadShards { peer, payloads } => {
            let reader = store.get_reader();
            Box::new(move || {
                let shards = payloads.into_iter().filter_map(|payload| reader.read_shard(payload).transpose());
                Ok(Completion::Background(BackgroundResult::ShardsRead {
                    peer,
                    shards: shards.collect::<Result<_, _>>()?,
                }))
            })
        }
        BackgroundJob::Rebuild(job) => Box::new(move || Ok(Completion::Background(job.run(&*backend)))),
        BackgroundJob::StoreShards(shards) => {
            let sync = store.write_repaired_shards(&shards)?;
            Box::new(move || sync.sync_files().map(|()| Completion::Background(BackgroundResult::ShardsStored(shards))))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::Clock;
    use crate::test_support::{create_arguments, create_process};
    use slotsim_types::{SafetyState, Write};
    use std::time::Duration;

    #[test]
    fn flush_task_requests_a_record_of_its_position() {
        let directory = tempfile::tempdir().unwrap();
        let (arguments, table) = (create_arguments(directory.path(), 0), Arc::new(FlushRecordTable::create().unwrap()));
        let (_process, mut store) = create_process(&arguments, &Clock::Wall);
        let (path, (sender, positions)) = (arguments.flush_position_file.unwrap(), std::sync::mpsc::channel());
        let old_position = std::fs::read(&path).unwrap();
        store.append(Write::Safety(SafetyState::default())).unwrap();
        let task = create_flush_task(&store, 1, Some(table.clone()));
        std::thread::spawn(move || {
            let request = table.wait_for_request(0);
            sender.send(std::fs::read(path).unwrap()).unwrap();
            table.confirm_record(request);
        });
        assert!(matches!(task(), Ok(Completion::Flushed { flush_count: 1 })));
        assert_ne!(positions.recv_timeout(Duration::from_secs(60)).expect("no record was requested"), old_position);
    }
}
