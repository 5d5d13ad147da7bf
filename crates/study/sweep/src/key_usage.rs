//! Refuses a varied key that has no effect at any point of a sweep or a search.

use crate::Dimension;
use crate::dimension::parse_key;
use anyhow::{Result, bail};
use slotsim_scenario::{Scenario, Settings};
use std::collections::{BTreeMap, HashMap};

/// What the scenarios so far say about the keys of one dimension.
pub struct KeyUsage<'a> {
    dimension: &'a Dimension,
    /// For each assigned key, what it needs; `None` once it has had an effect.
    unmet_requirements: BTreeMap<&'a str, Option<&'static str>>,
    /// The settings of each context, while no value has changed them; `None` afterwards.
    context_settings: Option<HashMap<usize, Settings>>,
}

impl<'a> KeyUsage<'a> {
    pub fn new(dimension: &'a Dimension) -> KeyUsage<'a> {
        // Only the entries of lists, such as `faults.0`, have slots that `--slots` can cut off.
        let has_index =
            |key: &&str| key.split(['.', '[']).any(|segment| segment.starts_with(|it: char| it.is_ascii_digit()));
        let can_be_dropped = dimension.values.len() > 1 && dimension.list_assigned_keys().iter().any(has_index);
        KeyUsage { dimension, unmet_requirements: BTreeMap::new(), context_settings: can_be_dropped.then(HashMap::new) }
    }

    /// `scenario` has the value `value_index`. Scenarios with one `context_id` have the same values of the other dimensions.
    pub fn add_scenario(&mut self, value_index: usize, context_id: usize, scenario: &Scenario) {
        for assignment in &self.dimension.values[value_index].assignments {
            let key = parse_key(assignment);
            if self.unmet_requirements.get(key) != Some(&None) {
                self.unmet_requirements.insert(key, scenario.find_unmet_requirement(assignment));
            }
        }
        if let Some(context_settings) = &mut self.context_settings {
            let settings = Settings { dropped_faults: Vec::new(), ..scenario.get_settings().clone() };
            if *context_settings.entry(context_id).or_insert_with(|| settings.clone()) != settings {
                self.context_settings = None;
            }
        }
    }

    /// Returns whether every key is known to have an effect, so that no further scenario is needed.
    pub fn is_complete(&self) -> bool {
        self.unmet_requirements.len() == self.dimension.list_assigned_keys().len() && self.check_keys().is_ok()
    }

    /// Fails unless each key has an effect in one of the scenarios.
    pub fn check_keys(&self) -> Result<()> {
        if let Some((key, Some(requirement))) =
            self.unmet_requirements.iter().find(|(_, requirement)| requirement.is_some())
        {
            bail!("varying `{key}` has no effect with the other settings: it needs {requirement}");
        }
        if self.context_settings.as_ref().is_some_and(|settings| !settings.is_empty()) {
            let key = &self.dimension.key;
            bail!(
                "varying `{key}` has no effect, because every value gives the same scenario: it needs --slots to include its slots"
            );
        }
        Ok(())
    }
}
