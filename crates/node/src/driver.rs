//! Calls the node's handler and carries out its outputs.
//!
//! A node has a modelled core of its own: a handler starts when its input is due and the previous handler has
//! finished, and takes the CPU time that it really used. Its messages enter the modelled uplink when it finishes
//! there, so modelled latency absorbs short waits for a real core. No message is delivered before its actual receipt.

use crate::handler_time::HandlerStopwatch;
use crate::network::InFlight;
use crate::process::Process;
use crate::proof_delay::ProofDelays;
use crate::queue::{TimeQueue, Urgency};
use crate::scheduling::PriorityThread;
use crate::workers::Workers;
use crate::{LogEntry, LogItem, NodeError, clock::Clock};
use anyhow::Context as _;
use slotsim_backend::get_thread_cpu_time;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::{Context, Input, Message, Nanos, Node, Output, Payload, PayloadId, Priority, Timer};
use std::mem;

/// A message enters the modelled uplink at most the slot length divided by this before it is really sent.
const DEPARTURE_CREDIT_DIVISOR: Nanos = 50;

/// An entry of the queue.
pub enum Item {
    /// Due when the message reaches the modelled downlink.
    Arrival(InFlight),
    Input(TimedInput),
}

pub struct TimedInput {
    pub input: Input,
    /// The delay that hosts added before the input was due, if it concerns a proof.
    pub host_delay: Nanos,
}

/// One start of a node, with its disk and workers.
pub struct Driver<'process> {
    pub process: &'process mut Process,
    pub clock: Clock,
    pub store: Store,
    pub workers: Workers,
    pub queue: TimeQueue<Item>,
    pub proof_delays: ProofDelays,
    node: Box<dyn Node>,
    outputs: Vec<Output>,
    /// When the latest handler finished on the modelled core.
    modelled_finish: Nanos,
    stopwatch: HandlerStopwatch,
    unrequested_flush_count: usize,
    retrievals: Vec<(PayloadId, Option<Payload>)>,
    has_handled_input: bool,
}

impl<'process> Driver<'process> {
    pub fn new(
        process: &'process mut Process,
        clock: Clock,
        store: Store,
        priority_thread: &PriorityThread,
    ) -> Result<Self, NodeError> {
        let workers =
            Workers::start(clock, process.notifier.clone(), store.get_flusher(), store.get_reader(), priority_thread)
                .context("cannot start the flusher thread")?;
        Ok(Driver {
            queue: TimeQueue::new(process.get_bulk_slack()),
            node: process.environment.create_node(),
            process,
            clock,
            store,
            workers,
            proof_delays: ProofDelays::default(),
            outputs: Vec::new(),
            modelled_finish: Nanos::MIN,
            stopwatch: HandlerStopwatch::default(),
            unrequested_flush_count: 0,
            retrievals: Vec::new(),
            has_handled_input: false,
        })
    }

    /// Stops the workers and closes the store.
    pub fn stop(self) {
        self.workers.stop();
    }

    pub fn queue_input(&mut self, due: Nanos, input: Input) {
        self.queue.push(due, Urgency::Prompt, Item::Input(TimedInput { input, host_delay: 0 }));
    }

    pub fn get_urgency(&self, message: &Message) -> Urgency {
        let is_prompt =
            message.get_priority(&self.process.config) == Priority::Control || message.get_proof().is_some();
        if is_prompt { Urgency::Prompt } else { Urgency::Deferrable }
    }

    pub fn log_measurement(&mut self, measurement: Measurement) {
        self.process
            .log
            .append_entry(&LogEntry { time: self.clock.get_time(), item: LogItem::Measurement(measurement) });
    }

    pub fn handle_item(&mut self, due: Nanos, item: Item) -> Result<(), NodeError> {
        match item {
            Item::Input(input) => self.handle_input(due, input),
            Item::Arrival(in_flight) => {
                if let Some(delivery) = self.process.network.pass_downlink(&in_flight) {
                    let (from, message) = (in_flight.envelope.from, in_flight.envelope.message);
                    let urgency = self.get_urgency(&message);
                    let input = Input::Message { from, received_at: delivery.time, message };
                    let input = TimedInput { input, host_delay: delivery.host_delay };
                    self.queue.push(delivery.time, urgency, Item::Input(input));
                }
                Ok(())
            }
        }
    }

    /// Calls the handler. The `received_at` of a queued message is a true time, which becomes the node's time here.
    pub fn handle_input(&mut self, due: Nanos, timed_input: TimedInput) -> Result<(), NodeError> {
        let TimedInput { mut input, mut host_delay } = timed_input;
        let now = self.clock.get_time();
        let clock_offset = self.process.environment.get_clock_offset(now);
        // Whatever fell due during a pause happens when the pause ends, and that delay is not the host's.
        let resume_time = self.clock.get_resume_time();
        if due < resume_time {
            host_delay = 0;
        } else {
            match &input {
                Input::Timer(Timer::Deadline(_)) => self.log_measurement(Measurement::TimerHostDelay(now - due)),
                Input::Message { message, .. } if let Some(proof) = message.get_proof() => {
                    self.proof_delays.record_arrival(proof.claim.block, due, host_delay);
                }
                _ => {}
            }
        }
        let due = due.max(resume_time);
        if let Input::Message { received_at, .. } = &mut input {
            *received_at = due + clock_offset;
        }

        let mut outputs = mem::take(&mut self.outputs);
        let Process { id, config, backend, .. } = &*self.process;
        let mut context =
            Context { now: now + clock_offset, node: *id, config, backend: &**backend, outputs: &mut outputs };
        self.stopwatch.start_handler(get_thread_cpu_time);
        self.node.handle_input(&mut context, input);
        let finished_at = self.clock.get_time();
        let cpu_time = self.stopwatch.finish_handler(finished_at - now, get_thread_cpu_time);
        self.modelled_finish = self.modelled_finish.max(due) + cpu_time;
        self.has_handled_input = true;

        let timing = HandlerTiming { started_at: now, finished_at, clock_offset, host_delay };
        outputs.drain(..).try_for_each(|output| self.handle_output(output, &timing))?;
        self.outputs = outputs;
        Ok(())
    }

    fn handle_output(&mut self, output: Output, timing: &HandlerTiming) -> Result<(), NodeError> {
        let now = timing.finished_at;
        let process = &mut *self.process;
        match output {
            Output::Send { to, message } if to == process.id => {
                let input = Input::Message { from: to, received_at: self.modelled_finish, message };
                let input = TimedInput { input, host_delay: timing.host_delay };
                self.queue.push(self.modelled_finish, Urgency::Prompt, Item::Input(input));
            }
            Output::Send { to, message } => {
                let credit = process.config.timing.slot_duration / DEPARTURE_CREDIT_DIVISOR;
                let departure = self.modelled_finish.max(now - credit);
                let host_delay = timing.host_delay.saturating_add(departure - self.modelled_finish);
                let conditions = process.environment.get_network_conditions(now);
                let unix_time = self.clock.convert_to_unix(now);
                process.network.queue_message(conditions, (to, message), departure, host_delay, unix_time);
            }
            Output::SetTimer { at, timer } => {
                // A timer for a time that had passed before the handler's input was due is not late.
                let earliest = self.modelled_finish.min(timing.started_at);
                self.queue_input(at.saturating_sub(timing.clock_offset).max(earliest), Input::Timer(timer));
            }
            Output::Write(write) => {
                self.store.set_disk_full(process.environment.is_disk_full(now));
                self.store.append(write).map_err(|error| NodeError::Disk(error.into()))?;
            }
            Output::Flush => self.unrequested_flush_count += 1,
            Output::WriteSnapshot(snapshot) => self.store.write_snapshot(snapshot),
            Output::Read { purpose, read } => {
                self.workers.request_read(purpose, read).context("cannot start a read")?
            }
            Output::Prove { block, cpu_time } => {
                self.workers.start_proof(block, cpu_time, self.modelled_finish).context("cannot start the prover")?;
            }
            Output::PayloadRetrieved { id, payload } => self.retrievals.push((id, payload)),
            Output::Work(_) => {}
            Output::Report(event) => process.log.append_entry(&LogEntry { time: now, item: LogItem::Event(event) }),
        }
        Ok(())
    }

    /// Makes the outputs of a batch of inputs visible to peers and clients, after their events are in the log.
    pub fn release_effects(&mut self) -> Result<(), NodeError> {
        self.stopwatch.finish_batch();
        let now = self.clock.get_time();
        let process = &mut *self.process;
        process.log.write_frames().map_err(|error| NodeError::Disk(error.into()))?;
        process.network.transport.send_queued_messages(self.clock.convert_to_unix(now));
        if self.unrequested_flush_count > 0 {
            let flush_count = mem::take(&mut self.unrequested_flush_count);
            self.workers.request_flush(flush_count, process.environment.get_flush_delay(now));
            process.api.get_counters().flushes.inc_by(flush_count as u64);
        }
        if mem::take(&mut self.has_handled_input) {
            if let Some(snapshot) = self.node.get_saved_state() {
                process.api.publish_saved_state(snapshot);
            }
            let slot = process.config.get_slot_at(now + process.environment.get_clock_offset(now));
            process.api.publish_status(self.node.get_status(), slot);
            self.retrievals.drain(..).for_each(|(id, payload)| process.api.complete_retrieval(id, payload));
        }
        Ok(())
    }
}

/// The times of one call of the handler.
struct HandlerTiming {
    started_at: Nanos,
    finished_at: Nanos,
    clock_offset: Nanos,
    host_delay: Nanos,
}
