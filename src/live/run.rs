//! `slotsim run --engine live`.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::FormattedDuration;
use slotsim_live::{ClockMode, Deployment, LaunchMethod, PreparedRun, RunOptions, Schedule, StartError};
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::Scenario;
use slotsim_segments::SegmentOptions;

use super::display::drive_live;
use crate::engine::finish_run;
use crate::output::NewRun;

type RunFunction = Box<dyn FnOnce(&RunDirectory, RunOptions) -> Result<Summary>>;

#[derive(clap::Args)]
pub struct RunArguments {
    /// The clock of the live engine [default: paced]
    #[arg(long, value_enum, value_name = "MODE")]
    clock: Option<ClockMode>,
    /// How the protocol clock finds the nodes that may run. It changes no result [default: guided]
    #[arg(long, value_enum)]
    schedule: Option<Schedule>,
    /// Runs ranges of slots in parallel, each as a whole live cluster. It implies --clock fast, and changes no result
    #[arg(long, conflicts_with_all = ["schedule", "checkpoint_interval", "host_weights", "allow_overload"])]
    segments: bool,
    /// The slots of each segment [default: up to 512, and fewer near the start and the end]
    #[arg(long, value_name = "N", requires = "segments")]
    segment_slots: Option<NonZeroU64>,
    /// Takes the keys of this sequential run of the same scenario, so that tests can compare ids and roots
    #[arg(long, value_name = "DIR", requires = "segments", hide = true)]
    keys_from: Option<PathBuf>,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, clap::Args)]
pub struct LimitArguments {
    /// Runs on the wall clock even if the preflight estimates more cores than the host has. Timing is then likely to be invalid
    #[arg(long)]
    pub allow_overload: bool,
    /// How long a live node or host may not answer before it is replaced [default: 30s; `resume` keeps the value of the run]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    pub failover_timeout: Option<Duration>,
    /// How long a live run waits for a node, host or disk before it stops, to be resumed later [default: 2min; `resume` keeps the value of the run]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    pub host_timeout: Option<Duration>,
    /// The wall time between two checkpoints of a live run, which bounds the replay after a failure [default: 20s; `resume` keeps the value of the run]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub checkpoint_interval: Option<Duration>,
}

fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    ensure!(timeout >= Duration::from_secs(1), "the timeout must be at least 1s");
    Ok(timeout)
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines")]
struct ClusterArguments {
    /// The names or addresses of the machines, each of which runs `slotsim host`, or with --segments `slotsim worker`
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Each host's share of the nodes, such as its number of cores: a number from 1 to 255 for each [default: equal]
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', requires = "hosts", value_parser = clap::value_parser!(u8).range(1..))]
    host_weights: Vec<u8>,
    /// A shell command that runs its arguments once on every host, such as "srun --no-kill"
    #[arg(long, value_name = "COMMAND", requires = "hosts", group = "launch_method")]
    launcher: Option<String>,
    /// Copies this binary to the hosts and starts them with the system's ssh, which must not need a password
    #[arg(long, requires = "hosts", group = "launch_method")]
    ssh: bool,
    /// The first port on each host. A host takes one, and each of its nodes two. With --segments, the only port, on this machine
    #[arg(long, value_name = "PORT", default_value_t = 10_240, requires = "hosts", value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// Where the hosts that --launcher or --ssh starts keep their data, such as a local scratch disk [default: host-data/ in the
    /// run directory; with --segments, their temporary directory]
    #[arg(long, value_name = "DIR", requires = "launch_method")]
    host_directory: Option<PathBuf>,
}

pub fn select_launch_method(command: Option<String>, is_ssh: bool) -> Option<LaunchMethod> {
    command.map(LaunchMethod::Command).or(is_ssh.then_some(LaunchMethod::Ssh))
}

impl RunArguments {
    pub fn refuse_live_options(&self) -> Result<()> {
        ensure!(self.cluster.hosts.is_empty(), "--hosts needs --engine live");
        ensure!(self.clock.is_none(), "--clock needs --engine live");
        ensure!(self.schedule.is_none(), "--schedule needs --engine live");
        ensure!(!self.segments, "--segments needs --engine live; the virtual engine divides a run by itself");
        Ok(())
    }

    /// `create_directory` takes a description of the engine, and is called once the preflight has passed.
    pub fn execute(
        self,
        scenario: &Scenario,
        output: Option<&Path>,
        create_directory: impl FnOnce(String) -> Result<RunDirectory>,
    ) -> Result<ExitCode> {
        let RunArguments { clock, schedule, segments, segment_slots, keys_from, limits, cluster } = self;
        let ClusterArguments { hosts, host_weights, launcher, ssh, first_port, host_directory } = cluster;
        let launcher = select_launch_method(launcher, ssh);
        let clock = clock.or(segments.then_some(ClockMode::Fast)).unwrap_or_default();
        ensure!(
            !segments || clock == ClockMode::Fast,
            "--segments implies --clock fast, and cannot run on the {clock} clock"
        );
        ensure!(schedule.is_none() || clock != ClockMode::Wall, "--schedule needs --clock paced or --clock fast");
        let deployment = Deployment {
            clock,
            schedule: schedule.unwrap_or_default(),
            hosts,
            host_weights,
            launcher,
            first_port,
            host_directory,
            host_timeout: limits.host_timeout,
            failover_timeout: limits.failover_timeout,
            checkpoint_interval: limits.checkpoint_interval,
            is_overload_allowed: limits.allow_overload,
        };
        let parent = output.unwrap_or(Path::new("runs"));
        let (mode, duration, run): (_, _, RunFunction) = if segments {
            // This process runs the planner's virtual engine, and no node.
            crate::ALLOCATOR.enable_huge_pages();
            let options = SegmentOptions { slot_count: segment_slots, key_directory: keys_from };
            let prepared = slotsim_segments::PreparedRun::new(scenario.clone(), deployment, options, parent)?;
            (
                "in segments".into(),
                prepared.estimate_duration(),
                Box::new(|directory, options| prepared.run(directory, options)),
            )
        } else {
            let prepared = PreparedRun::new(scenario.clone(), deployment, parent)?;
            (
                format!("on the {clock} clock"),
                prepared.estimate_duration(),
                Box::new(|directory, options| prepared.run(directory, options)),
            )
        };
        let estimate = duration.map(|time| format!(", about {}", FormattedDuration(time))).unwrap_or_default();
        let new_run = NewRun::create(output, || create_directory(format!("live {mode}{estimate}")))?;
        match drive_live(&new_run.directory, |options| run(&new_run.directory, options)) {
            Err(error) if error.is::<StartError>() => Err(new_run.discard(error)),
            result => finish_run(&new_run.directory, result),
        }
    }
}
