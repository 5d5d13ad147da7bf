//! The mutable state of one node's link, in each direction.

use crate::{
    NetworkConditions, Topology,
    conditions::{DropCause, Impairment},
    draws::MessageCounters,
    tcp::TcpSender,
    transmission::{LEVEL_COUNT, Transmission},
};
use slotsim_state::Saveable;
use slotsim_types::{
    CongestionControl, INITIAL_WINDOW_BYTES, Nanos, NodeId, PrefetchStage, Priority, ProtocolTime, prefetch_value,
};

/// The sending side of a node's link.
#[derive(Clone, Debug, Saveable)]
pub struct Uplink {
    node: NodeId,
    /// The messages that need no connection: all under `ideal`, and otherwise those that always fit in a window. It
    /// also has the flights of [`crate::SocketQueues`].
    pub(crate) backlog: Backlog,
    counters: MessageCounters,
    /// When the last byte in `tcp` leaves the uplink. After that, a control message does not touch `tcp`.
    tcp_finish: ProtocolTime,
    pub(crate) tcp: Box<TcpSender>,
    /// Whether [`crate::SocketQueues`] has messages that wait for a limited downlink. Later ones must queue behind them.
    pub(crate) has_downlink_backlog: bool,
}

/// The receiving side of a node's link.
#[derive(Clone, Debug, Saveable)]
pub struct Downlink {
    node: NodeId,
    backlog: Backlog,
}

/// For each priority, the time at which the link has transmitted all accepted bytes of that or a higher priority.
#[derive(Clone, Debug, Saveable)]
pub(crate) struct Backlog([ProtocolTime; LEVEL_COUNT]);

impl Backlog {
    const EMPTY: Backlog = Backlog([ProtocolTime::from_nanos(Nanos::MIN / 2); LEVEL_COUNT]);

    /// Accepts a transmission that could start at `ready_at` on an idle link, and returns its start. Returns `None`
    /// if it would wait longer than the topology's `max_queue_delay`.
    #[inline]
    fn enqueue(
        &mut self,
        topology: &Topology,
        priority: Priority,
        ready_at: ProtocolTime,
        duration: Nanos,
    ) -> Option<ProtocolTime> {
        let level = get_level(topology, priority);
        let start = self.find_start(level, ready_at);
        if start - ready_at > topology.max_queue_delay {
            return None;
        }
        self.reserve_time(level, ready_at, duration);
        Some(start)
    }

    #[inline]
    pub fn find_start(&self, level: usize, ready_at: ProtocolTime) -> ProtocolTime {
        self.0[level].max(ready_at)
    }

    #[inline]
    pub fn reserve_time(&mut self, level: usize, ready_at: ProtocolTime, duration: Nanos) {
        for finish in &mut self.0[level..] {
            *finish = (*finish).max(ready_at) + duration;
        }
    }
}

#[inline]
fn get_level(topology: &Topology, priority: Priority) -> usize {
    match priority {
        Priority::Control if topology.has_priority_queues => 0,
        Priority::Retrieval => 1,
        Priority::Control | Priority::Bulk => 2,
        Priority::Background => 3,
    }
}

/// Returns whether the arrival of a message depends on the state of a connection. A control message that fits in the
/// initial window does not, unless it shares its connection with other priorities or can lose a packet.
#[inline]
fn needs_connection(topology: &Topology, from: NodeId, to: NodeId, wire_size: usize, priority: Priority) -> bool {
    !topology.transport.is_ideal()
        && (!is_sparse(wire_size, priority)
            || get_level(topology, priority) > 0
            || topology.get_loss_threshold(from, to) > 0)
}

impl Topology {
    /// Returns whether a message passes [`crate::FairQueue`] instead of [`Downlink::receive_message`].
    #[inline]
    pub fn uses_fair_queue(&self, priority: Priority) -> bool {
        self.has_fair_downlinks() && priority != Priority::Retrieval
    }
}

#[inline]
fn is_sparse(wire_size: usize, priority: Priority) -> bool {
    priority == Priority::Control && wire_size <= INITIAL_WINDOW_BYTES as usize
}

impl Uplink {
    pub fn new(node: NodeId) -> Uplink {
        let counters = MessageCounters::new();
        Uplink {
            node,
            backlog: Backlog::EMPTY,
            counters,
            tcp_finish: ProtocolTime::MIN,
            tcp: Box::default(),
            has_downlink_backlog: false,
        }
    }

    /// Returns whether a message passes [`crate::SocketQueues`] instead of [`Uplink::send_message`].
    #[inline]
    pub fn uses_socket_queue(&self, topology: &Topology, to: NodeId, wire_size: usize, priority: Priority) -> bool {
        (topology.congestion_control != CongestionControl::Reno
            || self.has_downlink_backlog
            || topology.is_downlink_limited(to))
            && !topology.is_host_network()
            && needs_connection(topology, self.node, to, wire_size, priority)
    }

    /// Forgets the transmissions and the connections that no message from `now` on depends on.
    pub fn expire_history(&mut self, topology: &Topology, now: ProtocolTime) {
        self.tcp_finish = self.tcp_finish.max(now);
        self.tcp.expire_history(topology, now);
    }

    /// Starts loading the connections, if they have sent anything after `min_finish`.
    #[inline]
    pub fn prefetch_connections(&self, min_finish: ProtocolTime, stage: PrefetchStage) {
        match stage {
            _ if self.tcp_finish <= min_finish => {}
            PrefetchStage::Fields => prefetch_value(&*self.tcp),
            PrefetchStage::Buffers => self.tcp.prefetch_buffers(),
        }
    }

    /// Returns the number of connections whose state is in memory.
    pub fn get_connection_count(&self) -> usize {
        self.tcp.get_connection_count()
    }

    /// Returns the time at which the last bit of a message sent at `now` reaches the downlink of `to`.
    /// The result is at least `now + topology.get_latency(node, to)`, unless [`Topology::is_host_network`].
    #[inline]
    pub fn send_message(
        &mut self,
        topology: &Topology,
        conditions: &NetworkConditions,
        now: ProtocolTime,
        to: NodeId,
        wire_size: usize,
        priority: Priority,
    ) -> Result<ProtocolTime, DropCause> {
        let (message, impairment) = self.draw_transmission(topology, conditions, now, to, wire_size, priority)?;
        let arrival = if topology.is_host_network() {
            now
        } else if needs_connection(topology, self.node, to, wire_size, priority) {
            self.send_with_reno(topology, now, message)?.0
        } else {
            let upload_time = topology.get_upload_time(self.node, wire_size);
            let mut start = self.backlog.enqueue(topology, priority, now, upload_time).ok_or(DropCause::QueueFull)?;
            if now < self.tcp_finish {
                start = self.tcp.reserve_control_time(now, start, upload_time).map_or(start, |end| end - upload_time);
                self.tcp_finish = self.tcp_finish.max(start) + upload_time;
            }
            start + upload_time.max(topology.get_download_time(to, wire_size)) + message.latency
        };
        impairment.apply_to(arrival)
    }

    /// Returns when the last byte of `message` arrives, and when it leaves the uplink.
    #[inline]
    pub(crate) fn send_with_reno(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        message: Transmission,
    ) -> Result<(ProtocolTime, ProtocolTime), DropCause> {
        let (arrival, finish) =
            self.tcp.send_message(topology, now, self.backlog.0[0], message).ok_or(DropCause::QueueFull)?;
        self.tcp_finish = self.tcp_finish.max(finish);
        Ok((arrival, finish))
    }

    /// Draws the latency and the faults of the next message. It fails if a partition drops the message.
    #[inline(always)]
    pub(crate) fn draw_transmission(
        &mut self,
        topology: &Topology,
        conditions: &NetworkConditions,
        now: ProtocolTime,
        to: NodeId,
        wire_size: usize,
        priority: Priority,
    ) -> Result<(Transmission, Impairment), DropCause> {
        let key = self.counters.count_message(topology.slot_duration, now, to, wire_size);
        let random_bits = topology.derive_message_bits(self.node, key);
        let impairment = conditions.get_impairment(self.node, to, random_bits);
        if impairment.is_partitioned {
            return Err(DropCause::Fault);
        }
        let transmission = Transmission {
            from: self.node,
            to,
            level: get_level(topology, priority),
            byte_count: wire_size as u32,
            is_sparse: is_sparse(wire_size, priority),
            latency: topology.draw_latency(self.node, to, random_bits),
            // The `loss` fault draws from `random_bits`, and packet loss must be independent of it.
            random_bits: !random_bits,
        };
        Ok((transmission, impairment))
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
        arrival: ProtocolTime,
        wire_size: usize,
        priority: Priority,
    ) -> Option<ProtocolTime> {
        let download_time = topology.get_download_time(self.node, wire_size);
        Some(self.backlog.enqueue(topology, priority, arrival - download_time, download_time)? + download_time)
    }
}
