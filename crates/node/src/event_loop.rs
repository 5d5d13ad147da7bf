//! The event loop: it waits for sockets, workers and the clock, and gives the node its inputs in timestamp order.

use crate::driver::{Driver, Item, TimedInput};
use crate::scheduling::{PriorityThread, assigns_duty};
use crate::sys::{self, WakeTimer};
use crate::transport::Received;
use crate::workers::Completion;
use crate::{Command, NodeError};
use anyhow::Context;
use libc::{POLLIN, pollfd};
use slotsim_results::Measurement;
use slotsim_store::Damage;
use slotsim_types::{Input, MILLISECOND, Nanos, Timer};
use std::{os::fd::AsRawFd, sync::atomic::Ordering};

/// The loop sends what the node has output after handling inputs for this long, even if more are due.
const MAX_BATCH_DURATION: Nanos = MILLISECOND;

/// A rebuild needs several times a validator's usual memory, so validators take turns to release what they have freed.
/// Otherwise a run's memory grows until every validator has rebuilt a payload (`journal/multi-host.md`).
const TRIM_INTERVAL_SLOTS: u64 = 64;

/// Positions in the descriptors that the loop waits for. The timer is at 0.
const NOTIFIER_INDEX: usize = 1;
const CONTROL_INDEX: usize = 2;
const TRANSPORT_INDEX: usize = 3;

/// Why the loop ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopExit {
    ControlPipeClosed,
    /// The stored chain is corrupt, and the node must start again from what is left (R4).
    ChainDamaged,
}

pub struct EventLoop<'a, 'process> {
    driver: &'a mut Driver<'process>,
    timer: WakeTimer,
    timer_expiry: Nanos,
    descriptors: Vec<pollfd>,
    received: Vec<Received>,
    next_maintenance: Nanos,
    duty_end: Nanos,
}

impl<'a, 'process> EventLoop<'a, 'process> {
    pub fn new(driver: &'a mut Driver<'process>) -> Result<Self, NodeError> {
        let timer = WakeTimer::new().context("cannot create a timer")?;
        let next_maintenance = driver.clock.get_time();
        Ok(EventLoop {
            driver,
            timer,
            timer_expiry: 0,
            descriptors: Vec::new(),
            received: Vec::new(),
            next_maintenance,
            duty_end: Nanos::MIN,
        })
    }

    pub fn run(&mut self, priority_thread: &PriorityThread) -> Result<LoopExit, NodeError> {
        loop {
            let exit = if self.has_duty() {
                priority_thread.run_job(|| self.run_until_duty_changes())?
            } else {
                self.run_until_duty_changes()?
            };
            if let Some(exit) = exit {
                return Ok(exit);
            }
        }
    }

    /// Returns whether other nodes are likely to wait for this one.
    fn has_duty(&self) -> bool {
        self.driver.clock.get_time() < self.duty_end
    }

    fn run_until_duty_changes(&mut self) -> Result<Option<LoopExit>, NodeError> {
        let has_duty = self.has_duty();
        while self.has_duty() == has_duty {
            let polled_at = self.driver.clock.get_time();
            self.wait_for_events(polled_at).context("cannot poll the sockets")?;
            if !self.handle_commands()? {
                return Ok(Some(LoopExit::ControlPipeClosed));
            }
            if self.descriptors[NOTIFIER_INDEX].revents != 0 {
                self.queue_completions()?;
            }
            self.handle_due_items(polled_at)?;
            let now = self.driver.clock.get_time();
            let is_chain_damaged = now >= self.next_maintenance && self.run_maintenance(now)?;
            self.driver.release_effects()?;
            if is_chain_damaged {
                return Ok(Some(LoopExit::ChainDamaged));
            }
        }
        Ok(None)
    }

    /// Sleeps until there is work, then queues the messages that the sockets hold.
    fn wait_for_events(&mut self, now: Nanos) -> std::io::Result<()> {
        let Driver { process, queue, clock, .. } = &mut *self.driver;
        // Maintenance normally shares the wake-up of the deadline timer.
        let timing = &process.config.timing;
        let maintenance_time = self.next_maintenance + (timing.slot_duration - timing.observation_deadline) / 2;
        let send_time = process.network.transport.get_resume_time().map(|time| clock.convert_from_unix(time));
        let wake_time = queue.get_wake_time().min(maintenance_time).min(send_time.unwrap_or(Nanos::MAX));
        let should_block = wake_time > now && !process.control.has_buffered_command();
        if should_block && wake_time != self.timer_expiry {
            self.timer.set_expiry(clock.convert_to_unix(wake_time))?;
            self.timer_expiry = wake_time;
        }
        let own_descriptors = [self.timer.as_raw_fd(), process.notifier.as_raw_fd(), process.control.get_descriptor()];
        self.descriptors.clear();
        self.descriptors.extend(own_descriptors.map(|fd| pollfd { fd, events: POLLIN, revents: 0 }));
        // Stream data can wait in the kernel, which timestamps it, for a wake-up that is due soon in any case.
        let should_watch_streams = !should_block || wake_time - now > 2 * process.get_bulk_slack();
        let transport = &mut process.network.transport;
        transport.append_descriptors(&mut self.descriptors, should_watch_streams);
        sys::poll_descriptors(&mut self.descriptors, should_block)?;
        transport.receive_messages(&self.descriptors[TRANSPORT_INDEX..], sys::get_unix_time(), &mut self.received)?;
        self.queue_received_messages();
        Ok(())
    }

    fn queue_received_messages(&mut self) {
        for received in self.received.drain(..) {
            if let Some(in_flight) = self.driver.process.network.hold_message(received, self.driver.clock) {
                if assigns_duty(&in_flight.envelope.message) {
                    self.duty_end = in_flight.receipt_time + self.driver.process.config.timing.slot_duration / 2;
                }
                let urgency = self.driver.get_urgency(&in_flight.envelope.message);
                self.driver.queue.push(in_flight.envelope.stamp.arrival, urgency, Item::Arrival(in_flight));
            }
        }
    }

    /// Returns false at the end of the control pipe.
    fn handle_commands(&mut self) -> Result<bool, NodeError> {
        let process = &mut *self.driver.process;
        if self.descriptors[CONTROL_INDEX].revents != 0 || process.control.has_buffered_command() {
            match process.control.read_command()? {
                None => return Ok(false),
                Some(Command::Start { .. }) => return Err(anyhow::anyhow!("received a second Start command").into()),
                Some(Command::CorrectClock { genesis_unix_nanos }) => {
                    self.driver.clock = crate::clock::Clock::set_genesis(genesis_unix_nanos);
                    // The timer was set by the previous conversion to the host's clock.
                    self.timer_expiry = Nanos::MIN;
                }
                Some(Command::SetFaults { commands }) => process.environment.apply_fault_commands(&commands)?,
            }
        }
        Ok(true)
    }

    fn queue_completions(&mut self) -> Result<(), NodeError> {
        let driver = &mut *self.driver;
        driver.process.notifier.clear_readable();
        while let Some(completion) = driver.workers.take_completion() {
            match completion {
                Completion::Flushed { flush_count, finished_at } => {
                    (0..flush_count).for_each(|_| driver.queue_input(finished_at, Input::Flushed));
                }
                Completion::Read { purpose, result, finished_at } => {
                    driver.queue_input(finished_at, Input::ReadCompleted { purpose, result });
                }
                Completion::Proved { job, .. } if job.is_cancelled.load(Ordering::Relaxed) => {}
                Completion::Proved { job, used_cpu_time } => {
                    driver.log_measurement(Measurement::ProverCpu { slot: job.block.slot, cpu_time: used_cpu_time });
                    driver.queue_input(job.modelled_start + job.cpu_time, Input::ProofComputed(job.block));
                }
                Completion::Failed(error) => return Err(NodeError::Disk(error.into())),
            }
        }
        while let Ok(input) = driver.process.client_inputs.try_recv() {
            driver.queue_input(driver.clock.get_time(), input);
        }
        Ok(())
    }

    /// Handles the items that are due. The sockets were emptied after `polled_at`, and a later deadline waits for the
    /// next iteration, so every message that arrived by a deadline precedes its timer (O1).
    fn handle_due_items(&mut self, polled_at: Nanos) -> Result<(), NodeError> {
        let start = self.driver.clock.get_time();
        let is_ready = |due, item: &Item| match item {
            Item::Input(TimedInput { input: Input::Timer(Timer::Deadline(_)), .. }) => due <= polled_at,
            _ => due <= start,
        };
        while let Some((due, item)) = self.driver.queue.pop_if(is_ready) {
            self.driver.handle_item(due, item)?;
            if self.driver.clock.get_time() - start > MAX_BATCH_DURATION {
                break;
            }
        }
        Ok(())
    }

    /// Does the work of once a slot, after its observation deadline. Returns whether the stored chain is corrupt.
    fn run_maintenance(&mut self, now: Nanos) -> Result<bool, NodeError> {
        let driver = &mut *self.driver;
        let config = &driver.process.config;
        let deadline = config.get_observation_deadline(config.get_slot_at(now));
        self.next_maintenance = if now < deadline { deadline } else { deadline + config.timing.slot_duration };
        let id = driver.process.id;
        if config.is_validator(id) && (config.get_slot_at(now).0 + u64::from(id.0)).is_multiple_of(TRIM_INTERVAL_SLOTS)
        {
            sys::release_freed_memory();
        }
        for measurement in driver.process.network.take_traffic() {
            driver.log_measurement(measurement);
        }
        for delay in driver.proof_delays.take_delays() {
            driver.log_measurement(Measurement::ProofHostDelay(delay));
        }
        let mut is_chain_damaged = false;
        for damage in driver.store.take_damage().map_err(|error| NodeError::Disk(error.into()))? {
            match damage {
                Damage::Shard(payload) => driver.queue_input(now, Input::ShardLost(payload)),
                Damage::Chain(_) => is_chain_damaged = true,
            }
        }
        driver.process.network.transport.expire_connections(driver.clock.convert_to_unix(now), &mut self.received);
        self.queue_received_messages();
        Ok(is_chain_damaged)
    }
}
