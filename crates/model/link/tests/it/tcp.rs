use slotsim_link::*;
use slotsim_types::{
    CongestionControl, INITIAL_WINDOW_BYTES, MILLISECOND, Nanos, NodeId, Priority, ProtocolTime, SECOND, SEGMENT_BYTES,
    TransportModel,
};

const ROUND_TRIP_TIME: Nanos = 100 * MILLISECOND;
const WINDOW: usize = INITIAL_WINDOW_BYTES as usize;

const TCP_OPTIONS: TopologyOptions = TopologyOptions {
    seed: 1,
    time_scale: 1.0,
    tick: 1,
    pair_spread: 0.0,
    jitter: 0.0,
    max_queue_delay: 10_000 * SECOND,
    has_priority_queues: true,
    transport: TransportModel::Tcp,
    uplink_buffer: None,
    congestion_control: CongestionControl::Reno,
    packet_loss: 0.0,
};

/// Node 0 of a network in which all links have the same rate and all pairs the same round-trip time.
struct Sender {
    topology: Topology,
    conditions: NetworkConditions,
    uplink: Uplink,
}

impl Sender {
    fn new(megabits_per_second: u64, options: TopologyOptions) -> Sender {
        let mut profile = Profile::new_lan();
        profile.round_trip_times = vec![vec![ROUND_TRIP_TIME]];
        let class = &mut profile.classes[0];
        class.uplink_bits_per_second = megabits_per_second * 1_000_000;
        (class.downlink_bits_per_second, class.access_latency) = (class.uplink_bits_per_second, 0);
        let topology = Topology::new(&profile, &profile.assign_nodes(1, 10_001, 0), options);
        Sender { topology, conditions: NetworkConditions::default(), uplink: Uplink::new(NodeId(0)) }
    }

    /// Returns a sender whose transmission times are negligible.
    fn new_fast(options: TopologyOptions) -> Sender {
        Sender::new(1_000_000, options)
    }

    /// Returns the time from `now` to the arrival, less the latency.
    fn measure_delay(&mut self, now: Nanos, to: u32, byte_count: usize, priority: Priority) -> Nanos {
        let arrival = self.uplink.send_message(
            &self.topology,
            &self.conditions,
            ProtocolTime::from_nanos(now),
            NodeId(to),
            byte_count,
            priority,
        );
        arrival.unwrap().as_nanos() - now - self.topology.get_latency(NodeId(0), NodeId(to))
    }

    /// Returns the round trips for which a bulk message to node 1 waits.
    fn count_rounds(&mut self, now: Nanos, byte_count: usize) -> Nanos {
        let round_trip_time = 2 * self.topology.get_latency(NodeId(0), NodeId(1));
        (self.measure_delay(now, 1, byte_count, Priority::Bulk) + round_trip_time / 2) / round_trip_time
    }
}

#[test]
fn window_starts_at_ten_segments_and_doubles() {
    for (byte_count, expected) in [(1, 0), (WINDOW, 0), (WINDOW + 1, 1), (3 * WINDOW, 1), (300_000, 4), (2_000_000, 7)]
    {
        for transport in [TransportModel::Tcp, TransportModel::TcpWarm, TransportModel::Ideal] {
            let expected = if transport.is_ideal() { 0 } else { expected };
            let mut sender = Sender::new_fast(TopologyOptions { transport, ..TCP_OPTIONS });
            assert_eq!(sender.count_rounds(0, byte_count), expected, "{byte_count} bytes under {transport:?}");
            assert_eq!(Nanos::from(transport.count_slow_start_rounds(byte_count as u64)), expected);
        }
    }
}

#[test]
fn small_messages_share_the_window_of_their_connection() {
    let mut sender = Sender::new_fast(TCP_OPTIONS);
    assert_eq!((0..300).map(|_| sender.count_rounds(0, 1000)).last(), Some(4));
}

#[test]
fn window_halves_for_each_timeout_of_idle_time_at_every_time_scale() {
    // The first message takes 400 ms and leaves a window of 32 x `WINDOW`. The timeout is 300 ms.
    for time_scale in [1, 10] {
        for (start_ms, expected) in [(650, 0), (1050, 1), (1650, 3), (12_000, 4)] {
            let mut sender = Sender::new_fast(TopologyOptions { time_scale: time_scale as f64, ..TCP_OPTIONS });
            sender.count_rounds(0, 31 * WINDOW);
            assert_eq!(
                sender.count_rounds(start_ms * MILLISECOND / time_scale, 16 * WINDOW),
                expected,
                "{start_ms} ms"
            );
        }
    }
}

#[test]
fn small_messages_do_not_keep_a_window_open() {
    let mut sender = Sender::new_fast(TopologyOptions { has_priority_queues: false, ..TCP_OPTIONS });
    sender.count_rounds(0, 300_000);
    (5..120).for_each(|index| _ = sender.measure_delay(index * 100 * MILLISECOND, 1, 200, Priority::Control));
    assert_eq!(sender.count_rounds(12 * SECOND, 300_000), 4);
}

#[test]
fn warm_connection_keeps_its_window_until_it_is_closed() {
    let mut sender = Sender::new_fast(TopologyOptions { transport: TransportModel::TcpWarm, ..TCP_OPTIONS });
    assert_eq!([0, 12, 3600].map(|seconds| sender.count_rounds(seconds * SECOND, 300_000)), [4, 0, 0]);
    sender.uplink = Uplink::new(NodeId(0));
    assert_eq!(sender.count_rounds(3612 * SECOND, 300_000), 4);
}

#[test]
fn other_connections_use_the_uplink_while_one_waits() {
    let mut sender = Sender::new(50, TCP_OPTIONS);
    let first_delay = sender.measure_delay(0, 1, 7 * WINDOW, Priority::Bulk);
    // One window takes 2.4 ms with its headers, and the last flight of each message has four.
    assert_eq!(first_delay / 100_000, 2095);
    assert_eq!(sender.measure_delay(0, 2, 7 * WINDOW, Priority::Bulk) / 100_000, 2191);
}

#[test]
fn connections_together_reach_the_rate_of_the_uplink_and_no_more() {
    let mut sender = Sender::new(50, TCP_OPTIONS);
    let delays = (0..800).map(|index| sender.measure_delay(0, 1 + index % 8, 62_500, Priority::Bulk));
    let (delay, transmission_time) = (delays.max().unwrap(), 8 * SECOND * 1500 / Nanos::from(SEGMENT_BYTES));
    assert!((transmission_time..transmission_time + 3 * ROUND_TRIP_TIME).contains(&delay), "{delay} ns");
}

#[test]
fn lower_priority_delays_a_message_only_if_it_is_bulk_without_priority_queues() {
    let cases = [(Priority::Bulk, Priority::Control), (Priority::Background, Priority::Bulk)];
    for ((lower, higher), byte_count) in cases.into_iter().flat_map(|case| [(case, 200), (case, 3 * WINDOW)]) {
        for packet_loss in [0.0, 1e-9] {
            let measure_after = |earlier_bytes, has_priority_queues| {
                let mut sender = Sender::new(50, TopologyOptions { has_priority_queues, packet_loss, ..TCP_OPTIONS });
                sender.measure_delay(0, 1, earlier_bytes, lower);
                sender.measure_delay(MILLISECOND, 1, byte_count, higher)
            };
            assert_eq!(measure_after(2_000_000, true), measure_after(1, true));
            match lower {
                Priority::Bulk => assert!(measure_after(2_000_000, false) > 5 * ROUND_TRIP_TIME),
                _ => assert_eq!(measure_after(2_000_000, false), measure_after(1, false)),
            }
        }
    }
}

#[test]
fn retrieval_overtakes_bulk_data_without_priority_queues() {
    for packet_loss in [0.0, 1e-9] {
        let measure_after = |earlier_bytes| {
            let mut sender =
                Sender::new(50, TopologyOptions { has_priority_queues: false, packet_loss, ..TCP_OPTIONS });
            sender.measure_delay(0, 1, earlier_bytes, Priority::Bulk);
            sender.measure_delay(MILLISECOND, 1, 8192, Priority::Retrieval)
        };
        assert_eq!(measure_after(2_000_000), measure_after(1));
    }
}

#[test]
fn votes_overtake_retrievals_with_priority_queues() {
    let measure_after = |part_count| {
        let mut sender = Sender::new(1, TCP_OPTIONS);
        (1..=part_count).for_each(|to| _ = sender.measure_delay(0, to, 8192, Priority::Retrieval));
        sender.measure_delay(MILLISECOND, 1, 200, Priority::Control)
    };
    assert_eq!(measure_after(50), measure_after(0));
}

#[test]
fn higher_priorities_delay_later_messages_of_lower_ones() {
    let mut sender = Sender::new(50, TCP_OPTIONS);
    let priorities = [Priority::Control, Priority::Bulk, Priority::Control, Priority::Background, Priority::Bulk];
    let delays = priorities.map(|priority| sender.measure_delay(0, 1, WINDOW / 2, priority));
    assert_eq!(delays.map(|delay| (delay + 1000) / 1_200_000), [1, 2, 2, 4, 4]);
}

#[test]
fn message_that_would_wait_too_long_for_its_window_is_dropped() {
    let mut sender = Sender::new_fast(TopologyOptions { max_queue_delay: 3 * ROUND_TRIP_TIME, ..TCP_OPTIONS });
    sender.count_rounds(0, 300_000);
    let Sender { topology, conditions, uplink } = &mut sender;
    let mut send_message =
        |to| uplink.send_message(topology, conditions, ProtocolTime::ZERO, NodeId(to), 1000, Priority::Bulk);
    assert_eq!(send_message(1), Err(DropCause::QueueFull));
    assert!(send_message(2).is_ok());
}

#[test]
fn packet_loss_of_a_path_combines_its_two_classes_and_the_network() {
    let mut profile = Profile::new_global();
    profile.classes[0].packet_loss = 0.1;
    for (classes, packet_loss, expected) in
        [([1, 1], 0.0, 0), ([0, 1], 0.0, 1000), ([1, 0], 0.0, 1000), ([0, 0], 0.0, 1900), ([0, 0], 0.2, 3520)]
    {
        let assignments = classes.map(|class| NodeAssignment { region: 0, class });
        let topology = Topology::new(&profile, &assignments, TopologyOptions { packet_loss, ..TCP_OPTIONS });
        let mut sender = Sender { topology, conditions: NetworkConditions::default(), uplink: Uplink::new(NodeId(0)) };
        let delays = (0..10_000).map(|index| sender.measure_delay(index * 1000 * SECOND, 1, 100, Priority::Control));
        let retransmitted_count = delays.filter(|&delay| delay > 200 * MILLISECOND).count();
        assert!(
            retransmitted_count.abs_diff(expected) <= 3 * expected.isqrt(),
            "{retransmitted_count} for {classes:?}"
        );
    }
}

#[test]
fn throughput_under_packet_loss_follows_the_formula_of_mathis() {
    for packet_loss in [0.0001, 0.001, 0.01] {
        let mut sender = Sender::new(10_000, TopologyOptions { packet_loss, ..TCP_OPTIONS });
        let byte_count = (400.0 / packet_loss) as usize * SEGMENT_BYTES as usize / 4;
        let (mut now, mut start) = (0, 0);
        for index in 0..5 {
            now += sender.measure_delay(now, 1, byte_count, Priority::Bulk);
            // The first message ends slow start.
            start = if index == 0 { now } else { start };
        }
        let mean_window = 4.0 * byte_count as f64 / f64::from(SEGMENT_BYTES) / ((now - start) / ROUND_TRIP_TIME) as f64;
        let ratio = mean_window / (1.5 / packet_loss).sqrt();
        assert!((0.8..1.2).contains(&ratio), "ratio {ratio} at a packet_loss of {packet_loss}");
    }
}

#[test]
fn lost_packet_of_a_small_message_costs_a_timeout_but_the_loss_fault_drops_the_message() {
    let mut sender = Sender::new_fast(TopologyOptions { packet_loss: 0.1, ..TCP_OPTIONS });
    let delays: Vec<Nanos> = (0..2000)
        .map(|index| sender.measure_delay(index * 60 * SECOND, 1, 200, Priority::Control) / MILLISECOND)
        .collect();
    let count_delays = |expected| delays.iter().filter(|&&delay| delay == expected).count();
    assert!((1750..1850).contains(&count_delays(0)) && (140..220).contains(&count_delays(300)), "{delays:?}");
    assert!((5..35).contains(&count_delays(900)), "{delays:?}");

    let effect = NetworkEffect::Loss { parts_per_billion: 1_000_000_000 };
    let conditions = NetworkConditions {
        rules: vec![NetworkRule { effect, node_groups: None, one_way: false }],
        ..Default::default()
    };
    let result = sender.uplink.send_message(
        &sender.topology,
        &conditions,
        ProtocolTime::ZERO,
        NodeId(2),
        300_000,
        Priority::Bulk,
    );
    assert_eq!(result, Err(DropCause::Fault));
}

#[test]
fn delay_fault_applies_once_to_a_message() {
    let mut sender = Sender::new_fast(TCP_OPTIONS);
    let effect = NetworkEffect::Delay(3 * ROUND_TRIP_TIME);
    sender.conditions.rules.push(NetworkRule { effect, node_groups: None, one_way: false });
    assert_eq!(sender.count_rounds(0, 300_000), 4 + 3);
}

#[test]
fn state_is_bounded_after_transfers_to_ten_thousand_peers() {
    for (transport, packet_loss) in
        [(TransportModel::Tcp, 0.0), (TransportModel::Tcp, 0.05), (TransportModel::TcpWarm, 0.0)]
    {
        let mut sender = Sender::new_fast(TopologyOptions { transport, packet_loss, ..TCP_OPTIONS });
        for peer in 1..=10_000 {
            sender.measure_delay(Nanos::from(peer) * SECOND, peer, 100_000, Priority::Bulk);
            assert!(sender.uplink.get_connection_count() <= 2 * (MAX_IDLE_CONNECTION_COUNT + 10));
        }
    }
}

#[test]
fn control_message_waits_for_the_queue_of_the_uplink_but_not_for_other_sockets() {
    let mut sender = Sender::new(50, TopologyOptions { has_priority_queues: false, ..TCP_OPTIONS });
    (1..=100).for_each(|peer| _ = sender.measure_delay(0, peer, 100_000, Priority::Bulk));
    // The uplink is busy for 1.7 s, and 1,000 packets take 240 ms.
    let delays = [101, 102].map(|peer| sender.measure_delay(0, peer, WINDOW, Priority::Control));
    assert_eq!(delays.map(|delay| (delay + 1000) / 100_000), [2424, 2448]);
    assert!(sender.measure_delay(0, 100, 200, Priority::Control) > 1600 * MILLISECOND);
    assert!(sender.measure_delay(0, 103, 200, Priority::Bulk) > SECOND);
}

#[test]
fn connections_take_turns_on_a_fair_downlink_and_overflow_alone() {
    let options = TopologyOptions { has_priority_queues: false, max_queue_delay: 6 * MILLISECOND, ..TCP_OPTIONS };
    let (topology, mut queue) = (Sender::new(50, options).topology, FairQueue::default());
    assert!(topology.has_fair_downlinks());
    // Each takes 2.4 ms.
    let results = [1, 1, 1, 1, 2, 2].map(|from| queue.push_message(&topology, (NodeId(from), NodeId(0)), WINDOW, from));
    assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(1), Ok(()), Ok(())]);
    let (mut now, mut deliveries) = (0, Vec::new());
    while let Some((time, from)) = queue.pop_message(&topology, NodeId(0), ProtocolTime::from_nanos(now)) {
        assert!(time == ProtocolTime::from_nanos(now) || queue.pop_message(&topology, NodeId(0), time - 1).is_none());
        deliveries.push((from, (time.as_nanos() + 1000) / 100_000));
        now = time.as_nanos();
    }
    assert_eq!(deliveries, [(1, 0), (2, 24), (1, 48), (2, 72), (1, 96)]);
}

#[test]
fn retrieval_bypasses_the_fair_queue_and_still_consumes_its_bandwidth() {
    let topology = Sender::new(50, TopologyOptions { has_priority_queues: false, ..TCP_OPTIONS }).topology;
    assert_eq!([Priority::Retrieval, Priority::Control].map(|it| topology.uses_fair_queue(it)), [false, true]);
    let mut queue = FairQueue::default();
    (0..3).for_each(|index| queue.push_message(&topology, (NodeId(1), NodeId(0)), WINDOW, index).unwrap());
    let (first_time, _) = queue.pop_message(&topology, NodeId(0), ProtocolTime::ZERO).unwrap();
    queue.reserve_time(&topology, NodeId(0), WINDOW);
    let (second_time, _) = queue.pop_message(&topology, NodeId(0), first_time).unwrap();
    let (third_time, _) = queue.pop_message(&topology, NodeId(0), second_time).unwrap();
    let download_time = topology.get_download_time(NodeId(0), WINDOW);
    assert_eq!([second_time - first_time, third_time - second_time], [2 * download_time, download_time]);
}

#[test]
fn fair_queue_drains_at_the_new_rate_when_a_limit_ends() {
    let topology = Sender::new(1000, TopologyOptions { has_priority_queues: false, ..TCP_OPTIONS }).topology;
    let (mut limited_topology, mut queue) = (topology.clone(), FairQueue::default());
    limited_topology.limit_rates(NodeId(0), RateLimit { uplink: None, downlink: Some(800_000) });
    (1..=4).for_each(|from| queue.push_message(&limited_topology, (NodeId(from), NodeId(0)), 1_000_000, ()).unwrap());
    let [_, (second_time, ())] =
        [(); 2].map(|()| queue.pop_message(&limited_topology, NodeId(0), ProtocolTime::ZERO).unwrap());
    assert!(second_time.as_nanos() > 10 * SECOND);
    let (third_time, ()) = queue.pop_message(&topology, NodeId(0), ProtocolTime::from_nanos(SECOND)).unwrap();
    let (fourth_time, ()) = queue.pop_message(&topology, NodeId(0), third_time).unwrap();
    assert!(fourth_time.as_nanos() < SECOND + 20 * MILLISECOND, "{fourth_time:?}");
}
