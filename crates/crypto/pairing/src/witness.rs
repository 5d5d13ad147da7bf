//! Residue witnesses, which replace the final exponentiation of a pairing check (Novakovic and Eagen, "On Proving
//! Pairings", 2024).
//!
//! Let f be the Miller product, and let the *easy part* of the final exponent be (p^6 - 1)(p^2 + 1). A witness is an
//! element c for which the easy part maps f * c^(p - z) to 1.
//!
//! - Soundness: r divides p - z, so the final exponentiation maps c^(p - z) to 1 for every non-zero c, and then f too.
//! - Completeness: if the pairing product is 1, the easy part maps f into the subgroup of order (p^4 - p^2 + 1)/r. That
//!   order is coprime to p - z and to the easy part, so c is a fixed power of f.
//!
//! The easy part removes every factor in Fp6. A witness is therefore scaled to a + w, and only a is stored.

use crate::{
    compute_miller_product,
    portable::{apply_frobenius, invert_element},
    raise_to_witness_exponent,
};
use blst::{blst_fp6, blst_fp12, blst_p1_affine, blst_p2_affine};

/// Returns a witness that [`verify_residue_witness`] accepts if [`crate::is_pairing_product_one`] is true.
pub fn compute_residue_witness(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
) -> blst_fp6 {
    let product = compute_miller_product(signature, message, negated_key, None);
    let mut conjugate = product;
    // SAFETY: the pointer comes from a reference.
    unsafe { blst::blst_fp12_conjugate(&mut conjugate) };
    let unitary = conjugate * invert_element(&product);
    let base = apply_frobenius::<2>(&unitary) * unitary;
    let bases = [base, apply_frobenius::<1>(&base), apply_frobenius::<2>(&base), apply_frobenius::<3>(&base)];
    let witness = raise_to_witness_exponent(&bases);
    (witness * invert_element(&blst_fp12 { fp6: [witness.fp6[1], blst_fp6::default()] })).fp6[0]
}

/// Returns true only if [`crate::is_pairing_product_one`] is true. A wrong `witness` gives false for any points.
pub fn verify_residue_witness(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
    witness: &blst_fp6,
) -> bool {
    // The default of `blst_fp12` is one, and that of `blst_fp6` is zero.
    let [one, zero] = blst_fp12::default().fp6;
    let witness = blst_fp12 { fp6: [*witness, one] };
    let product = compute_miller_product(signature, message, negated_key, Some(&witness));
    let product = product * apply_frobenius::<1>(&witness);
    // The power p^6 - 1 of an element is 1 if and only if the element is in Fp6 and is not zero.
    let [low_half, high_half] = (apply_frobenius::<2>(&product) * product).fp6;
    low_half != zero && high_half == zero
}
