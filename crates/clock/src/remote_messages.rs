//! Holds the clock for messages between hosts.
//!
//! The entry of another host's node is an outbox: senders announce their messages in it, and the [`crate::Exchange`]
//! forwards them. Such a message can overtake its announcement, so counts cannot show that an earlier one is missing.
//! Each therefore carries a sequence number, which counts the messages of its host to its recipient.

use crate::table::ClockTable;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Nanos, NodeId};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

/// Limits the memory for a host whose messages arrive and whose announcements do not.
const MAX_OUT_OF_ORDER_COUNT: usize = 1 << 16;

/// The messages that one host has sent to `recipient` since its previous announcement.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub recipient: NodeId,
    pub previous_sequence: u64,
    pub last_sequence: u64,
    pub earliest_arrival: Nanos,
}

impl ClockTable {
    /// Takes what has been announced to the remote node `recipient`, and updates `reported_sequence`.
    pub(crate) fn take_announcement(&self, recipient: NodeId, reported_sequence: &mut u64) -> Option<Announcement> {
        let entry = self.get_entry(recipient);
        (entry.inbox_time.load(SeqCst) < Nanos::MAX).then(|| {
            let earliest_arrival = entry.inbox_time.swap(Nanos::MAX, SeqCst);
            let last_sequence = entry.announced_count.load(SeqCst);
            let previous_sequence = std::mem::replace(reported_sequence, last_sequence);
            Announcement { recipient, previous_sequence, last_sequence, earliest_arrival }
        })
    }

    /// Makes the recipient hold the clock until it has the messages that host `sender_index` has announced.
    pub(crate) fn apply_announcement(&self, sender_index: usize, announcement: &Announcement) {
        let source = &self.get_sources(announcement.recipient)[sender_index];
        // The sender has restarted or had excluded this host, so its earlier messages may be lost.
        if source.announced_sequence.load(SeqCst) != announcement.previous_sequence {
            source.written_off_sequence.fetch_max(announcement.previous_sequence, SeqCst);
        }
        source.announced_sequence.fetch_max(announcement.last_sequence, SeqCst);
        self.get_entry(announcement.recipient).inbox_time.fetch_min(announcement.earliest_arrival, SeqCst);
    }

    /// Stops waiting for the messages that host `sender_index` has announced so far.
    pub(crate) fn write_off_messages(&self, sender_index: usize) {
        for node in self.iter_host_nodes(self.get_host_index()) {
            let source = &self.get_sources(node)[sender_index];
            source.written_off_sequence.fetch_max(source.announced_sequence.load(SeqCst), SeqCst);
            self.get_entry(node).wake_horizon.store(Nanos::MIN, SeqCst);
        }
    }

    /// Tells the nodes that their connections to host `peer_index` may be dead.
    pub(crate) fn request_reconnection(&self, peer_index: usize) {
        for node in self.iter_host_nodes(self.get_host_index()) {
            self.get_sources(node)[peer_index].needs_reconnection.store(true, SeqCst);
        }
        self.get_header().reconnection_count.fetch_add(1, SeqCst);
    }
}

/// The sequence numbers that a node has received from one host.
#[derive(Clone, Default)]
pub(crate) struct Receipts {
    written_off_sequence: u64,
    /// Every message after `written_off_sequence` and up to this one was received.
    contiguous_sequence: u64,
    out_of_order: BTreeSet<u64>,
}

impl Receipts {
    /// Returns false for a message that is known to have been received before.
    pub fn record_sequence(&mut self, sequence: u64) -> bool {
        if sequence <= self.contiguous_sequence {
            return sequence <= self.written_off_sequence;
        }
        let is_new = sequence == self.contiguous_sequence + 1 || self.out_of_order.insert(sequence);
        if sequence == self.contiguous_sequence + 1 {
            self.advance_to_sequence(sequence);
        } else if self.out_of_order.len() > MAX_OUT_OF_ORDER_COUNT {
            self.out_of_order.pop_first();
        }
        is_new
    }

    /// Stops awaiting the messages up to `sequence`, and returns the last one before the first that is missing.
    pub fn skip_to_sequence(&mut self, sequence: u64) -> u64 {
        if sequence > self.contiguous_sequence {
            self.written_off_sequence = sequence;
            self.advance_to_sequence(sequence);
        }
        self.contiguous_sequence
    }

    fn advance_to_sequence(&mut self, sequence: u64) {
        self.contiguous_sequence = sequence;
        while let Some(&first) = self.out_of_order.first().filter(|&&first| first <= self.contiguous_sequence + 1) {
            self.out_of_order.pop_first();
            self.contiguous_sequence = self.contiguous_sequence.max(first);
        }
    }
}
