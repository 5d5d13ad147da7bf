//! The directory of a host, which on several machines may be absent or left over from another run.

use std::fs;

use anyhow::{Result, ensure};
use slotsim_control::host_state::HostState;
use slotsim_control::layout::{Layout, create_directory, sync_path};
use slotsim_node::Genesis;

use crate::log_entries::iter_log_entries;
use slotsim_types::ProtocolTime;

/// Returns whether `layout` has files of another run than `genesis`. Fails unless that run ended before its start.
pub fn has_other_run(layout: &Layout, genesis: &Genesis, host_index: usize) -> Result<bool> {
    if !layout.get_genesis_path().exists() {
        return Ok(false);
    }
    let config = Genesis::read_file(&layout.get_genesis_path())?.config;
    if config.chain_id == genesis.config.chain_id {
        return Ok(false);
    }
    let has_events = |node| iter_log_entries(&layout.get_node_arguments(&config, node).event_log).next().is_some();
    ensure!(
        HostState::read(layout, host_index)?.time <= ProtocolTime::ZERO
            && !slotsim_control::layout::iter_nodes(&config).any(has_events),
        "{} belongs to another run",
        layout.get_root().display()
    );
    Ok(true)
}

/// Creates the directory if it is absent, and keeps other host processes out of it until the result is dropped.
pub fn lock_directory(layout: &Layout, host_index: usize) -> Result<fs::File> {
    let path = layout.get_host_directory(host_index);
    create_directory(&path)?;
    Ok(slotsim_results::lock_directory(&path)?)
}

/// Removes the files of a run for which [`has_other_run`] holds.
pub fn remove_other_run(layout: &Layout, host_index: usize) -> Result<()> {
    let (_lock, root) = (lock_directory(layout, host_index)?, layout.get_root());
    for path in [layout.get_nodes_directory(), layout.get_flush_position_directory()].iter().filter(|it| it.exists()) {
        fs::remove_dir_all(path)?;
    }
    let paths = [
        layout.get_host_directory(host_index).join(slotsim_replication::LOG_FILE_NAME),
        layout.get_plan_path(),
        layout.get_genesis_path(),
    ];
    paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?;
    sync_path(root)
}
