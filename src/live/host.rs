//! `slotsim host`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use slotsim_live::HostRole;

#[derive(clap::Args)]
pub struct Arguments {
    /// A copy of the bundle.json that `slotsim run --hosts` wrote, or - for standard input
    #[arg(value_name = "BUNDLE")]
    bundle: PathBuf,
    /// This machine's position in `--hosts`, from 0
    #[arg(long, value_name = "N", env = "SLURM_PROCID", required_unless_present = "join")]
    index: Option<usize>,
    /// Adds this machine to the running run, as a host with the next unused index
    #[arg(long)]
    join: bool,
    /// The name or address at which the other machines reach this one, with an optional port [default: the address with a route to them]
    #[arg(long, value_name = "ADDRESS", requires = "join")]
    address: Option<String>,
    /// The host keeps its nodes' data in DIR/host-N. Started again with the same DIR, it rejoins with that data
    #[arg(long, value_name = "DIR", default_value = "host-data")]
    directory: PathBuf,
    /// How long to wait for a coordinator before exiting; on the wall clock, only after the run
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = humantime::parse_duration)]
    linger: Duration,
}

pub fn execute(Arguments { bundle, index, join, address, directory, linger }: Arguments) -> anyhow::Result<ExitCode> {
    // Slurm sets the variable of `--index` for a joining host too.
    let role = index.filter(|_| !join).map_or(HostRole::Join { address }, HostRole::Index);
    // A run on one machine passes its run directory.
    match bundle.is_dir() {
        true => slotsim_live::run_local_host(&bundle)?,
        false => slotsim_live::run_cluster_host(&bundle, role, &directory, linger)?,
    }
    Ok(ExitCode::SUCCESS)
}
