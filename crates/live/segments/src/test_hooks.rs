//! Lets tests hold a task and inject defects, which the coordinator must catch.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_results::{ReportedBatch, RetrievalResult};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Config, NodeId, Slot};

use crate::task::TaskResult;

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
    list_store_files("shards", directory, slots, &["shards-", "log-"]).iter().for_each(|it| _ = fs::remove_file(it));
}

/// Applies the defect `checksums FIRST-LAST NODE`: the second half of each of its shard files is corrupt at the audit.
pub fn corrupt_shards(directory: &Path, slots: &Range<Slot>) {
    for path in list_store_files("checksums", directory, slots, &["shards-"]) {
        let mut bytes = fs::read(&path).unwrap_or_default();
        let offset = bytes.len() / 2;
        bytes[offset..].iter_mut().filter(|byte| **byte != 0).for_each(|byte| *byte ^= 1);
        _ = fs::write(path, bytes);
    }
}

/// Returns the files that start with one of `prefixes` in the store of the node that the defect `kind` names.
fn list_store_files(kind: &str, directory: &Path, slots: &Range<Slot>, prefixes: &[&str]) -> Vec<PathBuf> {
    let Some(node) = read_defect(kind, Some(slots)) else { return Vec::new() };
    let entries = fs::read_dir(directory.join("nodes").join(node).join("data")).into_iter().flatten().flatten();
    let has_prefix = |name: &str| prefixes.iter().any(|prefix| name.starts_with(prefix));
    entries.filter(|it| has_prefix(&it.file_name().to_string_lossy())).map(|it| it.path()).collect()
}

/// Applies the defect `download FIRST-LAST SLOT`: in the task's last slot, validator 0 has returned a wrong payload of `SLOT`.
pub fn add_wrong_download(mut result: TaskResult, config: &Config) -> TaskResult {
    if let Some(slot) = read_defect("download", Some(&result.report.get_slots())).and_then(|it| it.parse().ok())
        && let Some(mut report) = result.report.decode()
        && let Some(ReportedBatch::Closed(last)) = report.windows.last_mut().and_then(|it| it.batches.last_mut())
    {
        last.batch.retrievals.push((NodeId(0), Slot(slot), RetrievalResult::Wrong));
        result.report = report.encode(config);
    }
    result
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
