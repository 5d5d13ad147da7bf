//! The TCP connections of one node under Reno, whose arrivals are known when a message is written.
//!
//! A message leaves in *flights*: the parts that its connection's window allows at once. Each flight takes the first
//! free time of the uplink, so bytes that were written earlier have precedence, and a connection that waits for
//! acknowledgements delays no other.

use crate::{
    Topology,
    calendar::Calendar,
    congestion::Reno,
    connection::Connection,
    connection_table::{ConnectionKey, ConnectionTable},
    transmission::{LEVEL_COUNT, Transmission},
};
use slotsim_state::Saveable;
use slotsim_types::{Nanos, ProtocolTime, SEGMENT_BYTES};

/// The idle connections whose windows a node remembers. It closes those that it has used least recently.
pub const MAX_IDLE_CONNECTION_COUNT: usize = 256;

/// The bytes that an uplink queues: Linux's default `txqueuelen` of 1,000 packets. The rest waits in the sockets.
const UPLINK_QUEUE_BYTES: usize = 1000 * SEGMENT_BYTES as usize;

/// The table is not searched for connections to remove while it has fewer.
const MIN_SWEEP_COUNT: usize = 14;

#[derive(Clone, Debug, Default, Saveable)]
pub(crate) struct TcpSender {
    /// For each priority level, the reservations of that and the higher levels. One that is not active is out of date.
    calendars: [Calendar; LEVEL_COUNT],
    /// Keyed by recipient and level. Each level has its own connection, so that it never waits for a lower one's window.
    connections: ConnectionTable,
    /// The size of `connections` that causes the next sweep.
    sweep_count: usize,
    /// When the last message that overtook the sockets of other connections leaves the uplink.
    overtaking_finish: ProtocolTime,
}

impl TcpSender {
    pub fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    pub fn set_last_arrival(&mut self, key: ConnectionKey, arrival: ProtocolTime) {
        self.connections.find_connection_mut(key).into_iter().for_each(|connection| connection.last_arrival = arrival);
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        self.calendars.iter().for_each(Calendar::prefetch_intervals);
        self.connections.prefetch_next_entries();
    }

    /// Returns when the last byte of `message` arrives and when it leaves the uplink, or `None` if its first byte would
    /// wait longer than `max_queue_delay`. Until `control_finish`, messages that have no connection use the uplink.
    #[inline(never)]
    pub fn send_message(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        control_finish: ProtocolTime,
        mut message: Transmission,
    ) -> Option<(ProtocolTime, ProtocolTime)> {
        let Transmission { from, to, level, .. } = message;
        self.update_calendar(level, now, control_finish);
        if self.connections.len() >= self.sweep_count {
            self.remove_idle_connections(topology, now);
        }
        let connection = self.connections.get_or_insert((to, level as u32), || {
            Connection::new(topology.get_round_trip_time(from, to), now, topology.initial_window_bytes, Reno)
        });
        connection.advance_to(topology, now);
        let (calendar, lower_calendars) = self.calendars[level..].split_first_mut()?;
        let latest_start = match message.is_sparse {
            true => self.overtaking_finish.max(now + topology.get_upload_time(from, UPLINK_QUEUE_BYTES)),
            false => ProtocolTime::MAX,
        };
        let find_start = |calendar: &Calendar, connection: &Connection| {
            let ready_at = connection.get_ready_time(now);
            calendar.find_start(ready_at).min(latest_start.max(ready_at))
        };
        let mut start = find_start(calendar, connection);
        if start - now > topology.max_queue_delay {
            return None;
        }
        loop {
            let flight = connection.start_flight(topology, start..start, &mut message, u32::MAX);
            let upload_time = flight.upload_time;
            let mut finish = calendar.reserve_time(start, upload_time);
            if start >= latest_start {
                finish = start + upload_time;
                self.overtaking_finish = if start == latest_start { finish } else { self.overtaking_finish };
            }
            reserve_if_active(lower_calendars, now, start, upload_time);
            connection.finish_flight(topology, &message, &flight, finish);
            if message.byte_count == 0 {
                return Some((connection.last_arrival, finish));
            }
            start = find_start(calendar, connection);
        }
    }

    /// Charges the uplink with a message that has no connection, and returns its finish if it had to wait for one that
    /// has. It could start at `ready_at` otherwise.
    pub fn reserve_control_time(
        &mut self,
        now: ProtocolTime,
        ready_at: ProtocolTime,
        duration: Nanos,
    ) -> Option<ProtocolTime> {
        let [calendar, lower_calendars @ ..] = &mut self.calendars;
        reserve_if_active(lower_calendars, now, ready_at, duration);
        calendar.is_active(now).then(|| calendar.reserve_time(ready_at, duration))
    }

    pub fn expire_history(&mut self, topology: &Topology, now: ProtocolTime) {
        self.calendars.iter_mut().for_each(|calendar| calendar.remove_expired(now));
        self.remove_idle_connections(topology, now);
        self.connections.sort_entries();
        self.overtaking_finish = self.overtaking_finish.max(now);
    }

    /// Makes the calendar of `level` valid from `now`.
    #[inline]
    fn update_calendar(&mut self, level: usize, now: ProtocolTime, control_finish: ProtocolTime) {
        let (higher_calendars, calendars) = self.calendars.split_at_mut(level);
        let calendar = &mut calendars[0];
        calendar.remove_expired(now);
        if calendar.is_active(now) {
            return;
        }
        match higher_calendars.iter().rfind(|higher| higher.is_active(now)) {
            Some(higher) => calendar.copy_from(higher),
            None if control_finish > now => _ = calendar.reserve_time(now, control_finish - now),
            None => {}
        }
    }

    /// Removes the connections that a new one would equal, and the idle ones beyond [`MAX_IDLE_CONNECTION_COUNT`].
    #[cold]
    fn remove_idle_connections(&mut self, topology: &Topology, now: ProtocolTime) {
        self.connections.retain(|_, connection| {
            connection.advance_to(topology, now);
            !connection.is_like_new(now)
        });
        if self.connections.len() > MAX_IDLE_CONNECTION_COUNT {
            let idle_connections = self.connections.iter().filter(|(_, connection)| connection.is_idle(now));
            let mut ranks: Vec<_> = idle_connections.map(|(key, connection)| (connection.sent_until, key)).collect();
            if let Some(removed_count) = ranks.len().checked_sub(MAX_IDLE_CONNECTION_COUNT) {
                let min_rank = *ranks.select_nth_unstable(removed_count).1;
                self.connections
                    .retain(|key, connection| !connection.is_idle(now) || (connection.sent_until, key) >= min_rank);
            }
        }
        self.sweep_count = (2 * self.connections.len()).max(MIN_SWEEP_COUNT);
    }
}

#[inline]
fn reserve_if_active(calendars: &mut [Calendar], now: ProtocolTime, ready_at: ProtocolTime, duration: Nanos) {
    for calendar in calendars.iter_mut().filter(|calendar| calendar.is_active(now)) {
        calendar.reserve_time(ready_at, duration);
    }
}
