//! Turns finished jobs into inputs.

use super::{Driver, TimedInput};
use crate::NodeError;
use crate::wall::disk::{Completion, DiskTask, create_flush_task};
use crate::wall::jobs::Job;
use slotsim_results::Measurement;
use slotsim_store::StoreError;
use slotsim_types::{BackgroundResult, BlockRef, Input, Nanos, ProtocolTime};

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
            let pending = self.jobs.proofs.extract_if(.., |(pending_block, _)| *pending_block == block).next();
            // A cancelled proof is no longer pending. A wait for a core shows as host delay when the proof departs.
            if let Some((_, job)) = pending {
                self.jobs.undelivered_proofs.push((block, cpu_time));
                self.queue_input(job.modelled_finish, Input::ProofComputed(block));
            } else {
                self.log_cancelled_proof(block, cpu_time);
            }
        }
    }

    /// Logs the end of a proof of `block`. Returns false if it was cancelled after its burn.
    pub(super) fn finish_proof(&mut self, block: BlockRef) -> bool {
        let proof = self.jobs.undelivered_proofs.extract_if(.., |proof| proof.0 == block).next();
        proof.map(|(_, cpu_time)| self.log_measurement(Measurement::ProverCpu { slot: block.slot, cpu_time })).is_some()
    }

    /// A proof that is still burning is logged when its thread ends.
    pub(super) fn cancel_proofs(&mut self) {
        self.jobs.proofs.clear();
        self.prover.cancel_proofs();
        for (block, cpu_time) in std::mem::take(&mut self.jobs.undelivered_proofs) {
            self.log_cancelled_proof(block, cpu_time);
        }
    }

    fn log_cancelled_proof(&mut self, BlockRef { slot, .. }: BlockRef, cpu_time: Nanos) {
        // With one timestamp, both measurements are on the same side of the observation deadline.
        let time = self.get_time();
        self.process.log_measurement(time, Measurement::ProverKilled { slot });
        self.process.log_measurement(time, Measurement::ProverCpu { slot, cpu_time });
    }
}
