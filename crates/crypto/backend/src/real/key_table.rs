//! The public keys of a run in the form that verification uses, as one block of memory that processes can share.

use super::{
    BackendError, PublicKeys,
    curve::{KeyPoint, KeySum},
};
use bytes::Bytes;
use slotsim_types::{Config, NodeId};

/// The sum of each group's BLS keys, the decoded BLS keys, and the Ed25519 keys.
///
/// Its bytes are in the memory layout of this build, so they must not be kept between versions or machines.
#[derive(Clone)]
pub struct KeyTable {
    group_sums: Bytes,
    bls_keys: Bytes,
    ed25519_keys: Bytes,
}

/// Owns bytes that have the alignment of `T`.
struct AlignedBytes<T>(Vec<T>);

impl<T: bytemuck::Pod> AsRef<[u8]> for AlignedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl KeyTable {
    /// Decodes `public_keys`, which must come from a trusted genesis file: they get no subgroup check and no proof of
    /// possession.
    pub fn compute(config: &Config, public_keys: &PublicKeys) -> Result<KeyTable, BackendError> {
        let ed25519_keys = Bytes::copy_from_slice(public_keys.get_ed25519_keys(config)?.as_flattened());
        let keys = public_keys.decode_bls_keys(config)?;
        let sum_group =
            |members: &Vec<NodeId>| KeySum::compute(members.iter().map(|member| &keys[member.as_usize()])).to_affine();
        let group_sums = config.list_validator_groups().iter().map(sum_group).collect();
        Ok(KeyTable {
            group_sums: Bytes::from_owner(AlignedBytes(group_sums)),
            bls_keys: Bytes::from_owner(AlignedBytes(keys)),
            ed25519_keys,
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.group_sums[..], &self.bls_keys, &self.ed25519_keys].concat()
    }

    /// Uses the result of [`KeyTable::to_bytes`] for `config` without copying it. Its address must be a multiple of 8.
    pub fn from_bytes(config: &Config, mut bytes: Bytes) -> Result<KeyTable, BackendError> {
        let validator_count = config.validator_count as usize;
        let sum_bytes = config.get_group_count() * size_of::<KeyPoint>();
        let key_bytes = validator_count * size_of::<KeyPoint>();
        let expected = sum_bytes + key_bytes + config.get_node_count() * 32;
        if bytes.len() != expected || !bytes.as_ptr().cast::<KeyPoint>().is_aligned() {
            return Err(BackendError::KeyTableLayout { expected, byte_count: bytes.len() });
        }
        Ok(KeyTable { group_sums: bytes.split_to(sum_bytes), bls_keys: bytes.split_to(key_bytes), ed25519_keys: bytes })
    }

    pub fn to_public_keys(&self) -> PublicKeys {
        let bls = self.get_bls_keys().iter().flat_map(KeyPoint::encode).collect();
        PublicKeys { ed25519: self.ed25519_keys.to_vec(), bls }
    }

    /// Returns one sum for each of [`Config::list_validator_groups`].
    pub(super) fn get_group_sums(&self) -> &[KeyPoint] {
        bytemuck::cast_slice(&self.group_sums)
    }

    pub(super) fn get_bls_keys(&self) -> &[KeyPoint] {
        bytemuck::cast_slice(&self.bls_keys)
    }

    pub(super) fn get_ed25519_key(&self, node: NodeId) -> Option<&[u8; 32]> {
        self.ed25519_keys.as_chunks().0.get(node.as_usize())
    }
}
