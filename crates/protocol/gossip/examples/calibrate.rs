//! Compares the gossip modes with outside measurements. `docs/concepts/calibration.md` has the results.
//!
//! Exits with status 1 if a figure of `whole` differs from real gossipsub by more than 20%.

#[path = "../tests/it/harness/mod.rs"]
mod harness;

use harness::published::{Network, PUBLISHED_RUNS, PublishedRun, TOLERANCE};
use slotsim_types::{GossipMode, GossipsubLibrary};
use std::process::ExitCode;

const SEED_COUNT: u64 = 10;

/// The payloads of the EIP-8411 study compress by this factor before they are sent.
const COMPRESSION_RATIO: f64 = 1.4;

/// The study's payload size in KiB, and its median completion time in seconds for whole and segmented messages.
const EIP_8411_RESULTS: [(u32, f64, f64); 3] = [(512, 1.72, 0.56), (1024, 4.85, 0.74), (2048, 15.0, 1.11)];

fn main() -> ExitCode {
    println!("`whole` against gossipsub under Shadow ({SEED_COUNT} seeds)\n");
    println!(
        "| Network | Bytes | Connections | Figure | Published | slotsim | Difference | Variant | Its difference |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    let mut is_within_tolerance = true;
    for run in PUBLISHED_RUNS {
        let report = run.simulate(SEED_COUNT, |_| {});
        let (variant, variant_report) = match run.network {
            Network::GoLibp2p => {
                ("rust-libp2p", run.simulate(SEED_COUNT, |config| config.gossip.library = GossipsubLibrary::Rust))
            }
            _ => (
                "opposite flood_publish",
                run.simulate(SEED_COUNT, |config| config.gossip.has_flood_publishing ^= true),
            ),
        };
        for &(metric, published) in run.figures {
            let [value, variant_value] = [&report, &variant_report].map(|report| metric.compute_value(report));
            is_within_tolerance &= (value / published - 1.0).abs() <= TOLERANCE;
            let [percent, variant_percent] = [value, variant_value].map(|value| (value / published - 1.0) * 100.0);
            let (network, size, state) = (run.network, run.payload_bytes, if run.is_cold { "cold" } else { "warm" });
            print!("| {network:?} | {size} | {state} | {metric:?} | {published} | {value:.1} | {percent:+.0}% ");
            println!("| {variant} | {variant_percent:+.0}% |");
        }
    }

    println!("\nMedian completion in seconds beside the EIP-8411 study\n");
    println!("| KiB | Mode | Study | Warm | Cold | Copies, warm |\n|---|---|---|---|---|---|");
    for (kibibytes, whole_seconds, segmented_seconds) in EIP_8411_RESULTS {
        let payload_bytes = (f64::from(kibibytes * 1024) / COMPRESSION_RATIO) as u32;
        for (mode, published) in [
            (GossipMode::Whole, whole_seconds),
            (GossipMode::Announced, segmented_seconds),
            (GossipMode::Segmented, segmented_seconds),
        ] {
            let reports = [PublishedRun::new_warm, PublishedRun::new_cold]
                .map(|create_run| create_run(Network::Eip8411(mode), payload_bytes, &[]).simulate(SEED_COUNT, |_| {}));
            let [warm, cold] = reports.each_ref().map(|report| report.get_percentile_ms(50) / 1000.0);
            let copies = reports[0].get_copies_per_node();
            println!("| {kibibytes} | {mode:?} | {published:.2} | {warm:.2} | {cold:.2} | {copies:.2} |");
        }
    }
    if is_within_tolerance { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
