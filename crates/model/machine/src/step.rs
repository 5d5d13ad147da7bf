//! Handles one event of one machine.

mod custody;
mod disk;
mod faults;
mod link;
mod outputs;
mod retrieval;

use crate::engine::Engine;
use crate::event::{EventClass, EventKind, fill_input};
use crate::machine::{Machine, ProverJob};
use crate::model::Model;
use slotsim_recording::Measurement;
use slotsim_types::{BackgroundResult, BlockRef, Context, Expiry, Input, ProtocolTime, Timer};

struct Step<'a, E: Engine> {
    machine: &'a mut Machine<E::Contents>,
    model: &'a Model,
    engine: &'a mut E,
    /// The time of the event. Its handler starts later if the core is busy.
    now: ProtocolTime,
}

impl<C> Machine<C> {
    /// Handles the current event of `engine`, which has this `time` and `order`.
    #[inline(always)]
    pub fn handle_event<E: Engine<Contents = C>>(
        &mut self,
        model: &Model,
        engine: &mut E,
        time: ProtocolTime,
        order: u64,
    ) -> Result<(), E::Error> {
        Step { machine: self, model, engine, now: time }.handle_event(order)
    }

    /// Delivers an input that a failure of the host has caused, after the event at `time`.
    pub fn handle_unplanned_input<E: Engine<Contents = C>>(
        &mut self,
        model: &Model,
        engine: &mut E,
        time: ProtocolTime,
        input: Input,
    ) -> Result<(), E::Error> {
        Step { machine: self, model, engine, now: time }.deliver_input(|_| input)
    }
}

impl<E: Engine> Step<'_, E> {
    #[inline(always)]
    fn handle_event(&mut self, order: u64) -> Result<(), E::Error> {
        let (machine, topology, event) = (&mut *self.machine, &*self.model.topology, self.engine.get_event());
        if let Input::Message { received_at, .. } = &mut event.input {
            *received_at = self.now.to_node_time(machine.clock_offset);
        }
        let is_delivered = match event.kind {
            EventKind::Arrival { .. } if machine.process.is_none() => false,
            EventKind::Arrival { wire_size, priority } if topology.uses_fair_queue(priority) => {
                self.push_fair_queue(order, wire_size);
                return Ok(());
            }
            EventKind::Arrival { wire_size, priority } => {
                let limited_topology = self.engine.get_calendar().find_limited_topology(self.now);
                let topology = limited_topology.as_deref().unwrap_or(topology);
                let Some(time) = machine.downlink.receive_message(topology, self.now, wire_size as usize, priority)
                else {
                    let input = self.engine.take_input();
                    self.record_downlink_drop(&input);
                    return Ok(());
                };
                machine.cold.fair_queue.reserve_time(topology, machine.id, wire_size as usize);
                self.engine.record_received_message(wire_size);
                if time > self.now {
                    self.engine.get_event().kind = EventKind::Completion { incarnation: machine.incarnation };
                    self.engine.postpone_event(time);
                    return Ok(());
                }
                true
            }
            EventKind::Completion { incarnation }
            | EventKind::FairDelivery { incarnation }
            | EventKind::UplinkTurn { incarnation }
                if incarnation != machine.incarnation =>
            {
                false
            }
            EventKind::FairDelivery { .. } => {
                self.pop_fair_queue();
                true
            }
            EventKind::Completion { .. } => match event.input {
                Input::Flushed => {
                    self.complete_flush()?;
                    true
                }
                Input::BackgroundCompleted(BackgroundResult::ShardsStored(ref shards)) => {
                    let shards = shards.clone();
                    self.engine.sync_shards(&mut machine.disk.contents, &shards)?;
                    self.record_written_shards(shards.iter().map(|shard| shard.payload));
                    true
                }
                Input::ProofComputed(block) => self.finish_proof(block)?,
                Input::Timer(Timer::Deadline(slot)) if Expiry::find(slot).is_some() => {
                    machine.expire_history(self.model, self.now);
                    true
                }
                Input::Timer(timer) => machine.process.as_ref().is_some_and(|node| !node.is_timer_obsolete(timer)),
                _ => true,
            },
            EventKind::UplinkTurn { .. } => {
                self.pop_socket_queues(self.now);
                false
            }
            EventKind::Start { is_restart } => self.start_node(is_restart).map(|()| false)?,
            EventKind::Fault => self.apply_fault_actions().map(|()| false)?,
            EventKind::RetrievalStart { index } => self.start_retrieval(index).map(|()| false)?,
            EventKind::RetrievalTimeout => {
                self.expire_retrievals();
                false
            }
        };
        if is_delivered {
            return self.deliver_input(E::take_input);
        }
        self.engine.take_input();
        Ok(())
    }

    /// Returns the timestamp of a measurement. It follows those of the outputs that the core has still to reach.
    fn get_record_time(&mut self) -> ProtocolTime {
        let time = self.now.max(self.machine.busy_until);
        if self.has_crash_by(time) { self.machine.min_crash_time - 1 } else { time }
    }

    /// Returns whether the prover finishes `block` now. It does not if the job was cancelled.
    fn finish_proof(&mut self, block: BlockRef) -> Result<bool, E::Error> {
        let is_due = |job: &mut ProverJob| job.block == block && job.finish_time == self.now;
        let Some(job) = self.machine.cold.prover_jobs.extract_if(.., is_due).next() else { return Ok(false) };
        let time = self.get_record_time();
        self.record_prover_job(job, time)?;
        Ok(true)
    }

    /// Ends the prover's jobs at `time`.
    #[cold]
    fn cancel_proofs(&mut self, time: ProtocolTime) -> Result<(), E::Error> {
        self.engine.cancel_proofs();
        std::mem::take(&mut self.machine.cold.prover_jobs).into_iter().try_for_each(|job| {
            let cpu_time = (job.cpu_time - (job.finish_time - time).max(0)).max(0);
            self.engine.record_measurement(time, Measurement::ProverKilled { slot: job.block.slot });
            self.record_prover_job(ProverJob { cpu_time, ..job }, time)
        })
    }

    /// Records the CPU time of a job that has ended.
    fn record_prover_job(&mut self, job: ProverJob, time: ProtocolTime) -> Result<(), E::Error> {
        let cpu_time = self.engine.finish_proof(job.block, job.cpu_time)?;
        self.engine.record_measurement(time, Measurement::ProverCpu { slot: job.block.slot, cpu_time });
        Ok(())
    }

    /// Runs a handler as soon as the node's core is free. `take_input` is a closure so that the input moves only once.
    #[inline(always)]
    fn deliver_input(&mut self, take_input: impl FnOnce(&mut E) -> Input) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        let Some(process) = machine.process.as_mut().filter(|_| !machine.is_paused) else {
            machine.hold_input(take_input(self.engine), &self.model.config);
            return Ok(());
        };
        machine.busy_until = machine.busy_until.max(self.now);
        let input = take_input(self.engine);
        let mut context = Context {
            now: machine.busy_until.to_node_time(machine.clock_offset),
            node: machine.id,
            config: &self.model.config,
            backend: &*self.model.backend,
            outputs: self.engine.get_outputs(),
        };
        process.handle_input(&mut context, input);
        self.apply_outputs()
    }

    #[inline(always)]
    fn schedule_completion(&mut self, time: ProtocolTime, input: Input) {
        let kind = EventKind::Completion { incarnation: self.machine.incarnation };
        fill_input(self.engine.schedule_event(time, self.machine.draw_order(EventClass::Completion), kind), input);
    }
}
