//! The extension Fp2[w] / (w^6 - (1 + i)), which contains the values of the pairing.

use super::{
    build_array,
    fp::Fp,
    fp2::{Fp2, ProductSums, multiply_pairs},
};
use crate::portable;
use blst::{blst_fp6, blst_fp12};

/// The coefficients of w^0 to w^5. Every function accepts a weight of up to 125.
#[derive(Clone, Copy)]
pub struct Fp12(pub [Fp2; 6]);

impl Fp12 {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn one() -> Fp12 {
        Fp12(build_array(|power| Fp2::from_real(if power == 0 { Fp::one() } else { Fp::zero() })))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_blst(element: &blst_fp12) -> Fp12 {
        Fp12(build_array(|power| Fp2::from_blst(&element.fp6[power % 2].fp2[power / 2])))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_blst(self) -> blst_fp12 {
        blst_fp12 {
            fp6: build_array(|parity| blst_fp6 { fp2: build_array(|index| self.0[2 * index + parity].to_blst()) }),
        }
    }

    /// Returns the same element with weight 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(&self) -> Fp12 {
        Fp12(build_array(|power| Fp2 {
            real: self.0[power].real.reduce(),
            imaginary: self.0[power].imaginary.reduce(),
        }))
    }

    /// The weight of the result is the sum of both weights.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Fp12) -> Fp12 {
        Fp12(build_array(|power| self.0[power] + other.0[power]))
    }

    /// Raises to the power p^6, which inverts an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn conjugate(&self) -> Fp12 {
        Fp12(build_array(|power| self.0[power] * if power % 2 == 0 { 1 } else { -1 }))
    }

    /// Raises to the power p^`COUNT`. The result has weight 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn apply_frobenius<const COUNT: usize>(&self) -> Fp12 {
        Fp12::from_blst(&portable::apply_frobenius::<COUNT>(&self.to_blst()))
    }

    /// Returns the inverse with weight 1, or zero for zero.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn invert(&self) -> Fp12 {
        Fp12::from_blst(&portable::invert_element(&self.to_blst()))
    }

    /// The result has weight 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, other: &Fp12) -> Fp12 {
        self.multiply_by_terms(&[0, 1, 2, 3, 4, 5], &other.0)
    }

    /// Multiplies by the sum of `coefficients[i]` * w^`powers[i]`. The result has weight 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_terms(&self, powers: &[usize], coefficients: &[Fp2]) -> Fp12 {
        // The coefficients of `self` * w^power start at index 6 - power. Lanes 6 and 7 are unused.
        let wrapped: [Fp2; 14] =
            build_array(|index| if index < 6 { self.0[index].multiply_by_nonresidue() } else { self.0[index % 6] });
        let shift = |power: usize| wrapped[6 - power..].first_chunk().expect("8 elements start at index 6");
        let mut sums = ProductSums::new(shift(powers[0]), &[coefficients[0]; 8]);
        for index in 1..powers.len() {
            sums.add_products(shift(powers[index]), &[coefficients[index]; 8]);
        }
        let sums = sums.reduce();
        Fp12(build_array(|power| sums[power]))
    }

    /// The result has weight 4.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Fp12 {
        // With v = w^2, (a + bw)^2 = (a + b)(a + vb) - ab - vab + 2abw. Lanes 0 to 2 compute ab, and lanes 3 to 5 the
        // other product in Fp6.
        let [a0, b0, a1, b1, a2, b2] = self.0;
        let mut left = [[a0, a1, a2], [a0 + b0, a1 + b1, a2 + b2]];
        let spread_left = |left: [[Fp2; 3]; 2]| build_array(|lane| left[lane / 3 % 2][lane % 3]);
        let spread_right = |right: [Fp2; 2]| build_array(|lane| right[lane / 3 % 2]);
        let mut sums = ProductSums::new(&spread_left(left), &spread_right([b0, a0 + b2.multiply_by_nonresidue()]));
        for right in [[b1, a1 + b0], [b2, a2 + b1]] {
            left = [multiply_by_v(left[0]), multiply_by_v(left[1])];
            sums.add_products(&spread_left(left), &spread_right(right));
        }
        let [ab0, ab1, ab2, mixed @ ..] = sums.reduce();
        let vab = multiply_by_v([ab0, ab1, ab2]);
        Fp12([mixed[0] - ab0 - vab[0], ab0 * 2, mixed[1] - ab1 - vab[1], ab1 * 2, mixed[2] - ab2 - vab[2], ab2 * 2])
    }

    /// Squares an element of the cyclotomic subgroup (Granger and Scott). Weight n becomes 2n + 12.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_cyclotomic(&self) -> Fp12 {
        // With s = w^3, the element is a + bw + cw^2 over Fp4 = Fp2[s]. Each of the 3 squarings takes 2 products.
        let [a0, b0, c0, a1, b1, c1] = self.0;
        let mix = |low: Fp2, high: Fp2| (low + high, low + high.multiply_by_nonresidue());
        let [a_cross, b_cross, c_cross, a_mixed, b_mixed, c_mixed] =
            multiply_pairs([(a0, a1), (b0, b1), (c0, c1), mix(a0, a1), mix(b0, b1), mix(c0, c1)]);
        let get_low_half = |mixed: Fp2, cross: Fp2| mixed - cross - cross.multiply_by_nonresidue();
        Fp12([
            get_low_half(a_mixed, a_cross) * 3 - a0 * 2,
            c_cross.multiply_by_nonresidue() * 6 + b0 * 2,
            get_low_half(b_mixed, b_cross) * 3 - c0 * 2,
            a_cross * 6 + a1 * 2,
            get_low_half(c_mixed, c_cross) * 3 - b1 * 2,
            b_cross * 6 + c1 * 2,
        ])
    }
}

/// Multiplies an element of Fp6 = Fp2[v] / (v^3 - (1 + i)) by v.
#[inline(always)]
fn multiply_by_v([low, middle, high]: [Fp2; 3]) -> [Fp2; 3] {
    [high.multiply_by_nonresidue(), low, middle]
}
