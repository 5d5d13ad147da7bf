//! Continues a sweep that another build left unfinished. Runs of two builds are never mixed, so all of them run again.

use crate::directory::{MANIFEST_FILE, RUNS_DIRECTORY, TABLE_FILES};
use crate::{Manifest, SweepDirectory};
use anyhow::{Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};

/// If `path` holds an unfinished sweep of another build with the options of `manifest`, moves that sweep into a
/// subdirectory, whose path it returns.
pub fn archive_earlier_sweep(path: &Path, manifest: &Manifest) -> Result<Option<PathBuf>> {
    let Some(directory) = open_earlier_sweep(path, manifest)? else { return Ok(None) };
    let _lock = directory.lock_files()?;
    // Another share may have archived it meanwhile.
    if open_earlier_sweep(path, manifest)?.is_none() {
        return Ok(None);
    }
    let unfinished_runs = directory.list_unfinished_runs(&directory.get_manifest().list_runs())?;
    if unfinished_runs.is_empty() {
        return Ok(None);
    }
    for run in unfinished_runs {
        ensure!(
            directory.try_lock_run(run)?.is_some(),
            "another build is still running the sweep in {}",
            path.display()
        );
    }
    // The manifest is written last, so an archive without one is that of an interrupted call.
    let mut names = (1..).map(|number| format!("earlier-results-{number}"));
    let name = names.find(|name| !path.join(name).join(MANIFEST_FILE).exists()).expect("the range has no end");
    directory.write_files(&name, move_results)?;
    directory.replace_file(&format!("{name}/{MANIFEST_FILE}"), &fs::read(path.join(MANIFEST_FILE))?)?;
    directory.replace_file(MANIFEST_FILE, &serde_json::to_vec_pretty(manifest)?)?;
    Ok(Some(path.join(name)))
}

fn open_earlier_sweep(path: &Path, manifest: &Manifest) -> Result<Option<SweepDirectory>> {
    let directory = path.join(MANIFEST_FILE).exists().then(|| SweepDirectory::open(path)).transpose()?;
    Ok(directory.filter(|directory| {
        let stored = directory.get_manifest();
        // The digests cover the defaults, which differ between versions.
        let has_same_scenario = match stored.program_version == manifest.program_version {
            true => stored.scenario_digest == manifest.scenario_digest,
            false => Path::new(&stored.scenario).file_name() == Path::new(&manifest.scenario).file_name(),
        };
        has_same_scenario
            && stored.build_id != manifest.build_id
            && (stored.format_version < 3 || stored.fixed_settings == manifest.fixed_settings)
            && (&stored.axes, stored.first_seed, &stored.engine)
                == (&manifest.axes, manifest.first_seed, &manifest.engine)
    }))
}

fn move_results(archive_path: &Path) -> std::io::Result<()> {
    let path = archive_path.parent().expect("the archive is a subdirectory");
    fs::create_dir_all(archive_path)?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if TABLE_FILES.iter().chain(&[RUNS_DIRECTORY, "report.js"]).any(|&name| entry.file_name() == name) {
            fs::rename(entry.path(), archive_path.join(entry.file_name()))?;
        }
    }
    Ok(())
}
