//! The `slotsim-history` command.

#![forbid(unsafe_code)]

#[macro_use]
extern crate slotsim_console;

use anyhow::Result;
use clap::Parser;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use slotsim_history::{CheckOptions, RecordOptions, check_history, read_history, record_history};
use std::{
    path::PathBuf,
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// Records what clients of a live cluster send and receive, and checks that history against the promises.
///
/// Exit status: 0 they hold; 1 one is violated; 2 invalid input; 3 the history is incomplete.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs clients against a live run, appends to the history, and checks it.
    Record {
        #[command(flatten)]
        record_options: RecordOptions,
        #[command(flatten)]
        check_options: CheckOptions,
    },
    /// Checks a history.
    Check {
        history_path: PathBuf,
        #[command(flatten)]
        check_options: CheckOptions,
    },
}

fn run_command(command: Command) -> Result<u8> {
    let (history_path, check_options) = match command {
        Command::Record { record_options, check_options } => {
            let (stop, has_session_ended) = (Arc::default(), Arc::new(AtomicBool::new(false)));
            for signal in [SIGINT, SIGTERM] {
                // A signal ends the process only after the session has stored its checkpoint.
                signal_hook::flag::register_conditional_default(signal, Arc::clone(&has_session_ended))?;
                signal_hook::flag::register(signal, Arc::clone(&stop))?;
            }
            // As in `slotsim`, a closed terminal does not end the command.
            signal_hook::flag::register(SIGHUP, Arc::default())?;
            record_history(&record_options, &stop)?;
            has_session_ended.store(true, Ordering::Relaxed);
            (record_options.history_path, check_options)
        }
        Command::Check { history_path, check_options } => (history_path, check_options),
    };
    let report = check_history(&read_history(&history_path)?, &check_options)?;
    print!("{report}");
    Ok(report.get_exit_status())
}

fn main() -> ExitCode {
    ExitCode::from(run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        2
    }))
}
