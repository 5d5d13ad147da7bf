//! Creates and loads the nodes of a run, with the wrappers of their faults.

use slotsim_core::Protocol;
use slotsim_faults::NodeFactory;
use slotsim_scenario::SharedFaultSchedule;
use slotsim_state::Environment;
use slotsim_types::Backend;
use std::sync::Arc;

pub fn create_node_factory(protocol: &Arc<Protocol>, schedule: &SharedFaultSchedule) -> NodeFactory {
    let (protocol, schedule) = (protocol.clone(), schedule.clone());
    let (workload, genesis) = (protocol.workload.clone(), protocol.genesis.get_ref());
    let create_honest_node = Arc::new(move |node| slotsim_core::create_node(&protocol, node));
    NodeFactory { create_honest_node, schedule, workload, genesis }
}

/// Returns the inputs of a run that [`slotsim_types::Node::restore_node`] needs.
pub fn create_node_environment(
    protocol: &Arc<Protocol>,
    schedule: &SharedFaultSchedule,
    backend: Arc<dyn Backend>,
) -> Environment {
    protocol
        .create_environment()
        .with_value(schedule.clone())
        .with_value(create_node_factory(protocol, schedule).into_twin_factory())
        .with_value(backend)
}
