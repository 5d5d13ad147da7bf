//! Fills a payload with the clients' transfers and with generated ones.

use super::state::{self, ACCOUNT_COUNT, AccountState, CLIENT_ACCOUNT_COUNT};
use super::transfers::{HEADER_BYTES, encode_transfer};
use slotsim_types::{ExecutionState, NodeId, Transfer, derive_random, mix_bits};

const MAX_GENERATED_AMOUNT: u64 = 1_000;

/// Maps `random` to an account that clients do not own, as the fourth power of a uniform fraction: the first account
/// gets 5.6% of the draws, and the first 1% of the accounts get 32%.
#[inline]
fn draw_account(random: u32) -> u32 {
    let square = |fraction: u64| (fraction * fraction) >> 32;
    let range = u64::from(ACCOUNT_COUNT - CLIENT_ACCOUNT_COUNT);
    CLIENT_ACCOUNT_COUNT + ((square(square(random.into())) * range) >> 32) as u32
}

/// Returns at most `limit` of the `submitted` transfers: those from client accounts that execute on `state`, by nonce.
fn select_client_transfers(state: &AccountState, submitted: &[Transfer], limit: usize) -> Vec<Transfer> {
    let mut transfers: Vec<_> =
        submitted.iter().filter(|transfer| transfer.from < CLIENT_ACCOUNT_COUNT).copied().collect();
    if !transfers.is_empty() {
        transfers.sort_by_key(|transfer| transfer.nonce);
        let mut accounts = state.get_accounts().to_vec();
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

/// Returns a payload of `length` bytes with the executable `submitted` transfers first, and generated ones after them.
pub fn generate_payload(
    seed: u64,
    state: &AccountState,
    builder: NodeId,
    length: usize,
    submitted: &[Transfer],
) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let (header, body) = bytes.split_at_mut(HEADER_BYTES.min(length));
    header.copy_from_slice(&builder.0.to_le_bytes()[..header.len()]);
    let outputs = body.as_chunks_mut().0;
    let mut transfers = select_client_transfers(state, submitted, outputs.len());
    // Generating in a short loop of its own lets the CPU overlap the cache misses of many accounts.
    transfers.extend(generate_transfers(seed, state).take(outputs.len() - transfers.len()));
    for (output, transfer) in outputs.iter_mut().zip(transfers) {
        encode_transfer(&transfer, output);
    }
    bytes
}
