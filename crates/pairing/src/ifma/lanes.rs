//! Montgomery multiplication of 8 base field elements at a time, one in each lane.

use super::{
    build_array,
    fp::{Fp, LIMB_BITS, LIMB_MASK, MODULUS},
};
use std::arch::x86_64::*;

/// -1/p mod 2^52.
const NEGATED_MODULUS_INVERSE: i64 = 0x3fffcfffcfffd;

/// The multiple of p that makes an element of weight 500 positive. The sum of two such elements is below 2^12 * p, and
/// each of its limbs is below 2^62 + 2^61 in absolute value.
const OFFSET_FACTOR: i64 = 750;

/// 8 positive integers: vector i has limb i of each.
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

    /// Propagates the carries. It does not clear the upper 12 bits of a limb, because IFMA ignores them.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn propagate_carries(self) -> [__m512i; 8] {
        let mut limbs = self.0;
        for index in 1..8 {
            limbs[index] = _mm512_add_epi64(limbs[index], _mm512_srai_epi64::<LIMB_BITS>(limbs[index - 1]));
        }
        limbs
    }
}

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

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_product(&mut self, left: Lanes, right: Lanes) {
        let (left, right, mut columns) = (left.propagate_carries(), right.propagate_carries(), self.0);
        unroll!(row => {
            unroll!(index => {
                columns[row + index] = _mm512_madd52lo_epu64(columns[row + index], left[row], right[index]);
                columns[row + index + 1] = _mm512_madd52hi_epu64(columns[row + index + 1], left[row], right[index]);
            });
        });
        self.0 = columns;
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn subtract(&self, other: &Columns) -> Columns {
        Columns(build_array(|index| _mm512_sub_epi64(self.0[index], other.0[index])))
    }

    /// Divides each sum by 2^416 modulo p. The results have weight 1.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(&self) -> [Fp; 8] {
        let (mut columns, zero, mask) = (self.0, _mm512_setzero_si512(), _mm512_set1_epi64(LIMB_MASK));
        unroll!(row => {
            let quotient = _mm512_madd52lo_epu64(zero, columns[row], _mm512_set1_epi64(NEGATED_MODULUS_INVERSE));
            // The lowest partial product would round this column up to a multiple of 2^52.
            let carry = _mm512_srai_epi64::<LIMB_BITS>(_mm512_add_epi64(columns[row], mask));
            columns[row + 1] = _mm512_add_epi64(columns[row + 1], carry);
            unroll!(index => {
                let limb = _mm512_set1_epi64(MODULUS[index]);
                columns[row + index] = _mm512_madd52lo_epu64(columns[row + index], quotient, limb);
                columns[row + index + 1] = _mm512_madd52hi_epu64(columns[row + index + 1], quotient, limb);
            });
        });
        let limbs = transpose(build_array(|index| {
            let column = columns[8 + index];
            let carry = if index == 0 { zero } else { _mm512_srai_epi64::<LIMB_BITS>(columns[7 + index]) };
            _mm512_add_epi64(if index == 7 { column } else { _mm512_and_si512(column, mask) }, carry)
        }));
        build_array(|index| Fp(limbs[index]))
    }
}

/// Transposes a matrix of 8 by 8 words. Each of the 3 steps rotates the 6 bits of a word's index by one.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn transpose(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    let halves = [_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11), _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15)];
    for _ in 0..3 {
        rows = build_array(|index| _mm512_permutex2var_epi64(rows[index / 2], halves[index % 2], rows[index / 2 + 4]));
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
    let mut columns = Columns::zero();
    columns.add_product(Lanes::pack(*left), Lanes::pack(*right));
    columns.reduce()
}
