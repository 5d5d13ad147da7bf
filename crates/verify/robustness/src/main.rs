//! The `slotsim-robustness` command.

#![forbid(unsafe_code)]

#[macro_use]
extern crate slotsim_console;

use anyhow::Result;
use clap::{Parser, builder::PossibleValuesParser};
use slotsim_robustness::{CASES, Case, Evaluation, LiveOptions, run_live, run_virtual};
use slotsim_scenario::Overrides;
use std::{fs, path::PathBuf, process::ExitCode, time::SystemTime};

/// Runs fault scenarios under client load, and prints one row for each.
///
/// Exit status: 0 all pass; 1 a promise is broken or a case could not run; 3 a limit on slots was missed.
#[derive(Parser)]
struct Arguments {
    /// The cases to run; all by default.
    #[arg(value_parser = PossibleValuesParser::new(CASES.map(|case| case.name)))]
    cases: Vec<String>,
    #[arg(long, default_value = "live", value_parser = ["live", "virtual"])]
    engine: String,
    /// Overrides a scenario key, as in validators.count=100.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long = "clients", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(6..=1000))]
    client_count: u32,
    /// Receives a directory for each live case; by default a new directory under runs/.
    #[arg(long = "output")]
    output_directory: Option<PathBuf>,
}

const COLUMNS: [(&str, usize); 11] = [
    ("result", 7),
    ("proven", 7),
    ("noop", 5),
    ("empty", 6),
    ("unexpected", 11),
    ("resume", 7),
    ("signing", 8),
    ("timing", 8),
    ("requests", 9),
    ("record p50/p99", 15),
    ("payload p50/p99", 16),
];

fn print_row(name: &str, cells: &[String]) {
    let cells: String = cells.iter().zip(COLUMNS).map(|(cell, (_, width))| format!("{cell:>width$}")).collect();
    println!("{name:<11}{cells}");
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Returns the exit status.
fn print_evaluation(case: &Case, evaluation: &Evaluation) -> u8 {
    let (result, exit_status) = match (&evaluation.broken_promises[..], &evaluation.missed_limits[..]) {
        ([], []) => ("pass", 0),
        ([], _) => ("SLOW", 3),
        _ => ("FAIL", 1),
    };
    let history = evaluation.history.as_ref();
    let format_latency = |kind| {
        let latency = history.and_then(|report| report.latencies_ms.get(kind));
        format_optional(latency.map(|latency| format!("{:.0}/{:.0} ms", latency.p50, latency.p99)))
    };
    let mut cells = vec![result.to_owned()];
    cells.extend(evaluation.outcome_counts.map(|count| count.to_string()));
    cells.extend([
        evaluation.unexpected_empty_count.to_string(),
        format_optional(evaluation.max_resume_slots),
        format_optional(evaluation.max_signing_slots),
        if evaluation.is_timing_valid { "valid" } else { "invalid" }.into(),
        format_optional(history.map(|report| report.operation_count)),
        format_latency("records"),
        format_latency("payload"),
    ]);
    print_row(case.name, &cells);
    for message in evaluation.broken_promises.iter().chain(&evaluation.missed_limits) {
        println!("    {message}");
    }
    exit_status
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let overrides = Overrides { assignments: arguments.assignments, slots: None, seed: arguments.seed };
    let default_directory = format!("runs/robustness-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let output_directory = arguments.output_directory.unwrap_or(default_directory.into());
    let run_case = |case: &Case| {
        if arguments.engine == "virtual" {
            return run_virtual(case, &overrides);
        }
        fs::create_dir_all(&output_directory)?;
        let options = LiveOptions {
            slotsim_path: std::env::current_exe()?.with_file_name("slotsim"),
            case_directory: output_directory.join(case.name),
            client_count: arguments.client_count,
        };
        run_live(case, &overrides, &options)
    };
    print_row("case", &COLUMNS.map(|(name, _)| name.to_owned()));
    let mut exit_statuses = Vec::new();
    for case in CASES.iter().filter(|case| arguments.cases.is_empty() || arguments.cases.contains(&case.name.into())) {
        let create_failure = |error| Evaluation { broken_promises: vec![format!("{error:#}")], ..Default::default() };
        exit_statuses.push(print_evaluation(case, &run_case(case).unwrap_or_else(create_failure)));
    }
    if arguments.engine == "live" {
        println!("results and histories are in {}", output_directory.display());
    }
    Ok([1, 3].into_iter().find(|status| exit_statuses.contains(status)).unwrap_or(0).into())
}
