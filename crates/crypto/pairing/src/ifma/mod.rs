//! The AVX-512 IFMA implementation.
//!
//! Formulas are written on single field elements. Each one passes up to 8 independent multiplications at a time to
//! `multiply_pairs`, so its cost is the number of those calls, not the number of multiplications.

mod fp;
mod fp12;
mod fp2;
mod g1;
mod g2;
mod lanes;
mod pairing;
#[cfg(test)]
mod tests;

use std::mem::MaybeUninit;

pub use g1::{clear_cofactor, is_in_g1, multiply_by_randomizer, multiply_g1};
pub use g2::sum_g2;
pub use pairing::{
    ScaledLine, apply_final_exponentiation, compute_fixed_product, compute_miller_product, convert_lines,
    raise_to_witness_exponent,
};

/// Returns whether the CPU has the target features that the functions of this module enable, and may use them.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq") && !crate::is_avx512_disabled()
}

/// Equals `std::array::from_fn`, which lacks the target features and therefore cannot inline a closure that has them.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn build_array<T: Copy, const N: usize>(get_element: impl Fn(usize) -> T) -> [T; N] {
    let mut array = [MaybeUninit::uninit(); N];
    for (index, element) in array.iter_mut().enumerate() {
        element.write(get_element(index));
    }
    // SAFETY: the loop has initialized every element, and `MaybeUninit<T>` has the layout of `T`.
    unsafe { array.as_ptr().cast::<[T; N]>().read() }
}
