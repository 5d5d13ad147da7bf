//! `check`: runs the checker again on the recording of a run, and verifies the other files of its directory.
//!
//! The two questions are separate. The verdict always comes from this version's checker. Whether a file was changed is
//! decided by the seal that the run left in its recording, so that no version needs the rules of an earlier one.

mod difference;
mod file_check;
pub(crate) mod input_files;
pub(crate) mod replay;
pub(crate) mod seal;
mod tables;
mod unsealed;

use crate::{
    directory::{
        FORMAT_VERSION, MANIFEST_FILE, RECORDING_FILE, RunDirectory, SCENARIO_FILE, SLOTS_CSV_FILE, SUMMARY_FILE,
    },
    error::{Result, WithPath},
    recheck::file_check::FileCheck,
    recheck::replay::Replay,
    recheck::seal::{is_intact, seal_toml},
    recheck::tables::RECORD_COLUMNS,
    recheck::unsealed::RecordedSummary,
};
use slotsim_checker::{Audit, check_stores};
use slotsim_metrics::Summary;
use slotsim_recording::Seal;
use slotsim_types::{Backend, Slot};
use std::sync::Arc;

/// The first version of the recording in which every run that ends is sealed.
const FIRST_SEALED_VERSION: u32 = 3;

/// The subdirectory from which a virtual `resume` moves its result files into the run directory, the manifest last.
pub const REPLACEMENT_DIRECTORY: &str = "replacement.tmp";

/// What [`crate::check_run`] reads besides the files that a [`crate::Recorder`] writes.
pub struct CheckSources<'a> {
    /// The nodes' disks, or why they cannot be read.
    pub stores: Result<&'a mut dyn Audit, String>,
    /// The engine's own copy of the scenario, which stands in for the seal of a run that has none.
    pub scenario_text: Option<&'a str>,
}

/// Checks the five promises from `evidence.bin`, and that no result file was changed or deleted.
///
/// Certificates and proofs are verified again. With stores, every payload is also rebuilt from the disks as they are
/// now and executed again; without them, the recorded results of those steps are used. It changes no file.
pub fn check_run(directory: &RunDirectory, backend: Arc<dyn Backend>, sources: CheckSources) -> Result<Summary> {
    let Replay { mut reader, mut analysis, report, seal: recorded_seal, holdings } =
        Replay::read(directory, backend.clone())?;
    let mut seal = Seal::new();
    if let Some(text) = sources.scenario_text {
        seal.insert(SCENARIO_FILE.into(), seal_toml(text).with_path(SCENARIO_FILE.as_ref())?);
    }
    let (store_seal, result_seal): (Seal, Seal) =
        recorded_seal.into_iter().partition(|(name, _)| name.contains("/data/"));
    seal.extend(result_seal);
    let (has_ended, is_complete) = (report.is_some(), report.as_ref().is_some_and(|report| report.is_complete));
    if let Err(error) = reader.check_torn_tail() {
        analysis.checker.agreement.result.add_missing_data(Slot::GENESIS, error.to_string());
    }
    let mut summary = analysis.finish(report.unwrap_or_default(), FORMAT_VERSION);
    let (checker, rows) = (&mut analysis.checker, &analysis.rows);

    let recorded_agreement = checker.agreement.result.clone();
    let mut files = FileCheck { directory, findings: &mut checker.agreement.result };
    if directory.get_path().join(REPLACEMENT_DIRECTORY).join(MANIFEST_FILE).exists() {
        files.add_missing_file("`resume` has replaced only some of the result files");
        return Ok(Summary { promises: checker.get_final_promises(), ..summary });
    }
    if seal.contains_key(SUMMARY_FILE) {
        // Before version 0.7.0, a run also sealed a table that was changed while it appended to it.
        if !is_intact(directory, &seal, SLOTS_CSV_FILE) || (is_complete && files.has_other_rows_than_summary()) {
            // This names the row that was changed.
            files.compare_rows(rows, true, |_| true);
        }
    } else if !has_ended {
        // The last rows of a recording that is cut short lack late arrivals.
        files.compare_rows(rows, false, |column| RECORD_COLUMNS.contains(&column));
    } else if reader.version >= FIRST_SEALED_VERSION {
        files.add_missing_file(format!("{RECORDING_FILE} ends before its seal"));
    } else {
        files.compare_unsealed_results(
            &summary,
            rows,
            &checker.run.config,
            checker.run.timeline.byzantine.has_validators(),
        );
    }
    files.verify_seal(&seal);
    if !seal.contains_key(SCENARIO_FILE) {
        files.compare_parameters(&checker.run.config, &reader.header_document);
        let note = format!("this run has no seal, so only the protocol parameters in {SCENARIO_FILE} were verified");
        summary.notes.push(note);
    }
    if has_ended {
        files.compare_parquet();
    }
    files.compare_state(is_complete);
    if *files.findings == recorded_agreement {
        summary.notes.extend(describe_revisions(directory, &summary));
    }

    FileCheck { directory, findings: &mut checker.recovery.result }.verify_seal(&store_seal);
    match sources.stores {
        Ok(audit) => summary.notes.extend(check_stores(checker, backend, audit, is_complete, &holdings)),
        Err(cause) => summary.notes.push(format!("payloads were not audited again, because {cause}")),
    }
    Ok(Summary {
        promises: checker.get_final_promises(),
        lost_payload_count: checker.availability.lost_slots.len() as u64,
        ..summary
    })
}

/// Names the fields of an intact `summary.json` for which this version's checker finds other values.
fn describe_revisions(directory: &RunDirectory, summary: &Summary) -> Option<String> {
    let recorded = RecordedSummary::read(directory).ok()?;
    let derived = serde_json::json!(summary);
    let fields = derived.as_object()?.keys().filter(|name| *name != "format_version");
    let fields: Vec<_> = fields.filter(|name| recorded.find_difference(name, &derived).is_some()).cloned().collect();
    (!fields.is_empty())
        .then(|| format!("this version derives other values than {SUMMARY_FILE} has for {}", fields.join(", ")))
}
