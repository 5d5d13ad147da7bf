//! Verifies the results of versions up to 0.2.0, which left no seal.
//!
//! What this version derives as they did is compared with the recording. The other columns are tied to the summary by its
//! digest, and the totals of those columns to the recorded rows.

use crate::{
    directory::{RunDirectory, SCENARIO_FILE, SUMMARY_FILE},
    error::{Result, WithPath},
    recheck::difference::{find_difference, remove_later_fields},
    recheck::file_check::FileCheck,
    recheck::tables::compute_table_digest,
};
use serde_json::{Value, json};
use slotsim_checker::PromiseStatus;
use slotsim_metrics::{SlotRow, SlotStatistics, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Config, Slot};

/// The columns that are now derived differently.
const REDEFINED_COLUMNS: [&str; 7] = [
    "reason",
    "time_to_save_p50_ms",
    "time_to_save_p99_ms",
    "time_to_save_max_ms",
    "payload_delay_ms",
    "proof_delay_ms",
    "vote_delay_ms",
];
/// The same for the fields of the summary that do not follow from its rows. `check` names those that differ in a note.
const REDEFINED_FIELDS: [&str; 3] = ["format_version", "fault_model_exceeded_in_slot", "finality_stalls"];

/// The fields that format version 5 added. Their defaults are null, so a default does not show that a file predates them.
const VERSION_5_FIELDS: [&str; 4] = ["model_digest", "disturbed_from_slot", "proven_bytes", "proven_bytes_per_second"];

/// `summary.json` as it was written, and with the defaults of later fields.
pub struct RecordedSummary {
    written: Value,
    parsed: Value,
}

impl RecordedSummary {
    pub fn read(directory: &RunDirectory) -> Result<RecordedSummary> {
        let path = directory.get_path().join(SUMMARY_FILE);
        let written = serde_json::from_slice(&std::fs::read(&path).with_path(&path)?).with_path(&path)?;
        Ok(RecordedSummary { written, parsed: json!(directory.read_summary()?) })
    }

    /// Compares the field at the dotted `path` with that of `summary`, as far as the file's version has it.
    pub fn find_difference(&self, path: &str, summary: &Value) -> Option<String> {
        if self.written["format_version"].as_u64() < Some(5) && VERSION_5_FIELDS.contains(&path) {
            return None;
        }
        let [written, parsed, expected] = [&self.written, &self.parsed, summary]
            .map(|document| path.split('.').fold(document, |value, key| &value[key]));
        let mut expected = expected.clone();
        remove_later_fields(&mut expected, written, parsed);
        // Only a field that was added later has a value that was not written.
        find_difference(path, written, &expected).filter(|_| !written.is_null() || parsed.is_null())
    }
}

impl FileCheck<'_> {
    pub(super) fn compare_unsealed_results(
        &mut self,
        summary: &Summary,
        rows: &[SlotRow],
        config: &Config,
        has_byzantine_faults: bool,
    ) {
        let earlier_findings = self.findings.clone();
        self.compare_rows(rows, true, |column| !REDEFINED_COLUMNS.contains(&column));
        // The summary is compared with the rows, and must not be blamed for a change to them.
        if *self.findings == earlier_findings
            && let Err(error) = self.compare_unsealed_summary(summary, config, has_byzantine_faults)
        {
            self.add_missing_file(error);
        }
    }

    fn compare_unsealed_summary(
        &mut self,
        summary: &Summary,
        config: &Config,
        has_byzantine_faults: bool,
    ) -> Result<()> {
        let (recorded, (columns, rows)) = (RecordedSummary::read(self.directory)?, self.read_table()?);
        let mut expected = summary.clone();
        expected.digest = compute_table_digest(&rows, columns.len());
        expected.slots =
            SlotStatistics { outcomes: summary.slots.outcomes, ..SlotStatistics::from_rows(config, &rows) };
        let expected = json!(expected);
        let fields = expected.as_object().into_iter().flatten().map(|(name, _)| name.clone());
        let fields = fields.filter(|name| name != "promises" && !REDEFINED_FIELDS.contains(&name.as_str()));
        // Those versions did not follow the catch-up of Byzantine validators.
        let fields = fields.filter(|name| name != "recovery_slots" || !has_byzantine_faults);
        // A promise that does not hold fails the check by itself, whatever the file says and however it is worded.
        let holding = summary.promises.iter().filter(|(_, promise)| promise.status == PromiseStatus::Holds);
        for path in fields.chain(holding.map(|(name, _)| format!("promises.{name}"))) {
            if let Some(difference) = recorded.find_difference(&path, &expected) {
                self.add_changed_file(Slot::GENESIS, SUMMARY_FILE, difference);
            }
        }
        Ok(())
    }

    /// Compares the slot count and the protocol parameters of `scenario.toml` with the recording's `header`.
    pub(super) fn compare_parameters(&mut self, config: &Config, header: &Value) {
        let text = match self.directory.read_scenario_text() {
            Ok(text) => text,
            Err(error) => return self.add_missing_file(error),
        };
        let difference = match Scenario::parse(SCENARIO_FILE, &text, &Overrides::default(), &[&config.voting_rule.name])
        {
            Ok(scenario) => {
                let found_config = scenario.create_config(config.chain_id);
                let parsed = json!({ "config": found_config, "slot_count": scenario.get_slot_count() });
                let mut found = parsed.clone();
                remove_later_fields(&mut found, header, &parsed);
                // The header omits the default of this one parameter.
                let [found_selection, selection] = [&found_config, config].map(|it| json!(it.proposer_selection));
                find_difference("", &found, header).or(find_difference(
                    "proposer_selection",
                    &found_selection,
                    &selection,
                ))
            }
            Err(error) => Some(error.to_string()),
        };
        if let Some(difference) = difference {
            self.add_changed_file(Slot::GENESIS, SCENARIO_FILE, difference);
        }
    }
}
