//! `slotsim node`, which runs one node, and `slotsim node-template`, which forks the nodes of a host agent.

use std::path::PathBuf;
use std::process::ExitCode;

pub use slotsim_node::NodeArguments as Arguments;
use slotsim_node::NodeError;

#[derive(clap::Args)]
pub struct TemplateArguments {
    genesis_cache: PathBuf,
    /// The absolute path of the host's files. It only tells the nodes of different runs apart in a list of processes.
    root: PathBuf,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<ExitCode> {
    Ok(report_result(slotsim_node::run_node(&arguments)))
}

pub fn execute_template(arguments: TemplateArguments) -> anyhow::Result<ExitCode> {
    slotsim_live::bind_to_parent()?;
    let Some((arguments, tables)) = slotsim_node::serve_forks(&arguments.genesis_cache)? else {
        return Ok(ExitCode::SUCCESS);
    };
    // A fork clears the signal for the parent's end.
    slotsim_live::bind_to_parent()?;
    Ok(report_result(slotsim_node::run_forked_node(&arguments, tables)))
}

fn report_result(result: Result<(), NodeError>) -> ExitCode {
    result.map_or_else(
        |error| {
            eprintln!("error: {error}");
            error.get_exit_status().into()
        },
        |()| ExitCode::SUCCESS,
    )
}
