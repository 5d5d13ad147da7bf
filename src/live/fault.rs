//! `slotsim fault`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use slotsim_scenario::FaultChange;

const UNKNOWN_OUTCOME_EXIT_STATUS: u8 = 3;

const EXAMPLES: &str = "\
Examples:
  slotsim fault DIR crash --validators 0-332 --disk empty
  slotsim fault DIR crash --end
  slotsim fault DIR withhold-proof --slots 100-120
  slotsim fault DIR partition --groups.0.validators 0-499 --one-way --duration 6s";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The directory of a running live cluster
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The `kind` of a scenario's [[faults]] entry, such as crash, pause, partition or withhold-proof
    kind: String,
    /// Ends every fault of this kind that is in progress, scheduled or injected
    #[arg(long, conflicts_with = "options")]
    end: bool,
    /// The entry's other keys, as --KEY VALUE or KEY=VALUE. Without `slots` or `duration` it lasts until it is ended
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    ensure!(
        !slotsim_segments::is_segmented_run(&arguments.directory),
        "fault commands need a sequential run, and this one was started with --segments; add the fault to the scenario instead"
    );
    let change = match arguments.end {
        true => FaultChange::parse_end(&arguments.kind)?,
        false => FaultChange::parse_add(&arguments.kind, &convert_to_assignments(&arguments.options)?)?,
    };
    let Some(confirmation) = slotsim_live::send_fault_change(&arguments.directory, &change)? else {
        eprintln!(
            "the coordinator has ended before it answered, so the outcome is unknown; after `slotsim resume`, plan.json \
             lists the command if it takes effect"
        );
        return Ok(ExitCode::from(UNKNOWN_OUTCOME_EXIT_STATUS));
    };
    println!("{confirmation}");
    Ok(ExitCode::SUCCESS)
}

/// Rewrites `--some-key VALUE`, `--some-key=VALUE` and a bare `--flag` as `some_key=VALUE`.
fn convert_to_assignments(options: &[String]) -> Result<Vec<String>> {
    let (mut options, mut assignments) = (options.iter().peekable(), Vec::new());
    while let Some(option) = options.next() {
        ensure!(option != "--end", "--end ends every fault of the kind, and takes no other option");
        ensure!(
            option.starts_with("--") || option.contains('='),
            "expected --KEY VALUE or KEY=VALUE, found `{option}`"
        );
        let option = option.trim_start_matches("--");
        let (key, value) = (option.split_once('=')).unwrap_or_else(|| {
            (option, options.next_if(|next| !next.starts_with("--")).map_or("true", String::as_str))
        });
        assignments.push(format!("{}={value}", key.replace('-', "_")));
    }
    Ok(assignments)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_every_option_form() {
        let options = ["slots=3-4", "--one-way", "--amount", "-5ms", "--release-at=80%"].map(String::from);
        let expected = ["slots=3-4", "one_way=true", "amount=-5ms", "release_at=80%"];
        assert_eq!(convert_to_assignments(&options).unwrap(), expected);
        assert!(convert_to_assignments(&["0-3".into()]).is_err());
    }
}
