//! Sets of validators.

use crate::NodeId;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;

/// A set of validators: validator `i` is bit `i % 64` of word `i / 64`. Absent words are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
#[borsh(init = count_members)]
pub struct Bitmap {
    words: Vec<u64>,
    /// Kept, because every validator needs it for every certificate.
    #[borsh(skip)]
    member_count: usize,
}

impl Bitmap {
    /// Reverses [`Bitmap::as_words`]. It drops the zero words at the end, which insertions never produce.
    pub fn from_words(mut words: Vec<u64>) -> Bitmap {
        while words.pop_if(|word| *word == 0).is_some() {}
        let mut bitmap = Bitmap { words, member_count: 0 };
        bitmap.count_members();
        bitmap
    }

    fn count_members(&mut self) {
        self.member_count = self.words.iter().map(|word| word.count_ones() as usize).sum();
    }

    /// Adds `node` and returns whether it was absent.
    pub fn insert(&mut self, node: NodeId) -> bool {
        let word_index = node.as_usize() / 64;
        if word_index >= self.words.len() {
            self.words.resize(word_index + 1, 0);
        }
        let was_absent = !self.contains(node);
        self.words[word_index] |= 1 << (node.0 % 64);
        self.member_count += usize::from(was_absent);
        was_absent
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.words.get(node.as_usize() / 64).is_some_and(|word| word >> (node.0 % 64) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.member_count
    }

    pub fn is_empty(&self) -> bool {
        self.member_count == 0
    }

    /// Returns the number of validators in both sets.
    pub fn count_common(&self, other: &Bitmap) -> usize {
        self.words.iter().zip(&other.words).map(|(left, right)| (left & right).count_ones() as usize).sum()
    }

    pub fn union_with(&mut self, other: &Bitmap) {
        self.words.resize(self.words.len().max(other.words.len()), 0);
        self.words.iter_mut().zip(&other.words).for_each(|(left, right)| *left |= right);
        self.count_members();
    }

    /// Returns the members that are also in `other`.
    pub fn intersect(&self, other: &Bitmap) -> Bitmap {
        Bitmap::from_words(self.words.iter().zip(&other.words).map(|(own, other)| own & other).collect())
    }

    /// Returns the members that are not in `other`.
    pub fn subtract(&self, other: &Bitmap) -> Bitmap {
        let other_words = other.words.iter().chain(std::iter::repeat(&0));
        Bitmap::from_words(self.words.iter().zip(other_words).map(|(own, other)| own & !other).collect())
    }

    /// Returns whether every member is below `validator_count` and no word lies wholly beyond it.
    pub fn is_within(&self, validator_count: u32) -> bool {
        let (full_word_count, remainder) = (validator_count as usize / 64, validator_count % 64);
        self.words.len() <= full_word_count
            || (self.words.len() == full_word_count + 1
                && remainder > 0
                && self.words[full_word_count] >> remainder == 0)
    }

    /// Iterates over the members in increasing order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.words.iter().zip(0u32..).flat_map(|(&word, word_index)| {
            std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)))
                .take_while(|&word| word != 0)
                .map(move |word| NodeId(word_index * 64 + word.trailing_zeros()))
        })
    }

    pub fn as_words(&self) -> &[u64] {
        &self.words
    }

    pub fn get_wire_size(&self) -> usize {
        4 + 8 * self.words.len()
    }
}

impl FromIterator<NodeId> for Bitmap {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut bitmap = Bitmap::default();
        for node in nodes {
            bitmap.insert(node);
        }
        bitmap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn iterates_members_and_checks_bounds_across_words() {
        let members = [0, 63, 64, 127].map(NodeId);
        let bitmap: Bitmap = members.into_iter().collect();
        assert_eq!(bitmap.iter().collect::<Vec<_>>(), members);
        assert_eq!(bitmap.count_common(&[63, 65, 500].map(NodeId).into_iter().collect()), 1);
        let mut decoded: Bitmap = borsh::from_slice(&borsh::to_vec(&bitmap).unwrap()).unwrap();
        assert_eq!((decoded.len(), decoded.insert(NodeId(63))), (4, false));
        decoded.union_with(&[63, 200].map(NodeId).into_iter().collect());
        assert_eq!(decoded.len(), 5);
        assert_eq!([64, 127, 128, 129].map(|count| bitmap.is_within(count)), [false, false, true, true]);
    }
}
