//! `slotsim node`, which a host agent runs once for each node.

use std::process::ExitCode;

pub use slotsim_node::NodeArguments as Arguments;

pub fn execute(arguments: Arguments) -> anyhow::Result<ExitCode> {
    slotsim_live::bind_to_parent()?;
    Ok(slotsim_node::run_node(&arguments).map_or_else(
        |error| {
            eprintln!("error: {error}");
            error.get_exit_status().into()
        },
        |()| ExitCode::SUCCESS,
    ))
}
