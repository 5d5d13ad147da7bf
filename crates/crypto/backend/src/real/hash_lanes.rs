//! Keyed BLAKE3 of 16 inputs at a time, one in each lane of AVX-512.
//!
//! The library spreads the 1 KiB chunks of one input over the lanes, so a short input leaves most of them idle. Its
//! batch kernel takes one key, and each leaf of a tree has its own.

use std::arch::x86_64::*;

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
const CHUNK_BYTES: usize = 1024;

const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;
const INITIAL_WORDS: [u32; 4] = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a];

/// Vector i has word i of each lane.
type Words<const N: usize> = [__m512i; N];

/// Splits `inputs` into parts of `input_length`, pads each with zeros to `padded_length`, and hashes it with the key of its index.
/// Returns the hashes of a prefix of the parts, which is empty if the CPU lacks AVX-512.
pub fn hash_inputs(
    inputs: &[u8],
    (input_length, padded_length): (usize, usize),
    get_key: impl Fn(usize) -> [u8; 32],
) -> Vec<[u8; 32]> {
    if input_length == 0 || !is_x86_feature_detected!("avx512bw") || slotsim_pairing::is_avx512_disabled() {
        return Vec::new();
    }
    let hash_batch = |(batch_index, inputs)| {
        let keys = std::array::from_fn(|lane| get_key(batch_index * LANE_COUNT + lane));
        // SAFETY: the CPU has the target feature.
        unsafe { hash_batch(inputs, padded_length, &keys) }
    };
    inputs.chunks_exact(LANE_COUNT * input_length).enumerate().flat_map(hash_batch).collect()
}

#[target_feature(enable = "avx512bw")]
fn hash_batch(inputs: &[u8], padded_length: usize, keys: &[[u8; 32]; LANE_COUNT]) -> [[u8; 32]; LANE_COUNT] {
    let key = *load_block(keys.as_flattened(), 0).first_chunk().expect("a block has 16 words");
    let mut words = [_mm512_setzero_si512(); 16];
    words[..8].copy_from_slice(&hash_subtree(inputs, &key, (0, padded_length), ROOT));
    // SAFETY: both types are 1,024 bytes without invalid bit patterns.
    let rows = unsafe { std::mem::transmute::<Words<16>, [[[u8; 32]; 2]; LANE_COUNT]>(transpose(words)) };
    rows.map(|row| row[0])
}

/// Returns the chaining value of the bytes from `start` to `end` of each input. `root_flag` is 0 below the root.
#[target_feature(enable = "avx512bw")]
fn hash_subtree(inputs: &[u8], key: &Words<8>, (start, end): (usize, usize), root_flag: u32) -> Words<8> {
    if end - start > CHUNK_BYTES {
        let (middle, mut children) = (start + (end - start).next_power_of_two() / 2, [key[0]; 16]);
        children[..8].copy_from_slice(&hash_subtree(inputs, key, (start, middle), 0));
        children[8..].copy_from_slice(&hash_subtree(inputs, key, (middle, end), 0));
        return compress_block(key, children, [0, 0, BLOCK_BYTES as u32, KEYED_HASH | PARENT | root_flag]);
    }
    let mut value = *key;
    for offset in (start..end).step_by(BLOCK_BYTES) {
        let start_flag = if offset == start { CHUNK_START } else { 0 };
        let end_flags = if offset + BLOCK_BYTES >= end { CHUNK_END | root_flag } else { 0 };
        let (counter, length) = ((start / CHUNK_BYTES) as u32, (end - offset).min(BLOCK_BYTES) as u32);
        value = compress_block(
            &value,
            load_block(inputs, offset),
            [counter, 0, length, KEYED_HASH | start_flag | end_flags],
        );
    }
    value
}

/// Returns the block at `offset` of each sixteenth of `inputs`, with zeros after its end.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load_block(inputs: &[u8], offset: usize) -> Words<16> {
    let (input_length, mut rows) = (inputs.len() / LANE_COUNT, [_mm512_setzero_si512(); 16]);
    if offset >= input_length {
        return rows;
    }
    let mask = u64::MAX >> BLOCK_BYTES.saturating_sub(input_length - offset);
    for (lane, row) in rows.iter_mut().enumerate() {
        // SAFETY: `mask` selects only bytes before the end of the lane's input, which is within `inputs`.
        *row = unsafe { _mm512_maskz_loadu_epi8(mask, inputs.as_ptr().add(lane * input_length + offset).cast()) };
    }
    transpose(rows)
}

/// Transposes a matrix of 16 by 16 words. Interleaving the two halves of the rows rotates the bits of each word's
/// position by one, and four such steps exchange its row and its column.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transpose(mut rows: Words<16>) -> Words<16> {
    let low_indices = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high_indices = _mm512_add_epi32(low_indices, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let previous = rows;
        for index in 0..8 {
            rows[2 * index] = _mm512_permutex2var_epi32(previous[index], low_indices, previous[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(previous[index], high_indices, previous[index + 8]);
        }
    }
    rows
}

/// `parameters` are the two words of the chunk counter, the length of the block, and the flags.
#[inline]
#[target_feature(enable = "avx512bw")]
fn compress_block(value: &Words<8>, mut block: Words<16>, parameters: [u32; 4]) -> Words<8> {
    let mut state = [value[0]; 16];
    state[..8].copy_from_slice(value);
    for index in 0..4 {
        state[8 + index] = _mm512_set1_epi32(INITIAL_WORDS[index] as i32);
        state[12 + index] = _mm512_set1_epi32(parameters[index] as i32);
    }
    /// Half of the function G, on the four words of the state that it names.
    macro_rules! mix_words {
        ($left:literal, $right:literal, $([$a:literal, $b:literal, $c:literal, $d:literal, $word:literal]),*) => {$(
            state[$a] = _mm512_add_epi32(_mm512_add_epi32(state[$a], block[$word]), state[$b]);
            state[$d] = _mm512_ror_epi32::<$left>(_mm512_xor_si512(state[$d], state[$a]));
            state[$c] = _mm512_add_epi32(state[$c], state[$d]);
            state[$b] = _mm512_ror_epi32::<$right>(_mm512_xor_si512(state[$b], state[$c]));
        )*};
    }
    macro_rules! permute_words {
        ($($index:literal),*) => { [$(block[$index]),*] };
    }
    /// A loop would move the permuted words through memory.
    macro_rules! run_rounds {
        ($($round:literal)*) => {$(
            mix_words!(16, 12, [0, 4, 8, 12, 0], [1, 5, 9, 13, 2], [2, 6, 10, 14, 4], [3, 7, 11, 15, 6]);
            mix_words!(8, 7, [0, 4, 8, 12, 1], [1, 5, 9, 13, 3], [2, 6, 10, 14, 5], [3, 7, 11, 15, 7]);
            mix_words!(16, 12, [0, 5, 10, 15, 8], [1, 6, 11, 12, 10], [2, 7, 8, 13, 12], [3, 4, 9, 14, 14]);
            mix_words!(8, 7, [0, 5, 10, 15, 9], [1, 6, 11, 12, 11], [2, 7, 8, 13, 13], [3, 4, 9, 14, 15]);
            if $round < 7 {
                block = permute_words!(2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8);
            }
        )*};
    }
    run_rounds!(1 2 3 4 5 6 7);
    let mut result = *value;
    for (index, word) in result.iter_mut().enumerate() {
        *word = _mm512_xor_si512(state[index], state[index + 8]);
    }
    result
}
