//! Carries out a handler's outputs, each at the time when the work before it is done.

use super::Partition;
use crate::{
    event::{EventClass, EventKind, PendingEvent},
    machine::ProverJob,
    schedule::Schedule,
};
use slotsim_types::{BackgroundJob, Input, Output, ProtocolTime, StateParts};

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
        // The frequent outputs are read in place: moving one out of the buffer stalls on the handler's recent stores.
        let mut remaining = &mut outputs[..];
        while let Some(output) = remaining.split_off_first_mut() {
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
                Output::Work(work) => machine.busy_until += self.setup.get_work_duration(*work),
                Output::Send { to, message } => {
                    let message_index = self.schedule.insert_message(&self.setup.config, message);
                    remaining = self.send_copies(node_index, *to, message_index, remaining);
                }
                Output::Report(event) => {
                    self.collector.record_event(machine.id, time, event);
                    if let Some(observer) = &mut self.observer {
                        observer(machine.id, time, event);
                    }
                }
                Output::SetTimer { at, timer } => {
                    let due_time = at.to_protocol_time(machine.clock_offset).max(self.now);
                    let state_parts = StateParts::from_timer(timer);
                    self.push_completion(node_index, due_time, EventKind::Timer, state_parts, |it| {
                        it.insert_timer(timer)
                    });
                }
                // R4: a failed write stops the node.
                Output::Write(_) | Output::Flush | Output::Background(BackgroundJob::StoreShards(_))
                    if machine.is_disk_full =>
                {
                    machine.disk.handle_stop(true, &self.chain);
                    self.stop_node(node_index);
                    break;
                }
                Output::Write(write) => machine
                    .disk
                    .append_write(std::mem::replace(write, slotsim_types::Write::Safety(Default::default()))),
                Output::Flush => {
                    let finish_time = machine.disk.start_flush(time, machine.fsync_duration);
                    self.push_completion(node_index, finish_time, EventKind::Flush, StateParts::all(), |_| 0);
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
        outputs.clear();
        self.outputs = outputs;
    }

    pub(super) fn schedule_completion(&mut self, node_index: u32, time: ProtocolTime, input: Input) {
        self.push_completion(node_index, time, EventKind::Result, StateParts::all(), |it| it.insert_result(input));
    }

    #[inline(never)]
    fn push_completion(
        &mut self,
        node_index: u32,
        time: ProtocolTime,
        kind: EventKind,
        state_parts: StateParts,
        insert_value: impl FnOnce(&mut Schedule) -> u32,
    ) {
        if time < self.setup.end_time {
            let machine = &mut self.machines[node_index as usize];
            let (order, origin) = (machine.draw_order(EventClass::Completion), machine.incarnation);
            let value_index = insert_value(&mut self.schedule);
            self.schedule.queue.push_own(PendingEvent {
                time,
                order,
                node_index,
                value_index,
                origin,
                kind,
                state_parts,
            });
        }
    }
}
