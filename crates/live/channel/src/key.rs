//! The secret of a run.

use anyhow::{Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::CryptoProvider;
use serde::{Deserialize, Serialize};

/// The key with which the coordinator and the hosts of one run authenticate each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ServiceKey(#[serde(with = "hex")] [u8; 32]);

impl ServiceKey {
    pub fn generate() -> Result<ServiceKey> {
        generate_random_bytes().map(ServiceKey)
    }

    pub(crate) fn derive_ed25519_seed(&self) -> [u8; 32] {
        blake3::derive_key("slotsim service TLS key pair", &self.0)
    }
}

pub fn generate_random_bytes<const LENGTH: usize>() -> Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    build_provider().secure_random.fill(&mut bytes).map_err(|_| anyhow!("the system's random source failed"))?;
    Ok(bytes)
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, which the traffic of a simulation does not need")]
pub(crate) fn build_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}
