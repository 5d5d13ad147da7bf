//! The BLS12-381 operations that dominate the CPU time of a live validator.
//!
//! On a CPU with AVX-512 IFMA, each operation spreads its field multiplications over 8 vector lanes. Any other CPU runs
//! [`portable`]. The results are the same for all points on the curves. Neither runs in constant time,
//! so both are unsuitable for keys of any value. `journal/decisions/pairing.md` has the design and its measurements.

mod exponents;
#[cfg(target_arch = "x86_64")]
mod ifma;
pub mod portable;
mod scalar;
#[cfg(test)]
mod tests;
mod witness;

pub use witness::{compute_residue_witness, verify_residue_witness};

use blst::{blst_fp12, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar};
use std::sync::LazyLock;

/// Returns whether the environment variable `SLOTSIM_DISABLE_AVX512` is 1. A benchmark sets it to measure the code
/// that a CPU without IFMA and GFNI runs.
pub fn is_avx512_disabled() -> bool {
    static IS_DISABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("SLOTSIM_DISABLE_AVX512").is_some_and(|value| value == "1"));
    *IS_DISABLED
}

/// Returns whether pairings use AVX-512 IFMA.
pub fn is_ifma_used() -> bool {
    #[cfg(target_arch = "x86_64")]
    return ifma::is_supported();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Calls the function of this name in `ifma` if the CPU supports it, and otherwise that in `portable`.
macro_rules! dispatch {
    ($function:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if ifma::is_supported() {
            // SAFETY: the CPU has every target feature that `ifma` enables.
            return unsafe { ifma::$function($($argument),*) };
        }
        portable::$function($($argument),*)
    }};
}

/// Returns whether e(`signature`, generator of G2) * e(`message`, `negated_key`) = 1. Checks no subgroup.
pub fn is_pairing_product_one(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
) -> bool {
    let product = apply_final_exponentiation(&compute_miller_product(signature, message, negated_key, None));
    // SAFETY: the pointer comes from a reference.
    unsafe { blst::blst_fp12_is_one(&product) }
}

fn compute_miller_product(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
    witness: Option<&blst_fp12>,
) -> blst_fp12 {
    dispatch!(compute_miller_product(signature, message, negated_key, witness))
}

fn apply_final_exponentiation(value: &blst_fp12) -> blst_fp12 {
    dispatch!(apply_final_exponentiation(value))
}

fn raise_to_witness_exponent(bases: &[blst_fp12; 4]) -> blst_fp12 {
    dispatch!(raise_to_witness_exponent(bases))
}

/// Returns (1 - z) * `point`, which is in G1 for every `point` on the curve. It costs half as much as [`is_in_g1`].
pub fn clear_cofactor(point: &blst_p1_affine) -> blst_p1 {
    dispatch!(clear_cofactor(point))
}

/// Returns whether `point`, which must be on the curve, is in the subgroup G1.
pub fn is_in_g1(point: &blst_p1_affine) -> bool {
    dispatch!(is_in_g1(point))
}

/// Returns `scalar` * `point`. `point` must be in G1, and `scalar` must be less than the order of G1.
pub fn multiply_g1(point: &blst_p1, scalar: &blst_scalar) -> blst_p1 {
    dispatch!(multiply_g1(point, scalar))
}

/// Returns (`randomizer[0]` + `randomizer[1]` * z^2) * `point`, in a quarter of the time of [`multiply_g1`]. `point` must be in G1.
/// Different randomizers give different factors modulo the order of G1.
pub fn multiply_by_randomizer(point: &blst_p1, randomizer: [u32; 2]) -> blst_p1 {
    dispatch!(multiply_by_randomizer(point, randomizer))
}

/// The lines of a point of G2 that many pairings use: 13 to 17 kB.
pub struct FixedKey {
    lines: Vec<portable::ScaledLine>,
    /// Used instead of `lines` if the CPU supports it.
    #[cfg(target_arch = "x86_64")]
    ifma_lines: Vec<ifma::ScaledLine>,
}

impl FixedKey {
    /// Returns `None` for infinity, and for a negligible share of the other points.
    pub fn new(point: &blst_p2_affine) -> Option<FixedKey> {
        let lines = portable::compute_scaled_lines(point)?;
        #[cfg(target_arch = "x86_64")]
        if ifma::is_supported() {
            // SAFETY: the CPU has every target feature that `ifma` enables.
            return Some(FixedKey { lines: Vec::new(), ifma_lines: unsafe { ifma::convert_lines(&lines) } });
        }
        Some(FixedKey {
            lines: lines.into(),
            #[cfg(target_arch = "x86_64")]
            ifma_lines: Vec::new(),
        })
    }
}

/// Returns whether the product of the pairings of `pairs` is 1. Their points must be in G1.
pub fn is_fixed_product_one(pairs: &[(blst_p1_affine, &FixedKey)]) -> bool {
    let product = apply_final_exponentiation(&compute_fixed_product(pairs));
    // SAFETY: the pointer comes from a reference.
    unsafe { blst::blst_fp12_is_one(&product) }
}

fn compute_fixed_product(pairs: &[(blst_p1_affine, &FixedKey)]) -> blst_fp12 {
    #[cfg(target_arch = "x86_64")]
    if ifma::is_supported() {
        let pairs = Vec::from_iter(pairs.iter().map(|(point, key)| (*point, &*key.ifma_lines)));
        // SAFETY: the CPU has every target feature that `ifma` enables.
        return unsafe { ifma::compute_fixed_product(&pairs) };
    }
    portable::compute_fixed_product(&Vec::from_iter(pairs.iter().map(|(point, key)| (*point, &*key.lines))))
}

/// Returns the sum of `points`, which must be on the curve of G2 or infinity.
pub fn sum_g2(points: &[&blst_p2_affine]) -> blst_p2 {
    dispatch!(sum_g2(points))
}
