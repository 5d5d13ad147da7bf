//! Carries out a handler's outputs, each at the time when the work before it is done.

use super::{Partition, record_queue_drop};
use crate::{
    event::{EventClass, EventKind, fill_input},
    machine::ProverJob,
};
use slotsim_link::DropCause;
use slotsim_scenario::FaultSchedule;
use slotsim_types::{BackgroundJob, Input, Message, Nanos, NodeId, Output};

/// Takes the place of a message that was sent. It owns no memory.
const NO_MESSAGE: Message = Message::SnapshotCertificateRequest;

/// With fewer nodes, the tables that a send reads stay in the cache.
const MIN_PREFETCHED_NODE_COUNT: usize = 4096;

impl Partition<'_> {
    #[inline(always)]
    pub(super) fn apply_outputs(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        match self.outputs[..] {
            [] => {}
            // Most handlers only verify a chunk.
            [Output::Work(work)] if machine.busy_until < machine.crash_time.min(self.fault_horizon) => {
                machine.busy_until += self.setup.get_work_duration(work);
                std::mem::forget(self.outputs.pop());
            }
            _ => self.apply_each_output(node_index),
        }
    }

    #[inline(never)]
    fn apply_each_output(&mut self, node_index: u32) {
        let mut outputs = std::mem::take(&mut self.outputs);
        for output in outputs.iter().take_while(|_| self.locations.len() >= MIN_PREFETCHED_NODE_COUNT) {
            if let Output::Send { to, .. } = output {
                self.setup.topology.prefetch_link(*to);
                slotsim_types::prefetch_line(self.locations.as_ptr().wrapping_add(to.as_usize()));
            }
        }
        // Counts the frequent outputs that own no memory afterwards. If all are such, dropping them can be skipped.
        let mut trivial_count = 0;
        // The frequent outputs are read in place: moving one out of the buffer stalls on the handler's recent stores.
        for output in &mut outputs {
            let time = self.machines[node_index as usize].busy_until;
            // A backlog of work may reach past a crash that has not been loaded.
            if time > self.fault_horizon {
                self.load_fault_actions(time);
            }
            let machine = &mut self.machines[node_index as usize];
            if time >= machine.crash_time {
                break;
            }
            match output {
                Output::Work(work) => {
                    machine.busy_until += self.setup.get_work_duration(*work);
                    trivial_count += 1;
                }
                Output::Send { to, message } => {
                    self.send_message(node_index, *to, message);
                    trivial_count += usize::from(matches!(*message, NO_MESSAGE));
                }
                Output::Report(event) => {
                    self.collector.record_event(machine.id, time, event);
                    if let Some(observer) = &mut self.observer {
                        observer(machine.id, time, event);
                    }
                }
                Output::SetTimer { at, timer } => {
                    let due_time = at.saturating_sub(machine.clock_offset).max(self.now);
                    self.schedule_completion(node_index, due_time, Input::Timer(*timer));
                }
                // R4: a failed write stops the node.
                Output::Write(_) | Output::Flush | Output::Background(BackgroundJob::StoreShards(_))
                    if machine.is_disk_full =>
                {
                    machine.has_failed_write = true;
                    machine.disk.handle_stop(true, &self.chain);
                    self.stop_node(node_index);
                    break;
                }
                Output::Write(write) => machine
                    .disk
                    .append_write(std::mem::replace(write, slotsim_types::Write::Safety(Default::default()))),
                Output::Flush => {
                    let finish_time = machine.disk.start_flush(time, machine.fsync_duration);
                    self.schedule_completion(node_index, finish_time, Input::Flushed);
                }
                Output::WriteSnapshot(_) if machine.is_disk_full => {}
                Output::WriteSnapshot(snapshot) => machine.disk.write_snapshot(snapshot.clone()),
                &mut Output::Read { purpose, read } => {
                    let input = Input::ReadCompleted { purpose, result: machine.disk.read(&self.chain.lock(), read) };
                    self.schedule_completion(node_index, time + self.setup.read_duration, input);
                }
                &mut Output::Prove { block, cpu_time } => {
                    let finish_time = time.saturating_add(self.setup.config.timing.round_to_tick(cpu_time.max(0)));
                    machine.cold.prover_jobs.retain(|job| job.block.slot == block.slot);
                    machine.cold.prover_jobs.push(ProverJob { block, cpu_time, finish_time });
                    self.schedule_completion(node_index, finish_time, Input::ProofComputed(block));
                }
                Output::Background(job) => self.start_background_job(node_index, job),
                Output::PayloadRetrieved { id, payload } => self.record_retrieval(node_index, *id, payload.take()),
            }
        }
        if trivial_count == outputs.len() {
            outputs.drain(..).for_each(std::mem::forget);
        }
        outputs.clear();
        self.outputs = outputs;
    }

    #[inline(always)]
    pub(super) fn schedule_completion(&mut self, node_index: u32, time: Nanos, input: Input) {
        let machine = &mut self.machines[node_index as usize];
        if time < self.setup.end_time {
            let kind = EventKind::Completion { incarnation: machine.incarnation };
            fill_input(self.schedule.push(time, machine.draw_order(EventClass::Completion), node_index, kind), input);
        }
    }

    #[inline(always)]
    fn send_message(&mut self, node_index: u32, to: NodeId, message: &mut Message) {
        let (setup, machine) = (self.setup, &mut self.machines[node_index as usize]);
        let (from, send_time, order) = (machine.id, machine.busy_until, machine.draw_order(EventClass::Message));
        if to.as_usize() >= self.locations.len() {
            return;
        }
        let (time, kind) = if to == from {
            (send_time, EventKind::Delivery)
        } else {
            let (wire_size, priority) = (message.get_wire_size(&setup.config), message.get_priority(&setup.config));
            let (byte_count, message_count) = &mut self.sent_counts[node_index as usize];
            *byte_count += wire_size as u64;
            *message_count += 1;
            let conditions =
                self.network_conditions.get_value(&setup.faults, send_time, FaultSchedule::get_network_conditions);
            if setup.topology.uses_socket_queue(from, to, wire_size, priority) {
                let (network, route) = ((&*setup.topology, conditions), (to, wire_size, priority));
                let message = std::mem::replace(message, NO_MESSAGE);
                _ = machine.cold.sockets.push_message(network, &mut machine.uplink, send_time, route, message);
                return self.pop_socket_queues(node_index, send_time);
            }
            match machine.uplink.send_message(&setup.topology, conditions, send_time, to, wire_size, priority) {
                Ok(time) => (time, EventKind::Arrival { wire_size: wire_size as u32, priority }),
                Err(DropCause::QueueFull) => return record_queue_drop(&mut self.collector, from, self.now, message),
                Err(DropCause::Fault) => return,
            }
        };
        let input = self.schedule_message(to, time, order, kind);
        fill_input(input, Input::Message { from, received_at: 0, message: std::mem::replace(message, NO_MESSAGE) });
    }

    /// Adds an event of `to`, in whichever partition, and returns its `input` for the caller to fill.
    #[inline(always)]
    pub(super) fn schedule_message(&mut self, to: NodeId, time: Nanos, order: u64, kind: EventKind) -> &mut Input {
        let location = self.locations[to.as_usize()];
        if location.get_partition() == self.index {
            self.schedule.push(time, order, location.get_node_index(), kind)
        } else {
            self.outboxes[location.get_partition() as usize].push(time, order, location.get_node_index(), kind)
        }
    }
}
