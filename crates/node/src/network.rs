//! The link model applied to real sockets.
//!
//! A sender runs its uplink, stamps the modelled arrival in the frame and sends it at once. The recipient holds the
//! message until that arrival, runs its downlink, and delivers at the result. On the wall clock a
//! later actual receipt delays that; the protocol clock waits for the receipt instead.

use crate::clock::{self, Clock};
use crate::transport::{Envelope, Received, Stamp, Transport};
use slotsim_api::ApiHandle;
use slotsim_clock::Participant;
use slotsim_link::{Downlink, DropCause, FairQueue, NetworkConditions, Topology, Uplink};
use slotsim_results::Measurement;
use slotsim_types::{Config, Message, Nanos, NodeId, SECOND, Slot};
use std::{collections::BTreeMap, mem, sync::Arc};

/// Received bytes that may wait for their modelled arrival. Further messages are dropped.
const MAX_HELD_BYTES: usize = 256 << 20;

/// A message whose modelled arrival is further than this from its receipt is dropped.
const MAX_HOLD_TIME: u64 = 3600 * SECOND as u64;

/// A message that the host has received, on its way to the modelled downlink.
pub struct InFlight {
    pub envelope: Envelope,
    pub receipt_time: Nanos,
    wire_size: usize,
    held_size: usize,
}

/// A message, and when it reaches the node.
pub struct Delivery {
    pub from: NodeId,
    pub message: Message,
    pub time: Nanos,
    /// The part of the message's total delay that hosts added.
    pub host_delay: Nanos,
}

/// One node's sockets and modelled link.
pub struct Network {
    pub transport: Transport,
    /// `None` on the wall clock.
    participant: Option<Participant>,
    config: Arc<Config>,
    topology: Arc<Topology>,
    api: Arc<ApiHandle>,
    node: NodeId,
    uplink: Uplink,
    downlink: Downlink,
    fair_queue: FairQueue<InFlight>,
    held_bytes: usize,
    sent_byte_count: u64,
    sent_message_count: u64,
    /// The messages that a full modelled queue dropped, by [`Message::get_retrieval_slot`].
    queue_drop_counts: BTreeMap<Option<Slot>, u64>,
}

impl Network {
    pub fn new(
        mut transport: Transport,
        participant: Option<Participant>,
        config: Arc<Config>,
        topology: Arc<Topology>,
        node: NodeId,
        api: Arc<ApiHandle>,
    ) -> Network {
        participant.iter().for_each(|participant| transport.share_pacing(participant.get_table().clone()));
        let (uplink, downlink) = (Uplink::new(node), Downlink::new(node));
        Network {
            transport,
            participant,
            config,
            topology,
            api,
            node,
            uplink,
            downlink,
            fair_queue: FairQueue::default(),
            held_bytes: 0,
            sent_byte_count: 0,
            sent_message_count: 0,
            queue_drop_counts: BTreeMap::new(),
        }
    }

    /// Passes `message` through the uplink at `departure`, and queues it in the transport unless it is dropped.
    pub fn queue_message(
        &mut self,
        conditions: &NetworkConditions,
        (to, message): (NodeId, Message),
        departure: Nanos,
        host_delay: Nanos,
        now: Nanos,
    ) {
        let (wire_size, priority) = (message.get_wire_size(&self.config), message.get_priority(&self.config));
        self.sent_byte_count += wire_size as u64;
        self.sent_message_count += 1;
        let counters = self.api.get_counters();
        counters.sent_bytes.inc_by(wire_size as u64);
        counters.sent_messages.inc_by(1);
        let arrival = self.uplink.send_message(&self.topology, conditions, departure, to, wire_size, priority);
        if arrival == Err(DropCause::QueueFull) {
            *self.queue_drop_counts.entry(message.get_retrieval_slot()).or_default() += 1;
        }
        let Ok(arrival) = arrival else {
            counters.dropped_messages.inc_by(1);
            return;
        };
        // On the protocol clock the recipient sleeps until the arrival, so its datagram buffer could overflow.
        let participant = self.participant.as_ref();
        let reserve_space = |byte_count, capacity| {
            participant.is_none_or(|participant| participant.reserve_datagram_space(to, byte_count, capacity))
        };
        // A frame to another host contains the number of its announcement, so that cannot wait until it is queued.
        let remote = participant.filter(|participant| participant.get_table().find_remote_host(to).is_some());
        let sequence = remote.map_or(0, |participant| participant.announce_message(to, arrival));
        if !self.transport.queue_message((to, message), Stamp { arrival, host_delay, sequence }, now, reserve_space) {
            counters.dropped_messages.inc_by(1);
        } else if let Some(participant) = participant.filter(|_| remote.is_none()) {
            participant.announce_message(to, arrival);
        }
    }

    /// Closes the connections to hosts that have restarted or were cut off. Panics on the wall clock.
    pub fn close_stale_connections(&mut self) {
        let hosts = self.get_participant_mut().take_reconnected_hosts();
        if !hosts.is_empty() {
            let host_count = self.get_participant().get_table().get_host_count();
            self.transport.close_connections(|peer| hosts.contains(&(peer.as_usize() % host_count)));
        }
    }

    /// Panics on the wall clock, like the next method.
    pub fn get_participant(&self) -> &Participant {
        self.participant.as_ref().expect("the node is on the protocol clock")
    }

    pub fn get_participant_mut(&mut self) -> &mut Participant {
        self.participant.as_mut().expect("the node is on the protocol clock")
    }

    /// Must follow each read of the sockets. On the protocol clock it removes copies from `received`, and queues the
    /// datagrams again that another host may have lost.
    pub fn record_receipts(&mut self, received: &mut Vec<Received>) {
        let Some(participant) = &mut self.participant else { return };
        received.retain(|Received { envelope, .. }| participant.record_receipt(envelope.from, envelope.stamp.sequence));
        participant.finish_receipts();
        let should_resend = participant.take_resend_request();
        self.transport.update_retained_datagrams(participant.get_table().get_watermark(), should_resend);
    }

    /// Counts a message toward [`MAX_HELD_BYTES`] until it leaves the downlink, or drops it.
    pub fn hold_message(&mut self, received: Received, clock: &Clock) -> Option<InFlight> {
        let held_size = received.get_held_size(&self.config);
        let Received { envelope, unix_time, .. } = received;
        let wire_size = envelope.message.get_wire_size(&self.config);
        let receipt_time = clock.select_time(envelope.stamp.arrival, || clock::convert_from_unix(unix_time));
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
    pub fn pass_downlink(&mut self, in_flight: InFlight) -> Option<Delivery> {
        let (Envelope { from, stamp, message }, wire_size) = (&in_flight.envelope, in_flight.wire_size);
        let dropped = if self.topology.has_fair_downlinks() {
            self.fair_queue.push_message(&self.topology, (*from, self.node), wire_size, in_flight).err()?
        } else {
            let priority = message.get_priority(&self.config);
            match self.downlink.receive_message(&self.topology, stamp.arrival, wire_size, priority) {
                Some(modelled_time) => return Some(self.deliver_message(modelled_time, in_flight)),
                None => in_flight,
            }
        };
        self.held_bytes -= dropped.held_size;
        *self.queue_drop_counts.entry(dropped.envelope.message.get_retrieval_slot()).or_default() += 1;
        self.api.get_counters().dropped_messages.inc_by(1);
        None
    }

    /// Returns the message whose turn on a fair downlink starts at `now`, and when to call this again.
    pub fn pop_fair_queue(&mut self, now: Nanos) -> Option<(Delivery, Nanos)> {
        let (modelled_time, in_flight) = self.fair_queue.pop_message(now)?;
        Some((self.deliver_message(modelled_time, in_flight), modelled_time))
    }

    fn deliver_message(&mut self, modelled_time: Nanos, in_flight: InFlight) -> Delivery {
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
            host_delay: stamp.host_delay.saturating_add(time.saturating_sub(modelled_time)),
        }
    }

    /// Forgets the held messages. The caller has discarded those that it held.
    pub fn reset_held_bytes(&mut self) {
        (self.held_bytes, self.fair_queue) = (0, FairQueue::default());
    }

    /// Returns what the node has sent, and what its full queues have dropped, since the previous call.
    pub fn take_traffic(&mut self) -> impl Iterator<Item = Measurement> + use<> {
        let (byte_count, message_count) =
            (mem::take(&mut self.sent_byte_count), mem::take(&mut self.sent_message_count));
        let (node, drops) = (self.node, mem::take(&mut self.queue_drop_counts).into_iter());
        drops
            .map(move |(retrieval_slot, message_count)| Measurement::QueueDrops { node, retrieval_slot, message_count })
            .chain([Measurement::Traffic { byte_count, message_count }])
    }
}
