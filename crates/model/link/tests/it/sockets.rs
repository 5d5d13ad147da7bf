//! CUBIC and BBR on a shared uplink.

use slotsim_link::*;
use slotsim_types::CongestionControl::{self, Bbr, Cubic, Reno};
use slotsim_types::{MILLISECOND, Nanos, NodeId, Priority, ProtocolTime, SECOND, TransportModel};
use std::collections::BTreeSet;

const ROUND_TRIP_TIME: Nanos = 100 * MILLISECOND;

/// Node 0 of a network in which all links have the same rate and all pairs the same round-trip time.
struct Sender {
    topology: Topology,
    uplink: Uplink,
    sockets: SocketQueues<usize>,
}

impl Sender {
    fn new(congestion_control: CongestionControl, megabits_per_second: u64, packet_loss: f64) -> Sender {
        Sender::new_buffered(congestion_control, megabits_per_second, packet_loss, None)
    }

    fn new_buffered(
        congestion_control: CongestionControl,
        megabits_per_second: u64,
        packet_loss: f64,
        uplink_buffer: Option<Nanos>,
    ) -> Sender {
        let mut profile = Profile { round_trip_times: vec![vec![ROUND_TRIP_TIME]], ..Profile::new_lan() };
        (profile.classes[0].uplink_bits_per_second, profile.classes[0].access_latency) =
            (megabits_per_second * 1_000_000, 0);
        let options = TopologyOptions {
            congestion_control,
            packet_loss,
            max_queue_delay: 10 * SECOND,
            transport: TransportModel::Tcp,
            has_priority_queues: true,
            uplink_buffer,
            seed: 1,
            time_scale: 1.0,
            tick: 1,
            pair_spread: 0.0,
            jitter: 0.0,
        };
        let topology = Topology::new(&profile, &profile.assign_nodes(1, 600, 0), options);
        Sender { topology, uplink: Uplink::new(NodeId(0)), sockets: SocketQueues::default() }
    }

    /// Writes each of `messages`, a recipient and a size, at `start`. Returns the time that each needs besides the latency.
    fn measure_delays(&mut self, start: Nanos, messages: &[(u32, usize)]) -> Vec<Result<Nanos, DropCause>> {
        let mut results = Vec::new();
        let mut pop_messages = |sender: &mut Sender, now| {
            while let Some((_, index, arrival)) = sender.sockets.pop_message(&sender.topology, &mut sender.uplink, now)
            {
                assert!(
                    arrival.iter().all(|&time| time >= now + ROUND_TRIP_TIME / 2),
                    "message {index} has no latency"
                );
                results.push((index, arrival.map(|time| time.as_nanos() - start - ROUND_TRIP_TIME / 2)));
            }
        };
        for (index, &(to, size)) in messages.iter().enumerate() {
            let (network, route) =
                ((&self.topology, &NetworkConditions::default()), (NodeId(to), size, Priority::Bulk));
            self.sockets
                .push_message(network, &mut self.uplink, ProtocolTime::from_nanos(start), route, index)
                .unwrap();
            pop_messages(self, ProtocolTime::from_nanos(start));
        }
        while let Some(now) = self.sockets.take_wake_time() {
            pop_messages(self, now);
        }
        assert_eq!(results.len(), messages.len());
        results.sort_by_key(|&(index, _)| index);
        results.into_iter().map(|(_, delay)| delay).collect()
    }

    /// Writes 60 messages of 100 kB to node 1, and one more after 8 s. Until `limit_end`, its downlink has 800 kbit/s.
    fn list_arrivals_under_limit(&mut self, limit_end: Nanos) -> Vec<Nanos> {
        let (mut limited_topology, conditions) = (self.topology.clone(), NetworkConditions::default());
        limited_topology.limit_rates(NodeId(1), RateLimit { uplink: None, downlink: Some(800_000) });
        let mut events = BTreeSet::from_iter((0..60).map(|index| (0, Some(index))).chain([(8 * SECOND, Some(60))]));
        let mut arrivals = Vec::new();
        while let Some((time, index)) = events.pop_first() {
            let topology = if time < limit_end { &limited_topology } else { &self.topology };
            let (now, route @ (to, size, priority)) =
                (ProtocolTime::from_nanos(time), (NodeId(1), 100_000, Priority::Bulk));
            match index {
                Some(index) if self.uplink.uses_socket_queue(topology, to, size, priority) => {
                    self.sockets.push_message((topology, &conditions), &mut self.uplink, now, route, index).unwrap()
                }
                Some(_) => arrivals.push(self.uplink.send_message(topology, &conditions, now, to, size, priority)),
                None => {}
            }
            while let Some((.., arrival)) = self.sockets.pop_message(topology, &mut self.uplink, now) {
                assert!(arrival.unwrap() >= now + ROUND_TRIP_TIME / 2, "{arrival:?} has no latency at {time}");
                arrivals.push(arrival);
            }
            events.extend(self.sockets.take_wake_time().map(|time| (time.as_nanos(), None)));
        }
        arrivals.into_iter().map(|arrival| arrival.unwrap().as_nanos()).collect()
    }

    fn count_rounds(&mut self, start: Nanos, byte_count: usize) -> f64 {
        self.measure_delays(start, &[(1, byte_count)])[0].unwrap() as f64 / ROUND_TRIP_TIME as f64
    }
}

#[test]
fn cubic_restarts_after_idle_time_and_reconnects_after_a_minute() {
    let mut sender = Sender::new(Cubic, 10_000, 0.0);
    let rounds = [0, 12, 24, 90].map(|second| sender.count_rounds(second * SECOND, 300_000).round());
    assert_eq!(rounds, [5.0, 4.0, 4.0, 5.0]);
}

#[test]
fn bbr_keeps_its_window_and_paces() {
    let mut sender = Sender::new(Bbr, 10_000, 0.0);
    let rounds = [0, 12, 24, 36].map(|second| sender.count_rounds(second * SECOND, 300_000));
    assert!(rounds[0] > 5.0 && (0.3..1.0).contains(&rounds[3]), "{rounds:?}");
}

#[test]
fn later_messages_share_the_uplink_with_an_earlier_one() {
    for algorithm in [Cubic, Bbr] {
        let messages: Vec<_> = (1..=10).map(|to| (to, 1_000_000)).collect();
        let mut sender = Sender::new(algorithm, 20, 0.0);
        let upload_time = sender.topology.get_upload_time(NodeId(0), 10_000_000);
        let delays: Vec<_> = sender.measure_delays(0, &messages).into_iter().flatten().collect();
        assert!(delays[0] > upload_time / 2, "{algorithm:?}: {delays:?}");
        assert!((upload_time..upload_time * 5 / 4).contains(delays.iter().max().unwrap()), "{algorithm:?}: {delays:?}");
    }
}

#[test]
fn packet_loss_limits_cubic_but_not_bbr() {
    let [cubic_rounds, bbr_rounds] = [Cubic, Bbr].map(|it| Sender::new(it, 1000, 0.01).count_rounds(0, 14_480_000));
    // RFC 9438, table 1: the mean window is 12 segments at this loss and round-trip time.
    assert!((10.0..16.0).contains(&(10_000.0 / cubic_rounds)), "{cubic_rounds}");
    assert!(bbr_rounds < 40.0, "{bbr_rounds}");
}

#[test]
fn message_that_waits_longer_than_the_queue_limit_is_dropped() {
    let results = Sender::new(Cubic, 1, 0.0).measure_delays(0, &[(1, 2_000_000), (1, 100_000), (2, 100_000)]);
    assert!(matches!(results[..], [Ok(_), Err(DropCause::QueueFull), Ok(_)]), "{results:?}");
}

#[test]
fn backlog_of_a_limited_downlink_follows_its_current_rate() {
    for congestion_control in [Reno, Cubic, Bbr] {
        // Each message takes the limited downlink slightly over a second.
        let list_arrival_seconds = |limit_end| -> Vec<Nanos> {
            let arrivals = Sender::new(congestion_control, 1000, 0.0).list_arrivals_under_limit(limit_end);
            arrivals.into_iter().map(|arrival| arrival / SECOND).collect()
        };
        let (permanent, temporary) = (list_arrival_seconds(Nanos::MAX), list_arrival_seconds(5 * SECOND));
        assert_eq!((permanent.len(), permanent[3], permanent[59]), (61, 4, 62), "{congestion_control:?}");
        assert_eq!((temporary.len(), &temporary[..4]), (61, &permanent[..4]), "{congestion_control:?}");
        assert!(temporary[4..].iter().all(|second| (5..=8).contains(second)), "{congestion_control:?}: {temporary:?}");
    }
}

#[test]
fn burst_that_overflows_the_router_is_retransmitted() {
    for algorithm in [Cubic, Bbr] {
        let messages: Vec<_> = (1..=19).map(|to| (to, 14_000)).collect();
        let [unlimited_delay, large_buffer_delay, small_buffer_delay] = [None, Some(SECOND), Some(5 * MILLISECOND)]
            .map(|buffer| {
                let delays = Sender::new_buffered(algorithm, 20, 0.0, buffer).measure_delays(0, &messages);
                delays.into_iter().map(Result::unwrap).max().unwrap()
            });
        assert!((large_buffer_delay - unlimited_delay).abs() < MILLISECOND, "{algorithm:?}");
        assert!(small_buffer_delay > unlimited_delay + ROUND_TRIP_TIME, "{algorithm:?}");
    }
}

#[test]
fn closing_idle_sockets_does_not_affect_one_with_a_queued_message() {
    let mut sender = Sender::new(Cubic, 100, 0.0);
    sender.measure_delays(0, &Vec::from_iter((1..512).map(|peer| (peer, 100))));
    // The first of these opens the 512th socket, so the second closes idle ones.
    let messages = [(512, 100_000), (513, 200_000), (512, 50_000)];
    let expected = Sender::new(Cubic, 100, 0.0).measure_delays(10 * SECOND, &messages);
    assert_eq!(sender.measure_delays(10 * SECOND, &messages), expected);
}
