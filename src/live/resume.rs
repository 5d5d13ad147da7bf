//! `slotsim resume` for a live run.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use slotsim_live::{BundledRun, DeploymentChanges, ExitTimer, StandbyOutcome};
use slotsim_results::{RunDirectory, Summary};

use super::display::drive_live;
use super::run::{LimitArguments, select_launch_method};
use crate::engine::{INCOMPLETE, register_interrupt};

#[derive(Clone, clap::Args)]
pub struct ResumeArguments {
    /// Rebuilds a lost directory of a run on several machines in DIR, from the hosts that this copy of its bundle.json names
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
    /// First waits until the hosts have had no coordinator for --failover-timeout
    #[arg(long, requires = "bundle")]
    standby: bool,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Several machines that have all stopped [default: as before]")]
struct ClusterArguments {
    /// The machines. Further ones join the run, and with fewer some hosts hand over their nodes
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    hosts: Option<Vec<String>>,
    /// A shell command that runs its arguments once on every host
    #[arg(long, value_name = "COMMAND")]
    launcher: Option<String>,
    /// Copies this binary to the hosts and starts them with the system's ssh
    #[arg(long, conflicts_with = "launcher")]
    ssh: bool,
    /// Waits for hosts that you start, although the run had a launcher
    #[arg(long, conflicts_with_all = ["launcher", "ssh", "host_directory"])]
    no_launcher: bool,
    /// The first port on each host
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    first_port: Option<u16>,
    /// Where the hosts that the launcher starts have their data
    #[arg(long, value_name = "DIR")]
    host_directory: Option<PathBuf>,
    /// The indices of hosts to declare dead. The run's log needs no majority with them, their stores count as lost, and the run
    /// continues without them after --failover-timeout
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    lost_hosts: Vec<usize>,
}

impl ResumeArguments {
    /// Calls `resume` once `path` is a run directory that this process may continue. A standby that is replaced waits again.
    pub fn take_over(&self, path: &Path, resume: impl Fn() -> Result<ExitCode>) -> Result<ExitCode> {
        let Some(bundle_path) = &self.bundle else { return resume() };
        let mut run = BundledRun::open(bundle_path, path)?;
        loop {
            if self.standby {
                eprintln!("standing by until the hosts lose their coordinator");
                match run.wait_for_takeover(&self.clone().into_changes(), &*register_interrupt()?)? {
                    StandbyOutcome::CoordinatorLost => {}
                    StandbyOutcome::HostsExited => {
                        eprintln!(
                            "error: no host answers any more, and none has reported that the run is complete; continue it with `slotsim resume`"
                        );
                        return Ok(INCOMPLETE.into());
                    }
                    StandbyOutcome::RunComplete => {
                        eprintln!("The run is complete, so there is no run to take over.");
                        return Ok(ExitCode::SUCCESS);
                    }
                }
            }
            match run.create_directory(path).and_then(|()| resume()) {
                // A suspended coordinator would write to the directory again once it continues.
                Err(error) if self.standby && slotsim_live::is_directory_in_use(&error) => {
                    eprintln!("warning: {error:#}, so this standby cannot take over until that process has ended");
                    slotsim_live::wait_for_directory(path, &*register_interrupt()?)?;
                }
                Err(error) if self.must_stand_by(&error) => eprintln!("warning: {error:#}"),
                result => return result,
            }
        }
    }

    pub fn must_stand_by(&self, error: &anyhow::Error) -> bool {
        self.standby && slotsim_live::is_replaced(error)
    }

    pub fn refuse_live_options(self) -> Result<()> {
        ensure!(!self.into_changes().has_host_options(), "the options for several hosts need a live run");
        Ok(())
    }

    pub fn start_read_timer(&self, directory: &Path) -> ExitTimer {
        slotsim_live::start_read_timer(directory, self.limits.host_timeout)
    }

    pub fn execute(self, directory: &RunDirectory, read_timer: ExitTimer) -> Result<Summary> {
        if slotsim_segments::is_segmented_run(directory.get_path()) {
            drop(read_timer);
            crate::ALLOCATOR.enable_huge_pages();
            return drive_live(directory, |options| slotsim_segments::resume(directory, self.into_changes(), options));
        }
        drive_live(directory, |options| slotsim_live::resume(directory, self.into_changes(), read_timer, options))
    }

    fn into_changes(self) -> DeploymentChanges {
        let ClusterArguments { hosts, launcher, ssh, no_launcher, first_port, host_directory, lost_hosts } =
            self.cluster;
        let launcher = select_launch_method(launcher, ssh);
        let launcher = (no_launcher || launcher.is_some()).then_some(launcher);
        let LimitArguments { allow_overload: is_overload_allowed, failover_timeout, host_timeout, checkpoint_interval } =
            self.limits;
        DeploymentChanges {
            hosts,
            first_port,
            launcher,
            host_directory,
            lost_hosts,
            is_overload_allowed,
            host_timeout,
            failover_timeout,
            checkpoint_interval,
        }
    }
}
