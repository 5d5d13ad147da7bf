//! The event loop on the wall clock. Nodes connect to each other directly, and nothing waits for a slow one.

mod control;
mod disk;
mod disk_threads;
mod driver;
mod handler_time;
mod host_delay;
mod jobs;
mod network;
mod queue;
mod transport;
mod urgency;

use self::control::ControlPipe;
use self::disk_threads::DiskThread;
use self::driver::Driver;
use self::transport::{Received, Transport};
use crate::process::{MAX_BATCH_DURATION, Process};
use crate::sys::{self, WakeTimer};
use crate::{Command, NodeAddress, NodeError, TransportKey, clock};
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags};
use slotsim_clock::get_monotonic_time;
use slotsim_results::{FailureKind, Measurement};
use slotsim_store::{Recovered, Store};
use slotsim_types::{Config, MonotonicTime, NodeId, ProtocolTime};
use std::os::fd::AsFd;
use std::{io, sync::mpsc, thread::sleep, time::Duration};

/// Indices of the descriptors that the loop waits for. The first is the timer.
const NOTIFIER_INDEX: usize = 1;
const CONTROL_INDEX: usize = 2;
const TRANSPORT_INDEX: usize = 3;

pub struct WallLoop {
    transport: Transport,
    control: ControlPipe,
    timer: WakeTimer,
    /// A monotonic time.
    timer_expiry: MonotonicTime,
    /// When the next datagram counts are due.
    count_time: Option<ProtocolTime>,
    received: Vec<Received>,
}

impl WallLoop {
    /// Waits for [`Command::Start`], and then gives the node its inputs in timestamp order until standard input ends.
    pub fn run_node(&mut self, process: &mut Process, (store, recovered): (Store, Recovered)) -> Result<(), NodeError> {
        let is_restart = loop {
            match self.control.read_command()? {
                Some(Command::Start { genesis_monotonic_time, is_restart }) => {
                    clock::set_genesis(genesis_monotonic_time);
                    break is_restart;
                }
                Some(command) => process.apply_command(command)?,
                None => return Ok(()),
            }
        };
        let stored_state = is_restart.then(|| Box::new(recovered.into_stored_state(&*process.backend)));
        let driver = &mut Driver::new(process, store);
        let (sender, results) = mpsc::channel();
        let threads: [(_, fn()); 3] = [("flusher", || ()), ("reader", || ()), ("background", sys::use_idle_scheduling)];
        let mut threads = threads
            .map(|(name, configure)| DiskThread::new(name, configure, sender.clone(), driver.process.notifier.clone()));
        let start_time = driver.process.clock.get_time();
        driver.start_node(stored_state, start_time)?;
        loop {
            self.send_messages(driver)?;
            start_disk_tasks(driver, &mut threads).context("cannot start a disk thread")?;
            // The sockets are read after this time, so every message that precedes it is queued before a deadline (O1).
            let gate = driver.process.clock.get_time();
            let readiness = self.wait_for_work(driver, gate).context("cannot poll the sockets")?;
            let horizon = driver.process.clock.get_time();
            if readiness[CONTROL_INDEX] || self.control.has_buffered_command() {
                let Some(command) = self.control.read_command()? else { return Ok(()) };
                driver.process.apply_command(command)?;
            }
            if readiness[NOTIFIER_INDEX] {
                driver.process.notifier.clear_readable();
                results
                    .try_iter()
                    .try_for_each(|(result, finished_at)| driver.queue_completion(result, finished_at))?;
                driver.queue_finished_proofs();
            }
            let start = get_monotonic_time();
            while let Some((due, item)) = driver.pop_due_item(horizon, gate) {
                driver.handle_item(due, item)?;
                if get_monotonic_time() - start > MAX_BATCH_DURATION {
                    break;
                }
            }
            if driver.has_handled_deadline {
                self.transport.expire_connections(horizon, &mut self.received);
                self.queue_received_messages(driver);
                self.transport.loss_detector.expire_counts(horizon);
                if self.transport.take_host_drop() {
                    log_message_loss(driver, driver.process.clock.get_time());
                }
            }
            if driver.has_handled_deadline || self.transport.loss_detector.has_deficits() {
                // A pause since `horizon` was read may have caused drops that `driver.resume_time` does not explain.
                let running_since = start_time.max(clock::convert_from_monotonic(sys::get_resume_time()));
                self.transport
                    .sample_drop_count(horizon, running_since)
                    .context("cannot read the sockets' counters")?;
            }
            if let Some(time) = self.transport.loss_detector.take_loss_time(start_time) {
                log_message_loss(driver, time);
            }
            driver.run_maintenance()?;
        }
    }

    pub fn bind(config: &Config, node: NodeId, addresses: &[NodeAddress], key: TransportKey) -> Result<WallLoop> {
        Ok(WallLoop {
            transport: Transport::bind(config, node, addresses.iter().map(|address| address.peer).collect(), key)
                .with_context(|| format!("cannot listen on {}", addresses[node.as_usize()].peer))?,
            control: ControlPipe::open()?,
            timer: WakeTimer::new().context("cannot create a timer")?,
            timer_expiry: MonotonicTime::ZERO,
            count_time: None,
            received: Vec::new(),
        })
    }

    fn send_messages(&mut self, driver: &mut Driver) -> Result<(), NodeError> {
        let now = driver.process.clock.get_time();
        for message in driver.release_effects()? {
            if !self.transport.queue_message(message, now) {
                driver.process.api.get_counters().dropped_messages.inc_by(1);
            }
        }
        if self.count_time.take_if(|time| *time <= now).is_some() {
            self.transport.queue_datagram_counts(now);
        }
        self.count_time = self.count_time.or_else(|| self.transport.loss_detector.find_next_count_time(now));
        self.transport.send_queued_messages(now);
        Ok(())
    }

    /// Sleeps until an item is due or a descriptor is ready, and reads the sockets. Returns whether each descriptor is ready.
    fn wait_for_work(&mut self, driver: &mut Driver, now: ProtocolTime) -> io::Result<Vec<bool>> {
        let send_time = self.transport.get_pacing_delay().map_or(ProtocolTime::MAX, |delay| now + delay);
        let wake_time = driver.queue.get_wake_time().min(send_time).min(self.count_time.unwrap_or(ProtocolTime::MAX));
        let should_block = wake_time > now && !self.control.has_buffered_command();
        let expiry = clock::convert_to_monotonic(wake_time);
        if should_block && expiry != self.timer_expiry {
            self.timer.set_expiry(expiry)?;
            self.timer_expiry = expiry;
        }
        // Stream data can wait in the kernel, which timestamps it, for a wake-up that is due soon in any case.
        let should_watch_streams =
            !should_block || wake_time.signed_duration_since(now) > 2 * driver.process.get_bulk_slack();
        let own_descriptors = [self.timer.as_fd(), driver.process.notifier.as_fd(), self.control.get_descriptor()];
        let mut descriptors =
            Vec::from(own_descriptors.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN)));
        self.transport.append_descriptors(&mut descriptors, should_watch_streams);
        let readiness = sys::poll_descriptors(&mut descriptors, should_block)?;
        self.transport.receive_messages(
            &readiness[TRANSPORT_INDEX..],
            should_watch_streams,
            driver.process.clock.get_time(),
            &mut self.received,
        )?;
        driver.resume_time = clock::convert_from_monotonic(sys::get_resume_time());
        self.queue_received_messages(driver);
        Ok(readiness)
    }

    fn queue_received_messages(&mut self, driver: &mut Driver) {
        for received in self.received.drain(..) {
            let held_size = received.get_held_size(&driver.process.config);
            let is_held = driver.queue_arrival(
                received.envelope,
                clock::convert_from_monotonic(received.monotonic_time),
                held_size,
            );
            self.transport.has_host_drop |= !is_held;
        }
    }
}

fn log_message_loss(driver: &mut Driver, time: ProtocolTime) {
    let (kind, node) = (FailureKind::MessageLoss, Some(driver.process.id));
    let failure = Measurement::UnplannedFailure { kind, node, host: None, wall_time_lost: 0 };
    driver.process.log_measurement(time, failure);
}

fn start_disk_tasks(driver: &mut Driver, [flusher, reader, background]: &mut [DiskThread; 3]) -> io::Result<()> {
    if let Some(task) = driver.take_flush_task() {
        // A `slow-disk` fault makes the flush last until its modelled finish.
        let (clock, is_slow) =
            (driver.process.clock.clone(), driver.process.environment.get_flush_delay(driver.now) > 0);
        let finish =
            driver.jobs.flushes.back().filter(|_| is_slow).map_or(ProtocolTime::MIN, |job| job.modelled_finish);
        flusher.start_task(Box::new(move || {
            sleep(Duration::from_nanos(finish.signed_duration_since(clock.get_time()).max(0) as u64));
            task()
        }))?;
    }
    driver.jobs.unstarted_reads.drain(..).try_for_each(|task| reader.start_task(task))?;
    driver.jobs.unstarted_background.drain(..).try_for_each(|task| background.start_task(task))
}
