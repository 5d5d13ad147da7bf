//! The scenarios among which a search chooses.

use crate::Variable;
use anyhow::{Context, Result, bail, ensure};
use slotsim_core::voting::list_rule_names;
use slotsim_scenario::{
    FaultKind, FaultSettings, FileCache, NodeAction, Overrides, Scenario, Settings, settings::RowOrder, units::Share,
};
use slotsim_sweep::Dimension;
use slotsim_types::MILLISECOND;
use std::collections::BTreeSet;

/// By default, a longer scenario is cut to the first whole period of its faults from this length on.
const MIN_CUT_SLOT_COUNT: u64 = 1000;
/// With this many periods in a scenario, an incomplete last one changes the share of a fault by at most 1%.
const MIN_PERIOD_COUNT: u64 = 100;

pub struct Space {
    /// A TOML file or a built-in name.
    pub scenario_name: String,
    pub assignments: Vec<String>,
    pub dimensions: Vec<Dimension>,
    pub first_seed: u64,
    /// The length of the runs for which a result holds.
    pub slot_count: u64,
    /// The faults that `--slots` drops or shortens at any value.
    pub dropped_faults: BTreeSet<String>,
    /// What was read from each data file at any value.
    pub data_file_descriptions: BTreeSet<String>,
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
            slot_count: overrides.slots.unwrap_or_else(|| choose_slot_count(settings)),
            dropped_faults: BTreeSet::new(),
            data_file_descriptions: BTreeSet::new(),
            requested_slot_count: overrides.slots,
            files,
        };
        let variants: Vec<_> =
            [Vec::new()].into_iter().chain(variables.iter().flat_map(Variable::list_given_assignments)).collect();
        for variable in variables {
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
                space.dropped_faults.extend(varied.get_settings().dropped_faults.clone());
                space
                    .data_file_descriptions
                    .extend(varied.get_settings().data_files.iter().map(|file| file.description.clone()));
                if get_cut_inputs(varied.get_settings()) != get_cut_inputs(settings) {
                    space.slot_count = settings.slots;
                }
            }
            space.dimensions.push(dimension);
        }
        Ok(space)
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

    /// Returns the scenario as `run` would load it, before any cut.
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

/// Returns the settings on which [`choose_slot_count`] depends.
fn get_cut_inputs(settings: &Settings) -> impl PartialEq {
    let scheduled_faults = settings.faults.iter().filter(|fault| fault.slots.is_some());
    let schedules: Vec<_> = scheduled_faults.map(|fault| (&fault.slots, fault.every, fault.until)).collect();
    (schedules, settings.faults.iter().any(has_initial_occurrence), needs_every_slot(settings))
}

/// Returns whether the first slots differ from the later ones by something other than the last period's faults: by their
/// rows, their overrides, a fork, a backlog or a penalty that accumulates, payloads that expire, or a repair that grows with
/// the history.
fn needs_every_slot(settings: &Settings) -> bool {
    (settings.workload.table.is_some() && settings.workload.order == RowOrder::Sequence)
        || !settings.payload.overrides.is_empty()
        || !settings.prover.overrides.is_empty()
        || !settings.before.is_empty()
        || settings.transactions.is_some()
        || settings.protocol.noop_target.is_some()
        || settings.protocol.custody_retention_slots.is_some_and(|slot_count| slot_count < settings.slots)
        || settings
            .faults
            .iter()
            .filter_map(FaultSettings::find_disk_mode)
            .any(|mode| NodeAction::Restart(mode).is_disk_damage())
}

/// Returns whether `fault` has no `slots`, is drawn in most slots, and changes during an occurrence: it ends after a
/// `duration`, or its clock error grows. Consecutive slots are one occurrence, so it recurs rarely or never, and a shorter
/// run has only its start.
fn has_initial_occurrence(fault: &FaultSettings) -> bool {
    let varies_over_time = fault.duration.is_some() || fault.kind == FaultKind::ClockDrift;
    fault.slots.is_none() && varies_over_time && fault.probability.unwrap_or(Share::ONE).0 > Share::ONE.0 / 2
}

/// Returns a run length in which every fault and every workload row has the same share of the slots as in the whole scenario.
fn choose_slot_count(settings: &Settings) -> u64 {
    if needs_every_slot(settings) {
        return settings.slots;
    }
    let is_representative = |slot_count: &u64| {
        settings.faults.iter().all(|fault| match (&fault.slots, fault.every, fault.until) {
            (None, ..) => !has_initial_occurrence(fault),
            (Some(slots), Some(period), None) => {
                slot_count.is_multiple_of(period)
                    && slots.get_last() <= period
                    && (settings.slots.is_multiple_of(period) || settings.slots / period >= MIN_PERIOD_COUNT)
            }
            _ => false,
        })
    };
    (MIN_CUT_SLOT_COUNT..settings.slots).find(is_representative).unwrap_or(settings.slots)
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
    fn varied_schedule_prevents_the_cut() {
        for (variable, expected) in [
            ("faults.0.every=500..5000", 50_000),
            ("faults.0.slots=3,4", 50_000),
            ("attack=none(),late(faults.1.kind=vanish,faults.1.slots=2000)", 50_000),
            ("faults.0.probability=10%..90%", 1000),
        ] {
            let space = create_space("standard", &["faults=[{kind='vanish',slots='3',every=500}]"], None, &[variable]);
            assert_eq!(space.unwrap().slot_count, expected, "{variable}");
        }
    }

    #[test]
    fn fault_with_a_duration_is_cut_only_if_it_recurs() {
        for (keys, variable, expected) in [
            ("", "builders.count=2,3", 1000),
            (",duration='240s'", "builders.count=2,3", 50_000),
            (",duration='240s',probability='99.9%'", "builders.count=2,3", 50_000),
            (",duration='1s',probability='10%'", "faults.0.duration=1s,2s", 1000),
            (",duration='1s',probability='10%'", "faults.0.probability=10%..100%", 50_000),
            ("", "faults.0.duration=1s..240s", 50_000),
        ] {
            let faults = format!("faults=[{{kind='crash',validators='0-1'{keys}}}]");
            let space = create_space("standard", &[&faults], None, &[variable]);
            assert_eq!(space.unwrap().slot_count, expected, "{keys} {variable}");
        }
    }

    #[test]
    fn clock_drift_is_cut_only_if_it_restarts() {
        for (keys, variable, expected) in [
            ("'clock-drift'", "faults.0.amount=25us,200us", 50_000),
            ("'clock-drift',probability='10%'", "faults.0.amount=25us,200us", 1000),
            ("'clock-drift',slots='1-10',every=100", "faults.0.amount=25us,200us", 1000),
            ("'clock-offset'", "faults.0.amount=25us,200us", 1000),
            ("'clock-offset'", "faults.0.kind=clock-offset,clock-drift", 50_000),
        ] {
            let faults = format!("faults=[{{kind={keys},validators='0-1',amount='25us'}}]");
            let space = create_space("standard", &[&faults], None, &[variable]);
            assert_eq!(space.unwrap().slot_count, expected, "{keys} {variable}");
        }
    }

    #[test]
    fn disk_damage_and_retention_prevent_the_cut() {
        for (disk, variable, expected) in [
            ("keep", "builders.count=2,3", 1000),
            ("drop-unsynced", "builders.count=2,3", 1000),
            ("empty", "builders.count=2,3", 50_000),
            ("corrupt", "builders.count=2,3", 50_000),
            ("keep", "faults.0.disk=keep,stale", 50_000),
            ("keep", "protocol.custody_retention_slots=2000,3000", 50_000),
        ] {
            let faults = format!("faults=[{{kind='crash',validators='0-1',slots='10',every=1000,disk='{disk}'}}]");
            let space = create_space("standard", &[&faults], None, &[variable]);
            assert_eq!(space.unwrap().slot_count, expected, "{disk} {variable}");
        }
    }

    #[test]
    fn incomplete_last_period_prevents_the_cut_unless_it_is_negligible() {
        for (slot_count, expected) in [(1400, 1400), (2000, 1000), (99_400, 99_400), (100_400, 1000)] {
            let assignments = [&format!("slots={slot_count}"), "faults=[{kind='vanish',slots='1-400',every=1000}]"];
            assert_eq!(create_space("standard", &assignments, None, &[]).unwrap().slot_count, expected);
        }
    }

    #[test]
    fn settings_that_depend_on_the_run_length_prevent_the_cut() {
        for (assignment, variable) in [
            ("before=[{slot=1001,prover.cost='50ms'}]", "protocol.sample_count=4,8"),
            ("transactions.rate=100", "builders.count=2,3"),
            ("protocol.noop_target='1%'", "builders.count=2,3"),
            ("seed=1", "protocol.noop_target=1%,2%"),
        ] {
            let space = create_space("standard", &["faults=[]", assignment], None, &[variable]);
            assert_eq!(space.unwrap().slot_count, 50_000, "{assignment} {variable}");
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
    fn refuses_a_key_that_a_later_one_replaces() {
        let variables = ["prover.cost.lognormal.sigma=0.1,0.2", "prover.cost=1ms,2ms"];
        let error = create_space("standard", &[], None, &variables).err().unwrap();
        assert_eq!(error.to_string(), "`prover.cost` is varied twice");
    }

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
