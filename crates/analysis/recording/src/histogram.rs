//! Sparse, mergeable histograms of times.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::{MILLISECOND, Nanos};

/// Bins per slot in the linear range: 0.5 ms each with 1.2 s slots.
const BINS_PER_SLOT: Nanos = 2400;
/// The linear range ends at bin `2^LINEAR_BITS`, which is 3.4 slots.
const LINEAR_BITS: u32 = 13;
/// Above the linear range each power of two has `2^FRACTION_BITS` bins, so a bin is under 1% wide.
const FRACTION_BITS: u32 = 7;

/// Converts between times and bins. A bin stands for its inclusive upper edge; bin 0 holds every time up to 0.
#[derive(Clone, Copy, Debug, Saveable)]
pub struct BinScale {
    bin_width: Nanos,
}

impl BinScale {
    pub fn new(slot_duration: Nanos) -> BinScale {
        BinScale { bin_width: (slot_duration / BINS_PER_SLOT).max(1) }
    }

    #[inline]
    pub fn get_bin(self, time: Nanos) -> u16 {
        let unit_count = (time.max(0) as u64).div_ceil(self.bin_width as u64);
        if unit_count <= 1 << LINEAR_BITS {
            return unit_count as u16;
        }
        let exponent = unit_count.ilog2();
        let fraction = (unit_count - (1 << exponent)).div_ceil(1 << (exponent - FRACTION_BITS)) as u32;
        ((1 << LINEAR_BITS) + ((exponent - LINEAR_BITS) << FRACTION_BITS) + fraction) as u16
    }

    pub fn get_time(self, bin: u16) -> Nanos {
        let Some(index) = u32::from(bin).checked_sub(1 << LINEAR_BITS) else {
            return Nanos::from(bin) * self.bin_width;
        };
        let mantissa = Nanos::from((1 << FRACTION_BITS) + index % (1 << FRACTION_BITS));
        let step = Nanos::saturating_pow(2, LINEAR_BITS - FRACTION_BITS + (index >> FRACTION_BITS));
        mantissa.saturating_mul(step).saturating_mul(self.bin_width)
    }
}

/// Converts to milliseconds, rounded to a microsecond.
pub fn to_milliseconds(time: Nanos) -> f64 {
    (time as f64 / 1000.0).round() / (MILLISECOND / 1000) as f64
}

/// Sample counts in increasing bins. Empty bins are omitted.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Histogram(pub Vec<(u16, u32)>);

impl Histogram {
    pub fn from_samples(samples: &[u16]) -> Histogram {
        let low = samples.iter().copied().min().unwrap_or(0);
        let high = samples.iter().copied().max().unwrap_or(0);
        let mut counts = vec![0u32; usize::from(high - low) + 1];
        samples.iter().for_each(|&bin| counts[usize::from(bin - low)] += 1);
        Histogram((low..=high).zip(counts).filter(|&(_, count)| count > 0).collect())
    }

    pub fn merge(&mut self, other: &Histogram) {
        self.0.extend(&other.0);
        self.0.sort_by_key(|&(bin, _)| bin);
    }

    pub fn get_count(&self) -> u64 {
        self.0.iter().map(|&(_, count)| u64::from(count)).sum()
    }

    pub fn count_up_to(&self, last_bin: u16) -> u64 {
        self.0.iter().filter(|&&(bin, _)| bin <= last_bin).map(|&(_, count)| u64::from(count)).sum()
    }

    /// Returns the bin of the `rank`-th smallest sample, counting from 1.
    pub fn get_bin_at_rank(&self, rank: u64) -> Option<u16> {
        find_rank(self.0.iter().map(|&(bin, count)| (bin, u64::from(count))), rank)
    }

    pub fn get_percentile(&self, percent: u64) -> Option<u16> {
        self.get_censored_percentile(0, percent)
    }

    /// Ranks `missing_count` further samples last. Returns `None` if the percentile falls among those.
    pub fn get_censored_percentile(&self, missing_count: u64, percent: u64) -> Option<u16> {
        self.get_bin_at_rank(get_percentile_rank(self.get_count() + missing_count, percent))
    }
}

/// Returns the nearest rank of a percentile among `sample_count` samples, counting from 1.
pub fn get_percentile_rank(sample_count: u64, percent: u64) -> u64 {
    (sample_count * percent).div_ceil(100).max(1)
}

/// Returns the value at which the running total of `counts` reaches `rank`.
pub fn find_rank<T>(counts: impl IntoIterator<Item = (T, u64)>, rank: u64) -> Option<T> {
    let mut total = 0;
    counts.into_iter().find_map(|(value, count)| {
        total += count;
        (total >= rank).then_some(value)
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// Returns the percentiles of increasing values with their counts; `None` if there are no values.
pub fn compute_percentiles(counts: impl Iterator<Item = (f64, u64)> + Clone) -> Option<Percentiles> {
    let count = counts.clone().map(|(_, count)| count).sum();
    let find_percentile = |percent| find_rank(counts.clone(), get_percentile_rank(count, percent));
    Some(Percentiles { count, p50: find_percentile(50)?, p99: find_percentile(99)?, max: find_percentile(100)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bin_edge_bounds_time_from_above_within_resolution() {
        let scale = BinScale::new(1200 * MILLISECOND);
        assert_eq!(scale.get_time(scale.get_bin(900 * MILLISECOND)), 900 * MILLISECOND);
        assert_eq!(scale.get_bin(-5), 0);
        for time in std::iter::successors(Some(1), |time: &Nanos| time.checked_add(time / 37 + 1)) {
            let edge = scale.get_time(scale.get_bin(time));
            assert!(edge >= time && edge - time <= MILLISECOND / 2 + time / 100, "time {time}, edge {edge}");
        }
    }

    #[test]
    fn merged_histogram_has_percentiles_of_all_samples() {
        let mut histogram = Histogram::from_samples(&(51..=100).collect::<Vec<_>>());
        histogram.merge(&Histogram::from_samples(&(1..=50).collect::<Vec<_>>()));
        assert_eq!([50, 99, 100].map(|percent| histogram.get_percentile(percent)), [50, 99, 100].map(Some));
        assert_eq!(Histogram::from_samples(&[]).get_percentile(50), None);
    }
}
