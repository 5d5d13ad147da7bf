//! Connections that share an uplink, under CUBIC and BBR. [`Topology::with_ordered_uplinks`] exempts most messages.
//!
//! A later message slows the earlier ones that are still in their sockets, so an arrival is known only when the last
//! flight leaves. Each connection has at most one flight in the uplink's queue, which makes the connections take turns.
//! With an `uplink_buffer`, the queue is in a router instead. Only windows and pacing then limit the senders, and the router
//! drops what would wait too long.

use crate::{
    conditions::{DropCause, Impairment, NetworkConditions},
    congestion::{Algorithm, BURST_BYTES, Controller, FlightReport, Round, Window},
    connection::{Connection, ConnectionKey, Transmission},
    connection_table::ConnectionTable,
    queue::Uplink,
    topology::Topology,
};
use slotsim_types::{Nanos, NodeId, Priority, ProtocolTime};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// The largest packet that a socket hands to its interface for segmentation.
const MAX_PACKET_BYTES: u32 = 64 << 10;

/// The unsent messages of one node for which [`Topology::uses_socket_queue`]. `T` stands for a message.
pub struct SocketQueues<T> {
    sockets: ConnectionTable<Socket>,
    /// The messages of each socket that has some, and the indices of the empty queues.
    queues: Vec<VecDeque<QueuedMessage<T>>>,
    free_queue_indices: Vec<u32>,
    /// When each socket that has a message can send its next flight.
    ready_times: BinaryHeap<Reverse<(ProtocolTime, u64, ConnectionKey)>>,
    /// Orders equal ready times.
    turn_count: u64,
    /// The earliest pending result of [`SocketQueues::take_wake_time`].
    wake_time: Option<ProtocolTime>,
}

struct Socket {
    algorithm: Algorithm,
    /// The index in [`SocketQueues::queues`], while the socket has a message.
    queue_index: Option<u32>,
}

impl Controller for Socket {
    fn new(topology: &Topology) -> Socket {
        Socket { algorithm: Algorithm::new(topology), queue_index: None }
    }

    fn resize_window(&mut self, topology: &Topology, window: &mut Window, round: &Round) {
        self.algorithm.resize_window(topology, window, round);
    }

    fn has_unsent_message(&self) -> bool {
        self.queue_index.is_some()
    }
}

struct QueuedMessage<T> {
    transmission: Transmission,
    impairment: Impairment,
    /// The message is dropped unless its first flight starts by then.
    expiry: ProtocolTime,
    value: T,
}

impl<T> Default for SocketQueues<T> {
    fn default() -> SocketQueues<T> {
        let (sockets, queues, free_queue_indices, ready_times) = Default::default();
        SocketQueues { sockets, queues, free_queue_indices, ready_times, turn_count: 0, wake_time: None }
    }
}

impl<T> SocketQueues<T> {
    /// Writes a message to the connection of `uplink`'s node to `to`. Call [`SocketQueues::pop_message`] afterwards.
    pub fn push_message(
        &mut self,
        (topology, conditions): (&Topology, &NetworkConditions),
        uplink: &mut Uplink,
        now: ProtocolTime,
        (to, wire_size, priority): (NodeId, usize, Priority),
        value: T,
    ) -> Result<(), DropCause> {
        let (transmission, impairment) = uplink.draw_transmission(topology, conditions, to, wire_size, priority)?;
        let socket = self.sockets.get_or_insert(topology, &transmission, now);
        let queue_index = socket.controller.queue_index.unwrap_or_else(|| {
            socket.prepare_write(topology, &transmission, now);
            self.turn_count += 1;
            self.ready_times.push(Reverse((socket.get_ready_time(now), self.turn_count, socket.key)));
            *socket.controller.queue_index.insert(self.free_queue_indices.pop().unwrap_or_else(|| {
                self.queues.push(VecDeque::new());
                self.queues.len() as u32 - 1
            }))
        });
        self.queues[queue_index as usize].push_back(QueuedMessage {
            transmission,
            impairment,
            expiry: now + topology.max_queue_delay,
            value,
        });
        Ok(())
    }

    /// Sends the flights that are ready by `now` until one ends a message. Returns that message with its recipient, and
    /// with the result that [`Uplink::send_message`] has for others. Call it until it returns `None`.
    pub fn pop_message(
        &mut self,
        topology: &Topology,
        uplink: &mut Uplink,
        now: ProtocolTime,
    ) -> Option<(NodeId, T, Result<ProtocolTime, DropCause>)> {
        self.wake_time.take_if(|time| *time <= now);
        while let Some(&Reverse((ready_time, _, key))) = self.ready_times.peek().filter(|next| next.0.0 <= now) {
            self.ready_times.pop();
            let socket = self.sockets.get_mut(key)?;
            let messages = &mut self.queues[socket.controller.queue_index? as usize];
            let result = send_flight(topology, uplink, socket, messages, ready_time);
            let finished =
                result.and_then(|result| messages.pop_front().map(|it| (it.transmission.to, it.value, result)));
            if messages.is_empty() {
                self.free_queue_indices.extend(socket.controller.queue_index.take());
            } else {
                self.turn_count += 1;
                self.ready_times.push(Reverse((socket.get_ready_time(ready_time), self.turn_count, key)));
            }
            if finished.is_some() {
                return finished;
            }
        }
        None
    }

    /// Returns a time at which to call [`SocketQueues::pop_message`] again, unless an earlier result is still pending.
    pub fn take_wake_time(&mut self) -> Option<ProtocolTime> {
        let Reverse((ready_time, ..)) = *self.ready_times.peek()?;
        self.wake_time.is_none_or(|time| ready_time < time).then(|| *self.wake_time.insert(ready_time))
    }

    /// Returns the unsent messages, in no particular order.
    pub fn into_messages(self) -> impl Iterator<Item = T> {
        self.queues.into_iter().flatten().map(|message| message.value)
    }
}

/// Returns the most that a socket has in its interface's queue: two packets of a millisecond each (TCP Small Queues).
fn get_max_flight_bytes(topology: &Topology, node: NodeId) -> u32 {
    let upload_time = topology.get_upload_time(node, MAX_PACKET_BYTES as usize).max(1);
    let packet_bytes = Nanos::from(MAX_PACKET_BYTES) * topology.get_second() / (1000 * upload_time);
    2 * packet_bytes.clamp(BURST_BYTES.into(), MAX_PACKET_BYTES.into()) as u32
}

/// Sends one flight of the first of `messages`, and returns that message's result if it has no further one.
fn send_flight<T>(
    topology: &Topology,
    uplink: &mut Uplink,
    connection: &mut Connection<Socket>,
    messages: &mut VecDeque<QueuedMessage<T>>,
    ready_time: ProtocolTime,
) -> Option<Result<ProtocolTime, DropCause>> {
    let is_only_message = messages.len() == 1;
    let QueuedMessage { transmission, impairment, expiry, .. } = messages.front_mut()?;
    let start = uplink.backlog.find_start(transmission.level, ready_time);
    if start > std::mem::replace(expiry, ProtocolTime::MAX) {
        return Some(Err(DropCause::QueueFull));
    }
    let (has_router, round_trip_time) = (topology.uplink_buffer.is_some(), connection.round_trip_time);
    let (queueing, max_bytes) = if has_router {
        (ready_time..start, BURST_BYTES)
    } else {
        (start..start, get_max_flight_bytes(topology, transmission.from))
    };
    let flight = connection.start_flight(topology, queueing, transmission, max_bytes);
    connection.record_queueing_delay(topology, &flight, start - ready_time);
    let is_last = transmission.byte_count == 0;
    let is_dropped = !transmission.is_sparse && topology.uplink_buffer.is_some_and(|limit| start - ready_time > limit);
    let mut finish =
        uplink.reserve_tcp_time(transmission.level, ready_time, start, flight.upload_time) + flight.upload_time;
    let pacing_time = connection.controller.algorithm.record_flight(&FlightReport {
        byte_count: flight.byte_count,
        round_trip_time,
        finish,
        is_application_limited: is_last && is_only_message,
        has_router,
        is_dropped,
    });
    let release_time = ready_time + topology.round_to_tick(pacing_time);
    if is_dropped {
        connection.drop_flight(transmission, &flight);
        connection.sent_until = if is_last && is_only_message { start + round_trip_time } else { release_time };
        return None;
    }
    uplink.backlog.reserve_time(transmission.level, ready_time, flight.upload_time);
    if !has_router {
        finish = finish.max(release_time);
    }
    connection.finish_flight(topology, transmission, &flight, finish);
    if has_router {
        connection.sent_until += release_time - finish;
    }
    is_last.then(|| impairment.apply_to(connection.last_arrival))
}
