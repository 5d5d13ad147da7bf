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

/// Returns a scenario with 31 validators and every kind of node fault.
#[allow(dead_code, reason = "only some test programs use it")]
pub fn create_faulty_scenario(seed: u64, extra_toml: &str) -> Scenario {
    let faults = [
        format_fault("prover-killer", "1-40", "probability = 0.2"),
        format_fault("split-view", "7", ""),
        format_fault("crash", "3-6", "validators = \"0-2\"\noffset = \"40ms\""),
        format_fault("crash", "8-9", "validators = \"3\"\nbuilders = \"0\"\ndisk = \"empty\""),
        format_fault("crash", "14-15", "validators = \"4-5\"\ndisk = \"corrupt\""),
        format_fault("crash", "20", "validators = \"6\"\ndisk = \"stale\""),
        format_fault("pause", "10-12", "validators = \"7-8\"\nbuilders = \"1\"\noffset = \"100ms\""),
        format_fault("clock-offset", "16-18", "validators = \"9\"\namount = \"-400ms\""),
        format_fault("disk-full", "22-23", "validators = \"10\""),
        format_fault("slow-disk", "24-26", "validators = \"11-14\"\namount = \"50ms\""),
        format_fault("loss", "27-29", "amount = \"5%\""),
        format_fault("partition", "31-33", "groups = [{ validators = \"0-14\" }]"),
    ];
    create_scenario(seed, 31, &format!("{extra_toml}\n{}", faults.concat()))
}
