//! Predicts the size of the result files, for the preflight of a run or a sweep.

use crate::MAX_TRACE_BYTES;
use slotsim_scenario::Scenario;

// Upper estimates of the files of a run, measured as described in journal/report.md.
const BYTES_PER_RUN: u64 = 100_000;
const BYTES_PER_SLOT: u64 = 3_000;
const BYTES_PER_NODE: u64 = 300;
const BYTES_PER_NODE_AND_SLOT: u64 = 2;
const TRACE_BYTES_PER_NODE_AND_SLOT: u64 = 15_000;
/// A builder sends a message to every validator.
const TRACE_BYTES_PER_PEER_AND_SLOT: u64 = 300;

/// Returns the bytes of a run directory, without the node data of a live run and the records that nodes repeat after a lost disk.
pub fn estimate_result_bytes(scenario: &Scenario) -> u64 {
    let (settings, slot_count) = (scenario.get_settings(), scenario.get_final_slot().0);
    let node_count = u64::from(settings.validators.count) + u64::from(settings.builders.count);
    let trace_bytes = scenario.get_trace_filter().map_or(0, |filter| {
        let traced_slot_count = (0..=slot_count).filter(|&slot| filter.slots.contains(slot)).count();
        let max_node_bytes = TRACE_BYTES_PER_NODE_AND_SLOT + node_count * TRACE_BYTES_PER_PEER_AND_SLOT;
        let slot_bytes = (filter.nodes.len() as u64 * max_node_bytes).min(node_count * TRACE_BYTES_PER_NODE_AND_SLOT);
        (traced_slot_count as u64 * slot_bytes).min(MAX_TRACE_BYTES)
    });
    // The scenario is in `scenario.toml`, in the recording's seal and in the report.
    let data_bytes: usize = settings.data_files.iter().map(|file| file.bytes.len()).sum();
    let scenario_bytes = (3 * scenario.to_toml().len() + data_bytes) as u64;
    let slot_bytes = slot_count * (BYTES_PER_SLOT + node_count * BYTES_PER_NODE_AND_SLOT);
    BYTES_PER_RUN + scenario_bytes + node_count * BYTES_PER_NODE + slot_bytes + trace_bytes
}
