//! The operations on blst's primitives: the implementation without IFMA.

mod field;
mod pairing;
mod points;

pub(crate) use field::{apply_frobenius, invert_element};
#[cfg(target_arch = "x86_64")]
pub(crate) use pairing::GENERATOR_LINES;
pub use pairing::compute_miller_product;
pub(crate) use pairing::{
    ScaledLine, apply_final_exponentiation, compute_fixed_product, compute_scaled_lines, raise_to_witness_exponent,
};
pub use points::{clear_cofactor, is_in_g1, multiply_by_randomizer, multiply_g1, sum_g2};
