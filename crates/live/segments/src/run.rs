//! `slotsim run --segments`, and `resume` and `check` for its runs.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use slotsim_channel::ServiceKey;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_control::plan::Plan;
use slotsim_control::setup::parse_scenario;
use slotsim_live::{ClockMode, Deployment, DeploymentChanges, Launcher, Notification, RunOptions, StartError};
use slotsim_node::{Genesis, NodeAddress, Secrets};
use slotsim_preflight::duration::estimate_duration;
use slotsim_results::{CheckSources, RunDirectory, Summary, get_build_id};
use slotsim_scenario::Scenario;
use slotsim_types::Slot;

use crate::files::{SETUP_FILE, SegmentFiles, Setup};
use crate::launch::Placement;
use crate::run_state::RunState;
use crate::schedule::Schedule;
use crate::session::Session;
use crate::sizing::{TaskNeeds, select_slot_count};
use crate::task::RunSetup;

/// What the schedule assumes for a machine of `--hosts`. The plan starts before any of them has answered.
const REMOTE_TASK_COUNT: usize = 2;

#[derive(Default)]
pub struct SegmentOptions {
    /// By default segments are as long as the disk allows, and get shorter toward the end.
    pub slot_count: Option<NonZeroU64>,
    /// A sequential run of the same scenario on one machine, whose keys this run takes. Both then have the same ids and roots.
    pub key_directory: Option<PathBuf>,
}

/// A run that has passed its preflight, and has written nothing yet.
pub struct PreparedRun {
    scenario: Scenario,
    deployment: Deployment,
    schedule: Schedule,
    keys: Option<RunSetup>,
    /// `None` on several machines.
    duration: Option<Duration>,
    started_at: Instant,
}

impl PreparedRun {
    /// `output_directory` need not exist. It selects the file system whose free space counts.
    pub fn new(
        scenario: Scenario,
        deployment: Deployment,
        options: SegmentOptions,
        output_directory: &Path,
    ) -> Result<PreparedRun> {
        let (started_at, is_local) = (Instant::now(), deployment.hosts.is_empty());
        scenario.require_link_model()?;
        slotsim_virtual::check_memory(&scenario)?;
        slotsim_preflight::check_coordinator_disk(&scenario, Slot::GENESIS, output_directory)?;
        let max_slot_count = options
            .slot_count
            .map_or_else(|| select_slot_count(&scenario, output_directory, is_local), |it| Ok(it.get()))?;
        let (mut parallel_task_count, mut duration) = (REMOTE_TASK_COUNT * deployment.hosts.len(), None);
        if is_local {
            let needs = TaskNeeds::estimate(&scenario, max_slot_count, output_directory)?;
            parallel_task_count = needs.compute_capacity()?;
            duration = Some(estimate_duration(
                &scenario,
                ClockMode::Fast,
                Slot::GENESIS,
                needs.estimate_time_ratio(parallel_task_count),
            ));
        }
        let schedule = Schedule { max_slot_count, is_length_fixed: options.slot_count.is_some(), parallel_task_count };
        let keys = options.key_directory.map(|path| read_keys(&path, &scenario)).transpose()?;
        Ok(PreparedRun { scenario, deployment, schedule, keys, duration, started_at })
    }

    pub fn estimate_duration(&self) -> Option<Duration> {
        self.duration
    }

    /// Runs to the end, and writes the results into `directory`.
    pub fn run(self, directory: &RunDirectory, mut options: RunOptions) -> Result<Summary> {
        let PreparedRun { scenario, deployment, schedule, keys, started_at, .. } = self;
        let (plan, layout) = (deployment.create_plan(), Layout::new(directory.get_path())?);
        let Deployment { launcher, host_directory, first_port, .. } = deployment;
        let launcher = launcher.map(|method| Launcher::new(method, plan.hosts.clone(), host_directory));
        let state = RunState::new(schedule, first_port);
        // `resume` takes a directory with a plan and without this file for that of a sequential run.
        state.write_file(&SegmentFiles::new(directory))?;
        let placement = record_deployment(&layout, &plan, launcher)?;
        let setup = create_setup(directory, &scenario, keys, schedule, &mut options)?;
        Session { directory, plan, state, setup, placement, started_at }.run_to_end(options)
    }
}

fn read_keys(path: &Path, scenario: &Scenario) -> Result<RunSetup> {
    let layout = Layout::new(path)?;
    let genesis = Genesis::read_file(&layout.get_genesis_path())?;
    ensure!(genesis.scenario == scenario.to_toml(), "{} is a run of another scenario", path.display());
    let read_secrets = |node| Secrets::read_file(&layout.get_node_arguments(&genesis.config, node).secrets);
    Ok(RunSetup { secrets: iter_nodes(&genesis.config).map(read_secrets).collect::<Result<_>>()?, genesis })
}

fn record_deployment(layout: &Layout, plan: &Plan, launcher: Option<Launcher>) -> Result<Placement> {
    if !plan.hosts.is_empty() {
        Launcher::record(launcher.as_ref(), layout)?;
    }
    plan.write(layout)?;
    Ok(if plan.hosts.is_empty() { Placement::Local } else { launcher.map_or(Placement::Manual, Placement::Launched) })
}

/// Writes the keys and `genesis.json`.
fn create_setup(
    directory: &RunDirectory,
    scenario: &Scenario,
    keys: Option<RunSetup>,
    schedule: Schedule,
    options: &mut RunOptions,
) -> Result<Setup> {
    let mut run = keys.map_or_else(|| RunSetup::create(scenario), Ok)?;
    let calibrated_scenario = slotsim_virtual::calibrate_bids(
        scenario,
        &mut slotsim_virtual::RunOptions {
            on_long_pilot: Some(&mut |description| {
                (options.on_notification)(Notification::Notice(format!("starting {description}")))
            }),
            interrupt: Some(options.interrupt),
            ..Default::default()
        },
    )?;
    run.genesis.calibrated_scenario = Some(calibrated_scenario.to_toml()).filter(|text| *text != run.genesis.scenario);
    // Each task reserves its own ports.
    let address = (std::net::Ipv4Addr::LOCALHOST, 0).into();
    run.genesis.addresses = vec![NodeAddress { peer: address, api: address }; run.secrets.len()];
    let files = SegmentFiles::new(directory);
    files
        .change_run_file("genesis.json".as_ref(), |path| run.genesis.write_file(path).map_err(std::io::Error::other))?;
    let setup = Setup { run, max_slot_count: schedule.max_slot_count, service_key: ServiceKey::generate()? };
    files.create_directory()?;
    files.write_value(SETUP_FILE, &setup)?;
    Ok(setup)
}

/// Continues an interrupted run from its stored results. A refusal is a [`StartError`], and changes no file.
pub fn resume(directory: &RunDirectory, changes: DeploymentChanges, mut options: RunOptions) -> Result<Summary> {
    let (layout, started_at) = (Layout::new(directory.get_path())?, Instant::now());
    let (plan, state, launcher, setup) =
        read_interrupted_run(directory, &layout, &changes).map_err(StartError::from)?;
    let placement = record_deployment(&layout, &plan, launcher)?;
    state.write_file(&SegmentFiles::new(directory))?;
    let setup = match setup {
        Some(setup) => setup,
        None => create_setup(
            directory,
            &parse_scenario(&directory.read_scenario_text()?)?,
            None,
            state.schedule,
            &mut options,
        )?,
    };
    Session { directory, plan, state, setup, placement, started_at }.run_to_end(options)
}

/// The setup is `None` if the run ended before it had keys.
fn read_interrupted_run(
    directory: &RunDirectory,
    layout: &Layout,
    changes: &DeploymentChanges,
) -> Result<(Plan, RunState, Option<Launcher>, Option<Setup>)> {
    let build_id = directory.read_manifest()?.build_id.unwrap_or_default();
    ensure!(
        build_id == get_build_id()?,
        "only build {build_id:.8} of slotsim, which started this run in segments, can continue it"
    );
    ensure!(
        changes.lost_hosts.is_empty(),
        "--lost-hosts does not apply to a run in segments, whose workers store nothing"
    );
    ensure!(changes.checkpoint_interval.is_none(), "--checkpoint-interval does not apply to a run in segments");
    let (mut state, mut plan) = (RunState::read_file(directory.get_path())?, Plan::read(layout)?);
    changes.update_plan(&mut plan);
    plan.hosts = changes.hosts.clone().unwrap_or(plan.hosts);
    ensure!(!plan.hosts.is_empty() || !changes.has_host_options(), "the options for several machines need --hosts");
    let launcher = Launcher::select(layout, &plan, changes)?;
    state.port = changes.first_port.unwrap_or(state.port);
    if changes.hosts.is_some() {
        state.schedule.parallel_task_count = REMOTE_TASK_COUNT * plan.hosts.len();
    }
    let files = SegmentFiles::new(directory);
    let has_setup = files.get_path(SETUP_FILE).exists() || !state.segments.get_segments().is_empty();
    let setup = has_setup
        .then(|| files.read_value(SETUP_FILE).context("the run cannot continue without its keys"))
        .transpose()?;
    Ok((plan, state, launcher, setup))
}

/// Checks the five promises again from the recording.
pub fn check(directory: &RunDirectory) -> Result<Summary> {
    let genesis = Genesis::read_file(&Layout::new(directory.get_path())?.get_genesis_path())?;
    ensure!(*genesis.config == directory.read_config()?, "genesis.json and evidence.bin are of different runs");
    let stores = Err("each segment deleted its stores after their audit".into());
    let sources = CheckSources { stores, scenario_text: Some(&genesis.scenario) };
    Ok(slotsim_results::check_run(directory, slotsim_live::create_run_backend(directory)?, sources)?)
}
