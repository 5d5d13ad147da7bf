//! `slotsim worker`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use slotsim_segments::WorkerSettings;

use crate::engine::register_interrupt;

#[derive(clap::Args)]
pub struct Arguments {
    /// A copy of the worker.json that `slotsim run --segments --hosts` wrote, or - for standard input
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The worker's name in messages and in segments.csv [default: the host name]
    #[arg(long)]
    name: Option<String>,
    /// Where the worker keeps its temporary files [default: $TMPDIR, or else /tmp]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// How long to wait for a coordinator before exiting
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = humantime::parse_duration)]
    linger: Duration,
}

pub fn execute(Arguments { file, name, directory, linger }: Arguments) -> anyhow::Result<ExitCode> {
    let (directory, interrupt) = (&directory.unwrap_or_else(std::env::temp_dir), &*register_interrupt()?);
    slotsim_segments::run_worker(WorkerSettings { file: &file, name, directory, linger, interrupt })?;
    Ok(ExitCode::SUCCESS)
}
