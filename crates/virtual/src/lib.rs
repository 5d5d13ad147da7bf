//! The virtual engine: runs every node's handlers on every message in simulated time.
//!
//! ```text
//! Worker (one per thread): Schedule -> Machine (slotsim_machine) -> Schedule or Exchange
//!                             reports -> EventCollector, disks -> WorkerImage, once a slot -> Recorder (the checker)
//! ```
//!
//! A node's history depends only on the order of its own events, and that order only on the scenario and its seed. So
//! the results are the same for every thread count. `docs/internals/virtual-engine.md` describes the models.

#![forbid(unsafe_code)]

mod archive;
mod audit;
mod chain_entries;
mod checked_segments;
mod checkpoint_files;
mod checkpoint_timer;
mod disk;
mod error;
mod exchange;
mod fork;
mod governor;
mod guiding_run;
mod input_log;
mod memory;
mod node_states;
mod parallel;
mod pilots;
mod placement;
pub mod planning;
mod queue;
mod replicas;
mod reporting;
mod resume;
mod schedule;
mod segments;
mod setup;
mod simulation;
mod slab;
mod state;
mod study_runs;
mod supervisor;
mod wheel;
mod worker;

pub use checkpoint_timer::CheckpointSchedule;
pub use error::{Error, Result};
pub use fork::{fork, replay_with_trace};
pub use guiding_run::{GuideState, GuidingRun, NodeOrder, run_guide};
pub use input_log::apply_input_log;
pub use memory::check_memory;
pub use pilots::{PilotCache, PilotCost, calibrate_bids};
pub use reporting::{ReadSchedule, generate_reports};
pub use resume::{EarlierResults, ResumeOutcome, resume};
pub use setup::NodeWrapper;
pub use study_runs::{resume_study_run, start_study_run};
pub use worker::Observer;

use setup::Setup;
use slotsim_input_log::InputLog;
use slotsim_results::{CheckSources, Recorder, RunDirectory, SlotRow, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Backend, Slot, Status};
use std::sync::{Arc, atomic::AtomicBool};

/// The engine's name in `manifest.json`.
pub const ENGINE_NAME: &str = "virtual";

/// How to run. Only `node_wrapper` can change the results.
#[derive(Default)]
pub struct RunOptions<'a> {
    /// `None` chooses by the node count and the available cores.
    pub thread_count: Option<usize>,
    /// Called on the calling thread after every slot, or after every segment while the run has segments.
    pub on_progress: Option<&'a mut dyn FnMut(RunProgress)>,
    /// Called with the description of each long pilot of [`calibrate_bids`] before it starts, and with its next slot every 10 s.
    pub on_long_pilot: Option<&'a mut dyn FnMut(String)>,
    /// Holds the pilots that this run shares with others.
    pub pilot_cache: Option<&'a PilotCache>,
    /// [`calibrate_bids`] sets it, and the run adds it to its own cost.
    pub pilot_cost: PilotCost,
    /// Once it is true, the run ends with the last slot that was checked, or else the first, and is marked incomplete.
    pub interrupt: Option<&'a AtomicBool>,
    /// Sees every report of every node, in each node's order. It makes the run use one thread.
    pub observer: Option<Observer<'a>>,
    pub node_wrapper: Option<NodeWrapper>,
    pub checkpoints: CheckpointSchedule,
}

#[derive(Clone, Debug)]
pub struct RunProgress {
    /// The slot that has just been simulated and checked.
    pub slot: Slot,
    /// The last slot of the run, `extra_slots` included.
    pub final_slot: Slot,
    pub results: slotsim_results::Progress,
}

/// The result of [`run_in_memory`].
#[derive(Debug)]
pub struct RunOutcome {
    pub summary: Summary,
    pub rows: Vec<SlotRow>,
    /// The nodes' statuses after each of the last `extra_slots`, oldest first. They begin at the scenario's last slot or later.
    /// Each entry is indexed by node id, and has `None` for a node that was down.
    pub statuses: Vec<Vec<Option<Status>>>,
    /// The slot of the oldest client request that had neither an answer nor a timeout at the end of the `extra_slots`.
    pub unanswered_request_slot: Option<Slot>,
}

/// Runs `scenario` and writes its results into `directory`, which was created with [`ENGINE_NAME`].
pub fn run(scenario: &Scenario, directory: &RunDirectory, mut options: RunOptions) -> Result<Summary> {
    check_memory(scenario)?;
    let setup = create_initial_setup(scenario, &mut options)?;
    let recorder = Recorder::create(directory, setup.create_recorder_options())?;
    Ok(simulation::simulate(&setup, recorder, Some(directory), None, options)?.summary)
}

/// Runs `scenario` without any files.
pub fn run_in_memory(scenario: &Scenario, mut options: RunOptions) -> Result<RunOutcome> {
    let setup = create_initial_setup(scenario, &mut options)?;
    simulation::simulate(&setup, Recorder::new_in_memory(setup.create_recorder_options()), None, None, options)
}

fn create_setup(scenario: &Scenario, options: &mut RunOptions) -> Result<Setup> {
    Setup::new(&calibrate_bids(scenario, options)?, options.node_wrapper.take())
}

/// Like [`create_setup`], for a run from time 0. After an interrupt of the pilots, that run ends with slot 0 and has no
/// rows. It writes no checkpoint, which would hold uncalibrated bids.
fn create_initial_setup(scenario: &Scenario, options: &mut RunOptions) -> Result<Setup> {
    match create_setup(scenario, options) {
        Err(Error::Interrupted) => {
            options.checkpoints = CheckpointSchedule::Never;
            Setup::new(scenario, options.node_wrapper.take())
        }
        result => result,
    }
}

/// Returns the backend that verifies the recording of the run in `directory`.
pub fn create_run_backend(directory: &RunDirectory) -> Result<Arc<dyn Backend>> {
    setup::create_backend(&read_scenario(directory)?, Arc::new(directory.read_config()?))
}

/// Checks the five promises again from the recording in `directory`.
pub fn check(directory: &RunDirectory) -> Result<Summary> {
    let backend = create_run_backend(directory)?;
    let stores = Err("the virtual engine's disks end with its process; the run's own audit is in the recording".into());
    Ok(slotsim_results::check_run(directory, backend, CheckSources { stores, scenario_text: None })?)
}

/// Returns the scenario of the run in `directory`, of either engine.
pub fn read_scenario(directory: &RunDirectory) -> Result<Scenario> {
    let file_name = directory.get_path().join(slotsim_results::SCENARIO_FILE);
    let (text, voting_rules) = (directory.read_scenario_text()?, slotsim_core::voting::list_rule_names());
    Ok(Scenario::parse(&file_name.to_string_lossy(), &text, &Overrides::default(), &voting_rules)?)
}

/// Like [`read_scenario`], with the fault commands of the run's input log.
pub fn read_scenario_with_inputs(directory: &RunDirectory) -> Result<Scenario> {
    Ok(InputLog::read_directory(directory.get_path())?.apply_to_scenario(&read_scenario(directory)?)?)
}
