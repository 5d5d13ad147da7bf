//! `slotsim scenarios`.

use std::io::{self, Write};
use std::process::ExitCode;

use slotsim_scenario::{BUILTIN_SCENARIOS, find_builtin_scenario, generate_json_schema};

#[derive(clap::Args)]
pub struct Arguments {
    /// The built-in scenario to print
    name: Option<String>,
    /// Print the JSON Schema of scenario files, for editors
    #[arg(long, conflicts_with = "name")]
    schema: bool,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let text = match arguments.name {
        Some(name) => find_builtin_scenario(&name)?.text.to_owned(),
        None if arguments.schema => generate_json_schema(),
        None => BUILTIN_SCENARIOS.map(|builtin| format!("{:<18}{}\n", builtin.name, builtin.get_summary())).concat(),
    };
    // The text is this command's result, so a failed write is an error unless the reader has closed its pipe.
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}
