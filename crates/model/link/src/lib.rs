//! The link model that both engines use: latency, jitter, bandwidth, bounded queues, TCP, loss and partitions.
//!
//! A message passes two states, each owned by one node:
//!
//! 1. The sender calls [`Uplink::send_message`] and gets the time at which the last bit reaches the recipient. If
//!    [`Uplink::uses_socket_queue`], it gets that time later, from its [`SocketQueues`].
//! 2. At that time the recipient calls [`Downlink::receive_message`] and gets the delivery time, which is the same
//!    unless the downlink is congested. If [`Topology::uses_fair_queue`], it uses a [`FairQueue`] instead.
//!
//! Either may drop the message. All times are true times, not a node's skewed clock. A message from a node to itself
//! uses no link. `docs/concepts/network-model.md` gives the formulas and what they leave out.

#![forbid(unsafe_code)]

mod calendar;
mod conditions;
mod congestion;
mod connection;
mod connection_table;
mod downlink_backlog;
mod draws;
mod fair_queue;
mod profile;
mod queue;
mod sockets;
mod tcp;
mod topology;
mod transmission;

pub use conditions::{DropCause, NetworkConditions, NetworkEffect, NetworkRule};
pub use fair_queue::FairQueue;
pub use profile::{LinkClass, NodeAssignment, Profile, Region};
pub use queue::{Downlink, Uplink};
pub use sockets::SocketQueues;
pub use tcp::MAX_IDLE_CONNECTION_COUNT;
pub use topology::{RateLimit, Topology, TopologyOptions};
