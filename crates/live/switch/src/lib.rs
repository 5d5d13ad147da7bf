//! Carries the messages of a host's nodes on the protocol clock.
//!
//! ```text
//! node <-- grant, messages --- switch <=== batches, rounds ===> another host's switch
//!      --- times, messages -->
//! ```
//!
//! Each node has one socket, to the [`Switch`] of its host. The switch keeps a message until the clock reaches its
//! modelled arrival, and then writes it to the recipient's socket together with the grant to run. It never drops a message
//! for a node that is up, and does not interpret one. Bulk data that many nodes get is stored once, in a mapping that they read in place.

#![forbid(unsafe_code)]

mod bridge;
mod connection;
mod data_cache;
mod frame;
mod frame_sender;
mod location;
mod pace;
mod packet;
mod startup;
mod switch;
mod worker;

pub use bridge::count_round_hops;
pub use frame::{FrameReader, FrameWriter};
pub use frame_sender::RemoteHosts;
pub use location::{DataLocator, NodeLocator, get_mapping_capacity};
pub use packet::{Body, FromNode, NodeReport, Packet, Route, Sharing, ToNode};
pub use startup::count_workers;
pub use switch::{Generation, Switch, SwitchFigures, SwitchSettings};
