//! Distributions of sizes and durations, with draws that are the same on every platform.

use crate::error::{SettingError, SettingResult, check_range};
use crate::units::{Duration, Size, SlotTime};
use schemars::JsonSchema;
use serde::de::{self, IntoDeserializer, value::MapAccessDeserializer};
use serde::{Deserialize, Deserializer, Serialize};
use slotsim_types::{derive_random, mix_bits};
use std::{f64::consts::TAU, fmt, marker::PhantomData, ops::RangeInclusive};

/// The number of draws from which the median of a mixture is estimated.
const MEDIAN_SAMPLE_COUNT: u64 = 10_001;

/// A fixed value, or a table that names a distribution.
#[derive(Clone, Debug, PartialEq, Serialize, JsonSchema)]
#[serde(untagged)]
#[schemars(rename = "{T}Distribution")]
pub enum Distribution<T> {
    Fixed(T),
    Random(RandomDistribution<T>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
#[schemars(rename = "Random{T}")]
pub enum RandomDistribution<T> {
    /// The lowest and the highest value.
    Uniform(Vec<T>),
    /// `sigma` is the standard deviation of the value's natural logarithm.
    Lognormal { median: T, sigma: f64 },
    /// A heavy tail: a value exceeds `x` with probability `(minimum / x)` to the power of `shape`.
    Pareto { minimum: T, shape: f64 },
    /// One component is drawn in proportion to its weight.
    Mixture(Vec<MixtureComponent<T>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "{T}MixtureComponent")]
pub struct MixtureComponent<T> {
    pub weight: f64,
    pub value: Distribution<T>,
}

/// A value that can be drawn.
pub trait Quantity: Copy + PartialOrd + fmt::Display {
    fn as_f64(self) -> f64;
}

impl Quantity for f64 {
    fn as_f64(self) -> f64 {
        self
    }
}

impl Quantity for Size {
    fn as_f64(self) -> f64 {
        self.0 as f64
    }
}

impl Quantity for Duration {
    fn as_f64(self) -> f64 {
        self.0 as f64
    }
}

/// Maps 64 random bits to a number that is uniform in the open interval (0, 1).
pub fn convert_to_uniform(random_bits: u64) -> f64 {
    ((random_bits >> 12) as f64 + 0.5) / (1u64 << 52) as f64
}

/// Maps 64 random bits to a standard normal number, by the Box-Muller transform.
pub fn convert_to_normal(random_bits: u64) -> f64 {
    let radius = libm::sqrt(-2.0 * libm::log(convert_to_uniform(random_bits)));
    radius * libm::cos(TAU * convert_to_uniform(mix_bits(random_bits)))
}

/// Maps 64 random bits to a lognormal number with median 1.
pub fn convert_to_lognormal(random_bits: u64, sigma: f64) -> f64 {
    libm::exp(sigma * convert_to_normal(random_bits))
}

impl Distribution<SlotTime> {
    pub fn to_durations(&self, resolve_time: &impl Fn(SlotTime) -> Duration) -> Distribution<Duration> {
        let random = match self {
            Distribution::Fixed(time) => return Distribution::Fixed(resolve_time(*time)),
            Distribution::Random(random) => random,
        };
        Distribution::Random(match random {
            RandomDistribution::Uniform(bounds) => {
                RandomDistribution::Uniform(bounds.iter().map(|time| resolve_time(*time)).collect())
            }
            &RandomDistribution::Lognormal { median, sigma } => {
                RandomDistribution::Lognormal { median: resolve_time(median), sigma }
            }
            &RandomDistribution::Pareto { minimum, shape } => {
                RandomDistribution::Pareto { minimum: resolve_time(minimum), shape }
            }
            RandomDistribution::Mixture(components) => {
                let convert_component = |component: &MixtureComponent<SlotTime>| MixtureComponent {
                    weight: component.weight,
                    value: component.value.to_durations(resolve_time),
                };
                RandomDistribution::Mixture(components.iter().map(convert_component).collect())
            }
        })
    }
}

/// A validated distribution of bytes or nanoseconds, prepared for draws.
#[derive(Debug)]
pub enum Sampler {
    Fixed(f64),
    Uniform {
        lowest: f64,
        highest: f64,
    },
    Lognormal {
        median: f64,
        sigma: f64,
    },
    Pareto {
        minimum: f64,
        shape: f64,
    },
    /// Each component with the sum of the weights up to and including its own.
    Mixture(Vec<(f64, Sampler)>),
}

impl Sampler {
    /// Returns the value that `random_bits` selects.
    pub fn draw_value(&self, random_bits: u64) -> f64 {
        let uniform = convert_to_uniform(random_bits);
        match self {
            Sampler::Fixed(value) => *value,
            Sampler::Uniform { lowest, highest } => lowest + uniform * (highest - lowest),
            Sampler::Lognormal { median, sigma } => median * convert_to_lognormal(random_bits, *sigma),
            Sampler::Pareto { minimum, shape } => minimum * libm::pow(1.0 - uniform, -1.0 / shape),
            Sampler::Mixture(components) => {
                let last_index = components.len() - 1;
                let threshold = uniform * components[last_index].0;
                let index = components[..last_index].partition_point(|(weight_sum, _)| *weight_sum <= threshold);
                components[index].1.draw_value(mix_bits(random_bits))
            }
        }
    }

    /// Returns the median. That of a mixture is an estimate that does not depend on the seed.
    pub fn compute_median(&self) -> f64 {
        match self {
            Sampler::Fixed(median) | Sampler::Lognormal { median, .. } => *median,
            Sampler::Uniform { lowest, highest } => (lowest + highest) / 2.0,
            Sampler::Pareto { minimum, shape } => minimum * libm::exp2(1.0 / shape),
            Sampler::Mixture(_) => find_median(
                (0..MEDIAN_SAMPLE_COUNT).map(|index| self.draw_value(derive_random(0, "median", &[index]))).collect(),
            ),
        }
    }
}

/// Returns the upper median of `values`, which must not be empty.
pub fn find_median(mut values: Vec<f64>) -> f64 {
    let index = values.len() / 2;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

impl<T: Quantity> Distribution<T> {
    /// The distribution must be validated.
    pub fn create_sampler(&self) -> Sampler {
        match self {
            Distribution::Fixed(value) => Sampler::Fixed(value.as_f64()),
            Distribution::Random(RandomDistribution::Uniform(bounds)) => {
                Sampler::Uniform { lowest: bounds[0].as_f64(), highest: bounds[1].as_f64() }
            }
            &Distribution::Random(RandomDistribution::Lognormal { median, sigma }) => {
                Sampler::Lognormal { median: median.as_f64(), sigma }
            }
            &Distribution::Random(RandomDistribution::Pareto { minimum, shape }) => {
                Sampler::Pareto { minimum: minimum.as_f64(), shape }
            }
            Distribution::Random(RandomDistribution::Mixture(components)) => {
                let mut weight_sum = 0.0;
                let create_entry = |component: &MixtureComponent<T>| {
                    weight_sum += component.weight;
                    (weight_sum, component.value.create_sampler())
                };
                Sampler::Mixture(components.iter().map(create_entry).collect())
            }
        }
    }

    /// Checks the parameters, and that every stated value is in `range`.
    pub fn validate(&self, key: &str, range: &RangeInclusive<T>) -> SettingResult {
        match self {
            Distribution::Fixed(value) => {
                check_range(key, *value, range.clone())?;
            }
            Distribution::Random(RandomDistribution::Uniform(bounds)) => {
                let key = format!("{key}.uniform");
                let &[lowest, highest] = bounds.as_slice() else {
                    return Err(SettingError::new(key, format!("expected 2 bounds, found {}", bounds.len())));
                };
                check_range(&format!("{key}.0"), lowest, range.clone())?;
                check_range(&format!("{key}.1"), highest, lowest..=*range.end())?;
            }
            Distribution::Random(RandomDistribution::Lognormal { median, sigma }) => {
                check_range(&format!("{key}.lognormal.median"), *median, range.clone())?;
                check_range(&format!("{key}.lognormal.sigma"), *sigma, 0.0..=10.0)?;
            }
            Distribution::Random(RandomDistribution::Pareto { minimum, shape }) => {
                check_range(&format!("{key}.pareto.minimum"), *minimum, range.clone())?;
                check_range(&format!("{key}.pareto.shape"), *shape, 0.1..=100.0)?;
            }
            Distribution::Random(RandomDistribution::Mixture(components)) => {
                for (index, component) in components.iter().enumerate() {
                    check_range(&format!("{key}.mixture.{index}.weight"), component.weight, 0.0..=1e9)?;
                    component.value.validate(&format!("{key}.mixture.{index}.value"), range)?;
                }
                if components.iter().all(|component| component.weight == 0.0) {
                    return Err(SettingError::new(format!("{key}.mixture"), "no component has a positive weight"));
                }
            }
        }
        Ok(())
    }
}

/// Written by hand, because a derived untagged enum discards the key and the cause of a nested error.
impl<'de, T: Deserialize<'de>> Deserialize<'de> for Distribution<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DistributionVisitor(PhantomData))
    }
}

struct DistributionVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for DistributionVisitor<T> {
    type Value = Distribution<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "a value with a unit, or a table with one of the keys `uniform`, `lognormal`, `pareto` and `mixture`",
        )
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        T::deserialize(text.into_deserializer()).map(Distribution::Fixed)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Self::Value, E> {
        T::deserialize(number.into_deserializer()).map(Distribution::Fixed)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Self::Value, E> {
        T::deserialize(number.into_deserializer()).map(Distribution::Fixed)
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let distribution = RandomDistribution::deserialize(MapAccessDeserializer::new(&mut map))?;
        match map.next_key::<String>()? {
            Some(key) => Err(de::Error::custom(format!(
                "unexpected second key `{key}`; expected {}",
                &self as &dyn de::Expected
            ))),
            None => Ok(Distribution::Random(distribution)),
        }
    }
}
