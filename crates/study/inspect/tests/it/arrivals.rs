//! The arrivals that `explain` lists.

use slotsim_inspect::{ArrivalRow, SlotQuery};
use slotsim_results::{ArrivalItem, RunDirectory};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{ENGINE_NAME, RunOptions};
use std::path::Path;

fn create_options() -> RunOptions<'static> {
    RunOptions { thread_count: Some(1), ..RunOptions::default() }
}

fn run_scenario(path: &Path, text: &str) -> RunDirectory {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let directory = RunDirectory::create(Some(path), "test", ENGINE_NAME, &scenario.to_toml()).unwrap();
    slotsim_virtual::run(&scenario, &directory, create_options()).unwrap();
    directory
}

fn list_arrivals(directory: &RunDirectory, slot: u64) -> Vec<ArrivalRow> {
    SlotQuery::new(directory.clone(), slot, None).unwrap().describe_messages(create_options()).unwrap().arrivals
}

#[test]
#[ignore = "needs much CPU time"]
fn percentiles_of_the_ranked_arrivals_equal_those_of_the_row() {
    let faults = "faults = [
        { kind = 'split-view', slots = '2' },
        { kind = 'withhold-payload', slots = '3', release_at = '90%' },
        { kind = 'crash', validators = '0-1', slots = '4-5' },
        { kind = 'pause', validators = '2', slots = '6-8' },
        { kind = 'clock-offset', validators = '3', slots = '7-9', amount = '-300ms' },
        { kind = 'partition', slots = '10', groups = [{ validators = '4-5' }] },
        { kind = 'equivocate', validators = 'proposer', slots = '12' },
    ]";
    for settings in
        ["", "protocol.availability = 'sampling'", "network.gossip = 'whole'\nprover.proof_wire_size = '100kB'"]
    {
        let path = tempfile::tempdir().unwrap();
        let text = format!(
            "slots = 13\nvalidators.count = 16\nbuilders.count = 3\npayload.max_size = '200kB'\n{settings}\n{faults}"
        );
        let (directory, mut missing_count) = (run_scenario(path.path(), &text), 0);
        for row in directory.read_rows().unwrap() {
            let arrivals = list_arrivals(&directory, row.slot);
            let percentiles = ArrivalItem::ALL.map(|item| {
                let ranked = arrivals.iter().filter(|arrival| arrival.is_ranked && arrival.item == item);
                let mut times = Vec::from_iter(ranked.map(|arrival| arrival.arrival_ms.unwrap_or(f64::INFINITY)));
                times.sort_by(f64::total_cmp);
                missing_count += times.iter().filter(|time| time.is_infinite()).count();
                [50, 99].map(|percent| {
                    Some(times[(times.len() * percent).div_ceil(100).checked_sub(1)?]).filter(|time| time.is_finite())
                })
            });
            let expected = [
                [row.block_p50_ms, row.block_p99_ms],
                [row.payload_p50_ms, row.payload_p99_ms],
                [row.proof_p50_ms, row.proof_p99_ms],
            ];
            assert_eq!(percentiles, expected, "slot {} with {settings:?}", row.slot);
        }
        assert!(missing_count > 0, "no arrival was missing with {settings:?}");
    }
}

/// Every hop takes 10 ms and nothing else takes time, so the time of an arrival follows from its hops.
#[test]
fn each_hop_adds_the_latency_of_a_trivial_network() {
    let text = "slots = 3\nvalidators.count = 50\nbuilders.count = 2\npayload.size = '1kB'\ntiming.clock_skew = '0ms'
        prover.cost = '100ms'\nvirtual.work_time_factor = 0.0
        [network]\ntime_scale = 1.0\ntransport = 'ideal'\npair_spread = '0%'\njitter = '0%'
        regions = [{ name = 'site', share = '100%' }]\nround_trip_times = [['20ms']]
        classes = [{ name = 'fibre', share = '100%', uplink = '1000Gbit/s', downlink = '1000Gbit/s', access_latency = '0ms' }]";
    let path = tempfile::tempdir().unwrap();
    let directory = run_scenario(path.path(), text);
    let (arrivals, proposer) = (list_arrivals(&directory, 2), directory.read_rows().unwrap()[1].proposer);
    assert_eq!(arrivals.len(), 3 * 52);
    for arrival in arrivals.iter().filter(|arrival| arrival.is_ranked && arrival.node.0 != proposer) {
        // The block reaches its builder after one hop.
        let release_ms = [0.0, 10.0, 110.0][arrival.item as usize];
        let expected_ms = release_ms + 10.0 * f64::from(arrival.hop_count.unwrap());
        assert!((0.0..=0.5).contains(&(arrival.arrival_ms.unwrap() - expected_ms)), "{arrival:?}");
        let sender = arrivals.iter().find(|other| other.item == arrival.item && Some(other.node) == arrival.sender);
        assert_eq!(sender.unwrap().hop_count.unwrap_or(0) + 1, arrival.hop_count.unwrap(), "{arrival:?}");
        assert_eq!((&arrival.region[..], &arrival.class[..]), ("site", "fibre"));
    }
}
