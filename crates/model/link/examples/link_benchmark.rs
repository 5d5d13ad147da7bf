//! Measures the cost of one message through an uplink and a downlink, between random pairs.
//!
//! `cargo run --release -p slotsim-link --example link_benchmark`

use slotsim_link::{Downlink, NetworkConditions, Profile, Topology, TopologyOptions, Uplink};
use slotsim_types::{CongestionControl, NodeId, Priority, ProtocolTime, SECOND, TransportModel, derive_index};
use std::{hint::black_box, time::Instant};

const PAIR_COUNT: u64 = 100_000;
const ROUND_COUNT: u64 = 200;

fn main() {
    for node_count in [1_000, 10_000] {
        let profile = Profile::new_global();
        let options = TopologyOptions {
            seed: 1,
            time_scale: 10.0,
            tick: 1,
            pair_spread: 0.1,
            jitter: 0.1,
            max_queue_delay: SECOND,
            has_priority_queues: true,
            transport: TransportModel::Tcp,
            uplink_buffer: None,
            congestion_control: CongestionControl::Reno,
            packet_loss: 0.0,
        };
        let topology = Topology::new(&profile, &profile.assign_nodes(1, node_count, 0), options);
        let conditions = black_box(NetworkConditions::default());
        let mut links: Vec<_> = (0..node_count).map(NodeId).map(|id| (Uplink::new(id), Downlink::new(id))).collect();
        let draw_node = |stream, index| derive_index(1, stream, &[index], node_count as usize);
        let pairs: Vec<_> = (0..PAIR_COUNT).map(|index| (draw_node("from", index), draw_node("to", index))).collect();

        let (start, mut now) = (Instant::now(), 0);
        for &(from, to) in (0..ROUND_COUNT).flat_map(|_| &pairs) {
            now += 30_000;
            let (size, priority) = black_box((65_536, Priority::Bulk));
            let arrival = links[from].0.send_message(
                &topology,
                &conditions,
                ProtocolTime::from_nanos(now),
                NodeId(to as u32),
                size,
                priority,
            );
            black_box(arrival.ok().and_then(|arrival| links[to].1.receive_message(&topology, arrival, size, priority)));
        }
        let nanos_per_message = start.elapsed().as_nanos() as f64 / (PAIR_COUNT * ROUND_COUNT) as f64;
        println!("{node_count} nodes: {nanos_per_message:.1} ns per message");
    }
}
