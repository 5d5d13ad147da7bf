//! Runs the pilots with which a scenario calibrates its bids.

use crate::simulation::{choose_worker_count, get_core_count};
use crate::supervisor::read_cpu_time;
use crate::{Error, Result, RunOptions, RunProgress, run_in_memory};
use slotsim_results::{Reason, RowOutcome, SlotRow};
use slotsim_scenario::{PilotOutcome, PilotResult, Scenario};
use slotsim_types::{Config, Digest, Event, FrozenView, MILLISECOND, Nanos, NodeId, NodeTime, Slot};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// The product of slots and validators from which a pilot takes about a second of CPU time.
const MIN_ANNOUNCED_PILOT_SIZE: u64 = 25_000;
/// The slots of an overloaded network take far longer than that, so the pilots also report their progress at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The results of pilots, for the runs of a process that share them. A run waits for a pilot that another one has started.
#[derive(Default)]
pub struct PilotCache(Mutex<BTreeMap<Digest, Arc<CacheEntry>>>);

type CacheEntry = Mutex<Option<Vec<PilotResult>>>;

impl PilotCache {
    fn get_or_run(
        &self,
        pilot: &Scenario,
        run_pilot: impl FnOnce() -> Result<Vec<PilotResult>>,
    ) -> Result<Vec<PilotResult>> {
        let key = pilot.compute_pilot_key();
        let entry = self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(key).or_default().clone();
        let mut results = entry.lock().unwrap_or_else(PoisonError::into_inner);
        match &*results {
            Some(results) => Ok(results.clone()),
            None => Ok(results.insert(run_pilot()?).clone()),
        }
    }
}

/// What the pilots of a run have cost. One that another run has executed adds no CPU time.
#[derive(Clone, Copy, Debug, Default)]
pub struct PilotCost {
    pub wall_time: Duration,
    pub cpu_time: Duration,
}

/// Runs the pilots of [`Scenario::calibrate_bids`], and sets `options.pilot_cost`. Every run of either engine starts with it.
///
/// Fails with [`Error::Interrupted`] once `options.interrupt` is set.
pub fn calibrate_bids(scenario: &Scenario, options: &mut RunOptions) -> Result<Scenario> {
    calibrate_with_progress(scenario, options, PROGRESS_INTERVAL)
}

fn calibrate_with_progress(scenario: &Scenario, options: &mut RunOptions, interval: Duration) -> Result<Scenario> {
    let (own_cache, has_threads) = (PilotCache::default(), options.thread_count != Some(1));
    let (started_at, start_cpu_time) = (Instant::now(), read_cpu_time(has_threads));
    let runner = PilotRunner {
        cache: options.pilot_cache.unwrap_or(&own_cache),
        thread_count: options.thread_count,
        interrupt: options.interrupt,
        progress_interval: interval,
    };
    let mut report_progress = |description| _ = options.on_long_pilot.as_mut().map(|report| report(description));
    if has_threads {
        runner.run_in_parallel(scenario, &mut report_progress);
    }
    let result = scenario.calibrate_bids(|pilot| runner.get_results(pilot, &mut report_progress));
    options.pilot_cost =
        PilotCost { wall_time: started_at.elapsed(), cpu_time: read_cpu_time(has_threads) - start_cpu_time };
    result
}

#[derive(Clone, Copy)]
struct PilotRunner<'a> {
    cache: &'a PilotCache,
    thread_count: Option<usize>,
    interrupt: Option<&'a AtomicBool>,
    progress_interval: Duration,
}

impl PilotRunner<'_> {
    /// Fills the cache with the pilots of `scenario`, if it has several sequences of them. The calibration meets any error again.
    fn run_in_parallel(self, scenario: &Scenario, report_progress: &mut dyn FnMut(String)) {
        let sequences = scenario.list_pilot_sequences();
        let max_thread_count = choose_worker_count(None, scenario.create_config(Digest::default()).get_node_count());
        let total_thread_count = self.thread_count.unwrap_or_else(get_core_count);
        let runner_count = sequences.len().min(total_thread_count);
        if runner_count < 2 {
            return;
        }
        let thread_count = (total_thread_count / runner_count).min(max_thread_count);
        let (runner, pending) =
            (PilotRunner { thread_count: Some(thread_count), ..self }, &Mutex::new(sequences.iter()));
        let (sender, descriptions) = mpsc::channel();
        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, runner_count) {
                scope.spawn(move || {
                    let take_sequence = || pending.lock().unwrap_or_else(PoisonError::into_inner).next();
                    std::iter::from_fn(take_sequence).try_for_each(|sequence| {
                        sequence.run_pilots(|pilot| runner.get_results(pilot, &mut |text| _ = sender.send(text)))
                    })
                });
            }
            descriptions.into_iter().for_each(report_progress);
        });
    }

    fn is_interrupted(self) -> bool {
        self.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed))
    }

    fn get_results(self, pilot: &Scenario, report_progress: &mut dyn FnMut(String)) -> Result<Vec<PilotResult>> {
        self.cache.get_or_run(pilot, || self.run_pilot(pilot, report_progress))
    }

    fn run_pilot(self, pilot: &Scenario, report_progress: &mut dyn FnMut(String)) -> Result<Vec<PilotResult>> {
        if self.is_interrupted() {
            return Err(Error::Interrupted);
        }
        let (slot_count, config) = (pilot.get_slot_count(), pilot.create_config(Digest::default()));
        let description = format!("a pilot run of {slot_count} slots, which calibrates the bids");
        if slot_count * u64::from(config.validator_count) >= MIN_ANNOUNCED_PILOT_SIZE {
            report_progress(description.clone());
        }
        let mut reported_at = Instant::now();
        let on_progress = &mut |RunProgress { slot, .. }| {
            if slot.0 < slot_count && reported_at.elapsed() >= self.progress_interval && !self.is_interrupted() {
                report_progress(format!("slot {} of {description}", slot + 1));
                reported_at = Instant::now();
            }
        };
        let mut arrivals = ProofArrivals::default();
        let record_event = &mut |node, _, event: &Event| arrivals.record_event(node, event);
        let pilot_options = RunOptions {
            thread_count: self.thread_count,
            interrupt: self.interrupt,
            on_progress: Some(on_progress),
            observer: pilot.needs_quorum_times().then_some(record_event),
            ..RunOptions::default()
        };
        let rows = run_in_memory(pilot, pilot_options)?.rows;
        let deadline_ms = config.timing.observation_deadline as f64 / MILLISECOND as f64;
        let get_result = |row: &SlotRow| PilotResult {
            outcome: get_pilot_outcome(row, deadline_ms),
            builder: row.builder.map(|index| config.get_builder_id(index)),
            quorum_time: arrivals.find_quorum_time(&config, Slot(row.slot)),
        };
        if self.is_interrupted() { Err(Error::Interrupted) } else { Ok(rows.iter().map(get_result).collect()) }
    }
}

/// When each validator had the proof of each slot, on its own clock.
#[derive(Default)]
struct ProofArrivals(BTreeMap<Slot, BTreeMap<NodeId, NodeTime>>);

impl ProofArrivals {
    fn record_event(&mut self, node: NodeId, event: &Event) {
        if let Event::ViewFrozen(FrozenView { block, proof_received_at: Some(received_at), .. })
        | Event::LateProofReceived { block, received_at } = *event
        {
            self.0.entry(block.slot).or_default().entry(node).or_insert(received_at);
        }
    }

    /// Returns the offset in `slot` at which a quorum had its proof.
    fn find_quorum_time(&self, config: &Config, slot: Slot) -> Option<Nanos> {
        let arrivals = self.0.get(&slot)?.iter().filter(|&(&node, _)| config.is_validator(node));
        let mut arrivals = Vec::from_iter(arrivals.map(|(&node, &time)| (time, node)));
        arrivals.sort();
        Some(config.find_quorum_value(arrivals)? - config.get_slot_start(slot))
    }
}

fn get_pilot_outcome(row: &SlotRow, deadline_ms: f64) -> PilotOutcome {
    let deliveries = [(row.payload_release_ms, row.payload_p90_ms), (row.proof_release_ms, row.proof_p99_ms)];
    let has_margin = deliveries.into_iter().all(|(release_ms, arrival_ms)| {
        release_ms
            .zip(arrival_ms)
            .is_some_and(|(release_ms, arrival_ms)| arrival_ms <= release_ms.midpoint(deadline_ms))
    });
    let is_proof_late = row.proof_p50_ms.is_none_or(|arrival_ms| arrival_ms > deadline_ms);
    match (row.outcome, row.reason) {
        (RowOutcome::Proven, Reason::SplitView) => PilotOutcome::ProvenAfterSplit,
        // A late payload also gives this reason, and says nothing about the proof.
        (RowOutcome::Proven, Reason::LateProofAccepted) if is_proof_late => PilotOutcome::ProvenAfterSplit,
        (RowOutcome::Proven, _) if has_margin => PilotOutcome::Proven,
        (RowOutcome::Proven, _) => PilotOutcome::NarrowlyProven,
        (RowOutcome::Noop, Reason::PayloadLate | Reason::PayloadMissing) => PilotOutcome::PayloadLate,
        (RowOutcome::Noop, _) => PilotOutcome::ProofLate,
        (RowOutcome::Empty | RowOutcome::Unsaved, _) => PilotOutcome::Empty,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_scenario::Overrides;

    /// Returns the calibrated settings of a scenario with 300 kB proofs and `extra_text`, and the pilots that were executed.
    fn calibrate_variant(extra_text: &str, thread_count: usize, cache: &PilotCache) -> (String, usize) {
        let text = format!(
            "slots = 100\nvalidators.count = 9\nbuilders.count = 3\npayload.size = '1kB'
            prover = {{ cost.uniform = ['30%', '90%'], proof_wire_size = '300kB' }}\n{extra_text}"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let mut pilot_count = 0;
        let on_long_pilot = &mut |description: String| pilot_count += usize::from(description.starts_with("slot 1 of"));
        let (thread_count, pilot_cache) = (Some(thread_count), Some(cache));
        let options =
            &mut RunOptions { on_long_pilot: Some(on_long_pilot), thread_count, pilot_cache, ..RunOptions::default() };
        (calibrate_with_progress(&scenario, options, Duration::ZERO).unwrap().to_toml(), pilot_count)
    }

    #[test]
    fn runs_that_differ_in_their_economics_share_their_pilots() {
        let (cache, text) = (&PilotCache::default(), "economics.noop_penalty = '50%'");
        assert_eq!(calibrate_variant("", 1, cache).1, 3);
        assert_eq!(calibrate_variant(text, 1, cache), (calibrate_variant(text, 1, &PilotCache::default()).0, 0));
        for text in ["seed = 2", "network.profile = 'lan'"] {
            assert_eq!(calibrate_variant(text, 1, cache), calibrate_variant(text, 1, &PilotCache::default()), "{text}");
        }
    }

    #[test]
    fn parallel_groups_have_the_pilots_and_the_results_of_one_thread() {
        let text = "network.overrides = [{ builders = '0', class = 'home' }]";
        let [sequential, parallel] = [1, 4].map(|count| calibrate_variant(text, count, &PilotCache::default()));
        assert!(sequential.1 >= 6, "{} pilots", sequential.1);
        assert_eq!(parallel, sequential);
    }

    #[test]
    fn naive_builders_need_no_pilot() {
        let text = "builders.strategies = [{ builders = 'all', strategy = 'naive' }]";
        assert_eq!(calibrate_variant(text, 1, &PilotCache::default()).1, 0);
    }

    #[test]
    fn cost_of_a_run_includes_its_pilots() {
        let text =
            "slots = 1\nextra_slots = 2\nvalidators.count = 9\nprover = { cost = '70%', proof_wire_size = '300kB' }";
        let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
        let start_cpu_time = read_cpu_time(false);
        let summary =
            run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap().summary;
        // The pilots have 50 and more slots, and the run 4.
        let min_seconds = (read_cpu_time(false) - start_cpu_time).as_secs_f64() / 2.0;
        assert!(summary.wall_seconds > min_seconds && 4.0 * summary.cpu_seconds_per_slot > min_seconds, "{summary}");
    }

    #[test]
    fn short_pilot_reports_its_slots_once_the_interval_has_passed() {
        let text = "slots = 10\nvalidators.count = 4\nbuilders.count = 2\npayload.size = '1kB'";
        let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
        let list_descriptions = |interval| {
            let mut descriptions = Vec::new();
            let on_long_pilot = &mut |description| descriptions.push(description);
            let options = &mut RunOptions { on_long_pilot: Some(on_long_pilot), ..RunOptions::default() };
            calibrate_with_progress(&scenario, options, interval).unwrap();
            descriptions
        };
        let expected = (1..=8).map(|slot| format!("slot {slot} of a pilot run of 8 slots, which calibrates the bids"));
        assert_eq!(list_descriptions(Duration::ZERO), Vec::from_iter(expected));
        assert!(list_descriptions(Duration::MAX).is_empty());
    }
}
