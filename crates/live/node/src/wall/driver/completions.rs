//! Turns finished jobs into inputs.

use super::{Driver, TimedInput};
use crate::NodeError;
use crate::wall::disk::{Completion, DiskTask, create_flush_task};
use crate::wall::jobs::Job;
use slotsim_results::Measurement;
use slotsim_store::StoreError;
use slotsim_types::{BackgroundResult, Input, ProtocolTime};

impl Driver<'_> {
    /// Returns the fsync for the flushes that no earlier call has covered.
    pub fn take_flush_task(&mut self) -> Option<DiskTask> {
        let flush_count = std::mem::take(&mut self.jobs.unstarted_flush_count);
        self.process.api.get_counters().flushes.inc_by(flush_count as u64);
        (flush_count > 0).then(|| create_flush_task(&self.store, flush_count, self.process.flush_record_table.clone()))
    }

    /// Takes the result of a [`DiskTask`].
    pub fn queue_completion(
        &mut self,
        result: Result<Completion, StoreError>,
        finished_at: ProtocolTime,
    ) -> Result<(), NodeError> {
        match result? {
            Completion::Flushed { flush_count } => {
                for _ in 0..flush_count {
                    let job = self.jobs.flushes.pop_front().expect("a flush is pending");
                    self.finish_job(job, finished_at, Input::Flushed);
                }
            }
            Completion::Read { purpose, result } => {
                let job = self.jobs.reads.pop_front().expect("a read is pending");
                self.finish_job(job, finished_at, Input::ReadCompleted { purpose, result });
            }
            Completion::Background(result) => {
                self.process.has_rebuilt |= matches!(result, BackgroundResult::Rebuilt { .. });
                let job = self.jobs.background.pop_front().expect("a background job is pending");
                self.finish_job(job, finished_at, Input::BackgroundCompleted(result));
            }
        }
        Ok(())
    }

    fn finish_job(&mut self, job: Job, due: ProtocolTime, input: Input) {
        let host_delay = job.host_delay.saturating_add((due - job.modelled_finish).max(0));
        self.queue_timed_input(due, TimedInput { input, host_delay });
    }

    pub fn queue_finished_proofs(&mut self) {
        while let Some((block, cpu_time)) = self.prover.take_finished_proof() {
            self.log_measurement(Measurement::ProverCpu { slot: block.slot, cpu_time });
            let pending = self.jobs.proofs.extract_if(.., |(pending_block, _)| *pending_block == block).next();
            // A cancelled proof is no longer pending. A wait for a core shows as host delay when the proof departs.
            if let Some((_, job)) = pending {
                self.queue_input(job.modelled_finish, Input::ProofComputed(block));
            }
        }
    }
}
