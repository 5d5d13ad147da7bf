//! The mutable state of one node's link, in each direction.

use crate::{NetworkConditions, Topology};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, NodeId, Priority};

/// Why a message does not leave an uplink, or does not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// It would wait longer than the topology's `max_queue_delay`.
    QueueFull,
    /// An injected partition or loss.
    Fault,
}

/// The sending side of a node's link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Uplink {
    node: NodeId,
    backlog: Backlog,
    /// The counter from which jitter and loss are drawn.
    message_count: u64,
}

/// The receiving side of a node's link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Downlink {
    node: NodeId,
    backlog: Backlog,
}

/// For each priority, the time at which the link has transmitted all accepted bytes of that or a higher priority.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct Backlog([Nanos; 3]);

impl Backlog {
    const EMPTY: Backlog = Backlog([Nanos::MIN / 2; 3]);

    /// Accepts a transmission that could start at `ready_at` on an idle link, and returns its start. Returns `None`
    /// if it would wait longer than the topology's `max_queue_delay`.
    #[inline]
    fn enqueue(&mut self, topology: &Topology, priority: Priority, ready_at: Nanos, duration: Nanos) -> Option<Nanos> {
        let level = match priority {
            _ if !topology.has_priority_queues => 0,
            Priority::Control => 0,
            Priority::Bulk => 1,
            Priority::Background => 2,
        };
        let start = self.0[level].max(ready_at);
        if start - ready_at > topology.max_queue_delay {
            return None;
        }
        for finish in &mut self.0[level..] {
            *finish = (*finish).max(ready_at) + duration;
        }
        Some(start)
    }
}

impl Uplink {
    pub fn new(node: NodeId) -> Uplink {
        Uplink { node, backlog: Backlog::EMPTY, message_count: 0 }
    }

    /// Returns the time at which the last bit of a message sent at `now` reaches the downlink of `to`.
    /// The result is at least `now + topology.get_latency(node, to)`.
    #[inline]
    pub fn send_message(
        &mut self,
        topology: &Topology,
        conditions: &NetworkConditions,
        now: Nanos,
        to: NodeId,
        wire_size: usize,
        priority: Priority,
    ) -> Result<Nanos, DropCause> {
        let random_bits = topology.derive_message_bits(self.node, self.message_count);
        self.message_count += 1;
        let impairment = conditions.get_impairment(self.node, to, random_bits);
        if impairment.is_partitioned {
            return Err(DropCause::Fault);
        }
        let upload_time = topology.get_upload_time(self.node, wire_size);
        let start = self.backlog.enqueue(topology, priority, now, upload_time).ok_or(DropCause::QueueFull)?;
        let transfer_time = upload_time.max(topology.get_download_time(to, wire_size));
        let latency = topology.apply_jitter(topology.get_latency(self.node, to), random_bits);
        (!impairment.is_lost).then_some(start + transfer_time + latency + impairment.delay).ok_or(DropCause::Fault)
    }
}

impl Downlink {
    pub fn new(node: NodeId) -> Downlink {
        Downlink { node, backlog: Backlog::EMPTY }
    }

    /// Returns the delivery time, at least `arrival`, of a message for which [`Uplink::send_message`] returned
    /// `arrival`, or `None` if the queue is full. Call it in the order of `arrival`.
    #[inline]
    pub fn receive_message(
        &mut self,
        topology: &Topology,
        arrival: Nanos,
        wire_size: usize,
        priority: Priority,
    ) -> Option<Nanos> {
        let download_time = topology.get_download_time(self.node, wire_size);
        Some(self.backlog.enqueue(topology, priority, arrival - download_time, download_time)? + download_time)
    }
}
