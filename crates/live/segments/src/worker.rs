//! `slotsim worker`, and the process of each of its tasks.

use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use slotsim_control::process::create_child_command;
use slotsim_control::setup::parse_scenario;
use slotsim_pool::{AttemptContext, Credentials, WorkerOptions};
use slotsim_results::get_build_id;
use slotsim_types::{Digest, Slot};

use crate::files::{SETUP_FILE, Setup, StoredBoundary, create_state_source, get_boundary_name};
use crate::job::{AttemptResult, SegmentTask};
use crate::sizing::TaskNeeds;
use crate::task::{GuideMismatch, Phase, PlannedChain, Progress, Task, TaskSettings, TaskStart, run_task};
use crate::test_hooks;

/// The hidden subcommand that calls [`run_attempt`].
const ATTEMPT_COMMAND: &str = "worker-task";
const FETCH_PHASE: &str = "fetch";

/// The contents of `worker.json`, and the standard input of a worker that the coordinator starts.
#[derive(Serialize, Deserialize)]
pub struct WorkerFile {
    pub credentials: Credentials,
    pub build_id: Digest,
}

pub struct WorkerSettings<'a> {
    /// The path of `worker.json`, or `-` for standard input.
    pub file: &'a Path,
    /// The default is the machine's host name.
    pub name: Option<String>,
    pub directory: &'a Path,
    /// How long to wait for a coordinator that does not answer.
    pub linger: Duration,
    pub interrupt: &'a AtomicBool,
}

/// Executes the tasks of one run until it ends.
pub fn run_worker(settings: WorkerSettings) -> Result<()> {
    let WorkerSettings { file, name, directory, linger, interrupt } = settings;
    let is_launched = file == Path::new("-");
    let WorkerFile { credentials, build_id } = match is_launched {
        true => serde_json::from_reader(io::stdin().take(1 << 20)).context("the standard input is no worker.json")?,
        false => slotsim_node::read_secret_file(file)?,
    };
    let own_id = get_build_id()?;
    ensure!(own_id == build_id, "this slotsim is build {own_id:.8}, but the run needs build {build_id:.8}");
    let compute_capacity = |setup: &[u8]| {
        let Setup { run, max_slot_count, .. } = borsh::from_slice(setup)?;
        TaskNeeds::estimate(&parse_scenario(&run.genesis.scenario)?, max_slot_count, directory)?.compute_capacity()
    };
    slotsim_pool::run_worker(&WorkerOptions {
        credentials,
        name: name.map_or_else(|| nix::unistd::gethostname().map(|name| name.to_string_lossy().into()), Ok)?,
        directory,
        linger,
        is_launched,
        interrupt,
        create_command: &|| create_child_command(ATTEMPT_COMMAND),
        setup_input: SETUP_FILE,
        compute_capacity: &compute_capacity,
    })
}

/// Executes the task that the worker at the other end of standard input sends.
pub fn run_attempt() -> Result<()> {
    slotsim_pool::execute_attempt(|task, context| Ok(borsh::to_vec(&execute_task(task, context)?)?))
}

fn execute_task(task: SegmentTask, context: &Arc<AttemptContext>) -> Result<AttemptResult> {
    let SegmentTask { slots, is_guided, node_timeout_ms } = task;
    context.report_progress(FETCH_PHASE, 0);
    let slots = test_hooks::replace_slots(slots);
    let Setup { mut run, .. } = borsh::from_slice(&context.read_input(SETUP_FILE)?)?;
    let scenario = test_hooks::change_scenario(parse_scenario(&run.genesis.get_effective_scenario())?, Some(&slots))?;
    run.genesis.calibrated_scenario = Some(scenario.to_toml());
    let (mut start, mut pieces) = (TaskStart::Genesis, Vec::new());
    if slots.start > Slot::GENESIS {
        let StoredBoundary { chain, boundary, .. } =
            borsh::from_slice(&context.read_input(&get_boundary_name(slots.start))?)?;
        for name in chain.iter_names() {
            pieces.push(borsh::from_slice(&context.read_cached_input(&name)?)?);
        }
        start = TaskStart::Planned(boundary);
    }
    let state_context = context.clone();
    let states = create_state_source(move |name| state_context.read_input(name));
    let on_progress = |Progress { phase, slot }| {
        let report_progress = || context.report_progress(get_phase_name(phase), (slot - slots.start.0).0);
        report_progress();
        match phase {
            Phase::Run | Phase::Stop => test_hooks::wait_for_release(&scenario, slot, report_progress),
            Phase::Report => {
                test_hooks::remove_shards(context.get_directory(), &slots);
                test_hooks::corrupt_shards(context.get_directory(), &slots);
            }
            Phase::Expand | Phase::Start => {}
        }
    };
    let node_timeout = Duration::from_millis(node_timeout_ms);
    let settings = TaskSettings { directory: context.get_directory(), node_timeout, on_progress: &on_progress };
    let task = Task { start, end_slot: slots.end, is_guided, returns_end_state: false };
    match run_task(&run, &task, &PlannedChain { pieces: &pieces, states }, &settings) {
        Err(error) if is_guided && error.is::<GuideMismatch>() => {
            Ok(AttemptResult::GuideMismatch(format!("{error:#}")))
        }
        result => {
            Ok(AttemptResult::Completed(borsh::to_vec(&test_hooks::add_wrong_download(result?, &run.genesis.config))?))
        }
    }
}

/// Each is a column of `segments.csv`.
fn get_phase_name(phase: Phase) -> &'static str {
    match phase {
        Phase::Expand => "expand",
        Phase::Start => "start",
        Phase::Run => "run",
        Phase::Stop => "stop",
        Phase::Report => "report",
    }
}
