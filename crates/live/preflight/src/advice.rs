//! Finds the command-line options with which a run that is too large fits on a host.

use std::ops::Range;

use slotsim_core::voting::list_rule_names;
use slotsim_scenario::{Overrides, Scenario};

use super::usage::HostWorkload;
use super::{Limit, Requirement};

/// An option leaves the rest of a resource unused, so that it still fits when a little less is free.
const USABLE_SHARE: f64 = 0.95;

#[derive(Clone, Copy)]
enum Parameter {
    Slots,
    Setting(&'static str),
}

impl Parameter {
    fn format_option(self, value: u64) -> String {
        match self {
            Parameter::Slots => format!("--slots {value}"),
            Parameter::Setting(key) => format!("--set {key}={value}"),
        }
    }

    fn create_overrides(self, value: u64) -> Overrides {
        match self {
            Parameter::Slots => Overrides { slots: Some(value), ..Overrides::default() },
            Parameter::Setting(key) => {
                Overrides { assignments: vec![format!("{key}={value}")], ..Overrides::default() }
            }
        }
    }
}

/// Returns options that meet `requirements[index]`, and keep the requirements that are already met.
pub fn list_fitting_options(
    scenario: &Scenario,
    workload: &HostWorkload,
    requirements: &[Requirement],
    index: usize,
) -> Vec<String> {
    let (target, settings) = (&requirements[index], scenario.get_settings());
    let validators = (Parameter::Setting("validators.count"), u64::from(settings.validators.count));
    let retention = (Parameter::Setting("protocol.custody_retention_slots"), settings.slots);
    let parameters = match target.limit {
        Limit::DiskBytes if !target.is_met() => vec![(Parameter::Slots, settings.slots), retention],
        Limit::MemoryBytes if !target.is_met() => vec![validators],
        _ => return Vec::new(),
    };
    let (scenario_text, rule_names) = (scenario.to_toml(), list_rule_names());
    let find_option = |(parameter, end): (Parameter, u64)| {
        // It returns `None` if `value` makes the scenario invalid, as by removing a node that a fault names.
        let check_fit = |value| {
            let variant = Scenario::parse("", &scenario_text, &parameter.create_overrides(value), &rule_names).ok()?;
            let usage = workload.estimate_usage(&variant);
            let is_kept = |other: &Requirement| !other.is_met() || usage.get_amount(other.limit) <= other.available;
            Some(usage.get_amount(target.limit) <= USABLE_SHARE * target.available && requirements.iter().all(is_kept))
        };
        let value = find_last_value(1..end, |value| check_fit(value) != Some(false))?;
        check_fit(value)?.then(|| parameter.format_option(value))
    };
    parameters.into_iter().filter_map(find_option).collect()
}

/// Bisects `values` for the last one that `predicate` accepts, given that it accepts a prefix of them.
fn find_last_value(mut values: Range<u64>, predicate: impl Fn(u64) -> bool) -> Option<u64> {
    let mut last_value = None;
    while !values.is_empty() {
        let middle = values.start.midpoint(values.end);
        if predicate(middle) {
            (last_value, values.start) = (Some(middle), middle + 1);
        } else {
            values.end = middle;
        }
    }
    last_value
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockMode;
    use slotsim_types::Slot;

    use super::*;
    use slotsim_control::layout::iter_nodes;
    use slotsim_control::setup::create_unkeyed_config;

    #[test]
    fn full_standard_run_needs_at_most_200_gb_and_30_gb_with_retention() {
        let retention = Parameter::Setting("protocol.custody_retention_slots").create_overrides(1000);
        for (overrides, max_bytes) in [(Overrides::default(), 200e9), (retention, 30e9)] {
            let scenario = Scenario::load("standard", &overrides, &list_rule_names()).unwrap();
            let nodes: Vec<_> = iter_nodes(&create_unkeyed_config(&scenario)).collect();
            let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
            let needed_bytes = workload.estimate_usage(&scenario).get_amount(Limit::DiskBytes);
            assert!(needed_bytes <= max_bytes, "{needed_bytes} bytes exceed {max_bytes}");
        }
    }

    #[test]
    fn options_are_the_largest_that_fit_and_omit_those_that_cannot() {
        let (slots, retention, validators) =
            ("--slots", "--set protocol.custody_retention_slots", "--set validators.count");
        for (name, limit, available, expected_names) in [
            ("standard", Limit::DiskBytes, 150e9, &[slots, retention][..]),
            // The chain and the event logs alone exceed this, and retention deletes neither.
            ("standard", Limit::DiskBytes, 18e9, &[slots]),
            ("standard", Limit::DiskBytes, 1e6, &[]),
            ("gossip-overload", Limit::MemoryBytes, 13e9, &[validators]),
            ("gossip-overload", Limit::MemoryBytes, 1e9, &[]),
        ] {
            let load_scenario = |overrides| Scenario::load(name, &overrides, &list_rule_names()).unwrap();
            let scenario = load_scenario(Overrides::default());
            let nodes: Vec<_> = iter_nodes(&create_unkeyed_config(&scenario)).collect();
            let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Paced, Slot::GENESIS).unwrap();
            let needed = workload.estimate_usage(&scenario).get_amount(limit);
            let requirement = Requirement { limit, needed, available, cgroup_path: None, fitting_options: Vec::new() };
            let options = list_fitting_options(&scenario, &workload, &[requirement], 0);
            assert_eq!(options.len(), expected_names.len(), "{options:?}");
            for (option, expected_name) in options.iter().zip(expected_names) {
                let value: u64 = option.strip_prefix(expected_name).unwrap()[1..].parse().unwrap();
                let parameter = expected_name.strip_prefix("--set ").map_or(Parameter::Slots, Parameter::Setting);
                let amount =
                    workload.estimate_usage(&load_scenario(parameter.create_overrides(value))).get_amount(limit);
                assert!((0.9 * available..available).contains(&amount), "{option}: {amount}");
            }
        }
    }
}
