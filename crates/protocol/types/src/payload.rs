//! Payloads, their chunks and shards, and client transfers.

use crate::{Config, Digest, NodeId, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use std::{fmt, io};

/// Shared immutable bytes. Modelled payloads, fragments and snapshots leave it empty or nearly so.
#[derive(Clone, Default, PartialEq, Eq, Saveable)]
pub struct Blob(pub Bytes);

impl Blob {
    /// Returns a copy with one bit of the last byte inverted. Empty data gains a byte.
    pub fn corrupt_last_byte(&self) -> Blob {
        let mut data = self.0.to_vec();
        let last_byte = data.pop().unwrap_or_default();
        data.push(last_byte ^ 1);
        Blob(data.into())
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Blob({} bytes)", self.0.len())
    }
}

impl BorshSerialize for Blob {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0[..], writer)
    }
}

impl BorshDeserialize for Blob {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<u8>::deserialize_reader(reader).map(|bytes| Blob(bytes.into()))
    }
}

/// Names the payload of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Saveable)]
pub struct PayloadId {
    pub slot: Slot,
    pub commitment: Digest,
    pub length: u32,
}

impl PayloadId {
    pub const WIRE_SIZE: usize = 44;
}

/// A gossip chunk, a custody shard or a range of shards. `data` holds its bytes and what verifies them against the
/// commitment (P1).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Fragment {
    pub payload: PayloadId,
    pub index: u32,
    /// Last, so that a transport can send it without copying.
    pub data: Blob,
}

impl Fragment {
    pub fn get_chunk_wire_size(&self, config: &Config) -> usize {
        let length = self.payload.length;
        Self::get_overhead(config.get_chunk_count(length)) + config.get_chunk_length(length, self.index) as usize
    }

    /// Returns the coded bytes of this shard.
    #[inline]
    pub fn get_shard_length(&self, config: &Config) -> u32 {
        config.get_validator_shard_length(self.payload.length, NodeId(self.index))
    }

    pub fn get_shard_wire_size(&self, config: &Config) -> usize {
        Self::get_overhead(config.validator_count) + self.get_shard_length(config) as usize
    }

    pub fn get_shard_range_wire_size(&self, config: &Config) -> usize {
        let get_length = |index| config.get_validator_shard_length(self.payload.length, NodeId(index)) as usize;
        Self::get_overhead(config.validator_count.div_ceil(config.get_shard_range_length()))
            + config.get_shard_range(NodeId(self.index)).map(get_length).sum::<usize>()
    }

    /// Returns the bytes of the fixed fields, the Merkle path among `leaf_count` leaves and the other tree's root.
    fn get_overhead(leaf_count: u32) -> usize {
        PayloadId::WIRE_SIZE + 8 + 32 * (u64::from(leaf_count).next_power_of_two().ilog2() as usize + 1)
    }
}

/// A whole payload, as all of its verified chunks in order.
#[derive(Clone, Debug, PartialEq, Eq, Saveable)]
pub struct Payload {
    pub id: PayloadId,
    pub chunks: Vec<Fragment>,
}

/// A transfer that a client submits. It executes at most once, when `nonce` equals the sender's nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
pub struct Transfer {
    pub from: u32,
    pub to: u32,
    pub amount: u64,
    pub nonce: u64,
}

impl Transfer {
    pub fn get_id(&self) -> Digest {
        Digest::compute("slotsim/transfer", self)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Saveable)]
pub struct Account {
    pub balance: u64,
    pub nonce: u64,
}
