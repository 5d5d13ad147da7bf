//! Verification hints: a point whose multiple by 1 - z is the signature, and a residue witness of the pairing check.
//!
//! Every such multiple is in G1, so the point replaces the signature's decompression and half of its subgroup check.

use super::curve::{SignatureEquation, convert_to_affine};
use blst::{blst_fp, blst_fp6, blst_p1, blst_p1_affine, blst_scalar, min_sig};
use slotsim_types::VerificationHint;
use std::iter::zip;

/// A big-endian element of the base field.
type FieldBytes = [u8; 48];

/// An uncompressed point.
const POINT_BYTES: usize = 2 * size_of::<FieldBytes>();
const _: () = assert!(VerificationHint::WIRE_SIZE == POINT_BYTES + 6 * size_of::<FieldBytes>());

/// The little-endian words of 1 / (1 - z) modulo the order of G1.
const COFACTOR_INVERSE: [u64; 4] = [0xffff000000000001, 0x1400480189fd0000, 0xa5e80b39939ed335, 0x73eda753299d7d47];

/// Returns `None` if the signature is malformed.
pub fn compute_hint(equation: &SignatureEquation) -> Option<VerificationHint> {
    let signature = equation.decode_signature()?;
    let (mut point, mut scalar) = (blst_p1::default(), blst_scalar::default());
    // SAFETY: every pointer comes from a reference, and `COFACTOR_INVERSE` has the 4 words of a scalar.
    unsafe {
        blst::blst_p1_from_affine(&mut point, &signature);
        blst::blst_scalar_from_uint64(&mut scalar, COFACTOR_INVERSE.as_ptr());
    }
    let preimage = convert_to_affine(&slotsim_pairing::multiply_g1(&point, &scalar));
    let witness = slotsim_pairing::compute_residue_witness(&signature, &equation.message, &equation.negated_key);
    let mut bytes = min_sig::Signature::from(preimage).serialize().to_vec();
    bytes.extend(witness.fp2.iter().flat_map(|pair| &pair.fp).flat_map(encode_element));
    Some(VerificationHint(bytes.try_into().expect("a point and 6 elements have the size of a hint")))
}

/// Returns true only if [`SignatureEquation::verify`] does.
pub fn verify_with_hint(equation: &SignatureEquation, hint: &VerificationHint) -> bool {
    recover_signature(&equation.signature, hint).is_some_and(|(signature, witness)| {
        slotsim_pairing::verify_residue_witness(&signature, &equation.message, &equation.negated_key, &witness)
    })
}

/// Returns the point of G1 that `signature` encodes, and the witness. Returns `None` unless the hint has a preimage of that point.
pub fn recover_signature(signature: &[u8; 48], hint: &VerificationHint) -> Option<(blst_p1_affine, blst_fp6)> {
    let (preimage, witness) = decode_hint(hint)?;
    let point = convert_to_affine(&slotsim_pairing::clear_cofactor(&preimage));
    (point != blst_p1_affine::default() && min_sig::Signature::from(point).compress() == *signature)
        .then_some((point, witness))
}

/// Returns `None` unless the point is on the curve and each element is below the field's modulus.
fn decode_hint(hint: &VerificationHint) -> Option<(blst_p1_affine, blst_fp6)> {
    let (point_bytes, witness_bytes) = hint.0.split_at(POINT_BYTES);
    let mut witness = blst_fp6::default();
    let elements = witness.fp2.iter_mut().flat_map(|pair| &mut pair.fp);
    let encodings: &[FieldBytes] = witness_bytes.as_chunks().0;
    for (element, bytes) in zip(elements, encodings) {
        // SAFETY: `element` is a reference, and `bytes` has the 48 bytes that blst reads.
        unsafe { blst::blst_fp_from_bendian(element, bytes.as_ptr()) };
        (encode_element(element) == *bytes).then_some(())?;
    }
    Some((min_sig::Signature::deserialize(point_bytes).ok()?.into(), witness))
}

fn encode_element(element: &blst_fp) -> FieldBytes {
    let mut bytes = [0; 48];
    // SAFETY: `element` is a reference, and `bytes` has the 48 bytes that blst writes.
    unsafe { blst::blst_bendian_from_fp(bytes.as_mut_ptr(), element) };
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::real::curve::{KeyPoint, KeySum, MessagePoint, SecretScalar};

    fn create_equation(signed_message: &[u8], claimed_message: &[u8]) -> SignatureEquation {
        let secret = SecretScalar::derive(&[7; 32]);
        let key = KeySum::compute(KeyPoint::decode(&secret.encode_public_key()).iter());
        let signature = secret.sign(&MessagePoint::compute(signed_message));
        SignatureEquation::new(signature, &MessagePoint::compute(claimed_message), key).unwrap()
    }

    #[test]
    fn hint_with_any_changed_byte_is_rejected() {
        let equation = create_equation(b"a", b"a");
        let hint = compute_hint(&equation).unwrap();
        assert!(verify_with_hint(&equation, &hint));
        for (index, mask) in (0..VerificationHint::WIRE_SIZE).flat_map(|index| [(index, 1), (index, 0x40)]) {
            let mut changed = hint.clone();
            changed.0[index] ^= mask;
            assert!(!verify_with_hint(&equation, &changed), "byte {index}, mask {mask}");
        }
    }

    #[test]
    fn signature_of_another_message_is_rejected_with_any_related_hint() {
        let forged = create_equation(b"a", b"b");
        for source in [&forged, &create_equation(b"a", b"a"), &create_equation(b"b", b"b")] {
            assert!(!verify_with_hint(&forged, &compute_hint(source).unwrap()));
        }
    }

    /// The pairing ignores a component of order 3, so only the multiplication by 1 - z can reject it.
    #[test]
    fn signature_outside_g1_is_rejected_despite_a_valid_witness() {
        let mut equation = create_equation(b"a", b"a");
        let (mut torsion, mut sum) = (blst_p1_affine::default(), blst_p1::default());
        // SAFETY: every pointer comes from a reference, and the array has the 6 words of an element.
        unsafe {
            blst::blst_fp_from_uint64(&mut torsion.y, [2, 0, 0, 0, 0, 0].as_ptr());
            blst::blst_p1_from_affine(&mut sum, &equation.decode_signature().unwrap());
            blst::blst_p1_add_or_double_affine(&mut sum, &{ sum }, &torsion);
        }
        let point = convert_to_affine(&sum);
        equation.signature = min_sig::Signature::from(point).compress();
        let mut hint = compute_hint(&equation).unwrap();
        let witness = decode_hint(&hint).unwrap().1;
        assert!(slotsim_pairing::verify_residue_witness(&point, &equation.message, &equation.negated_key, &witness));
        assert!(!equation.verify() && !verify_with_hint(&equation, &hint));
        hint.0[..POINT_BYTES].copy_from_slice(&min_sig::Signature::from(point).serialize());
        assert!(!verify_with_hint(&equation, &hint));
    }
}
