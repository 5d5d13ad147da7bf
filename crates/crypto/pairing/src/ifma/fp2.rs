//! The quadratic extension Fp[i] / (i^2 + 1). The bounds of [`Fp`] apply to each component.

use super::{
    build_array,
    fp::Fp,
    lanes::{Columns, Factors, Lanes, reduce_columns},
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

/// Returns the operands of Karatsuba's three products: the real parts, the imaginary parts, and their sums.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn pack_factors(elements: &[Fp2; 8]) -> [Factors; 3] {
    let real = Lanes::pack(build_array(|index| elements[index].real));
    let imaginary = Lanes::pack(build_array(|index| elements[index].imaginary));
    [real.propagate_carries(), imaginary.propagate_carries(), real.add(imaginary).propagate_carries()]
}

/// 8 sums of up to 33 products each, as Karatsuba's three partial products. Each sum is reduced only once.
pub struct ProductSums([Columns; 3]);

impl ProductSums {
    /// Starts sum i with `left[i] * right[i]`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new(left: &[Fp2; 8], right: &[Fp2; 8]) -> ProductSums {
        let (left, right) = (pack_factors(left), pack_factors(right));
        ProductSums([
            Columns::zero().add_product(&left[0], &right[0]),
            Columns::zero().add_product(&left[1], &right[1]),
            Columns::zero().add_product(&left[2], &right[2]),
        ])
    }

    /// Adds `left[i] * right[i]` to sum i.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_products(&mut self, left: &[Fp2; 8], right: &[Fp2; 8]) {
        let (left, right) = (pack_factors(left), pack_factors(right));
        for (part, columns) in self.0.iter_mut().enumerate() {
            *columns = columns.add_product(&left[part], &right[part]);
        }
    }

    /// Returns the sums, with weight 1.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(&self) -> [Fp2; 8] {
        let [reals, imaginaries, sums] = &self.0;
        let [real, imaginary] =
            reduce_columns([reals.subtract(imaginaries), sums.subtract(reals).subtract(imaginaries)]);
        build_array(|index| Fp2 { real: real[index], imaginary: imaginary[index] })
    }
}

/// Returns the products of up to 8 pairs, with weight 1.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_pairs<const N: usize>(pairs: [(Fp2, Fp2); N]) -> [Fp2; N] {
    let (left, right) = (build_array(|index| pairs[index % N].0), build_array(|index| pairs[index % N].1));
    let products = ProductSums::new(&left, &right).reduce();
    build_array(|index| products[index])
}
