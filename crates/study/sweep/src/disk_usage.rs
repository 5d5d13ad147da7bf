//! Estimates the disk space of a sweep, and refuses one that does not fit.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;

use crate::{Grid, Run};
use slotsim_scenario::{DiskMode, NodeAction, NodeActionCursor};
use slotsim_types::ProtocolTime;
use std::path::Path;

/// An upper estimate, measured as described in journal/decisions/report.md.
const BYTES_PER_REPEATED_RECORD: u64 = 160;
/// Upper estimates of a virtual run's two checkpoints, measured as described in journal/decisions/interrupted-studies.md.
const CHECKPOINT_BYTES_PER_NODE: u64 = 5000;
const CHECKPOINT_BYTES_PER_SLOT: u64 = 1000;
/// The run's directory, its files and its lock.
const FILES_PER_RUN: u64 = 12;

/// Returns what lost disks add to the recording of `run`. A node that has lost its chain reports every record again.
pub fn estimate_catch_up_bytes(grid: &Grid, run: Run) -> Result<u64> {
    let can_lose_chain = |mode| matches!(mode, DiskMode::Corrupt | DiskMode::Empty);
    if !grid
        .get_point_settings(run.point_index)
        .faults
        .iter()
        .filter_map(|fault| fault.find_disk_mode())
        .any(can_lose_chain)
    {
        return Ok(0);
    }
    let scenario = grid.create_scenario(run)?;
    let config = scenario.create_config(Default::default());
    let record_count: u64 = NodeActionCursor::new(scenario.get_fault_schedule().clone())
        .take_actions(ProtocolTime::MAX)
        .filter(|timed| matches!(timed.action, NodeAction::Restart(mode) if can_lose_chain(mode)))
        .map(|timed| config.get_slot_at(timed.time).0)
        .sum();
    Ok(record_count.saturating_mul(BYTES_PER_REPEATED_RECORD))
}

/// Returns the size of the checkpoints that `run` has on the virtual engine until it is complete.
pub fn estimate_checkpoint_bytes(grid: &Grid, run: Run) -> u64 {
    let settings = grid.get_point_settings(run.point_index);
    CHECKPOINT_BYTES_PER_NODE * u64::from(settings.validators.count + settings.builders.count)
        + CHECKPOINT_BYTES_PER_SLOT * grid.get_slot_count(run)
}

/// Fails unless the file system of `path`, which need not exist, has room for `run_count` runs of `byte_count` bytes
/// in total.
pub fn check_disk_space(path: &Path, run_count: usize, byte_count: u64) -> Result<()> {
    let absolute_path = std::path::absolute(path)?;
    let existing_path = absolute_path.ancestors().find(|path| path.exists()).unwrap_or(&absolute_path);
    let statistics =
        rustix::fs::statvfs(existing_path).with_context(|| format!("cannot access {}", existing_path.display()))?;
    let (path, remedy) = (path.display(), "lower --seeds, --slots or the number of values, or change --output");
    // A file system without a known limit on bytes or files reports a total of 0.
    let available_bytes = statistics.f_bavail * statistics.f_frsize;
    ensure!(
        statistics.f_blocks == 0 || byte_count <= available_bytes,
        "{run_count} runs need about {} of disk, and {path} has {}; {remedy}",
        format_bytes(byte_count),
        format_bytes(available_bytes)
    );
    let (file_count, available_file_count) = (run_count as u64 * FILES_PER_RUN, statistics.f_favail);
    ensure!(
        statistics.f_files == 0 || file_count <= available_file_count,
        "{run_count} runs need {file_count} files, and {path} has room for {available_file_count}; {remedy}"
    );
    Ok(())
}

pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}
