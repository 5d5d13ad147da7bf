use slotsim_fixtures::create_uniform_config;
use slotsim_types::*;

#[test]
fn holder_threshold_is_exact_for_every_subset_of_validators() {
    for (validator_count, custody_count) in (1..=12).flat_map(|count| (1..=count).map(move |it| (count, it))) {
        for data_shard_count in custody_count..=validator_count {
            let mut config = create_uniform_config(validator_count, 1);
            (config.data_shard_count, config.custody_count) = (Some(data_shard_count), Some(custody_count));
            let mut max_insufficient_count = 0;
            for bits in 0..1 << validator_count {
                let [holders, others] =
                    [bits, !bits & ((1 << validator_count) - 1)].map(|word| Bitmap::from_words(vec![word]));
                let expected = ShardSet::from_holders(&config, holders.iter()).can_rebuild(&config);
                assert_eq!([config.can_rebuild(&holders), config.can_rebuild_without(&others)], [expected; 2]);
                max_insufficient_count = max_insufficient_count.max(if expected { 0 } else { holders.len() });
            }
            assert_eq!(max_insufficient_count + 1, config.get_holder_threshold(), "{config:?}");
        }
    }
}
