//! Runs a scenario with the inputs of a live run.

use crate::error::{Error, Result};
use crate::setup::NodeWrapper;
use slotsim_input_log::{InputLog, add_transfer_feed};
use slotsim_scenario::Scenario;
use slotsim_types::Digest;
use std::sync::Arc;

/// Returns `scenario` with the fault commands of `log`, and the wrapper that gives builders its transfers.
///
/// Transfers change only ids and roots, and only under the real backend, so a run that compares neither needs no wrapper.
pub fn apply_input_log(scenario: &Scenario, log: InputLog) -> Result<(Scenario, NodeWrapper)> {
    let scenario = log.apply_to_scenario(scenario).map_err(|error| Error::Setup(error.to_string()))?;
    let (config, log) = (scenario.create_config(Digest::default()), Arc::new(log));
    let wrap_node = move |id, node| {
        let log = log.clone();
        let entries = (0..log.entries.len()).map(move |index| log.entries[index].clone());
        if config.is_builder(id) { add_transfer_feed(node, entries) } else { node }
    };
    Ok((scenario, Arc::new(wrap_node)))
}
