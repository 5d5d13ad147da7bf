//! Counter-based random numbers: a draw depends only on its arguments, on every platform.

/// Returns 64 random bits determined by `seed`, the name of the `stream` and `counters`.
#[inline]
pub fn derive_random(seed: u64, stream: &str, counters: &[u64]) -> u64 {
    let stream_key = stream.bytes().fold(0u64, |key, byte| key.wrapping_mul(131).wrapping_add(byte.into()));
    counters.iter().fold(mix_bits(mix_bits(seed) ^ stream_key), |state, counter| mix_bits(state ^ counter))
}

/// Returns a number in `0..bound` determined by the other arguments.
#[inline]
pub fn derive_index(seed: u64, stream: &str, counters: &[u64], bound: usize) -> usize {
    ((u128::from(derive_random(seed, stream, counters)) * bound as u128) >> 64) as usize
}

/// The SplitMix64 output function.
#[inline]
pub fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
