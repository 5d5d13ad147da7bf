//! The quadratic extension Fp[i] / (i^2 + 1). The bounds of [`Fp`] apply to each component.

use super::{
    build_array,
    fp::Fp,
    lanes::{Columns, Lanes},
};
use blst::blst_fp2;
use std::ops::{Add, Mul, Sub};

#[derive(Clone, Copy)]
pub struct Fp2 {
    pub real: Fp,
    pub imaginary: Fp,
}

impl Fp2 {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_real(real: Fp) -> Fp2 {
        Fp2 { real, imaginary: Fp::zero() }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_blst(element: &blst_fp2) -> Fp2 {
        Fp2 { real: Fp::from_blst(&element.fp[0]), imaginary: Fp::from_blst(&element.fp[1]) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_blst(self) -> blst_fp2 {
        blst_fp2 { fp: [self.real.to_blst(), self.imaginary.to_blst()] }
    }

    /// Multiplies by 1 + i, which doubles the weight.
    #[inline(always)]
    pub fn multiply_by_nonresidue(self) -> Fp2 {
        Fp2 { real: self.real - self.imaginary, imaginary: self.real + self.imaginary }
    }
}

impl Add for Fp2 {
    type Output = Fp2;

    #[inline(always)]
    fn add(self, other: Fp2) -> Fp2 {
        Fp2 { real: self.real + other.real, imaginary: self.imaginary + other.imaginary }
    }
}

impl Sub for Fp2 {
    type Output = Fp2;

    #[inline(always)]
    fn sub(self, other: Fp2) -> Fp2 {
        Fp2 { real: self.real - other.real, imaginary: self.imaginary - other.imaginary }
    }
}

impl Mul<i64> for Fp2 {
    type Output = Fp2;

    #[inline(always)]
    fn mul(self, factor: i64) -> Fp2 {
        Fp2 { real: self.real * factor, imaginary: self.imaginary * factor }
    }
}

/// 8 sums of up to 33 products each, as Karatsuba's three partial products. Each sum is reduced only once.
pub struct ProductSums([Columns; 3]);

impl ProductSums {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn zero() -> ProductSums {
        ProductSums([Columns::zero(); 3])
    }

    /// Adds `left[i] * right[i]` to sum i.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_products(&mut self, left: &[Fp2; 8], right: &[Fp2; 8]) {
        let (left_real, right_real) = (build_array(|index| left[index].real), build_array(|index| right[index].real));
        let (left_real, right_real) = (Lanes::pack(left_real), Lanes::pack(right_real));
        self.0[0].add_product(left_real, right_real);
        let left_imaginary = Lanes::pack(build_array(|index| left[index].imaginary));
        let right_imaginary = Lanes::pack(build_array(|index| right[index].imaginary));
        self.0[1].add_product(left_imaginary, right_imaginary);
        self.0[2].add_product(left_real.add(left_imaginary), right_real.add(right_imaginary));
    }

    /// Returns the sums, with weight 1.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(&self) -> [Fp2; 8] {
        let [reals, imaginaries, sums] = &self.0;
        let (real, imaginary) =
            (reals.subtract(imaginaries).reduce(), sums.subtract(reals).subtract(imaginaries).reduce());
        build_array(|index| Fp2 { real: real[index], imaginary: imaginary[index] })
    }
}

/// Returns the products of up to 8 pairs, with weight 1.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_pairs<const N: usize>(pairs: [(Fp2, Fp2); N]) -> [Fp2; N] {
    let mut sums = ProductSums::zero();
    sums.add_products(&build_array(|index| pairs[index % N].0), &build_array(|index| pairs[index % N].1));
    let products = sums.reduce();
    build_array(|index| products[index])
}
