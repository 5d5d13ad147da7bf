//! The kinds of faults, their schedule, and Byzantine builders and validators as wrappers around the honest nodes.
//! `docs/reference/faults.md` describes each kind, and how to add one.
//!
//! A wrapper passes every input to the honest node, and then drops, delays, rewrites or adds to its outputs. It signs
//! only through its own [`slotsim_types::Context`], and rewrites reported events so that they match what was sent.

#![forbid(unsafe_code)]

mod attack_target;
mod builder;
mod coalition;
mod delay;
mod fault;
mod forgery;
mod key;
pub mod kinds;
mod layer;
mod proof_assembly;
pub mod schedule;
mod wrapper;

pub use attack_target::{AttackOutcome, AttackTarget};
pub use fault::{ActiveFaults, Definition};
pub use kinds::FaultKind;

use schedule::SharedFaultSchedule;
use slotsim_types::{BlockRef, Node, NodeId, Workload};
use std::sync::Arc;

/// Wraps the honest node whose id is `node`. The result is honest except where `schedule`, now or after a later
/// command, has a builder, validator or coalition fault for it, or where `workload` gives it an option.
pub fn wrap_node(
    create_honest_node: impl Fn() -> Box<dyn Node> + Send + Sync + 'static,
    node: NodeId,
    schedule: &SharedFaultSchedule,
    genesis: BlockRef,
    workload: &Arc<dyn Workload>,
) -> Box<dyn Node> {
    let (is_builder, builder_schedule, workload) =
        (schedule.load().get_config().is_builder(node), schedule.clone(), workload.clone());
    let create_node = move || match is_builder {
        true => {
            Box::new(builder::BuilderWrapper::new(create_honest_node(), builder_schedule.clone(), workload.clone()))
        }
        false => create_honest_node(),
    };
    Box::new(wrapper::NodeWrapper::new(Arc::new(create_node), schedule.clone(), genesis, false))
}
