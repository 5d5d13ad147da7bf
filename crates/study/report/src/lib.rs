//! The self-contained HTML report of a run or a sweep.
//!
//! This crate packs the results into a page; the scripts in `page/` draw them in the browser. [`LiveServer`] serves the
//! same page during a run. `docs/reference/report.md` describes what it shows.

#![forbid(unsafe_code)]

mod engine_files;
mod explanations;
mod listener;
mod page;
mod run_data;
mod server;

pub use engine_files::EngineFiles;
pub use explanations::{add_explanation, describe_reason, find_committee};
pub use server::LiveServer;

use anyhow::{Result, ensure};
use page::ScriptLocation;
use serde_json::json;
use slotsim_results::{RunDirectory, replace_file};
use slotsim_sweep::{METRICS, Metric, SweepDirectory, SweepResults};
use std::path::{Path, PathBuf};

pub const REPORT_FILE: &str = "report.html";

/// Writes the report of the run or sweep in `directory`, finished or not, and returns its path.
pub fn write_report(directory: &Path, engine: &dyn EngineFiles) -> Result<PathBuf> {
    if directory.join(slotsim_sweep::MANIFEST_FILE).exists() {
        let directory = SweepDirectory::open(directory)?;
        let _lock = directory.lock_files()?;
        let results = SweepResults::read(&directory)?;
        slotsim_sweep::write_missing_tables(&directory, &results)?;
        return write_sweep_report(&directory, &results);
    }
    ensure!(
        directory.join(slotsim_results::MANIFEST_FILE).exists(),
        "{} is neither a run nor a sweep: it has no {} and no {}",
        directory.display(),
        slotsim_results::MANIFEST_FILE,
        slotsim_sweep::MANIFEST_FILE
    );
    write_run_report(&RunDirectory::open(directory)?, engine)
}

pub fn write_run_report(directory: &RunDirectory, engine: &dyn EngineFiles) -> Result<PathBuf> {
    write_run_page(directory, engine, ScriptLocation::Embedded)
}

/// Writes the report of a run of a sweep, without the script that [`write_shared_script`] writes for all of them.
pub fn write_sweep_run_report(directory: &RunDirectory, engine: &dyn EngineFiles) -> Result<PathBuf> {
    write_run_page(directory, engine, ScriptLocation::SweepDirectory)
}

/// The caller holds [`SweepDirectory::lock_files`], and is the sweep's build, whose pages the script must match.
pub fn write_shared_script(directory: &SweepDirectory) -> Result<()> {
    directory.replace_file(page::SHARED_SCRIPT_FILE, page::SCRIPT.as_bytes())
}

/// The caller holds [`SweepDirectory::lock_files`].
pub fn write_sweep_report(directory: &SweepDirectory, results: &SweepResults) -> Result<PathBuf> {
    let describe_metric = |metric: &Metric| {
        let mut fields = json!(metric);
        fields["difference_unit"] = metric.get_difference_unit().into();
        fields
    };
    let metrics: Vec<_> = METRICS.iter().map(describe_metric).collect();
    let data = json!({ "kind": "sweep", "manifest": directory.get_manifest(), "metrics": metrics, "results": results });
    let html = page::render_page(&page::encode_data(&data)?, ScriptLocation::Embedded);
    directory.replace_file(REPORT_FILE, html.as_bytes())?;
    Ok(directory.get_path().join(REPORT_FILE))
}

fn write_run_page(
    directory: &RunDirectory,
    engine: &dyn EngineFiles,
    script_location: ScriptLocation,
) -> Result<PathBuf> {
    let html = page::render_page(&page::encode_data(&run_data::RunData::read(directory, engine)?)?, script_location);
    directory.get_identity().write_pinned(|root| replace_file(&root.join(REPORT_FILE), html.as_bytes()))?;
    Ok(directory.get_path().join(REPORT_FILE))
}
