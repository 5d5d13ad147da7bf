//! Replaces `mod.rs` in a build without the live engine. It has no live options or commands, and refuses live runs.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, bail};
use slotsim_results::{Error::LiveEngineUnavailable, RunDirectory, Summary};
use slotsim_scenario::Scenario;

use crate::engine::Engine;
use crate::progress::SweepProgress;

pub const DEFAULT_ENGINE: Engine = Engine::Virtual;

#[derive(clap::Subcommand)]
pub enum Command {}

#[derive(clap::Args)]
pub struct RunArguments {}

#[derive(Clone, clap::Args)]
pub struct ResumeArguments {}

pub struct ExitTimer;

/// The caller cancels the timer by dropping it.
impl Drop for ExitTimer {
    fn drop(&mut self) {}
}

impl Command {
    pub fn is_node(&self) -> bool {
        match *self {}
    }

    pub fn execute(self) -> Result<ExitCode> {
        match self {}
    }
}

impl RunArguments {
    pub fn refuse_live_options(&self) -> Result<()> {
        Ok(())
    }

    pub fn execute(
        self,
        _: &Scenario,
        _: Option<&Path>,
        _: impl FnOnce(String) -> Result<RunDirectory>,
    ) -> Result<ExitCode> {
        bail!(LiveEngineUnavailable)
    }
}

impl ResumeArguments {
    pub fn take_over(&self, _: &Path, resume: impl Fn() -> Result<ExitCode>) -> Result<ExitCode> {
        resume()
    }

    pub fn must_stand_by(&self, _: &anyhow::Error) -> bool {
        false
    }

    pub fn refuse_live_options(self) -> Result<()> {
        Ok(())
    }

    pub fn start_read_timer(&self, _: &Path) -> ExitTimer {
        ExitTimer
    }

    pub fn execute(self, _: &RunDirectory, _: ExitTimer) -> Result<Summary> {
        bail!(LiveEngineUnavailable)
    }
}

pub fn check(_: &RunDirectory) -> Result<Summary> {
    bail!(LiveEngineUnavailable)
}

pub fn remove_temporary_files(_: &RunDirectory) -> Result<()> {
    Ok(())
}

pub fn estimate_sweep_run_bytes(_: Scenario, _: &Path) -> Result<u64> {
    bail!(LiveEngineUnavailable)
}

pub fn resume_sweep_run(
    _: &Scenario,
    _: &RunDirectory,
    _: &Arc<AtomicBool>,
    _: &SweepProgress,
    _: impl FnMut(u64),
) -> Result<Option<Summary>> {
    bail!(LiveEngineUnavailable)
}

pub fn start_sweep_run(
    _: &Scenario,
    _: &RunDirectory,
    _: &Arc<AtomicBool>,
    _: &SweepProgress,
    _: impl FnMut(u64),
) -> Result<Summary> {
    bail!(LiveEngineUnavailable)
}

/// Keeps a closed terminal from ending the command.
pub fn set_up_process() -> std::io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default()).map(drop)
}
