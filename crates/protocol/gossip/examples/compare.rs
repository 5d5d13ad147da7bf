//! Measures the gossip designs, and `segmented` under faults: 2 MB to 1,000 validators and 40 builders on the `global`
//! profile. Times are simulated, from the start of the slot, and exclude CPU time.

#[path = "../tests/it/harness/mod.rs"]
mod harness;

use harness::{
    Release, Simulation, SlotReport,
    networks::{Third, add_network_effect, create_global_network, create_scaled_global_network},
};
use slotsim_gossip::Overlay;
use slotsim_link::NetworkEffect;
use slotsim_types::{Config, GossipMode, MILLISECOND, NodeId, TransportModel};
use std::time::Instant;

const PAYLOAD_BYTES: u32 = 2_000_000;

fn main() {
    println!("| Case | Completed | p50 (ms) | p99 (ms) | max (ms) | Copies | Control | Timers | Senders |");
    println!("|---|---|---|---|---|---|---|---|---|");
    let designs = [1, 2, 4, 8].map(|stripe_count| (GossipMode::Segmented, stripe_count));
    for (mode, stripe_count) in designs.into_iter().chain([(GossipMode::Announced, 1), (GossipMode::Whole, 1)]) {
        let mut config = create_config();
        (config.gossip.mode, config.gossip.stripe_count) = (mode, stripe_count);
        let name = if mode == GossipMode::Segmented { format!("{stripe_count} stripes") } else { format!("{mode:?}") };
        let mut simulation = create_global_network(config.clone());
        run_slots(&name, &mut simulation, &[1]);
        Third::Fastest.select_validators(&simulation.config).into_iter().for_each(|node| simulation.stop_node(node));
        run_slots(&format!("{name}, fastest third down"), &mut simulation, &[1, 10]);
    }

    let create_simulation = || create_global_network(create_config());
    for third in Third::ALL {
        let mut simulation = create_simulation();
        let failed = third.select_validators(&simulation.config);
        failed.iter().for_each(|&node| simulation.stop_node(node));
        run_slots(&format!("{third:?} third down"), &mut simulation, &[1, 2, 10]);
        failed.iter().for_each(|&node| simulation.start_node(node));
        run_slots(&format!("{third:?} third restarted"), &mut simulation, &[1, 2]);
        let mut simulation = create_simulation();
        simulation.chunk_withholders.extend(&failed);
        run_slots(&format!("{third:?} third offers but never sends"), &mut simulation, &[1, 2, 10]);
    }
    for (name, effect) in [
        ("1% loss", NetworkEffect::Loss { parts_per_billion: 10_000_000 }),
        ("10% loss", NetworkEffect::Loss { parts_per_billion: 100_000_000 }),
        ("30% loss", NetworkEffect::Loss { parts_per_billion: 300_000_000 }),
        ("30 ms added per hop", NetworkEffect::Delay(30 * MILLISECOND)),
        ("100 ms added per hop", NetworkEffect::Delay(100 * MILLISECOND)),
    ] {
        let mut simulation = create_simulation();
        add_network_effect(&mut simulation, effect);
        run_slots(name, &mut simulation, &[1, 5]);
    }
    for time_scale in [2.0, 1.0] {
        let mut simulation = create_scaled_global_network(create_config(), time_scale);
        run_slots(&format!("time_scale {time_scale}"), &mut simulation, &[1]);
        Third::Random.select_validators(&simulation.config).into_iter().for_each(|node| simulation.stop_node(node));
        run_slots(&format!("time_scale {time_scale}, random third down"), &mut simulation, &[1, 5]);
    }
    for (name, release) in [
        ("withheld", Release::OnlyTo(Vec::new())),
        ("given to 1 validator", Release::OnlyTo(vec![NodeId(7)])),
        ("given to 10 validators", Release::OnlyTo((0..10).map(NodeId).collect())),
        ("released 100 ms late", Release::After(100 * MILLISECOND)),
        ("released 700 ms late", Release::After(700 * MILLISECOND)),
    ] {
        let mut simulation = create_simulation();
        let report = simulation.run_slot_with_release(PAYLOAD_BYTES, release);
        print_row(name, &simulation, &report);
    }

    println!();
    for validator_count in [1000, 10_000] {
        let config = create_global_network(Config::new_uniform(validator_count, 40)).config;
        let started_at = Instant::now();
        std::hint::black_box(Overlay::new(&config));
        println!("Overlay::new for {validator_count} validators: {:.1?} of wall time", started_at.elapsed());
    }
}

fn create_config() -> Config {
    Config { transport: TransportModel::Tcp, ..Config::new_uniform(1000, 40) }
}

/// Runs slots up to the last of `printed_slots`, which count from 1.
fn run_slots(name: &str, simulation: &mut Simulation, printed_slots: &[u32]) {
    for slot in 1..=printed_slots.last().copied().unwrap_or(0) {
        let report = simulation.run_slot(PAYLOAD_BYTES);
        if printed_slots.contains(&slot) {
            print_row(&format!("{name}, slot {slot}"), simulation, &report);
        }
    }
}

/// Prints `report`. Control messages, timers and distinct senders of chunks are per running node.
fn print_row(name: &str, simulation: &Simulation, report: &SlotReport) {
    let [p50, p99, max] = [50, 99, 100].map(|percent| report.get_percentile_ms(percent));
    let running_count = simulation.get_running_count();
    let [control, timers, senders] = [report.control_message_count, report.timer_count, report.bulk_pairs.len()]
        .map(|count| count as f64 / running_count as f64);
    println!(
        "| {name} | {} | {p50:.0} | {p99:.0} | {max:.0} | {:.2} | {control:.1} | {timers:.1} | {senders:.1} |",
        report.completion_times.len(),
        report.get_copies_per_node(),
    );
}
