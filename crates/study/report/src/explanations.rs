//! The timelines that `slotsim explain` adds to a report, and the sentences that the two share.

use crate::{EngineFiles, write_run_report};
use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Value, json};
use slotsim_results::{Reason, RunDirectory, SlotRow, replace_file};
use slotsim_types::Config;
use std::{collections::BTreeMap, fs, path::PathBuf};

const EXPLANATIONS_DIRECTORY: &str = "explanations";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize)]
pub struct Committee {
    pub size: u32,
    /// The `timely` seats that make a block proven.
    pub threshold: u32,
}

/// Returns `None` unless a committee decides the outcomes.
pub fn find_committee(config: &Config) -> Option<Committee> {
    let rule = &config.voting_rule;
    (rule.name == "committee").then_some(Committee { size: rule.committee_size, threshold: rule.committee_threshold })
}

/// Returns the sentences for the `reason` and the `loss_cause` of `row`.
pub fn describe_reason(config: &Config, row: &SlotRow) -> String {
    let tables: Value = serde_json::from_str(include_str!("../page/reasons.json")).expect("reasons.json is valid");
    let get_text = |table: &str, name: String| tables[table][name].as_str().unwrap_or_default();
    let cause =
        row.loss_cause.map(|cause| format!(" Cause ({cause}): {}.", get_text("LOSS_CAUSES", cause.to_string())));
    let is_replayed = row.fault.split('+').any(|kind| kind == "replay-proof");
    let reason = match row.reason {
        Reason::ProofMissing if config.get_proof_threshold() > 1 => {
            get_text("MISSING_PROOF_REASONS", "threshold".into())
        }
        Reason::ProofMissing if is_replayed => get_text("MISSING_PROOF_REASONS", "replay".into()),
        reason => get_text("REASONS", reason.to_string()),
    };
    format!("{reason}{}", cause.unwrap_or_default())
}

/// Stores the `timeline` of `slot`, writes the report again and returns its path.
pub fn add_explanation(
    directory: &RunDirectory,
    engine: &dyn EngineFiles,
    slot: u64,
    timeline: Value,
) -> Result<PathBuf> {
    let path = directory.get_path().join(EXPLANATIONS_DIRECTORY);
    let lock = fs::create_dir_all(&path).and_then(|()| fs::File::create(path.join("lock")));
    let _lock = lock.and_then(|file| file.lock().map(|()| file)).with_context(|| path.display().to_string())?;
    let build_id = directory.read_manifest()?.build_id;
    let document = json!({"format_version": FORMAT_VERSION, "build_id": build_id, "slot": slot, "timeline": timeline});
    replace_file(&path.join(format!("slot-{slot}.json")), &serde_json::to_vec(&document)?)?;
    write_run_report(directory, engine)
}

/// Returns the stored timelines by slot. `explain` can recompute them, so it skips a file that is damaged, has another
/// format, or predates a `resume` by another build.
pub(crate) fn read_explanations(directory: &RunDirectory) -> Result<BTreeMap<u64, Value>> {
    let build_id = json!(directory.read_manifest()?.build_id);
    let read_file = |entry: fs::DirEntry| {
        let mut document: Value = serde_json::from_slice(&fs::read(entry.path()).ok()?).ok()?;
        let is_current = document["format_version"] == FORMAT_VERSION && document["build_id"] == build_id;
        Some((document["slot"].as_u64().filter(|_| is_current)?, document["timeline"].take()))
    };
    let entries = fs::read_dir(directory.get_path().join(EXPLANATIONS_DIRECTORY)).into_iter().flatten().flatten();
    Ok(entries.filter_map(read_file).collect())
}
