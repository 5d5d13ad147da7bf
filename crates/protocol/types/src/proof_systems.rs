//! Several proof systems, of which a block needs some (B2).

use crate::Nanos;
use serde::{Deserialize, Serialize};

/// A set of proof systems: the system with index `i` is bit `i`.
pub type ProofSystemMask = u8;

pub const MAX_PROOF_SYSTEM_COUNT: usize = ProofSystemMask::BITS as usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofSystem {
    pub name: String,
    pub wire_bytes: u32,
    pub verification_time: Nanos,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofSystems {
    pub systems: Vec<ProofSystem>,
    /// The number of systems in a complete proof.
    pub threshold: u8,
}
