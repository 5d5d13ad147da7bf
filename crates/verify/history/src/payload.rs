//! Commitments and execution, as `docs/reference/payloads.md` specifies them.

use crate::{Digest, Genesis, Transfer};
use anyhow::{Result, ensure};
use std::collections::VecDeque;

pub const ACCOUNT_COUNT: u32 = 100_000;
pub const CLIENT_ACCOUNT_COUNT: u32 = 1000;
pub const INITIAL_BALANCE: u64 = 1_000_000_000_000;
pub const TRANSFER_BYTES: usize = 104;
/// The builder's node id, which precedes the transfers of a payload.
pub const PREFIX_BYTES: usize = 4;
const MAX_RECEIPT_COUNT: usize = 32_768;
const STATE_PAGE_BYTES: usize = 65_536;

#[derive(Clone, Copy)]
enum Tree {
    Chunks = 1,
    Shards = 2,
    State = 3,
}

/// Returns `H(domain, values...)`, where `parts` are the encoded values.
pub fn hash_values(domain: &str, parts: &[&[u8]]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(domain.len() as u32).to_le_bytes()).update(domain.as_bytes()).update(&parts.concat());
    Digest(hasher.finalize().into())
}

fn compute_root<'a>(tree: Tree, leaves: impl Iterator<Item = &'a [u8]>) -> [u8; 32] {
    let hash_leaf = |(index, leaf): (usize, &[u8])| {
        let mut key = [0; 32];
        key[0] = tree as u8;
        key[4..8].copy_from_slice(&(index as u32).to_le_bytes());
        key[8..12].copy_from_slice(&(leaf.len() as u32).to_le_bytes());
        let mut contents = leaf.to_vec();
        if (2049..=16_384).contains(&leaf.len()) {
            contents.resize(leaf.len().next_power_of_two(), 0);
        }
        blake3::keyed_hash(&key, &contents).into()
    };
    let mut level: Vec<[u8; 32]> = leaves.enumerate().map(hash_leaf).collect();
    level.resize(level.len().next_power_of_two(), [0; 32]);
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| blake3::keyed_hash(&[0; 32], pair.as_flattened()).into()).collect();
    }
    level[0]
}

pub fn compute_commitment(genesis: &Genesis, slot: u64, payload: &[u8]) -> Result<Digest> {
    let chunks = payload.chunks(genesis.chunk_bytes.max(1) as usize).chain(payload.is_empty().then_some(payload));
    let shard_counts = genesis.list_shard_counts();
    let shard_count: usize = shard_counts.iter().sum();
    let original_count = genesis.data_shard_count.map_or(shard_count.div_ceil(3), |count| count as usize);
    let custody_count = genesis.custody_count.unwrap_or(1) as usize;
    ensure!(
        (1..=original_count).contains(&custody_count) && original_count <= shard_count,
        "the genesis has custody_count {custody_count}, data_shard_count {original_count} and validator_count {shard_count}"
    );
    if genesis.stakes.is_some() {
        // Any third of the stake then holds more than (3K - 3) / 3 shards.
        let (stakes, min_count) = (genesis.list_stakes(), 3 * original_count as u128 - 2);
        let total_stake: u128 = stakes.iter().sum();
        let has_share = |(&stake, &count): (&u128, &usize)| {
            (count as u128).saturating_mul(total_stake) >= stake.saturating_mul(min_count)
        };
        ensure!(
            stakes.len() == shard_counts.len() && stakes.iter().zip(&shard_counts).all(has_share),
            "the genesis has shard_counts with which a third of the stake may hold fewer than {original_count} shards"
        );
    }
    let shard_length = payload.len().div_ceil(original_count).max(1).next_multiple_of(64);
    let mut padded = payload.to_vec();
    padded.resize(original_count * shard_length, 0);
    let originals = padded.chunks(shard_length);
    let recovery = match shard_count - original_count {
        0 => Vec::new(),
        recovery_count => reed_solomon_simd::encode(original_count, recovery_count, originals.clone())?,
    };
    let shards = Vec::from_iter(originals.chain(recovery.iter().map(Vec::as_slice)));
    let is_coprime = |step: &usize| num_integer::gcd(*step, shard_count) == 1;
    let step = (shard_count / custody_count..).find(is_coprime).expect("N + 1 is coprime to N");
    let mut end_index = 0;
    let join_shards = |&count: &usize| {
        let first_index = end_index;
        end_index += count;
        let offsets = 0..(count * custody_count).min(original_count);
        Vec::from_iter(offsets.map(|offset| shards[(first_index + offset * step) % shard_count])).concat()
    };
    let leaves = Vec::from_iter(shard_counts.iter().map(join_shards));
    let shard_root = compute_root(Tree::Shards, leaves.iter().map(Vec::as_slice));
    let (length, chunk_root) = ((payload.len() as u32).to_le_bytes(), compute_root(Tree::Chunks, chunks));
    Ok(hash_values("slotsim/payload", &[&slot.to_le_bytes(), &length, &chunk_root, &shard_root]))
}

impl Transfer {
    pub(crate) fn compute_id(&self) -> Digest {
        let Transfer { from, to, amount, nonce } = self;
        let parts: [&[u8]; 4] = [&from.to_le_bytes(), &to.to_le_bytes(), &amount.to_le_bytes(), &nonce.to_le_bytes()];
        hash_values("slotsim/transfer", &parts)
    }
}

/// Returns the little-endian integer in `bytes`, which are at most 8.
pub fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub balance: u64,
    pub nonce: u64,
}

pub struct State {
    accounts: Vec<Account>,
    receipts: VecDeque<(Digest, u64)>,
}

impl State {
    pub fn new_genesis() -> State {
        let accounts = vec![Account { balance: INITIAL_BALANCE, nonce: 0 }; ACCOUNT_COUNT as usize];
        State { accounts, receipts: VecDeque::new() }
    }

    pub fn get_account(&self, id: u32) -> Option<Account> {
        self.accounts.get(id as usize).copied()
    }

    /// Returns false, and changes nothing, if the transfer is not executable.
    pub fn execute_transfer(&mut self, transfer: &Transfer) -> bool {
        let is_executable = transfer.to < ACCOUNT_COUNT
            && (self.get_account(transfer.from))
                .is_some_and(|sender| sender.nonce == transfer.nonce && sender.balance >= transfer.amount);
        if is_executable {
            self.accounts[transfer.from as usize].balance -= transfer.amount;
            self.accounts[transfer.from as usize].nonce += 1;
            self.accounts[transfer.to as usize].balance += transfer.amount;
        }
        is_executable
    }

    /// Returns the client transfers that executed.
    pub fn execute_payload(&mut self, slot: u64, payload: &[u8]) -> Vec<Transfer> {
        let mut client_transfers = Vec::new();
        for bytes in payload.get(PREFIX_BYTES..).unwrap_or_default().chunks_exact(TRANSFER_BYTES) {
            let [from, to, amount, nonce] = [0..4, 4..8, 8..16, 16..24].map(|range| decode_integer(&bytes[range]));
            let transfer = Transfer { from: from as u32, to: to as u32, amount, nonce };
            if self.execute_transfer(&transfer) && transfer.from < CLIENT_ACCOUNT_COUNT {
                client_transfers.push(transfer);
                self.receipts.push_back((transfer.compute_id(), slot));
            }
        }
        self.receipts.drain(..self.receipts.len().saturating_sub(MAX_RECEIPT_COUNT));
        client_transfers
    }

    pub fn decode_snapshot(snapshot: &[u8]) -> Option<State> {
        let (accounts, receipts) = snapshot.split_at_checked(16 * ACCOUNT_COUNT as usize)?;
        let decode_account =
            |bytes: &[u8]| Account { balance: decode_integer(&bytes[..8]), nonce: decode_integer(&bytes[8..]) };
        let decode_receipt =
            |bytes: &[u8]| bytes.split_first_chunk().map(|(id, slot)| (Digest(*id), decode_integer(slot)));
        Some(State {
            accounts: accounts.chunks(16).map(decode_account).collect(),
            receipts: receipts.chunks(40).map(decode_receipt).collect::<Option<_>>()?,
        })
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for account in &self.accounts {
            bytes.extend(account.balance.to_le_bytes());
            bytes.extend(account.nonce.to_le_bytes());
        }
        for (id, slot) in &self.receipts {
            bytes.extend(id.0);
            bytes.extend(slot.to_le_bytes());
        }
        bytes
    }

    pub fn compute_root(&self) -> Digest {
        Digest(compute_root(Tree::State, self.encode_snapshot().chunks(STATE_PAGE_BYTES)))
    }
}
