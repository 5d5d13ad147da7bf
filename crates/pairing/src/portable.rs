//! The operations as calls of blst: the implementation without IFMA, and the reference of tests and benchmarks.

use blst::{blst_fp12, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar};

/// Returns e(`signature`, generator of G2) * e(`message`, `negated_key`).
pub fn compute_pairing_product(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
) -> blst_fp12 {
    let mut product = blst_fp12::default();
    // SAFETY: every pointer comes from a reference or is blst's static generator, and both arrays have 2 elements.
    unsafe {
        // One loop over both pairs shares its squarings, and the product needs one final exponentiation.
        let g2_points = [blst::blst_p2_affine_generator(), negated_key];
        let g1_points = [&raw const *signature, message];
        blst::blst_miller_loop_n(&mut product, g2_points.as_ptr(), g1_points.as_ptr(), 2);
    }
    product.final_exp()
}

/// See [`crate::is_in_g1`].
pub fn is_in_g1(point: &blst_p1_affine) -> bool {
    // SAFETY: the pointer comes from a reference.
    unsafe { blst::blst_p1_affine_in_g1(point) }
}

/// See [`crate::multiply_g1`].
pub fn multiply_g1(point: &blst_p1, scalar: &blst_scalar) -> blst_p1 {
    let mut product = blst_p1::default();
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_sign_pk_in_g2(&mut product, point, scalar) };
    product
}

/// See [`crate::sum_g2`]. It adds in affine coordinates, with one shared inversion for each level of a tree.
pub fn sum_g2(points: &[&blst_p2_affine]) -> blst_p2 {
    let mut sum = blst_p2::default();
    if !points.is_empty() {
        // SAFETY: a reference has the layout of a non-null pointer, and the slice is passed with its length.
        unsafe { blst::blst_p2s_add(&mut sum, points.as_ptr().cast(), points.len()) };
    }
    sum
}
