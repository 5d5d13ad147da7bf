//! Turns finished jobs into inputs.

use super::{Driver, TimedInput};
use crate::NodeError;
use crate::disk::{Completion, DiskTask, create_flush_task};
use crate::jobs::Job;
use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use slotsim_results::Measurement;
use slotsim_store::StoreError;
use slotsim_types::{BackgroundResult, Input, ProtocolTime};

/// A node that waits for its prover shows the switch this often that it is not stuck.
const HEARTBEAT_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

impl Driver<'_> {
    /// Returns the fsync for the flushes that no earlier call has covered.
    pub fn take_flush_task(&mut self) -> Option<DiskTask> {
        let flush_count = std::mem::take(&mut self.jobs.unstarted_flush_count);
        self.process.api.get_counters().flushes.inc_by(flush_count as u64);
        (flush_count > 0).then(|| create_flush_task(&self.store, flush_count))
    }

    /// Does the fsync for the pending flushes on this thread, after a call of `report_wait`.
    ///
    /// A validator first handles the oldest completion, so that the clock need not wait for an fsync that leads to no message.
    /// The effects stay in the process until the fsync has succeeded. A builder cannot, as its handler may write a snapshot.
    pub fn complete_flush(
        &mut self,
        gate: ProtocolTime,
        report_wait: impl FnOnce(&Driver) -> anyhow::Result<()>,
    ) -> Result<(), NodeError> {
        let (flush_time, flush_count) = (self.jobs.get_flush_time(), self.jobs.unstarted_flush_count);
        let (task, log_position) =
            (self.take_flush_task().expect("a flush is pending"), self.process.log.get_position());
        if !self.process.config.is_validator(self.process.id) {
            report_wait(self)?;
            return self.queue_completion(task(), self.now);
        }
        self.queue_completion(Ok(Completion::Flushed { flush_count }), self.now)?;
        let result = self.pop_due_item(flush_time, gate).map_or(Ok(()), |(due, item)| self.handle_item(due, item));
        result
            .and_then(|()| Ok(report_wait(self)?))
            .and_then(|()| task().map(drop).map_err(|error| NodeError::Disk(error.into())))
            .inspect_err(|_| {
                self.process.log.discard_entries(log_position);
                self.process.network.outbox.clear();
                self.has_handled_input = false;
            })
    }

    /// Takes the result of a [`DiskTask`]. `finished_at` matters only on the wall clock.
    pub fn queue_completion(
        &mut self,
        result: Result<Completion, StoreError>,
        finished_at: ProtocolTime,
    ) -> Result<(), NodeError> {
        match result.map_err(|error| NodeError::Disk(error.into()))? {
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
                match &result {
                    BackgroundResult::ShardsRead { .. } => {}
                    BackgroundResult::Rebuilt { .. } => self.has_rebuilt = true,
                    BackgroundResult::ShardsStored(shards) => self.store.confirm_repaired_shards(shards),
                }
                let job = self.jobs.background.pop_front().expect("a background job is pending");
                self.finish_job(job, finished_at, Input::BackgroundCompleted(result));
            }
        }
        Ok(())
    }

    fn finish_job(&mut self, job: Job, finished_at: ProtocolTime, input: Input) {
        let due = self.clock.select_time(job.modelled_finish, || finished_at);
        let host_delay = job.host_delay.saturating_add((due - job.modelled_finish).max(0));
        self.queue_timed_input(due, TimedInput { input, host_delay });
    }

    /// Blocks until a proof has finished, and calls `report_wait` at least once each [`HEARTBEAT_INTERVAL`].
    pub fn wait_for_proof(&mut self, mut report_wait: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (notifier, proof_count) = (self.process.notifier.clone(), self.jobs.proofs.len());
        self.prover.raise_priority().context("cannot start the prover")?;
        while self.jobs.proofs.len() == proof_count {
            report_wait()?;
            retry_on_intr(|| poll(&mut [PollFd::new(&*notifier, PollFlags::IN)], Some(&HEARTBEAT_INTERVAL)))?;
            notifier.clear_readable();
            self.queue_finished_proofs();
        }
        // The API shares the notifier, and only a notification makes the event loop take a client's input.
        notifier.set_readable();
        Ok(())
    }

    pub fn queue_finished_proofs(&mut self) {
        while let Some((block, cpu_time)) = self.prover.take_finished_proof() {
            self.log_measurement(Measurement::ProverCpu { slot: block.slot, cpu_time });
            let pending = self.jobs.proofs.extract_if(.., |(pending_block, _)| *pending_block == block).next();
            // A wait for a core shows as host delay when the proof departs.
            self.queue_input(pending.expect("the proof is pending").1.modelled_finish, Input::ProofComputed(block));
        }
    }
}

#[cfg(test)]
mod tests;
