//! Sleeps until the node has work, on either clock, and reads the sockets.

use crate::WAKE_SIGNAL;
use crate::clock::{self, Clock};
use crate::driver::Driver;
use crate::readiness::Limits;
use crate::sys::{self, WakeTimer};
use crate::transport::Received;
use libc::{POLLIN, pollfd};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use slotsim_clock::Wait;
use slotsim_types::Nanos;
use std::io;
use std::os::fd::AsRawFd;

/// Indices of the descriptors that the loop waits for. The first is the timer, or on the protocol clock the signal.
const WAKE_INDEX: usize = 0;
const NOTIFIER_INDEX: usize = 1;
const CONTROL_INDEX: usize = 2;
const TRANSPORT_INDEX: usize = 3;

pub struct Waiter {
    timer: WakeTimer,
    wake_signal: SignalFd,
    /// A Unix time.
    timer_expiry: Nanos,
    descriptors: Vec<pollfd>,
    /// The messages that the latest wait took from the sockets.
    pub received: Vec<Received>,
}

impl Waiter {
    pub fn new() -> io::Result<Waiter> {
        let wake_signal = SignalFd::with_flags(&WAKE_SIGNAL.into(), SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        Ok(Waiter {
            timer: WakeTimer::new()?,
            wake_signal,
            timer_expiry: 0,
            descriptors: Vec::new(),
            received: Vec::new(),
        })
    }

    pub fn is_notified(&self) -> bool {
        self.descriptors[NOTIFIER_INDEX].revents != 0
    }

    pub fn has_command(&self) -> bool {
        self.descriptors[CONTROL_INDEX].revents != 0
    }

    /// Returns how far the node may go. Every message that arrives by the gate is then queued or in `received` (O1).
    pub fn wait_for_work(&mut self, driver: &mut Driver) -> io::Result<Limits> {
        match driver.clock {
            Clock::Wall => self.wait_on_wall_clock(driver),
            Clock::Protocol(_) => self.wait_on_protocol_clock(driver),
        }
    }

    fn wait_on_wall_clock(&mut self, driver: &mut Driver) -> io::Result<Limits> {
        let now = driver.clock.get_time();
        let send_time = driver.process.network.transport.get_pacing_delay().map_or(Nanos::MAX, |delay| now + delay);
        let wake_time = driver.queue.get_wake_time().min(send_time);
        let should_block = wake_time > now && !driver.process.control.has_buffered_command();
        let expiry = clock::convert_to_unix(wake_time);
        if should_block && expiry != self.timer_expiry {
            self.timer.set_expiry(expiry)?;
            self.timer_expiry = expiry;
        }
        // Stream data can wait in the kernel, which timestamps it, for a wake-up that is due soon in any case.
        let should_watch_streams = !should_block || wake_time.saturating_sub(now) > 2 * driver.process.get_bulk_slack();
        self.list_descriptors(driver, should_watch_streams);
        sys::poll_descriptors(&mut self.descriptors, should_block)?;
        self.receive_messages(driver)?;
        driver.resume_time = clock::convert_from_unix(sys::get_resume_time());
        Ok(Limits { horizon: driver.clock.get_time(), gate: now })
    }

    /// Senders announce each message with its timestamp, so the node sleeps until the keeper finds an input due. It
    /// watches the sockets only while the kernel has not taken or delivered a message, or if other hosts send to it,
    /// which cannot reserve space in its buffers.
    fn wait_on_protocol_clock(&mut self, driver: &mut Driver) -> io::Result<Limits> {
        let (jobs, queue, resume_time) = (&driver.jobs, &driver.queue, driver.resume_time);
        let next_time = queue.get_next_time().min(jobs.get_next_time()).max(resume_time);
        let active_time = queue.get_active_time().min(jobs.get_active_time()).max(resume_time);
        let wait = driver.find_wait();
        self.list_descriptors(driver, true);
        let network = &driver.process.network;
        let participant = network.get_participant();
        let mut has_unsent_frames = false;
        for peer in network.transport.iter_blocked_peers() {
            participant.request_read(peer, driver.now);
            has_unsent_frames = true;
        }
        participant.publish_times(next_time, active_time);
        if let Some(wait) = wait.filter(|_| !driver.process.control.has_buffered_command()) {
            let should_watch_sockets = has_unsent_frames
                || participant.get_table().get_host_count() > 1
                || (participant.is_missing_message() && wait != Wait::Worker);
            let descriptor_count = if should_watch_sockets { self.descriptors.len() } else { TRANSPORT_INDEX };
            participant.begin_wait(wait);
            sys::poll_descriptors(&mut self.descriptors[..descriptor_count], true)?;
        }
        if self.descriptors[WAKE_INDEX].revents != 0 {
            self.wake_signal.read_signal()?;
        }

        driver.poll_attachment();
        let limits = driver.get_protocol_limits();
        driver.process.network.get_participant_mut().take_announcements();
        driver.process.network.close_stale_connections();
        sys::poll_descriptors(&mut self.descriptors, false)?;
        self.receive_messages(driver)?;
        Ok(limits)
    }

    fn list_descriptors(&mut self, driver: &Driver, should_watch_streams: bool) {
        let process = &*driver.process;
        let wake_descriptor = match driver.clock {
            Clock::Wall => self.timer.as_raw_fd(),
            Clock::Protocol(_) => self.wake_signal.as_raw_fd(),
        };
        let own_descriptors = [wake_descriptor, process.notifier.as_raw_fd(), process.control.get_descriptor()];
        self.descriptors.clear();
        self.descriptors.extend(own_descriptors.map(|fd| pollfd { fd, events: POLLIN, revents: 0 }));
        process.network.transport.append_descriptors(&mut self.descriptors, should_watch_streams);
    }

    fn receive_messages(&mut self, driver: &mut Driver) -> io::Result<()> {
        let (transport, now) = (&mut driver.process.network.transport, driver.clock.get_time());
        transport.receive_messages(&self.descriptors[TRANSPORT_INDEX..], now, &mut self.received)
    }
}
