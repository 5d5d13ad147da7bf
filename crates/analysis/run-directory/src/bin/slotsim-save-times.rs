//! Prints the time-to-save histogram of each slot of a run, as a JSON object keyed by slot.

#![forbid(unsafe_code)]

#[macro_use]
extern crate slotsim_console;

use slotsim_results::{RunDirectory, read_save_times};
use std::{path::Path, process::ExitCode};

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [path] = &arguments[..] else {
        eprintln!("usage: slotsim-save-times RUN_DIRECTORY");
        return ExitCode::from(2);
    };
    match RunDirectory::open(Path::new(path)).and_then(|directory| read_save_times(&directory)) {
        Ok(histograms) => {
            println!("{}", serde_json::json!(histograms));
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}
