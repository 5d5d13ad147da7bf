//! Reads what the directory of a host holds before its admission. It writes nothing.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::HostState;
use slotsim_control::layout::iter_nodes;
use slotsim_control::plan::Plan;
use slotsim_scenario::Scenario;
use slotsim_supervisor::{GenerationId, StoreReport};
use slotsim_types::{Nanos, NodeId, ProtocolTime, SECOND, Slot};

use super::jobs::JobContext;
use super::migration::UnstampedHost;

/// A host stores its time at least this often, unless its disk stalls.
const MAX_UNSTORED_DURATION: Nanos = 2 * SECOND;

impl JobContext {
    /// Returns the generation in which a coordinator has completed the run with this directory, if one has.
    pub fn read_final_generation(&self) -> Result<Option<GenerationId>> {
        if !self.layout.is_run_complete(&self.config, self.host_index)? {
            return Ok(None);
        }
        Ok(Some(HostState::read(&self.layout, self.host_index)?.generation.unwrap_or_default()))
    }
}

/// Returns a report of every store in the directory. The host does not know its nodes until it has the replicated log.
pub fn read_stores(context: &JobContext, scenario: &Scenario, plan: &Plan) -> Result<BTreeMap<NodeId, StoreReport>> {
    let JobContext { layout, config, stores, .. } = context;
    let state = HostState::read(layout, context.host_index)?;
    let unstamped_host = UnstampedHost::read(context, plan, &state)?;
    // Nodes whose clocks are ahead store slots that the run has not reached.
    let are_slots_reached = !plan.create_fault_schedule(scenario)?.has_clock_fault();
    let read_report = |node| {
        let Some((mut report, progress)) = stores.read_store(node)? else { return Ok(None) };
        let lock_slot = progress.lock_slot.max(progress.tip_slot);
        let host_time = if report.version.generation == GenerationId::default() && state.generation.is_none() {
            Some(unstamped_host.complete_report(context, node, lock_slot, &mut report)?)
        } else {
            // The wall clock does not wait for the bound.
            Some(state.time.max(state.exit_time))
                .filter(|&time| plan.clock == ClockMode::Wall && time > ProtocolTime::ZERO)
        };
        let stored_slot =
            Some(lock_slot.max(progress.file_slot)).filter(|&slot| are_slots_reached && slot > Slot::GENESIS);
        if let Some((slot, time)) = stored_slot.zip(host_time).filter(|_| progress.is_intact && !report.is_unrepaired) {
            ensure!(
                slot <= config.get_slot_at(time + MAX_UNSTORED_DURATION)
                    || (slot == lock_slot && plan.clock == ClockMode::Wall),
                "the store of node {node} has a file of slot {slot}, which its host had not reached, as after a restore \
                 over the run; restore a complete copy into an empty directory"
            );
        }
        let time = host_time.max(stored_slot.map(|slot| config.get_slot_start(slot)));
        // The run continues with the start of a slot.
        report.reached_time = time.map(|time| config.get_slot_start(config.get_slot_at(time) + 1) - 1);
        Ok(Some((node, report)))
    };
    let nodes = Vec::from_iter(iter_nodes(config).filter(|&node| layout.get_node_directory(config, node).exists()));
    nodes.into_par_iter().map(read_report).filter_map(Result::transpose).collect()
}
