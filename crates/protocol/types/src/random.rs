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

/// A seeded, uniformly random order of `0..length`, in constant memory. Each prefix is a sample without replacement.
///
/// It is a Feistel network over pairs of digits, which is applied again while its result is not below `length`.
#[derive(Clone, Copy, Debug)]
pub struct Permutation {
    key: u64,
    length: u32,
    /// The square of this is at least `length`.
    radix: u32,
}

impl Permutation {
    /// With fewer rounds or a smaller radix, pairs of items are measurably correlated
    /// (`journal/bugs/protocol/committee-is-no-random-sample.md`).
    const ROUND_COUNT: u64 = 8;
    const MIN_RADIX: u32 = 16;

    pub fn new(seed: u64, stream: &str, counters: &[u64], length: u32) -> Permutation {
        let radix = (length.saturating_sub(1).isqrt() + 1).max(Self::MIN_RADIX);
        Permutation { key: derive_random(seed, stream, counters), length, radix }
    }

    /// Returns the item at `index`, which must be below `length`.
    pub fn get_item(&self, index: u32) -> u32 {
        assert!(index < self.length, "index {index} is not below length {}", self.length);
        let radix = u64::from(self.radix);
        let (mut high, mut low) = (u64::from(index / self.radix), u64::from(index % self.radix));
        loop {
            for round in 0..Self::ROUND_COUNT {
                let sum = high + (((mix_bits(self.key ^ (round << 32 | low)) >> 32) * radix) >> 32);
                (high, low) = (low, if sum < radix { sum } else { sum - radix });
            }
            if high * radix + low < self.length.into() {
                return (high * radix + low) as u32;
            }
        }
    }

    pub fn iter(self) -> impl Iterator<Item = u32> + Clone {
        (0..self.length).map(move |index| self.get_item(index))
    }
}
