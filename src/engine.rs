//! What `run`, `resume` and `check` share: the choice of engine, progress, Ctrl-C, the summary and the exit status.

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::ValueEnum;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use slotsim_report::EngineFiles;
use slotsim_results::{RunDirectory, RunState, Summary};
use slotsim_types::Backend;

use crate::progress::ProgressDisplay;
use crate::{ALLOCATOR, INVALID_INPUT};

/// Exit status of a run that did not finish, or whose data is missing.
pub const INCOMPLETE: u8 = slotsim_results::EXIT_INCOMPLETE;

/// Signals within this time of the first are the same request. `timeout`, for one, sends its signal twice.
const DUPLICATE_SIGNAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Engine {
    /// A process per node, in real time
    Live,
    /// The same nodes in simulated time, reproducible from the seed
    Virtual,
}

impl Engine {
    pub fn read_from(directory: &RunDirectory) -> Result<Engine> {
        let name = directory.read_manifest()?.engine;
        Engine::from_str(&name, false).map_err(|_| anyhow!("manifest.json names the unknown engine `{name}`"))
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Engine::Live => slotsim_results::LIVE_ENGINE_NAME,
            Engine::Virtual => slotsim_virtual::ENGINE_NAME,
        }
    }
}

/// Reads the files of the engine that a run's manifest names.
pub struct AnyEngine;

impl EngineFiles for AnyEngine {
    fn create_backend(&self, directory: &RunDirectory) -> Result<Arc<dyn Backend>> {
        match Engine::read_from(directory)? {
            Engine::Live => cfg_select! {
                all(feature = "live", target_os = "linux") => slotsim_live::create_run_backend(directory),
                _ => Err(slotsim_results::Error::LiveEngineUnavailable.into()),
            },
            Engine::Virtual => Ok(slotsim_virtual::create_run_backend(directory)?),
        }
    }

    fn read_clock_name(&self, _directory: &RunDirectory) -> Result<Option<String>> {
        cfg_select! {
            all(feature = "live", target_os = "linux") => {
                Ok(slotsim_live::read_clock_mode(_directory)?.map(|mode| mode.to_string()))
            }
            _ => Ok(None),
        }
    }
}

/// Returns a flag that the first SIGINT or SIGTERM sets. One that is no duplicate of it ends the process at once.
pub fn register_interrupt() -> Result<Arc<AtomicBool>> {
    let interrupt = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, interrupt.clone())?;
    }
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    thread::Builder::new().name("interrupt".into()).spawn(move || {
        signals.forever().next();
        thread::sleep(DUPLICATE_SIGNAL_INTERVAL);
        signals.pending().for_each(drop);
        signals.forever().next();
        signal_hook::low_level::exit(INCOMPLETE.into());
    })?;
    Ok(interrupt)
}

/// Calls `run` with options that display progress and stop on Ctrl-C.
pub fn drive_virtual<T>(
    thread_count: Option<usize>,
    run: impl FnOnce(slotsim_virtual::RunOptions) -> slotsim_virtual::Result<T>,
) -> Result<T> {
    ALLOCATOR.enable_huge_pages();
    let (interrupt, mut display) = (register_interrupt()?, ProgressDisplay::new());
    let on_progress = &mut |progress: slotsim_virtual::RunProgress| {
        display.show_slot(progress.slot, progress.final_slot, &progress.results)
    };
    let interrupt = Some(&*interrupt);
    let result = run(slotsim_virtual::RunOptions {
        thread_count,
        on_progress: Some(on_progress),
        on_long_pilot: Some(&mut |description| eprintln!("starting {description}")),
        interrupt,
        checkpoints: slotsim_virtual::CheckpointSchedule::Periodic,
        ..Default::default()
    });
    display.clear();
    Ok(result?)
}

/// Prints the summary, or the error that left the run without one, and returns the exit status.
pub fn print_result(directory: &RunDirectory, result: Result<Summary>) -> Result<ExitCode> {
    let path = directory.get_path().display();
    let error = result.as_ref().err().and_then(|error| error.downcast_ref());
    let is_resumable = !matches!(error, Some(slotsim_virtual::Error::ReplayMismatch { .. }));
    let exit_status = match result {
        Ok(summary) => {
            println!("{summary}\n{:<14}{path}", "directory");
            summary.get_exit_status()
        }
        Err(error) => {
            match directory.verify_identity() {
                // A write that the replacement has interrupted reports only a missing file.
                Err(cause @ slotsim_results::Error::DirectoryReplaced(_)) => eprintln!("error: {cause}"),
                _ => eprintln!("error: {error:#}"),
            }
            if is_start_error(&error) { INVALID_INPUT } else { INCOMPLETE }
        }
    };
    if is_resumable
        && directory.verify_identity().is_ok()
        && !directory.read_manifest().is_ok_and(|manifest| manifest.state == RunState::Complete)
    {
        eprintln!("The run is incomplete. Continue it with: slotsim resume {path}");
    }
    Ok(exit_status.into())
}

/// Like [`print_result`], and writes the report. A report that cannot be written does not change the exit status.
pub fn finish_run(directory: &RunDirectory, result: Result<Summary>) -> Result<ExitCode> {
    let exit_code = print_result(directory, result)?;
    ALLOCATOR.stop_retaining_free_memory();
    match directory
        .verify_identity()
        .map_err(Into::into)
        .and_then(|()| slotsim_report::write_run_report(directory, &AnyEngine))
    {
        Ok(path) => println!("{:<14}{}", "report", path.display()),
        Err(error) => eprintln!("warning: cannot write the report: {error:#}"),
    }
    Ok(exit_code)
}

/// Returns whether `error` occurred before any slot of a live run.
pub fn is_start_error(_error: &anyhow::Error) -> bool {
    cfg_select! {
        all(feature = "live", target_os = "linux") => _error.is::<slotsim_live::StartError>(),
        _ => false,
    }
}
