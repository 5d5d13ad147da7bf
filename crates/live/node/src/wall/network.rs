//! The link model of one node on the wall clock.
//!
//! A sender runs its uplink, stamps the modelled arrival in the frame and sends it at once. The recipient holds the
//! message until that arrival, runs its downlink, and delivers at the result. A
//! later actual receipt delays that. Under the transport `host`, the
//! stamp holds only the delay of faults, which the recipient adds to the time of receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_api::ApiHandle;
use slotsim_link::{Downlink, DropCause, FairQueue, NetworkConditions, SocketQueues, Topology, Uplink};
use slotsim_results::Measurement;
use slotsim_types::{Config, Message, Nanos, NodeId, ProtocolTime, SECOND, Slot};
use std::{collections::BTreeMap, mem, sync::Arc};

/// Received bytes that may wait for their modelled arrival on the wall clock. Further messages are dropped.
const MAX_HELD_BYTES: usize = 256 << 20;

/// A message whose modelled arrival is further than this from its receipt is dropped.
const MAX_HOLD_TIME: u64 = 3600 * SECOND as u64;

/// What the link model and the measurements attach to a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The modelled arrival at the recipient's downlink, as time since genesis.
    pub arrival: ProtocolTime,
    /// The delay that hosts added to this message and to those that caused it.
    pub host_delay: Nanos,
}

/// A message that has passed the modelled uplink.
pub struct Outgoing {
    pub to: NodeId,
    pub stamp: Stamp,
    pub message: Message,
}

/// An authenticated message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub from: NodeId,
    pub stamp: Stamp,
    pub message: Message,
}

/// A message that the host has received, on its way to the modelled downlink.
pub struct InFlight {
    pub envelope: Envelope,
    receipt_time: ProtocolTime,
    wire_size: usize,
    held_size: usize,
}

/// A message, and when it reaches the node.
pub struct Delivery {
    pub from: NodeId,
    pub message: Message,
    pub time: ProtocolTime,
    /// The part of the message's total delay that hosts added.
    pub host_delay: Nanos,
}

/// One node's modelled link.
pub struct Network {
    /// What the event loop has yet to send.
    pub outbox: Vec<Outgoing>,
    config: Arc<Config>,
    topology: Arc<Topology>,
    api: Arc<ApiHandle>,
    node: NodeId,
    uplink: Uplink,
    /// Each message with its host delay.
    sockets: SocketQueues<(Message, Nanos)>,
    downlink: Downlink,
    fair_queue: FairQueue<InFlight>,
    held_bytes: usize,
    sent_byte_count: u64,
    sent_message_count: u64,
    /// The messages that a full modelled queue dropped, by [`Message::get_retrieval_slot`].
    queue_drop_counts: BTreeMap<Option<Slot>, u64>,
}

impl Network {
    pub fn new(config: Arc<Config>, topology: Arc<Topology>, node: NodeId, api: Arc<ApiHandle>) -> Network {
        let (uplink, downlink) = (Uplink::new(node), Downlink::new(node));
        Network {
            outbox: Vec::new(),
            config,
            topology,
            api,
            node,
            uplink,
            sockets: SocketQueues::default(),
            downlink,
            fair_queue: FairQueue::default(),
            held_bytes: 0,
            sent_byte_count: 0,
            sent_message_count: 0,
            queue_drop_counts: BTreeMap::new(),
        }
    }

    /// Passes `message` through the uplink at `departure`, and adds it to the outbox unless it is dropped.
    pub fn queue_message(
        &mut self,
        conditions: &NetworkConditions,
        (to, message): (NodeId, Message),
        departure: ProtocolTime,
        host_delay: Nanos,
    ) {
        let (wire_size, priority) = (message.get_wire_size(&self.config), message.get_priority(&self.config));
        self.sent_byte_count += wire_size as u64;
        self.sent_message_count += 1;
        let counters = self.api.get_counters();
        counters.sent_bytes.inc_by(wire_size as u64);
        counters.sent_messages.inc_by(1);
        let topology = conditions.select_topology(&self.topology);
        if self.uplink.uses_socket_queue(topology, to, wire_size, priority) {
            let (network, route) = ((topology, conditions), (to, wire_size, priority));
            if self.sockets.push_message(network, &mut self.uplink, departure, route, (message, host_delay)).is_err() {
                counters.dropped_messages.inc_by(1);
            }
            return self.pop_socket_queues(conditions, departure);
        }
        let arrival = self.uplink.send_message(topology, conditions, departure, to, wire_size, priority);
        let stamp_origin = if self.topology.is_host_network() { departure.as_nanos() } else { 0 };
        self.finish_upload(to, (message, host_delay), arrival.map(|arrival| arrival - stamp_origin));
    }

    /// Adds the messages to the outbox whose last flight is ready by `now`.
    pub fn pop_socket_queues(&mut self, conditions: &NetworkConditions, now: ProtocolTime) {
        while let Some((to, message, arrival)) =
            self.sockets.pop_message(conditions.select_topology(&self.topology), &mut self.uplink, now)
        {
            self.finish_upload(to, message, arrival);
        }
    }

    /// Returns a further time at which [`Network::pop_socket_queues`] must be called.
    pub fn take_uplink_turn(&mut self) -> Option<ProtocolTime> {
        self.sockets.take_wake_time()
    }

    fn finish_upload(
        &mut self,
        to: NodeId,
        (message, host_delay): (Message, Nanos),
        arrival: Result<ProtocolTime, DropCause>,
    ) {
        if arrival == Err(DropCause::QueueFull) {
            *self.queue_drop_counts.entry(message.get_retrieval_slot()).or_default() += 1;
        }
        match arrival {
            Ok(arrival) => self.outbox.push(Outgoing { to, stamp: Stamp { arrival, host_delay }, message }),
            Err(_) => _ = self.api.get_counters().dropped_messages.inc_by(1),
        }
    }

    /// Counts `held_size` toward [`MAX_HELD_BYTES`] until the message leaves the downlink, or drops the message.
    pub fn hold_message(
        &mut self,
        mut envelope: Envelope,
        receipt_time: ProtocolTime,
        held_size: usize,
    ) -> Option<InFlight> {
        if self.topology.is_host_network() {
            envelope.stamp.arrival = receipt_time.saturating_add(envelope.stamp.arrival.as_nanos().max(0));
        }
        let wire_size = envelope.message.get_wire_size(&self.config);
        if self.held_bytes + held_size > MAX_HELD_BYTES || envelope.stamp.arrival.abs_diff(receipt_time) > MAX_HOLD_TIME
        {
            self.api.get_counters().dropped_messages.inc_by(1);
            return None;
        }
        self.held_bytes += held_size;
        Some(InFlight { envelope, receipt_time, wire_size, held_size })
    }

    /// Runs the downlink for a message whose modelled arrival has come. Returns `None` if it is dropped, or if it waits
    /// for [`Network::pop_fair_queue`].
    pub fn pass_downlink(&mut self, conditions: &NetworkConditions, in_flight: InFlight) -> Option<Delivery> {
        let topology = conditions.select_topology(&self.topology);
        let (Envelope { from, stamp, message }, wire_size) = (&in_flight.envelope, in_flight.wire_size);
        let priority = message.get_priority(&self.config);
        let dropped = if self.topology.is_host_network() {
            return Some(self.deliver_message(stamp.arrival, in_flight));
        } else if self.topology.uses_fair_queue(priority) {
            self.fair_queue.push_message(topology, (*from, self.node), wire_size, in_flight).err()?
        } else {
            match self.downlink.receive_message(topology, stamp.arrival, wire_size, priority) {
                Some(modelled_time) => {
                    self.fair_queue.reserve_time(topology, self.node, wire_size);
                    return Some(self.deliver_message(modelled_time, in_flight));
                }
                None => in_flight,
            }
        };
        self.held_bytes -= dropped.held_size;
        *self.queue_drop_counts.entry(dropped.envelope.message.get_retrieval_slot()).or_default() += 1;
        self.api.get_counters().dropped_messages.inc_by(1);
        None
    }

    /// Returns the message whose turn on a fair downlink starts at `now`, and when to call this again.
    pub fn pop_fair_queue(
        &mut self,
        conditions: &NetworkConditions,
        now: ProtocolTime,
    ) -> Option<(Delivery, ProtocolTime)> {
        let (modelled_time, in_flight) =
            self.fair_queue.pop_message(conditions.select_topology(&self.topology), self.node, now)?;
        Some((self.deliver_message(modelled_time, in_flight), modelled_time))
    }

    fn deliver_message(&mut self, modelled_time: ProtocolTime, in_flight: InFlight) -> Delivery {
        let InFlight { envelope: Envelope { from, stamp, message }, receipt_time, wire_size, held_size } = in_flight;
        self.held_bytes -= held_size;
        let counters = self.api.get_counters();
        counters.received_bytes.inc_by(wire_size as u64);
        counters.received_messages.inc_by(1);
        let time = modelled_time.max(receipt_time);
        Delivery {
            from,
            message,
            time,
            host_delay: stamp.host_delay.saturating_add(time.signed_duration_since(modelled_time)),
        }
    }

    /// Returns what the node has sent, and what its full queues have dropped, since the previous call.
    pub fn take_traffic(&mut self) -> impl Iterator<Item = Measurement> + use<> {
        let (node, drops) = (self.node, mem::take(&mut self.queue_drop_counts).into_iter());
        drops
            .map(move |(retrieval_slot, message_count)| Measurement::QueueDrops { node, retrieval_slot, message_count })
            .chain([self.take_sent_counts()])
    }

    pub fn has_sent_counts(&self) -> bool {
        self.sent_message_count > 0
    }

    /// Returns the part of [`Network::take_traffic`] that counts what the node has sent.
    pub fn take_sent_counts(&mut self) -> Measurement {
        let (byte_count, message_count) =
            (mem::take(&mut self.sent_byte_count), mem::take(&mut self.sent_message_count));
        Measurement::Traffic { byte_count, message_count }
    }
}
