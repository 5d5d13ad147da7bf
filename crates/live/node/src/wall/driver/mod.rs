//! Queues the node's inputs and calls its handler.
//!
//! A node has a modelled core of its own: a handler starts when its input is due and the previous handler has
//! finished, and takes the CPU time that it really used. Its messages enter the modelled uplink when it finishes there.
//! The modelled core only lets modelled latency absorb short waits for a real core.

mod completions;
mod maintenance;
mod outputs;
#[cfg(test)]
mod tests;

use self::outputs::HandlerTiming;
use crate::NodeError;
use crate::process::Process;
use crate::prover::{Prover, select_thread_count};
use crate::wall::handler_time::HandlerStopwatch;
use crate::wall::host_delay::{HostDelays, Receipt};
use crate::wall::jobs::PendingJobs;
use crate::wall::network::{Delivery, Envelope, InFlight, Network};
use crate::wall::queue::TimeQueue;
use crate::wall::urgency::Urgency;
use slotsim_backend::get_thread_cpu_time;
use slotsim_clock::get_monotonic_time;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::{
    BackgroundResult, Context, Input, Nanos, Node, NodeTime, Output, ProtocolTime, Slot, StoredState, Timer,
};
use std::{mem, thread};

/// An entry of the queue.
pub enum Item {
    /// Due when the message reaches the modelled downlink.
    Arrival(InFlight),
    /// Due when a fair downlink is free for the next connection's turn.
    DownlinkTurn,
    /// Due when a modelled socket can send its next flight.
    UplinkTurn,
    Input(TimedInput),
}

impl Item {
    /// Returns whether the item must follow every message that arrives before it: a deadline, the choice of a bid, or
    /// a timeout that starts retries on the slot path.
    pub fn is_gated(&self) -> bool {
        use Timer::*;
        let Item::Input(TimedInput { input: Input::Timer(timer), .. }) = self else { return false };
        matches!(timer, Deadline(_) | SlotStart(_) | Broadcast(_) | ObservationCollection(_))
    }
}

pub struct TimedInput {
    input: Input,
    /// The delay that hosts added before the input was due.
    host_delay: Nanos,
}

/// One start of a node, with its disk and workers.
pub struct Driver<'process> {
    pub process: &'process mut Process,
    network: Network,
    store: Store,
    pub jobs: PendingJobs,
    pub queue: TimeQueue<Item>,
    host_delays: HostDelays,
    /// When the latest handler finished.
    pub now: ProtocolTime,
    /// When the node last started or continued. Whatever fell due before happens then.
    pub resume_time: ProtocolTime,
    pub has_handled_deadline: bool,
    /// The true slot in which the work after a deadline last ran.
    maintenance_slot: Slot,
    prover: Prover,
    pub node: Box<dyn Node>,
    outputs: Vec<Output>,
    /// When the latest handler finished on the modelled core.
    modelled_finish: ProtocolTime,
    /// The clock offset of the latest handler, and the time of the next step that is in the queue.
    clock_offset: Option<Nanos>,
    clock_step_time: Option<ProtocolTime>,
    stopwatch: HandlerStopwatch,
    has_handled_input: bool,
}

impl<'process> Driver<'process> {
    pub fn new(process: &'process mut Process, store: Store) -> Self {
        let get_core_count = || thread::available_parallelism().map_or(1, usize::from);
        let prover_thread_count = select_thread_count(false, process.config.transport, get_core_count);
        Driver {
            prover: Prover::new(prover_thread_count, process.notifier.clone()),
            queue: TimeQueue::new(process.get_bulk_slack()),
            node: process.environment.create_node(),
            network: Network::new(
                process.config.clone(),
                process.environment.get_topology(),
                process.id,
                process.api.clone(),
            ),
            process,
            store,
            jobs: PendingJobs::default(),
            now: ProtocolTime::MIN,
            resume_time: ProtocolTime::MIN,
            has_handled_deadline: false,
            maintenance_slot: Slot::GENESIS,
            host_delays: HostDelays::default(),
            outputs: Vec::new(),
            modelled_finish: ProtocolTime::MIN,
            clock_offset: None,
            clock_step_time: None,
            stopwatch: HandlerStopwatch::default(),
            has_handled_input: false,
        }
    }

    pub fn start_node(&mut self, stored_state: Option<Box<StoredState>>, time: ProtocolTime) -> Result<(), NodeError> {
        self.process.record_start(time, &mut self.store).map_err(NodeError::Disk)?;
        self.handle_input(time, TimedInput { input: Input::Start(stored_state), host_delay: 0 })
    }

    /// Queues a message for the modelled downlink. Returns false if [`crate::wall::network::Network::hold_message`] dropped it.
    pub fn queue_arrival(&mut self, envelope: Envelope, receipt_time: ProtocolTime, held_size: usize) -> bool {
        let urgency = Urgency::classify_message(&envelope.message, &self.process.config);
        let in_flight = self.network.hold_message(envelope, receipt_time, held_size);
        in_flight
            .map(|in_flight| self.queue.push(in_flight.envelope.stamp.arrival, urgency, Item::Arrival(in_flight)))
            .is_some()
    }

    /// Removes the earliest item if it is due by `horizon`, and a gated one also by `gate`.
    pub fn pop_due_item(&mut self, horizon: ProtocolTime, gate: ProtocolTime) -> Option<(ProtocolTime, Item)> {
        self.queue.pop_if(|due, item| due <= horizon && (due <= gate || !item.is_gated()))
    }

    fn queue_input(&mut self, due: ProtocolTime, input: Input) {
        self.queue_timed_input(due, TimedInput { input, host_delay: 0 });
    }

    fn queue_timed_input(&mut self, due: ProtocolTime, input: TimedInput) {
        let urgency = Urgency::classify_input(&input.input, &self.process.config);
        self.queue.push(due, urgency, Item::Input(input));
    }

    /// Queues [`Input::ClockStepped`] for the next scheduled step. Its amount is known only when it is handled.
    fn queue_clock_steps(&mut self, input: &Input) {
        if matches!(input, Input::Start(_) | Input::ClockStepped(_) | Input::Timer(Timer::Deadline(_)))
            && let Some(time) = self.process.environment.find_clock_step(self.now)
            && self.clock_step_time.replace(time) != Some(time)
        {
            self.queue_input(time, Input::ClockStepped(0));
        }
    }

    /// Returns the true time between two handlers.
    fn get_time(&self) -> ProtocolTime {
        self.process.clock.get_time().max(self.now)
    }

    pub fn log_measurement(&mut self, measurement: Measurement) {
        self.process.log_measurement(self.get_time(), measurement);
    }

    pub fn handle_item(&mut self, due: ProtocolTime, item: Item) -> Result<(), NodeError> {
        match item {
            Item::Input(TimedInput { input: Input::ProofComputed(block), .. }) if !self.finish_proof(block) => Ok(()),
            Item::Input(input) => self.handle_input(due, input),
            Item::Arrival(in_flight) => {
                match self.network.pass_downlink(self.process.environment.get_network_conditions(due), in_flight) {
                    Some(delivery) => self.queue_delivery(delivery),
                    None => self.start_downlink_turn(due),
                }
                Ok(())
            }
            Item::UplinkTurn => {
                self.network.pop_socket_queues(self.process.environment.get_network_conditions(due), due);
                self.queue_uplink_turn();
                Ok(())
            }
            Item::DownlinkTurn => {
                self.start_downlink_turn(due);
                Ok(())
            }
        }
    }

    fn queue_uplink_turn(&mut self) {
        if let Some(time) = self.network.take_uplink_turn() {
            self.queue.push(time, Urgency::Prompt, Item::UplinkTurn);
        }
    }

    fn start_downlink_turn(&mut self, now: ProtocolTime) {
        let conditions = self.process.environment.get_network_conditions(now);
        if let Some((delivery, next_turn)) = self.network.pop_fair_queue(conditions, now) {
            self.queue_delivery(delivery);
            self.queue.push(next_turn, Urgency::Prompt, Item::DownlinkTurn);
        }
    }

    fn queue_delivery(&mut self, Delivery { from, message, time, host_delay }: Delivery) {
        let input = Input::Message { from, received_at: NodeTime::ZERO, message };
        self.queue_timed_input(time, TimedInput { input, host_delay });
    }

    /// Calls the handler. It sets a message's `received_at` from `due`.
    fn handle_input(&mut self, due: ProtocolTime, timed_input: TimedInput) -> Result<(), NodeError> {
        let TimedInput { mut input, mut host_delay } = timed_input;
        // Whatever fell due during a pause happens when the pause ends, and that delay is not the host's.
        let (is_overdue, queued_time) = (due < self.resume_time, due);
        let due = due.max(self.resume_time);
        let modelled_start = self.modelled_finish.max(due);
        self.now = self.process.clock.get_time().max(due);
        let (now, clock_offset) = (self.now, self.process.environment.get_clock_offset(self.now));
        let step = clock_offset - *self.clock_offset.get_or_insert(clock_offset);
        if let Input::ClockStepped(amount) = &mut input {
            (*amount, self.clock_offset) = (step, Some(clock_offset));
        } else if step != 0 {
            // The node would take the step for elapsed time.
            self.handle_input(queued_time, TimedInput { input: Input::ClockStepped(step), host_delay: 0 })?;
            return self.handle_input(queued_time, TimedInput { input, host_delay });
        }
        self.queue_clock_steps(&input);
        self.node.set_trace_offset(clock_offset);
        host_delay = if is_overdue { 0 } else { host_delay };
        self.has_handled_deadline |= matches!(input, Input::Timer(Timer::Deadline(_)));
        match &input {
            _ if is_overdue => {}
            Input::Timer(Timer::Deadline(_)) => {
                self.host_delays.record_deadline(due);
                self.log_measurement(Measurement::TimerHostDelay(now - due));
            }
            Input::Message { message, .. } => {
                let slot = self.process.config.get_slot_at(due);
                self.host_delays.record_message(message, slot, Receipt { due, host_delay });
            }
            _ => {}
        }
        if let Input::Message { received_at, .. } = &mut input {
            *received_at = due.to_node_time(clock_offset);
        }

        // Until this input the node would ignore another loss of these shards, so the store must not report one.
        if let Input::BackgroundCompleted(BackgroundResult::ShardsStored(shards)) = &input {
            self.store.confirm_repaired_shards(shards)?;
        }

        let mut outputs = mem::take(&mut self.outputs);
        let Process { id, config, backend, .. } = &*self.process;
        let mut context = Context {
            now: now.to_node_time(clock_offset),
            node: *id,
            config,
            backend: &**backend,
            outputs: &mut outputs,
        };
        self.stopwatch.start_handler(get_thread_cpu_time);
        let started_at = get_monotonic_time();
        self.node.handle_input(&mut context, input);
        let cpu_time = self.stopwatch.finish_handler(get_monotonic_time() - started_at, get_thread_cpu_time);
        self.modelled_finish = modelled_start + cpu_time;
        self.now = self.get_time();

        let timing = HandlerTiming { started_at: now, clock_offset, host_delay };
        // After a failed output the node's status describes writes that the store lacks, and must not be published.
        let result = outputs.drain(..).try_for_each(|output| self.handle_output(output, &timing));
        self.has_handled_input = result.is_ok();
        result?;
        self.outputs = outputs;
        self.queue_uplink_turn();
        Ok(())
    }
}
