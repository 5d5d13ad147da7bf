//! `slotsim fork`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use slotsim_inspect::Fork;
use slotsim_results::{RunDirectory, verify_input_files};
use slotsim_scenario::FileCache;
use slotsim_types::Slot;

use crate::engine::{drive_virtual, finish_run};
use crate::output::NewRun;
use crate::unstarted_run::refuse_inputs_in_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a run, of either engine
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The first slot with the changes
    #[arg(long, value_name = "N")]
    slot: u64,
    /// Changes a scenario key from that slot on, such as prover.cost=500ms. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// An empty or new directory for the results [default: a new one under runs/]
    #[arg(long, value_name = "NEW")]
    output: Option<PathBuf>,
    /// Threads of the virtual engine [default: by the number of nodes and cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { directory, slot, assignments, output, threads } = arguments;
    let (source, files) = (RunDirectory::open(&directory)?, FileCache::default());
    verify_input_files(&source)?;
    let (name, version) = (directory.display(), source.read_manifest()?.program_version);
    let fork = Fork::new(source, slot, &assignments, &slotsim_core::voting::list_rule_names(), &files)?;
    if let Some(output) = &output {
        refuse_inputs_in_directory(output, &files.list_paths())?;
    }
    let run = NewRun::create(output.as_deref(), || fork.create_directory(output.as_deref()))?;
    let (slot_count, path) = (fork.scenario.get_slot_count(), run.directory.get_path().display());
    eprintln!("fork of {name} at slot {slot}: {slot_count} slots, virtual; results in {path}");
    for kind in fork.scenario.get_fault_schedule().list_ended_new_faults(Slot(slot)) {
        eprintln!("warning: the new {kind} fault is not injected, because it ends before slot {slot}");
    }
    let result = drive_virtual(threads.map(usize::from), |options| fork.run_in(&run.directory, options));
    match result.is_ok().then(|| fork.find_differing_slot(&run.directory)) {
        None | Some(Ok(None)) => {}
        Some(Ok(Some(differing_slot))) => eprintln!(
            "warning: this build replays slot {differing_slot} differently from its row in {name}, which version {version} \
             recorded. Every result below is from this build, also before slot {slot}"
        ),
        Some(Err(error)) => eprintln!("warning: cannot compare the rows before slot {slot} with {name}: {error:#}"),
    }
    finish_run(&run.directory, result)
}
