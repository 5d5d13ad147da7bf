//! The transforms of the Reed-Solomon code in AVX-512 GFNI, with 16 kB of multiplication tables instead of 8 MB.
//!
//! A block holds the low bytes of 32 elements of GF(2^16) and then their high bytes. Multiplication by a constant is
//! linear over GF(2), so it consists of four bit matrices of 8 by 8, which are in turn linear in the constant.

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};
use std::{arch::x86_64::*, array, iter::zip, mem::transmute, sync::LazyLock};

type Block = [u8; 64];

/// The matrices that map the low byte to the low, the high to the high, the high to the low, and the low to the high.
type Matrices = [u64; 4];

/// The matrices of each constant whose high byte is zero, and of each whose low byte is zero.
static BYTE_MATRICES: LazyLock<[Vec<Matrices>; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| (0..256).map(|byte| compute_matrices(byte << shift)).collect()));

fn compute_matrices(constant: GfElement) -> Matrices {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let products: [GfElement; 16] = array::from_fn(|bit| tables::mul(constant, log[1 << bit], exp, log));
    [(0, 0), (8, 8), (8, 0), (0, 8)].map(|(first_input, first_output)| {
        // Byte 7 - i of a matrix selects the input bits whose parity is output bit i.
        let get_entry = |row, column: usize| (products[first_input + column] >> (first_output + row)) as u8 & 1;
        u64::from_be_bytes(array::from_fn(|row| (0..8).map(|column| get_entry(row, column) << column).sum()))
    })
}

/// An instance proves that the CPU has the target features that this module enables.
pub struct GfniEngine {
    exp: &'static tables::Exp,
    skew: &'static tables::Skew,
    byte_matrices: &'static [Vec<Matrices>; 2],
}

impl GfniEngine {
    /// Returns `None` if the CPU lacks AVX-512 or GFNI, or if they are disabled.
    pub fn new() -> Option<GfniEngine> {
        let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("gfni");
        (is_supported && !slotsim_pairing::is_avx512_disabled()).then(|| GfniEngine {
            exp: &tables::get_exp_log().exp,
            skew: tables::get_skew(),
            byte_matrices: &BYTE_MATRICES,
        })
    }

    /// Returns a function that multiplies a block by `constant`.
    #[inline]
    #[target_feature(enable = "avx512f,gfni")]
    fn create_multiplier(&self, constant: GfElement) -> impl Fn(__m512i) -> __m512i {
        let [low, high] = [0, 1].map(|index| self.byte_matrices[index][usize::from(constant.to_le_bytes()[index])]);
        let get_matrix = |index: usize| (low[index] ^ high[index]) as i64;
        let pack_halves = |first, second| _mm512_mask_set1_epi64(_mm512_set1_epi64(first), 0xf0, second);
        let (direct, crossed) = (pack_halves(get_matrix(0), get_matrix(1)), pack_halves(get_matrix(2), get_matrix(3)));
        move |block| {
            let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(block, block);
            let direct_part = _mm512_gf2p8affine_epi64_epi8::<0>(block, direct);
            _mm512_xor_si512(direct_part, _mm512_gf2p8affine_epi64_epi8::<0>(swapped, crossed))
        }
    }

    /// Runs the additive FFT or its inverse, with the parameters of [`Engine::fft`].
    #[target_feature(enable = "avx512f,gfni")]
    fn transform_shards<const IS_INVERSE: bool>(
        &self,
        shards: &mut ShardsRefMut,
        offset: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        for level in 0..size.ilog2() {
            let distance = if IS_INVERSE { 1 << level } else { size >> (level + 1) };
            for start in (0..truncated_size).step_by(2 * distance) {
                // The skew table represents zero as `GF_MODULUS`.
                let logarithm = self.skew[skew_delta + start + distance - 1];
                let constant = if logarithm == GF_MODULUS { 0 } else { self.exp[usize::from(logarithm)] };
                let multiply = self.create_multiplier(constant);
                for index in start..start + distance {
                    let (first_shard, second_shard) = shards.dist2_mut(offset + index, distance);
                    for (first_block, second_block) in zip(first_shard, second_shard) {
                        let (mut first, mut second) = (load_block(first_block), load_block(second_block));
                        if IS_INVERSE {
                            second = _mm512_xor_si512(second, first);
                            first = _mm512_xor_si512(first, multiply(second));
                        } else {
                            first = _mm512_xor_si512(first, multiply(second));
                            second = _mm512_xor_si512(second, first);
                        }
                        store_block(first_block, first);
                        store_block(second_block, second);
                    }
                }
            }
        }
    }

    #[target_feature(enable = "avx512f,gfni")]
    fn multiply_blocks(&self, blocks: &mut [Block], logarithm: GfElement) {
        let multiply = self.create_multiplier(self.exp[usize::from(logarithm)]);
        for block in blocks {
            store_block(block, multiply(load_block(block)));
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,gfni")]
fn load_block(block: &Block) -> __m512i {
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    unsafe { transmute(*block) }
}

#[inline]
#[target_feature(enable = "avx512f,gfni")]
fn store_block(block: &mut Block, value: __m512i) {
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    *block = unsafe { transmute::<__m512i, Block>(value) };
}

impl Engine for GfniEngine {
    fn fft(&self, shards: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { self.transform_shards::<false>(shards, offset, size, truncated_size, skew_delta) }
    }

    fn ifft(&self, shards: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { self.transform_shards::<true>(shards, offset, size, truncated_size, skew_delta) }
    }

    fn mul(&self, blocks: &mut [Block], logarithm: GfElement) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { self.multiply_blocks(blocks, logarithm) }
    }
}
