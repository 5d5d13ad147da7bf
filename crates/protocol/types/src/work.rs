//! The kinds of CPU work that a node reports.

use slotsim_state::Saveable;

/// CPU work whose duration the virtual engine models.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Work {
    Ed25519Signing,
    Ed25519Verification,
    BlsSigning,
    BlsVerification,
    BlsHintComputation,
    BlsHintedVerification,
    BlsAggregation {
        signature_count: u32,
    },
    Hashing {
        byte_count: u32,
    },
    /// Erasure coding of a payload, and both Merkle trees.
    Encoding {
        byte_count: u32,
    },
    Decoding {
        byte_count: u32,
    },
    /// Generating or executing the transfers of a payload.
    Execution {
        byte_count: u32,
    },
}
