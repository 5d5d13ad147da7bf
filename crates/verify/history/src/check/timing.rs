//! The slot clock as clients saw it, latencies and finality stalls.

use super::{History, Percentiles, Report, iter_operations, iter_sessions};
use crate::{Entry, Genesis, Response};
use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
};

/// A longer time between two saved slots is a stall. One lost slot makes it two slots.
const STALL_SLOTS: f64 = 2.5;

/// Converts wall times to slots. The run's clock waits for its host, may skip idle time, and does not count an interruption.
#[derive(Default)]
pub struct SlotClock {
    /// Wall times in increasing order, each with the run's slot and its elapsed fraction.
    readings: Vec<(u64, f64)>,
    /// The end time and the slot of each status, in order of time. The clock was at least at that slot then.
    lower_bounds: Vec<(u64, f64)>,
    /// The start time and the slot of each status, in order of time. The clock was at most at that slot then.
    upper_bounds: Vec<(u64, f64)>,
    /// The sessions without `run_time_ms`, in which slots are linear in wall time.
    wall_clock_periods_us: Vec<RangeInclusive<u64>>,
}

impl SlotClock {
    pub fn estimate(entries: &[Entry], genesis: &Genesis) -> SlotClock {
        let slot_duration_us = genesis.slot_duration_ns as f64 / 1000.0;
        let mut clock = SlotClock::default();
        for session in iter_sessions(entries) {
            let previous_count = clock.readings.len();
            for operation in iter_operations(session) {
                let Response::Status { run_time_ms: Some(time_ms), .. } = operation.response else { continue };
                let slot = time_ms as f64 * 1000.0 / slot_duration_us;
                clock.readings.push((operation.start_us.midpoint(operation.end_us), slot));
                clock.lower_bounds.push((operation.end_us, slot));
                clock.upper_bounds.push((operation.start_us, slot));
            }
            if clock.readings.len() == previous_count
                && let Some([first, last]) = estimate_wall_clock(session, slot_duration_us)
            {
                clock.readings.extend([first, last]);
                clock.wall_clock_periods_us.push(first.0..=last.0);
            }
        }
        for readings in [&mut clock.readings, &mut clock.lower_bounds, &mut clock.upper_bounds] {
            readings.sort_by_key(|&(time_us, _)| time_us);
        }
        clock
    }

    /// Returns the lowest and the highest slot that the clock can have had at `time_us`, with their elapsed fractions.
    pub fn get_slot_bounds(&self, time_us: u64) -> (f64, f64) {
        if self.wall_clock_periods_us.iter().any(|period_us| period_us.contains(&time_us)) {
            return (self.get_slot(time_us), self.get_slot(time_us));
        }
        let earlier = &self.lower_bounds[..self.lower_bounds.partition_point(|&(end_us, _)| end_us <= time_us)];
        let later = &self.upper_bounds[self.upper_bounds.partition_point(|&(start_us, _)| start_us < time_us)..];
        (earlier.last().map_or(0.0, |&(_, slot)| slot), later.first().map_or(f64::INFINITY, |&(_, slot)| slot))
    }

    /// Interpolates the slot at `time_us`, with its elapsed fraction. A verdict must use [`Self::get_slot_bounds`] instead.
    pub fn get_slot(&self, time_us: u64) -> f64 {
        let (earlier, later) = self.readings.split_at(self.readings.partition_point(|&(at_us, _)| at_us <= time_us));
        match (earlier.last(), later.first()) {
            (Some(&(start_us, start)), Some(&(end_us, end))) => {
                start + (end - start) * (time_us - start_us) as f64 / (end_us - start_us) as f64
            }
            (previous, next) => previous.or(next).map_or(0.0, |&(_, slot)| slot),
        }
    }
}

/// Returns readings for the start and the end of a session whose statuses have no `run_time_ms`. It ran on the wall clock.
fn estimate_wall_clock(session: &[Entry], slot_duration_us: f64) -> Option<[(u64, f64); 2]> {
    // A status falls in the middle of its slot on average. The median ignores nodes with a clock fault.
    let origins_us = iter_operations(session).filter_map(|operation| match operation.response {
        Response::Status { slot, .. } if slot > 0 => {
            Some(operation.end_us as f64 - (slot as f64 + 0.5) * slot_duration_us)
        }
        _ => None,
    });
    let origin_us = Percentiles::compute(origins_us.collect())?.p50;
    let start_us = iter_operations(session).map(|operation| operation.start_us).min()?;
    let end_us = iter_operations(session).map(|operation| operation.end_us).max()?;
    Some([start_us, end_us].map(|time_us| (time_us, (time_us as f64 - origin_us) / slot_duration_us)))
}

fn compute_percentiles(latencies_ms: BTreeMap<&str, Vec<f64>>) -> BTreeMap<&str, Percentiles> {
    latencies_ms.into_iter().filter_map(|(kind, samples)| Some((kind, Percentiles::compute(samples)?))).collect()
}

pub fn measure_history(history: &History, phase_starts: &[u64], report: &mut Report) {
    let mut latencies_ms: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    let mut phase_latencies_ms: BTreeMap<u64, BTreeMap<&str, Vec<f64>>> = BTreeMap::new();
    let final_slot = history.final_audit.map_or(u64::MAX, |(slot, _)| slot);
    let mut first_receipt_times = HashMap::new();
    let (mut saved_slot, mut save_time) = (0, None);
    for operation in iter_operations(history.entries) {
        let (kind, mut start_us) = (operation.request.get_kind(), operation.start_us);
        for record in operation.get_records() {
            let first_receipt_us = *first_receipt_times.entry(record.slot).or_insert(operation.end_us);
            if kind == "event" {
                // An event is late only from the moment at which some client had its record.
                start_us = start_us.max(first_receipt_us);
            }
            if record.slot > saved_slot {
                let time = history.clock.get_slot(operation.end_us);
                report.stalls.extend(save_time.filter(|start| time - start > STALL_SLOTS).map(|start| (start, time)));
                (saved_slot, save_time) = (record.slot, Some(time));
            }
        }
        let failure = match &operation.response {
            Response::Error { code, .. } if kind != "malformed" => code,
            Response::Disconnected => "disconnected",
            Response::TimedOut => "timed_out",
            _ => {
                let latency_ms = operation.end_us.saturating_sub(start_us) as f64 / 1000.0;
                latencies_ms.entry(kind).or_default().push(latency_ms);
                let has_begun =
                    |&&start: &&u64| (start..=final_slot).contains(&(history.clock.get_slot(start_us) as u64));
                if let Some(&start) = phase_starts.iter().filter(has_begun).max() {
                    phase_latencies_ms.entry(start).or_default().entry(kind).or_default().push(latency_ms);
                }
                continue;
            }
        };
        *report.error_counts.entry(failure.into()).or_default() += 1;
    }
    report.saved_slot = saved_slot;
    report.operation_count = iter_operations(history.entries).count();
    report.latencies_ms = compute_percentiles(latencies_ms);
    report.phase_latencies_ms =
        phase_latencies_ms.into_iter().map(|(slot, latencies_ms)| (slot, compute_percentiles(latencies_ms))).collect();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_clock_that_waits_and_then_skips() {
        let clock = SlotClock { readings: vec![(1000, 1.0), (9000, 1.5), (10_000, 5.5)], ..SlotClock::default() };
        assert_eq!([0, 5000, 9500, 20_000].map(|time_us| clock.get_slot(time_us)), [1.0, 1.25, 3.5, 5.5]);
    }
}
