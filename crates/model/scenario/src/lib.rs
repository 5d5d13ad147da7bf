//! Scenario files, built-in scenarios, and workload draws. It re-exports the fault schedule.
//!
//! [`Scenario::load`] reads and validates a scenario. An engine then takes from it:
//!
//! ```
//! # use slotsim_scenario::{Overrides, Scenario};
//! # let chain_id = slotsim_types::Config::new_uniform(4, 1).chain_id;
//! let scenario = Scenario::load("quickstart", &Overrides::default(), &["view-merge"])?;
//! let config = scenario.create_config(chain_id);
//! let topology = scenario.get_topology();
//! let faults = scenario.create_shared_fault_schedule();
//! let workload = scenario.create_workload(&faults);
//! # assert_eq!(topology.get_node_count(), config.get_node_count());
//! # Ok::<(), slotsim_scenario::ScenarioError>(())
//! ```
//!
//! `docs/reference/scenarios.md` describes the file format.

#![forbid(unsafe_code)]

mod beliefs;
mod builder_groups;
mod builtin;
mod calibration;
mod coding;
mod data_files;
mod economics;
mod file_cache;
mod fork;
mod key_usage;
mod latency_matrix;
mod load;
mod network;
mod overlap;
mod periods;
mod pilot_plan;
mod proof_systems;
mod protocol;
mod rule_parameters;
mod scenario;
pub mod settings;
mod stakes;
mod workload;

pub use builtin::{BUILTIN_SCENARIOS, BuiltinScenario, find_builtin_scenario};
pub use calibration::{PilotOutcome, PilotResult, PilotSequence};
pub use data_files::{DATA_FILES, LATENCY_FILE, STAKE_FILE, WORKLOAD_FILE};
pub use economics::draw_base_value;
pub use file_cache::FileCache;
pub use load::Overrides;
pub use overlap::{Overlap, compute_overlap};
pub use scenario::{Scenario, TraceFilter};
pub use settings::{DataFile, Settings, generate_json_schema};
pub use slotsim_faults::{
    BuilderFaults, DiskMode, FaultKind, InjectedCost, VanishPoint, Withholding, kinds, schedule::*,
};
pub use slotsim_values::distribution::{Distribution, MixtureComponent, RandomDistribution};
pub use slotsim_values::error::ScenarioError;
pub use slotsim_values::selection::{
    IndexRanges, LabelKind, NodeGroup, NodeOrder, NodeSelection, NodeSet, Recipients, SelectionSize,
};
pub use slotsim_values::units;
pub use workload::{ScenarioWorkload, remove_workload_tables};
