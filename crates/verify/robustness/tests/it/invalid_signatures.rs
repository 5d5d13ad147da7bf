//! Aggregation at 1,000 validators when exactly a quorum signs validly.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

#[test]
fn invalid_signatures_of_the_fastest_third_delay_only_the_first_slot() {
    let text = r#"
        slots = 12
        payload.size = "50kB"
        faults = [
            { kind = "invalid-signature", validators = "fastest:33.3%", slots = "3-12" },
            { kind = "equivocate", validators = "fastest:33.3%", slots = "6" },
        ]"#;
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
    // The limits are in modelled time.
    for row in rows.iter().filter(|row| row.slot >= 3) {
        let limit_ms = if row.slot == 3 { 600.0 } else { 300.0 };
        assert!(row.vote_certificate_ms.is_some_and(|time_ms| time_ms < limit_ms), "{row:?}");
    }
}
