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

type Row = [EdwardsPoint; MAX_DIGIT];

/// Row i has a point times 256^i times each digit from 1 to [`MAX_DIGIT`], which takes 655 kB in all.
#[derive(Clone, Copy)]
struct Multiples<'a>(&'a [Row]);

/// Iterates over the rows of the [`Multiples`] of `point`.
fn iter_rows(point: EdwardsPoint) -> impl Iterator<Item = Row> {
    let create_row = |base: EdwardsPoint| {
        let mut row = [base; MAX_DIGIT];
        (1..MAX_DIGIT).for_each(|index| row[index] = row[index - 1] + base);
        row
    };
    let get_next_row = move |row: &Row| Some(create_row(row[MAX_DIGIT - 1] + row[MAX_DIGIT - 1]));
    successors(Some(create_row(point)), get_next_row).take(DIGIT_COUNT)
}

/// Asks for huge pages in the spare capacity of `rows`. Each fork and each exit then handles 512 times fewer page table entries.
fn request_huge_pages(_rows: &mut Vec<Row>) {
    #[cfg(target_os = "linux")]
    {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let range = _rows.spare_capacity_mut().as_mut_ptr_range();
        let start = range.start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        // SAFETY: the range is inside the allocation, and the advice changes no contents. A failure leaves small pages.
        unsafe { libc::madvise(start.cast(), range.end.addr().saturating_sub(start.addr()), libc::MADV_HUGEPAGE) };
    }
}

impl Multiples<'_> {
    /// Returns points whose sum is `scalar` times the table's point. Copying them first overlaps their cache misses.
    fn list_terms(self, scalar: &Scalar) -> Vec<EdwardsPoint> {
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
    /// The multiples of the basepoint, and then those of each negated key.
    rows: Vec<Row>,
    /// The index of each key's multiples.
    key_indices: HashMap<[u8; 32], usize>,
}

impl Ed25519Tables {
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> Ed25519Tables {
        let negate_key = |key: &[u8; 32]| Some((*key, -CompressedEdwardsY(*key).decompress()?));
        let (keys, points): (Vec<_>, Vec<_>) = keys.filter_map(negate_key).unzip();
        let mut rows = Vec::with_capacity((1 + points.len()) * DIGIT_COUNT);
        request_huge_pages(&mut rows);
        rows.extend([ED25519_BASEPOINT_POINT].into_iter().chain(points).flat_map(iter_rows));
        Ed25519Tables { rows, key_indices: keys.into_iter().zip(1..).collect() }
    }

    fn get_multiples(&self, index: usize) -> Multiples<'_> {
        Multiples(&self.rows[index * DIGIT_COUNT..][..DIGIT_COUNT])
    }

    /// Returns `None` if `key` has no table.
    pub fn verify_signature(&self, key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> Option<bool> {
        let negated_key = self.get_multiples(*self.key_indices.get(key)?);
        Some(split_signature(key, message, signature).is_some_and(|(commitment, response, challenge)| {
            let Some(commitment) = commitment.decompress() else { return false };
            let terms = [self.get_multiples(0).list_terms(&response), negated_key.list_terms(&challenge)];
            terms.iter().flatten().fold(-commitment, |sum, term| sum + term).mul_by_cofactor().is_identity()
        }))
    }
}

/// Returns the commitment, the response and the challenge of `signature`; `None` if the response is not canonical.
pub fn split_signature(
    key: &[u8; 32],
    message: &[u8],
    signature: &[u8; 64],
) -> Option<(CompressedEdwardsY, Scalar, Scalar)> {
    let [commitment, response] = bytemuck::cast(*signature);
    let hash = Sha512::new().chain_update(commitment).chain_update(key).chain_update(message).finalize();
    let response = Option::from(Scalar::from_canonical_bytes(response))?;
    Some((CompressedEdwardsY(commitment), response, Scalar::from_bytes_mod_order_wide(&hash.into())))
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
        let rows = Vec::from_iter(iter_rows(ED25519_BASEPOINT_POINT));
        let multiples = Multiples(&rows);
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
