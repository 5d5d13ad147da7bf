//! `slotsim report`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a run or a sweep, finished or not
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    println!("{}", slotsim_report::write_report(&arguments.directory, &crate::engine::AnyEngine)?.display());
    Ok(ExitCode::SUCCESS)
}
