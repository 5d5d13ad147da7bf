//! The strategy `simple` and unpaced gossip, which make the baselines available without our additions.

use crate::common::{create_faulty_scenario, create_scenario, format_fault};
use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

fn run_scenario(scenario: &Scenario) -> RunOutcome {
    run_in_memory(scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap()
}

fn count_rows(outcome: &RunOutcome, expected: RowOutcome) -> usize {
    outcome.rows.iter().filter(|row| row.outcome == expected).count()
}

#[test]
fn simple_strategy_loses_no_slot_to_faulty_builders_under_view_merge() {
    let faults = [
        format_fault("withhold-payload", "5", ""),
        format_fault("withhold-proof", "10", ""),
        format_fault("omit-proof", "15-20", "builders = \"0\""),
        format_fault("split-view", "25", "recipients = \"random:80%\""),
    ];
    let outcome =
        run_scenario(&create_scenario(1, 31, &format!("[protocol]\nstrategy = 'simple'\n{}", faults.concat())));
    let unproven = outcome.rows.iter().filter(|row| row.outcome != RowOutcome::Proven);
    let unproven = Vec::from_iter(unproven.map(|row| (row.slot, row.outcome)));
    assert_eq!(unproven, [(5, RowOutcome::Noop), (10, RowOutcome::Noop)]);
}

#[test]
fn naming_the_default_strategy_changes_no_row() {
    let [implicit, explicit] = ["", "[protocol]\nstrategy = 'adaptive'"]
        .map(|table| run_scenario(&create_faulty_scenario(1, table)).summary.model_digest);
    assert_eq!(implicit, explicit);
}

/// The withholder bids `proven` in every slot, which no validator can prevote without its shard (V3).
#[test]
fn only_the_fallback_keeps_a_withholder_from_halting_the_published_rule() {
    let [adaptive, simple] = ["adaptive", "simple"].map(|strategy| {
        let text = format!(
            "slots = 20\nvalidators.count = 10\nbuilders = {{ count = 3, win_shares = ['100%'] }}\n\
             protocol = {{ voting_rule = 'view-merge-unsigned', strategy = '{strategy}' }}\n{}",
            format_fault("withhold-payload", "5", "")
        );
        run_scenario(&Scenario::parse("test", &text, &Overrides::default(), &["view-merge-unsigned"]).unwrap())
    });
    assert_eq!([adaptive, simple].map(|outcome| count_rows(&outcome, RowOutcome::Proven)), [19, 4]);
}

#[test]
fn late_payload_costs_the_next_slot_only_without_pacing() {
    let [paced, unpaced] = [true, false].map(|is_paced| {
        let text = format!(
            "seed = 56\nslots = 36\nvalidators.count = 10\nbuilders.count = 10\npayload.size = '2MB'\n\
             network = {{ gossip = 'whole', mesh.pace_forwards = {is_paced} }}\n{}{}",
            format_fault("delay", "1-30", "amount = '21ms'"),
            format_fault("withhold-payload", "5", "every = 2\nuntil = 29\nrelease_at = '1112ms'")
        );
        let outcome = run_scenario(&Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap());
        count_rows(&outcome, RowOutcome::Empty)
    });
    assert!(paced == 0 && unpaced > 0, "{paced} empty slots with pacing, and {unpaced} without");
}
