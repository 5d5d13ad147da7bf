//! Carries out a handler's outputs, each at the time when the work before it is done.

use super::Step;
use crate::{engine::Engine, machine::ProverJob};
use slotsim_recording::Measurement;
use slotsim_types::{BackgroundJob, Input, Message, Output, Write};

/// Replaces a message that was sent. It owns no memory.
const NO_MESSAGE: Message = Message::SnapshotCertificateRequest;

/// With fewer nodes, the tables that a send reads stay in the cache.
const MIN_PREFETCHED_NODE_COUNT: usize = 4096;

impl<E: Engine> Step<'_, E> {
    #[inline(always)]
    pub(super) fn apply_outputs(&mut self) -> Result<(), E::Error> {
        let (machine, outputs) = (&mut *self.machine, self.engine.get_outputs());
        match outputs[..] {
            [] => {}
            // Most handlers only verify a chunk.
            [Output::Work(work)] if machine.busy_until < machine.min_crash_time => {
                machine.busy_until += self.model.get_work_duration(work);
                std::mem::forget(outputs.pop());
                self.wait_for_fault_commands()?;
            }
            _ => return self.apply_each_output(),
        }
        Ok(())
    }

    #[inline(never)]
    fn apply_each_output(&mut self) -> Result<(), E::Error> {
        let (mut outputs, model) = (std::mem::take(self.engine.get_outputs()), self.model);
        for output in outputs.iter().take_while(|_| model.topology.get_node_count() >= MIN_PREFETCHED_NODE_COUNT) {
            if let &Output::Send { to, .. } = output {
                model.topology.prefetch_link(to);
                self.engine.prefetch_route(to);
            }
        }
        // Counts the frequent outputs that own no memory afterwards. If all are such, dropping them can be skipped.
        let mut trivial_count = 0;
        // The frequent outputs are read in place: moving one out of the buffer stalls on the handler's recent stores.
        for output in &mut outputs {
            let time = self.machine.busy_until;
            if time >= self.machine.min_crash_time && self.has_crash_by(time) {
                break;
            }
            let machine = &mut *self.machine;
            match output {
                Output::Work(work) => {
                    machine.busy_until += model.get_work_duration(*work);
                    trivial_count += 1;
                    self.wait_for_fault_commands()?;
                }
                Output::Send { to, message } => {
                    self.send_message(*to, message, |message| std::mem::replace(message, NO_MESSAGE));
                    trivial_count += usize::from(matches!(*message, NO_MESSAGE));
                }
                Output::Report(event) => self.engine.record_event(machine.id, time, event),
                Output::SetTimer { at, timer } => {
                    let due_time = at.to_protocol_time(machine.clock_offset).max(self.now);
                    self.schedule_completion(due_time, Input::Timer(*timer));
                }
                // R4: a failed write stops the node.
                Output::Write(_) | Output::Flush | Output::Background(BackgroundJob::StoreShards(_))
                    if machine.is_disk_full =>
                {
                    machine.has_failed_write = true;
                    self.stop_node(time, true)?;
                    break;
                }
                Output::Write(write) => {
                    self.engine.observe_write(write)?;
                    machine.disk.journal.append_write(std::mem::replace(write, Write::Safety(Default::default())));
                }
                Output::Flush => {
                    let finish_time = machine.disk.journal.start_flush(time, machine.fsync_duration);
                    self.schedule_completion(finish_time, Input::Flushed);
                }
                Output::WriteSnapshot(_) if machine.is_disk_full => {}
                Output::WriteSnapshot(snapshot) => {
                    self.engine.write_snapshot(&mut machine.disk.contents, snapshot.clone())
                }
                &mut Output::Read { purpose, read } => {
                    let input = Input::ReadCompleted { purpose, result: self.read_disk(read)? };
                    self.schedule_completion(time + model.read_duration, input);
                }
                &mut Output::Prove { block, cpu_time } => {
                    let finish_time = time.saturating_add(model.config.timing.round_to_tick(cpu_time.max(0)));
                    let record_time = self.get_record_time();
                    if self.machine.cold.prover_jobs.iter().any(|job| job.block.slot != block.slot) {
                        self.cancel_proofs(record_time)?;
                    }
                    self.engine.record_measurement(record_time, Measurement::ProverStarted { slot: block.slot });
                    self.machine.cold.prover_jobs.push(ProverJob { block, cpu_time, finish_time });
                    self.engine.start_proof(block, cpu_time)?;
                    self.schedule_completion(finish_time, Input::ProofComputed(block));
                }
                Output::Background(job) => self.start_background_job(job)?,
                Output::PayloadRetrieved { id, result } => self.finish_retrieval(*id, result),
            }
        }
        if trivial_count == outputs.len() {
            outputs.drain(..).for_each(std::mem::forget);
        }
        outputs.clear();
        *self.engine.get_outputs() = outputs;
        Ok(())
    }
}
