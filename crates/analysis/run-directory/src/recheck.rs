//! `check`: runs the checker again on the recording of a run, and verifies the other files of its directory.
//!
//! The two questions are separate. The verdict always comes from this version's checker. Whether a file was changed is
//! decided by the seal that the run left in its recording, so that no version needs the rules of an earlier one.

mod difference;
mod replay;
pub(crate) mod seal;
mod stores;
mod tables;
mod unsealed;

use crate::{
    CheckSources, MANIFEST_FILE, PromiseResult, RECORDING_FILE, Result, RunDirectory, RunState, SCENARIO_FILE,
    SLOTS_CSV_FILE, SUMMARY_FILE, Summary, error::WithPath,
};
use replay::Replay;
pub use replay::{count_final_rows, replay_recording};
use seal::{Seal, SealedFile};
use slotsim_types::{Backend, Slot};
use std::sync::Arc;

/// The first version of the recording in which every run that ends is sealed.
const FIRST_SEALED_VERSION: u32 = 3;

/// The subdirectory from which a virtual `resume` moves its result files into the run directory, the manifest last.
pub const REPLACEMENT_DIRECTORY: &str = "replacement.tmp";

/// Checks the five promises from `evidence.bin`, and that no result file was changed or deleted.
///
/// Certificates and proofs are verified again. With stores, every payload is also rebuilt from the disks as they are
/// now and executed again; without them, the recorded results of those steps are used. It changes no file.
pub fn check_run(directory: &RunDirectory, backend: Arc<dyn Backend>, sources: CheckSources) -> Result<Summary> {
    let Replay { reader, mut checker, report, seal: recorded_seal, holdings } =
        Replay::read(directory, backend.clone())?;
    let mut seal = Seal::new();
    if let Some(text) = sources.scenario_text {
        seal.insert(SCENARIO_FILE.into(), SealedFile::from_toml(text).with_path(SCENARIO_FILE.as_ref())?);
    }
    let (store_seal, result_seal): (Seal, Seal) =
        recorded_seal.into_iter().partition(|(name, _)| name.contains("/data/"));
    seal.extend(result_seal);
    let (has_ended, is_complete) = (report.is_some(), report.as_ref().is_some_and(|report| report.is_complete));
    let mut summary = checker.finish(report.unwrap_or_default());

    let mut files = FileCheck { directory, findings: &mut checker.promises.agreement };
    if directory.get_path().join(REPLACEMENT_DIRECTORY).join(MANIFEST_FILE).exists() {
        files.add_missing_file("`resume` has replaced only some of the result files");
        return Ok(Summary { promises: checker.promises, ..summary });
    }
    if seal.contains_key(SUMMARY_FILE) {
        if !seal::is_intact(directory, &seal, SLOTS_CSV_FILE) {
            // This names the row that was changed.
            files.compare_rows(&checker.rows, true, |_| true);
        }
    } else if !has_ended {
        // The last rows of a recording that is cut short lack late arrivals.
        files.compare_rows(&checker.rows, false, |column| tables::RECORD_COLUMNS.contains(&column));
    } else if reader.version >= FIRST_SEALED_VERSION {
        files.add_missing_file(format!("{RECORDING_FILE} ends before its seal"));
    } else {
        files.compare_unsealed_results(&summary, &checker.rows, &checker.config, !checker.byzantine.is_empty());
    }
    files.verify_seal(&seal);
    if !seal.contains_key(SCENARIO_FILE) {
        files.compare_parameters(&checker.config, &reader.header_document);
        let note = format!("this run has no seal, so only the protocol parameters in {SCENARIO_FILE} were verified");
        summary.notes.push(note);
    }
    if has_ended {
        files.compare_parquet();
    }
    files.compare_state(is_complete);
    if *files.findings == summary.promises.agreement {
        summary.notes.extend(describe_revisions(directory, &summary));
    }

    FileCheck { directory, findings: &mut checker.promises.recovery }.verify_seal(&store_seal);
    match sources.stores {
        Ok(audit) => {
            let recorded = (checker.promises.clone(), checker.custody.lost_slots.clone());
            summary.notes.extend(stores::check_stores(&mut checker, backend, audit, is_complete, &holdings));
            if let Err(error) = audit.check_access() {
                (checker.promises, checker.custody.lost_slots) = recorded;
                checker.promises.availability.add_missing_data(Slot::GENESIS, error.to_string());
            }
        }
        Err(cause) => summary.notes.push(format!("payloads were not audited again, because {cause}")),
    }
    checker.promises.update_exercised();
    Ok(Summary { promises: checker.promises, lost_payload_count: checker.custody.lost_slots.len() as u64, ..summary })
}

/// Compares the files of a run with its recording. A changed file violates agreement, and a missing one is missing data.
struct FileCheck<'a> {
    directory: &'a RunDirectory,
    findings: &'a mut PromiseResult,
}

impl FileCheck<'_> {
    fn add_changed_file(&mut self, slot: Slot, name: &str, difference: impl std::fmt::Display) {
        self.findings.add_violation(slot, format!("{name} differs from the evidence: {difference}"));
    }

    fn add_missing_file(&mut self, cause: impl ToString) {
        self.findings.add_missing_data(Slot::GENESIS, cause.to_string());
    }

    /// A run that is killed between its seal and its last write of the manifest is incomplete, and so is a cut file.
    fn compare_state(&mut self, is_complete: bool) {
        match self.directory.read_manifest().map(|manifest| manifest.state == RunState::Complete) {
            Ok(is_marked_complete) if is_marked_complete == is_complete => {}
            Ok(true) => self.add_missing_file(format!("{MANIFEST_FILE} says complete, but {RECORDING_FILE} is not")),
            Ok(false) => self.add_missing_file(format!("{MANIFEST_FILE} says incomplete, but {RECORDING_FILE} is not")),
            Err(error) => self.add_missing_file(error),
        }
    }
}

/// Names the fields of an intact `summary.json` for which this version's checker finds other values.
fn describe_revisions(directory: &RunDirectory, summary: &Summary) -> Option<String> {
    let recorded = unsealed::RecordedSummary::read(directory).ok()?;
    let derived = serde_json::json!(summary);
    let fields = derived.as_object()?.keys().filter(|name| *name != "format_version");
    let fields: Vec<_> = fields.filter(|name| recorded.find_difference(name, &derived).is_some()).cloned().collect();
    (!fields.is_empty())
        .then(|| format!("this version derives other values than {SUMMARY_FILE} has for {}", fields.join(", ")))
}
