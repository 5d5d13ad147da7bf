//! The `slotsim` command line.

#![forbid(unsafe_code)]

#[macro_use]
extern crate slotsim_console;

mod commands;
mod engine;
#[cfg_attr(not(all(feature = "live", target_os = "linux")), path = "live/unavailable.rs")]
mod live;
mod output;
mod progress;
mod sweep_runner;
mod unstarted_run;

use std::process::ExitCode;

use clap::Parser;
use slotsim_allocator::SwitchableAllocator;

/// The commands that run only the virtual engine enable its huge pages.
#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator::new();

/// Exit status of a command that returned an error: invalid input or a failed preflight.
pub const INVALID_INPUT: u8 = 2;

#[derive(Parser)]
#[command(version, about, after_help = "Start with `slotsim run`, which runs the quickstart scenario.")]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.execute().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(INVALID_INPUT)
    })
}
