//! Byzantine builders and validators, as wrappers around the honest nodes. `docs/reference/faults.md` describes each fault.
//!
//! A wrapper passes every input to the honest node, and then drops, delays, rewrites or adds to its outputs. It signs
//! only through its own [`slotsim_types::Context`], and rewrites reported events so that they match what was sent.

#![forbid(unsafe_code)]

mod builder;
mod delay;
mod forgery;
mod validator;

use slotsim_core::Protocol;
use slotsim_scenario::SharedFaultSchedule;
use slotsim_state::Environment;
use slotsim_types::{Backend, Node, NodeId};
use std::sync::Arc;

/// Creates the node with id `node`. It is honest except where `schedule`, now or after a later command, has a builder
/// or validator fault for it, or where the protocol's workload gives it an option.
pub fn create_node(protocol: &Arc<Protocol>, schedule: &SharedFaultSchedule, node: NodeId) -> Box<dyn Node> {
    let honest_node = slotsim_core::create_node(protocol, node);
    if protocol.config.is_validator(node) {
        Box::new(validator::ValidatorWrapper::new(honest_node, schedule.clone(), protocol.genesis.get_ref()))
    } else {
        Box::new(builder::BuilderWrapper::new(honest_node, schedule.clone(), protocol.workload.clone()))
    }
}

/// Returns the inputs of a run that [`Node::restore_node`] needs.
pub fn create_environment(
    protocol: &Arc<Protocol>,
    schedule: &SharedFaultSchedule,
    backend: Arc<dyn Backend>,
) -> Environment {
    Environment::default()
        .with_value(protocol.clone())
        .with_value(protocol.config.clone())
        .with_value(schedule.clone())
        .with_value(backend)
}
