//! What the coding rate, the custody count and the sample count guarantee. `docs/concepts/availability.md` derives it.

use serde::{Deserialize, Serialize};
use slotsim_types::{Availability, Config};

/// Follows from the settings alone. Only Q validators are sure to hold their shards of a proven payload (V3).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CodingGuarantees {
    pub data_shard_count: u32,
    pub custody_count: u32,
    pub storage_factor: f64,
    /// The most validators that may be down or Byzantine while a proven payload stays retrievable, whichever they are;
    /// `None` if Q holders may not suffice.
    pub tolerated_failure_count: Option<u32>,
    /// The same at the mean number of distinct shards, if the holders and the failed validators are drawn at random.
    pub tolerated_random_failure_count: Option<u32>,
    pub promised_failure_count: u32,
    pub is_below_promise: bool,
    /// Under `sampling`, bounds the expected share of validators that accept a payload with K - 1 released shards.
    pub false_acceptance_bound_percent: Option<f64>,
    /// The tolerance, as a sentence.
    pub message: String,
}

impl CodingGuarantees {
    pub fn new(config: &Config) -> CodingGuarantees {
        let count_spare_holders = |holder_count| Some(config.get_quorum().checked_sub(holder_count)? as u32);
        let tolerated_failure_count = count_spare_holders(config.get_holder_threshold());
        let promised_failure_count = config.validator_count / 3;
        let guarantees = CodingGuarantees {
            data_shard_count: config.get_data_shard_count() as u32,
            custody_count: config.get_custody_count() as u32,
            storage_factor: config.get_storage_factor(),
            tolerated_failure_count,
            tolerated_random_failure_count: count_spare_holders(count_random_holders(config)),
            promised_failure_count,
            is_below_promise: tolerated_failure_count < Some(promised_failure_count),
            false_acceptance_bound_percent: compute_false_acceptance_bound(config).map(|bound| 100.0 * bound),
            message: String::new(),
        };
        CodingGuarantees { message: guarantees.describe_tolerance(), ..guarantees }
    }

    pub(crate) fn describe_code(&self, validator_count: u32) -> String {
        format!(
            "any {} of {validator_count} shards rebuild a payload; each validator holds {}, in total {:.1} times the payload",
            self.data_shard_count, self.custody_count, self.storage_factor
        )
    }

    fn describe_tolerance(&self) -> String {
        let mut text = match self.tolerated_failure_count {
            Some(count) => {
                format!("a proven payload stays retrievable with any {count} of the validators down or Byzantine")
            }
            None => "a proven payload can be lost with no validator down".into(),
        };
        if let Some(count) = self.tolerated_random_failure_count.filter(|&it| Some(it) > self.tolerated_failure_count) {
            text += &format!(" (about {count} may fail at random)");
        }
        let relation = if self.is_below_promise { "is BELOW" } else { "covers" };
        format!("{text}, which {relation} the promised third of {}", self.promised_failure_count)
    }
}

/// Returns the fewest random validators that hold K distinct shards on average.
fn count_random_holders(config: &Config) -> usize {
    let (shard_count, custody_count) = (config.validator_count as usize, config.get_custody_count());
    let is_enough = |&holder_count: &usize| {
        let miss_probability = compute_subset_probability(shard_count, shard_count - holder_count, custody_count);
        shard_count as f64 * (1.0 - miss_probability) >= config.get_data_shard_count() as f64
    };
    (1..config.get_holder_threshold()).find(is_enough).unwrap_or(config.get_holder_threshold())
}

/// At most K - C validators get all of their own shards. Each draws its samples among at least Q - 1 others, of which at
/// most K - 2 are released.
fn compute_false_acceptance_bound(config: &Config) -> Option<f64> {
    let Availability::Sampling { sample_count } = config.availability else { return None };
    let holder_share = (config.get_holder_threshold() - 1) as f64 / f64::from(config.validator_count);
    let released_count = config.get_data_shard_count().saturating_sub(2);
    let candidate_count = (config.get_quorum() - 1).max(released_count).max(sample_count as usize);
    Some(holder_share * compute_subset_probability(candidate_count, released_count, sample_count as usize))
}

/// Returns the probability that `draw_count` distinct draws among `total_count` items all fall in a given subset.
fn compute_subset_probability(total_count: usize, subset_count: usize, draw_count: usize) -> f64 {
    (0..draw_count).map(|index| subset_count.saturating_sub(index) as f64 / (total_count - index) as f64).product()
}
