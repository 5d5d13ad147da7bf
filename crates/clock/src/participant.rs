//! A node's side of the clock.
//!
//! A message holds the clock from its sender's handler until its recipient's: the sender announces its arrival time in
//! the recipient's entry before it sends it, and the recipient keeps that time until it has received as many messages
//! as were announced.

use crate::remote_messages::Receipts;
use crate::table::{ClockTable, Entry, membership};
use slotsim_types::{Nanos, NodeId};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// What a node that has nothing to do now waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The horizon must reach this time.
    Horizon(Nanos),
    /// The gate must reach this time.
    Gate(Nanos),
    /// One of its own threads, which wakes it.
    Worker,
}

pub struct Participant {
    table: Arc<ClockTable>,
    node: NodeId,
    /// The messages from this host, and those from each other host.
    received_count: u64,
    remote_receipts: Vec<Receipts>,
    reconnection_count: u64,
    probe_count: u64,
    /// The earliest arrival among announced messages, until all of them have been received.
    inbox_time: Nanos,
}

impl Participant {
    pub fn new(table: Arc<ClockTable>, node: NodeId) -> Participant {
        let remote_receipts = vec![Receipts::default(); table.get_host_count()];
        Participant {
            table,
            node,
            received_count: 0,
            remote_receipts,
            reconnection_count: 0,
            probe_count: 0,
            inbox_time: Nanos::MAX,
        }
    }

    pub fn get_table(&self) -> &Arc<ClockTable> {
        &self.table
    }

    fn get_entry(&self) -> &Entry {
        self.table.get_entry(self.node)
    }

    /// Attaches the node after its start, a pause or a forced release, and returns the time at which it continues.
    /// Messages that were announced earlier no longer hold the clock. Returns `None` if nothing of that has happened.
    pub fn poll_attachment(&mut self) -> Option<Nanos> {
        let entry = self.get_entry();
        let previous = entry.membership.load(SeqCst);
        let time = match previous {
            membership::JOINING => entry.join_time.load(SeqCst),
            membership::RELEASED => self.table.get_time(),
            _ => return None,
        };
        entry.next_time.store(time, SeqCst);
        entry.active_time.store(time, SeqCst);
        entry.inbox_time.store(Nanos::MAX, SeqCst);
        let announced_count = entry.announced_count.load(SeqCst);
        let sources = self.table.get_sources(self.node).iter();
        let sequences: Vec<_> = sources.map(|source| source.announced_sequence.load(SeqCst)).collect();
        entry.membership.compare_exchange(previous, membership::ATTACHED, SeqCst, SeqCst).ok()?;
        (self.received_count, self.inbox_time) = (announced_count, Nanos::MAX);
        for (receipts, sequence) in self.remote_receipts.iter_mut().zip(sequences) {
            receipts.skip_to_sequence(sequence);
        }
        Some(if previous == membership::RELEASED { self.hold_current_time() } else { time })
    }

    /// Holds the clock for an input from outside the run, and returns that input's timestamp. It is beyond the
    /// horizon, so no node works while the agent applies a fault.
    pub fn hold_current_time(&self) -> Nanos {
        let time = self.table.get_time() + 1;
        self.lower_own_times(time);
        self.table.get_header().earliest_change.0.fetch_min(time, SeqCst);
        self.table.get_time() + 1
    }

    fn lower_own_times(&self, time: Nanos) {
        self.get_entry().next_time.fetch_min(time, SeqCst);
        self.get_entry().active_time.fetch_min(time, SeqCst);
    }

    /// Returns the horizon and the gate, if the node is attached. It must call [`Participant::take_announcements`] afterwards, and read
    /// its sockets, before it handles an input up to them.
    pub fn get_limits(&self) -> Option<(Nanos, Nanos)> {
        let header = self.table.get_header();
        let gate = header.gate.load(SeqCst);
        (self.get_entry().membership.load(SeqCst) == membership::ATTACHED).then(|| (header.horizon.load(SeqCst), gate))
    }

    /// Reserves `byte_count` bytes of the datagram buffer of `recipient`. Returns false if more than `capacity` would
    /// be unread, so that the kernel might drop the datagram. A node of another host reads its sockets at once.
    pub fn reserve_datagram_space(&self, recipient: NodeId, byte_count: u64, capacity: u64) -> bool {
        self.table.find_remote_host(recipient).is_some()
            || self.table.get_entry(recipient).unread_datagram_bytes.fetch_add(byte_count, SeqCst) + byte_count
                <= capacity
    }

    /// Must precede the sending of each message. Returns the sequence number that the message must carry.
    pub fn announce_message(&self, recipient: NodeId, arrival: Nanos) -> u64 {
        let sequence = self.table.get_entry(recipient).announced_count.fetch_add(1, SeqCst) + 1;
        self.request_read(recipient, arrival);
        sequence
    }

    /// Returns the hosts that have restarted or were cut off since the previous call, so that connections to them
    /// would lose or delay messages.
    pub fn take_reconnected_hosts(&mut self) -> Vec<usize> {
        let count = self.table.get_header().reconnection_count.load(SeqCst);
        if std::mem::replace(&mut self.reconnection_count, count) == count {
            return Vec::new();
        }
        let sources = self.table.get_sources(self.node).iter().enumerate();
        sources.filter(|(_, source)| source.needs_reconnection.swap(false, SeqCst)).map(|(index, _)| index).collect()
    }

    /// Makes `recipient` read its sockets by `time`, and hold the clock until it has every announced message.
    pub fn request_read(&self, recipient: NodeId, time: Nanos) {
        self.table.get_entry(recipient).inbox_time.fetch_min(time, SeqCst);
        let earliest_change = &self.table.get_header().earliest_change.0;
        if time < earliest_change.load(SeqCst) {
            earliest_change.fetch_min(time, SeqCst);
        }
    }

    /// Takes over the hold of the announced messages. The node reads its sockets afterwards.
    pub fn take_announcements(&mut self) {
        let entry = self.get_entry();
        entry.is_waiting.store(false, SeqCst);
        // The own times come first, so that the keeper sees the arrival in one of the two at every moment.
        let taken = entry.inbox_time.fetch_update(SeqCst, SeqCst, |time| {
            (time < Nanos::MAX).then(|| self.lower_own_times(time)).map(|()| Nanos::MAX)
        });
        entry.unread_datagram_bytes.store(0, SeqCst);
        self.inbox_time = self.inbox_time.min(taken.unwrap_or(Nanos::MAX));
    }

    /// Returns whether the clock has been held since the previous call, so that a datagram to another host may be lost.
    pub fn take_resend_request(&mut self) -> bool {
        let count = self.table.get_header().probe_count.load(SeqCst);
        std::mem::replace(&mut self.probe_count, count) != count
    }

    /// Counts a message that the node has taken from its sockets. Returns false if it is a copy of an earlier one.
    pub fn record_receipt(&mut self, sender: NodeId, sequence: u64) -> bool {
        let remote_host = self.table.find_remote_host(sender);
        self.received_count += u64::from(remote_host.is_none());
        remote_host.is_none_or(|host_index| self.remote_receipts[host_index].record_sequence(sequence))
    }

    /// Ends the hold of the announced messages if all have been received. Must follow each read of the sockets.
    pub fn finish_receipts(&mut self) {
        let announced_count = self.get_entry().announced_count.load(SeqCst);
        // There is a surplus if messages arrive that an attachment has written off.
        self.received_count = announced_count.min(self.received_count);
        if self.is_missing_message() && self.received_count == announced_count && self.has_remote_messages() {
            self.inbox_time = Nanos::MAX;
        }
    }

    /// Returns whether every message that another host has announced was received or written off.
    fn has_remote_messages(&mut self) -> bool {
        self.table.get_sources(self.node).iter().zip(&mut self.remote_receipts).all(|(source, receipts)| {
            receipts.skip_to_sequence(source.written_off_sequence.load(SeqCst))
                >= source.announced_sequence.load(SeqCst)
        })
    }

    /// Returns whether an announced message holds the clock until the sockets deliver it.
    pub fn is_missing_message(&self) -> bool {
        self.inbox_time < Nanos::MAX
    }

    /// Publishes the node's earliest unfinished timestamp, and the earliest one that can affect another node's view.
    pub fn publish_times(&self, next_time: Nanos, active_time: Nanos) {
        self.get_entry().next_time.store(next_time.min(self.inbox_time), SeqCst);
        self.get_entry().active_time.store(active_time.min(self.inbox_time), SeqCst);
        self.get_entry().is_missing_message.store(self.is_missing_message(), SeqCst);
    }

    /// Asks the keeper for a wake-up, after which the node may sleep.
    pub fn begin_wait(&self, wait: Wait) {
        let entry = self.get_entry();
        let (wake_horizon, wake_gate) = match wait {
            Wait::Horizon(time) => (time, Nanos::MAX),
            Wait::Gate(time) => (Nanos::MAX, time),
            Wait::Worker => return,
        };
        entry.wake_horizon.store(wake_horizon, SeqCst);
        entry.wake_gate.store(wake_gate, SeqCst);
        entry.is_waiting.store(true, SeqCst);
        self.table.record_heartbeat(self.node);
    }
}

impl ClockTable {
    /// Shows that `node` is not stuck, so that the clock keeps waiting for it.
    pub fn record_heartbeat(&self, node: NodeId) {
        self.get_entry(node).heartbeat.fetch_add(1, SeqCst);
    }
}
