//! `slotsim search`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use slotsim_scenario::Overrides;
use slotsim_search::{Constraint, Direction, ExecutionOptions, Goal, Progress, Search, SearchOptions, Variable};
use slotsim_sweep::{Metric, Retention};

use crate::engine::{INCOMPLETE, register_interrupt};
use crate::progress::create_bar;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("direction").required(true), group = ArgGroup::new("form").required(true))]
pub struct Arguments {
    /// A TOML file, or a built-in scenario from `slotsim scenarios`
    scenario: String,
    /// With --subject-to, a scenario key and its range, such as timing.observation_deadline=26%..95%. Append :STEP to
    /// set the resolution. With --vary, a metric
    #[arg(long, value_name = "KEY=LOW..HIGH|METRIC", group = "direction")]
    minimize: Option<String>,
    /// The opposite of --minimize
    #[arg(long, value_name = "KEY=LOW..HIGH|METRIC", group = "direction")]
    maximize: Option<String>,
    /// The bound on the mean of a metric, such as 'fault_free_noop_percent<0.1'
    #[arg(long = "subject-to", value_name = "METRIC<VALUE", group = "form", value_parser = str::parse::<Constraint>)]
    constraint: Option<Constraint>,
    /// A scenario key and its range, or its values as for `sweep`. Repeatable
    #[arg(long = "vary", value_name = "KEY=LOW..HIGH", num_args = 1.., group = "form", value_parser = str::parse::<Variable>)]
    variables: Vec<Variable>,
    /// The most combinations of the --vary values to try
    #[arg(long, value_name = "N", default_value_t = 192, conflicts_with = "constraint")]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=100_000))]
    candidates: u32,
    /// The most runs that confirm one value [default: by the threshold and at least 48; with --vary, 16]
    #[arg(long, value_name = "N")]
    seeds: Option<u64>,
    /// The first seed [default: the scenario's]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The slots of each full run. The answer holds for this length [default: the scenario's]
    #[arg(long, value_name = "N")]
    slots: Option<u64>,
    /// Overrides a scenario key in every run. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// A new directory, or that of the same search to continue it [default: under runs/, named after the search]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Runs at a time, each on one thread [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Writes every run under runs/. With `summary`, a run that violates nothing keeps only its summary [default: no files]
    #[arg(long = "keep", value_name = "all|summary", value_parser = str::parse::<Retention>)]
    retention: Option<Retention>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        scenario,
        minimize,
        maximize,
        constraint,
        variables,
        candidates,
        seeds,
        seed,
        slots,
        assignments,
        output,
        threads,
        retention,
    } = arguments;
    let direction = if minimize.is_some() { Direction::Minimize } else { Direction::Maximize };
    let objective = minimize.or(maximize).expect("clap requires one of the two");
    let (goal, variables) = match constraint {
        Some(constraint) => {
            let variable = objective.parse().with_context(|| format!("`{objective}` is invalid with --subject-to"))?;
            (Goal::Limit(constraint), vec![variable])
        }
        None => {
            ensure!(!objective.contains('='), "the range `{objective}` needs --subject-to; --vary needs a metric");
            (
                Goal::Extreme { metric: Metric::find_by_name(&objective)?, candidate_count: candidates as usize },
                variables,
            )
        }
    };
    let overrides = Overrides { assignments, slots, seed };
    let search = Search::new(SearchOptions { scenario, overrides, variables, goal, direction, seed_count: seeds })?;
    search.describe_data_files().for_each(|description| eprintln!("{description}"));
    crate::ALLOCATOR.enable_huge_pages();
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let directory = search.open_directory(output.as_deref(), retention)?;
    if let count @ 1.. = directory.count_earlier_results() {
        eprintln!("continuing the search in {}, which has {count} finished runs", directory.get_path().display());
    }
    let (interrupt, bar) = (register_interrupt()?, create_bar());
    let on_progress = &|progress| match progress {
        Progress::BatchStarted { description, slot_count } => {
            bar.suspend(|| eprintln!("{description}"));
            bar.set_length(slot_count);
            bar.set_position(0);
        }
        Progress::SlotFinished => bar.inc(1),
        Progress::SlotsSkipped(count) => bar.dec_length(count),
    };
    let result =
        search.execute(&directory, ExecutionOptions { thread_count, retention, interrupt: &interrupt, on_progress });
    bar.finish_and_clear();
    Ok(match result {
        Ok((text, exit_status)) => {
            print!("{text}");
            exit_status.into()
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            INCOMPLETE.into()
        }
    })
}
