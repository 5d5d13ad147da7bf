//! The scenarios among which a search chooses.

use crate::Variable;
use anyhow::{Context, Result, bail, ensure};
use slotsim_core::voting::list_rule_names;
use slotsim_scenario::{FileCache, Overrides, Scenario, Settings};
use slotsim_sweep::{Dimension, KeyUsage};
use slotsim_types::{Digest, MILLISECOND};
use std::collections::BTreeSet;

pub struct Space {
    /// A TOML file or a built-in name.
    pub scenario_name: String,
    pub assignments: Vec<String>,
    pub dimensions: Vec<Dimension>,
    pub first_seed: u64,
    /// The length of the runs for which a result holds. It is the scenario's, because any metric can depend on it.
    pub slot_count: u64,
    /// The faults that `--slots` drops or shortens at any value.
    pub dropped_faults: BTreeSet<String>,
    /// What was read from each data file at any value.
    pub data_file_descriptions: BTreeSet<String>,
    /// A hash of the resolved scenario at each listed value, and at both ends of each range.
    pub scenario_digest: Digest,
    /// `--slots`
    requested_slot_count: Option<u64>,
    files: FileCache,
}

impl Space {
    pub fn new(scenario_name: String, overrides: Overrides, variables: Vec<Variable>) -> Result<Space> {
        let files = FileCache::default();
        let scenario = Scenario::load_with_cache(&scenario_name, &overrides, &list_rule_names(), &files)?;
        let settings = scenario.get_settings();
        let mut space = Space {
            scenario_name,
            assignments: overrides.assignments,
            dimensions: Vec::new(),
            first_seed: settings.seed,
            slot_count: settings.slots,
            dropped_faults: BTreeSet::new(),
            data_file_descriptions: BTreeSet::new(),
            scenario_digest: Digest::default(),
            requested_slot_count: overrides.slots,
            files,
        };
        let variants: Vec<_> =
            [Vec::new()].into_iter().chain(variables.iter().flat_map(Variable::list_given_assignments)).collect();
        for variable in variables.iter().cloned() {
            let is_range = matches!(variable, Variable::Range(_));
            let dimension = space.create_dimension(variable, settings, &variants)?;
            for key in dimension.list_assigned_keys() {
                ensure!(key != "seed" && key != "slots", "`{key}` cannot be varied, because the search chooses it");
            }
            if let Some(key) = space.dimensions.iter().find_map(|earlier| earlier.find_overriding_key(&dimension)) {
                bail!("`{key}` is varied twice");
            }
            let first = space.load_scenario(&dimension.values[0].assignments, 0)?;
            // Of a range, only the ends are validated.
            for value in dimension.values.iter().step_by(if is_range { dimension.values.len() - 1 } else { 1 }) {
                let varied = space.load_scenario(&value.assignments, 0)?;
                varied.get_settings().require_speedup(first.get_settings())?;
                space.scenario_digest =
                    Digest::compute("slotsim/search-space", &(space.scenario_digest, varied.to_toml()));
                space.dropped_faults.extend(varied.get_settings().dropped_faults.clone());
                space
                    .data_file_descriptions
                    .extend(varied.get_settings().data_files.iter().map(|file| file.description.clone()));
            }
            space.dimensions.push(dimension);
        }
        space.dimensions.iter().try_for_each(|dimension| space.check_key_usage(dimension, &variables))?;
        Ok(space)
    }

    /// Tries the given values of `dimension` with each one of the other `variables`, and with their first and their last ones.
    fn check_key_usage(&self, dimension: &Dimension, variables: &[Variable]) -> Result<()> {
        let (mut own_values, mut contexts) = (Vec::new(), vec![Vec::new(); 2]);
        for (variable, other) in variables.iter().zip(&self.dimensions) {
            let last_index = other.values.len() - 1;
            let indices =
                (0..=last_index).step_by(if matches!(variable, Variable::Range(_)) { last_index.max(1) } else { 1 });
            if std::ptr::eq(other, dimension) {
                own_values.extend(indices);
                continue;
            }
            contexts[0].extend_from_slice(&other.values[0].assignments);
            contexts[1].extend_from_slice(&other.values[last_index].assignments);
            contexts.extend(indices.map(|index| other.values[index].assignments.clone()));
        }
        let mut usage = KeyUsage::new(dimension);
        for (context_id, context) in contexts.iter().enumerate() {
            for &index in &own_values {
                // The search skips an invalid combination.
                if let Ok(scenario) =
                    self.load_scenario(&[context, &dimension.values[index].assignments[..]].concat(), 0)
                {
                    usage.add_scenario(index, context_id, &scenario);
                }
            }
            if usage.is_complete() {
                break;
            }
        }
        usage.check_keys()
    }

    /// A value of a range counts as valid if it is so after the assignments of any of `variants`.
    fn create_dimension(&self, variable: Variable, settings: &Settings, variants: &[Vec<String>]) -> Result<Dimension> {
        match variable {
            Variable::List(dimension) => Ok(dimension),
            Variable::Range(range) => {
                let (key, slot_ms) = (&range.key, settings.timing.slot.0 as f64 / MILLISECOND as f64);
                let is_valid = |label: &str| {
                    let assignment = [format!("{key}={label}")];
                    variants.iter().any(|variant| self.load_scenario(&[variant, &assignment[..]].concat(), 0).is_ok())
                };
                let labels = range
                    .list_labels(slot_ms, settings.get_speedup(), is_valid)
                    .with_context(|| format!("in the range of {key}"))?;
                format!("{key}={}", labels.join(",")).parse()
            }
        }
    }

    pub fn create_scenario(&self, point: &[usize], slot_count: u64, seed_offset: u64) -> Result<Scenario> {
        let values = self.dimensions.iter().zip(point).map(|(dimension, &index)| &dimension.values[index]);
        let assignments: Vec<_> = values.flat_map(|value| value.assignments.clone()).collect();
        Ok(self.load_scenario(&assignments, seed_offset)?.truncate_slots(slot_count, &list_rule_names())?)
    }

    /// Returns the scenario as `run` would load it.
    fn load_scenario(&self, assignments: &[String], seed_offset: u64) -> Result<Scenario> {
        let overrides = Overrides {
            assignments: [&self.assignments, assignments].concat(),
            slots: self.requested_slot_count,
            seed: Some(self.first_seed + seed_offset),
        };
        Ok(Scenario::load_with_cache(&self.scenario_name, &overrides, &list_rule_names(), &self.files)?)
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn create_space(name: &str, assignments: &[&str], slots: Option<u64>, variables: &[&str]) -> Result<Space> {
        let assignments = assignments.iter().map(|&text| text.into()).collect();
        let variables = variables.iter().map(|text| text.parse().unwrap()).collect();
        Space::new(name.into(), Overrides { assignments, slots, seed: None }, variables)
    }

    #[test]
    fn range_of_shares_omits_those_that_select_no_node() {
        let assignments = ["validators.count=20", "faults=[{kind='crash',validators='1'}]"];
        let space = create_space("quickstart", &assignments, None, &["faults.0.validators=0%..30%"]).unwrap();
        assert_eq!([0, 1, 2].map(|index| space.list_labels(&[index]).remove(0)), ["0%", "5%", "5.5%"]);
    }

    #[test]
    fn range_of_shares_keeps_those_that_select_a_node_at_another_varied_value() {
        let assignments = ["validators.count=4", "faults=[{kind='crash',validators='1'}]"];
        for counts in ["validators.count=4,20", "validators.count=4..20"] {
            let space = create_space("quickstart", &assignments, None, &["faults.0.validators=0%..30%:5%", counts]);
            assert_eq!(space.unwrap().dimensions[0].values.len(), 7);
        }
    }

    #[test]
    fn only_the_slots_option_shortens_the_runs() {
        let variants = "attack=none(),late(faults.1.kind=vanish,faults.1.slots=2000)";
        let space = create_space("standard", &["faults=[{kind='vanish',slots='3',every=500}]"], None, &[variants]);
        assert_eq!(space.unwrap().slot_count, 50_000);
        for assignment in [
            "seed=1",
            "faults=[]",
            "faults=[{kind='withhold-proof',probability='35%'}]",
            "faults=[{kind='vanish',slots='3'}]",
            "faults=[{kind='vanish',slots='1-400',every=1100}]",
            "faults=[{kind='crash',validators='all',slots='1000',every=1000}]",
            "faults=[{kind='crash',validators='0-1',slots='10',every=1000,disk='empty'}]",
            "faults=[{kind='crash',validators='0-1',duration='240s'}]",
            "faults=[{kind='clock-drift',validators='0-1',amount='25us'}]",
            "before=[{slot=1001,prover.cost='50ms'}]",
            "transactions.rate=100",
            "protocol.noop_target='1%'",
            "protocol.custody_retention_slots=2000",
        ] {
            for (slots, expected) in [(None, 50_000), (Some(3000), 3000)] {
                let space = create_space("standard", &[assignment], slots, &["protocol.relay_count=1,2"]).unwrap();
                assert_eq!(space.slot_count, expected, "{assignment}");
            }
        }
    }

    #[test]
    fn range_of_costs_in_mixed_units_follows_the_speedup() {
        let assignments = ["timing.slot=6s", "timing.speedup=1"];
        let space = create_space("quickstart", &assignments, None, &["prover.cost=500ms..5s/12s:4500ms"]).unwrap();
        assert_eq!([0, 1].map(|index| space.list_labels(&[index]).remove(0)), ["500ms", "5000ms"]);
    }

    #[test]
    fn short_run_drops_a_fault_beyond_the_slots_of_the_file() {
        let faults = "faults=[{kind='vanish',slots='300-320'}]";
        let space = create_space("quickstart", &[faults], Some(400), &["prover.cost=1ms,2ms"]).unwrap();
        for (slot_count, fault_count) in [(100, 0), (400, 1)] {
            let scenario = space.create_scenario(&[0], slot_count, 0).unwrap();
            assert_eq!((scenario.get_slot_count(), scenario.get_settings().faults.len()), (slot_count, fault_count));
        }
    }

    #[test]
    fn later_changes_of_the_files_have_no_effect() {
        let directory = tempfile::tempdir().unwrap();
        let [scenario_path, data_path] = ["study.toml", "rows.csv"].map(|name| directory.path().join(name));
        fs::write(&scenario_path, "slots = 20\nvalidators.count = 7\nworkload.file = 'rows.csv'").unwrap();
        fs::write(&data_path, "proving_ms,payload_bytes\n100,5000\n").unwrap();
        let space = create_space(scenario_path.to_str().unwrap(), &[], None, &["builders.count=2,3"]).unwrap();
        let expected = space.create_scenario(&[1], 20, 0).unwrap().to_toml();
        fs::write(&data_path, "proving_ms,payload_bytes\n900,5000\n").unwrap();
        assert_eq!(space.create_scenario(&[1], 20, 0).unwrap().to_toml(), expected);
        fs::remove_file(&scenario_path).unwrap();
        assert_eq!(space.create_scenario(&[1], 20, 0).unwrap().to_toml(), expected);
    }

    #[test]
    fn refuses_a_key_that_no_other_value_gives_an_effect() {
        let error = create_space("quickstart", &[], None, &["protocol.sample_count=1..5", "prover.cost=1ms..2ms"])
            .err()
            .unwrap();
        assert!(error.to_string().contains("it needs `protocol.availability` set to `sampling`"), "{error}");
        for rules in ["committee,view-merge", "view-merge,committee,frozen-only"] {
            let variables = ["protocol.committee_size=1..5", &format!("protocol.voting_rule={rules}")];
            assert!(create_space("quickstart", &[], None, &variables).is_ok());
        }
    }

    #[test]
    fn refuses_a_key_that_a_later_one_replaces() {
        let variables = ["prover.cost.lognormal.sigma=0.1,0.2", "prover.cost=1ms,2ms"];
        let error = create_space("standard", &[], None, &variables).err().unwrap();
        assert_eq!(error.to_string(), "`prover.cost` is varied twice");
    }
}
