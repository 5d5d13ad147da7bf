//! Connections that share an uplink, under CUBIC and BBR.
//!
//! A later message slows the earlier ones that are still in their sockets, so an arrival is known only when the last
//! flight leaves. Each connection has at most one flight in the uplink's queue, which makes the connections take turns.
//! With an `uplink_buffer`, the queue is in a router instead. Only windows and pacing then limit the senders, and the router
//! drops what would wait too long.

use crate::{
    DropCause, NetworkConditions, Topology, Uplink,
    conditions::Impairment,
    congestion::{Algorithm, BURST_BYTES, FlightReport},
    connection::Connection,
    connection_table::ConnectionKey,
    tcp::MAX_IDLE_CONNECTION_COUNT,
    transmission::Transmission,
};
use rustc_hash::FxHashMap;
use slotsim_state::Saveable;
use slotsim_types::{CongestionControl, Nanos, NodeId, Priority, ProtocolTime};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// The largest packet that a socket hands to its interface for segmentation.
const MAX_PACKET_BYTES: u32 = 64 << 10;

/// The real-world seconds after which a node closes an unused connection, under `tcp`.
const IDLE_TIMEOUT_SECONDS: Nanos = 60;

/// The unsent messages of one node for which [`Topology::uses_socket_queue`]. `T` stands for a message.
#[derive(Saveable)]
pub struct SocketQueues<T> {
    sockets: FxHashMap<ConnectionKey, Socket<T>>,
    /// When each socket that has a message can send its next flight.
    ready_times: BinaryHeap<Reverse<(ProtocolTime, u64, ConnectionKey)>>,
    /// Orders equal ready times.
    turn_count: u64,
    /// The earliest pending result of [`SocketQueues::take_wake_time`].
    wake_time: Option<ProtocolTime>,
    /// The number of sockets that causes the next sweep.
    sweep_count: usize,
}

#[derive(Saveable)]
struct Socket<T> {
    connection: Connection<Algorithm>,
    /// A small control message needs no handshake, because a live node sends it as a datagram.
    has_handshake: bool,
    messages: VecDeque<QueuedMessage<T>>,
}

#[derive(Saveable)]
struct QueuedMessage<T> {
    transmission: Transmission,
    impairment: Impairment,
    /// The message is dropped unless its first flight starts by then.
    expiry: ProtocolTime,
    value: T,
}

impl<T> Default for SocketQueues<T> {
    fn default() -> SocketQueues<T> {
        let (sockets, ready_times) = Default::default();
        SocketQueues { sockets, ready_times, turn_count: 0, wake_time: None, sweep_count: 0 }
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
        let (transmission, impairment) =
            uplink.draw_transmission(topology, conditions, now, to, wire_size, priority)?;
        if self.sockets.len() >= self.sweep_count {
            self.close_idle_sockets(now);
        }
        let (key, from) = ((to, transmission.level as u32), transmission.from);
        let socket = self.sockets.entry(key).or_insert_with(|| Socket::new(topology, from, to, now));
        if socket.messages.is_empty() {
            let idle_time = now - socket.connection.sent_until;
            if topology.restarts_after_idle() && idle_time > IDLE_TIMEOUT_SECONDS * topology.get_second() {
                *socket = Socket::new(topology, from, to, now);
            }
            socket.connection.advance_to(topology, now);
            let needs_handshake = !transmission.is_sparse && !std::mem::replace(&mut socket.has_handshake, true);
            let handshake_time = if needs_handshake { socket.connection.round_trip_time } else { 0 };
            let ready_time = socket.connection.get_ready_time(now + handshake_time);
            self.turn_count += 1;
            self.ready_times.push(Reverse((ready_time, self.turn_count, key)));
        }
        socket.messages.push_back(QueuedMessage {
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
            let socket = self.sockets.get_mut(&key)?;
            let result = socket.send_flight(topology, uplink, ready_time);
            let finished = result.and_then(|result| Some((key.0, socket.messages.pop_front()?.value, result)));
            if !socket.messages.is_empty() {
                self.turn_count += 1;
                self.ready_times.push(Reverse((socket.connection.get_ready_time(ready_time), self.turn_count, key)));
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

    /// Closes the idle sockets beyond the latest [`MAX_IDLE_CONNECTION_COUNT`].
    #[cold]
    fn close_idle_sockets(&mut self, now: ProtocolTime) {
        let idle_sockets = self.sockets.iter().filter(|(_, it)| it.messages.is_empty() && it.connection.is_idle(now));
        let mut ranks: Vec<_> =
            idle_sockets.map(|(&key, socket)| (Reverse(socket.connection.sent_until), key)).collect();
        ranks.sort_unstable();
        for (_, key) in ranks.iter().skip(MAX_IDLE_CONNECTION_COUNT) {
            self.sockets.remove(key);
        }
        self.sweep_count = 2 * self.sockets.len().max(MAX_IDLE_CONNECTION_COUNT);
    }
}

/// Returns the most that a socket has in its interface's queue: two packets of a millisecond each (TCP Small Queues).
fn get_max_flight_bytes(topology: &Topology, node: NodeId) -> u32 {
    let upload_time = topology.get_upload_time(node, MAX_PACKET_BYTES as usize).max(1);
    let packet_bytes = Nanos::from(MAX_PACKET_BYTES) * topology.get_second() / (1000 * upload_time);
    2 * packet_bytes.clamp(BURST_BYTES.into(), MAX_PACKET_BYTES.into()) as u32
}

impl<T> Socket<T> {
    fn new(topology: &Topology, from: NodeId, to: NodeId, now: ProtocolTime) -> Socket<T> {
        let algorithm = match topology.congestion_control {
            CongestionControl::Bbr => Algorithm::new_bbr(),
            _ => Algorithm::new_cubic(topology.get_second()),
        };
        let connection =
            Connection::new(topology.get_round_trip_time(from, to), now, topology.initial_window_bytes, algorithm);
        Socket { connection, has_handshake: false, messages: VecDeque::new() }
    }

    /// Sends one flight of the first message, and returns that message's result if it has no further one.
    fn send_flight(
        &mut self,
        topology: &Topology,
        uplink: &mut Uplink,
        ready_time: ProtocolTime,
    ) -> Option<Result<ProtocolTime, DropCause>> {
        let (connection, is_only_message) = (&mut self.connection, self.messages.len() == 1);
        let QueuedMessage { transmission, impairment, expiry, .. } = self.messages.front_mut()?;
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
        let is_last = transmission.byte_count == 0;
        let is_dropped =
            !transmission.is_sparse && topology.uplink_buffer.is_some_and(|limit| start - ready_time > limit);
        let mut finish = start + flight.upload_time;
        let pacing_time = connection.controller.record_flight(&FlightReport {
            byte_count: flight.byte_count,
            round_trip_time,
            queueing_delay: start - ready_time,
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
}
