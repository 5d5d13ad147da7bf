//! Verifies the files from which a run is resumed or replayed.

use crate::{
    directory::{MANIFEST_FILE, RECORDING_FILE, RunDirectory, SCENARIO_FILE},
    error::{Error, Result},
    recheck::{REPLACEMENT_DIRECTORY, difference::find_difference, seal::read_sealed_file},
    recording_file::RecordingReader,
};
use serde_json::Value;
use slotsim_input_log::FILE_NAME as INPUT_LOG_FILE;
use slotsim_recording::{Seal, SealedFile};

/// Fails if the scenario, the input log or the manifest of `directory` differs from its latest seal. It changes no file.
///
/// A run without a readable recording has no seal. A virtual one then starts again, and a live one is refused later.
pub fn verify_input_files(directory: &RunDirectory) -> Result<()> {
    let Ok((mut reader, _)) = RecordingReader::open(&directory.get_path().join(RECORDING_FILE)) else { return Ok(()) };
    let mut seal = Seal::new();
    while let Some(files) = reader.read_seal()? {
        // A manifest has a digest only while another build adds itself to it.
        seal.extend(
            files.into_iter().filter(|(name, file)| name != MANIFEST_FILE || matches!(file, SealedFile::Document(_))),
        );
    }
    if directory.get_path().join(REPLACEMENT_DIRECTORY).join(MANIFEST_FILE).exists() {
        seal.remove(MANIFEST_FILE);
    }
    for name in [SCENARIO_FILE, INPUT_LOG_FILE, MANIFEST_FILE] {
        let Some(expected) = seal.get(name) else { continue };
        let difference = match (&read_sealed_file(directory, name)?, expected) {
            (SealedFile::Document(found), SealedFile::Document(expected)) => {
                let [found, mut expected] =
                    [found, expected].map(|text| serde_json::from_str(text).unwrap_or_default());
                add_later_builds(&mut expected, &found);
                find_difference("", &found, &expected)
            }
            (found, _) => (found != expected).then(|| "it is not the file with which the run started".into()),
        };
        if let Some(difference) = difference {
            return Err(Error::ChangedInput { path: directory.get_path().join(name), difference });
        }
    }
    Ok(())
}

/// Applies to the `expected` manifest what later builds have added to `found`. A kill or a truncated recording loses their seals.
fn add_later_builds(expected: &mut Value, found: &Value) {
    const BUILDS_FIELD: &str = "resume_build_ids";
    let [earlier_ids, ids] = [&*expected, found].map(|it| it[BUILDS_FIELD].as_array().map_or(&[][..], Vec::as_slice));
    if ids.len() > earlier_ids.len() && ids.starts_with(earlier_ids) {
        for field in [BUILDS_FIELD, "format_version"] {
            expected[field] = found[field].clone();
        }
    }
}
