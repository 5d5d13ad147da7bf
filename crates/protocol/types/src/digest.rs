//! BLAKE3 digests, and values that cache their digest.

use crate::preimage::{add_encoded_preimage, add_preimage, encode_preimage};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use std::{fmt, io, ops::Deref};

/// A BLAKE3 digest. It is hexadecimal in JSON and in text.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    /// Hashes the Borsh encoding of `(domain, value)`.
    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Digest {
        let bytes = encode_preimage(domain, value);
        let digest = Digest(blake3::hash(&bytes).into());
        add_encoded_preimage(digest.0, || bytes);
        digest
    }

    /// Returns the first four bytes as an integer, by which a timer names a payload.
    pub fn derive_short_prefix(&self) -> u32 {
        let prefix = self.get_prefix() as u32;
        add_preimage(Digest::from_short_prefix(prefix).0, "slotsim/prefix", || self);
        prefix
    }

    /// Returns the key of the preimage of a result of [`Digest::derive_short_prefix`].
    pub fn from_short_prefix(prefix: u32) -> Digest {
        let mut bytes = [0xff; 32];
        bytes[..4].copy_from_slice(&prefix.to_le_bytes());
        Digest(bytes)
    }

    /// Returns the first eight bytes as an integer.
    pub fn get_prefix(&self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// A type whose digest has a domain of its own.
pub trait Hashable: BorshSerialize {
    const DOMAIN: &'static str;
}

/// An immutable value with its digest. Decoding recomputes the digest, so the two always match.
#[derive(Clone, Debug, PartialEq, Eq, Saveable)]
pub struct Hashed<T> {
    digest: Digest,
    value: T,
}

impl<T: Hashable> Hashed<T> {
    pub fn new(value: T) -> Self {
        Self { digest: Digest::compute(T::DOMAIN, &value), value }
    }

    pub fn get_digest(&self) -> &Digest {
        &self.digest
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: BorshSerialize> BorshSerialize for Hashed<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.value.serialize(writer)
    }
}

impl<T: Hashable + BorshDeserialize> BorshDeserialize for Hashed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
