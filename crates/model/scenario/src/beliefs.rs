//! What each builder believes about the delivery of its blocks: `economics.proving_budget`, `economics.decision_time` and
//! their overrides.

use crate::settings::{EconomicsOverride, LatePayloadSettings, ProvingBudgetSettings, Settings};
use slotsim_types::{Config, GossipMode, INITIAL_WINDOW_BYTES, Nanos, NodeId, Timing, derive_random};
use slotsim_values::error::{SettingResult, check_range};
use slotsim_values::selection::{IndexRanges, NodeGroup, NodeSelection, NodeSet, SelectionScope};
use slotsim_values::units::{Duration, Share, SlotTime};
use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;

/// The fastest builder bids as if it had at least this chance, and the others in proportion to their speed. A block that
/// none expects to prove is therefore still built, and by one of the fastest.
pub(crate) const MIN_PROOF_PROBABILITY: f64 = 0.001;

/// What a hop adds under `announced` gossip, for the announcement, the request and the transfer of a chunk. It is
/// measured in journal/bugs/figures/results-too-slow-builder-still-wins.md.
const ANNOUNCED_HOP_ROUND_TRIP_COUNT: Nanos = 3;

/// No draw of the estimate's error or of the budget is expected beyond this many standard deviations.
pub(crate) const MAX_ERROR_DEVIATIONS: f64 = 4.0;

/// The budgets over which [`ProvingBudget::compute_conditional_probability`] averages.
const BUDGET_POINT_COUNT: u32 = 32;

/// The normal distribution of the longest proving time with which a block is proven, in nanoseconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProvingBudget {
    pub mean: f64,
    pub deviation: f64,
}

impl ProvingBudget {
    /// The result is rounded, so that it is exactly 0 or 1 far from the mean, whatever the error of the mean.
    /// The real proving time is lognormal around `proving_time`, with the sigma `estimate_error`.
    pub fn compute_proof_probability(self, proving_time: f64, estimate_error: f64) -> f64 {
        let excess = if estimate_error == 0.0 {
            (proving_time - self.mean) / self.deviation.max(1.0)
        } else {
            // The budget is taken as lognormal too, which is close while its deviation is small.
            let mean = self.mean.max(1.0);
            libm::log(proving_time / mean) / libm::hypot(estimate_error, self.deviation / mean)
        };
        let probability = libm::erfc(excess / SQRT_2) / 2.0;
        (probability / MIN_PROOF_PROBABILITY).round() * MIN_PROOF_PROBABILITY
    }

    /// Like [`Self::compute_proof_probability`], given that the budget is at least `min_budget`.
    fn compute_conditional_probability(self, proving_time: f64, estimate_error: f64, min_budget: f64) -> f64 {
        let min_budget = min_budget.max(self.get_certain_time());
        let min_score = ((min_budget - self.mean) / self.deviation.max(1.0)).min(MAX_ERROR_DEVIATIONS);
        let step = (MAX_ERROR_DEVIATIONS + 1.0 - min_score) / f64::from(BUDGET_POINT_COUNT);
        let (mut weighted_sum, mut total_weight) = (0.0, 0.0);
        for offset in (0..BUDGET_POINT_COUNT).map(|index| (f64::from(index) + 0.5) * step) {
            let budget = ProvingBudget { mean: min_budget + offset * self.deviation, deviation: 0.0 };
            let weight = libm::exp(-(min_score + offset) * (min_score + offset) / 2.0);
            weighted_sum += weight * budget.compute_proof_probability(proving_time, estimate_error);
            total_weight += weight;
        }
        weighted_sum / total_weight
    }

    /// Returns the latest time of a release that is certain to be in time. It may be negative.
    pub fn get_certain_time(self) -> f64 {
        self.mean - MAX_ERROR_DEVIATIONS * self.deviation
    }
}

/// The keys that an entry of `economics.overrides` can replace.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BeliefSettings {
    pub decision_time: Option<SlotTime>,
    pub proving_budget: Option<ProvingBudgetSettings>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Beliefs {
    pub settings: BeliefSettings,
    pub proving_budget: ProvingBudget,
    pub late_payloads: Option<LatePayloadSettings>,
    /// The offset in a slot at which a rational builder decides.
    pub decision_time: Nanos,
    /// The chance that a proof which is released at `decision_time` is in time.
    pub release_probability: f64,
    /// The probability under `proving_budget` that corresponds to `release_probability`.
    reference_probability: f64,
}

impl BeliefSettings {
    /// Returns the entry of `economics.overrides` that gives these values to `builders`, which must not be empty.
    pub fn create_override(self, builders: &NodeSet, validator_count: u32) -> EconomicsOverride {
        let indices = Vec::from_iter(builders.iter().map(|builder| (builder.0 - validator_count).to_string()));
        let indices: IndexRanges = indices.join(",").parse().expect("a list of indices is valid");
        let BeliefSettings { decision_time, proving_budget } = self;
        EconomicsOverride { builders: NodeSelection::Indices(indices), decision_time, proving_budget }
    }
}

impl Beliefs {
    /// `delivery_time` is the result of [`estimate_proof_delivery_time`].
    fn new(settings: BeliefSettings, timing: &Timing, delivery_time: Nanos) -> SettingResult<Beliefs> {
        let check_share = |key, share| check_range(key, share, Share::ZERO..=Share::ONE);
        let release_time = (timing.observation_deadline - delivery_time).max(0);
        let resolve_time = |key, time: SlotTime| {
            let range = Duration(0)..=Duration(timing.slot_duration);
            check_range(key, time.to_duration(timing.slot_duration), range).map(|duration| duration.0 as f64)
        };
        let proving_budget = match settings.proving_budget {
            Some(budget) => ProvingBudget {
                mean: resolve_time("proving_budget.mean", budget.mean)?,
                deviation: resolve_time("proving_budget.deviation", budget.deviation)?,
            },
            // `calibration` replaces this unless it makes every proof of the run certain.
            None => ProvingBudget { mean: release_time as f64, deviation: delivery_time as f64 / 4.0 },
        };
        let late_payloads = settings.proving_budget.and_then(|budget| budget.late_payloads);
        if let Some(late_payloads) = late_payloads {
            check_share("proving_budget.late_payloads.probability", late_payloads.probability)?;
        }
        let (decision_time, default_probability) = match settings.decision_time {
            Some(time) => {
                let range = Duration(0)..=Duration(timing.observation_deadline);
                let time = check_range("decision_time", time.to_duration(timing.slot_duration), range)?.0;
                (time, proving_budget.compute_proof_probability(time as f64, 0.0))
            }
            // `calibration` sets the time whenever it measures the budget.
            None => {
                let believed_time = settings.proving_budget.map_or(f64::MAX, |_| proving_budget.get_certain_time());
                (limit_decision_time(timing, release_time.min(believed_time as Nanos)), 1.0)
            }
        };
        let (release_probability, reference_probability) =
            match settings.proving_budget.and_then(|budget| budget.release_probability) {
                Some(share) => (
                    check_share("proving_budget.release_probability", share)?.as_f64(),
                    proving_budget.compute_proof_probability(decision_time as f64, 0.0),
                ),
                None => (default_probability, default_probability),
            };
        Ok(Beliefs {
            settings,
            proving_budget,
            late_payloads,
            decision_time,
            release_probability,
            reference_probability,
        })
    }

    /// Returns the chance of a proof that is held until `decision_time`. It is `release_probability` if the proof is ready
    /// by then, and falls in proportion to the probability under `proving_budget` for a longer `proving_time`.
    pub fn compute_held_proof_probability(&self, proving_time: f64, estimate_error: f64) -> f64 {
        // The proportion holds for each real proving time, and not for their average.
        if estimate_error > 0.0 && self.reference_probability < 1.0 {
            let (budget, decision_time) = (self.proving_budget, self.decision_time as f64);
            return self.release_probability
                * budget.compute_conditional_probability(proving_time, estimate_error, decision_time);
        }
        let probability = self.proving_budget.compute_proof_probability(proving_time, estimate_error);
        let is_ready = proving_time <= self.decision_time as f64;
        if probability >= self.reference_probability && (probability > 0.0 || is_ready) {
            return self.release_probability;
        }
        probability * (self.release_probability / self.reference_probability.max(MIN_PROOF_PROBABILITY))
    }
}

/// Validates the settings, and returns the beliefs of each builder.
pub(crate) fn resolve_beliefs(settings: &Settings, scope: SelectionScope) -> SettingResult<Vec<Beliefs>> {
    let (economics, config) = (&settings.economics, scope.config);
    let common = BeliefSettings { decision_time: economics.decision_time, proving_budget: economics.proving_budget };
    Beliefs::new(common, &config.timing, 0).map_err(|error| error.prefix_key("economics"))?;
    let mut builder_settings = vec![common; config.builder_count as usize];
    for (index, EconomicsOverride { builders, decision_time, proving_budget }) in economics.overrides.iter().enumerate()
    {
        let entry = BeliefSettings { decision_time: *decision_time, proving_budget: *proving_budget };
        let seed = derive_random(settings.seed, "economics-override", &[index as u64]);
        let group = NodeGroup { validators: None, builders: Some(builders.clone()) };
        let builders = Beliefs::new(entry, &config.timing, 0)
            .and_then(|_| group.check_rounding(scope))
            .and_then(|()| group.select_nodes(scope, seed, &NodeSet::default()));
        for builder in builders.map_err(|error| error.prefix_key(format!("economics.overrides.{index}")))?.iter() {
            let merged = &mut builder_settings[(builder.0 - config.validator_count) as usize];
            merged.decision_time = entry.decision_time.or(merged.decision_time);
            merged.proving_budget = entry.proving_budget.or(merged.proving_budget);
        }
    }
    // An estimate can take time in proportion to the validator count.
    let mut delivery_times = BTreeMap::new();
    let create_beliefs = |(builder, settings): (NodeId, BeliefSettings)| {
        let entry = delivery_times.entry(config.placements[builder.as_usize()].uplink_bits_per_second);
        Beliefs::new(settings, &config.timing, *entry.or_insert_with(|| estimate_proof_delivery_time(config, builder)))
    };
    config.iter_builders().zip(builder_settings).map(create_beliefs).collect()
}

/// Returns the latest valid decision time up to `time`. The builder's bid for the next slot must be able to carry the proof.
pub(crate) fn limit_decision_time(timing: &Timing, time: Nanos) -> Nanos {
    time.min(timing.observation_deadline).min(timing.slot_duration - timing.bid_cutoff).max(0)
}

/// Estimates the time from a proof's release by `builder` until nearly every validator has it.
fn estimate_proof_delivery_time(config: &Config, builder: NodeId) -> Nanos {
    let slow_start_round_count = match config.transport.is_ideal() {
        true => 0,
        false => config.proof_wire_bytes.div_ceil(INITIAL_WINDOW_BYTES).max(1).ilog2(),
    };
    if config.has_gossiped_proofs() {
        // At each hop through the mesh, a validator sends one copy to each mesh peer.
        let (gossip, size) = (&config.gossip, config.proof_wire_bytes as usize);
        let hop_count = 1 + config.validator_count.ilog(gossip.mesh_degree.max(2));
        let upload_times =
            config.iter_validators().map(|node| config.get_upload_time(node, gossip.mesh_degree as usize * size));
        let hop_time = upload_times.sum::<Nanos>() / Nanos::from(config.validator_count)
            + Nanos::from(slow_start_round_count) * gossip.round_trip_time
            + config.proof_verification_time;
        if gossip.mode == GossipMode::Announced {
            // Each chunk is forwarded at once, so the transfers of all hops overlap.
            let hop_latency = ANNOUNCED_HOP_ROUND_TRIP_COUNT * gossip.round_trip_time;
            return config.timing.round_to_tick(hop_time) + hop_latency * Nanos::from(hop_count);
        }
        return config.timing.round_to_tick(hop_time + gossip.round_trip_time / 2) * Nanos::from(hop_count);
    }
    // The builder sends two copies for each group, and a relay one for each member.
    let copy_count = 3 * config.validator_count.isqrt() as usize;
    let upload_time = config.get_upload_time(builder, copy_count * config.proof_wire_bytes as usize);
    let hop_time = Nanos::from(slow_start_round_count) * config.gossip.round_trip_time + config.proof_verification_time;
    config.timing.relay_timeout.max(2 * config.gossip.round_trip_time) + upload_time + 2 * hop_time
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::MILLISECOND;

    /// Every release at `decision_ms` is in time, and the budget is 890 ms with a deviation of 5 ms.
    fn create_beliefs(decision_ms: Nanos) -> Beliefs {
        let convert_time = |milliseconds| SlotTime::Duration(Duration(milliseconds * MILLISECOND));
        let proving_budget = Some(ProvingBudgetSettings {
            mean: convert_time(890),
            deviation: convert_time(5),
            late_payloads: None,
            release_probability: Some(Share::ONE),
        });
        let mut timing = Config::new_uniform(4, 1).timing;
        (timing.slot_duration, timing.observation_deadline) = (1200 * MILLISECOND, 1000 * MILLISECOND);
        let settings = BeliefSettings { decision_time: Some(convert_time(decision_ms)), proving_budget };
        Beliefs::new(settings, &timing, 0).unwrap()
    }

    /// Φ(ln(890 / 876) / 0.2) is 53%, and Φ(ln(950 / 876) / 0.2) is 66%.
    #[test]
    fn late_decision_does_not_remove_the_chance_that_the_proof_is_not_ready() {
        for (decision_ms, expected) in [(860, 0.53), (884, 0.53), (890, 0.54), (950, 0.66)] {
            let probability = create_beliefs(decision_ms).compute_held_proof_probability(876e6, 0.2);
            assert!((probability - expected).abs() < 0.01, "{probability} at {decision_ms} ms");
        }
    }

    #[test]
    fn tiny_estimate_error_gives_the_chance_of_an_exact_estimate() {
        let beliefs = create_beliefs(888);
        for proving_time in [800e6, 890e6, 895e6, 950e6] {
            let [exact, inexact] =
                [0.0, 0.0005].map(|error| beliefs.compute_held_proof_probability(proving_time, error));
            assert!((exact - inexact).abs() < 0.02, "{exact} and {inexact} at {proving_time} ns");
        }
    }
}
