//! The connections of one node, laid out in the order of their first use.

use crate::congestion::{Controller, LossBased};
use crate::connection::{Connection, ConnectionKey, Transmission};
use crate::topology::Topology;
use rustc_hash::FxHashMap;
use slotsim_prefetch::prefetch_line;
use slotsim_types::ProtocolTime;

/// The idle connections whose windows a node remembers. It closes those that it has used least recently.
pub const MAX_IDLE_CONNECTION_COUNT: usize = 256;

/// The table is not searched for connections to remove while it has fewer.
const MIN_SWEEP_COUNT: usize = 14;

/// A lookup starts loading the connection this many indices ahead.
const PREFETCH_DISTANCE: usize = 4;

/// A sender mostly serves its peers in the same order again. The next connection is therefore tried before the hash
/// table, which costs two dependent cache misses (`journal/virtual-engine-speed.md`).
#[derive(Clone, Debug)]
pub(crate) struct ConnectionTable<C = LossBased> {
    connections: Vec<Connection<C>>,
    /// The index after that of the connection used last, or 0 after the last one.
    next_index: usize,
    /// The number of connections that causes the next sweep.
    sweep_count: usize,
    indices: FxHashMap<ConnectionKey, u32>,
}

impl<C> Default for ConnectionTable<C> {
    fn default() -> ConnectionTable<C> {
        ConnectionTable { connections: Vec::new(), next_index: 0, sweep_count: 0, indices: FxHashMap::default() }
    }
}

impl<C: Controller> ConnectionTable<C> {
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    pub fn get_mut(&mut self, key: ConnectionKey) -> Option<&mut Connection<C>> {
        self.indices.get(&key).map(|&index| &mut self.connections[index as usize])
    }

    /// Returns the connection for `message`, which is written at `now`.
    #[inline]
    pub fn get_or_insert(
        &mut self,
        topology: &Topology,
        message: &Transmission,
        now: ProtocolTime,
    ) -> &mut Connection<C> {
        if self.connections.len() >= self.sweep_count {
            self.remove_idle_connections(topology, now);
        }
        let key = ConnectionKey::new(message.to, message.level);
        let index = match self.connections.get(self.next_index) {
            Some(connection) if connection.key == key => self.next_index,
            _ => *self.indices.entry(key).or_insert_with(|| {
                self.connections.push(Connection::new(topology, message, now));
                self.connections.len() as u32 - 1
            }) as usize,
        };
        self.next_index = if index + 1 == self.connections.len() { 0 } else { index + 1 };
        prefetch_line(self.connections.as_ptr().wrapping_add(index + PREFETCH_DISTANCE));
        &mut self.connections[index]
    }

    /// Removes the connections that a new one would equal, and the idle ones beyond [`MAX_IDLE_CONNECTION_COUNT`].
    #[cold]
    fn remove_idle_connections(&mut self, topology: &Topology, now: ProtocolTime) {
        let previous_count = self.connections.len();
        self.connections.retain_mut(|connection| {
            if !connection.controller.has_unsent_message() {
                connection.advance_to(topology, now);
            }
            !(connection.is_idle(now) && connection.is_like_new(topology, now))
        });
        if self.connections.len() > MAX_IDLE_CONNECTION_COUNT {
            let get_rank = |connection: &Connection<C>| (connection.sent_until, connection.key);
            let mut ranks: Vec<_> = self.connections.iter().filter(|it| it.is_idle(now)).map(get_rank).collect();
            if let Some(removed_count) = ranks.len().checked_sub(MAX_IDLE_CONNECTION_COUNT) {
                let min_rank = *ranks.select_nth_unstable(removed_count).1;
                self.connections.retain(|connection| !connection.is_idle(now) || get_rank(connection) >= min_rank);
            }
        }
        if self.connections.len() < previous_count {
            self.indices.clear();
            self.indices.extend(self.connections.iter().map(|connection| connection.key).zip(0..));
        }
        self.sweep_count = (2 * self.connections.len()).max(MIN_SWEEP_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{profile::Profile, topology::TopologyOptions};
    use slotsim_types::{CongestionControl, NodeId, SECOND, TransportModel, derive_index};
    use std::collections::BTreeMap;

    #[test]
    fn finds_the_same_connections_as_a_map() {
        let options = TopologyOptions {
            seed: 1,
            time_scale: 1.0,
            tick: 1,
            pair_spread: 0.0,
            jitter: 0.0,
            max_queue_delay: SECOND,
            has_priority_queues: true,
            transport: TransportModel::Tcp,
            congestion_control: CongestionControl::Reno,
            packet_loss: 0.0,
            uplink_buffer: None,
        };
        let (profile, now) = (Profile::new_lan(), ProtocolTime::ZERO);
        let topology = Topology::new(&profile, &profile.assign_nodes(1, 10, 0), options);
        let (mut table, mut expected) = (<ConnectionTable>::default(), BTreeMap::new());
        for step in 0..5000 {
            let draw = |stream, bound| derive_index(1, stream, &[step], bound);
            let to = NodeId(if draw("order", 4) == 0 { draw("peer", 9) as u32 } else { step as u32 % 9 });
            let (from, level) = (NodeId(9), draw("level", 2));
            let message = Transmission { from, to, level, byte_count: 1, is_sparse: false, latency: 1, random_bits: 0 };
            // A distinct arrival in the future identifies the connection, and keeps it from being idle.
            let (connection, arrival) = (table.get_or_insert(&topology, &message, now), now + 9 * SECOND - step as i64);
            connection.last_arrival = connection.last_arrival.max(arrival);
            assert_eq!(connection.last_arrival, *expected.entry((to, level)).or_insert(arrival), "step {step}");
            if draw("sweep", 50) == 0 {
                for ((to, level), _) in expected.extract_if(.., |(to, _), _| to.as_usize() % 3 == draw("remainder", 3))
                {
                    table.get_mut(ConnectionKey::new(to, level)).unwrap().last_arrival = now;
                }
                table.remove_idle_connections(&topology, now + SECOND);
            }
            assert_eq!(table.len(), expected.len(), "step {step}");
        }
    }
}
