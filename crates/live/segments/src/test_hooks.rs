//! Lets tests hold a task and inject defects, which the coordinator must catch.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::Slot;

const HOLD_INTERVAL: Duration = Duration::from_millis(20);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// `SLOTSIM_SEGMENT_DEFECT` is a kind, the slots `FIRST-LAST` of the task that has the defect, and an argument.
fn read_defect(kind: &str, slots: Option<&Range<Slot>>) -> Option<String> {
    let prefix = slots.map_or(kind.into(), |slots| format!("{kind} {}-{}", slots.start, slots.end - 1));
    Some(std::env::var("SLOTSIM_SEGMENT_DEFECT").ok()?.strip_prefix(&prefix)?.strip_prefix(' ')?.into())
}

/// Applies the defect `plan ASSIGNMENT` without `slots`, and `nodes FIRST-LAST ASSIGNMENT` with them. The planner or the
/// nodes of one task then run a scenario that differs by the argument of a `--set`.
pub fn change_scenario(scenario: Scenario, slots: Option<&Range<Slot>>) -> Result<Scenario> {
    let Some(assignment) = read_defect(if slots.is_some() { "nodes" } else { "plan" }, slots) else {
        return Ok(scenario);
    };
    let overrides = Overrides { assignments: vec![assignment], ..Overrides::default() };
    Ok(Scenario::parse("defect", &scenario.to_toml(), &overrides, &slotsim_core::voting::list_rule_names())?)
}

/// Applies the defect `slots FIRST-LAST END`: the worker returns the result of the task from slot 0 to `END`.
pub fn replace_slots(slots: Range<Slot>) -> Range<Slot> {
    read_defect("slots", Some(&slots)).and_then(|end| end.parse().ok()).map_or(slots, |end| Slot::GENESIS..Slot(end))
}

/// Applies the defect `shards FIRST-LAST NODE`, such as `validator-2`: the files with its shards are gone at the audit.
pub fn remove_shards(directory: &Path, slots: &Range<Slot>) {
    let Some(node) = read_defect("shards", Some(slots)) else { return };
    let entries = fs::read_dir(directory.join("nodes").join(node).join("data")).into_iter().flatten().flatten();
    let has_shards = |name: &str| ["shards-", "log-"].iter().any(|prefix| name.starts_with(prefix));
    entries.filter(|it| has_shards(&it.file_name().to_string_lossy())).for_each(|it| _ = fs::remove_file(it.path()));
}

/// Calls `report_progress` until the hold of `SLOTSIM_CLOCK_HOLD` lets a task report `slot`.
pub fn wait_for_release(scenario: &Scenario, slot: Slot, report_progress: impl Fn()) {
    let mut reported_at = Instant::now();
    while slotsim_live::read_held_slot(scenario).is_some_and(|held_slot| slot > held_slot) {
        if reported_at.elapsed() >= REPORT_INTERVAL {
            report_progress();
            reported_at = Instant::now();
        }
        thread::sleep(HOLD_INTERVAL);
    }
}
