//! `slotsim diff`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of run A, the baseline
    #[arg(value_name = "DIR")]
    baseline_directory: PathBuf,
    /// The directory of run B
    #[arg(value_name = "DIR")]
    compared_directory: PathBuf,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    print!("{}", slotsim_inspect::compare_runs([&arguments.baseline_directory, &arguments.compared_directory])?);
    Ok(ExitCode::SUCCESS)
}
