//! Runs trials on the virtual engine, and records each in `trials.csv`.

use crate::{Evaluator, Goal, Trials, space::Space, trial::Point};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use slotsim_results::{PromiseStatus, RunDirectory, SlotRow, Summary, escape_formula};
use slotsim_scenario::Scenario;
use slotsim_sweep::{Retention, Sample};
use slotsim_virtual::{PilotCache, RunOptions};
use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

pub const TRIALS_FILE: &str = "trials.csv";

pub struct ExecutionOptions<'a> {
    /// Runs at a time. The result does not depend on it.
    pub thread_count: usize,
    /// The files that each run leaves under `runs/`; `None` keeps the runs in memory.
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
}

/// A run that violated a promise.
pub struct Violation {
    pub point: Point,
    pub slot_count: u64,
    pub seed: u64,
    pub promises: String,
}

struct TrialResult {
    sample: Option<Sample>,
    /// Joined by `+`.
    violated_promises: String,
    is_complete: bool,
}

pub struct EngineEvaluator<'a> {
    space: &'a Space,
    goal: Goal,
    options: ExecutionOptions<'a>,
    pool: rayon::ThreadPool,
    pilot_cache: PilotCache,
    table: csv::Writer<File>,
    runs_path: PathBuf,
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
        output_directory: &Path,
        options: ExecutionOptions<'a>,
    ) -> Result<EngineEvaluator<'a>> {
        let path = output_directory.join(TRIALS_FILE);
        let mut table = csv::Writer::from_writer(File::create_new(&path).with_context(|| path.display().to_string())?);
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
            runs_path: output_directory.join("runs"),
            run_count: 0,
            slot_count: 0,
            violations: Vec::new(),
            incomplete_points: Vec::new(),
        })
    }

    /// An interrupted run has no sample, and is an error unless it has violated a promise.
    fn run_trial(&self, point: &[usize], slot_count: u64, seed_offset: u64, number: usize) -> Result<TrialResult> {
        self.check_interrupt()?;
        let (summary, rows) = self.execute_run(&self.space.create_scenario(point, slot_count, seed_offset)?, number)?;
        let violated = summary.promises.iter().filter(|(_, result)| result.status == PromiseStatus::Violated);
        let names: Vec<&str> = violated.map(|(name, _)| name).collect();
        let sample = match self.check_interrupt() {
            Ok(()) => self.goal.get_metric().sample_run(&summary, &rows),
            Err(error) if names.is_empty() => return Err(error),
            Err(_) => None,
        };
        Ok(TrialResult { sample, violated_promises: names.join("+"), is_complete: summary.complete })
    }

    /// `number` counts the runs of the search from 1.
    fn execute_run(&self, scenario: &Scenario, number: usize) -> Result<(Summary, Vec<SlotRow>)> {
        let ExecutionOptions { interrupt, on_progress, retention, .. } = self.options;
        let options = RunOptions {
            thread_count: Some(1),
            on_progress: Some(&mut |_| on_progress(Progress::SlotFinished)),
            interrupt: Some(interrupt),
            pilot_cache: Some(&self.pilot_cache),
            ..Default::default()
        };
        let Some(retention) = retention else {
            let outcome = slotsim_virtual::run_in_memory(scenario, options)?;
            return Ok((outcome.summary, outcome.rows));
        };
        let (path, name) = (self.runs_path.join(format!("trial-{number:05}")), &self.space.scenario_name);
        let directory = RunDirectory::create(Some(&path), name, slotsim_virtual::ENGINE_NAME, &scenario.to_toml())?;
        let (summary, rows) = (slotsim_virtual::run(scenario, &directory, options)?, directory.read_rows()?);
        if self.check_interrupt().is_ok() {
            retention.reduce_run(&directory)?;
        }
        Ok((summary, rows))
    }

    fn check_interrupt(&self) -> Result<()> {
        ensure!(
            !self.options.interrupt.load(Ordering::Relaxed),
            "the search was interrupted; {TRIALS_FILE} has its finished runs"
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
        self.check_interrupt()?;
        first_error.map_or(Ok(samples), Err)
    }

    fn has_incomplete_run(&self, point: &[usize]) -> bool {
        self.incomplete_points.iter().any(|incomplete_point| incomplete_point == point)
    }
}
