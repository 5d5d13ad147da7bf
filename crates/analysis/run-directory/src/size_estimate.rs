//! Predicts the size of the result files, for the preflight of a run or a sweep.

use crate::{directory::TRACE_FILE, trace::MAX_TRACE_BYTES};
use slotsim_scenario::Scenario;
use slotsim_types::Slot;
use std::path::Path;

// Upper estimates of the files of a run, measured as described in journal/decisions/report.md.
const BYTES_PER_RUN: u64 = 100_000;
const BYTES_PER_SLOT: u64 = 3_000;
const BYTES_PER_NODE: u64 = 300;
const BYTES_PER_NODE_AND_SLOT: u64 = 2;
/// The true times of a payload and a proof under `clock-offset`. Many nodes share them, so they add up to a limit.
const OFFSET_BYTES_PER_NODE_AND_SLOT: u64 = 28;
const MAX_OFFSET_BYTES_PER_SLOT: u64 = 5_000;
/// The highest offset of a fast clock, with its validator or the length of a bitmap of validators.
const BYTES_PER_MAX_OFFSET: u64 = 12;
const TRACE_BYTES_PER_NODE_AND_SLOT: u64 = 15_000;
/// A builder sends a message to every validator.
const TRACE_BYTES_PER_PEER_AND_SLOT: u64 = 300;

/// Returns the bytes of a run directory, without the node data of a live run and the records that nodes repeat after a lost disk.
pub fn estimate_result_bytes(scenario: &Scenario) -> u64 {
    let (settings, slot_count) = (scenario.get_settings(), scenario.get_final_slot().0);
    let node_count = count_nodes(scenario);
    let trace_bytes = estimate_trace_bytes(scenario, Slot::GENESIS).min(MAX_TRACE_BYTES);
    // The scenario is in `scenario.toml`, in the recording's seal and in the report.
    let data_bytes: usize = settings.data_files.iter().map(|file| file.bytes.len()).sum();
    let scenario_bytes = (3 * scenario.to_toml().len() + data_bytes) as u64;
    let offset_fault_count = settings.faults.iter().filter(|fault| fault.kind.get_definition().changes_clock).count();
    // Each combination of those faults can give a distinct offset.
    let offset_count = 2u64.saturating_pow(offset_fault_count as u32).min(node_count + 1) - 1;
    let group_bytes = BYTES_PER_MAX_OFFSET + 8 * node_count.div_ceil(64);
    let offset_bytes = u64::from(offset_count > 0)
        * (node_count * OFFSET_BYTES_PER_NODE_AND_SLOT).min(MAX_OFFSET_BYTES_PER_SLOT)
        + (offset_count * group_bytes).min(node_count * BYTES_PER_MAX_OFFSET);
    let slot_bytes = slot_count * (BYTES_PER_SLOT + node_count * BYTES_PER_NODE_AND_SLOT + offset_bytes);
    BYTES_PER_RUN + scenario_bytes + node_count * BYTES_PER_NODE + slot_bytes + trace_bytes
}

/// Returns the part of [`estimate_result_bytes`] that a run adds to `directory`, which need not exist, from `first_slot` on.
pub fn estimate_remaining_bytes(scenario: &Scenario, first_slot: Slot, directory: &Path) -> u64 {
    let final_slot = scenario.get_final_slot();
    let untraced_bytes =
        estimate_result_bytes(scenario) - estimate_trace_bytes(scenario, Slot::GENESIS).min(MAX_TRACE_BYTES);
    let remaining_share = (final_slot - first_slot.0).0 as f64 / final_slot.0 as f64;
    let stored_trace_bytes = directory.join(TRACE_FILE).metadata().map_or(0, |metadata| metadata.len());
    let trace_bytes =
        estimate_trace_bytes(scenario, first_slot).min(MAX_TRACE_BYTES.saturating_sub(stored_trace_bytes));
    (remaining_share * untraced_bytes as f64) as u64 + trace_bytes
}

/// Returns the bytes of the trace from `first_slot` on, without the limit [`MAX_TRACE_BYTES`].
pub fn estimate_trace_bytes(scenario: &Scenario, first_slot: Slot) -> u64 {
    let Some(filter) = scenario.get_trace_filter() else { return 0 };
    let node_count = count_nodes(scenario);
    let traced_slot_count =
        (first_slot.0..=scenario.get_final_slot().0).filter(|&slot| filter.slots.contains(slot)).count();
    let max_node_bytes = TRACE_BYTES_PER_NODE_AND_SLOT + node_count * TRACE_BYTES_PER_PEER_AND_SLOT;
    let slot_bytes = (filter.nodes.len() as u64 * max_node_bytes).min(node_count * TRACE_BYTES_PER_NODE_AND_SLOT);
    traced_slot_count as u64 * slot_bytes
}

fn count_nodes(scenario: &Scenario) -> u64 {
    let settings = scenario.get_settings();
    u64::from(settings.validators.count) + u64::from(settings.builders.count)
}
