//! Attacks reach their targets on the modelled network, and the summary reports those that do not.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

/// Runs 6 slots of 200 validators and 3 builders, of which builder 0 always bids highest.
fn run_faults(proof_size: &str, faults: &str) -> RunOutcome {
    let text = format!(
        "slots = 6\nextra_slots = 3\nvalidators.count = 200\nbuilders = {{ count = 3, win_shares = [1.0] }}\n\
         payload.size = '50kB'\nprover.proof_wire_size = '{proof_size}'\nfaults = [{faults}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let outcome =
        run_in_memory(&scenario.unwrap(), RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap();
    assert_eq!(outcome.summary.get_exit_status(), 0, "{}", outcome.summary);
    outcome
}

#[test]
fn split_view_reaches_the_requested_share_at_every_size_that_the_uplink_allows() {
    for proof_size in ["256B", "1448B", "1449B", "8KiB", "9kB", "300kB", "2MB"] {
        let outcome = run_faults(
            proof_size,
            "{ kind = 'split-view', slots = '2', recipients = 1 }, { kind = 'split-view', slots = '4' },
             { kind = 'split-view', slots = '6', recipients = '90%' }",
        );
        assert_eq!([1, 3, 5].map(|index| outcome.rows[index].timely_count), [1, 100, 180], "{proof_size}");
    }
}
