//! The other models use the thresholds only through the properties below. This one checks those for every set of validators,
//! under every assignment of stakes from 1 to 4 to between three and five validators, and under stakes whose shards are rounded.

use slotsim_spec::blocks::{self, Verifier};
use slotsim_spec::voting;
use slotsim_types::{
    Aggregate, Bitmap, BlockRef, Config, Digest, MAX_TOTAL_STAKE, NodeId, Signature, SigningDomain, Stake, Stakes,
    VerificationHint, View,
};

/// Accepts every signature.
struct MockVerifier<'a>(&'a Config);

impl<'a> Verifier<'a> for MockVerifier<'a> {
    fn get_config(&self) -> &'a Config {
        self.0
    }

    fn verify_signature(&mut self, _: NodeId, _: SigningDomain, _: &Digest, _: &Signature) -> bool {
        true
    }

    fn verify_signers(&mut self, _: &Aggregate, _: Option<&VerificationHint>) -> bool {
        true
    }
}

/// A set of validators is a bit mask.
fn check_stakes(stakes: &[Stake], nominal_shard_count: u32) {
    let config = Config {
        stakes: Some(Stakes::new(stakes, nominal_shard_count)),
        ..Config::new_uniform(stakes.len() as u32, 1)
    };
    let (rule, all) = (voting::find_rule("view-merge").unwrap(), (1u64 << stakes.len()) - 1);
    let sum_stake =
        |set: u64| (0..stakes.len()).filter(|index| set >> index & 1 == 1).map(|index| stakes[index]).sum::<Stake>();
    let create_bitmap = |set| Bitmap::from_words(vec![set]);
    let create_aggregate =
        |set| Aggregate { signers: create_bitmap(set), ..Aggregate::new_genesis_certificate(BlockRef::default()) };
    let is_quorum =
        |set| blocks::validate_certificate(&mut MockVerifier(&config), &create_aggregate(set), None).is_ok();
    let is_evidence = |set, view| rule.meets_threshold(&config, &create_aggregate(set), view);
    let may_be_faulty = |set| 3 * sum_stake(set) < sum_stake(all);
    let may_be_down = |set| 3 * sum_stake(set) <= sum_stake(all);
    for set in 0..=all {
        assert_eq!(is_quorum(set), may_be_down(all & !set), "progress of {set:b} with {stakes:?}");
        assert!(!(may_be_faulty(set) && is_evidence(set, View::Timely)), "validity of {set:b} with {stakes:?}");
        for other in (0..=all).filter(|_| is_quorum(set)) {
            let (common, remainder) = (set & other, set & !other);
            let conditions = [
                ("agreement", !(is_quorum(other) && may_be_faulty(common))),
                ("a timely quorum", !is_evidence(other & !set, View::Late)),
                ("some evidence", is_evidence(common, View::Timely) || is_evidence(remainder, View::Late)),
                ("availability", !may_be_down(other) || config.can_rebuild(&create_bitmap(remainder))),
            ];
            for (name, holds) in conditions {
                assert!(holds, "{name} fails for the quorum {set:b} and {other:b} with {stakes:?}");
            }
        }
    }
}

#[test]
fn thresholds_keep_their_guarantees_for_any_stakes() {
    for validator_count in 3..=5 {
        for digits in 0..4u32.pow(validator_count) {
            let stakes = select_stakes([1, 2, 3, 4], validator_count, digits);
            check_stakes(&stakes, stakes.iter().sum::<Stake>() as u32);
        }
    }
}

/// Few shards make the rounding as coarse as it can be. Differences of one unit decide the quorums of the large stakes.
#[test]
fn rounded_shards_keep_the_guarantees_of_exact_stakes() {
    let large = MAX_TOTAL_STAKE / 10;
    for values in [[1, 3, 10, 31], [1, large, large + 1, 2 * large - 1]] {
        for validator_count in 3..=5 {
            let assignments =
                (0..4u32.pow(validator_count)).map(|digits| select_stakes(values, validator_count, digits));
            for stakes in assignments.filter(|stakes| stakes.is_sorted()) {
                (1..=24).for_each(|nominal_shard_count| check_stakes(&stakes, nominal_shard_count));
            }
        }
    }
}

/// Each digit of `digits` in base 4 selects one of `values`.
fn select_stakes(values: [Stake; 4], validator_count: u32, digits: u32) -> Vec<Stake> {
    (0..validator_count).map(|index| values[(digits >> (2 * index) & 3) as usize]).collect()
}
