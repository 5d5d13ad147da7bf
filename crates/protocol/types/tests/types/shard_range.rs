use slotsim_fixtures::create_uniform_config;
use slotsim_types::*;

#[test]
fn ranges_cover_the_validators_within_the_message_limit() {
    for validator_count in (3..100).chain([1024, 1025, 10_000, 30_000]) {
        for shard_message_limit in [None, Some(MIN_SHARD_MESSAGE_LIMIT), Some(7)] {
            let config = Config { shard_message_limit, ..create_uniform_config(validator_count, 1) };
            assert!(config.iter_shard_ranges().flatten().eq(0..validator_count));
            assert!(config.iter_shard_ranges().count() <= config.get_shard_message_limit() as usize);
            assert!(config.get_shard_range_length() as usize <= config.get_witness_threshold());
            assert_eq!(config.has_shard_relays(), config.get_shard_range_length() > 1);
            assert_eq!(config.find_shard_range(u32::MAX), None);
        }
    }
}
