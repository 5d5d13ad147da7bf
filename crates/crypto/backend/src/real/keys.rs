//! Generation and encoding of the keys of a run.

use super::{
    BackendError,
    curve::{KeyPoint, PUBLIC_KEY_BYTES, SecretScalar},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_types::{Config, Digest, NodeId};
use std::fmt;

/// The secret from which a node derives its Ed25519 and BLS keys. It is hexadecimal in JSON.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SecretKey(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

pub(super) struct SigningKeys {
    pub ed25519: ed25519_zebra::SigningKey,
    pub bls: SecretScalar,
}

impl SecretKey {
    pub(super) fn derive_signing_keys(&self) -> SigningKeys {
        SigningKeys {
            ed25519: blake3::derive_key("slotsim/key/ed25519", &self.0).into(),
            bls: SecretScalar::derive(&blake3::derive_key("slotsim/key/bls", &self.0)),
        }
    }
}

impl SigningKeys {
    pub fn get_ed25519_public_key(&self) -> [u8; 32] {
        ed25519_zebra::VerificationKeyBytes::from(&self.ed25519).into()
    }
}

/// The public keys of every node, for the genesis file. Each field concatenates its keys in the order of [`NodeId`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PublicKeys {
    /// 32 bytes for each node.
    #[serde(with = "hex")]
    pub(super) ed25519: Vec<u8>,
    /// 192 bytes for each validator. They are uncompressed, so that loading computes no square root.
    #[serde(with = "hex")]
    pub(super) bls: Vec<u8>,
}

impl PublicKeys {
    /// Returns a digest of every key, for a chain id that commits to them.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("slotsim/public-keys", self)
    }

    /// Returns whether `secret_key` is that of `node`.
    pub fn matches_secret_key(&self, node: NodeId, secret_key: &SecretKey) -> bool {
        self.ed25519.as_chunks().0.get(node.as_usize())
            == Some(&secret_key.derive_signing_keys().get_ed25519_public_key())
    }

    pub(super) fn get_ed25519_keys(&self, config: &Config) -> Result<&[[u8; 32]], BackendError> {
        split_keys("Ed25519", &self.ed25519, config.get_node_count())
    }

    pub(super) fn decode_bls_keys(&self, config: &Config) -> Result<Vec<KeyPoint>, BackendError> {
        let keys = split_keys::<PUBLIC_KEY_BYTES>("BLS", &self.bls, config.validator_count as usize)?;
        let decode_key = |(key, index)| KeyPoint::decode(key).ok_or(BackendError::MalformedPublicKey(NodeId(index)));
        keys.iter().zip(0..).map(decode_key).collect()
    }
}

fn split_keys<'a, const KEY_BYTES: usize>(
    scheme: &'static str,
    bytes: &'a [u8],
    expected: usize,
) -> Result<&'a [[u8; KEY_BYTES]], BackendError> {
    match bytes.as_chunks() {
        (keys, []) if keys.len() == expected => Ok(keys),
        _ => Err(BackendError::KeyCount { scheme, expected, byte_count: bytes.len() }),
    }
}

/// The keys of every node of a run. They depend only on the node counts of a [`Config`], not on its chain id.
#[derive(Clone, Debug)]
pub struct KeySet {
    pub public_keys: PublicKeys,
    /// Indexed by [`NodeId`].
    pub secret_keys: Vec<SecretKey>,
}

impl KeySet {
    /// Generates keys from the operating system's random source.
    pub fn generate(config: &Config) -> Result<KeySet, BackendError> {
        let mut master_secret = [0; 32];
        getrandom::fill(&mut master_secret).map_err(BackendError::RandomSource)?;
        Ok(KeySet::expand(config, &master_secret))
    }

    /// Derives keys that anyone who knows `seed` can compute, for reproducible runs without a network.
    pub fn derive(config: &Config, seed: u64) -> KeySet {
        KeySet::expand(config, &Digest::compute("slotsim/key/seed", &seed).0)
    }

    fn expand(config: &Config, master_secret: &[u8; 32]) -> KeySet {
        let mut public_keys = PublicKeys { ed25519: Vec::new(), bls: Vec::new() };
        let mut secret_keys = Vec::new();
        for node in config.iter_validators().chain(config.iter_builders()) {
            let secret_key = SecretKey(blake3::keyed_hash(master_secret, &node.0.to_le_bytes()).into());
            let signing_keys = secret_key.derive_signing_keys();
            public_keys.ed25519.extend(signing_keys.get_ed25519_public_key());
            if config.is_validator(node) {
                public_keys.bls.extend(signing_keys.bls.encode_public_key());
            }
            secret_keys.push(secret_key);
        }
        KeySet { public_keys, secret_keys }
    }
}
