//! Plans a scenario, and compares its boundaries with a virtual run that has the real backend.

use crate::caching_backend::CachingBackend;
use slotsim_backend::{KeySet, RealBackend};
use slotsim_planner::{
    Boundary, ChainPiece, ClusterDigest, Expansion, PlanInputs, PlanOptions, PlanStart, SkippedSlot, expand,
    export_cluster, plan,
};
use slotsim_regeneration::StateSource;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Blob, Digest, NodeId, Slot};
use slotsim_virtual::planning::{NextReport, PlanningEngine};
use std::{
    collections::BTreeMap,
    fs,
    ops::ControlFlow,
    sync::{Arc, atomic::AtomicBool},
};

const CASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cases");

/// The distance of the boundaries in [`list_cases`].
pub const CASE_INTERVAL_SLOTS: usize = 2;

#[derive(Clone, Default)]
pub struct Plan {
    pub boundaries: Vec<Boundary>,
    pub pieces: Vec<ChainPiece>,
    pub states: BTreeMap<Slot, Blob>,
    pub skipped: Vec<SkippedSlot>,
}

pub fn parse_scenario(text: &str, overrides: &Overrides) -> Scenario {
    let scenario = Scenario::parse("case", text, overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    slotsim_virtual::calibrate_bids(&scenario, &mut Default::default()).unwrap()
}

pub fn read_case(name: &str) -> Scenario {
    parse_scenario(&fs::read_to_string(format!("{CASE_DIRECTORY}/{name}")).unwrap(), &Overrides::default())
}

/// Returns the name and the scenario of each case.
pub fn list_cases() -> Vec<(String, Scenario)> {
    let names = fs::read_dir(CASE_DIRECTORY).unwrap().map(|entry| entry.unwrap().file_name().display().to_string());
    names.map(|name| (name.clone(), read_case(&name))).collect()
}

/// The chain id and the keys follow from `key_seed`, and not from the scenario.
pub fn create_inputs(scenario: &Scenario, key_seed: u64) -> PlanInputs<'_> {
    let config = Arc::new(scenario.create_config(Digest::compute("chain", &key_seed)));
    let keys = KeySet::derive(&config, key_seed);
    let backend = RealBackend::new(config.clone(), &keys.public_keys, (0..).map(NodeId).zip(keys.secret_keys));
    PlanInputs { scenario, config, backend: backend.unwrap().into() }
}

pub fn list_slots(scenario: &Scenario, first_slot: u64, interval: usize) -> Vec<Slot> {
    (first_slot..=scenario.get_final_slot().0).step_by(interval).map(Slot).collect()
}

impl Plan {
    /// Continues from the last boundary, if there is one, until there is a boundary for the last of `slots`.
    pub fn extend(&mut self, inputs: &PlanInputs, slots: &[Slot], thread_count: usize) {
        let earlier = self.clone();
        let start = earlier.boundaries.last().map(|boundary| PlanStart {
            boundary,
            pieces: &earlier.pieces,
            states: earlier.create_state_source(),
        });
        let options = PlanOptions { thread_count, is_machine_shared: false, interrupt: &AtomicBool::new(false), start };
        plan(inputs, options, slots.iter().copied(), |step| {
            let is_last = step.boundary.as_ref().is_some_and(|boundary| Some(&boundary.get_slot()) >= slots.last());
            self.boundaries.extend(step.boundary.as_ref().map(copy_through_bytes));
            self.pieces.push(copy_through_bytes(&step.chain));
            self.states.extend(step.states);
            self.skipped.extend(step.skipped);
            if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
        .unwrap();
    }

    pub fn create_state_source(&self) -> StateSource {
        let states = self.states.clone();
        Arc::new(move |slot| Ok(states.get(&slot).cloned()))
    }

    pub fn expand_boundary(&self, inputs: &PlanInputs, index: usize) -> Expansion {
        expand(inputs, &self.boundaries[index], &self.pieces, self.create_state_source()).unwrap()
    }

    pub fn compute_digest(&self, inputs: &PlanInputs, index: usize) -> ClusterDigest {
        let expansion = self.expand_boundary(inputs, index);
        expansion.state.compute_digest(&expansion.chain)
    }

    /// Describes each boundary that differs from the state of a virtual run with the backend of `inputs`.
    pub fn list_wrong_boundaries(&self, inputs: &PlanInputs) -> Vec<String> {
        let backend = Arc::new(CachingBackend::new(inputs.backend.clone()));
        let engine = PlanningEngine::new_with_backend(inputs.scenario, inputs.config.clone(), backend).unwrap();
        let (mut index, mut differences) = (0, Vec::new());
        let result = engine.run(None, (1, &|| false), self.boundaries.iter().map(Boundary::get_slot), |report| {
            if report.is_desired {
                let (state, chain) = export_cluster(&engine, &report.cluster).unwrap();
                differences
                    .extend(state.compute_digest(&chain).describe_difference(&self.compute_digest(inputs, index)));
                index += 1;
            }
            if index < self.boundaries.len() { NextReport::AtDesiredSlot } else { NextReport::Never }
        });
        result.unwrap();
        differences
    }
}

fn copy_through_bytes<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> T {
    borsh::from_slice(&borsh::to_vec(value).unwrap()).unwrap()
}
