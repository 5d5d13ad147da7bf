//! The TCP connections of one node under Reno or CUBIC, whose arrivals are known when a message is written.
//!
//! A message leaves in *flights*: the parts that its connection's window allows at once. Each flight takes the first
//! free time of the uplink, so bytes that were written earlier have precedence, and a connection that waits for
//! acknowledgements delays no other.

use crate::{
    calendar::Calendar,
    connection::{Connection, LEVEL_COUNT, Transmission},
    connection_table::ConnectionTable,
    topology::Topology,
};
use slotsim_types::{Nanos, ProtocolTime, SEGMENT_BYTES};

/// The bytes that an uplink queues: Linux's default `txqueuelen` of 1,000 packets. The rest waits in the sockets.
const UPLINK_QUEUE_BYTES: usize = 1000 * SEGMENT_BYTES as usize;

#[derive(Clone, Debug, Default)]
pub(crate) struct TcpSender {
    /// For each priority level, the reservations of that and the higher levels. One that is not active is out of date.
    calendars: [Calendar; LEVEL_COUNT],
    connections: ConnectionTable,
    /// When the last message that overtook the sockets of other connections leaves the uplink.
    overtaking_finish: ProtocolTime,
}

impl TcpSender {
    pub fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    /// Returns when the last byte of `message` arrives and when it leaves the uplink, or `None` if its first byte would
    /// wait longer than `max_queue_delay`. Until `backlog_finish`, other messages use the uplink.
    #[inline(never)]
    pub fn send_message(
        &mut self,
        topology: &Topology,
        now: ProtocolTime,
        backlog_finish: ProtocolTime,
        mut message: Transmission,
    ) -> Option<(ProtocolTime, ProtocolTime)> {
        let Transmission { from, level, .. } = message;
        self.update_calendar(level, now, backlog_finish);
        let connection = self.connections.get_or_insert(topology, &message, now);
        connection.prepare_write(topology, &message, now);
        let (calendar, lower_calendars) = self.calendars[level..].split_first_mut()?;
        let latest_start = match message.is_sparse {
            true => self.overtaking_finish.max(now + topology.get_upload_time(from, UPLINK_QUEUE_BYTES)),
            false => ProtocolTime::MAX,
        };
        let find_start = |calendar: &Calendar, connection: &Connection| {
            let ready_at = connection.get_ready_time(now);
            (ready_at, calendar.find_start(ready_at).min(latest_start.max(ready_at)))
        };
        let (mut ready_at, mut start) = find_start(calendar, connection);
        if start - now > topology.max_queue_delay {
            return None;
        }
        loop {
            let flight = connection.start_flight(topology, start..start, &mut message, u32::MAX);
            connection.record_queueing_delay(topology, &flight, start - ready_at);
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
            (ready_at, start) = find_start(calendar, connection);
        }
    }

    /// Charges the uplink with bytes that use none of these connections, and returns their finish if they had to wait for
    /// one. They could start at `ready_at` otherwise.
    pub fn reserve_time(
        &mut self,
        level: usize,
        now: ProtocolTime,
        ready_at: ProtocolTime,
        duration: Nanos,
    ) -> Option<ProtocolTime> {
        let (calendar, lower_calendars) = self.calendars[level..].split_first_mut()?;
        reserve_if_active(lower_calendars, now, ready_at, duration);
        calendar.is_active(now).then(|| calendar.reserve_time(ready_at, duration))
    }

    /// Makes the calendar of `level` valid from `now`.
    #[inline]
    fn update_calendar(&mut self, level: usize, now: ProtocolTime, backlog_finish: ProtocolTime) {
        let (higher_calendars, calendars) = self.calendars.split_at_mut(level);
        let calendar = &mut calendars[0];
        calendar.remove_expired(now);
        if calendar.is_active(now) {
            return;
        }
        match higher_calendars.iter().rfind(|higher| higher.is_active(now)) {
            Some(higher) => calendar.copy_from(higher),
            None if backlog_finish > now => _ = calendar.reserve_time(now, backlog_finish - now),
            None => {}
        }
    }
}

#[inline]
fn reserve_if_active(calendars: &mut [Calendar], now: ProtocolTime, ready_at: ProtocolTime, duration: Nanos) {
    for calendar in calendars.iter_mut().filter(|calendar| calendar.is_active(now)) {
        calendar.reserve_time(ready_at, duration);
    }
}
