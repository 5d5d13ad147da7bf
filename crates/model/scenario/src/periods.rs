//! Settings that change during a run. A scenario's own tables hold the last values, and `[[before]]` the earlier ones.

use crate::settings::{EarlierSettings, Settings};
use serde_json::Value;
use slotsim_values::error::{SettingError, SettingResult};

/// Every other key is part of the genesis or of the machines.
const CHANGEABLE_KEYS: [&str; 15] = [
    "faults",
    "slots",
    "extra_slots",
    "builders.win_shares",
    "builders.speeds",
    "builders.strategies",
    "builders.safety_margin",
    "payload.size",
    "payload.overrides",
    "prover.cost",
    "prover.estimate_error",
    "prover.overrides",
    "workload",
    "economics",
    "trace",
];

/// Returns the settings of each period of constant settings, without `before`, and the slot that follows the period.
/// Only the last one has the trace.
pub(crate) fn list_periods(settings: &Settings) -> Vec<(u64, Settings)> {
    let last_period = (u64::MAX, settings.clone());
    let periods = std::iter::successors(Some(last_period), |(_, settings)| find_earlier_settings(settings));
    let mut periods: Vec<_> = periods.map(|(slot, settings)| (slot, Settings { before: vec![], ..settings })).collect();
    periods.reverse();
    periods
}

/// Returns the slot of the last entry of `settings.before`, and the settings before that slot.
pub(crate) fn find_earlier_settings(settings: &Settings) -> Option<(u64, Settings)> {
    let EarlierSettings { slot, slots, builders, payload, prover, workload, economics, faults } =
        settings.before.last()?.clone();
    let mut later = settings.clone();
    later.before.pop();
    let earlier = Settings {
        slots: slots.unwrap_or(later.slots),
        builders: builders.unwrap_or(later.builders),
        payload: payload.unwrap_or(later.payload),
        prover: prover.unwrap_or(later.prover),
        workload: workload.unwrap_or(later.workload),
        economics: economics.unwrap_or(later.economics),
        faults: faults.unwrap_or(later.faults),
        // It belongs to the whole run, and may name slots beyond the length of an earlier period.
        trace: None,
        ..later
    };
    Some((slot, earlier))
}

/// Reverses [`find_earlier_settings`]. It adds no entry if nothing differs.
pub(crate) fn append_period(earlier: Option<Settings>, slot: u64, later: Settings) -> Settings {
    fn keep_if_different<T: PartialEq>(earlier: T, later: &T) -> Option<T> {
        (earlier != *later).then_some(earlier)
    }
    let Some(mut earlier) = earlier else { return later };
    let entry = EarlierSettings {
        slot,
        slots: keep_if_different(earlier.slots, &later.slots),
        builders: keep_if_different(earlier.builders, &later.builders),
        payload: keep_if_different(earlier.payload, &later.payload),
        prover: keep_if_different(earlier.prover, &later.prover),
        workload: keep_if_different(earlier.workload, &later.workload),
        economics: keep_if_different(earlier.economics, &later.economics),
        faults: keep_if_different(earlier.faults, &later.faults),
    };
    earlier.before.extend(keep_if_different(entry, &EarlierSettings { slot, ..Default::default() }));
    Settings { before: earlier.before, ..later }
}

/// Fails if `earlier` and `later` differ in a key that cannot change during a run.
pub(crate) fn check_changes(earlier: &Settings, later: &Settings) -> SettingResult {
    if earlier.workload.file.is_some() {
        return Err(SettingError::new("workload.file", "an earlier workload needs its rows in `workload.table`"));
    }
    let [earlier, later] = [earlier, later].map(|settings| {
        let settings = Settings { before: vec![], dropped_faults: vec![], ..settings.clone() };
        serde_json::to_value(settings).expect("settings are representable in JSON")
    });
    find_fixed_difference("", &earlier, &later).map_or(Ok(()), |key| {
        let message = format!("it cannot change during a run; the keys that can are {}", CHANGEABLE_KEYS.join(", "));
        Err(SettingError::new(key, message))
    })
}

/// Returns the first key under `key` that is not changeable and whose values differ.
fn find_fixed_difference(key: &str, left: &Value, right: &Value) -> Option<String> {
    if left == right || CHANGEABLE_KEYS.contains(&key) {
        return None;
    }
    let Some((left_table, right_table)) = left.as_object().zip(right.as_object()) else { return Some(key.into()) };
    left_table.keys().chain(right_table.keys()).find_map(|name| {
        find_fixed_difference(format!("{key}.{name}").trim_start_matches('.'), &left[name], &right[name])
    })
}
