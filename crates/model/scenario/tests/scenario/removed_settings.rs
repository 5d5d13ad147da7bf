//! Values that an existing run may have, and a new run may not.

use slotsim_scenario::{Overrides, Scenario};

const RULES: &[&str] = &["view-merge"];

fn load_scenario(assignment: &str) -> Result<Scenario, String> {
    let overrides = Overrides { assignments: vec![assignment.into()], ..Overrides::default() };
    Scenario::load("standard", &overrides, RULES).map_err(|error| error.to_string())
}

#[test]
fn removed_values_are_refused_only_for_a_new_run() {
    for (assignment, expected_message) in [
        ("protocol.observations = 'on-demand-volatile'", "set `on-demand`"),
        ("timing.relay_timeout = '1us'", "at least 0.1% of the slot"),
    ] {
        let message = load_scenario(assignment).unwrap_err();
        assert!(message.contains(expected_message), "{message}");
        Scenario::parse("scenario.toml", assignment, &Overrides::default(), RULES).unwrap();
    }
    load_scenario("timing.relay_timeout=0.1%").unwrap();
}
