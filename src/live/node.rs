//! `slotsim node`, which runs one node, and `slotsim node-template`, which forks the nodes of a host agent.

use std::path::PathBuf;
use std::process::ExitCode;

pub use slotsim_node::NodeArguments as Arguments;

#[derive(clap::Args)]
pub struct TemplateArguments {
    genesis_cache: PathBuf,
    /// The absolute path of the host's files. It only tells the nodes of different runs apart in a list of processes.
    root: PathBuf,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<ExitCode> {
    Ok(slotsim_node::report_exit(slotsim_node::run_node(&arguments)).into())
}

pub fn execute_template(arguments: TemplateArguments) -> anyhow::Result<ExitCode> {
    Ok(slotsim_live::run_template(&arguments.genesis_cache)?.into())
}
