//! The seal: what a run wrote into its other files, recorded in its recording.
//!
//! It covers contents, not layout: reformatting a document or changing a table's line ends changes nothing. It detects
//! mistakes, and is no signature: whoever rewrites the recording can rewrite the seal.

use crate::{
    directory::{LIVE_ENGINE_NAME, MANIFEST_FILE, RunDirectory, SCENARIO_FILE, SLOTS_CSV_FILE, SUMMARY_FILE},
    error::{Result, WithPath},
    node_table::NODES_CSV_FILE,
    recheck::difference::find_difference,
    recheck::file_check::FileCheck,
};
use serde_json::Value;
use slotsim_input_log::FILE_NAME as INPUT_LOG_FILE;
use slotsim_recording::{Seal, SealedFile};
use slotsim_types::{Digest, Slot};
use std::{fs, io};

/// Where several hosts that share the run's file system keep their stores, each in a subdirectory.
const HOST_DATA_DIRECTORY: &str = "host-data";

/// The prefixes of the files of a store that no audit reads in full.
const STORE_FILE_PREFIXES: [&str; 3] = ["identity", "log-", "snapshot"];

pub fn seal_toml(text: &str) -> Result<SealedFile, toml::de::Error> {
    Ok(SealedFile::Document(toml::from_str::<Value>(text)?.to_string()))
}

pub(super) fn read_sealed_file(directory: &RunDirectory, name: &str) -> Result<SealedFile> {
    let path = directory.get_path().join(name);
    if path.is_dir() {
        return Ok(SealedFile::Directory);
    }
    if name == INPUT_LOG_FILE && !path.try_exists().with_path(&path)? {
        return Ok(SealedFile::Absent);
    }
    let bytes = fs::read(&path).with_path(&path)?;
    Ok(match name {
        SCENARIO_FILE => seal_toml(&String::from_utf8_lossy(&bytes)).with_path(&path)?,
        MANIFEST_FILE | SUMMARY_FILE => {
            let mut document: serde_json::Map<String, Value> = serde_json::from_slice(&bytes).with_path(&path)?;
            // The manifest's state changes after the seal.
            document.remove("state");
            SealedFile::Document(Value::from(document).to_string())
        }
        SLOTS_CSV_FILE | NODES_CSV_FILE => {
            let mut records = csv::ReaderBuilder::new().has_headers(false).from_reader(&bytes[..]).into_records();
            let digest = records.try_fold(Digest::default(), |digest, record| {
                record.map(|cells| Digest::compute("slotsim/seal", &(digest, cells.iter().collect::<Vec<_>>())))
            });
            SealedFile::Digest(digest.with_path(&path)?)
        }
        _ => SealedFile::Digest(Digest::compute("slotsim/seal", &bytes)),
    })
}

pub fn create_seal<'a>(directory: &RunDirectory, names: impl IntoIterator<Item = &'a str>) -> Result<Seal> {
    names.into_iter().map(|name| Ok((name.to_owned(), read_sealed_file(directory, name)?))).collect()
}

/// Seals the files of which the results are a function. A live run appends to its input log.
pub fn create_input_seal(directory: &RunDirectory) -> Result<Seal> {
    let has_fixed_inputs = directory.read_manifest()?.engine != LIVE_ENGINE_NAME;
    create_seal(directory, [SCENARIO_FILE].into_iter().chain(has_fixed_inputs.then_some(INPUT_LOG_FILE)))
}

/// Seals the files that a run has written by its end. `slots.parquet` is compared with `slots.csv` instead.
pub fn create_final_seal(directory: &RunDirectory, trace_files: &[&str], has_ended: bool) -> Result<Seal> {
    let names = [SLOTS_CSV_FILE, NODES_CSV_FILE, SUMMARY_FILE].into_iter().chain(trace_files.iter().copied());
    let mut seal = create_seal(directory, names)?;
    let mut hosts = list_entries(directory, HOST_DATA_DIRECTORY, &[""])?;
    hosts.retain(|name| directory.get_path().join(name).is_dir());
    seal.extend(hosts.iter().map(|name| (name.clone(), SealedFile::Directory)));
    for parent in hosts.iter().map(|host| format!("{host}/nodes")).chain(["nodes".into()]).filter(|_| has_ended) {
        for node in list_entries(directory, &parent, &["validator-", "builder-"])? {
            let store_seal = list_entries(directory, &format!("{node}/data"), &STORE_FILE_PREFIXES)
                .and_then(|names| create_seal(directory, names.iter().map(String::as_str)));
            // A store on a failed disk has no contents to seal, and must not cost the run its results.
            seal.extend(store_seal.unwrap_or_default());
        }
    }
    Ok(seal)
}

/// Returns the paths in the run directory of the entries of `parent` whose names have one of `prefixes`.
fn list_entries(directory: &RunDirectory, parent: &str, prefixes: &[&str]) -> Result<Vec<String>> {
    let path = directory.get_path().join(parent);
    let entries: Vec<_> = match fs::read_dir(&path) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Vec::new(),
        result => result.and_then(Iterator::collect).with_path(&path)?,
    };
    let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
    let names = names.filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)));
    Ok(names.map(|name| format!("{parent}/{name}")).collect())
}

pub fn is_intact(directory: &RunDirectory, seal: &Seal, name: &str) -> bool {
    read_sealed_file(directory, name).ok().as_ref() == seal.get(name)
}

impl FileCheck<'_> {
    pub(super) fn verify_seal(&mut self, seal: &Seal) {
        for (name, expected) in seal {
            match (read_sealed_file(self.directory, name), expected) {
                (Err(error), _) => self.add_missing_file(error),
                (Ok(SealedFile::Document(found)), SealedFile::Document(expected)) => {
                    let [found, expected] =
                        [&found, expected].map(|text| serde_json::from_str(text).unwrap_or_default());
                    if let Some(difference) = find_difference("", &found, &expected) {
                        self.add_changed_file(Slot::GENESIS, name, difference);
                    }
                }
                (Ok(found), _) if found != *expected => {
                    self.add_missing_file(format!("{name} is not the file that the run wrote"))
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_seal_omits_only_the_unreadable_store() {
        let root = tempfile::tempdir().unwrap();
        let directory = RunDirectory::create(Some(root.path()), "test", "live", "").unwrap();
        for name in [SLOTS_CSV_FILE, NODES_CSV_FILE, SUMMARY_FILE] {
            fs::write(root.path().join(name), "{}").unwrap();
        }
        let names = ["nodes/validator-0/data/log-0", "nodes/validator-1/data/log-0"];
        let paths = names.map(|name| root.path().join(name));
        paths.iter().for_each(|path| fs::create_dir_all(path.parent().unwrap()).unwrap());
        std::os::unix::fs::symlink(&paths[0], &paths[0]).unwrap();
        fs::write(&paths[1], "").unwrap();
        let seal = create_final_seal(&directory, &[], true).unwrap();
        assert_eq!(names.map(|name| seal.contains_key(name)), [false, true]);
    }
}
