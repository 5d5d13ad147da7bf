//! The scenarios that are compiled into the program.

use crate::ScenarioError;
use slotsim_values::error::describe_unknown_name;

/// A commented scenario file whose first line is a summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuiltinScenario {
    pub name: &'static str,
    pub text: &'static str,
}

macro_rules! include_scenarios {
    ($($name:literal),*) => {
        [$(BuiltinScenario { name: $name, text: include_str!(concat!("../scenarios/", $name, ".toml")) }),*]
    };
}

/// Every built-in scenario, in the order in which they are listed.
pub const BUILTIN_SCENARIOS: [BuiltinScenario; 10] = include_scenarios!(
    "quickstart",
    "standard",
    "max-payload",
    "prover-killer",
    "gossip-overload",
    "noop-run",
    "partition",
    "third-down",
    "real-time-prover",
    "epbs"
);

impl BuiltinScenario {
    pub fn get_summary(&self) -> &'static str {
        self.text.lines().next().unwrap_or_default().trim_start_matches("# ")
    }
}

/// Returns the built-in scenario called `name`.
pub fn find_builtin_scenario(name: &str) -> Result<BuiltinScenario, ScenarioError> {
    BUILTIN_SCENARIOS.into_iter().find(|builtin| builtin.name == name).ok_or_else(|| {
        let names = BUILTIN_SCENARIOS.map(|builtin| builtin.name);
        ScenarioError::UnknownScenario(describe_unknown_name("built-in scenario", name, &names))
    })
}
