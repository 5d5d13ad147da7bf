//! A synced bound on the protocol time, from which a host continues after a crash or a power loss.
//!
//! No host's clock passes the bound of any host, so one disk that survives is enough to keep the clock from decreasing.
//! The wall clock cannot wait, so it passes its bound if the disk stalls.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use slotsim_clock::ClockTable;
use slotsim_files::format_number;
use slotsim_types::{Config, Nanos};

use crate::layout::{Durability, Layout, read_number, replace_file};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The bound is written at least this often, which shows whether the disk answers.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A host that starts again stopped at most this many slots before the start of its epoch.
const MAX_SKIPPED_SLOTS: i64 = 2;

/// Returns a time that the clock of the host in `layout` has not passed; -1 if it has never run.
pub fn read_time_bound(layout: &Layout) -> Result<Nanos> {
    Ok(read_number(&layout.get_time_bound_path())?.unwrap_or(-1))
}

/// Returns whether `bound` is so far before the run's `time` that it comes from an older copy of the host's directory.
pub fn is_time_bound_outdated(config: &Config, bound: Nanos, time: Nanos) -> bool {
    bound + 1 < time - MAX_SKIPPED_SLOTS * config.timing.slot_duration
}

/// Starts the thread that keeps the bound of `table` at least half a slot ahead of its reading, and calls `on_failure` if
/// it cannot. The bound reaches `start_time` before this returns. Returns the number of finished writes.
pub fn start_bound_writer(
    layout: &Layout,
    table: Arc<ClockTable>,
    start_time: Nanos,
    slot_duration: Nanos,
    on_failure: impl FnOnce(anyhow::Error) + Send + 'static,
) -> Result<Arc<AtomicU64>> {
    let (mut bound, path) = (read_time_bound(layout)?.max(start_time - 1), layout.get_time_bound_path());
    replace_file(&path, format_number(bound).as_bytes(), Durability::Synced)?;
    let write_count = Arc::<AtomicU64>::default();
    let shared_count = write_count.clone();
    let mut write_bounds = move || -> Result<()> {
        let file = File::options().write(true).open(&path)?;
        let get_needed_bound = || ((table.get_time() + slot_duration / 2) / slot_duration + 1) * slot_duration - 1;
        loop {
            table.set_durable_bound(bound);
            shared_count.fetch_add(1, Ordering::Relaxed);
            let written_at = Instant::now();
            while get_needed_bound() <= bound && written_at.elapsed() < PROBE_INTERVAL {
                thread::sleep(POLL_INTERVAL);
            }
            bound = bound.max(get_needed_bound());
            // Every bound has the same length, so it replaces the previous one within one sector.
            file.write_all_at(format_number(bound).as_bytes(), 0)?;
            file.sync_data()?;
        }
    };
    let run = move || write_bounds().context("cannot store the clock's bound").map_err(on_failure);
    thread::Builder::new().name("time-bound".into()).spawn(run)?;
    Ok(write_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_time_bound_is_not_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        std::fs::write(layout.get_time_bound_path(), format_number(1999).replacen("1999", "9999", 1)).unwrap();
        assert_ne!(read_time_bound(&layout).ok(), Some(9999), "a flipped bit has changed the bound");
    }
}
