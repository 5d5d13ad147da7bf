//! The figures that a sweep takes from each run. They leave out the slots that unplanned failures have marked.

use crate::{AmountPair, Difference, Estimate, PercentileSample, RatePair, RateSample, SlotModel};
use crate::{estimate::UPPER_QUANTILE, rounding::subtract_figures};
use anyhow::{Context, Result};
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use slotsim_results::{Histograms, Reason, RowOutcome, SlotRow, SlotSet, Summary};
use statrs::statistics::Statistics;
use std::ops::RangeInclusive;

/// A numeric column of `runs.csv`.
#[derive(Serialize)]
pub struct Metric {
    pub name: &'static str,
    /// The title of its plot.
    pub title: &'static str,
    pub unit: &'static str,
    #[serde(skip)]
    source: Source,
}

/// Returns the bins of one kind of arrivals, and the number of missing arrivals.
type GetArrivals = fn(&Histograms) -> (&[(f64, u64)], u64);

enum Source {
    /// The percentage of rows that give `true`, among those that do not give `None`.
    Rows(fn(&SlotRow) -> Option<bool>),
    /// The percentage of slots in a set.
    Slots(fn(&Summary) -> Option<&SlotSet>),
    /// The percentage of the validators that each row counts, among the rows that do not give `None`.
    Validators(fn(&SlotRow) -> Option<u32>),
    /// A whole number; `None` if the run has no such value.
    Count(fn(&Summary) -> Option<f64>),
    /// A figure within a range; `None` if the run has no such value.
    Figure(fn(&Summary) -> Option<f64>, RangeInclusive<f64>),
    /// The percentile with this percentage of one kind of arrivals.
    Arrivals(GetArrivals, u64),
    /// A total, divided by the number of unmarked rows. An interrupted run has fewer rows than its `slot_count`.
    Total(fn(&Summary) -> f64, RangeInclusive<f64>),
    /// Like `Total`, for an amount in gwei that one no-op changes by the value of a block.
    Amount(fn(&Summary) -> f64),
    /// The mean of a percentage over the unmarked rows that have it.
    RowMean(fn(&SlotRow) -> Option<f64>),
    /// The sum of a whole number over the unmarked rows, divided by a function of the number of those rows.
    RowSum(fn(&SlotRow) -> f64, fn(&Summary, f64) -> f64),
}

/// One run's contribution to a metric.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sample {
    Rate(RateSample),
    Percentile(PercentileSample),
    Figure(f64),
    /// A figure, and the root mean square of the change that one no-op causes in it.
    Amount {
        value: f64,
        event_size: f64,
    },
    /// An unknown figure, whose value is infinity. A mean or difference that includes it is unknown.
    Censored {
        lower_limit: f64,
    },
}

impl Sample {
    pub(crate) fn subtract_figure(self, baseline: Sample) -> PairSample {
        match (self, baseline) {
            (Sample::Percentile(sample), Sample::Percentile(baseline)) => {
                PairSample::Percentile(sample.subtract_baseline(baseline))
            }
            (Sample::Amount { value, event_size }, Sample::Amount { value: baseline, event_size: baseline_size }) => {
                PairSample::Amount(AmountPair {
                    difference: subtract_figures(value, baseline),
                    event_size: event_size.max(baseline_size),
                })
            }
            _ => PairSample::Figure(subtract_figures(self.get_value(), baseline.get_value())),
        }
    }

    pub fn get_known_value(self) -> Option<f64> {
        Some(self.get_value()).filter(|value| value.is_finite())
    }

    pub fn get_value(self) -> f64 {
        match self {
            Sample::Rate(rate) => rate.get_percent(),
            Sample::Percentile(PercentileSample { value, .. })
            | Sample::Figure(value)
            | Sample::Amount { value, .. } => value,
            Sample::Censored { .. } => f64::INFINITY,
        }
    }
}

/// A run's [`Sample`], with what pairing it with another run needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub sample: Sample,
    /// Which slots are events; `None` for a figure, or if the run does not list them all.
    #[serde(with = "crate::run_lengths")]
    events: Option<FixedBitSet>,
}

/// One seed's contribution to the difference of a metric.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PairSample {
    Rate(RatePair),
    Amount(AmountPair),
    Percentile(PercentileSample),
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
            return self.sample.subtract_figure(baseline.sample);
        };
        let match_slots = || RatePair::from_events(self.events.as_ref()?, baseline.events.as_ref()?);
        PairSample::Rate(match_slots().unwrap_or(RatePair { added, removed, are_slots_matched: false }))
    }
}

impl Metric {
    pub fn find_by_name(name: &str) -> Result<&'static Metric> {
        METRICS.iter().find(|metric| metric.name == name).with_context(|| {
            let names: Vec<_> = METRICS.iter().map(|metric| metric.name).collect();
            format!("unknown metric `{name}`; expected one of {}", names.join(", "))
        })
    }

    /// Parses a finite number, which may end with the first word of the metric's unit.
    pub fn parse_value(&self, text: &str) -> Result<f64> {
        let text = text.trim();
        let number = text.strip_suffix(self.unit.split(' ').next().unwrap_or_default()).unwrap_or(text);
        (number.trim().parse().ok().filter(|value: &f64| value.is_finite()))
            .with_context(|| format!("`{text}` is not a number; the unit of {} is {}", self.name, self.unit))
    }

    /// Returns whether this is a percentage of slots, or of the validators in them.
    pub fn is_rate(&self) -> bool {
        matches!(self.source, Source::Rows(_) | Source::Slots(_) | Source::Validators(_))
    }

    pub fn is_count(&self) -> bool {
        matches!(self.source, Source::Count(_))
    }

    /// Returns the most events of a rate that one slot of a run with `validator_count` validators can have.
    pub fn count_slot_trials(&self, validator_count: u32) -> u32 {
        if matches!(self.source, Source::Validators(_)) { validator_count } else { 1 }
    }

    pub fn sample_run(&self, summary: &Summary, rows: &[SlotRow]) -> Option<Sample> {
        Some(self.measure_slots(summary, rows)?.sample)
    }

    /// Returns the value in `run` minus that in `baseline`, with an interval if this is a rate.
    pub fn subtract_runs(&self, run: (&Summary, &[SlotRow]), baseline: (&Summary, &[SlotRow])) -> Option<Difference> {
        let [run, baseline] = [run, baseline].map(|(summary, rows)| self.measure_run(summary, rows));
        estimate_difference(&[run?.subtract_baseline(&baseline?)], [SlotModel::Bursts; 2])
    }

    pub fn get_difference_unit(&self) -> &'static str {
        if self.unit.starts_with('%') { "percentage points" } else { self.unit }
    }

    pub(crate) fn measure_run(&self, summary: &Summary, rows: &[SlotRow]) -> Option<Measurement> {
        let Measurement { sample, events } = self.measure_slots(summary, rows)?;
        // Without the marked slots, the index of an event is no longer its slot.
        Some(Measurement { sample, events: events.filter(|_| summary.slots.marked_slots.slot_count == 0) })
    }

    fn measure_slots(&self, summary: &Summary, rows: &[SlotRow]) -> Option<Measurement> {
        let (all_rows, rows) = (rows, &rows[rows.partition_point(|row| row.slot <= summary.slots.warmup_slots)..]);
        match self.source {
            Source::Rows(classify_row) => measure_rows(classify_row, rows),
            Source::Slots(get_slots) => {
                measure_slot_set(get_slots(summary)?, all_rows, |row| summary.slots.is_measured(row))
            }
            Source::Validators(get_count) => {
                let counts = Vec::from_iter(rows.iter().filter(|row| !row.is_marked()).filter_map(get_count));
                let rate = RateSample::from_counts(&counts, summary.validator_count)?;
                Some(Measurement { sample: Sample::Rate(rate), events: None })
            }
            Source::Figure(compute_value, _) | Source::Count(compute_value) => {
                Some(Measurement { sample: Sample::Figure(compute_value(summary)?), events: None })
            }
            Source::Arrivals(get_arrivals, percent) => {
                let (bins, missing_count) = get_arrivals(&summary.histograms);
                let sample =
                    match find_arrival_percentile(bins, missing_count, percent, summary.observation_deadline_ms)? {
                        Sample::Figure(value) => {
                            Sample::Percentile(PercentileSample::new(value, bins, missing_count, percent, rows.len()))
                        }
                        sample => sample,
                    };
                Some(Measurement { sample, events: None })
            }
            Source::Amount(compute_total) => {
                let row_count = rows.iter().filter(|row| !row.is_marked()).count() as f64;
                let block_values = rows.iter().filter_map(|row| row.block_value).map(|value| value as f64);
                // `max` replaces the NaN of a run without blocks.
                let event_size = (block_values.quadratic_mean() / row_count).max(0.0);
                let value = compute_ratio(compute_total(summary), row_count)?;
                Some(Measurement { sample: Sample::Amount { value, event_size }, events: None })
            }
            Source::RowMean(get_percent) => {
                let mean = rows.iter().filter(|row| !row.is_marked()).filter_map(get_percent).mean();
                mean.is_finite().then_some(Measurement { sample: Sample::Figure(mean), events: None })
            }
            Source::RowSum(get_term, compute_divisor) => {
                let rows = Vec::from_iter(rows.iter().filter(|row| !row.is_marked()));
                let (terms, divisor) =
                    (rows.iter().map(|row| get_term(row)), compute_divisor(summary, rows.len() as f64));
                // `max` replaces the NaN of a run without blocks.
                let event_size = (terms.clone().filter(|&term| term > 0.0).quadratic_mean() / divisor).max(0.0);
                let sample = Sample::Amount { value: terms.sum::<f64>() / divisor, event_size };
                (!rows.is_empty()).then_some(Measurement { sample, events: None })
            }
            Source::Total(compute_total, _) => {
                let row_count = rows.iter().filter(|row| !row.is_marked()).count();
                let value = compute_ratio(compute_total(summary), row_count as f64)?;
                Some(Measurement { sample: Sample::Figure(value), events: None })
            }
        }
    }

    /// Returns the mean with its 95% interval.
    pub fn estimate_mean(&self, samples: &[Sample]) -> Option<Estimate> {
        self.estimate_mean_at(samples, UPPER_QUANTILE)
    }

    /// Like [`Metric::estimate_mean`], and with the model that the point's differences must share. Rare events get the
    /// exact interval if the scenario `has_independent_slots`.
    pub(crate) fn estimate_point(
        &self,
        samples: &[Sample],
        has_independent_slots: bool,
    ) -> (Option<Estimate>, SlotModel) {
        // A set of slots, such as a stall, has several consecutive ones by its definition or its cause.
        let get_rate = |sample: &Sample| match (sample, &self.source) {
            (&Sample::Rate(rate), Source::Rows(_)) => Some(rate),
            _ => None,
        };
        match samples.iter().map(get_rate).collect::<Option<Vec<_>>>().filter(|_| has_independent_slots) {
            Some(rates) => (Estimate::from_independent_rates(&rates), SlotModel::from_independent_rates(&rates)),
            None => (self.estimate_mean(samples), SlotModel::Bursts),
        }
    }

    /// Each limit of the interval holds with the probability `quantile`.
    pub fn estimate_mean_at(&self, samples: &[Sample], quantile: f64) -> Option<Estimate> {
        let samples = samples.iter().copied();
        let get_percentile = |sample| if let Sample::Percentile(sample) = sample { Some(sample) } else { None };
        if let Some(percentiles) = samples.clone().map(get_percentile).collect::<Option<Vec<_>>>() {
            return PercentileSample::estimate_mean(&percentiles, 0.0..=f64::INFINITY, quantile);
        }
        let range = match &self.source {
            Source::Figure(_, range) | Source::Total(_, range) => Some(range.clone()),
            Source::Amount(_) => Some(f64::NEG_INFINITY..=f64::INFINITY),
            Source::Arrivals(..) | Source::RowSum(..) | Source::Count(_) => Some(0.0..=f64::INFINITY),
            Source::RowMean(_) => Some(0.0..=100.0),
            // A run that 0.6.0 has reduced holds only the percentage.
            Source::Validators(_) if samples.clone().any(|sample| matches!(sample, Sample::Figure(_))) => {
                Some(0.0..=100.0)
            }
            Source::Rows(_) | Source::Slots(_) | Source::Validators(_) => None,
        };
        if let Some(range) = range {
            let values: Vec<_> = samples.map(Sample::get_value).collect();
            return Estimate::from_values_with_factor(&values, range, 1.0, quantile);
        }
        let rates = samples.filter_map(|sample| if let Sample::Rate(rate) = sample { Some(rate) } else { None });
        Estimate::from_rates_at(&rates.collect::<Vec<_>>(), quantile)
    }
}

/// `samples` are of one metric, and so of one kind. The models apply if it is a rate.
pub(crate) fn estimate_difference(
    samples: &[PairSample],
    [model, baseline_model]: [SlotModel; 2],
) -> Option<Difference> {
    let (mut rates, mut percentiles, mut amounts, mut figures) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for &sample in samples {
        match sample {
            PairSample::Rate(pair) => rates.push(pair),
            PairSample::Percentile(sample) => percentiles.push(sample),
            PairSample::Amount(pair) => amounts.push(pair),
            PairSample::Figure(value) => figures.push(value),
        }
    }
    // The figures among percentiles are unknown ones.
    if figures.is_empty() && !percentiles.is_empty() {
        return Difference::from_percentiles(&percentiles);
    }
    Difference::from_rates(&rates, model, baseline_model)
        .or_else(|| Difference::from_amounts(&amounts))
        .or_else(|| Difference::from_values(&figures))
}

fn measure_rows(classify_row: fn(&SlotRow) -> Option<bool>, rows: &[SlotRow]) -> Option<Measurement> {
    let events: Vec<_> = rows.iter().filter(|row| !row.is_marked()).filter_map(classify_row).collect();
    Some(Measurement::from_rate(RateSample::from_events(&events)?, &events))
}

/// A set lists only its first ranges, so the slots up to the last of those give the dispersion. Its members after
/// `slot_count`, among the extra slots, do not count.
fn measure_slot_set(slots: &SlotSet, rows: &[SlotRow], is_measured: impl Fn(&SlotRow) -> bool) -> Option<Measurement> {
    let slot_count = rows.len() as u64;
    let is_cut = slots.range_count > slots.ranges.len() as u64;
    let listed_slot_count = slots.ranges.last().filter(|_| is_cut).map_or(slot_count, |range| range.1.min(slot_count));
    let mut events = vec![false; listed_slot_count as usize];
    for slot in slots.ranges.iter().flat_map(|&(first, last)| first.max(1)..=last.min(listed_slot_count)) {
        events[slot as usize - 1] = true;
    }
    let excess_count =
        slots.last_range.map_or(0, |(first, last)| last.saturating_sub(slot_count.max(first.max(1) - 1)));
    let unmeasured_count =
        events.iter().zip(rows).filter(|&(&is_event, row)| is_event && !is_measured(row)).count() as u64;
    let events: Vec<_> = events.iter().zip(rows).filter(|(_, row)| is_measured(row)).map(|(&event, _)| event).collect();
    let slot_count = rows.iter().filter(|row| is_measured(row)).count() as u64;
    let event_count = (slots.slot_count - excess_count - unmeasured_count).min(slot_count);
    Some(Measurement::from_rate(RateSample { event_count, slot_count, ..RateSample::from_events(&events)? }, &events))
}

/// Defines a figure that is never negative.
const fn define_metric(
    name: &'static str,
    title: &'static str,
    unit: &'static str,
    compute_value: fn(&Summary) -> Option<f64>,
) -> Metric {
    Metric { name, title, unit, source: Source::Figure(compute_value, 0.0..=f64::INFINITY) }
}

const fn define_count(
    name: &'static str,
    title: &'static str,
    unit: &'static str,
    count_events: fn(&Summary) -> Option<f64>,
) -> Metric {
    Metric { name, title, unit, source: Source::Count(count_events) }
}

const fn define_arrival_percentile(
    name: &'static str,
    title: &'static str,
    percent: u64,
    get_arrivals: GetArrivals,
) -> Metric {
    Metric { name, title, unit: "ms", source: Source::Arrivals(get_arrivals, percent) }
}

const fn define_row_rate(name: &'static str, title: &'static str, classify: fn(&SlotRow) -> Option<bool>) -> Metric {
    Metric { name, title, unit: "% of slots", source: Source::Rows(classify) }
}

const fn define_set_rate(
    name: &'static str,
    title: &'static str,
    get_slots: fn(&Summary) -> Option<&SlotSet>,
) -> Metric {
    Metric { name, title, unit: "% of slots", source: Source::Slots(get_slots) }
}

pub const METRICS: &[Metric] = &[
    define_row_rate("noop_percent", "No-ops", |row| Some(row.outcome == RowOutcome::Noop)),
    define_row_rate("lost_percent", "Lost slots", |row| {
        Some(matches!(row.outcome, RowOutcome::Empty | RowOutcome::Unsaved))
    }),
    define_row_rate("proven_percent", "Proven blocks", |row| Some(row.outcome == RowOutcome::Proven)),
    define_row_rate("late_proof_accepted_percent", "Late proofs accepted", |row| {
        Some(row.reason == Reason::LateProofAccepted)
    }),
    define_row_rate("timely_proof_dropped_percent", "Timely proofs dropped", |row| {
        Some(row.reason == Reason::TimelyProofDropped)
    }),
    define_row_rate("split_view_noop_percent", "No-ops after a split view", |row| {
        Some(row.outcome == RowOutcome::Noop && matches!(row.reason, Reason::SplitView | Reason::DataUncertain))
    }),
    Metric {
        name: "fault_free_proven_percent",
        title: "Proven, without a fault",
        unit: "% of such slots",
        source: Source::Rows(|row| row.is_fault_free().then_some(row.outcome == RowOutcome::Proven)),
    },
    Metric {
        name: "fault_free_noop_percent",
        title: "No-ops, without a fault",
        unit: "% of such slots",
        source: Source::Rows(|row| row.is_fault_free().then_some(row.outcome == RowOutcome::Noop)),
    },
    Metric {
        name: "faulty_proven_percent",
        title: "Proven, with a fault",
        unit: "% of such slots",
        source: Source::Rows(|row| (!row.fault.is_empty()).then_some(row.outcome == RowOutcome::Proven)),
    },
    define_count("violation_count", "Promise violations", "count", |run| {
        Some(run.promises.iter().map(|(_, promise)| promise.violation_count as f64).sum())
    }),
    define_count("lost_payload_count", "Lost payloads", "count", |run| {
        (run.format_version >= 2).then_some(run.lost_payload_count as f64)
    }),
    define_count("missed_attack_count", "Attacks that missed their target", "count", |run| {
        (run.format_version >= 3)
            .then(|| run.attacks.values().map(|result| result.missed_slots.slot_count).sum::<u64>() as f64)
    }),
    define_set_rate("stalled_percent", "Finality stalled", |run| Some(&run.finality_stalls)),
    define_count("longest_noop_run", "Longest no-op run", "blocks", |run| {
        Some(run.slots.noop_run_lengths.last().map_or(0, |entry| entry.length) as f64)
    }),
    define_set_rate("payload_over_bound_percent", "Payload delay above the bound", |run| {
        Some(&run.slots.delay_bound.payload.slots)
    }),
    define_set_rate("proof_over_bound_percent", "Proof delay above the bound", |run| {
        Some(&run.slots.delay_bound.proof.slots)
    }),
    define_set_rate("vote_over_bound_percent", "Vote delay above the bound", |run| {
        Some(&run.slots.delay_bound.vote.slots)
    }),
    define_set_rate("evidence_over_bound_percent", "Evidence delay above the bound", |run| {
        (run.format_version >= 2).then_some(&run.slots.delay_bound.evidence.slots)
    }),
    define_arrival_percentile("block_p99_ms", "Block arrival, p99", 99, |histograms| {
        (&histograms.block_arrival_ms, histograms.missing_arrivals.block_count)
    }),
    define_arrival_percentile("payload_p50_ms", "Payload arrival, p50", 50, |histograms| {
        (&histograms.payload_arrival_ms, histograms.missing_arrivals.payload_count)
    }),
    define_arrival_percentile("payload_p99_ms", "Payload arrival, p99", 99, |histograms| {
        (&histograms.payload_arrival_ms, histograms.missing_arrivals.payload_count)
    }),
    define_arrival_percentile("proof_p50_ms", "Proof arrival, p50", 50, |histograms| {
        (&histograms.proof_arrival_ms, histograms.missing_arrivals.proof_count)
    }),
    define_arrival_percentile("proof_p99_ms", "Proof arrival, p99", 99, |histograms| {
        (&histograms.proof_arrival_ms, histograms.missing_arrivals.proof_count)
    }),
    define_arrival_percentile("time_to_save_p50_ms", "Time to save, p50", 50, |histograms| {
        (&histograms.time_to_save_ms, histograms.missing_save_count)
    }),
    define_arrival_percentile("time_to_save_p99_ms", "Time to save, p99", 99, |histograms| {
        (&histograms.time_to_save_ms, histograms.missing_save_count)
    }),
    Metric {
        name: "kilobytes_per_node_slot",
        title: "Traffic",
        unit: "kB per node and slot",
        source: Source::Total(|run| run.slots.traffic.bytes as f64 / 1000.0 / count_nodes(run), 0.0..=f64::INFINITY),
    },
    Metric {
        name: "messages_per_node_slot",
        title: "Messages",
        unit: "per node and slot",
        source: Source::Total(|run| run.slots.traffic.messages as f64 / count_nodes(run), 0.0..=f64::INFINITY),
    },
    Metric {
        name: "duplicate_percent",
        title: "Duplicate chunks",
        unit: "% of bytes",
        source: Source::Figure(
            |run| compute_ratio(100.0 * run.slots.traffic.duplicate_bytes as f64, run.slots.traffic.bytes as f64),
            0.0..=100.0,
        ),
    },
    Metric {
        name: "option_exercise_percent",
        title: "Options exercised",
        unit: "% of rational builders' blocks",
        source: Source::Rows(|row| row.option_exercised),
    },
    Metric {
        name: "builder_profit_per_slot",
        title: "Builders' profit",
        unit: "gwei per slot",
        source: Source::Amount(|run| run.slots.builders.iter().map(|builder| builder.profit as f64).sum()),
    },
    Metric {
        name: "proven_bytes_per_second",
        title: "Throughput",
        unit: "bytes per real-world second",
        source: Source::RowSum(
            |row| row.get_proven_bytes().into(),
            |run, row_count| row_count * run.get_real_world_slot_seconds(),
        ),
    },
    Metric {
        name: "proposer_revenue",
        title: "Proposers' revenue",
        unit: "gwei",
        source: Source::RowSum(|row| row.bid_value.unwrap_or(0) as f64, |_, _| 1.0),
    },
    define_arrival_percentile("transaction_latency_p50_ms", "Transaction latency, p50", 50, get_transaction_latencies),
    define_arrival_percentile("transaction_latency_p99_ms", "Transaction latency, p99", 99, get_transaction_latencies),
    Metric {
        name: "false_acceptance_percent",
        title: "False acceptance",
        unit: "% of validators",
        source: Source::Validators(|row| row.false_acceptance_count),
    },
    define_metric("false_acceptance_bound_percent", "False acceptance, analytic bound", "% of validators", |run| {
        run.false_acceptance_bound_percent
    }),
    Metric {
        name: "timely_stake_percent",
        title: "Timely stake",
        unit: "% of the stake",
        source: Source::RowMean(|row| row.timely_stake_percent.filter(|_| row.block_id.is_some())),
    },
    define_metric("cpu_seconds_per_slot", "Simulator CPU time", "s per slot", |run| Some(run.cpu_seconds_per_slot)),
];

/// A percentile among the `missing_count` arrivals is censored. They rank last, so it is at least the percentile of `bins`.
/// It is also at least `deadline_ms`, up to which validators report every arrival.
fn find_arrival_percentile(bins: &[(f64, u64)], missing_count: u64, percent: u64, deadline_ms: f64) -> Option<Sample> {
    Histograms::find_percentile(bins, missing_count, percent).map(Sample::Figure).or_else(|| {
        let lower_limit = Histograms::find_percentile(bins, 0, percent).unwrap_or(0.0).max(deadline_ms);
        (missing_count > 0).then_some(Sample::Censored { lower_limit })
    })
}

fn get_transaction_latencies(histograms: &Histograms) -> (&[(f64, u64)], u64) {
    (&histograms.transaction_latency_ms, histograms.unsaved_transaction_count.unwrap_or(0))
}

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}

fn count_nodes(run: &Summary) -> f64 {
    f64::from(run.validator_count) + f64::from(run.builder_count)
}

#[cfg(test)]
mod tests {
    use super::*;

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
        for rate in [empty_rate, measure_slot_set(&(4..=7).collect(), &rows, |row| !row.is_marked())] {
            assert_eq!(rate.unwrap().sample.get_value(), 20.0);
        }
    }
}
