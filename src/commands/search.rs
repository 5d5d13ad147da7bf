//! `slotsim search`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use slotsim_scenario::Overrides;
use slotsim_search::{Constraint, Direction, ExecutionOptions, Goal, Progress, Search, SearchOptions, Variable};
use slotsim_sweep::Dimension;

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
    /// Repeats the search for each of these values, in a subdirectory of the results
    #[arg(long, value_name = "KEY=A,B,...", value_parser = str::parse::<Dimension>)]
    for_each: Option<Dimension>,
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
    /// The slots of each run [default: the scenario's, cut to a whole period of its faults of at least 1000]
    #[arg(long, value_name = "N")]
    slots: Option<u64>,
    /// Overrides a scenario key in every run. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// An empty or new directory for the results [default: a new one under runs/]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Runs at a time, each on one thread [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        scenario,
        minimize,
        maximize,
        constraint,
        variables,
        for_each,
        candidates,
        seeds,
        seed,
        slots,
        assignments,
        output,
        threads,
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
                Goal::Extreme { metric: slotsim_sweep::find_metric(&objective)?, candidate_count: candidates as usize },
                variables,
            )
        }
    };
    let stem = format!("{}-search", Path::new(&scenario).file_stem().unwrap_or_default().display());
    let create_search = |case_assignments: &[String]| {
        let overrides = Overrides { assignments: [&assignments, case_assignments].concat(), slots, seed };
        let (scenario, variables) = (scenario.clone(), variables.clone());
        Search::new(SearchOptions { scenario, overrides, variables, goal, direction, seed_count: seeds })
    };
    let mut searches = Vec::new();
    if let Some(dimension) = &for_each {
        for value in &dimension.values {
            let search = create_search(&value.assignments)?;
            for key in dimension.list_assigned_keys() {
                ensure!(!search.varies_key(key), "`{key}` is both varied and set by --for-each");
            }
            searches.push((Some(format!("{}={}", dimension.key, value.label)), search));
        }
    } else {
        searches.push((None, create_search(&[])?));
    }
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let output_directory = slotsim_results::create_output_directory(output.as_deref(), &stem)?;
    let (interrupt, bar) = (register_interrupt()?, create_bar());
    let on_progress = &|progress| match progress {
        Progress::BatchStarted { description, slot_count } => {
            bar.suspend(|| eprintln!("{description}"));
            bar.set_length(slot_count);
            bar.reset();
        }
        Progress::SlotFinished => bar.inc(1),
    };
    let mut exit_status = 0;
    for (index, (heading, search)) in searches.iter().enumerate() {
        let mut directory = output_directory.clone();
        if let Some(heading) = heading {
            directory = slotsim_results::create_output_directory(Some(&directory.join(index.to_string())), &stem)?;
            println!("{}== {heading}", if index > 0 { "\n" } else { "" });
        }
        let result = search.execute(&directory, ExecutionOptions { thread_count, interrupt: &interrupt, on_progress });
        bar.finish_and_clear();
        match result {
            Ok((text, status)) => {
                print!("{text}");
                // A violation (1) outranks an undecided search (3).
                exit_status = [exit_status, status].into_iter().filter(|&status| status != 0).min().unwrap_or(0);
            }
            Err(error) => {
                eprintln!("error: {error:#}");
                return Ok(INCOMPLETE.into());
            }
        }
    }
    Ok(exit_status.into())
}
