//! `slotsim resume`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use slotsim_results::{OutputLock, RunDirectory, RunState, Summary, verify_input_files};
use slotsim_virtual::EarlierResults;

use crate::engine::{Engine, drive_virtual, finish_run, is_start_error, print_result};
use crate::live;

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Threads of the virtual engine [default: by the number of nodes and cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    live: live::ResumeArguments,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    arguments.live.take_over(&arguments.directory, || resume_directory(&arguments))
}

fn resume_directory(arguments: &Arguments) -> Result<ExitCode> {
    let read_timer = arguments.live.start_read_timer(&arguments.directory);
    let directory = RunDirectory::open(&arguments.directory)?;
    let _lock = OutputLock::acquire(directory.get_path())?;
    if directory.read_manifest()?.state == RunState::Complete {
        drop(read_timer);
        live::remove_temporary_files(&directory)?;
        eprintln!("The run is already complete.");
        return finish_run(&directory, Ok(directory.read_summary()?));
    }
    verify_input_files(&directory)?;
    let thread_count = arguments.threads.map(usize::from);
    let result = match Engine::read_from(&directory)? {
        Engine::Live => arguments.live.clone().execute(&directory, read_timer),
        Engine::Virtual => {
            drop(read_timer);
            arguments.live.clone().refuse_live_options()?;
            resume_virtual(&directory, thread_count)
        }
    };
    match result {
        Err(error) if arguments.live.must_stand_by(&error) => Err(error),
        // A refusal changes no file, the report included.
        Err(error) if is_start_error(&error) => print_result(&directory, Err(error)),
        result => finish_run(&directory, result),
    }
}

fn resume_virtual(directory: &RunDirectory, thread_count: Option<usize>) -> Result<Summary> {
    let outcome = drive_virtual(thread_count, |options| slotsim_virtual::resume(directory, options))?;
    if let Some(EarlierResults { path, slot }) = outcome.earlier_results {
        eprintln!(
            "warning: another build of slotsim started this run, and slot {slot} replays differently. Every result \
             below is from this build. The earlier results are unchanged in {}",
            path.display()
        );
    }
    Ok(outcome.summary)
}
