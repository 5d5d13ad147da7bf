//! The preflight's disk estimate for the options of a run.

use std::time::Duration;

use slotsim_control::setup::parse_scenario;
use slotsim_live::{ClockMode, Deployment, PreparedRun};

/// An interval of an hour outlasts the run, so the stores keep the archives of all 20 faults (30 MB) instead of the last
/// four (11 MB). See journal/bugs/preflight/tinputs-repeated-disk-faults-exceed-preflight.md.
#[test]
fn disk_estimate_counts_the_emptied_archives_of_a_long_checkpoint_interval() {
    let directory = tempfile::tempdir().unwrap();
    let [default_bytes, long_interval_bytes] = [None, Some(Duration::from_secs(3600))].map(|checkpoint_interval| {
        let scenario = parse_scenario(
            "slots = 200\nvalidators.count = 7\nbuilders.count = 1\npayload.size = '20kB'\nprover.cost = '1ms'
            faults = [{ kind = 'crash', validators = '5-6', slots = 9, every = 10, disk = 'empty' }]",
        );
        let deployment = Deployment { clock: ClockMode::Paced, checkpoint_interval, ..Deployment::default() };
        PreparedRun::new(scenario.unwrap(), deployment, &directory.path().join("run")).unwrap().get_disk_bytes()
    });
    assert!(
        long_interval_bytes >= default_bytes + 15_000_000,
        "the estimate ignores the checkpoint interval: {long_interval_bytes} bytes, and {default_bytes} by default"
    );
}
