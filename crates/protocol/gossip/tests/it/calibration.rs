//! `whole` against published runs of real gossipsub.

use crate::harness::published::{Network, PUBLISHED_RUNS, TOLERANCE};
use slotsim_types::TransportModel;

#[track_caller]
fn assert_within_tolerance(network: Network, cold_transport: TransportModel, seed_count: u64) {
    for run in PUBLISHED_RUNS.iter().filter(|run| run.network == network) {
        let transport = if run.is_cold { cold_transport } else { TransportModel::TcpWarm };
        let report = run.simulate(seed_count, |config| config.transport = transport);
        for &(metric, expected) in run.figures {
            let (value, size) = (metric.compute_value(&report), run.payload_bytes);
            assert!(
                (value / expected - 1.0).abs() <= TOLERANCE,
                "{size} bytes: {metric:?} is {value}, expected {expected}"
            );
        }
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn matches_rust_libp2p_on_cold_and_warm_connections() {
    assert_within_tolerance(Network::RustLibp2p, TransportModel::Tcp, 3);
}

#[test]
fn matches_waku_with_a_slow_publisher() {
    assert_within_tolerance(Network::Waku, TransportModel::TcpWarm, 3);
}

#[test]
#[ignore = "needs much CPU time"]
fn matches_the_duplicates_of_go_libp2p_on_mixed_links() {
    assert_within_tolerance(Network::GoLibp2p, TransportModel::TcpWarm, 3);
}
