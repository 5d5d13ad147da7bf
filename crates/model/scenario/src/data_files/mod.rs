//! Reads the CSV files that a scenario names, and replaces each name by the file's data. A resolved scenario therefore
//! needs no other file, on any host (journal/decisions/data-files.md).

mod description;
mod footer;
mod labels;
mod latency;
mod numbers;
mod stakes;
mod statistics;
mod table;
mod workload;

use crate::settings::{DataFile, WorkloadTable};
use crate::{FileCache, Settings};
use slotsim_values::error::{SettingError, SettingResult};
use slotsim_values::units::Size;
use std::{fmt::Display, path::Path, sync::Arc};

pub(crate) use workload::{WorkloadRow, parse_workload_rows};

const MAX_FILE_SIZE: Size = Size(64_000_000);

/// Why a data file was refused.
#[derive(Debug, thiserror::Error)]
#[error("{}{message}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub(crate) struct DataError {
    line: Option<usize>,
    message: String,
}

type DataResult<T> = Result<T, DataError>;

impl DataError {
    fn new(line: impl Into<Option<usize>>, message: impl Display) -> DataError {
        DataError { line: line.into(), message: message.to_string() }
    }
}

impl Settings {
    /// Shares the memory of the data that `other` has too, so that a list of settings holds it once.
    pub fn share_data_files(&mut self, other: &Settings) {
        if (&self.data_files, &self.workload.table) == (&other.data_files, &other.workload.table) {
            (self.data_files, self.workload.table) = (other.data_files.clone(), other.workload.table.clone());
        }
    }
}

/// The names of the copies in a run directory.
pub const WORKLOAD_FILE: &str = "workload.csv";
pub const LATENCY_FILE: &str = "latency.csv";
pub const STAKE_FILE: &str = "stakes.csv";
pub const DATA_FILES: [&str; 3] = [WORKLOAD_FILE, LATENCY_FILE, STAKE_FILE];

/// Replaces `validators.stake_file`, `workload.file` and `network.latency_file`, which are relative to `directory`, by their data.
pub(crate) fn embed_data_files(settings: &mut Settings, directory: &Path, files: &FileCache) -> SettingResult {
    if let Some(source) = settings.validators.stake_file.take() {
        let (bytes, (stakes, description)) =
            read_data_file(files, "validators.stake_file", &directory.join(&source), stakes::read_stake_file)?;
        if settings.validators.stake.is_none() {
            settings.validators.count = stakes.len() as u32;
        }
        settings.validators.stakes = stakes;
        settings.data_files.push(DataFile { name: STAKE_FILE, bytes, description: format!("{source}: {description}") });
    }
    if let Some(source) = settings.workload.file.take() {
        let parse_text = |text: &str| workload::read_workload_file(text, settings.payload.max_size);
        let (bytes, (rows, description)) =
            read_data_file(files, "workload.file", &directory.join(&source), parse_text)?;
        let description = format!("{source}: {description}");
        settings.workload.table = Some(WorkloadTable { source, csv: workload::format_rows(&rows).into() });
        settings.data_files.push(DataFile { name: WORKLOAD_FILE, bytes, description });
    }
    if let Some(source) = settings.network.latency_file.take() {
        const KEY: &str = "network.latency_file";
        if settings.network.round_trip_times.is_some() {
            return Err(SettingError::new(KEY, "set either `latency_file` or `round_trip_times`, not both"));
        }
        let parse_text = |text: &str| latency::apply_latencies(text, &mut settings.network);
        let (bytes, description) = read_data_file(files, KEY, &directory.join(&source), parse_text)?;
        let description = format!("{source}: {description}");
        settings.data_files.push(DataFile { name: LATENCY_FILE, bytes, description });
    }
    Ok(())
}

/// Returns the bytes of the file at `path` and the result of `parse_text` for them. Errors cite the setting `key`.
fn read_data_file<T>(
    files: &FileCache,
    key: &str,
    path: &Path,
    parse_text: impl FnOnce(&str) -> DataResult<T>,
) -> SettingResult<(Arc<[u8]>, T)> {
    let create_error = |cause: &dyn Display| SettingError::new(key, format!("{}: {cause}", path.display()));
    let bytes = files.read_file(path, MAX_FILE_SIZE.0 + 1).map_err(|error| create_error(&error))?;
    if bytes.len() as u64 > MAX_FILE_SIZE.0 {
        return Err(create_error(&format!("the file exceeds the limit of {MAX_FILE_SIZE}; remove unused columns")));
    }
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    if text.contains('\0') {
        return Err(create_error(&"the file is not CSV text; save it as \"CSV UTF-8\""));
    }
    let data = parse_text(&text).map_err(|error| create_error(&error))?;
    Ok((bytes, data))
}
