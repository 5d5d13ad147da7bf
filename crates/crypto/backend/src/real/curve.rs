//! Safe wrappers of the BLS12-381 operations that blst's `min_sig` API does not expose separately.

use blst::{blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, min_sig};
use bytemuck::{Pod, Zeroable};
use std::ptr;

pub const PUBLIC_KEY_BYTES: usize = 192;

/// The ciphersuite for signatures in G1 whose keys are known to be well formed.
const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

pub struct SecretScalar(min_sig::SecretKey);

impl SecretScalar {
    pub fn derive(key_material: &[u8; 32]) -> SecretScalar {
        SecretScalar(min_sig::SecretKey::key_gen(key_material, &[]).expect("32 bytes of key material are sufficient"))
    }

    /// Returns the key whose signature is the sum of those of `keys`; `None` if that key is zero.
    pub fn sum<'a>(keys: impl Iterator<Item = &'a SecretScalar>) -> Option<SecretScalar> {
        let (mut sum, mut bytes) = (blst::blst_scalar::default(), [0; 32]);
        for key in keys {
            let (earlier_sum, scalar): (_, &blst::blst_scalar) = (sum.clone(), (&key.0).into());
            // SAFETY: every pointer comes from a reference.
            unsafe { blst::blst_sk_add_n_check(&mut sum, &earlier_sum, scalar) };
        }
        // SAFETY: `bytes` has the 32 bytes of a scalar.
        unsafe { blst::blst_bendian_from_scalar(bytes.as_mut_ptr(), &sum) };
        min_sig::SecretKey::from_bytes(&bytes).ok().map(SecretScalar)
    }

    pub fn encode_public_key(&self) -> [u8; PUBLIC_KEY_BYTES] {
        self.0.sk_to_pk().serialize()
    }

    /// Returns the compressed signature of `message`.
    pub fn sign(&self, message: &MessagePoint) -> [u8; 48] {
        let (signature, mut bytes) = (slotsim_pairing::multiply_g1(&message.0, (&self.0).into()), [0; 48]);
        // SAFETY: every pointer comes from a reference, and `bytes` has the 48 bytes of a compressed point.
        unsafe { blst::blst_p1_compress(bytes.as_mut_ptr(), &signature) };
        bytes
    }
}

/// A message hashed to G1.
#[derive(Clone, Copy)]
pub struct MessagePoint(pub blst_p1);

impl MessagePoint {
    pub fn compute(message: &[u8]) -> MessagePoint {
        let mut point = blst_p1::default();
        let (suite, suite_length) = (CIPHERSUITE.as_ptr(), CIPHERSUITE.len());
        // SAFETY: each pointer is passed with the length of its slice; the null augmentation has length 0.
        unsafe {
            blst::blst_hash_to_g1(&mut point, message.as_ptr(), message.len(), suite, suite_length, ptr::null(), 0)
        };
        MessagePoint(point)
    }
}

/// A public key, or a sum of them, in affine coordinates.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct KeyPoint(pub blst_p2_affine);

// SAFETY: blst's points are arrays of 64-bit limbs without padding, and its arithmetic is memory-safe for any limbs.
unsafe impl Zeroable for KeyPoint {}
// SAFETY: as above.
unsafe impl Pod for KeyPoint {}

impl KeyPoint {
    pub fn get_generator() -> KeyPoint {
        // SAFETY: blst returns a pointer to a static.
        KeyPoint(unsafe { *blst::blst_p2_affine_generator() })
    }

    /// Checks that `bytes` is on the curve, but not that it is in the subgroup.
    pub fn decode(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Option<KeyPoint> {
        min_sig::PublicKey::deserialize(bytes).ok().map(|key| KeyPoint(key.into()))
    }

    pub fn encode(&self) -> [u8; PUBLIC_KEY_BYTES] {
        min_sig::PublicKey::from(self.0).serialize()
    }
}

/// A sum of public keys. The default is the empty sum.
#[derive(Clone, Copy, Default)]
pub struct KeySum(blst_p2);

impl KeySum {
    pub fn compute<'a>(keys: impl Iterator<Item = &'a KeyPoint>) -> KeySum {
        KeySum(slotsim_pairing::sum_g2(&keys.map(|key| &key.0).collect::<Vec<_>>()))
    }

    pub fn add(self, other: KeySum) -> KeySum {
        // blst's addition takes constant time, and most corrections of a known sum are empty.
        if other.0.z == Default::default() {
            return self;
        }
        let mut sum = blst_p2::default();
        // SAFETY: every pointer comes from a reference.
        unsafe { blst::blst_p2_add_or_double(&mut sum, &self.0, &other.0) };
        KeySum(sum)
    }

    pub fn negate(mut self) -> KeySum {
        // SAFETY: the pointer comes from a reference.
        unsafe { blst::blst_p2_cneg(&mut self.0, true) };
        self
    }

    pub fn to_affine(self) -> KeyPoint {
        let mut point = blst_p2_affine::default();
        // SAFETY: every pointer comes from a reference.
        unsafe { blst::blst_p2_to_affine(&mut point, &self.0) };
        KeyPoint(point)
    }
}

/// The claim that `signature` encodes a non-zero element s of G1 with e(s, generator) * e(`message`, `negated_key`) = 1.
pub struct SignatureEquation {
    pub signature: [u8; 48],
    pub message: blst_p1_affine,
    pub negated_key: blst_p2_affine,
}

impl SignatureEquation {
    /// Returns `None` if `key` is infinity.
    pub fn new(signature: [u8; 48], message: &MessagePoint, key: KeySum) -> Option<SignatureEquation> {
        let (message, KeyPoint(negated_key)) = (convert_to_affine(&message.0), key.negate().to_affine());
        // blst encodes infinity as (0, 0).
        (negated_key != blst_p2_affine::default()).then_some(SignatureEquation { signature, message, negated_key })
    }

    /// Returns the signature if it is a point of the curve other than infinity. It may be outside G1.
    pub fn decode_signature(&self) -> Option<blst_p1_affine> {
        let point = min_sig::Signature::uncompress(&self.signature).ok()?.into();
        (point != blst_p1_affine::default()).then_some(point)
    }

    pub fn verify(&self) -> bool {
        self.decode_signature().is_some_and(|signature| {
            slotsim_pairing::is_in_g1(&signature)
                && slotsim_pairing::is_pairing_product_one(&signature, &self.message, &self.negated_key)
        })
    }
}

pub fn convert_to_affine(point: &blst_p1) -> blst_p1_affine {
    let mut affine = blst_p1_affine::default();
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_p1_to_affine(&mut affine, point) };
    affine
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_equals_that_of_the_standard_api() {
        let secret = SecretScalar::derive(&[7; 32]);
        let expected = secret.0.sign(b"message", CIPHERSUITE, &[]).compress();
        assert_eq!(secret.sign(&MessagePoint::compute(b"message")), expected);
    }
}
