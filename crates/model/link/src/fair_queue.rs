//! A downlink whose connections take turns.
//!
//! A TCP sender follows its recipient's acknowledgements, so it cannot fill the recipient's downlink ahead of the other
//! senders. Priority queues hide that. Without them it decides when a whole message completes, and what a vote waits for.

use crate::Topology;
use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::collections::VecDeque;

/// Replaces [`Downlink`](crate::Downlink) if [`Topology::uses_fair_queue`]. `T` stands for a message.
#[derive(Saveable)]
pub struct FairQueue<T> {
    /// When the message that was popped last is delivered.
    busy_until: ProtocolTime,
    /// The wire size of that message, and its download time.
    last_download: (usize, Nanos),
    /// The download time of the messages that have overtaken this queue since then.
    reserved_time: Nanos,
    /// The highest `now` so far. On the wall clock, a host may hand over an arrival after a later one.
    latest_time: ProtocolTime,
    /// The connections with a waiting message, in the order of their turns.
    connections: VecDeque<ConnectionQueue<T>>,
}

#[derive(Saveable)]
struct ConnectionQueue<T> {
    from: NodeId,
    /// Each message with its wire size, and its download time at its arrival.
    messages: VecDeque<(usize, Nanos, T)>,
    /// The sum of those times.
    backlog: Nanos,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue {
            busy_until: ProtocolTime::from_nanos(Nanos::MIN / 2),
            last_download: (0, 0),
            reserved_time: 0,
            latest_time: ProtocolTime::MIN,
            connections: VecDeque::new(),
        }
    }
}

impl<T> FairQueue<T> {
    /// Adds a message at its arrival time. Returns it if it would wait longer than `max_queue_delay` with an equal share
    /// of the downlink.
    pub fn push_message(
        &mut self,
        topology: &Topology,
        (from, to): (NodeId, NodeId),
        wire_size: usize,
        message: T,
    ) -> Result<(), T> {
        let index = self.connections.iter().position(|connection| connection.from == from).unwrap_or_else(|| {
            self.connections.push_back(ConnectionQueue { from, messages: VecDeque::new(), backlog: 0 });
            self.connections.len() - 1
        });
        let own_backlog = self.connections[index].backlog;
        let get_share = |connection: &ConnectionQueue<T>| connection.backlog.min(own_backlog);
        if own_backlog > 0 && self.connections.iter().map(get_share).sum::<Nanos>() > topology.max_queue_delay {
            return Err(message);
        }
        let (connection, download_time) = (&mut self.connections[index], topology.get_download_time(to, wire_size));
        connection.messages.push_back((wire_size, download_time, message));
        connection.backlog += download_time;
        Ok(())
    }

    /// Charges the downlink of `to` with a message that [`Downlink`](crate::Downlink) has accepted in place of this queue.
    #[inline]
    pub fn reserve_time(&mut self, topology: &Topology, to: NodeId, wire_size: usize) {
        if topology.has_fair_downlinks() {
            self.reserved_time += topology.get_download_time(to, wire_size);
        }
    }

    /// Returns the next message and its delivery time, at least `now`, unless the downlink is busy. Call it after each
    /// push, and at each delivery time that it has returned.
    pub fn pop_message(&mut self, topology: &Topology, to: NodeId, now: ProtocolTime) -> Option<(ProtocolTime, T)> {
        self.latest_time = self.latest_time.max(now);
        let (last_size, last_download_time) = self.last_download;
        // The rate has risen, so the delivery that is already scheduled no longer blocks the link.
        if topology.get_download_time(to, last_size) < last_download_time {
            self.busy_until = self.busy_until.min(now);
        }
        let mut connection = self.connections.pop_front_if(|_| self.busy_until <= self.latest_time)?;
        let (wire_size, download_time, message) = connection.messages.pop_front()?;
        connection.backlog -= download_time;
        if !connection.messages.is_empty() {
            self.connections.push_back(connection);
        }
        let download_time = download_time.min(topology.get_download_time(to, wire_size));
        self.last_download = (wire_size, download_time);
        self.busy_until = now.max(self.busy_until + std::mem::take(&mut self.reserved_time) + download_time);
        Some((self.busy_until, message))
    }
}
