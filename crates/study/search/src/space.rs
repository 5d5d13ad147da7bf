//! The scenarios among which a search chooses.

use crate::Variable;
use anyhow::{Context, Result, ensure};
use slotsim_core::voting::list_rule_names;
use slotsim_scenario::{Overrides, Scenario, Settings, settings::RowOrder};
use slotsim_sweep::Dimension;
use slotsim_types::MILLISECOND;
use std::collections::BTreeSet;

/// By default, a longer scenario is cut to the first whole period of its faults from this length on.
const MIN_CUT_SLOT_COUNT: u64 = 1000;

pub struct Space {
    /// A TOML file or a built-in name.
    pub scenario_name: String,
    pub assignments: Vec<String>,
    pub dimensions: Vec<Dimension>,
    pub first_seed: u64,
    /// The length of the runs for which a result holds.
    pub slot_count: u64,
}

impl Space {
    pub fn new(scenario_name: String, overrides: Overrides, variables: Vec<Variable>) -> Result<Space> {
        let scenario = Scenario::load(&scenario_name, &overrides, &list_rule_names())?;
        let settings = scenario.get_settings();
        let mut space = Space {
            scenario_name,
            assignments: overrides.assignments,
            dimensions: Vec::new(),
            first_seed: settings.seed,
            slot_count: overrides.slots.unwrap_or_else(|| choose_slot_count(settings)),
        };
        let mut assigned_keys = BTreeSet::new();
        for variable in variables {
            let is_range = matches!(variable, Variable::Range(_));
            let dimension = space.create_dimension(variable, settings)?;
            for key in dimension.list_assigned_keys() {
                ensure!(key != "seed" && key != "slots", "`{key}` cannot be varied, because the search chooses it");
                ensure!(assigned_keys.insert(key.to_owned()), "`{key}` is varied twice");
            }
            // Of a range, only the ends are validated.
            for value in dimension.values.iter().step_by(if is_range { dimension.values.len() - 1 } else { 1 }) {
                space.load_scenario(&value.assignments, space.slot_count, 0)?;
            }
            space.dimensions.push(dimension);
        }
        Ok(space)
    }

    fn create_dimension(&self, variable: Variable, settings: &Settings) -> Result<Dimension> {
        match variable {
            Variable::List(dimension) => Ok(dimension),
            Variable::Range(range) => {
                let (key, slot_ms) = (&range.key, settings.timing.slot.0 as f64 / MILLISECOND as f64);
                let is_valid =
                    |label: &str| self.load_scenario(&[format!("{key}={label}")], self.slot_count, 0).is_ok();
                let labels = range.list_labels(slot_ms, is_valid).with_context(|| format!("in the range of {key}"))?;
                format!("{key}={}", labels.join(",")).parse()
            }
        }
    }

    pub fn create_scenario(&self, point: &[usize], slot_count: u64, seed_offset: u64) -> Result<Scenario> {
        let values = self.dimensions.iter().zip(point).map(|(dimension, &index)| &dimension.values[index]);
        let assignments: Vec<_> = values.flat_map(|value| value.assignments.clone()).collect();
        self.load_scenario(&assignments, slot_count, seed_offset)
    }

    fn load_scenario(&self, assignments: &[String], slot_count: u64, seed_offset: u64) -> Result<Scenario> {
        let overrides = Overrides {
            assignments: [&self.assignments, assignments].concat(),
            slots: Some(slot_count),
            seed: Some(self.first_seed + seed_offset),
        };
        Ok(Scenario::load(&self.scenario_name, &overrides, &list_rule_names())?)
    }

    pub fn list_labels(&self, point: &[usize]) -> Vec<String> {
        self.dimensions.iter().zip(point).map(|(dimension, &index)| dimension.values[index].label.clone()).collect()
    }

    /// Returns text such as `a=1, b=2`.
    pub fn describe_point(&self, point: &[usize]) -> String {
        let pairs = self.dimensions.iter().zip(self.list_labels(point));
        pairs.map(|(dimension, label)| format!("{}={label}", dimension.key)).collect::<Vec<_>>().join(", ")
    }
}

/// Returns a run length in which every fault and every workload row has the same share of the slots as in the whole scenario.
fn choose_slot_count(settings: &Settings) -> u64 {
    let has_sequence = settings.workload.table.is_some() && settings.workload.order == RowOrder::Sequence;
    if has_sequence || !settings.payload.overrides.is_empty() || !settings.prover.overrides.is_empty() {
        return settings.slots;
    }
    let is_representative = |slot_count: &u64| {
        settings.faults.iter().all(|fault| match (&fault.slots, fault.every, fault.until) {
            (None, ..) => true,
            (Some(slots), Some(period), None) => slot_count.is_multiple_of(period) && slots.get_last() <= period,
            _ => false,
        })
    };
    (MIN_CUT_SLOT_COUNT..settings.slots).find(is_representative).unwrap_or(settings.slots)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_run_length_covers_a_workload_in_sequence() {
        for (order, expected) in [("sequence", 50_000), ("random", 1000)] {
            let table = r#"workload.table={source="a.csv",csv="proving_ms,payload_bytes\n1000,5000\n"}"#;
            let assignments = vec![table.into(), format!("workload.order={order}"), "faults=[]".into()];
            let space = Space::new("standard".into(), Overrides { assignments, ..Default::default() }, Vec::new());
            assert_eq!(space.unwrap().slot_count, expected);
        }
    }

    #[test]
    fn default_run_length_keeps_the_share_of_every_fault() {
        for (faults, expected) in [
            ("", 1000),
            ("{kind='vanish',probability='1%'}", 1000),
            ("{kind='vanish',slots='3',every=300},{kind='omit-proof',slots='1',every=500}", 1500),
            ("{kind='vanish',slots='3'}", 50_000),
            ("{kind='vanish',slots='3',every=4,until=100}", 50_000),
        ] {
            let overrides = Overrides { assignments: vec![format!("faults=[{faults}]")], ..Default::default() };
            assert_eq!(Space::new("standard".into(), overrides, Vec::new()).unwrap().slot_count, expected, "{faults}");
        }
    }
}
