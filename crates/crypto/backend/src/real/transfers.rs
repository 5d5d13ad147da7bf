//! The encoding of transfers in a payload, and the generator of the workload.
//!
//! A payload is the builder's 4-byte node id, as many transfers as fit, and zeros.

use super::state::{self, ACCOUNT_COUNT, AccountState, CLIENT_ACCOUNT_COUNT};
use slotsim_types::{ExecutionState, NodeId, Slot, Transfer, derive_random, mix_bits};

/// The encoded size of a transfer: its fields, and pseudo-random bytes with the size of a signature and fee fields.
pub const TRANSFER_BYTES: usize = 104;

/// A shorter payload has no transfer, so it leaves the state unchanged.
pub const MIN_TRANSFER_PAYLOAD_BYTES: usize = HEADER_BYTES + TRANSFER_BYTES;

const HEADER_BYTES: usize = 4;
const FIELD_WORD_COUNT: usize = 3;
const MAX_GENERATED_AMOUNT: u64 = 1_000;

type TransferBytes = [u8; TRANSFER_BYTES];

#[inline]
fn encode_transfer(transfer: &Transfer, output: &mut TransferBytes) {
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

/// Maps `random` to an account that clients do not own, as the fourth power of a uniform fraction: the first account
/// gets 5.6% of the draws, and the first 1% of the accounts get 32%.
#[inline]
fn draw_account(random: u32) -> u32 {
    let square = |fraction: u64| (fraction * fraction) >> 32;
    let range = u64::from(ACCOUNT_COUNT - CLIENT_ACCOUNT_COUNT);
    CLIENT_ACCOUNT_COUNT + ((square(square(random.into())) * range) >> 32) as u32
}

/// Returns at most `limit` of the `submitted` transfers: those from client accounts that execute on `state`. The senders
/// take turns, in an order that changes with `state`, so that none starves.
fn select_client_transfers(state: &AccountState, submitted: &[Transfer], limit: usize) -> Vec<Transfer> {
    let mut transfers: Vec<_> =
        submitted.iter().filter(|transfer| transfer.from < CLIENT_ACCOUNT_COUNT).copied().collect();
    if !transfers.is_empty() {
        let (mut accounts, order_key) = (state.get_accounts().to_vec(), state.get_root().get_prefix());
        transfers.sort_by_cached_key(|transfer| {
            let next_nonce = state::decode_account(&accounts[transfer.from as usize]).nonce;
            (transfer.nonce.wrapping_sub(next_nonce), mix_bits(order_key ^ u64::from(transfer.from)))
        });
        transfers.retain(|transfer| state::apply_transfer(&mut accounts, transfer));
        transfers.truncate(limit);
    }
    transfers
}

/// Returns the endless stream of generated transfers for `state`. It depends only on `seed` and `state`, so the
/// transfers of a no-op recur in the next payload, whoever builds it.
fn generate_transfers(seed: u64, state: &AccountState) -> impl Iterator<Item = Transfer> {
    let stream_key = derive_random(seed, "transfers", &[state.get_root().get_prefix()]);
    let accounts = state.get_accounts();
    let mut sent_counts = vec![0u32; ACCOUNT_COUNT as usize];
    (0..).map(move |index: u64| {
        let random = mix_bits(stream_key.wrapping_add(index));
        let (from, to) = (draw_account(random as u32), draw_account((random >> 32) as u32));
        let sent_count = &mut sent_counts[from as usize];
        let nonce = state::decode_account(&accounts[from as usize]).nonce.wrapping_add((*sent_count).into());
        *sent_count += 1;
        Transfer { from, to, amount: 1 + mix_bits(random) % MAX_GENERATED_AMOUNT, nonce }
    })
}

/// Returns the last transfer of a payload. It gives each bid a post-state of its own. Builders find states by their roots,
/// so a run's timing would depend on clients if their transfers decided whether two roots are equal. It depends on the
/// root of `state`, so that the payloads of a builder's two bids differ even if it is their only transfer.
fn generate_last_transfer(
    seed: u64,
    state: &AccountState,
    (slot, builder): (Slot, NodeId),
    earlier_transfers: &[Transfer],
) -> Transfer {
    let root = state.get_root().get_prefix();
    let draw =
        |index, bound: u64| derive_random(seed, "last-transfer", &[slot.0, builder.0.into(), root, index]) % bound;
    let range = u64::from(ACCOUNT_COUNT - CLIENT_ACCOUNT_COUNT);
    let [from, to] =
        [0, 1 + draw(0, range - 1)].map(|offset| CLIENT_ACCOUNT_COUNT + ((draw(1, range) + offset) % range) as u32);
    let sent_count = earlier_transfers.iter().filter(|transfer| transfer.from == from).count() as u64;
    let nonce = state::decode_account(&state.get_accounts()[from as usize]).nonce.wrapping_add(sent_count);
    Transfer { from, to, amount: 1 + draw(2, MAX_GENERATED_AMOUNT), nonce }
}

/// Returns the transfers of a payload of `length` bytes: the executable `submitted` ones first, and generated ones after them.
pub fn list_payload_transfers(
    seed: u64,
    state: &AccountState,
    (slot, builder): (Slot, NodeId),
    length: usize,
    submitted: &[Transfer],
) -> Vec<Transfer> {
    let transfer_count = length.saturating_sub(HEADER_BYTES) / TRANSFER_BYTES;
    let Some(last_index) = transfer_count.checked_sub(1) else { return Vec::new() };
    let mut transfers = select_client_transfers(state, submitted, last_index);
    transfers.reserve_exact(transfer_count - transfers.len());
    // Generating in a short loop of its own lets the CPU overlap the cache misses of many accounts.
    transfers.extend(generate_transfers(seed, state).take(last_index - transfers.len()));
    transfers.push(generate_last_transfer(seed, state, (slot, builder), &transfers));
    transfers
}

/// Returns the payload of `length` bytes with the result of [`list_payload_transfers`].
pub fn generate_payload(
    seed: u64,
    state: &AccountState,
    (slot, builder): (Slot, NodeId),
    length: usize,
    submitted: &[Transfer],
) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let (header, body) = bytes.split_at_mut(HEADER_BYTES.min(length));
    header.copy_from_slice(&builder.0.to_le_bytes()[..header.len()]);
    let transfers = list_payload_transfers(seed, state, (slot, builder), length, submitted);
    for (output, transfer) in body.as_chunks_mut().0.iter_mut().zip(transfers) {
        encode_transfer(&transfer, output);
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::Config;
    use std::sync::Arc;

    #[test]
    fn sender_with_a_high_nonce_precedes_the_second_transfer_of_another() {
        let config = Arc::new(Config::new_uniform(4, 1));
        let create_transfer = |from, nonce| Transfer { from, to: 0, amount: 1, nonce };
        let mut accounts = AccountState::new_genesis(config.clone()).get_accounts().to_vec();
        assert!((0..100).all(|nonce| state::apply_transfer(&mut accounts, &create_transfer(1, nonce))));
        let state = AccountState::decode(config, accounts.concat().into()).unwrap();
        let submitted = [create_transfer(2, 0), create_transfer(2, 1), create_transfer(1, 100)];
        assert!(select_client_transfers(&state, &submitted, 2).contains(&submitted[2]));
    }
}
