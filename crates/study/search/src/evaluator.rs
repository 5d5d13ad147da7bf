//! Runs trials on the virtual engine, and records each in `trials.csv`.

use crate::directory::{SearchDirectory, TrialId, TrialResult};
use crate::{Evaluator, Goal, Trials, space::Space, trial::Point};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use slotsim_results::{PromiseStatus, RunDirectory, RunState, SlotRow, Summary, escape_formula};
use slotsim_scenario::Scenario;
use slotsim_sweep::{LockedRun, Retention, RunEngine, Sample};
use slotsim_types::Digest;
use slotsim_virtual::{PilotCache, RunOptions, RunProgress};
use std::{
    fs::File,
    sync::atomic::{AtomicBool, Ordering},
};

pub const TRIALS_FILE: &str = "trials.csv";

/// A smaller run ends before its first checkpoint would be due, so it needs no directory.
const MIN_RESUMABLE_NODE_SLOT_COUNT: u64 = 50_000;

#[derive(Clone, Copy)]
pub struct ExecutionOptions<'a> {
    /// Runs at a time. The result does not depend on it.
    pub thread_count: usize,
    /// The files that each run leaves under `runs/`; `None` keeps those of unfinished runs only.
    pub retention: Option<Retention>,
    pub interrupt: &'a AtomicBool,
    pub on_progress: &'a (dyn Fn(Progress) + Sync),
}

pub enum Progress {
    /// `slot_count` is the total of the batch's runs.
    BatchStarted {
        description: String,
        slot_count: u64,
    },
    SlotFinished,
    /// An earlier command has simulated this many slots of the batch.
    SlotsSkipped(u64),
}

/// A run that violated a promise.
pub struct Violation {
    pub point: Point,
    pub slot_count: u64,
    pub seed: u64,
    pub promises: String,
}

pub struct EngineEvaluator<'a> {
    space: &'a Space,
    goal: Goal,
    options: ExecutionOptions<'a>,
    pool: rayon::ThreadPool,
    pilot_cache: PilotCache,
    table: csv::Writer<File>,
    directory: &'a SearchDirectory,
    pub run_count: usize,
    pub slot_count: u64,
    pub violations: Vec<Violation>,
    /// The point of each run that did not save all of its slots.
    pub incomplete_points: Vec<Point>,
}

impl<'a> EngineEvaluator<'a> {
    pub fn create(
        space: &'a Space,
        goal: Goal,
        directory: &'a SearchDirectory,
        options: ExecutionOptions<'a>,
    ) -> Result<EngineEvaluator<'a>> {
        let mut table = csv::Writer::from_writer(directory.create_file(TRIALS_FILE)?);
        space.dimensions.iter().try_for_each(|dimension| table.write_field(&*escape_formula(&dimension.key)))?;
        table.write_record(["phase", "slots", "seed", goal.get_metric().name, "violated_promises"])?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(options.thread_count).build()?;
        Ok(EngineEvaluator {
            space,
            goal,
            options,
            pool,
            pilot_cache: PilotCache::default(),
            table,
            directory,
            run_count: 0,
            slot_count: 0,
            violations: Vec::new(),
            incomplete_points: Vec::new(),
        })
    }

    /// `number` counts the runs of the search from 1. The search depends only on the results, so a repeated one gives every
    /// run the same number.
    fn run_trial(&self, point: &[usize], slot_count: u64, seed_offset: u64, number: usize) -> Result<TrialResult> {
        self.check_interrupt()?;
        self.directory.verify_identity()?;
        let scenario = self.space.create_scenario(point, slot_count, seed_offset)?;
        let id = (number, Digest::compute("slotsim/search-trial", &scenario.to_toml()));
        if let Some(result) = self.directory.find_earlier_result(id) {
            (self.options.on_progress)(Progress::SlotsSkipped(slot_count));
            if self.options.retention != Some(Retention::All) && self.directory.has_run(number) {
                self.apply_retention(self.directory.lock_run(number)?)?;
            }
            return Ok(result);
        }
        let (validators, builders) = (&scenario.get_settings().validators, &scenario.get_settings().builders);
        let node_slot_count = slot_count * u64::from(validators.count + builders.count);
        if self.options.retention.is_none() && node_slot_count < MIN_RESUMABLE_NODE_SLOT_COUNT {
            let outcome = self.drive_virtual(|options| slotsim_virtual::run_in_memory(&scenario, options))?;
            return self.record_trial(id, &outcome.summary, &outcome.rows, self.check_interrupt());
        }
        let run = self.directory.lock_run(number)?;
        let (directory, summary) =
            run.execute_run(&self.space.scenario_name, slotsim_virtual::ENGINE_NAME, &scenario, self)?;
        let is_finished = directory.read_manifest()?.state == RunState::Complete;
        let completion = if is_finished { Ok(()) } else { self.check_interrupt() };
        let result = self.record_trial(id, &summary, &directory.read_rows()?, completion)?;
        if is_finished {
            self.apply_retention(run)?;
        }
        Ok(result)
    }

    /// `completion` is an error if the run was interrupted. It then has no sample, and fails unless it has violated a promise.
    fn record_trial(
        &self,
        id: TrialId,
        summary: &Summary,
        rows: &[SlotRow],
        completion: Result<()>,
    ) -> Result<TrialResult> {
        let violated = summary.promises.iter().filter(|(_, result)| result.status == PromiseStatus::Violated);
        let violated_promises = Vec::from_iter(violated.map(|(name, _)| name)).join("+");
        let mut result = TrialResult { sample: None, violated_promises, is_complete: summary.complete };
        match completion {
            Ok(()) => {
                result.sample = self.goal.get_metric().sample_run(summary, rows);
                self.directory.record_result(id, &result)?;
            }
            Err(error) if result.violated_promises.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(result)
    }

    fn apply_retention(&self, run: LockedRun) -> Result<()> {
        match self.options.retention {
            Some(retention) => run.reduce_run(retention),
            None => run.remove_directory(),
        }
    }

    fn drive_virtual<T>(&self, run: impl FnOnce(RunOptions) -> slotsim_virtual::Result<T>) -> Result<T> {
        let (ExecutionOptions { interrupt, on_progress, .. }, mut is_first_slot) = (self.options, true);
        let count_slot = &mut |progress: RunProgress| match std::mem::take(&mut is_first_slot) {
            true => on_progress(Progress::SlotsSkipped(progress.slot.0)),
            false => on_progress(Progress::SlotFinished),
        };
        Ok(run(RunOptions {
            thread_count: Some(1),
            on_progress: Some(count_slot),
            interrupt: Some(interrupt),
            pilot_cache: Some(&self.pilot_cache),
            ..Default::default()
        })?)
    }

    fn check_interrupt(&self) -> Result<()> {
        ensure!(
            !self.options.interrupt.load(Ordering::Relaxed),
            "the search was interrupted; repeat the command to continue it"
        );
        Ok(())
    }

    fn describe_batch(&self, Trials { phase, points, slot_count, seed_offsets }: &Trials) -> String {
        let subject = match points.len() {
            ..=2 => points.iter().map(|point| self.space.describe_point(point)).collect::<Vec<_>>().join(" and "),
            point_count => format!("{point_count} combinations"),
        };
        format!("{}: {subject}, {} x {slot_count} slots", phase.get_name(), seed_offsets.end - seed_offsets.start)
    }
}

impl RunEngine for EngineEvaluator<'_> {
    fn start_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary> {
        self.drive_virtual(|options| slotsim_virtual::start_study_run(scenario, directory, options))
    }

    fn resume_run(&self, _: &Scenario, directory: &RunDirectory) -> Result<Option<Summary>> {
        self.drive_virtual(|options| slotsim_virtual::resume_study_run(directory, options))
    }
}

impl Evaluator for EngineEvaluator<'_> {
    fn run_trials(&mut self, trials: Trials) -> Result<Vec<Vec<Sample>>> {
        let description = self.describe_batch(&trials);
        let Trials { phase, points, slot_count, seed_offsets } = trials;
        let runs: Vec<(usize, u64)> =
            (0..points.len()).flat_map(|index| seed_offsets.clone().map(move |offset| (index, offset))).collect();
        let batch_slot_count = runs.len() as u64 * slot_count;
        (self.options.on_progress)(Progress::BatchStarted { description, slot_count: batch_slot_count });
        let run_trial = |(run_index, &(index, offset)): (usize, &(usize, u64))| {
            self.run_trial(&points[index], slot_count, offset, self.run_count + run_index + 1)
        };
        let results: Vec<_> =
            self.pool.install(|| runs.par_iter().enumerate().with_max_len(1).map(run_trial).collect());

        let (mut samples, mut first_error) = (vec![Vec::new(); points.len()], None);
        for ((index, offset), result) in runs.into_iter().zip(results) {
            let Ok(TrialResult { sample, violated_promises: promises, is_complete }) = result else {
                first_error = first_error.or(result.err());
                continue;
            };
            self.run_count += 1;
            self.slot_count += slot_count;
            let (point, seed) = (&points[index], self.space.first_seed + offset);
            let value = sample.and_then(Sample::get_known_value).map_or(String::new(), |value| value.to_string());
            self.space
                .list_labels(point)
                .iter()
                .try_for_each(|label| self.table.write_field(&*escape_formula(label)))?;
            self.table.write_record([
                phase.get_name(),
                &slot_count.to_string(),
                &seed.to_string(),
                &value,
                &promises,
            ])?;
            samples[index].extend(sample);
            // A shortened run may end during the recovery from a fault.
            self.incomplete_points.extend((!is_complete && slot_count == self.space.slot_count).then(|| point.clone()));
            if !promises.is_empty() {
                self.violations.push(Violation { point: point.clone(), slot_count, seed, promises });
            }
        }
        // An unsaved slot does not count as a no-op, so a run that saves nothing would satisfy most constraints.
        for (point, samples) in points.iter().zip(&mut samples) {
            if matches!(self.goal, Goal::Limit(_)) && self.has_incomplete_run(point) {
                samples.clear();
            }
        }
        self.table.flush().context(TRIALS_FILE)?;
        self.directory.remove_empty_runs_directory()?;
        self.check_interrupt()?;
        first_error.map_or(Ok(samples), Err)
    }

    fn has_incomplete_run(&self, point: &[usize]) -> bool {
        self.incomplete_points.iter().any(|incomplete_point| incomplete_point == point)
    }
}
