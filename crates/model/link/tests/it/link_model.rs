use slotsim_link::*;
use slotsim_types::{CongestionControl, MILLISECOND, Nanos, NodeId, Priority, ProtocolTime, SECOND, TransportModel};

const LATENCY: Nanos = 50 * MILLISECOND;

/// 10 ms on an uplink and 5 ms on a downlink of the uniform topology.
const CHUNK_BYTES: usize = 62_500;

const EXACT_OPTIONS: TopologyOptions = TopologyOptions {
    seed: 1,
    time_scale: 1.0,
    tick: 1,
    pair_spread: 0.0,
    jitter: 0.0,
    max_queue_delay: SECOND,
    has_priority_queues: true,
    transport: TransportModel::Ideal,
    uplink_buffer: None,
    congestion_control: CongestionControl::Reno,
    packet_loss: 0.0,
};

/// Returns validators 0 to 3 at 50 Mbit/s up and 100 down, and node 4 at 1 Gbit/s.
fn create_uniform_topology(options: TopologyOptions) -> Topology {
    let mut profile = Profile::new_global();
    profile.regions.truncate(1);
    profile.round_trip_times = vec![vec![2 * LATENCY]];
    profile.classes.iter_mut().for_each(|class| class.access_latency = 0);
    profile.classes[1].weight = 0;
    Topology::new(&profile, &profile.assign_nodes(1, 4, 1), options)
}

fn create_global_topology(seed: u64) -> Topology {
    let profile = Profile::new_global();
    let options = TopologyOptions { seed, time_scale: 10.0, pair_spread: 0.1, jitter: 0.1, ..EXACT_OPTIONS };
    Topology::new(&profile, &profile.assign_nodes(seed, 1000, 40), options)
}

/// Sends one chunk per priority from node 0 at time 0, and returns the arrival times in ms, less the latency.
fn send_chunks(topology: &Topology, priorities: &[Priority]) -> Vec<Option<Nanos>> {
    let (mut uplink, conditions) = (Uplink::new(NodeId(0)), NetworkConditions::default());
    let arrivals = priorities.iter().map(|priority| {
        uplink.send_message(topology, &conditions, ProtocolTime::ZERO, NodeId(1), CHUNK_BYTES, *priority)
    });
    let arrivals = arrivals.map(|arrival| arrival.inspect_err(|&cause| assert_eq!(cause, DropCause::QueueFull)).ok());
    arrivals.map(|arrival| arrival.map(|time| (time.as_nanos() - LATENCY) / MILLISECOND)).collect()
}

fn send_empty_message(conditions: &NetworkConditions, from: u32, to: u32) -> Option<Nanos> {
    let topology = create_uniform_topology(EXACT_OPTIONS);
    let arrival = Uplink::new(NodeId(from)).send_message(
        &topology,
        conditions,
        ProtocolTime::ZERO,
        NodeId(to),
        0,
        Priority::Control,
    );
    arrival.inspect_err(|&cause| assert_eq!(cause, DropCause::Fault)).ok().map(ProtocolTime::as_nanos)
}

fn create_conditions(effect: NetworkEffect, one_way: bool) -> NetworkConditions {
    NetworkConditions {
        rules: vec![NetworkRule { effect, node_groups: Some([0, 0, 1, 1, 1].into()), one_way }],
        ..Default::default()
    }
}

#[test]
fn slower_end_limits_an_uncongested_transfer() {
    let topology = create_uniform_topology(EXACT_OPTIONS);
    for (from, to, transfer_time) in [(0, 1, 10 * MILLISECOND), (4, 1, 5 * MILLISECOND), (0, 4, 10 * MILLISECOND)] {
        let conditions = NetworkConditions::default();
        let arrival = Uplink::new(NodeId(from))
            .send_message(&topology, &conditions, ProtocolTime::ZERO, NodeId(to), CHUNK_BYTES, Priority::Bulk)
            .ok();
        assert_eq!(arrival, Some(ProtocolTime::from_nanos(LATENCY + transfer_time)));
        assert_eq!(
            Downlink::new(NodeId(to)).receive_message(&topology, arrival.unwrap(), CHUNK_BYTES, Priority::Bulk),
            arrival
        );
    }
}

#[test]
fn higher_priorities_overtake_and_still_consume_bandwidth() {
    use Priority::*;
    let priorities = [Background, Bulk, Bulk, Control, Bulk, Background];
    assert_eq!(send_chunks(&create_uniform_topology(EXACT_OPTIONS), &priorities), [10, 10, 20, 10, 40, 60].map(Some));
    let fifo_topology = create_uniform_topology(TopologyOptions { has_priority_queues: false, ..EXACT_OPTIONS });
    assert_eq!(send_chunks(&fifo_topology, &priorities), [10, 10, 20, 30, 40, 60].map(Some));
}

#[test]
fn full_uplink_drops_bulk_but_not_control() {
    use Priority::*;
    let topology = create_uniform_topology(TopologyOptions { max_queue_delay: 20 * MILLISECOND, ..EXACT_OPTIONS });
    assert_eq!(
        send_chunks(&topology, &[Bulk, Bulk, Bulk, Bulk, Control]),
        [Some(10), Some(20), Some(30), None, Some(10)]
    );
}

#[test]
fn downlink_serializes_simultaneous_arrivals_and_recovers_after_overload() {
    let topology = create_uniform_topology(TopologyOptions { max_queue_delay: 10 * MILLISECOND, ..EXACT_OPTIONS });
    let mut downlink = Downlink::new(NodeId(1));
    let mut receive_chunk = |arrival| {
        downlink
            .receive_message(&topology, ProtocolTime::from_nanos(arrival), CHUNK_BYTES, Priority::Bulk)
            .map(ProtocolTime::as_nanos)
    };
    assert_eq!([0; 4].map(&mut receive_chunk), [Some(0), Some(5 * MILLISECOND), Some(10 * MILLISECOND), None]);
    assert_eq!(receive_chunk(15 * MILLISECOND), Some(15 * MILLISECOND));
}

#[test]
fn time_scale_divides_latency_and_transfer_time() {
    let topology = create_uniform_topology(TopologyOptions { time_scale: 10.0, ..EXACT_OPTIONS });
    assert_eq!(topology.get_latency(NodeId(0), NodeId(1)), LATENCY / 10);
    assert_eq!(topology.get_upload_time(NodeId(0), CHUNK_BYTES), MILLISECOND);
    assert_eq!(topology.get_placements()[0].uplink_bits_per_second, 500_000_000);
}

#[test]
fn partition_and_delay_apply_between_groups() {
    let partition = create_conditions(NetworkEffect::Partition, false);
    assert_eq!(
        [(0, 1), (0, 2), (2, 0)].map(|(from, to)| send_empty_message(&partition, from, to)),
        [Some(LATENCY), None, None]
    );
    let one_way = create_conditions(NetworkEffect::Partition, true);
    assert_eq!([(0, 2), (2, 0)].map(|(from, to)| send_empty_message(&one_way, from, to)), [None, Some(LATENCY)]);
    let delay = create_conditions(NetworkEffect::Delay(SECOND), false);
    assert_eq!([1, 2].map(|to| send_empty_message(&delay, 0, to)), [Some(LATENCY), Some(LATENCY + SECOND)]);
}

#[test]
fn loss_drops_its_share_of_messages() {
    let topology = create_uniform_topology(EXACT_OPTIONS);
    let conditions = create_conditions(NetworkEffect::Loss { parts_per_billion: 250_000_000 }, false);
    let mut uplink = Uplink::new(NodeId(0));
    let arrivals = (0..10_000)
        .map(|_| uplink.send_message(&topology, &conditions, ProtocolTime::ZERO, NodeId(2), 0, Priority::Control));
    let lost_count = arrivals.filter(|&arrival| arrival == Err(DropCause::Fault)).count();
    assert!((2350..2650).contains(&lost_count), "{lost_count}");
}

#[test]
fn no_message_is_faster_than_the_stated_bounds() {
    let (topology, conditions) = (create_global_topology(7), NetworkConditions::default());
    let get_region = |node: NodeId| topology.get_placements()[node.as_usize()].region as usize;
    let min_latency = topology.get_min_latency();
    assert!(min_latency > 300_000, "{min_latency}");
    for from in (0..1040).map(NodeId) {
        let mut uplink = Uplink::new(from);
        for to in (0..1040).map(NodeId) {
            let latency = topology.get_latency(from, to);
            let region_bound = topology.get_min_region_latency(get_region(from), get_region(to)).unwrap();
            let arrival =
                uplink.send_message(&topology, &conditions, ProtocolTime::ZERO, to, 0, Priority::Control).unwrap();
            assert!(min_latency <= region_bound && region_bound <= latency && latency <= arrival.as_nanos());
            assert!(
                arrival <= ProtocolTime::from_nanos(latency * 11 / 10)
                    && arrival < ProtocolTime::from_nanos(23 * MILLISECOND)
            );
            assert_eq!(latency, topology.get_latency(to, from));
        }
    }
}

#[test]
fn global_profile_has_exact_shares_and_a_symmetric_matrix() {
    let profile = Profile::new_global();
    let assignments = profile.assign_nodes(3, 1000, 40);
    let (validators, builders) = assignments.split_at(1000);
    for (index, region) in profile.regions.iter().enumerate() {
        assert_eq!(validators.iter().filter(|node| node.region == index).count() as u64, region.weight);
        assert!(profile.round_trip_times.iter().map(|row| &row[index]).eq(&profile.round_trip_times[index]));
    }
    assert_eq!(validators.iter().filter(|node| node.class == 0).count(), 800);
    assert!(builders.iter().all(|node| node.class == 1));
    assert!(validators[..100].iter().any(|node| node.region != 0), "regions are not shuffled");
}

#[test]
fn cloned_uplink_repeats_the_jitter_of_its_seed() {
    let send_messages = |uplink: &mut Uplink, seed| {
        let (topology, conditions) = (create_global_topology(seed), NetworkConditions::default());
        [0; 8].map(|_| uplink.send_message(&topology, &conditions, ProtocolTime::ZERO, NodeId(1), 0, Priority::Control))
    };
    let mut uplink = Uplink::new(NodeId(0));
    let first_arrivals = send_messages(&mut uplink, 1);
    let mut cloned_uplink = uplink.clone();
    let later_arrivals = send_messages(&mut uplink, 1);
    assert_eq!(send_messages(&mut cloned_uplink, 1), later_arrivals);
    assert_ne!(first_arrivals, later_arrivals);
    assert_ne!(first_arrivals, send_messages(&mut Uplink::new(NodeId(0)), 2));
}

#[test]
fn losses_depend_on_the_slot_and_not_on_other_messages() {
    let mut topology = create_uniform_topology(EXACT_OPTIONS);
    topology.restart_draws_each_slot(SECOND);
    let effect = NetworkEffect::Loss { parts_per_billion: 500_000_000 };
    let conditions = NetworkConditions {
        rules: vec![NetworkRule { effect, node_groups: None, one_way: false }],
        ..Default::default()
    };
    let list_losses = |time, other_messages: &[(Nanos, u32, usize)]| {
        let mut uplink = Uplink::new(NodeId(0));
        let is_lost = |&(now, to, wire_size): &(Nanos, u32, usize)| {
            uplink
                .send_message(
                    &topology,
                    &conditions,
                    ProtocolTime::from_nanos(now),
                    NodeId(to),
                    wire_size,
                    Priority::Control,
                )
                .is_err()
        };
        Vec::from_iter(other_messages.iter().chain(&[(time, 1, 100); 1000]).map(is_lost))
            .split_off(other_messages.len())
    };
    let losses = list_losses(SECOND, &[]);
    assert!((450..550).contains(&losses.iter().filter(|&&is_lost| is_lost).count()));
    assert!(losses != list_losses(2 * SECOND, &[]));
    assert!(losses == list_losses(SECOND, &[(0, 1, 100), (SECOND, 2, 100), (SECOND, 1, 200)]));
}
