//! The machine on which a node runs, on either engine: its core, disk, prover, background jobs, link and faults.
//!
//! ```text
//! engine's queue --event--> Machine::handle_event --input--> node
//!       ^                          |   ^                       |
//!       +---- events, messages ----+   +------- outputs -------+
//! ```
//!
//! The model decides when everything happens. An [`Engine`] queues the events, and its [`Storage`] keeps the durable data. If
//! the engine hands each machine its events in the order of their time and then of their `order`, the run is a function of
//! its inputs.

#![forbid(unsafe_code)]

mod calendar;
mod damage;
mod engine;
mod event;
mod journal;
mod machine;
mod model;
mod node_state;
mod nodes;
mod retrievals;
mod step;

pub use calendar::FaultCalendar;
pub use damage::DiskDamage;
pub use engine::{Engine, Storage};
pub use event::{EventClass, EventKind, NO_INPUT, PendingEvent, ScheduledEvent, fill_input};
pub use journal::{Journal, append_commit};
pub use machine::{Disk, Machine};
pub use model::Model;
pub use node_state::{
    DiskState, EncodedNode, Incarnation, NodeActivity, NodeActivityRef, NodeDigest, NodeState, QueuedEvent, encode_node,
};
pub use nodes::{create_node_environment, create_node_factory};
pub use retrievals::iter_retrieval_events;
