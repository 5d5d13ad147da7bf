//! The messages of one sender that wait for downlinks which a fault limits.
//!
//! A connection paces its bytes at the rate of the recipient's downlink, so an arrival can be many slots away. It holds only while
//! that rate does. Such a message therefore stays here until shortly before it arrives, and gets an earlier arrival if the rate rises.

use crate::{DropCause, Topology, conditions::Impairment, connection_table::ConnectionKey};
use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::collections::{BTreeMap, VecDeque};

/// The rates are read this often in a real-world second.
const POLLS_PER_SECOND: Nanos = 10;

/// A message with its recipient, and with its arrival or the cause of its drop.
pub(crate) type Departure<T> = (NodeId, T, Result<ProtocolTime, DropCause>);

/// A message whose last flight has been scheduled on the uplink. Its times do not include `impairment`.
#[derive(Saveable)]
pub(crate) struct SentMessage<T> {
    pub arrival: ProtocolTime,
    /// When it would arrive if the downlink were no limit.
    pub min_arrival: ProtocolTime,
    /// The latency of its pair. It has no jitter, so the messages of a connection become due in their order.
    pub latency: Nanos,
    pub wire_size: u32,
    pub impairment: Impairment,
    pub value: T,
}

#[derive(Saveable)]
pub(crate) struct DownlinkBacklog<T> {
    /// Each message has the download time from which its arrival was computed. No queue is empty.
    connections: BTreeMap<ConnectionKey, VecDeque<(SentMessage<T>, Nanos)>>,
    /// `None` while `connections` is empty.
    poll_time: Option<ProtocolTime>,
    /// The messages whose arrivals are final.
    due_messages: VecDeque<(NodeId, SentMessage<T>)>,
}

impl<T> Default for DownlinkBacklog<T> {
    fn default() -> DownlinkBacklog<T> {
        DownlinkBacklog { connections: BTreeMap::new(), poll_time: None, due_messages: VecDeque::new() }
    }
}

fn compute_poll_time(topology: &Topology, now: ProtocolTime) -> ProtocolTime {
    now + topology.round_to_tick(topology.get_second() / POLLS_PER_SECOND).max(1)
}

impl<T> SentMessage<T> {
    /// Returns whether the message could not arrive in time if it waited until `poll_time`.
    fn is_due(&self, poll_time: ProtocolTime) -> bool {
        self.arrival - self.latency <= poll_time
    }

    fn into_departure(self, to: NodeId) -> Departure<T> {
        (to, self.value, self.impairment.apply_to(self.arrival))
    }
}

impl<T> DownlinkBacklog<T> {
    pub fn get_poll_time(&self) -> Option<ProtocolTime> {
        self.poll_time
    }

    /// Returns the departure of `message` if its arrival is final, and otherwise keeps it.
    #[inline]
    pub fn push_message(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        key @ (to, _): ConnectionKey,
        mut message: SentMessage<T>,
    ) -> Option<Departure<T>> {
        let poll_time = self.poll_time.unwrap_or_else(|| compute_poll_time(topology, now));
        if !self.connections.contains_key(&key) && (!topology.is_downlink_limited(to) || message.is_due(poll_time)) {
            return Some(message.into_departure(to));
        }
        let download_time = topology.get_download_time(to, message.wire_size as usize);
        let messages = self.connections.entry(key).or_default();
        // A socket that was reopened after its idle timeout has forgotten its last arrival.
        message.arrival = messages.back().map_or(message.arrival, |(last, _)| last.arrival.max(message.arrival));
        messages.push_back((message, download_time));
        self.poll_time = Some(poll_time);
        None
    }

    /// Returns the next message whose arrival has become final. `set_last_arrival` gets each connection whose backlog now ends earlier.
    #[inline]
    pub fn pop_message(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        set_last_arrival: impl FnMut(ConnectionKey, ProtocolTime),
    ) -> Option<Departure<T>> {
        if self.poll_time.is_some_and(|time| time <= now) {
            self.poll_connections(topology, now, set_last_arrival);
        }
        self.due_messages.pop_front().map(|(to, message)| message.into_departure(to))
    }

    #[cold]
    fn poll_connections(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        mut set_last_arrival: impl FnMut(ConnectionKey, ProtocolTime),
    ) {
        let poll_time = compute_poll_time(topology, now);
        self.connections.retain(|&key @ (to, _), messages| {
            let get_download_time =
                |message: &SentMessage<T>| topology.get_download_time(to, message.wire_size as usize);
            if messages.front().is_some_and(|(message, download_time)| get_download_time(message) < *download_time) {
                let mut last_arrival = now;
                for (message, download_time) in messages.iter_mut() {
                    *download_time = get_download_time(message);
                    let arrival = (last_arrival.max(now + message.latency) + *download_time).max(message.min_arrival);
                    message.arrival = message.arrival.min(arrival);
                    last_arrival = message.arrival;
                }
                set_last_arrival(key, last_arrival);
            }
            let due_count = messages.iter().take_while(|(message, _)| message.is_due(poll_time)).count();
            self.due_messages.extend(messages.drain(..due_count).map(|(message, _)| (to, message)));
            !messages.is_empty()
        });
        self.poll_time = (!self.connections.is_empty()).then_some(poll_time);
    }
}
