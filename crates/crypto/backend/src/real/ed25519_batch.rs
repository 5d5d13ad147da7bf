//! Verifies many Ed25519 signatures at once. Like a single check under ZIP 215, it multiplies by the cofactor.

use super::ed25519_tables::split_signature;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{Scalar, traits::IsIdentity, traits::VartimeMultiscalarMul};
use std::collections::BTreeMap;

/// The terms of a sum that is of small order if every signature is valid.
#[derive(Default)]
pub struct Ed25519Batch {
    /// Each with its randomizer.
    commitments: Vec<(u64, CompressedEdwardsY)>,
    key_factors: BTreeMap<[u8; 32], Scalar>,
    basepoint_factor: Scalar,
}

impl Ed25519Batch {
    pub fn count_signatures(&self) -> usize {
        self.commitments.len()
    }

    /// Returns false, and adds nothing, if `signature` is malformed. The signer must not be able to predict `randomizer`.
    pub fn add_signature(&mut self, key: &[u8; 32], message: &[u8], signature: &[u8; 64], randomizer: u64) -> bool {
        let Some((commitment, response, challenge)) = split_signature(key, message, signature) else { return false };
        self.commitments.push((randomizer, commitment));
        *self.key_factors.entry(*key).or_default() += Scalar::from(randomizer) * challenge;
        self.basepoint_factor -= Scalar::from(randomizer) * response;
        true
    }

    /// Returns whether every signature is valid. An invalid one passes with a probability of 2^-64.
    pub fn verify_signatures(self) -> bool {
        let commitments = self.commitments.into_iter().map(|(randomizer, point)| (randomizer.into(), point));
        let keys = self.key_factors.into_iter().map(|(key, factor)| (factor, CompressedEdwardsY(key)));
        let terms = commitments.chain(keys).map(|(factor, point)| (factor, point.decompress()));
        let (factors, points): (Vec<Scalar>, Vec<_>) =
            terms.chain([(self.basepoint_factor, Some(ED25519_BASEPOINT_POINT))]).unzip();
        EdwardsPoint::optional_multiscalar_mul(factors, points).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
    }
}
