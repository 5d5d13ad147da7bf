//! A message as the queues and the connections of a link see it.

use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId};

/// The number of priority levels. Level 0 is the highest.
pub(crate) const LEVEL_COUNT: usize = 4;

/// One message on its way from the application to a connection.
#[derive(Clone, Copy, Saveable)]
pub(crate) struct Transmission {
    pub from: NodeId,
    pub to: NodeId,
    pub level: usize,
    pub byte_count: u32,
    /// The message is a small one of control priority, which waits for the uplink's queue but not for other sockets.
    pub is_sparse: bool,
    /// The one-way latency, with this message's jitter.
    pub latency: Nanos,
    pub random_bits: u64,
}
