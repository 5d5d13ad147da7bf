//! `slotsim check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use slotsim_results::RunDirectory;

use crate::engine::{Engine, print_result};

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let directory = RunDirectory::open(&arguments.directory)?;
    let result = match Engine::read_from(&directory)? {
        Engine::Live => crate::live::check(&directory),
        Engine::Virtual => slotsim_virtual::check(&directory).map_err(Into::into),
    };
    print_result(&directory, result)
}
