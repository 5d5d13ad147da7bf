//! `slotsim sweep`.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use slotsim_results::{Error, RunDirectory, Summary, lock_directory};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_sweep::{
    ArrayLayout, ArrayTask, Dimension, Grid, GridOptions, Metric, Retention, Run, Runner, Share, SweepDirectory,
    SweepResults, describe_exit_status,
};

use crate::engine::{Engine, INCOMPLETE, register_interrupt};
use crate::live;
use crate::progress::SweepProgress;

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file, or a built-in scenario from `slotsim scenarios`
    scenario: String,
    /// A scenario key and its values, such as timing.observation_deadline=60%,75%. A value may be a TOML table or
    /// array, or NAME(KEY=VALUE,...) to set several keys. Repeat the option for a grid
    #[arg(long = "vary", value_name = "KEY=A,B,...", required = true, value_parser = str::parse::<Dimension>)]
    dimensions: Vec<Dimension>,
    /// The runs of each point. Every point uses the same seeds
    #[arg(long, value_name = "N", default_value = "3")]
    seeds: NonZeroU64,
    /// The first seed [default: the scenario's]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// A new directory, or that of the same sweep to continue it [default: under runs/, named after the grid]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t = Engine::Virtual)]
    engine: Engine,
    /// The number of slots of each run. Faults scheduled beyond it are dropped
    #[arg(long, value_name = "N")]
    slots: Option<u64>,
    /// Overrides a scenario key in every run. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// Virtual runs at a time, each on one thread [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Runs only every COUNT-th run, from run INDEX on; 0/4 to 3/4 cover a sweep [default: this task of a Slurm job
    /// array, or else 0/1]
    #[arg(long, value_name = "INDEX/COUNT", value_parser = str::parse::<Share>)]
    share: Option<Share>,
    /// The metrics to print. The tables and the report have all [default: the shares of the outcomes]
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', value_parser = Metric::find_by_name)]
    metrics: Vec<&'static Metric>,
    /// The files to keep of each run that violates nothing. The tables are the same with `summary`
    #[arg(long = "keep", value_name = "all|summary", default_value = "all", value_parser = str::parse::<Retention>)]
    retention: Retention,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        scenario,
        dimensions,
        seeds,
        seed,
        output,
        engine,
        slots,
        assignments,
        threads,
        share,
        metrics,
        retention,
    } = arguments;
    let array_task = if share.is_none() { ArrayTask::from_environment(|name| std::env::var(name).ok())? } else { None };
    let grid = Grid::new(GridOptions {
        scenario: &scenario,
        engine: engine.get_name(),
        overrides: Overrides { assignments, slots, seed },
        dimensions,
        seed_count: seeds.get(),
        voting_rules: &slotsim_core::voting::list_rule_names(),
    })?;
    grid.describe_data_files().iter().for_each(|description| eprintln!("{description}"));
    let path = output.unwrap_or_else(|| grid.get_default_path());
    let thread_count = match engine {
        Engine::Virtual => {
            crate::ALLOCATOR.enable_huge_pages();
            threads.map_or_else(std::thread::available_parallelism, Ok)?.get()
        }
        Engine::Live => {
            ensure!(threads.is_none(), "--threads needs --engine virtual; live runs take the machine one at a time");
            1
        }
    };
    if let Some(archive_path) = slotsim_sweep::archive_earlier_sweep(&path, grid.get_manifest())? {
        eprintln!(
            "warning: another build began this sweep, so every run starts again. The earlier results are unchanged in {}",
            archive_path.display()
        );
    }
    let directory = SweepDirectory::prepare(&path, grid.get_manifest())?;
    let select_array_share = |task: ArrayTask| task.select_share(directory.read_array_layout()?);
    let (array_layout, array_share) = array_task.map(select_array_share).transpose()?.unzip();
    let share = share.or(array_share).unwrap_or(Share::ALL);
    // Every share writes to one file system, so the unfinished runs of all must fit.
    let unfinished_runs = directory.list_unfinished_runs(&grid.get_manifest().list_runs())?;
    let point_bytes = estimate_point_bytes(&grid, engine, &path)?;
    let (mut kept_bytes, mut max_removed_bytes) = (0u64, 0);
    for &run in &unfinished_runs {
        let (full_bytes, reduced_bytes) = point_bytes[run.point_index];
        let full_bytes = full_bytes.saturating_add(slotsim_sweep::estimate_catch_up_bytes(&grid, run)?);
        let run_bytes = if retention == Retention::All { full_bytes } else { reduced_bytes.min(full_bytes) };
        kept_bytes = kept_bytes.saturating_add(run_bytes);
        max_removed_bytes = max_removed_bytes.max(full_bytes - run_bytes);
    }
    // A run has all of its files until it finishes.
    let concurrent_run_count = thread_count.saturating_mul(share.get_count()).min(unfinished_runs.len());
    let disk_bytes = kept_bytes.saturating_add(max_removed_bytes.saturating_mul(concurrent_run_count as u64));
    slotsim_sweep::check_disk_space(&path, unfinished_runs.len(), disk_bytes)?;
    create_files(&directory, array_layout)?;

    let runs = share.select_items(grid.get_manifest().list_runs());
    runs.iter().try_for_each(|&run| directory.reduce_run(run, retention))?;
    let pending = directory.list_unfinished_runs(&runs)?;
    let slot_count = pending.iter().map(|&run| grid.get_slot_count(run)).sum();
    let share_text = if share == Share::ALL { String::new() } else { format!(" in share {share}") };
    eprintln!(
        "{scenario}: {} runs{share_text}, {} already finished, {} at a time; results in {}",
        runs.len(),
        runs.len() - pending.len(),
        thread_count.min(pending.len()),
        path.display()
    );
    if !pending.is_empty() {
        eprintln!(
            "{slot_count} slots to simulate; the sweep needs up to {} more of disk",
            slotsim_sweep::format_bytes(disk_bytes)
        );
    }
    let interrupt = register_interrupt()?;
    let progress = SweepProgress::new(pending.len(), slot_count);
    let runner = EngineRunner { engine, retention, grid: &grid, interrupt: &interrupt, progress };
    slotsim_sweep::execute_runs(&grid, &directory, &pending, thread_count, &interrupt, &runner);
    runner.progress.clear();

    Ok(write_results(&directory, &runs, &metrics, retention)
        .unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            INCOMPLETE
        })
        .into())
}

/// Returns the disk space of a full and of a reduced run of each point. On the live engine each point must pass the preflight.
fn estimate_point_bytes(grid: &Grid, engine: Engine, path: &Path) -> Result<Vec<(u64, u64)>> {
    let manifest = grid.get_manifest();
    let estimate_bytes = |point_index| {
        let scenario = grid.create_scenario(Run { point_index, seed: manifest.first_seed })?;
        let result_bytes = slotsim_results::estimate_result_bytes(&scenario);
        let reduced_bytes = slotsim_sweep::estimate_reduced_bytes(&scenario);
        if engine == Engine::Virtual {
            return Ok((result_bytes, reduced_bytes));
        }
        let node_bytes = live::estimate_sweep_run_bytes(scenario, path)
            .with_context(|| format!("in the runs with {}", manifest.describe_point(point_index)))?;
        Ok((result_bytes + node_bytes, reduced_bytes))
    };
    (0..manifest.get_point_count()).map(estimate_bytes).collect()
}

fn create_files(directory: &SweepDirectory, array_layout: Option<ArrayLayout>) -> Result<()> {
    let _lock = directory.create_files()?;
    array_layout.map_or(Ok(()), |layout| directory.write_array_layout(layout))?;
    slotsim_report::write_shared_script(directory)
}

/// Writes the tables and the report if every share has finished, and returns the exit status of `runs`.
fn write_results(directory: &SweepDirectory, runs: &[Run], metrics: &[&Metric], retention: Retention) -> Result<u8> {
    let _lock = directory.lock_files()?;
    let manifest = directory.get_manifest();
    let unfinished_runs = directory.list_unfinished_runs(&manifest.list_runs())?;
    if unfinished_runs.is_empty() {
        for run in manifest.list_runs() {
            if let Err(error) = write_missing_report(&directory.get_run_path(run), retention) {
                eprintln!("warning: cannot write the report: {error:#}");
            }
        }
        let results = SweepResults::read(directory)?;
        slotsim_sweep::write_tables(directory, &results)?;
        let report_path = slotsim_report::write_sweep_report(directory, &results)?;
        println!("{}", slotsim_sweep::format_results(manifest, &results, metrics));
        print!("{}", slotsim_sweep::format_violations(directory, &manifest.list_runs())?);
        println!(
            "tables  {}, means.csv, differences.csv, and each as Parquet",
            directory.get_path().join("runs.csv").display()
        );
        println!("report  {}", report_path.display());
    } else {
        print!("{}", slotsim_sweep::format_violations(directory, runs)?);
        eprintln!(
            "Unfinished runs: {}. The command that finishes the last one writes the tables. Repeat this one to continue.",
            unfinished_runs.len()
        );
        if let Some(layout) = directory.read_array_layout()? {
            let ids = layout.list_task_ids(unfinished_runs.iter().map(|&run| manifest.get_run_index(run)));
            let ids: Vec<_> = ids.iter().map(usize::to_string).collect();
            eprintln!("Array tasks with unfinished runs: --array={}", ids.join(","));
        }
    }
    Ok(slotsim_sweep::combine_exit_statuses(directory.read_exit_statuses(runs)?))
}

/// A run is complete before its report exists, so a failure in between leaves a finished run without one.
fn write_missing_report(run_path: &Path, retention: Retention) -> Result<()> {
    if !run_path.join(slotsim_report::REPORT_FILE).exists() {
        let directory = RunDirectory::open_summary(run_path)?;
        if !retention.keeps_files(&directory.read_summary()?) {
            return Ok(());
        }
        let _lock = match lock_directory(run_path) {
            // The holder of the lock writes the report.
            Err(Error::InUse(_)) => return Ok(()),
            result => result?,
        };
        if !directory.is_reduced() {
            slotsim_report::write_sweep_run_report(&directory, &crate::engine::AnyEngine)?;
        }
    }
    Ok(())
}

struct EngineRunner<'a> {
    engine: Engine,
    retention: Retention,
    grid: &'a Grid,
    interrupt: &'a Arc<AtomicBool>,
    progress: SweepProgress,
}

impl Runner for EngineRunner<'_> {
    fn execute_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary> {
        let _lock = lock_directory(directory.get_path())?;
        let mut last_slot = 0;
        let mut advance_to =
            |slot: u64| self.progress.add_slots(slot.saturating_sub(std::mem::replace(&mut last_slot, slot)));
        let summary = match self.engine {
            Engine::Virtual => {
                let options = slotsim_virtual::RunOptions {
                    thread_count: Some(1),
                    on_progress: Some(&mut |progress| advance_to(progress.slot.0)),
                    interrupt: Some(self.interrupt),
                    ..Default::default()
                };
                slotsim_virtual::run(scenario, directory, options)?
            }
            Engine::Live => live::execute_sweep_run(scenario, directory, self.interrupt, &self.progress, advance_to)?,
        };
        if self.retention.keeps_files(&summary) {
            slotsim_report::write_sweep_run_report(directory, &crate::engine::AnyEngine)?;
        }
        Ok(summary)
    }

    fn get_retention(&self) -> Retention {
        self.retention
    }

    fn handle_result(&self, run: Run, result: Result<Option<Summary>>) {
        let text = match result {
            Ok(Some(summary)) if !summary.complete && self.interrupt.load(Ordering::Relaxed) => return,
            Ok(Some(summary @ Summary { disturbed_from_slot: Some(slot), .. })) if summary.get_exit_status() != 1 => {
                format!("disturbed from slot {slot}, also when it was repeated")
            }
            Ok(Some(summary)) => format!("promises {}", describe_exit_status(summary.get_exit_status())),
            Ok(None) => "left to another process".into(),
            Err(error) => format!("error: {error:#}"),
        };
        let point = self.grid.get_manifest().describe_point(run.point_index);
        self.progress.finish_run(&format!("{point}, seed {}: {text}", run.seed));
    }
}
