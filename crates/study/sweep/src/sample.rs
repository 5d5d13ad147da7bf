//! Each run's sample of a metric, and the estimates from several. They leave out the slots that unplanned failures have marked.

use crate::{Difference, Estimate, RatePair, RateSample, estimate::UPPER_QUANTILE};
use anyhow::{Context, Result};
use fixedbitset::FixedBitSet;
use slotsim_results::{METRICS, Metric, MetricSource, SlotRow, SlotSet, Summary};

/// One run's contribution to a metric.
#[derive(Clone, Copy, Debug)]
pub enum Sample {
    Rate(RateSample),
    Figure(f64),
}

impl Sample {
    pub fn get_value(self) -> f64 {
        match self {
            Sample::Rate(rate) => rate.get_percent(),
            Sample::Figure(value) => value,
        }
    }
}

/// A run's [`Sample`], with what pairing it with another run needs.
pub(crate) struct Measurement {
    pub sample: Sample,
    /// Which slots are events; `None` for a figure, or if the run does not list them all.
    events: Option<FixedBitSet>,
}

/// One seed's contribution to the difference of a metric.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PairSample {
    Rate(RatePair),
    Figure(f64),
}

impl Measurement {
    fn from_rate(rate: RateSample, listed_events: &[bool]) -> Measurement {
        let mut events = FixedBitSet::with_capacity(listed_events.len());
        events.extend((0..listed_events.len()).filter(|&index| listed_events[index]));
        let is_complete = (events.len() as u64, events.count_ones(..) as u64) == (rate.slot_count, rate.event_count);
        Measurement { sample: Sample::Rate(rate), events: is_complete.then_some(events) }
    }

    /// Rates whose slots cannot be matched keep their common events, which only widens the interval.
    pub fn subtract_baseline(&self, baseline: &Measurement) -> PairSample {
        let (Sample::Rate(added), Sample::Rate(removed)) = (self.sample, baseline.sample) else {
            return PairSample::Figure(self.sample.get_value() - baseline.sample.get_value());
        };
        let match_slots = || RatePair::from_events(self.events.as_ref()?, baseline.events.as_ref()?);
        PairSample::Rate(match_slots().unwrap_or(RatePair { added, removed }))
    }
}

pub fn find_metric(name: &str) -> Result<&'static Metric> {
    METRICS.iter().find(|metric| metric.name == name).with_context(|| {
        let names: Vec<_> = METRICS.iter().map(|metric| metric.name).collect();
        format!("unknown metric `{name}`; expected one of {}", names.join(", "))
    })
}

pub fn sample_run(metric: &Metric, summary: &Summary, rows: &[SlotRow]) -> Option<Sample> {
    Some(measure_unmarked_slots(metric, summary, rows)?.sample)
}

/// Returns the value in `run` minus that in `baseline`, with an interval if `metric` is a rate.
pub fn subtract_runs(
    metric: &Metric,
    run: (&Summary, &[SlotRow]),
    baseline: (&Summary, &[SlotRow]),
) -> Option<Difference> {
    let [run, baseline] = [run, baseline].map(|(summary, rows)| measure_run(metric, summary, rows));
    estimate_difference(&[run?.subtract_baseline(&baseline?)])
}

pub(crate) fn measure_run(metric: &Metric, summary: &Summary, rows: &[SlotRow]) -> Option<Measurement> {
    let Measurement { sample, events } = measure_unmarked_slots(metric, summary, rows)?;
    // Without the marked slots, the index of an event is no longer its slot.
    Some(Measurement { sample, events: events.filter(|_| summary.slots.marked_slots.slot_count == 0) })
}

fn measure_unmarked_slots(metric: &Metric, summary: &Summary, rows: &[SlotRow]) -> Option<Measurement> {
    let value = match metric.source {
        MetricSource::RowRate(classify_row) => return measure_rows(classify_row, rows),
        MetricSource::SlotRate(get_slots) => return measure_slot_set(get_slots(summary), rows),
        MetricSource::RowFigure(..) => metric.reduce_rows(rows),
        MetricSource::Figure(compute_value) => compute_value(summary),
    };
    Some(Measurement { sample: Sample::Figure(value?), events: None })
}

/// Returns the mean with its 95% interval.
pub fn estimate_mean(metric: &Metric, samples: &[Sample]) -> Option<Estimate> {
    estimate_mean_at(metric, samples, UPPER_QUANTILE)
}

/// Each limit of the interval holds with the probability `quantile`.
pub fn estimate_mean_at(metric: &Metric, samples: &[Sample], quantile: f64) -> Option<Estimate> {
    let samples = samples.iter().copied();
    if !metric.is_rate() {
        let values: Vec<_> = samples.map(Sample::get_value).collect();
        return Estimate::from_values_with_factor(&values, metric.limits.0..=metric.limits.1, 1.0, quantile);
    }
    let rates = samples.filter_map(|sample| if let Sample::Rate(rate) = sample { Some(rate) } else { None });
    Estimate::from_rates_at(&rates.collect::<Vec<_>>(), quantile)
}

/// `samples` are of one metric, and so all rates or all figures.
pub(crate) fn estimate_difference(samples: &[PairSample]) -> Option<Difference> {
    let (mut rates, mut figures) = (Vec::new(), Vec::new());
    for &sample in samples {
        match sample {
            PairSample::Rate(pair) => rates.push(pair),
            PairSample::Figure(value) => figures.push(value),
        }
    }
    Difference::from_rates(&rates).or_else(|| Difference::from_values(&figures))
}

fn measure_rows(classify_row: fn(&SlotRow) -> Option<bool>, rows: &[SlotRow]) -> Option<Measurement> {
    let events: Vec<_> = rows.iter().filter(|row| !row.is_marked()).filter_map(classify_row).collect();
    Some(Measurement::from_rate(RateSample::from_events(&events)?, &events))
}

/// A set lists only its first ranges, so the slots up to the last of those give the dispersion. Its members after
/// `slot_count`, among the extra slots, do not count.
fn measure_slot_set(slots: &SlotSet, rows: &[SlotRow]) -> Option<Measurement> {
    let slot_count = rows.len() as u64;
    let is_cut = slots.range_count > slots.ranges.len() as u64;
    let listed_slot_count = slots.ranges.last().filter(|_| is_cut).map_or(slot_count, |range| range.1.min(slot_count));
    let mut events = vec![false; listed_slot_count as usize];
    for slot in slots.ranges.iter().flat_map(|&(first, last)| first.max(1)..=last.min(listed_slot_count)) {
        events[slot as usize - 1] = true;
    }
    let excess_count =
        slots.last_range.map_or(0, |(first, last)| last.saturating_sub(slot_count.max(first.max(1) - 1)));
    let marked_count = events.iter().zip(rows).filter(|&(&is_event, row)| is_event && row.is_marked()).count() as u64;
    let events: Vec<_> = events.iter().zip(rows).filter(|(_, row)| !row.is_marked()).map(|(&event, _)| event).collect();
    let slot_count = rows.iter().filter(|row| !row.is_marked()).count() as u64;
    let event_count = (slots.slot_count - excess_count - marked_count).min(slot_count);
    Some(Measurement::from_rate(RateSample { event_count, slot_count, ..RateSample::from_events(&events)? }, &events))
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_results::RowOutcome;

    #[test]
    fn rates_leave_out_marked_slots() {
        let create_row = |slot| SlotRow {
            slot,
            outcome: if (4..=7).contains(&slot) { RowOutcome::Empty } else { RowOutcome::Proven },
            unplanned_failure: if (2..=6).contains(&slot) { "resume".into() } else { String::new() },
            ..SlotRow::default()
        };
        let rows: Vec<_> = (1..=10).map(create_row).collect();
        let empty_rate = measure_rows(|row| Some(row.outcome == RowOutcome::Empty), &rows);
        for rate in [empty_rate, measure_slot_set(&(4..=7).collect(), &rows)] {
            assert_eq!(rate.unwrap().sample.get_value(), 20.0);
        }
    }
}
