//! The encoding of transfers in a payload.
//!
//! A payload is the builder's 4-byte node id, as many transfers as fit, and zeros.

use slotsim_types::{Transfer, mix_bits};

/// The encoded size of a transfer: its fields, and pseudo-random bytes with the size of a signature and fee fields.
pub const TRANSFER_BYTES: usize = 104;

pub const HEADER_BYTES: usize = 4;
const FIELD_WORD_COUNT: usize = 3;

type TransferBytes = [u8; TRANSFER_BYTES];

#[inline]
pub fn encode_transfer(transfer: &Transfer, output: &mut TransferBytes) {
    let accounts = u64::from(transfer.to) << 32 | u64::from(transfer.from);
    let (fields, filler) = output.as_chunks_mut().0.split_at_mut(FIELD_WORD_COUNT);
    fields.copy_from_slice(&[accounts, transfer.amount, transfer.nonce].map(u64::to_le_bytes));
    let filler_seed = mix_bits(accounts ^ transfer.nonce.rotate_left(48));
    for (word, index) in filler.iter_mut().zip(0..) {
        *word = mix_bits(filler_seed ^ index).to_le_bytes();
    }
}

#[inline]
fn decode_transfer(bytes: &TransferBytes) -> Transfer {
    let [accounts, amount, nonce]: [u64; FIELD_WORD_COUNT] =
        std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
    Transfer { from: accounts as u32, to: (accounts >> 32) as u32, amount, nonce }
}

/// Iterates over the transfers, executable or not, of the payload that is the concatenation of `parts`.
pub fn decode_transfers<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> impl Iterator<Item = Transfer> {
    let mut reader = PartReader { current: &[], parts: parts.into_iter() };
    reader.read_array::<HEADER_BYTES>();
    std::iter::from_fn(move || reader.read_array().map(|bytes| decode_transfer(&bytes)))
}

/// Reads across the boundaries of byte slices.
struct PartReader<'a, I> {
    current: &'a [u8],
    parts: I,
}

impl<'a, I: Iterator<Item = &'a [u8]>> PartReader<'a, I> {
    /// Returns `None`, having consumed all input, if fewer than `LENGTH` bytes remain.
    #[inline]
    fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        if let Some((array, rest)) = self.current.split_first_chunk() {
            self.current = rest;
            return Some(*array);
        }
        let mut array = [0; LENGTH];
        for byte in &mut array {
            while self.current.is_empty() {
                self.current = self.parts.next()?;
            }
            *byte = *self.current.split_off_first()?;
        }
        Some(array)
    }
}
