//! The event loop: it waits for sockets, workers and the clock, and gives the node its inputs in timestamp order.

use crate::driver::{Driver, Item};
use crate::readiness::Limits;
use crate::scheduling::{PriorityThread, assigns_duty};
use crate::waiting::Waiter;
use crate::{Command, NodeError, clock, sys};
use anyhow::Context;
use slotsim_clock::get_monotonic_time;
use slotsim_store::Damage;
use slotsim_types::{Input, MILLISECOND, Nanos};

/// The loop sends what the node has output after handling inputs for this long, even if more are due.
const MAX_BATCH_DURATION: Nanos = MILLISECOND;

/// A rebuild needs several times a validator's usual memory, so validators take turns to release what they have freed.
/// Otherwise a run's memory grows until every validator has rebuilt a payload (`journal/multi-host.md`). Repair
/// involves too many of them for that, so a rebuilder also does so at its next deadline.
const TRIM_INTERVAL_SLOTS: u64 = 64;

/// Why the loop ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopExit {
    ControlPipeClosed,
    /// The stored chain is corrupt, and the node must start again from what is left (R4).
    ChainDamaged,
}

pub struct EventLoop<'a, 'process> {
    driver: &'a mut Driver<'process>,
    waiter: Waiter,
    duty_end: Nanos,
}

impl<'a, 'process> EventLoop<'a, 'process> {
    pub fn new(driver: &'a mut Driver<'process>) -> Result<Self, NodeError> {
        Ok(EventLoop { driver, waiter: Waiter::new().context("cannot create a timer")?, duty_end: Nanos::MIN })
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
            let limits = self.waiter.wait_for_work(self.driver).context("cannot poll the sockets")?;
            self.queue_received_messages();
            if !self.handle_commands()? {
                return Ok(Some(LoopExit::ControlPipeClosed));
            }
            if self.waiter.is_notified() {
                self.driver.queue_completions()?;
            }
            self.handle_due_items(limits)?;
            let is_chain_damaged = std::mem::take(&mut self.driver.has_handled_deadline) && self.run_maintenance()?;
            self.driver.release_effects()?;
            if is_chain_damaged {
                return Ok(Some(LoopExit::ChainDamaged));
            }
        }
        Ok(None)
    }

    fn queue_received_messages(&mut self) {
        self.driver.process.network.record_receipts(&mut self.waiter.received);
        for received in self.waiter.received.drain(..) {
            if let Some(in_flight) = self.driver.process.network.hold_message(received, &self.driver.clock) {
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
        if self.waiter.has_command() || process.control.has_buffered_command() {
            match process.control.read_command()? {
                None => return Ok(false),
                Some(Command::Start { .. }) => return Err(anyhow::anyhow!("received a second Start command").into()),
                Some(Command::CorrectClock { genesis_unix_nanos }) => clock::set_genesis(genesis_unix_nanos),
                Some(Command::SetFaults { commands }) => process.environment.apply_fault_commands(&commands)?,
            }
        }
        Ok(true)
    }

    fn handle_due_items(&mut self, limits: Limits) -> Result<(), NodeError> {
        let start = get_monotonic_time();
        while let Some((due, item)) = self.driver.pop_ready_item(limits) {
            self.driver.handle_item(due, item)?;
            if get_monotonic_time() - start > MAX_BATCH_DURATION {
                break;
            }
        }
        Ok(())
    }

    /// Does the work of once a slot, after its observation deadline. Returns whether the stored chain is corrupt.
    fn run_maintenance(&mut self) -> Result<bool, NodeError> {
        let driver = &mut *self.driver;
        let (config, now) = (&driver.process.config, driver.now);
        let id = driver.process.id;
        let is_trim_due = (config.get_slot_at(now).0 + u64::from(id.0)).is_multiple_of(TRIM_INTERVAL_SLOTS);
        if config.is_validator(id) && (std::mem::take(&mut driver.has_rebuilt) || is_trim_due) {
            sys::release_freed_memory();
        }
        for measurement in driver.process.network.take_traffic() {
            driver.log_measurement(measurement);
        }
        driver.log_host_delays();
        let mut is_chain_damaged = false;
        for damage in driver.store.take_damage().map_err(|error| NodeError::Disk(error.into()))? {
            match damage {
                Damage::Shard(payload) => driver.queue_input(now, Input::ShardLost(payload)),
                Damage::Chain(_) => is_chain_damaged = true,
            }
        }
        driver.process.network.transport.expire_connections(driver.clock.get_time(), &mut self.waiter.received);
        self.queue_received_messages();
        Ok(is_chain_damaged)
    }
}
