//! The connections of one node, laid out in the order of their first use.

use crate::connection::Connection;
use rustc_hash::FxHashMap;
use slotsim_state::Saveable;
use slotsim_types::{NodeId, prefetch_line};

/// A lookup starts loading the entry this many indices ahead.
const PREFETCH_DISTANCE: usize = 4;

/// A recipient and a priority level.
pub(crate) type ConnectionKey = (NodeId, u32);

/// A sender mostly serves its peers in the same order again. The next entry is therefore tried before the hash table,
/// which costs two dependent cache misses (`journal/decisions/virtual-engine-speed.md`).
#[derive(Clone, Debug, Default, Saveable)]
pub(crate) struct ConnectionTable {
    entries: Vec<Entry>,
    /// The index after that of the entry used last, or 0 after the last entry.
    #[saveable(cache)]
    next_index: usize,
    indices: FxHashMap<ConnectionKey, u32>,
}

#[derive(Clone, Debug, Saveable)]
#[repr(align(64))]
struct Entry {
    key: ConnectionKey,
    connection: Connection,
}

impl ConnectionTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn find_connection_mut(&mut self, key: ConnectionKey) -> Option<&mut Connection> {
        self.indices.get(&key).map(|&index| &mut self.entries[index as usize].connection)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionKey, &Connection)> {
        self.entries.iter().map(|entry| (entry.key, &entry.connection))
    }

    #[inline]
    pub fn get_or_insert(&mut self, key: ConnectionKey, create: impl FnOnce() -> Connection) -> &mut Connection {
        let index = match self.entries.get(self.next_index) {
            Some(entry) if entry.key == key => self.next_index,
            _ => *self.indices.entry(key).or_insert_with(|| {
                self.entries.push(Entry { key, connection: create() });
                self.entries.len() as u32 - 1
            }) as usize,
        };
        self.next_index = if index + 1 == self.entries.len() { 0 } else { index + 1 };
        prefetch_line(self.entries.as_ptr().wrapping_add(index + PREFETCH_DISTANCE));
        &mut self.entries[index].connection
    }

    /// Starts loading the entries that the next lookups try first.
    #[inline]
    pub fn prefetch_next_entries(&self) {
        self.entries.iter().skip(self.next_index).take(PREFETCH_DISTANCE).for_each(|entry| prefetch_line(entry));
    }

    /// Forgets the order of first use.
    pub fn sort_entries(&mut self) {
        self.entries.sort_unstable_by_key(|entry| entry.key);
        self.rebuild_indices();
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(ConnectionKey, &mut Connection) -> bool) {
        let previous_count = self.entries.len();
        self.entries.retain_mut(|entry| is_retained(entry.key, &mut entry.connection));
        if self.entries.len() < previous_count {
            self.rebuild_indices();
        }
    }

    fn rebuild_indices(&mut self) {
        self.indices.clear();
        self.indices.extend(self.entries.iter().map(|entry| entry.key).zip(0..));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{ProtocolTime, derive_index};
    use std::collections::BTreeMap;

    #[test]
    fn finds_the_same_connections_as_a_map() {
        let (mut table, mut expected) = (ConnectionTable::default(), BTreeMap::new());
        for step in 0..5000 {
            let draw = |stream, bound| derive_index(1, stream, &[step], bound) as u32;
            let key = (NodeId(if draw("order", 4) == 0 { draw("peer", 9) } else { step as u32 % 9 }), draw("level", 2));
            let connection = table
                .get_or_insert(key, || Connection::new(step as i64, ProtocolTime::ZERO, 1, crate::congestion::Reno));
            assert_eq!(connection.round_trip_time, *expected.entry(key).or_insert(step as i64), "step {step}");
            if draw("sweep", 50) == 0 {
                table.retain(|(peer, _), _| peer.0 % 3 != draw("remainder", 3));
                expected.retain(|(peer, _), _| peer.0 % 3 != draw("remainder", 3));
            }
            assert_eq!(table.len(), expected.len(), "step {step}");
        }
    }
}
