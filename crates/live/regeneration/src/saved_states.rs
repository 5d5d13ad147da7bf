//! Adds an execution state to the catalog at long intervals, so that no regeneration has to execute the chain from genesis.

use crate::shared::Shared;
use anyhow::{Context, Result};
use slotsim_types::{Blob, Slot};
use std::io;
use std::thread;
use std::time::Duration;

/// The states then take about as much space as the chain entries, and the execution from one to the next takes under a second.
pub const SAVED_STATE_INTERVAL_SLOTS: u64 = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the encoded pre-state of the first block at or above `slot`, if the catalog has one.
pub fn read_saved_state(shared: &Shared, slot: Slot) -> io::Result<Option<Blob>> {
    let catalog = &mut shared.lock_state().catalog;
    let location = catalog.index.states.get(&slot).map(|&(_, location)| location);
    location.map(|location| Ok(Blob(catalog.file.read_entry(location)?.into()))).transpose()
}

pub fn save_states(shared: &Shared) {
    let (mut epoch, mut slot) = (0, Slot::GENESIS);
    loop {
        thread::sleep(POLL_INTERVAL);
        let state = shared.lock_state();
        if state.epoch != epoch {
            (epoch, slot) = (state.epoch, Slot::GENESIS);
        }
        // The stores of a segment get their states from its plan.
        let archives = state.catalog.index.nodes.values().filter(|archive| archive.base_slot == Slot::GENESIS);
        let tip_slot = archives.map(|archive| archive.tip_slot).max().unwrap_or_default();
        drop(state);
        while slot + SAVED_STATE_INTERVAL_SLOTS <= tip_slot {
            slot = slot + SAVED_STATE_INTERVAL_SLOTS;
            // A missing state costs only time, and a regeneration reports the cause if it fails too.
            _ = save_state(shared, epoch, slot);
        }
    }
}

fn save_state(shared: &Shared, epoch: u64, slot: Slot) -> Result<()> {
    let mut state = shared.lock_epoch(epoch)?;
    let (&node, _) = state.catalog.index.nodes.iter().max_by_key(|it| it.1.tip_slot).context("the host has no node")?;
    let root = state.catalog.find_block(node, slot)?.context("the chain was truncated")?.pre_state;
    if state.catalog.index.states.get(&slot).is_some_and(|(saved_root, _)| *saved_root == root) {
        return Ok(());
    }
    drop(state);
    let read_block = |first_slot| Ok(shared.lock_epoch(epoch)?.catalog.find_block(node, first_slot)?);
    let execution_state = shared.generator.compute_uncached_state(&read_block, slot)?;
    let catalog = &mut shared.lock_epoch(epoch)?.catalog;
    let location = catalog.file.append_entry(&execution_state.encode_snapshot().0);
    catalog.index.states.insert(slot, (execution_state.get_root(), location));
    Ok(())
}
