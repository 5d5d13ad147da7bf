//! Executes the runs of a sweep on either engine, and shows their progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::Scenario;
use slotsim_sweep::{Grid, Retention, Run, RunEngine, Runner, describe_exit_status};
use slotsim_virtual::PilotCache;

use crate::engine::{AnyEngine, Engine};
use crate::live;
use crate::progress::SweepProgress;

pub struct EngineRunner<'a> {
    pub engine: Engine,
    pub retention: Retention,
    pub grid: &'a Grid,
    pub interrupt: &'a Arc<AtomicBool>,
    pub pilot_cache: &'a PilotCache,
    pub progress: SweepProgress,
}

impl EngineRunner<'_> {
    /// Returns a function that takes each slot which one run reaches. The slots up to the first one may be from an earlier command.
    fn create_slot_counter(&self) -> impl FnMut(u64) {
        let mut last_slot: Option<u64> = None;
        move |slot| match last_slot.replace(slot.max(last_slot.unwrap_or(0))) {
            Some(last_slot) => self.progress.add_slots(slot.saturating_sub(last_slot)),
            None => self.progress.skip_slots(slot),
        }
    }

    fn drive_virtual<T>(
        &self,
        run: impl FnOnce(slotsim_virtual::RunOptions) -> slotsim_virtual::Result<T>,
    ) -> Result<T> {
        let mut count_slot = self.create_slot_counter();
        Ok(run(slotsim_virtual::RunOptions {
            thread_count: Some(1),
            on_progress: Some(&mut |progress| count_slot(progress.slot.0)),
            interrupt: Some(self.interrupt),
            pilot_cache: Some(self.pilot_cache),
            ..Default::default()
        })?)
    }

    fn write_report(&self, directory: &RunDirectory, summary: Summary) -> Result<Summary> {
        if self.retention.keeps_files(&summary) {
            slotsim_report::write_sweep_run_report(directory, &AnyEngine)?;
        }
        Ok(summary)
    }
}

impl RunEngine for EngineRunner<'_> {
    fn start_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary> {
        let summary = match self.engine {
            Engine::Virtual => {
                self.drive_virtual(|options| slotsim_virtual::start_study_run(scenario, directory, options))
            }
            Engine::Live => {
                live::start_sweep_run(scenario, directory, self.interrupt, &self.progress, self.create_slot_counter())
            }
        };
        self.write_report(directory, summary?)
    }

    fn resume_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Option<Summary>> {
        let summary = match self.engine {
            Engine::Virtual => self.drive_virtual(|options| slotsim_virtual::resume_study_run(directory, options)),
            Engine::Live => {
                live::resume_sweep_run(scenario, directory, self.interrupt, &self.progress, self.create_slot_counter())
            }
        };
        summary?.map(|summary| self.write_report(directory, summary)).transpose()
    }
}

impl Runner for EngineRunner<'_> {
    fn get_retention(&self) -> Retention {
        self.retention
    }

    fn handle_result(&self, run: Run, result: Result<Summary>) {
        let is_interrupted = self.interrupt.load(Ordering::Relaxed);
        let text = match result {
            Ok(summary) if !summary.complete && is_interrupted => return,
            Err(error) if matches!(error.downcast_ref(), Some(slotsim_virtual::Error::Interrupted)) => return,
            Ok(summary @ Summary { disturbed_from_slot: Some(slot), .. }) if summary.get_exit_status() != 1 => {
                format!("disturbed from slot {slot}, also when it was repeated")
            }
            Ok(summary) => format!("promises {}", describe_exit_status(summary.get_exit_status())),
            Err(error) => format!("error: {error:#}"),
        };
        let point = self.grid.get_manifest().describe_point(run.point_index);
        self.progress.finish_run(&format!("{point}, seed {}: {text}", run.seed));
    }

    fn handle_foreign_run(&self, run: Run) {
        self.progress.add_foreign_run(self.grid.get_slot_count(run));
    }
}
