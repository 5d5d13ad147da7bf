//! `slotsim resume`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use slotsim_live::{DeploymentChanges, lock_directory};
use slotsim_results::{RunDirectory, RunState, Summary};
use slotsim_virtual::EarlierResults;

use super::run::TimeoutArguments;
use crate::engine::{Engine, drive_live, drive_virtual, finish_run};

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Threads of the virtual engine [default: by the number of nodes and cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Runs live even if the preflight estimates more cores than the host has
    #[arg(long)]
    allow_overload: bool,
    #[command(flatten)]
    timeouts: TimeoutArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines that have all stopped [default: as before]")]
struct ClusterArguments {
    /// The machines, as many as before. Each needs the data of the host at its index
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    hosts: Option<Vec<String>>,
    /// A shell command that runs its arguments once on every host
    #[arg(long, value_name = "COMMAND")]
    launcher: Option<String>,
    /// Waits for hosts that you start, although the run had a launcher
    #[arg(long, conflicts_with_all = ["launcher", "host_directory"])]
    no_launcher: bool,
    /// The first port on each host
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// Where the hosts that the launcher starts have their data
    #[arg(long, value_name = "DIR")]
    host_directory: Option<PathBuf>,
    /// The indices of hosts whose data is lost. Their nodes start with lost disks
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    lost_hosts: Vec<usize>,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let directory = RunDirectory::open(&arguments.directory)?;
    let _lock = lock_directory(directory.get_path())?;
    if directory.read_manifest()?.state == RunState::Complete {
        eprintln!("The run is already complete.");
        return finish_run(&directory, Ok(directory.read_summary()?));
    }
    let thread_count = arguments.threads.map(usize::from);
    let ClusterArguments { hosts, launcher, no_launcher, first_port, host_directory, lost_hosts } = arguments.cluster;
    let launcher = (no_launcher || launcher.is_some()).then_some(launcher);
    let is_overload_allowed = arguments.allow_overload;
    let TimeoutArguments { failover_timeout, host_timeout } = arguments.timeouts;
    let changes = DeploymentChanges {
        hosts,
        first_port,
        launcher,
        host_directory,
        lost_hosts,
        is_overload_allowed,
        host_timeout,
        failover_timeout,
    };
    let engine = Engine::read_from(&directory)?;
    ensure!(engine == Engine::Live || !changes.has_host_options(), "the options for several hosts need a live run");
    let result = match engine {
        Engine::Live => drive_live(&directory, |options| slotsim_live::resume(&directory, changes, options)),
        Engine::Virtual => resume_virtual(&directory, thread_count),
    };
    finish_run(&directory, result)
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
