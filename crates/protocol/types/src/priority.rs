//! The priorities of messages on a link.

use slotsim_state::Saveable;

/// The queue of a link that a message uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Priority {
    /// Small messages, which overtake bulk data.
    Control,
    /// The small messages of a client's overdue retrieval. They overtake bulk data even where `Control` does not.
    Retrieval,
    /// Payload data and large proofs on the slot path.
    Bulk,
    /// Sync, retrieval and repair data, which yields to the slot path.
    Background,
}
