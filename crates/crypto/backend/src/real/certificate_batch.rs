//! Verifies many certificates at once, as one random linear combination.
//!
//! A certificate of whole groups has the total key minus those of its absent groups. By bilinearity any number of them needs one
//! pair for each group, one for the total and one for the signatures, and all of those points of G2 are fixed.

use super::curve::{KeyPoint, KeySum, MessagePoint};
use blst::{MultiPoint, blst_p1, blst_p1_affine};
use slotsim_pairing::{FixedKey, is_fixed_product_one, multiply_by_randomizer};
use slotsim_types::{Bitmap, NodeId};
use std::iter::zip;

pub struct GroupKeys {
    groups: Vec<Bitmap>,
    /// Those of the groups, the negated total key, and the generator.
    keys: Vec<FixedKey>,
}

impl GroupKeys {
    /// Returns `None` in the negligible case that a key has no [`FixedKey`].
    pub fn new(group_sums: &[(Vec<NodeId>, KeyPoint)]) -> Option<GroupKeys> {
        let sums = group_sums.iter().map(|(_, sum)| sum);
        let negated_total = KeySum::compute(sums.clone()).negate().to_affine();
        let points = sums.copied().chain([negated_total, KeyPoint::get_generator()]);
        let groups = group_sums.iter().map(|(members, _)| members.iter().copied().collect()).collect();
        Some(GroupKeys { groups, keys: points.map(|point| FixedKey::new(&point.0)).collect::<Option<_>>()? })
    }

    /// Returns the indices of the other groups if `signers` is a non-empty union of groups.
    pub fn list_absent_groups(&self, signers: &Bitmap) -> Option<Vec<usize>> {
        let (mut absent_groups, mut signer_count) = (Vec::new(), 0);
        for (index, group) in self.groups.iter().enumerate() {
            match signers.count_common(group) {
                0 => absent_groups.push(index),
                count if count == group.len() => signer_count += count,
                _ => return None,
            }
        }
        (signer_count > 0 && signer_count == signers.len()).then_some(absent_groups)
    }
}

#[derive(Default)]
pub struct CertificateBatch {
    signatures: Vec<blst_p1_affine>,
    randomizers: Vec<[u32; 2]>,
    /// The randomized messages of the certificates that lack each group, and then those of all certificates.
    message_sums: Vec<blst_p1>,
}

impl CertificateBatch {
    pub fn count_certificates(&self) -> usize {
        self.signatures.len()
    }

    /// `signature` must be in G1. The signers must not be able to predict `randomizer`.
    pub fn add_certificate(
        &mut self,
        GroupKeys { groups, .. }: &GroupKeys,
        (signature, message, absent_groups): (blst_p1_affine, &MessagePoint, &[usize]),
        randomizer: [u32; 2],
    ) {
        let point = multiply_by_randomizer(&message.0, randomizer);
        self.message_sums.resize(groups.len() + 1, blst_p1::default());
        absent_groups.iter().chain([&groups.len()]).for_each(|&index| add_point(&mut self.message_sums[index], &point));
        self.signatures.push(signature);
        self.randomizers.push(randomizer);
    }

    /// Returns whether every certificate is valid. An invalid one passes with a probability of 2^-64.
    pub fn verify_certificates(self, GroupKeys { keys, .. }: &GroupKeys) -> bool {
        let CertificateBatch { signatures, randomizers, message_sums: mut points } = self;
        if signatures.is_empty() {
            return true;
        }
        let sum_signatures = |half: usize| {
            let scalars = Vec::from_iter(randomizers.iter().flat_map(|randomizer| randomizer[half].to_le_bytes()));
            signatures.mult(&scalars, u32::BITS as usize)
        };
        let mut signature_sum = multiply_by_randomizer(&sum_signatures(1), [0, 1]);
        add_point(&mut signature_sum, &sum_signatures(0));
        points.push(signature_sum);
        let (points, keys): (Vec<_>, Vec<_>) =
            zip(points, keys).filter(|(point, _)| point.z != Default::default()).unzip();
        !points.is_empty()
            && is_fixed_product_one(&Vec::from_iter(zip(blst::p1_affines::from(&points).as_slice().to_vec(), keys)))
    }
}

fn add_point(sum: &mut blst_p1, point: &blst_p1) {
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_p1_add_or_double(sum, &{ *sum }, point) };
}
