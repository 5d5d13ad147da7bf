//! The blocking work of a node on its disk: fsync, reads, and the reads, decoding and syncs of shard repair.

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

/// One fsync serves `flush_count` flushes.
pub fn create_flush_task(store: &Store, flush_count: usize) -> DiskTask {
    let flusher = store.get_flusher();
    Box::new(move || flusher.flush().map(|()| Completion::Flushed { flush_count }))
}

pub fn create_read_task(store: &Store, purpose: ReadPurpose, read: Read) -> DiskTask {
    let reader = store.get_reader();
    Box::new(move || reader.read(read).map(|result| Completion::Read { purpose, result }))
}

/// Does the part of `job` that only the store's writer may do, which does not wait for the disk.
pub fn create_background_task(
    store: &Store,
    backend: &Arc<dyn Backend>,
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
        BackgroundJob::Rebuild(job) => {
            let backend = backend.clone();
            Box::new(move || Ok(Completion::Background(job.run(&*backend))))
        }
        BackgroundJob::StoreShards(shards) => {
            let sync = store.write_repaired_shards(&shards)?;
            Box::new(move || sync.sync_files().map(|()| Completion::Background(BackgroundResult::ShardsStored(shards))))
        }
    })
}
