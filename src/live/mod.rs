//! Everything that the command line takes from the live engine. `unavailable.rs` replaces it in a build without one.

mod display;
mod fault;
mod host;
mod node;
mod resume;
mod run;
mod sweep;
mod worker;

use std::process::ExitCode;

use slotsim_results::{RunDirectory, Summary};

use crate::engine::Engine;

pub use resume::ResumeArguments;
pub use run::RunArguments;
pub use sweep::{estimate_sweep_run_bytes, resume_sweep_run, start_sweep_run};

pub const DEFAULT_ENGINE: Engine = Engine::Live;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Inject a fault into a running live cluster, or end one
    Fault(fault::Arguments),
    /// Run one machine's nodes of a live run over several machines
    Host(host::Arguments),
    /// Execute the segments of a live run on this machine
    Worker(worker::Arguments),
    #[command(hide = true)]
    WorkerTask,
    #[command(hide = true)]
    Node(Box<node::Arguments>),
    #[command(hide = true)]
    NodeTemplate(node::TemplateArguments),
}

impl Command {
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Node(_) | Self::NodeTemplate(_))
    }

    pub fn execute(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Fault(arguments) => fault::execute(arguments),
            Self::Host(arguments) => host::execute(arguments),
            Self::Worker(arguments) => worker::execute(arguments),
            Self::WorkerTask => slotsim_segments::run_attempt().map(|()| ExitCode::SUCCESS),
            Self::Node(arguments) => node::execute(*arguments),
            Self::NodeTemplate(arguments) => node::execute_template(arguments),
        }
    }
}

pub fn check(directory: &RunDirectory) -> anyhow::Result<Summary> {
    match slotsim_segments::is_segmented_run(directory.get_path()) {
        true => slotsim_segments::check(directory),
        false => slotsim_live::check(directory),
    }
}

/// Removes what a complete run has left, if its process ended before it could.
pub fn remove_temporary_files(directory: &RunDirectory) -> anyhow::Result<()> {
    match slotsim_segments::is_segmented_run(directory.get_path()) {
        true => slotsim_segments::remove_temporary_files(directory),
        false => Ok(()),
    }
}

/// Call it before any thread starts.
pub fn set_up_process() -> std::io::Result<()> {
    slotsim_live::limit_allocator_arenas();
    slotsim_live::install_job_control()
}
