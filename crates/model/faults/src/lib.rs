//! The kinds of faults, their schedule, and Byzantine builders and validators as wrappers around the honest nodes.
//! `docs/reference/faults.md` describes each kind, and how to add one.
//!
//! A wrapper passes every input to the honest node, and then drops, delays, rewrites or adds to its outputs. It signs
//! only through its own [`slotsim_types::Context`], and rewrites reported events so that they match what was sent.

#![forbid(unsafe_code)]

mod builder;
mod builder_faults;
mod coalition;
mod definition;
mod delay;
mod fault;
mod forgery;
mod key;
pub mod kinds;
mod layer;
mod node_condition;
mod proof_assembly;
mod publication;
mod resolver;
pub mod schedule;
mod wrapper;

pub use builder_faults::{BuilderFaults, InjectedCost, VanishPoint, Withholding};
pub use definition::Definition;
pub use fault::ActiveFaults;
pub use kinds::FaultKind;
pub use layer::TwinFactory;
pub use node_condition::DiskMode;
pub use resolver::FaultContext;
pub use wrapper::NodeFactory;
