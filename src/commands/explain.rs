//! `slotsim explain`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use slotsim_inspect::{ARRIVALS_PARQUET_FILE, SlotMessages, SlotQuery, write_arrivals};
use slotsim_results::{RunDirectory, verify_input_files};

use crate::engine::{INCOMPLETE, drive_virtual};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a run
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The slot to explain
    #[arg(long, value_name = "N")]
    slot: u64,
    /// Also lists every message of this node: its id in nodes.csv, validator-INDEX or builder-INDEX
    #[arg(long, value_name = "ID")]
    node: Option<String>,
    /// Threads of the replay [default: by the number of nodes and cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let directory = RunDirectory::open(&arguments.directory)?;
    verify_input_files(&directory)?;
    let query = SlotQuery::new(directory.clone(), arguments.slot, arguments.node.as_deref())?;
    print!("{}", query.describe_outcome());
    let SlotMessages { text, report_data, arrivals } =
        match drive_virtual(arguments.threads.map(usize::from), |options| Ok(query.describe_messages(options)))? {
            Ok(messages) => messages,
            Err(error) => {
                eprintln!("\nThe slot's messages are not available: {error:#}");
                return Ok(INCOMPLETE.into());
            }
        };
    print!("{text}");
    match slotsim_report::add_explanation(&directory, &crate::engine::AnyEngine, arguments.slot, report_data) {
        Ok(path) => println!("\nreport  {}#slot={}", path.display(), arguments.slot),
        Err(error) => eprintln!("warning: cannot add the timeline to the report: {error:#}"),
    }
    let path = directory.get_path().join(ARRIVALS_PARQUET_FILE);
    match write_arrivals(&arrivals, &path) {
        Ok(()) => println!("table   {}", path.display()),
        Err(error) => eprintln!("warning: cannot write the arrivals: {error:#}"),
    }
    Ok(ExitCode::SUCCESS)
}
