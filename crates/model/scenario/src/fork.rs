//! Derives the scenario of a fork.

use crate::load::Origin;
use crate::periods::{append_period, check_changes, list_periods};
use crate::{FileCache, Overrides, Scenario, ScenarioError, Settings};
use slotsim_values::error::{SettingError, check_range};

impl Scenario {
    /// Returns the scenario that equals this one before `slot`, and has the `KEY=VALUE` of `assignments` from then on.
    pub fn fork_at(
        &self,
        slot: u64,
        assignments: &[String],
        voting_rules: &[&str],
        files: &FileCache,
    ) -> Result<Scenario, ScenarioError> {
        let locate_error = |error: SettingError| error.locate_at("fork", None);
        check_range("--slot", slot, 1..=self.get_slot_count() + 1).map_err(locate_error)?;
        // Only the last period has the run's length. Parsing drops what an earlier one has scheduled beyond it.
        let assignments = [&[format!("slots={}", self.get_slot_count())], assignments].concat();
        let overrides = Overrides { assignments, ..Overrides::default() };
        let (mut result, mut first_slot) = (None, 0);
        for (end_slot, settings) in list_periods(self.get_settings()) {
            if first_slot < slot {
                result = Some(append_period(result, first_slot, settings.clone()));
            }
            if slot < end_slot {
                let slots = settings.slots.max(self.get_slot_count());
                let whole_run = Settings { slots, trace: self.get_settings().trace.clone(), ..settings.clone() };
                let text = toml::to_string(&whole_run).expect("`settings` were validated");
                let parse_text = |overrides, origin| {
                    Scenario::parse_with_cache("fork", &text, overrides, voting_rules, files, origin)
                };
                // The checks of a new run apply unless the stored run already fails them.
                let no_overrides = Overrides::default();
                let origin = parse_text(&no_overrides, Origin::Fork).map_or(Origin::StoredRun, |_| Origin::Fork);
                let changed = parse_text(&overrides, origin)?.get_settings().clone();
                check_changes(&settings, &changed).map_err(locate_error)?;
                check_range("--slot", slot, 1..=changed.slots).map_err(locate_error)?;
                if first_slot <= changed.slots {
                    result = Some(append_period(result, first_slot.max(slot), changed));
                }
            }
            first_slot = end_slot;
        }
        Scenario::from_settings(result.expect("the last period has no end"), voting_rules)
    }
}
