//! A validator's background jobs. They run one at a time on a core of their own, as a prover does.

use super::Partition;
use slotsim_backend::get_background_duration;
use slotsim_types::{BackgroundJob, BackgroundResult, Input, Read, ReadResult};

impl Partition<'_> {
    /// Stored shards reach the disk when the job completes.
    #[cold]
    pub(super) fn start_background_job(&mut self, node_index: u32, job: &mut BackgroundJob) {
        let machine = &mut self.machines[node_index as usize];
        let mut duration = self.setup.scale_work(get_background_duration(job));
        let result = match job {
            BackgroundJob::ReadShards { peer, payloads } => {
                let chain = self.chain.lock();
                let shards =
                    payloads.iter().filter_map(|&payload| match machine.disk.read(&chain, Read::Shard(payload)) {
                        ReadResult::Shard(shard) => shard,
                        _ => None,
                    });
                BackgroundResult::ShardsRead { peer: *peer, shards: shards.collect() }
            }
            BackgroundJob::Rebuild(job) => job.run(&*self.setup.backend),
            BackgroundJob::StoreShards(shards) => {
                duration += machine.fsync_duration;
                BackgroundResult::ShardsStored(std::mem::take(shards))
            }
        };
        let finish_time = machine.cold.background_finish_time.max(machine.busy_until) + duration;
        machine.cold.background_finish_time = finish_time;
        self.schedule_completion(node_index, finish_time, Input::BackgroundCompleted(result));
    }
}
