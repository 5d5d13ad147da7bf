//! Finds the outage that leaves the fewest distinct shards, if the validators have equal stakes.

use slotsim_types::{Bitmap, Config, NodeId};

/// Returns the fewest distinct shards that remain when up to `down_count` of the `holders` fail.
///
/// A holder has C consecutive shards of the cycle, so it adds those before the first one of the next remaining holder, and at most
/// C. The search charges C for a holder whose successor fails. That is too much only if the failure removes no shard, and another
/// outage then leaves the same shards without it.
pub(super) fn count_shards_after_outage(config: &Config, holders: &Bitmap, down_count: usize) -> usize {
    const IMPOSSIBLE: u32 = u32::MAX / 2;
    let cycle = (0u32..).zip(config.iter_shard_cycle(0));
    let positions =
        Vec::from_iter(cycle.filter(|&(_, index)| holders.contains(NodeId(index))).map(|(position, _)| position));
    let Some(first_position) = positions.first() else { return 0 };
    let next_positions = positions[1..].iter().copied().chain([first_position + config.validator_count]);
    let custody_count = config.get_custody_count() as u32;
    let count_shards = |is_first_up: bool| {
        // Indexed by the failures among the earlier holders: their fewest shards if the current holder is down, and if it is up.
        let mut counts = vec![[IMPOSSIBLE; 2]; down_count + 1];
        counts[0][usize::from(is_first_up)] = 0;
        for (position, next_position) in positions.iter().zip(next_positions.clone()) {
            let (own_count, mut count_if_down) = (custody_count.min(next_position - position), IMPOSSIBLE);
            for [next_down, next_up] in &mut counts {
                let (down, up) = (std::mem::replace(&mut count_if_down, *next_down), *next_up);
                (*next_down, *next_up) = (down.min(up + custody_count), down.min(up + own_count));
            }
        }
        counts.iter().map(|count| count[usize::from(is_first_up)]).fold(IMPOSSIBLE, u32::min)
    };
    count_shards(true).min(count_shards(false)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_equals_the_enumeration_of_all_outages() {
        for (validator_count, custody_count) in [(7, 2), (8, 3), (9, 2), (10, 4)] {
            let config = Config { custody_count: Some(custody_count), ..Config::new_uniform(validator_count, 1) };
            let select_nodes = |mask: u32| config.iter_validators().filter(move |node| mask >> node.0 & 1 == 1);
            let count_shards = |mask| {
                Bitmap::from_iter(select_nodes(mask).flat_map(|node| config.iter_custody_indices(node)).map(NodeId))
                    .len()
            };
            let shard_counts = Vec::from_iter((0..1 << validator_count).map(count_shards));
            for (holders, down_count) in (0..1u32 << validator_count).flat_map(|mask| (0..4).map(move |it| (mask, it)))
            {
                let subsets =
                    (0..=holders).filter(|it| it & !holders == 0 && (it ^ holders).count_ones() <= down_count);
                let expected = subsets.map(|mask| shard_counts[mask as usize]).min().unwrap();
                let found = count_shards_after_outage(&config, &select_nodes(holders).collect(), down_count as usize);
                assert_eq!(found, expected, "holders {holders:b} of {validator_count}, {down_count} down");
            }
        }
    }
}
