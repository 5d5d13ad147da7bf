//! One element of the base field, with its 8 limbs in one vector.
//!
//! # Bounds
//!
//! An element is *reduced* if its value is in (-p/2, 3p/2) and each limb is in (-2^12, 2^52 + 2^12). Products are
//! reduced. Additions do not carry: their results are integer combinations of reduced elements, and the sum of the
//! absolute coefficients is the *weight*. Every function accepts a weight of up to 500.

use blst::blst_fp;
use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, Mul, Sub},
};

pub const LIMB_BITS: u32 = 52;
pub const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// The limbs of p.
#[rustfmt::skip]
pub const MODULUS: [i64; 8] = [
    0xeffffffffaaab, 0xfeb153ffffb9f, 0x6b0f6241eabff, 0x12bf6730d2a0f,
    0x764774b84f385, 0x1ba7b6434bacd, 0x1ea397fe69a4b, 0x1a011,
];

/// 2^416 mod p. A Montgomery multiplication by it changes blst's factor 2^384 to 2^416.
#[rustfmt::skip]
const FROM_BLST_FACTOR: blst_fp = blst_fp { l: [
    0x44f6480ea8e9b9af, 0xa96f7d65766c8fe4, 0xe82efd4228b540fe,
    0x6723e5f0ade53b2e, 0x25ff6eb6fdd4230a, 0x14c8ee06ef23c24a,
] };

/// 2^352, which reverts [`FROM_BLST_FACTOR`].
const TO_BLST_FACTOR: blst_fp = blst_fp { l: [0, 0, 0, 0, 0, 1 << 32] };

/// The element x as signed limbs of radix 2^52 whose value is congruent to x * 2^416.
///
/// Only functions with the target features construct one, so an instance proves that the CPU has them.
#[derive(Clone, Copy)]
pub struct Fp(pub __m512i);

impl Fp {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_limbs(limbs: [i64; 8]) -> Fp {
        // SAFETY: both types are 64 bytes without invalid bit patterns.
        Fp(unsafe { transmute::<[i64; 8], __m512i>(limbs) })
    }

    #[inline]
    pub fn to_limbs(self) -> [i64; 8] {
        // SAFETY: both types are 64 bytes without invalid bit patterns.
        unsafe { transmute::<__m512i, [i64; 8]>(self.0) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn zero() -> Fp {
        Fp::from_limbs([0; 8])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[rustfmt::skip]
    pub fn one() -> Fp {
        Fp::from_limbs([
            0x6480ea8e9b9af, 0x65766c8fe444f, 0x8b540fea96f7d, 0x3b2ee82efd422,
            0xa6723e5f0ade5, 0xff6eb6fdd4230, 0xe06ef23c24a25, 0x14c8e,
        ])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_blst(element: &blst_fp) -> Fp {
        Fp::repack(&multiply_blst(element, &FROM_BLST_FACTOR))
    }

    /// Splits the words of `element` into limbs. The result is `element` / 2^32, because the Montgomery factors differ.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn repack(element: &blst_fp) -> Fp {
        // SAFETY: the mask selects the 6 words of `element`.
        let words = unsafe { _mm512_maskz_loadu_epi64(0x3f, element.l.as_ptr().cast()) };
        // Limb i starts at bit 52 * i, and may continue in the next word.
        let low_words = _mm512_permutexvar_epi64(_mm512_setr_epi64(0, 0, 1, 2, 3, 4, 4, 5), words);
        let high_words = _mm512_permutexvar_epi64(_mm512_setr_epi64(1, 1, 2, 3, 4, 5, 5, 6), words);
        let shifts = _mm512_setr_epi64(0, 52, 40, 28, 16, 4, 56, 44);
        let high_bits = _mm512_sllv_epi64(high_words, _mm512_sub_epi64(_mm512_set1_epi64(64), shifts));
        let limbs = _mm512_or_si512(_mm512_srlv_epi64(low_words, shifts), high_bits);
        Fp(_mm512_and_si512(limbs, _mm512_set1_epi64(LIMB_MASK)))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_blst(self) -> blst_fp {
        // The value is in (0, 3p), so it fits in 6 words, and its product with a factor below 2^353 is canonical.
        let limbs = (self.reduce() + Fp::from_limbs(MODULUS)).to_limbs();
        let (mut packed, mut pending_bits, mut word_count) = (blst_fp::default(), 0, 0);
        for (index, limb) in limbs.into_iter().enumerate() {
            let shift = index * LIMB_BITS as usize - 64 * word_count;
            pending_bits += i128::from(limb) << shift;
            if shift + LIMB_BITS as usize >= 64 {
                packed.l[word_count] = pending_bits as u64;
                pending_bits >>= 64;
                word_count += 1;
            }
        }
        multiply_blst(&packed, &TO_BLST_FACTOR)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_zero(self) -> bool {
        self.to_blst() == blst_fp::default()
    }

    /// Returns the same element with weight 1.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(self) -> Fp {
        // The top limb alone gives value / p with an error below 0.02, before rounding down.
        let top_limb = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), self.0);
        let quotient = _mm512_srai_epi64::<40>(_mm512_mul_epi32(top_limb, _mm512_set1_epi64((1 << 40) / MODULUS[7])));
        let limbs = _mm512_sub_epi64(self.0, _mm512_mullo_epi64(quotient, Fp::from_limbs(MODULUS).0));
        let carries = _mm512_alignr_epi64::<7>(_mm512_srai_epi64::<LIMB_BITS>(limbs), _mm512_setzero_si512());
        Fp(_mm512_add_epi64(_mm512_mask_and_epi64(limbs, 0x7f, limbs, _mm512_set1_epi64(LIMB_MASK)), carries))
    }
}

fn multiply_blst(left: &blst_fp, right: &blst_fp) -> blst_fp {
    let mut product = blst_fp::default();
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_fp_mul(&mut product, left, right) };
    product
}

impl Add for Fp {
    type Output = Fp;

    #[inline(always)]
    fn add(self, other: Fp) -> Fp {
        // SAFETY: `self` proves that the CPU has the target features.
        Fp(unsafe { _mm512_add_epi64(self.0, other.0) })
    }
}

impl Sub for Fp {
    type Output = Fp;

    #[inline(always)]
    fn sub(self, other: Fp) -> Fp {
        // SAFETY: `self` proves that the CPU has the target features.
        Fp(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }
}

impl Mul<i64> for Fp {
    type Output = Fp;

    #[inline(always)]
    fn mul(self, factor: i64) -> Fp {
        // SAFETY: `self` proves that the CPU has the target features.
        Fp(unsafe { _mm512_mullo_epi64(self.0, _mm512_set1_epi64(factor)) })
    }
}
