//! Reads and background jobs.

use super::Step;
use crate::{engine::Engine, journal::append_commit};
use slotsim_backend::get_background_duration;
use slotsim_types::{BackgroundJob, BackgroundResult, Input, Read, ReadResult};

impl<E: Engine> Step<'_, E> {
    /// A read sees the durable data and the first unsynced commit.
    pub(super) fn read_disk(&mut self, read: Read) -> Result<ReadResult, E::Error> {
        let disk = &*self.machine.disk;
        Ok(match (read, self.engine.read(&disk.contents, read)?) {
            (Read::Chain { after_slot, limit }, ReadResult::Chain(synced)) => {
                ReadResult::Chain(append_commit(synced, disk.journal.find_unsynced_commit(), after_slot, limit))
            }
            (_, result) => result,
        })
    }

    /// Jobs run one at a time on a core of their own, as a prover does. Stored shards reach the disk when the job completes.
    #[cold]
    pub(super) fn start_background_job(&mut self, job: &mut BackgroundJob) -> Result<(), E::Error> {
        let mut duration = self.model.scale_work(get_background_duration(&self.model.config, job));
        let result = match job {
            BackgroundJob::ReadShards { peer, payloads } => {
                let mut shards = Vec::new();
                for &payload in payloads.iter() {
                    if let ReadResult::Shard(shard) = self.read_disk(Read::Shard(payload))? {
                        shards.extend(shard);
                    }
                }
                BackgroundResult::ShardsRead { peer: *peer, shards }
            }
            BackgroundJob::Rebuild(job) => job.run(&*self.model.backend),
            BackgroundJob::StoreShards(shards) => {
                duration += self.machine.fsync_duration;
                BackgroundResult::ShardsStored(std::mem::take(shards))
            }
        };
        let finish_time = self.machine.cold.background_finish_time.max(self.machine.busy_until) + duration;
        self.machine.cold.background_finish_time = finish_time;
        self.schedule_completion(finish_time, Input::BackgroundCompleted(result));
        Ok(())
    }
}
