//! Scenarios for the engine's tests.

use slotsim_scenario::{Overrides, Scenario};

/// Returns a 40-slot scenario with `validator_count` validators, three builders and the tables in `extra_toml`.
pub fn create_scenario(seed: u64, validator_count: u32, extra_toml: &str) -> Scenario {
    let text = format!(
        "seed = {seed}\nslots = 40\n[validators]\ncount = {validator_count}\n[builders]\ncount = 3\n\
         [payload]\nmax_size = \"200kB\"\n{extra_toml}"
    );
    Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names()).unwrap()
}

/// Returns a `[[faults]]` table. `parameters` are TOML lines.
pub fn format_fault(kind: &str, slots: &str, parameters: &str) -> String {
    format!("[[faults]]\nkind = \"{kind}\"\nslots = \"{slots}\"\n{parameters}\n")
}
