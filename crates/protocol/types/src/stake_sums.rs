//! Sums the stake of a set of validators through a cache of each thread.
//!
//! Every node of a virtual run validates the same certificates, and a proposer asks about a growing set after each aggregate.
//! Without the cache, both take a time that is quadratic in the validators. It changes no result.

use crate::Bitmap;
use std::{cell::RefCell, collections::VecDeque, sync::Arc};

/// The nodes of a slot alternate between a few certificates and pieces of evidence.
const MAX_ENTRY_COUNT: usize = 8;

/// A smaller set is summed directly, and evicts no entry.
const MIN_CACHED_MEMBER_COUNT: usize = 64;

struct Entry {
    prefix_sums: Arc<[u128]>,
    members: Bitmap,
    sum: u128,
}

thread_local! {
    /// The newest entry is first.
    static ENTRIES: RefCell<VecDeque<Entry>> = const { RefCell::new(VecDeque::new()) };
}

/// Returns the sum of the weights of `members`. That of member i is `prefix_sums[i + 1] - prefix_sums[i]`, or 0 beyond the end.
pub(crate) fn sum_weights(prefix_sums: &Arc<[u128]>, members: &Bitmap) -> u128 {
    let sum_directly = |members: &Bitmap| -> u128 {
        let pairs = members.iter().filter_map(|member| prefix_sums.get(member.as_usize()..member.as_usize() + 2));
        pairs.map(|pair| pair[1] - pair[0]).sum()
    };
    if members.len() < MIN_CACHED_MEMBER_COUNT {
        return sum_directly(members);
    }
    ENTRIES.with_borrow_mut(|entries| {
        let candidates = entries.iter().filter(|entry| Arc::ptr_eq(&entry.prefix_sums, prefix_sums));
        if let Some(entry) = candidates.clone().find(|entry| entry.members == *members) {
            return entry.sum;
        }
        let count_differences =
            |entry: &Entry| entry.members.len() + members.len() - 2 * entry.members.count_common(members);
        let nearest = candidates.map(|entry| (count_differences(entry), entry)).min_by_key(|&(count, _)| count);
        let sum = match nearest.filter(|&(count, _)| count < members.len()) {
            Some((_, entry)) => {
                entry.sum + sum_directly(&members.subtract(&entry.members))
                    - sum_directly(&entry.members.subtract(members))
            }
            None => sum_directly(members),
        };
        entries.truncate(MAX_ENTRY_COUNT - 1);
        entries.push_front(Entry { prefix_sums: prefix_sums.clone(), members: members.clone(), sum });
        sum
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, derive_index};

    #[test]
    fn cached_sums_equal_direct_sums_for_repeated_and_changed_sets() {
        // The weights are 2i + 1 and 3.
        let tables: [Arc<[u128]>; 2] =
            [(0..=500).map(|index| index * index).collect(), (0..=500).map(|index| 3 * index).collect()];
        let mut sets = vec![Bitmap::default(); 12];
        for step in 0..5000 {
            let draw_index = |stream, bound| derive_index(1, stream, &[step], bound);
            let (set, table) = (&mut sets[draw_index("set", 12)], &tables[draw_index("table", 2)]);
            let first = draw_index("first", 520) as u32;
            let change = Bitmap::from_iter((first..first + draw_index("length", 30) as u32).map(NodeId));
            match draw_index("is_removed", 3) {
                0 => *set = set.subtract(&change),
                _ => set.union_with(&change),
            }
            let indices = set.iter().map(NodeId::as_usize).filter(|&index| index < 500);
            let expected: u128 = indices.map(|index| table[index + 1] - table[index]).sum();
            assert_eq!([sum_weights(table, set), sum_weights(table, set)], [expected; 2], "step {step}");
        }
    }
}
