//! Runs the successor grid, and prints a row for each family of attacks and delay, with the splits that it reached.

use anyhow::Result;
use clap::{Parser, builder::PossibleValuesParser};
use rayon::prelude::*;
use slotsim_robustness::{FAMILIES, GridRun};
use slotsim_scenario::Overrides;
use std::{fs, path::PathBuf, process::ExitCode};

/// Counts the honest slots that attacks on their parent cost. Exits with 1 if any is lost or a promise is broken.
#[derive(Parser)]
struct Arguments {
    /// The families to run; all by default.
    #[arg(value_parser = PossibleValuesParser::new(FAMILIES.map(|family| family.name)))]
    families: Vec<String>,
    /// The milliseconds added to every hop.
    #[arg(long = "delays", value_delimiter = ',', default_value = "0,25,50,75,100", value_parser = 0..=110)]
    delays_ms: Vec<i64>,
    #[arg(long = "validators", default_value_t = 1000)]
    validator_count: u32,
    /// Overrides a scenario key, as in protocol.voting_rule=committee.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    #[arg(long)]
    seed: Option<u64>,
    /// Writes each run's scenario, without the overrides, to this existing directory instead of running it.
    #[arg(long = "write-scenarios")]
    scenario_directory: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let Arguments { families, delays_ms, validator_count, assignments, seed, scenario_directory } = Arguments::parse();
    let overrides = &Overrides { assignments, slots: None, seed };
    let selected =
        FAMILIES.iter().filter(|family| families.is_empty() || families.iter().any(|name| name == family.name));
    let runs: Vec<_> = selected
        .flat_map(|family| {
            delays_ms.iter().map(move |&delay_ms| GridRun { family, validator_count, delay_ms, overrides })
        })
        .collect();
    if let Some(directory) = scenario_directory {
        for run in &runs {
            let path = directory.join(format!("{}-{}ms.toml", run.family.name, run.delay_ms));
            fs::write(path, run.create_scenario_text()?)?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    let results: Vec<_> = runs.par_iter().with_max_len(1).map(GridRun::run_attacks).collect::<Result<_>>()?;
    println!("{:<20} delay attacks proven lost promises splits exact timely shares, in tenths", "family");
    for (run, result) in runs.iter().zip(&results) {
        let mut tenths: Vec<_> = result.timely_counts.iter().map(|count| count * 10 / validator_count).collect();
        tenths.dedup();
        println!(
            "{:<20} {:>5} {:>7} {:>6} {:>4} {:>8} {:>6} {:>5} {tenths:?}",
            run.family.name,
            run.delay_ms,
            result.attack_count,
            result.proven_count,
            result.lost_slots.len(),
            if result.are_promises_kept { "hold" } else { "BROKEN" },
            result.splits.len(),
            result.count_exact_splits(),
        );
        if !result.splits.is_empty() {
            println!("    timely validators, requested and reached: {:?}", result.group_splits());
        }
        for row in &result.lost_slots {
            println!("    slot {}: {}, {} prevotes", row.slot, row.reason, row.prevote_count);
        }
    }
    let is_passed = results.iter().all(|result| result.are_promises_kept && result.lost_slots.is_empty());
    Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
