//! Spreads a burst of bulk data over the rounds before its arrival. A builder sends all shards in one grant, and every
//! host would wait for a report that is queued behind them.

use crate::packet::{Packet, Sharing};
use slotsim_clock::{Impact, Minima, Window};
use slotsim_types::ProtocolTime;
use std::cmp::Reverse;

/// The data that leaves in one round before it is due. A link of 2 Gbit/s takes 1 ms for it, while the nodes run.
const BYTES_PER_ROUND: usize = 256 << 10;

/// The packets to other hosts that need not leave yet.
#[derive(Default)]
pub struct BulkQueue {
    /// The latest arrival is first. Each packet has the minima of itself and of those before it.
    packets: Vec<(Packet, Minima)>,
    /// The data that has left in this round.
    sent_byte_count: usize,
}

impl BulkQueue {
    pub fn begin_round(&mut self) {
        self.sent_byte_count = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub fn get_minima(&self) -> Minima {
        self.packets.last().map_or(Minima::NONE, |&(_, minima)| minima)
    }

    /// Takes the packets with unshared bulk data out of `packets`.
    pub fn defer_packets(&mut self, packets: &mut Vec<Packet>, window: &Window) {
        let is_bulk = |Packet { route, body }: &mut Packet| {
            route.impact != Impact::High && body.sharing == Sharing::None && !body.data.is_empty()
        };
        let mut deferred: Vec<_> = packets.extract_if(.., is_bulk).collect();
        if deferred.is_empty() {
            return;
        }
        deferred.extend(self.packets.drain(..).map(|(packet, _)| packet));
        deferred.sort_by_key(|packet| Reverse(packet.route.arrival));
        for packet in deferred {
            let minima = self.get_minima().merge(packet.get_minima(window));
            self.packets.push((packet, minima));
        }
    }

    /// Returns the packets that arrive by `due_time`, and later ones up to [`BYTES_PER_ROUND`].
    pub fn take_packets(&mut self, due_time: ProtocolTime) -> impl Iterator<Item = Packet> {
        std::iter::from_fn(move || {
            let has_capacity = self.sent_byte_count < BYTES_PER_ROUND;
            let (packet, _) = self.packets.pop_if(|(packet, _)| has_capacity || packet.route.arrival <= due_time)?;
            self.sent_byte_count += packet.body.data.len();
            Some(packet)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::{Body, Route};
    use slotsim_types::NodeId;

    fn create_packet((arrival, impact): (i64, Impact)) -> Packet {
        let (arrival, class) = (ProtocolTime::from_nanos(arrival), Default::default());
        let route = Route { from: NodeId(0), to: NodeId(0), arrival, host_delay: 0, impact, class };
        Packet { route, body: Body::new(Vec::new(), vec![0; BYTES_PER_ROUND].into(), Sharing::None).into() }
    }

    fn take_arrivals(queue: &mut BulkQueue, due_time: i64) -> Vec<i64> {
        queue.take_packets(ProtocolTime::from_nanos(due_time)).map(|packet| packet.route.arrival.as_nanos()).collect()
    }

    #[test]
    fn due_packets_leave_at_once_and_the_others_hold_the_clock_until_their_round() {
        let (mut queue, low) = (BulkQueue::default(), Impact::Low);
        let mut packets = [(40, low), (10, low), (50, Impact::High), (30, low), (20, low)].map(create_packet).to_vec();
        queue.defer_packets(&mut packets, &Window::new(1, vec![1]));
        assert_eq!(Vec::from_iter(packets.iter().map(|packet| packet.route.impact)), [Impact::High]);
        assert_eq!(take_arrivals(&mut queue, 20), [10, 20]);
        assert_eq!(queue.get_minima().next_time.as_nanos(), 30);
        queue.begin_round();
        assert_eq!(take_arrivals(&mut queue, 20), [30]);
        assert_eq!(queue.get_minima().next_time.as_nanos(), 40);
    }
}
