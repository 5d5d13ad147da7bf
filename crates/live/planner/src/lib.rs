//! Computes the state of every node of a live run at the slots where its segments start, without running a live node.
//!
//! ```text
//! plan:    virtual run -> Program of the new blocks -> states -> commitments -> ids and signatures -> PlanStep
//! expand:  Boundary    -> Program of the nodes      -> states -> payloads    -> ids and signatures -> ClusterState
//! ```
//!
//! The virtual run has modelled digests, signatures and bytes, and records what it derives each from. A *program* lists the
//! definitions that some of them depend on, and evaluates these with the run's keys. `docs/internals/planner.md` describes it.

#![forbid(unsafe_code)]

mod boundary;
mod bulk;
mod chain_piece;
mod cluster_state;
mod definition;
mod error;
mod expansion;
mod export;
mod field;
mod holdings;
mod inputs;
mod pipeline;
mod program;
mod step_compiler;
mod tables;
mod values;

pub use boundary::Boundary;
pub use chain_piece::ChainPiece;
pub use cluster_state::{ClusterDigest, ClusterState};
pub use error::{PlanError, Result};
pub use expansion::{Expansion, expand};
pub use export::export_cluster;
pub use inputs::PlanInputs;
pub use pipeline::{PlanOptions, PlanStart, PlanStep, plan};
pub use step_compiler::SkippedSlot;
