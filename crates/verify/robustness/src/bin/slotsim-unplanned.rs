//! The `slotsim-unplanned` command.

#![forbid(unsafe_code)]

#[macro_use]
extern crate slotsim_console;

use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use slotsim_robustness::{InjectionKind, Trial, TrialOptions};
use slotsim_scenario::{Overrides, Scenario};

/// Runs a scenario live under client load, injects seeded unplanned failures, and compares it with an undisturbed run.
///
/// Exit status: 0 it passes; 1 a requirement is broken or the trial could not run; 3 only a failover was too slow.
#[derive(Parser)]
#[command(name = "slotsim-unplanned")]
struct Arguments {
    /// A built-in scenario or a file. Its extra_slots must last until the clients have fetched every payload again.
    scenario: String,
    /// Overrides a scenario key, as in validators.count=100.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    #[arg(long)]
    slots: Option<u64>,
    /// Selects the workload, the failures and the clients' requests.
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long = "failures", default_value_t = InjectionKind::value_variants().len() as u64)]
    failure_count: u64,
    /// The kinds of failure, separated by commas; all by default.
    #[arg(long, value_delimiter = ',', default_values_t = InjectionKind::value_variants().to_vec(), value_enum, hide_default_value = true)]
    kinds: Vec<InjectionKind>,
    #[command(flatten)]
    options: TrialOptions,
    /// Receives both runs, their logs and the clients' history.
    #[arg(long = "output")]
    output_directory: PathBuf,
}

fn main() -> Result<ExitCode> {
    let Arguments { scenario, assignments, slots, seed, failure_count, kinds, options, output_directory } =
        Arguments::parse();
    let overrides = Overrides { assignments, slots, seed };
    let scenario = Scenario::load(&scenario, &overrides, &slotsim_core::voting::list_rule_names())?;
    let (slotsim_path, failover_timeout) =
        (std::env::current_exe()?.with_file_name("slotsim"), options.failover_timeout);
    fs::create_dir_all(&output_directory)?;
    let mut trial = Trial::start(&slotsim_path, &output_directory, &scenario, options)?;
    trial.inject_random_failures(&kinds, failure_count)?;
    let report = trial.finish_run()?;
    let missed_limits = report.list_missed_limits(failover_timeout);
    print!("{report}");
    missed_limits.iter().for_each(|limit| println!("SLOW: {limit}"));
    Ok(ExitCode::from(match (&report.violations[..], &missed_limits[..]) {
        ([], []) => 0,
        ([], _) => 3,
        _ => 1,
    }))
}
