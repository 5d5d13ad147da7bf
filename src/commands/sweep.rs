//! `slotsim sweep`.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use slotsim_results::RunDirectory;
use slotsim_scenario::Overrides;
use slotsim_sweep::{
    Dimension, Estimate, Grid, GridOptions, MAX_RUN_COUNT, Metric, Retention, Run, Share, StoppingRule, SweepDirectory,
    SweepResults, WidthTarget,
};

use crate::engine::{AnyEngine, Engine, INCOMPLETE, register_interrupt};
use crate::live;
use crate::progress::SweepProgress;
use crate::sweep_runner::EngineRunner;

/// How often `--until-width` looks at the runs that other processes are executing.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file, or a built-in scenario from `slotsim scenarios`
    scenario: String,
    /// A scenario key and its values, such as timing.observation_deadline=60%,75%. A value may be a TOML table or
    /// array, or NAME(KEY=VALUE,...) to set several keys. Repeat the option for a grid
    #[arg(long = "vary", value_name = "KEY=A,B,...", value_parser = str::parse::<Dimension>)]
    dimensions: Vec<Dimension>,
    /// The runs of each point. Every point uses the same seeds
    #[arg(long, value_name = "N", default_value = "3")]
    seeds: NonZeroU64,
    /// Adds seeds until every printed interval of the metric is at most this wide, in the metric's unit. Repeatable
    #[arg(long = "until-width", value_name = "METRIC=WIDTH", conflicts_with = "share", value_parser = str::parse::<WidthTarget>)]
    width_targets: Vec<WidthTarget>,
    /// The first seed [default: the scenario's]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// A new directory, or that of a sweep to continue it, also with other seeds or values [default: under runs/, named after the grid]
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
    /// Runs only every COUNT-th run, from run INDEX on; 0/4 to 3/4 cover a sweep
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = str::parse::<Share>)]
    share: Share,
    /// The metrics to print. The tables and the report have all [default: those of --until-width, or the shares of the outcomes]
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
        width_targets,
        seed,
        output,
        engine,
        slots,
        assignments,
        threads,
        share,
        mut metrics,
        retention,
    } = arguments;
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
    let array_task_count = std::env::var("SLURM_ARRAY_TASK_COUNT").ok().and_then(|text| text.parse().ok());
    let point_bytes = estimate_point_bytes(&grid, engine, &path)?;
    let interrupt = register_interrupt()?;
    let mut sweep = Sweep {
        grid,
        directory,
        engine,
        retention,
        thread_count,
        share,
        array_task_count,
        point_bytes,
        interrupt,
        pilot_cache: Default::default(),
    };
    for WidthTarget { metric, .. } in &width_targets {
        if !metrics.iter().any(|other| other.name == metric.name) {
            metrics.push(metric);
        }
    }
    let pending_runs = sweep.prepare_runs()?;
    let result = match width_targets.is_empty() {
        true => {
            let busy_runs = sweep.execute_runs(&pending_runs, false);
            sweep.write_results(&busy_runs, &metrics)
        }
        false => sweep.execute_until_narrow(pending_runs, &width_targets, &metrics),
    };
    Ok(result.unwrap_or_else(print_error).into())
}

fn print_error(error: anyhow::Error) -> u8 {
    eprintln!("error: {error:#}");
    INCOMPLETE
}

struct Sweep {
    grid: Grid,
    directory: SweepDirectory,
    engine: Engine,
    retention: Retention,
    thread_count: usize,
    share: Share,
    /// `None` outside a Slurm job array.
    array_task_count: Option<usize>,
    /// The result of [`estimate_point_bytes`].
    point_bytes: Vec<(u64, u64)>,
    interrupt: Arc<AtomicBool>,
    pilot_cache: slotsim_virtual::PilotCache,
}

impl Sweep {
    fn list_own_runs(&self) -> Vec<Run> {
        self.share.select_items(self.grid.get_manifest().list_runs())
    }

    /// Checks the disk space, stores the grid, and returns the unfinished runs of this share.
    fn prepare_runs(&mut self) -> Result<Vec<Run>> {
        // Every share writes to one file system, so the unfinished runs of all must fit.
        let unfinished_runs = self.directory.list_unfinished_runs(&self.grid.get_manifest().list_runs())?;
        let disk_bytes = self.estimate_disk_bytes(&unfinished_runs)?;
        if !unfinished_runs.is_empty() {
            slotsim_sweep::check_disk_space(self.directory.get_path(), unfinished_runs.len(), disk_bytes)?;
            let _lock = self.directory.store_manifest()?;
            slotsim_report::write_shared_script(&self.directory)?;
        }
        let (runs, share) = (self.list_own_runs(), self.share);
        runs.iter().try_for_each(|&run| self.directory.reduce_run(run, self.retention))?;
        let pending_runs = self.directory.list_unfinished_runs(&runs)?;
        eprintln!(
            "{}: {} runs{}, {} already finished, {} at a time; results in {}",
            self.grid.get_manifest().scenario,
            runs.len(),
            if share == Share::ALL { String::new() } else { format!(" in share {share}") },
            runs.len() - pending_runs.len(),
            self.thread_count.min(pending_runs.len()),
            self.directory.get_path().display()
        );
        if !pending_runs.is_empty() {
            let (slot_count, disk_text) = (self.count_slots(&pending_runs), slotsim_sweep::format_bytes(disk_bytes));
            eprintln!("{slot_count} slots to simulate; the sweep needs up to {disk_text} more of disk");
        }
        Ok(pending_runs)
    }

    fn count_slots(&self, runs: &[Run]) -> u64 {
        runs.iter().map(|&run| self.grid.get_slot_count(run)).sum()
    }

    fn estimate_disk_bytes(&self, runs: &[Run]) -> Result<u64> {
        let (mut kept_bytes, mut max_removed_bytes) = (0u64, 0);
        for &run in runs {
            let (full_bytes, reduced_bytes) = self.point_bytes[run.point_index];
            let full_bytes = full_bytes.saturating_add(slotsim_sweep::estimate_catch_up_bytes(&self.grid, run)?);
            let run_bytes = if self.retention == Retention::All { full_bytes } else { reduced_bytes.min(full_bytes) };
            kept_bytes = kept_bytes.saturating_add(run_bytes);
            let checkpoint_bytes = match self.engine {
                Engine::Virtual => slotsim_sweep::estimate_checkpoint_bytes(&self.grid, run),
                // The preflight's estimate has them.
                Engine::Live => 0,
            };
            max_removed_bytes = max_removed_bytes.max((full_bytes - run_bytes).saturating_add(checkpoint_bytes));
        }
        // A run has all of its files until it finishes.
        let process_count = self.share.get_count().max(self.array_task_count.unwrap_or(1));
        let concurrent_run_count = self.thread_count.saturating_mul(process_count).min(runs.len());
        Ok(kept_bytes.saturating_add(max_removed_bytes.saturating_mul(concurrent_run_count as u64)))
    }

    /// Returns those of `runs` that other processes are executing, which are none if it `waits_for_others`.
    fn execute_runs(&self, runs: &[Run], waits_for_others: bool) -> Vec<Run> {
        let Sweep { grid, directory, interrupt, pilot_cache, .. } = self;
        let progress = SweepProgress::new(runs.len(), self.count_slots(runs));
        let runner =
            EngineRunner { engine: self.engine, retention: self.retention, grid, interrupt, pilot_cache, progress };
        let execute_runs =
            |runs: &[Run]| slotsim_sweep::execute_runs(grid, directory, runs, self.thread_count, interrupt, &runner);
        let mut busy_runs = execute_runs(runs);
        if waits_for_others && !busy_runs.is_empty() {
            runner
                .progress
                .print_line(&format!("waiting for {} runs that other processes are executing", busy_runs.len()));
        }
        while waits_for_others && !busy_runs.is_empty() {
            std::thread::sleep(POLL_INTERVAL);
            busy_runs = execute_runs(&busy_runs);
        }
        runner.progress.clear();
        busy_runs
    }

    /// The seed counts depend only on the results, so a repeated command and every task of an array choose the same ones.
    fn execute_until_narrow(
        &mut self,
        mut pending_runs: Vec<Run>,
        targets: &[WidthTarget],
        metrics: &[&Metric],
    ) -> Result<u8> {
        let mut rule = StoppingRule::default();
        loop {
            self.execute_runs(&pending_runs, true);
            self.directory.verify_identity()?;
            let results = SweepResults::read(&self.directory)?;
            if results.unfinished_run_count > 0 {
                return self.write_results(&[], metrics);
            }
            let seed_count = self.grid.get_manifest().seed_count;
            match self.add_seeds(&results, targets, &mut rule) {
                Ok(Some(runs)) => pending_runs = runs,
                Ok(None) => return self.write_results(&[], metrics),
                Err(error) => {
                    let status = self.write_results(&[], metrics)?;
                    let error_status = print_error(error.context(format!("--until-width ends at {seed_count} seeds")));
                    return Ok(slotsim_sweep::combine_exit_statuses([Some(status), Some(error_status)]));
                }
            }
        }
    }

    /// Returns the runs to execute next, or `None` if the intervals of `results` are final. After an error the grid is unchanged.
    fn add_seeds(
        &mut self,
        results: &SweepResults,
        targets: &[WidthTarget],
        rule: &mut StoppingRule,
    ) -> Result<Option<Vec<Run>>> {
        let manifest = self.grid.get_manifest();
        let (seed_count, max_seed_count) = (manifest.seed_count, MAX_RUN_COUNT / manifest.get_point_count() as u64);
        let mut width_ratio: f64 = 0.0;
        for target in targets {
            let (name, width) = (target.metric.name, target.measure_width(results)?);
            let text = Estimate { run_count: 1, mean: width, interval: None };
            eprintln!(
                "{seed_count} seeds: the widest interval of {name} is {text} wide, and the target is {}",
                target.width
            );
            width_ratio = width_ratio.max(width / target.width);
        }
        let Some(next_count) = rule.select_seed_count(seed_count, width_ratio, max_seed_count)? else {
            return Ok(None);
        };
        let result = self.select_seed_count(next_count).and_then(|()| self.prepare_runs());
        result.map(Some).or_else(|error| self.select_seed_count(seed_count).and(Err(error)))
    }

    fn select_seed_count(&mut self, seed_count: u64) -> Result<()> {
        self.grid.set_seed_count(seed_count)?;
        self.directory.select_grid(self.grid.get_manifest())
    }

    /// Writes the tables and the report if every run has finished, and returns the exit status of this share. Other processes are
    /// executing `busy_runs`.
    fn write_results(&mut self, busy_runs: &[Run], metrics: &[&Metric]) -> Result<u8> {
        let (all_runs, mut own_runs) = (self.grid.get_manifest().list_runs(), self.list_own_runs());
        self.directory.verify_identity()?;
        let unfinished_runs = self.directory.list_unfinished_runs(&all_runs)?;
        if unfinished_runs.is_empty() {
            self.write_tables(&all_runs, metrics)?;
        } else {
            print!("{}", slotsim_sweep::format_violations(&self.directory, &own_runs)?);
            let count = unfinished_runs.len();
            if unfinished_runs.iter().all(|run| busy_runs.contains(run)) {
                eprintln!(
                    "Unfinished runs: {count}. Other processes are executing them, and the last one writes the tables."
                );
                // Those are tasks of the same array, whose exit statuses Slurm combines with this one.
                own_runs.retain(|run| self.array_task_count.is_none() || !unfinished_runs.contains(run));
            } else {
                eprintln!(
                    "Unfinished runs: {count}. The command that finishes the last one writes the tables. Repeat this one to continue."
                );
            }
        }
        let exit_statuses = self.directory.read_exit_statuses(&own_runs)?;
        self.directory.verify_identity()?;
        Ok(slotsim_sweep::combine_exit_statuses(exit_statuses))
    }

    fn write_tables(&mut self, runs: &[Run], metrics: &[&Metric]) -> Result<()> {
        let _lock = self.directory.store_manifest()?;
        let directory = &self.directory;
        slotsim_report::write_shared_script(directory)?;
        for &run in runs {
            if let Err(error) = self.write_missing_report(run) {
                eprintln!("warning: cannot write the report: {error:#}");
            }
        }
        let results = SweepResults::read(directory)?;
        slotsim_sweep::write_tables(directory, &results)?;
        let report_path = slotsim_report::write_sweep_report(directory, &results)?;
        println!("{}", slotsim_sweep::format_results(directory.get_manifest(), &results, metrics));
        print!("{}", slotsim_sweep::format_violations(directory, runs)?);
        if let count @ 1.. = directory.count_omitted_runs() {
            println!("The tables omit {count} runs of other seeds or values, which stay in the directory.");
        }
        let table_path = directory.get_path().join("runs.csv");
        println!("tables  {}, means.csv, differences.csv, and each as Parquet", table_path.display());
        println!("report  {}", report_path.display());
        Ok(())
    }

    /// A run is complete before its report exists, so a failure in between leaves a finished run without one.
    fn write_missing_report(&self, run: Run) -> Result<()> {
        let path = self.directory.get_run_path(run);
        let needs_report = |directory: &RunDirectory| -> Result<bool> {
            Ok(!directory.is_reduced() && self.retention.keeps_files(&directory.read_summary()?))
        };
        if !path.join(slotsim_report::REPORT_FILE).exists()
            && needs_report(&RunDirectory::open_summary(&path)?)?
            // Otherwise the holder of the lock writes the report.
            && let Some(locked_run) = self.directory.lock_run_directory(run)?
            && let directory = locked_run.open_directory()?
            && needs_report(&directory)?
        {
            slotsim_report::write_sweep_run_report(&directory, &AnyEngine)?;
        }
        Ok(())
    }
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
