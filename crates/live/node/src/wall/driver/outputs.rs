//! Carries out a handler's outputs.

use super::{Driver, Item, TimedInput};
use crate::NodeError;
use crate::process::Process;
use crate::wall::disk::{create_background_task, create_read_task};
use crate::wall::jobs::Job;
use crate::wall::network::Outgoing;
use crate::wall::urgency::Urgency;
use anyhow::Context as _;
use slotsim_backend::{READ_DURATION, get_background_duration, scale_duration};
use slotsim_results::Measurement;
use slotsim_types::{BackgroundJob, Input, Nanos, NodeTime, Output, ProtocolTime, Write};
use std::mem;

/// A message enters the modelled uplink at most the slot length divided by this before it is really sent.
const DEPARTURE_CREDIT_DIVISOR: Nanos = 50;

impl Driver<'_> {
    pub(super) fn handle_output(&mut self, output: Output, timing: &HandlerTiming) -> Result<(), NodeError> {
        let now = self.now;
        let process = &mut *self.process;
        match output {
            Output::Send { to, message } if to == process.id => {
                let input = Input::Message { from: to, received_at: NodeTime::ZERO, message };
                let input = TimedInput { input, host_delay: timing.host_delay };
                self.queue.push(self.modelled_finish, Urgency::Prompt, Item::Input(input));
            }
            Output::Send { to, message } => {
                let credit = process.config.timing.slot_duration / DEPARTURE_CREDIT_DIVISOR;
                let departure = self.modelled_finish.max(now - credit);
                let host_delay = timing.host_delay.saturating_add(departure - self.modelled_finish);
                let conditions = process.environment.get_network_conditions(now);
                self.network.queue_message(conditions, (to, message), departure, host_delay);
            }
            Output::SetTimer { at, timer } => {
                // A timer for a time that had passed before the handler's input was due is not late.
                let earliest = self.modelled_finish.min(timing.started_at);
                self.queue_input(at.to_protocol_time(timing.clock_offset).max(earliest), Input::Timer(timer));
            }
            Output::Write(write) => {
                let written_shard = if let Write::Shard(shard) = &write { Some(shard.payload) } else { None };
                self.store.set_disk_full(process.environment.is_disk_full(now));
                self.store.append(write)?;
                if let Some(payload) = written_shard {
                    self.log_measurement(Measurement::ShardWritten { node: self.process.id, payload });
                }
                for payload in self.store.take_found_shards() {
                    self.queue_input(self.modelled_finish, Input::ShardFound(payload));
                }
            }
            Output::Flush => {
                let modelled_finish =
                    self.jobs.flush_timer.start_flush(now, process.environment.get_fsync_duration(now));
                self.jobs
                    .flushes
                    .push_back(Job { modelled_finish, host_delay: timing.host_delay + (now - self.modelled_finish) });
                self.jobs.unstarted_flush_count += 1;
            }
            Output::WriteSnapshot(snapshot) => self.store.write_snapshot(snapshot),
            Output::Read { purpose, read } => {
                let modelled_finish = now + scale_duration(READ_DURATION, process.environment.work_time_factor);
                self.jobs.reads.push_back(Job { modelled_finish, host_delay: timing.host_delay });
                self.jobs.unstarted_reads.push(create_read_task(&self.store, purpose, read));
            }
            Output::Prove { block, cpu_time } => {
                if mem::replace(&mut self.jobs.proof_slot, block.slot) != block.slot {
                    self.cancel_proofs();
                }
                let job = Job { modelled_finish: self.modelled_finish.saturating_add(cpu_time), host_delay: 0 };
                self.jobs.proofs.push((block, job));
                self.process.log_measurement(now, Measurement::ProverStarted { slot: block.slot });
                self.prover.start_proof(block, cpu_time).context("cannot start the prover")?;
            }
            Output::Background(job) => self.start_background_job(job)?,
            Output::PayloadRetrieved { .. } | Output::Work(_) => {}
            Output::Report(event) => process.log_event(now, event),
        }
        Ok(())
    }

    fn start_background_job(&mut self, job: BackgroundJob) -> Result<(), NodeError> {
        let Process { environment, backend, config, .. } = &mut *self.process;
        let mut duration = scale_duration(get_background_duration(config, &job), environment.work_time_factor);
        if matches!(job, BackgroundJob::StoreShards(_)) {
            duration += environment.get_fsync_duration(self.now);
            self.store.set_disk_full(environment.is_disk_full(self.now));
        }
        let start = self.jobs.background.back().map_or(self.now, |job| job.modelled_finish.max(self.now));
        self.jobs.background.push_back(Job { modelled_finish: start + duration, host_delay: 0 });
        let task = create_background_task(&self.store, backend.clone(), job)?;
        self.jobs.unstarted_background.push(task);
        Ok(())
    }

    /// Removes the timers that would wake the node next and have no effect.
    fn discard_obsolete_timers(&mut self) {
        let is_obsolete = |_, item: &Item| matches!(item, Item::Input(TimedInput { input: Input::Timer(timer), .. }) if self.node.is_timer_obsolete(*timer));
        while self.queue.pop_if(is_obsolete).is_some() {}
    }

    /// Writes the events of a batch of inputs to the log, shows its results to clients, and returns its messages.
    pub fn release_effects(&mut self) -> Result<Vec<Outgoing>, NodeError> {
        self.stopwatch.finish_batch();
        self.discard_obsolete_timers();
        let changed_node = mem::take(&mut self.has_handled_input).then_some(&*self.node);
        self.process.finish_batch(self.get_time(), changed_node, &self.store)?;
        self.process.api.answer_lookups(|id| self.node.find_payload(id));
        Ok(mem::take(&mut self.network.outbox))
    }
}

/// The times of one call of the handler.
pub(super) struct HandlerTiming {
    pub started_at: ProtocolTime,
    pub clock_offset: Nanos,
    pub host_delay: Nanos,
}
