//! Gossip among many nodes, in simulated time.

use crate::harness::{
    Release, Simulation, SlotReport,
    networks::{Third, add_network_effect, create_global_network},
};
use slotsim_link::NetworkEffect;
use slotsim_types::{Availability, Config, GossipMode, MILLISECOND, NodeId, TransportModel};

const PAYLOAD_BYTES: u32 = 2_000_000;
const MODES: [GossipMode; 3] = [GossipMode::Segmented, GossipMode::Whole, GossipMode::Announced];

fn create_config(mode: GossipMode, validator_count: u32, builder_count: u32) -> Config {
    let mut config = Config::new_uniform(validator_count, builder_count);
    config.gossip.mode = mode;
    config
}

fn create_standard_network(seed: u64) -> Simulation {
    create_global_network(Config { seed, ..Config::new_uniform(1000, 40) })
}

/// Runs a slot, and asserts that every running node but the publisher completes within `limit_ms`.
#[track_caller]
fn assert_delivery(simulation: &mut Simulation, payload_bytes: u32, limit_ms: f64) -> SlotReport {
    let report = simulation.run_slot(payload_bytes);
    let config = &simulation.config;
    let case = format!("{:?}, {} validators, seed {}", config.gossip.mode, config.validator_count, config.seed);
    assert_eq!(report.completion_times.len(), simulation.get_running_count() - 1, "{case}");
    let max_ms = report.get_percentile_ms(100);
    assert!(max_ms <= limit_ms, "{case}: the last node completed after {max_ms} ms, expected at most {limit_ms}");
    report
}

fn stop_third(simulation: &mut Simulation, third: Third) -> Vec<NodeId> {
    let validators = third.select_validators(&simulation.config);
    validators.iter().for_each(|&node| simulation.stop_node(node));
    validators
}

#[test]
fn fault_free_slot_costs_one_copy_one_timer_and_no_control_message() {
    let mut simulation = create_standard_network(1);
    for _ in 0..3 {
        let report = assert_delivery(&mut simulation, PAYLOAD_BYTES, 75.0);
        assert_eq!((report.get_copies_per_node(), report.control_message_count), (1.0, 0));
        assert!(report.timer_count <= simulation.get_running_count());
        assert!(report.bulk_pairs.len() <= 4 * simulation.get_running_count());
    }
}

fn create_tcp_network() -> Simulation {
    create_global_network(Config { transport: TransportModel::Tcp, ..Config::new_uniform(1000, 40) })
}

#[test]
fn slow_start_causes_no_repair() {
    let mut simulation = create_tcp_network();
    for payload_bytes in [60_000, 300_000, PAYLOAD_BYTES].repeat(10) {
        let report = assert_delivery(&mut simulation, payload_bytes, 300.0);
        assert_eq!((report.get_copies_per_node(), report.control_message_count), (1.0, 0), "{payload_bytes} bytes");
    }
}

#[test]
fn push_in_slow_start_is_not_requested_again() {
    let mut simulation = create_tcp_network();
    add_network_effect(&mut simulation, NetworkEffect::Delay(100 * MILLISECOND));
    assert!(assert_delivery(&mut simulation, PAYLOAD_BYTES, 700.0).get_copies_per_node() < 1.02);
}

#[test]
fn survives_any_third_under_slow_start() {
    for (third, is_byzantine) in Third::ALL.into_iter().flat_map(|third| [(third, false), (third, true)]) {
        let mut simulation = create_tcp_network();
        if is_byzantine {
            simulation.chunk_withholders.extend(third.select_validators(&simulation.config));
        } else {
            stop_third(&mut simulation, third);
        }
        let copy_count = assert_delivery(&mut simulation, PAYLOAD_BYTES, 900.0).get_copies_per_node();
        assert!(copy_count < if is_byzantine { 1.25 } else { 1.1 }, "{third:?}: {copy_count} copies");
    }
}

#[test]
fn delivers_every_payload_size_in_small_networks() {
    for mode in MODES {
        for (validator_count, builder_count) in [(1, 1), (2, 1), (3, 2), (4, 8), (7, 3), (16, 4), (50, 4)] {
            let mut simulation = create_global_network(create_config(mode, validator_count, builder_count));
            for payload_bytes in [0, 1, 65_536, 65_537, PAYLOAD_BYTES] {
                assert_delivery(&mut simulation, payload_bytes, 900.0);
            }
        }
    }
}

#[test]
fn survives_sudden_failure_of_any_third() {
    for (third, seed) in Third::ALL.into_iter().flat_map(|third| (1..=4).map(move |seed| (third, seed))) {
        let mut simulation = create_standard_network(seed);
        stop_third(&mut simulation, third);
        let report = assert_delivery(&mut simulation, PAYLOAD_BYTES, 600.0);
        assert!(report.get_copies_per_node() < 1.5, "{third:?}, seed {seed}");
    }
}

#[test]
fn survives_failure_of_a_third_and_of_the_other_builders_in_small_networks() {
    for (validator_count, third) in (1..=64).flat_map(|count| Third::ALL.map(|third| (count, third))) {
        let config = Config { seed: validator_count.into(), ..Config::new_uniform(validator_count, 40) };
        let other_builders: Vec<NodeId> = config.iter_builders().filter(|node| node.0 != validator_count + 1).collect();
        let mut simulation = create_global_network(config);
        other_builders.into_iter().for_each(|node| simulation.stop_node(node));
        stop_third(&mut simulation, third);
        assert_delivery(&mut simulation, PAYLOAD_BYTES, 600.0);
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn survives_a_third_that_offers_chunks_and_never_sends_them() {
    for third in Third::ALL {
        let mut simulation = create_standard_network(1);
        simulation.chunk_withholders.extend(third.select_validators(&simulation.config));
        for _ in 0..10 {
            assert_delivery(&mut simulation, PAYLOAD_BYTES, 900.0);
        }
    }
}

#[test]
fn subscriptions_replace_failed_parents_until_they_return() {
    let mut simulation = create_global_network(Config::new_uniform(300, 4));
    let failed = stop_third(&mut simulation, Third::Random);
    let repaired = assert_delivery(&mut simulation, PAYLOAD_BYTES, 600.0);
    assert!(repaired.control_message_count > 4 * simulation.get_running_count());
    for _ in 0..4 {
        assert_delivery(&mut simulation, PAYLOAD_BYTES, 600.0);
    }
    // These slots outlast a lease. Only renewals are sent.
    for _ in 0..24 {
        let report = assert_delivery(&mut simulation, PAYLOAD_BYTES, 150.0);
        assert_eq!(report.get_copies_per_node(), 1.0);
    }

    failed.into_iter().for_each(|node| simulation.start_node(node));
    let first = assert_delivery(&mut simulation, PAYLOAD_BYTES, 150.0);
    assert!(first.reported_duplicate_bytes > 0);
    let delivered_bytes = u64::from(PAYLOAD_BYTES) * first.completion_times.len() as u64;
    assert_eq!(first.reported_duplicate_bytes, first.sent_chunk_bytes - delivered_bytes);
    // A builder sees that its parent has returned only in a slot in which it does not publish.
    assert_delivery(&mut simulation, PAYLOAD_BYTES, 150.0);
    let settled = assert_delivery(&mut simulation, PAYLOAD_BYTES, 150.0);
    assert_eq!((settled.get_copies_per_node(), settled.control_message_count), (1.0, 0));
}

#[test]
fn repairs_lost_messages_with_any_chunk_count() {
    // The last case has more chunks in a stripe than one request can name.
    for (chunk_bytes, payload_bytes) in [(65_536, 100), (65_536, PAYLOAD_BYTES), (1024, 300_000)] {
        let mut config = Config::new_uniform(200, 4);
        config.gossip.chunk_bytes = chunk_bytes;
        let mut simulation = create_global_network(config);
        add_network_effect(&mut simulation, NetworkEffect::Loss { parts_per_billion: 50_000_000 });
        assert_delivery(&mut simulation, payload_bytes, 900.0);
    }
}

#[test]
fn delay_causes_no_duplicates_and_few_queries() {
    let mut simulation = create_standard_network(1);
    add_network_effect(&mut simulation, NetworkEffect::Delay(100 * MILLISECOND));
    for max_messages_per_node in [8, 1] {
        let report = assert_delivery(&mut simulation, PAYLOAD_BYTES, 700.0);
        assert!(report.get_copies_per_node() < 1.02);
        assert!(report.control_message_count < max_messages_per_node * simulation.get_running_count());
    }
}

#[test]
fn requests_for_a_withheld_payload_are_bounded_and_end() {
    let mut simulation = create_standard_network(1);
    let withheld = simulation.run_slot_with_release(PAYLOAD_BYTES, Release::OnlyTo(Vec::new()));
    assert!(withheld.completion_times.is_empty());
    assert!(withheld.control_message_count <= 17 * simulation.get_running_count());
    assert_eq!([simulation.run_empty_slot(), simulation.run_empty_slot()], [(); 2].map(|_| SlotReport::default()));
    assert!(simulation.nodes.iter().flatten().all(|node| node.get_buffered_item_count() == 0));
}

#[test]
fn spreads_a_payload_given_to_one_validator_or_released_late() {
    for mode in MODES {
        for release in [Release::OnlyTo(vec![NodeId(7)]), Release::After(600 * MILLISECOND)] {
            let mut simulation = create_global_network(create_config(mode, 200, 1));
            let report = simulation.run_slot_with_release(1_000_000, release);
            assert_eq!(report.completion_times.len(), 200, "{mode:?}");
        }
    }
}

#[test]
fn sampling_delivers_to_builders_only() {
    for mode in MODES {
        let availability = Availability::Sampling { sample_count: 8 };
        let mut simulation = create_global_network(Config { availability, ..create_config(mode, 50, 40) });
        // Builder 1 publishes.
        (60..73).for_each(|node| simulation.stop_node(NodeId(node)));
        let report = simulation.run_slot(PAYLOAD_BYTES);
        assert_eq!(report.completion_times.len(), 26, "{mode:?}");
        assert!(report.bulk_pairs.iter().all(|&(from, to)| from.0 >= 50 && to.0 >= 50));
    }
}

#[test]
fn meshes_replace_failed_peers() {
    for mode in [GossipMode::Whole, GossipMode::Announced] {
        let mut simulation = create_global_network(create_config(mode, 300, 4));
        let failed = stop_third(&mut simulation, Third::Random);
        let degraded = simulation.run_slot(500_000);
        for _ in 0..4 {
            simulation.run_slot(500_000);
        }
        let repaired = assert_delivery(&mut simulation, 500_000, 900.0);
        assert!(repaired.bulk_pairs.len() * 10 > degraded.bulk_pairs.len() * 12, "{mode:?}");
        failed.into_iter().for_each(|node| simulation.start_node(node));
        simulation.run_slot(500_000);
        assert_delivery(&mut simulation, 500_000, 900.0);
    }
}

#[test]
fn same_seed_gives_same_result() {
    for mode in MODES {
        let run_simulation = |seed| {
            let mut simulation = create_global_network(Config { seed, ..create_config(mode, 100, 4) });
            stop_third(&mut simulation, Third::Random);
            [(); 3].map(|_| simulation.run_slot(300_000))
        };
        assert!(run_simulation(1) == run_simulation(1) && run_simulation(1) != run_simulation(2), "{mode:?}");
    }
}
