//! The signatures that a node has accepted and not verified yet (`journal/decisions/deferred-signatures.md`).

use super::certificate_batch::CertificateBatch;
use super::ed25519_batch::Ed25519Batch;

#[derive(Default)]
pub struct DeferredSignatures {
    /// Whether further signatures are deferred.
    pub is_enabled: bool,
    pub certificates: CertificateBatch,
    pub ed25519: Ed25519Batch,
    /// Seeded at its first use, which follows the fork of a node.
    random_stream: Option<blake3::OutputReader>,
}

impl DeferredSignatures {
    pub fn draw_randomizer(&mut self) -> u64 {
        let create_stream = || {
            let mut key = [0; 32];
            getrandom::fill(&mut key).expect("the random source has given the keys of the run");
            blake3::Hasher::new_keyed(&key).finalize_xof()
        };
        let mut bytes = [0; 8];
        self.random_stream.get_or_insert_with(create_stream).fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}
