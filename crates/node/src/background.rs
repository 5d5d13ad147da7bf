//! A validator's [`BackgroundJob`]s on a real disk and backend: the reads, decoding and syncs of shard repair.

use slotsim_store::{Reader, Store, StoreError};
use slotsim_types::{Backend, BackgroundJob, BackgroundResult};
use std::sync::Arc;

type JobResult = Result<BackgroundResult, StoreError>;

/// A job, with what its thread needs.
pub struct BackgroundTask(Box<dyn FnOnce(&Reader) -> JobResult + Send>);

impl BackgroundTask {
    /// Does the part of `job` that only the store's writer may do, which does not wait for the disk.
    pub fn new(job: BackgroundJob, store: &Store, backend: &Arc<dyn Backend>) -> Result<BackgroundTask, StoreError> {
        Ok(BackgroundTask(match job {
            BackgroundJob::ReadShards { peer, payloads } => Box::new(move |reader| {
                let shards = payloads.into_iter().filter_map(|payload| reader.read_shard(payload).transpose());
                Ok(BackgroundResult::ShardsRead { peer, shards: shards.collect::<Result<_, _>>()? })
            }),
            BackgroundJob::Rebuild(job) => {
                let backend = backend.clone();
                Box::new(move |_| Ok(job.run(&*backend)))
            }
            BackgroundJob::StoreShards(shards) => {
                let sync = store.write_repaired_shards(&shards)?;
                Box::new(move |_| sync.sync_files().map(|()| BackgroundResult::ShardsStored(shards)))
            }
        }))
    }

    pub fn run(self, reader: &Reader) -> JobResult {
        (self.0)(reader)
    }
}
