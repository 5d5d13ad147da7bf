//! What the page of a run shows, read from the run directory.

use crate::engine_files::EngineFiles;
use crate::explanations::{Committee, find_committee};
use anyhow::Result;
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};
use slotsim_results::{
    BatchReader, Findings, Manifest, RECORDING_FILE, RowOutcome, RunDirectory, SCENARIO_FILE, SEGMENTS_CSV_FILE,
    SLOTS_CSV_FILE, SUMMARY_FILE, SaveTimes, SlotRow, SlotStatistics, Summary,
};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Digest, MILLISECOND, Nanos, Slot};
use std::collections::BTreeMap;

/// The page holds the rows of this many slots. Its totals and distributions cover every slot.
const MAX_ROW_COUNT: usize = 250_000;
/// Whole hashes do not compress, and would double the size of the page.
const HASH_COLUMNS: [&str; 4] = ["block_id", "victim_block_id", "pre_state", "post_state"];
const HASH_PREFIX_LENGTH: usize = 8;

#[derive(Serialize)]
#[serde(tag = "kind", rename = "run")]
pub struct RunData {
    manifest: Manifest,
    /// The mode of the live engine's clock, until the run has a summary.
    clock: Option<String>,
    scenario_text: String,
    parameters: Parameters,
    #[serde(flatten)]
    verdict: Verdict,
    /// Of the rows, so that slots which never ran count in no total.
    statistics: SlotStatistics,
    /// The rows of `slots.csv` by column, which compresses better and parses faster than by row.
    columns: BTreeMap<&'static str, Box<RawValue>>,
    omitted_row_count: usize,
    /// The timelines that `slotsim explain` has stored, by slot.
    explanations: BTreeMap<u64, Value>,
    /// The `fault` column of the slots that have ended and have no row.
    pending_faults: Vec<String>,
    /// The last slot that has ended; `None` without a recording.
    ended_slot: Option<usize>,
    /// `segments.csv`, which only a live run in segments has.
    segments_text: Option<String>,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "kebab-case")]
enum Verdict {
    /// From `summary.json`.
    Ended { summary: Summary },
    /// From the recording of a run without that file: it was killed, or another process is running it.
    Replayed { summary: Summary },
    /// From the checker of the run that this process is following.
    Live(LiveProgress),
    /// The run was killed before it recorded anything.
    NotStarted,
}

#[derive(Clone, Default, Serialize)]
pub struct LiveProgress {
    pub saved_slot: Slot,
    pub findings: Findings,
}

#[derive(Serialize)]
struct Parameters {
    /// As text, because JavaScript rounds integers above 2^53.
    seed: String,
    slot_count: u64,
    validator_count: u32,
    builder_count: u32,
    quorum: f64,
    total_stake: f64,
    voting_rule: String,
    slot_ms: f64,
    speedup: f64,
    prevote_deadline_ms: f64,
    payload_deadline_ms: Option<f64>,
    observation_deadline_ms: f64,
    proof_threshold: usize,
    proof_system_count: u8,
    /// `None` unless the voting rule has one.
    committee: Option<Committee>,
    /// The slots from which a fork has changed the settings.
    fork_slots: Vec<u64>,
}

impl RunData {
    pub fn read(directory: &RunDirectory, engine: &dyn EngineFiles) -> Result<RunData> {
        RunData::read_update(directory, engine, &mut BatchReader::default(), None)
    }

    /// `batch_reader` keeps the frames of earlier calls. `progress` is `None` unless the run is in progress in this process.
    pub fn read_update(
        directory: &RunDirectory,
        engine: &dyn EngineFiles,
        batch_reader: &mut BatchReader,
        progress: Option<LiveProgress>,
    ) -> Result<RunData> {
        let path = directory.get_path();
        let scenario_text = directory.read_scenario_text()?;
        let (file_name, voting_rules) = (path.join(SCENARIO_FILE), slotsim_core::voting::list_rule_names());
        let scenario =
            Scenario::parse(&file_name.to_string_lossy(), &scenario_text, &Overrides::default(), &voting_rules)?;
        let config = scenario.create_config(Digest::default());
        // A run creates its table once the header of its recording is whole.
        let has_table = path.join(SLOTS_CSV_FILE).exists();
        let (mut verdict, rows) = match progress {
            Some(mut progress) => {
                let mut rows = if has_table { directory.read_rows()? } else { Vec::new() };
                for row in std::mem::take(&mut progress.findings.pending_rows) {
                    // The table may have gained the row since.
                    rows.extend((row.slot == rows.len() as u64 + 1).then_some(row));
                }
                (Verdict::Live(progress), rows)
            }
            None if path.join(SUMMARY_FILE).exists() => {
                let (summary, rows) = directory.read_results()?;
                (Verdict::Ended { summary }, rows)
            }
            None if has_table => {
                let (summary, rows) = slotsim_results::replay_recording(directory, engine.create_backend(directory)?)?;
                (Verdict::Replayed { summary }, rows)
            }
            None => (Verdict::NotStarted, Vec::new()),
        };
        if has_table && path.join(RECORDING_FILE).exists() {
            batch_reader.read_batches(directory)?;
        }
        // A resumed run has saved slots before its checker first reports.
        if let Verdict::Live(progress) = &mut verdict
            && progress.saved_slot == Slot::GENESIS
        {
            progress.saved_slot = Slot(batch_reader.get_last_saved_slot());
        }
        let fault_labels = batch_reader.get_fault_labels();
        let pending_faults = fault_labels.iter().take(MAX_ROW_COUNT.min(scenario.get_slot_count() as usize) + 1);
        let save_time_source = (!fault_labels.is_empty()).then_some(&*batch_reader);
        let columns = transpose_rows(&rows[..rows.len().min(MAX_ROW_COUNT)], save_time_source)?;
        let convert_to_milliseconds = |time: Nanos| time as f64 / MILLISECOND as f64;
        Ok(RunData {
            manifest: directory.read_manifest()?,
            clock: match verdict {
                Verdict::Ended { .. } => None,
                _ => engine.read_clock_name(directory)?,
            },
            scenario_text,
            parameters: Parameters {
                seed: config.seed.to_string(),
                slot_count: scenario.get_slot_count(),
                validator_count: config.validator_count,
                builder_count: config.builder_count,
                quorum: config.get_quorum() as f64,
                total_stake: config.get_total_stake() as f64,
                voting_rule: scenario.get_settings().protocol.voting_rule.clone(),
                slot_ms: convert_to_milliseconds(config.timing.slot_duration),
                speedup: scenario.get_settings().get_speedup(),
                prevote_deadline_ms: convert_to_milliseconds(config.timing.prevote_deadline),
                payload_deadline_ms: config.timing.payload_deadline.map(convert_to_milliseconds),
                observation_deadline_ms: convert_to_milliseconds(config.timing.observation_deadline),
                proof_threshold: config.get_proof_threshold(),
                proof_system_count: config.get_proof_system_count(),
                committee: find_committee(&config),
                fork_slots: (scenario.get_settings().before.iter().map(|earlier| earlier.slot))
                    .filter(|&slot| slot <= scenario.get_slot_count())
                    .collect(),
            },
            verdict,
            statistics: SlotStatistics::from_rows(&config, &rows),
            columns,
            explanations: crate::explanations::read_explanations(directory)?,
            pending_faults: pending_faults.skip(rows.len() + 1).cloned().collect(),
            ended_slot: fault_labels.len().checked_sub(1),
            segments_text: std::fs::read_to_string(path.join(SEGMENTS_CSV_FILE)).ok(),
            omitted_row_count: rows.len().saturating_sub(MAX_ROW_COUNT),
        })
    }
}

/// The recording also has the saves for which a row did not wait; up to version 0.3.0, all after three slots.
fn replace_save_times(cells: &mut Value, row: &SlotRow, batch_reader: &BatchReader) {
    let save_times = batch_reader.get_save_times(row.slot).filter(|_| row.outcome != RowOutcome::Unsaved);
    let mut set_cell =
        |name: &str, get_value: fn(SaveTimes) -> Value| cells[name] = save_times.map_or(Value::Null, get_value);
    set_cell("time_to_save_p50_ms", |times| json!(times.percentiles.p50));
    set_cell("time_to_save_p99_ms", |times| json!(times.percentiles.p99));
    set_cell("time_to_save_max_ms", |times| json!(times.percentiles.max));
    set_cell("save_count", |times| json!(times.percentiles.count));
    set_cell("next_slot_save_count", |times| json!(times.next_slot_count));
}

/// Returns each column as a JSON array, in text because a [`Value`] for each cell takes eight times the memory.
fn transpose_rows(
    rows: &[SlotRow],
    save_time_source: Option<&BatchReader>,
) -> Result<BTreeMap<&'static str, Box<RawValue>>> {
    let count_names = ["save_count", "next_slot_save_count"].into_iter().filter(|_| save_time_source.is_some());
    let names = SlotRow::COLUMNS.iter().map(|&(name, _)| name).chain(count_names);
    let mut columns: BTreeMap<_, _> = names.map(|name| (name, b"[".to_vec())).collect();
    for (index, row) in rows.iter().enumerate() {
        let mut cells = serde_json::to_value(row)?;
        for name in HASH_COLUMNS {
            if let Some(Value::String(hash)) = cells.get_mut(name) {
                hash.truncate(HASH_PREFIX_LENGTH);
            }
        }
        save_time_source.into_iter().for_each(|batch_reader| replace_save_times(&mut cells, row, batch_reader));
        for (&name, column) in &mut columns {
            column.extend((index > 0).then_some(b','));
            serde_json::to_writer(column, &cells[name])?;
        }
    }
    columns
        .into_iter()
        .map(|(name, column)| Ok((name, RawValue::from_string(String::from_utf8(column)? + "]")?)))
        .collect()
}
