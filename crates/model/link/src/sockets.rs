//! Connections that share an uplink, under CUBIC and BBR.
//!
//! A later message slows the earlier ones that are still in their sockets, so an arrival is known only when the last
//! flight leaves. Each connection has at most one flight in the uplink's queue, which makes the connections take turns.
//! With an `uplink_buffer`, the queue is in a router instead. Only windows and pacing then limit the senders, and the router
//! drops what would wait too long.
//!
//! Under Reno, only the messages that may have to wait in a [`DownlinkBacklog`] pass here.

use crate::{
    DropCause, NetworkConditions, Topology, Uplink,
    conditions::Impairment,
    congestion::{Algorithm, BURST_BYTES, FlightReport},
    connection::Connection,
    connection_table::ConnectionKey,
    downlink_backlog::{Departure, DownlinkBacklog, SentMessage},
    tcp::MAX_IDLE_CONNECTION_COUNT,
    transmission::Transmission,
};
use rustc_hash::FxHashMap;
use slotsim_state::Saveable;
use slotsim_types::{
    CongestionControl, Nanos, NodeId, PrefetchStage, Priority, ProtocolTime, prefetch_bytes, prefetch_value,
};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// The largest packet that a socket hands to its interface for segmentation.
const MAX_PACKET_BYTES: u32 = 64 << 10;

/// The root of the heap and its children, one of which has the next turn.
const PREFETCHED_SOCKET_COUNT: usize = 3;
const MAX_PREFETCHED_HEAP_BYTES: usize = 512;

/// The real-world seconds after which a node closes an unused connection, under `tcp`.
const IDLE_TIMEOUT_SECONDS: Nanos = 60;

/// The unsent messages of one node for which [`Uplink::uses_socket_queue`]. `T` stands for a message.
#[derive(Saveable)]
pub struct SocketQueues<T> {
    sockets: Vec<Socket<T>>,
    socket_indices: FxHashMap<ConnectionKey, usize>,
    /// When each socket that has a message can send its next flight, with its turn and its index.
    ready_times: BinaryHeap<Reverse<(ProtocolTime, u64, usize)>>,
    /// Orders equal ready times.
    turn_count: u64,
    /// The earliest pending result of [`SocketQueues::take_wake_time`].
    wake_time: Option<ProtocolTime>,
    /// The number of sockets that causes the next sweep.
    sweep_count: usize,
    downlink_backlog: DownlinkBacklog<T>,
    /// The messages that were pushed under Reno and have not been sent.
    reno_messages: VecDeque<QueuedMessage<T>>,
}

#[derive(Saveable)]
struct Socket<T> {
    key: ConnectionKey,
    connection: Connection<Algorithm>,
    /// A small control message needs no handshake, because a live node sends it as a datagram.
    has_handshake: bool,
    /// Inline, so that a flight follows no pointer.
    first_message: Option<QueuedMessage<T>>,
    later_messages: VecDeque<QueuedMessage<T>>,
}

#[derive(Saveable)]
struct QueuedMessage<T> {
    transmission: Transmission,
    /// `transmission` has only the unsent bytes.
    wire_size: u32,
    impairment: Impairment,
    /// The message is dropped unless its first flight starts by then.
    expiry: ProtocolTime,
    value: T,
}

impl<T> QueuedMessage<T> {
    /// Passes a message that has left its socket to `backlog`. `times` has its arrival, and when its last byte leaves the uplink.
    fn finish_upload(
        self,
        topology: &Topology,
        backlog: &mut DownlinkBacklog<T>,
        now: ProtocolTime,
        times: Result<(ProtocolTime, ProtocolTime), DropCause>,
    ) -> Option<Departure<T>> {
        let QueuedMessage { transmission, wire_size, impairment, value, .. } = self;
        let Transmission { from, to, level, latency, .. } = transmission;
        let (arrival, min_arrival) = match times {
            Ok((arrival, finish)) => (arrival, finish + latency),
            Err(cause) => return Some((to, value, Err(cause))),
        };
        let latency = topology.get_latency(from, to);
        let message = SentMessage { arrival, min_arrival, latency, wire_size, impairment, value };
        backlog.push_message(topology, now, (to, level as u32), message)
    }
}

impl<T> Default for SocketQueues<T> {
    fn default() -> SocketQueues<T> {
        let (sockets, socket_indices, ready_times, downlink_backlog, reno_messages) = Default::default();
        SocketQueues {
            sockets,
            socket_indices,
            ready_times,
            turn_count: 0,
            wake_time: None,
            sweep_count: 0,
            downlink_backlog,
            reno_messages,
        }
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
        let (key, from) = ((to, transmission.level as u32), transmission.from);
        let expiry = now + topology.max_queue_delay;
        let message = QueuedMessage { transmission, wire_size: wire_size as u32, impairment, expiry, value };
        if topology.congestion_control == CongestionControl::Reno {
            self.reno_messages.push_back(message);
            return Ok(());
        }
        if self.sockets.len() >= self.sweep_count {
            self.close_idle_sockets(now);
        }
        let index = *self.socket_indices.entry(key).or_insert_with(|| {
            self.sockets.push(Socket::new(topology, from, key, now));
            self.sockets.len() - 1
        });
        let socket = &mut self.sockets[index];
        if socket.first_message.is_some() {
            socket.later_messages.push_back(message);
        } else {
            let idle_time = now - socket.connection.sent_until;
            if topology.restarts_after_idle() && idle_time > IDLE_TIMEOUT_SECONDS * topology.get_second() {
                *socket = Socket::new(topology, from, key, now);
            }
            socket.connection.advance_to(topology, now);
            let needs_handshake =
                !message.transmission.is_sparse && !std::mem::replace(&mut socket.has_handshake, true);
            let handshake_time = if needs_handshake { socket.connection.round_trip_time } else { 0 };
            let ready_time = socket.connection.get_ready_time(now + handshake_time);
            self.turn_count += 1;
            self.ready_times.push(Reverse((ready_time, self.turn_count, index)));
            socket.first_message = Some(message);
        }
        Ok(())
    }

    /// Sends the flights that are ready by `now` until one ends a message. Returns that message with its recipient, and
    /// with the result that [`Uplink::send_message`] has for others. Call it until it returns `None`.
    pub fn pop_message(&mut self, topology: &Topology, uplink: &mut Uplink, now: ProtocolTime) -> Option<Departure<T>> {
        self.wake_time.take_if(|time| *time <= now);
        let departure = self.downlink_backlog.pop_message(topology, now, |key, arrival| {
            uplink.tcp.set_last_arrival(key, arrival);
            if let Some(&index) = self.socket_indices.get(&key) {
                self.sockets[index].connection.last_arrival = arrival;
            }
        });
        let departure = departure
            .or_else(|| self.send_reno_messages(topology, uplink, now))
            .or_else(|| self.send_flights(topology, uplink, now));
        uplink.has_downlink_backlog = self.downlink_backlog.get_poll_time().is_some();
        departure
    }

    fn send_reno_messages(
        &mut self,
        topology: &Topology,
        uplink: &mut Uplink,
        now: ProtocolTime,
    ) -> Option<Departure<T>> {
        std::iter::from_fn(|| self.reno_messages.pop_front()).find_map(|message| {
            let times = uplink.send_with_reno(topology, now, message.transmission);
            message.finish_upload(topology, &mut self.downlink_backlog, now, times)
        })
    }

    fn send_flights(&mut self, topology: &Topology, uplink: &mut Uplink, now: ProtocolTime) -> Option<Departure<T>> {
        while let Some(&Reverse((ready_time, _, index))) = self.ready_times.peek().filter(|next| next.0.0 <= now) {
            for &Reverse((.., index)) in self.ready_times.as_slice().iter().take(PREFETCHED_SOCKET_COUNT) {
                prefetch_value(&self.sockets[index]);
            }
            let socket = &mut self.sockets[index];
            let result = socket.send_flight(topology, uplink, ready_time);
            let finished = result.and_then(|times| {
                socket.pop_message()?.finish_upload(topology, &mut self.downlink_backlog, now, times)
            });
            if socket.first_message.is_some() {
                self.turn_count += 1;
                *self.ready_times.peek_mut()? =
                    Reverse((socket.connection.get_ready_time(ready_time), self.turn_count, index));
            } else {
                self.ready_times.pop();
            }
            if finished.is_some() {
                return finished;
            }
        }
        None
    }

    /// Returns a time at which to call [`SocketQueues::pop_message`] again, unless an earlier result is still pending.
    pub fn take_wake_time(&mut self) -> Option<ProtocolTime> {
        let flight_time = self.ready_times.peek().map(|&Reverse((time, ..))| time);
        let ready_time = flight_time.into_iter().chain(self.downlink_backlog.get_poll_time()).min()?;
        self.wake_time.is_none_or(|time| ready_time < time).then(|| *self.wake_time.insert(ready_time))
    }

    /// Starts loading what [`SocketQueues::pop_message`] reads first.
    #[inline]
    pub fn prefetch_state(&self, stage: PrefetchStage) {
        let ready_times = self.ready_times.as_slice();
        match stage {
            PrefetchStage::Fields => prefetch_value(self),
            PrefetchStage::Buffers => {
                prefetch_bytes(ready_times, size_of_val(ready_times).min(MAX_PREFETCHED_HEAP_BYTES))
            }
        }
    }

    /// Closes the idle sockets beyond the latest [`MAX_IDLE_CONNECTION_COUNT`].
    #[cold]
    fn close_idle_sockets(&mut self, now: ProtocolTime) {
        let idle_sockets = self.sockets.iter().filter(|it| it.first_message.is_none() && it.connection.is_idle(now));
        let mut ranks: Vec<_> =
            idle_sockets.map(|socket| (Reverse(socket.connection.sent_until), socket.key)).collect();
        ranks.sort_unstable();
        for (_, key) in ranks.iter().skip(MAX_IDLE_CONNECTION_COUNT) {
            self.socket_indices.remove(key);
        }
        let old_keys = Vec::from_iter(self.sockets.iter().map(|socket| socket.key));
        self.sockets.retain(|socket| self.socket_indices.contains_key(&socket.key));
        self.socket_indices.extend(self.sockets.iter().map(|socket| socket.key).zip(0..));
        let update_index = |Reverse((time, turn, index))| Reverse((time, turn, self.socket_indices[&old_keys[index]]));
        self.ready_times = self.ready_times.drain().map(update_index).collect();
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
    fn new(topology: &Topology, from: NodeId, key: ConnectionKey, now: ProtocolTime) -> Socket<T> {
        let algorithm = match topology.congestion_control {
            CongestionControl::Bbr => Algorithm::new_bbr(),
            _ => Algorithm::new_cubic(topology.get_second()),
        };
        let connection =
            Connection::new(topology.get_round_trip_time(from, key.0), now, topology.initial_window_bytes, algorithm);
        Socket { key, connection, has_handshake: false, first_message: None, later_messages: VecDeque::new() }
    }

    fn pop_message(&mut self) -> Option<QueuedMessage<T>> {
        std::mem::replace(&mut self.first_message, self.later_messages.pop_front())
    }

    /// Sends one flight of the first message, and returns its arrival and the end of its upload if it has no further one.
    fn send_flight(
        &mut self,
        topology: &Topology,
        uplink: &mut Uplink,
        ready_time: ProtocolTime,
    ) -> Option<Result<(ProtocolTime, ProtocolTime), DropCause>> {
        let (connection, is_only_message) = (&mut self.connection, self.later_messages.is_empty());
        let QueuedMessage { transmission, expiry, .. } = self.first_message.as_mut()?;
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
            start,
            finish,
            bottleneck_time: flight
                .upload_time
                .max(topology.get_download_time(transmission.to, flight.byte_count as usize)),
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
        is_last.then_some(Ok((connection.last_arrival, finish)))
    }
}
