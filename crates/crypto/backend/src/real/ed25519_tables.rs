//! Ed25519 verification with precomputed multiples of the builders' keys.
//!
//! Every node verifies two signatures of the winning builder in each slot. A table replaces the 253 doublings of such a
//! verification by additions. It accepts the same signatures as `ed25519_zebra`, namely those of ZIP 215.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{Scalar, traits::IsIdentity};
use sha2::{Digest, Sha512};
use std::collections::HashMap;
use std::iter::successors;

/// Each byte of a scalar becomes a signed digit. Its 253 bits leave room for the last carry.
const DIGIT_COUNT: usize = 32;
const MAX_DIGIT: usize = 128;

/// Row i has the point times 256^i times each digit from 1 to [`MAX_DIGIT`], which takes 655 kB in all.
struct Multiples(Vec<[EdwardsPoint; MAX_DIGIT]>);

impl Multiples {
    fn new(point: EdwardsPoint) -> Multiples {
        let create_row = |base: EdwardsPoint| {
            let mut row = [base; MAX_DIGIT];
            (1..MAX_DIGIT).for_each(|index| row[index] = row[index - 1] + base);
            row
        };
        let get_next_row = |row: &[_; MAX_DIGIT]| Some(create_row(row[MAX_DIGIT - 1] + row[MAX_DIGIT - 1]));
        Multiples(successors(Some(create_row(point)), get_next_row).take(DIGIT_COUNT).collect())
    }

    /// Returns points whose sum is `scalar` times the table's point. Copying them first overlaps their cache misses.
    fn list_terms(&self, scalar: &Scalar) -> Vec<EdwardsPoint> {
        let (mut terms, mut carry) = (Vec::with_capacity(DIGIT_COUNT), 0);
        for (row, byte) in self.0.iter().zip(scalar.to_bytes()) {
            let digit = usize::from(byte) + carry;
            carry = usize::from(digit > MAX_DIGIT);
            match digit % (2 * MAX_DIGIT) {
                0 => {}
                1..=MAX_DIGIT => terms.push(row[digit - 1]),
                _ => terms.push(-row[2 * MAX_DIGIT - digit - 1]),
            }
        }
        terms
    }
}

pub struct Ed25519Tables {
    basepoint: Multiples,
    negated_keys: HashMap<[u8; 32], Multiples>,
}

impl Ed25519Tables {
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> Ed25519Tables {
        let create_table = |key: &[u8; 32]| Some((*key, Multiples::new(-CompressedEdwardsY(*key).decompress()?)));
        Ed25519Tables {
            basepoint: Multiples::new(ED25519_BASEPOINT_POINT),
            negated_keys: keys.filter_map(create_table).collect(),
        }
    }

    /// Returns `None` if `key` has no table.
    pub fn verify_signature(&self, key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> Option<bool> {
        let (negated_key, [commitment, response]) = (self.negated_keys.get(key)?, bytemuck::cast(*signature));
        let hash = Sha512::new().chain_update(commitment).chain_update(key).chain_update(message).finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let response = Option::from(Scalar::from_canonical_bytes(response));
        Some(response.zip(CompressedEdwardsY(commitment).decompress()).is_some_and(|(response, commitment)| {
            let terms = [self.basepoint.list_terms(&response), negated_key.list_terms(&challenge)];
            terms.iter().flatten().fold(-commitment, |sum, term| sum + term).mul_by_cofactor().is_identity()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use ed25519_zebra::{Signature, SigningKey, VerificationKey};

    #[track_caller]
    fn verify_both_ways(tables: &Ed25519Tables, key: [u8; 32], message: &[u8], signature: [u8; 64]) -> bool {
        let expected =
            VerificationKey::try_from(key).unwrap().verify(&Signature::from_bytes(&signature), message).is_ok();
        assert_eq!(tables.verify_signature(&key, message, &signature), Some(expected));
        expected
    }

    #[test]
    fn terms_add_up_to_the_product_for_extreme_digits() {
        let multiples = Multiples::new(ED25519_BASEPOINT_POINT);
        let scalars = (0..=255).map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        for scalar in scalars.chain((0..=255u8).flat_map(|value| [Scalar::from(value), -Scalar::from(value)])) {
            assert_eq!(multiples.list_terms(&scalar).iter().sum::<EdwardsPoint>(), EdwardsPoint::mul_base(&scalar));
        }
    }

    #[test]
    fn valid_and_altered_signatures_get_the_verdict_of_the_library() {
        let secret = SigningKey::from([7; 32]);
        let key: [u8; 32] = VerificationKey::from(&secret).into();
        let tables = Ed25519Tables::new([key].iter());
        for bit in 0..512usize {
            let message = bit.to_le_bytes();
            let mut signature = secret.sign(&message).to_bytes();
            assert!(verify_both_ways(&tables, key, &message, signature));
            assert!(!verify_both_ways(&tables, key, b"other", signature));
            signature[bit / 8] ^= 1 << (bit % 8);
            assert!(!verify_both_ways(&tables, key, &message, signature));
        }
        assert_eq!(tables.verify_signature(&[0; 32], b"", &[0; 64]), None);
    }

    #[test]
    fn points_of_small_order_are_accepted_and_a_response_beyond_the_order_is_not() {
        let points = EIGHT_TORSION.map(|point| point.compress().0);
        let (tables, mut order) = (Ed25519Tables::new(points.iter()), (-Scalar::ONE).to_bytes());
        order[0] += 1;
        for (key, commitment) in points.into_iter().flat_map(|key| points.map(|commitment| (key, commitment))) {
            assert!(verify_both_ways(&tables, key, b"", bytemuck::cast([commitment, [0; 32]])));
            assert!(!verify_both_ways(&tables, key, b"", bytemuck::cast([commitment, order])));
        }
    }
}
