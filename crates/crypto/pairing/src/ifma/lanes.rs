//! Montgomery multiplication of 8 base field elements at a time, one in each lane.

use super::{
    build_array,
    fp::{Fp, LIMB_BITS, LIMB_MASK, MODULUS},
};
use std::arch::x86_64::*;

/// -1/p mod 2^52.
const NEGATED_MODULUS_INVERSE: i64 = 0x3fffcfffcfffd;

/// The multiple of p that makes an element of weight 500 positive. The sum of two such elements is below 2^12 * p, and
/// each of its limbs is below 2^62 in absolute value.
const OFFSET_FACTOR: i64 = 750;

/// 8 positive integers with signed limbs: vector i has limb i of each.
#[derive(Clone, Copy)]
pub struct Lanes([__m512i; 8]);

impl Lanes {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn pack(elements: [Fp; 8]) -> Lanes {
        // Carrying the offset keeps its limbs below 2^52.
        const OFFSET: [i64; 8] = {
            let (mut limbs, mut carry, mut index) = ([0; 8], 0, 0);
            while index < 8 {
                carry += OFFSET_FACTOR * MODULUS[index];
                limbs[index] = carry & LIMB_MASK;
                carry >>= LIMB_BITS;
                index += 1;
            }
            limbs
        };
        let offset = Fp::from_limbs(OFFSET);
        Lanes(transpose(build_array(|index| (elements[index] + offset).0)))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(self, other: Lanes) -> Lanes {
        Lanes(build_array(|index| _mm512_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn propagate_carries(self) -> Factors {
        let mut limbs = self.0;
        for index in 1..8 {
            limbs[index] = _mm512_add_epi64(limbs[index], _mm512_srai_epi64::<LIMB_BITS>(limbs[index - 1]));
        }
        Factors(limbs)
    }
}

/// [`Lanes`] whose carries are propagated. The upper 12 bits of a limb are not cleared, because IFMA ignores them.
#[derive(Clone, Copy)]
pub struct Factors([__m512i; 8]);

/// Repeats `$body` for `$index` in 0..8. Unlike a loop, this guarantees that the columns stay in registers.
macro_rules! unroll {
    ($index:ident => $body:block) => { unroll!($index => $body, 0 1 2 3 4 5 6 7) };
    ($index:ident => $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}

/// 8 signed sums of products before their reduction, as 16 columns of radix 2^52.
///
/// A product adds less than 2^56 to a column and less than 2^24 * p^2 < 2^-11 * 2^416 * p to the value, so the columns
/// do not overflow and the result is reduced for up to 100 added or subtracted products.
#[derive(Clone, Copy)]
pub struct Columns([__m512i; 16]);

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn zero() -> Columns {
        Columns([_mm512_setzero_si512(); 16])
    }

    // The 16 columns stay in registers only if this is inlined, and `inline(always)` excludes `target_feature`.
    #[inline(always)]
    pub fn add_product(self, Factors(left): &Factors, Factors(right): &Factors) -> Columns {
        let mut columns = self.0;
        // SAFETY: only a function with the target features constructs `self`, so the CPU has them.
        unsafe {
            unroll!(row => {
                unroll!(index => {
                    columns[row + index] = _mm512_madd52lo_epu64(columns[row + index], left[row], right[index]);
                    columns[row + index + 1] = _mm512_madd52hi_epu64(columns[row + index + 1], left[row], right[index]);
                });
            });
        }
        Columns(columns)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn subtract(&self, other: &Columns) -> Columns {
        Columns(build_array(|index| _mm512_sub_epi64(self.0[index], other.0[index])))
    }
}

/// Divides each sum by 2^416 modulo p. The results have weight 1.
///
/// Each row depends on the previous one, so interleaving the rows of `N` independent sums shortens the latency.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn reduce_columns<const N: usize>(mut sums: [Columns; N]) -> [[Fp; 8]; N] {
    let (zero, mask) = (_mm512_setzero_si512(), _mm512_set1_epi64(LIMB_MASK));
    unroll!(row => {
        for Columns(columns) in &mut sums {
            let quotient = _mm512_madd52lo_epu64(zero, columns[row], _mm512_set1_epi64(NEGATED_MODULUS_INVERSE));
            // The lowest partial product would round this column up to a multiple of 2^52.
            let carry = _mm512_srai_epi64::<LIMB_BITS>(_mm512_add_epi64(columns[row], mask));
            columns[row + 1] = _mm512_add_epi64(columns[row + 1], carry);
            unroll!(index => {
                let limb = _mm512_set1_epi64(MODULUS[index]);
                columns[row + index] = _mm512_madd52lo_epu64(columns[row + index], quotient, limb);
                columns[row + index + 1] = _mm512_madd52hi_epu64(columns[row + index + 1], quotient, limb);
            });
        }
    });
    build_array(|sum_index| {
        let columns = &sums[sum_index].0;
        let limbs = transpose(build_array(|index| {
            let column = columns[8 + index];
            let carry = if index == 0 { zero } else { _mm512_srai_epi64::<LIMB_BITS>(columns[7 + index]) };
            _mm512_add_epi64(if index == 7 { column } else { _mm512_and_si512(column, mask) }, carry)
        }));
        build_array(|index| Fp(limbs[index]))
    })
}

/// Transposes a matrix of 8 by 8 words: first within each block of 2 by 2, and then the blocks in 2 steps.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn transpose(rows: [__m512i; 8]) -> [__m512i; 8] {
    let mut rows: [__m512i; 8] = build_array(|index| match index % 2 {
        0 => _mm512_unpacklo_epi64(rows[index], rows[index + 1]),
        _ => _mm512_unpackhi_epi64(rows[index - 1], rows[index]),
    });
    for distance in [2, 4] {
        rows = build_array(|index| match index & distance {
            0 => _mm512_shuffle_i64x2::<0b10_00_10_00>(rows[index], rows[index + distance]),
            _ => _mm512_shuffle_i64x2::<0b11_01_11_01>(rows[index - distance], rows[index]),
        });
    }
    rows
}

/// Returns the products of up to 8 pairs, with weight 1.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_pairs<const N: usize>(pairs: [(Fp, Fp); N]) -> [Fp; N] {
    let products = multiply_lanes(&build_array(|index| pairs[index % N].0), &build_array(|index| pairs[index % N].1));
    build_array(|index| products[index])
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_lanes(left: &[Fp; 8], right: &[Fp; 8]) -> [Fp; 8] {
    let (left, right) = (Lanes::pack(*left).propagate_carries(), Lanes::pack(*right).propagate_carries());
    reduce_columns([Columns::zero().add_product(&left, &right)])[0]
}
