//! The run from which the planner of live segments takes its states. It has no checker.

mod export;

pub use crate::chain_entries::{ChainEntries, ChainEntry};
pub use export::{ExportedNode, SavedCluster};

use crate::{error::Result, guiding_run::GuidingRun, placement::Placement, setup::Setup};
use slotsim_scenario::Scenario;
use slotsim_types::{Backend, Block, Config, Preimages, Slot};
use std::{iter::Peekable, sync::Arc};

/// The run reports a state at least this often, so that its caller can discard preimages.
const MAX_REPORT_INTERVAL_SLOTS: u64 = 128;

/// A worker thread gets at least this many nodes. With fewer, synchronization costs more than it gains.
const MIN_NODES_PER_WORKER: usize = 128;

pub struct PlanningEngine {
    setup: Setup,
}

pub struct StateReport {
    pub cluster: SavedCluster,
    /// What the nodes have derived since the previous report.
    pub preimages: Vec<Preimages>,
    /// Whether the cluster's slot is one of the desired ones.
    pub is_desired: bool,
}

/// The answer to a [`StateReport`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NextReport {
    AtDesiredSlot,
    /// At the earliest slot whose state is available, which is the next one except in parallel segments.
    AtEarliestSlot,
    Never,
}

impl PlanningEngine {
    /// Returns an engine with a symbolic backend. `scenario` is a result of [`Scenario::calibrate_bids`].
    pub fn new(scenario: &Scenario) -> Result<PlanningEngine> {
        Ok(PlanningEngine { setup: Setup::new_modelled(scenario, true)? })
    }

    /// Returns an engine whose nodes use `config` and `backend`. With those of a live run, it has that run's states.
    pub fn new_with_backend(
        scenario: &Scenario,
        config: Arc<Config>,
        backend: Arc<dyn Backend>,
    ) -> Result<PlanningEngine> {
        Ok(PlanningEngine { setup: Setup::from_backend(scenario, config, backend)? })
    }

    pub fn get_config(&self) -> &Arc<Config> {
        &self.setup.model.config
    }

    pub fn get_genesis(&self) -> &Arc<Block> {
        &self.setup.protocol.genesis
    }

    /// Runs from `start`, or else from time 0, until `on_report` ends the run or `is_cancelled`. It reports the state at the
    /// start of each of the increasing `desired_slots`, and some others.
    pub fn run(
        &self,
        start: Option<SavedCluster>,
        (thread_count, is_cancelled): (usize, &(dyn Fn() -> bool + Sync)),
        desired_slots: impl Iterator<Item = Slot>,
        mut on_report: impl FnMut(StateReport) -> NextReport,
    ) -> Result<()> {
        self.run_sequentially(start, (thread_count, is_cancelled), &mut desired_slots.peekable(), &mut on_report)
    }

    fn run_sequentially(
        &self,
        start: Option<SavedCluster>,
        (thread_count, is_cancelled): (usize, &(dyn Fn() -> bool + Sync)),
        desired_slots: &mut Peekable<impl Iterator<Item = Slot>>,
        on_report: &mut dyn FnMut(StateReport) -> NextReport,
    ) -> Result<()> {
        let worker_count = thread_count.min(self.get_config().get_node_count() / MIN_NODES_PER_WORKER);
        let placement = Placement::new(&self.setup.model.topology, worker_count);
        let mut run = GuidingRun::new(&self.setup, &placement, start.map(|start| start.0))?;
        let (mut report_slot, mut next_report) = (run.next_slot, NextReport::AtDesiredSlot);
        while next_report != NextReport::Never && !is_cancelled() {
            run.run_slot(self.setup.is_symbolic);
            let slot = run.next_slot;
            let is_desired = std::iter::from_fn(|| desired_slots.next_if(|&it| it <= slot)).last() == Some(slot);
            if is_desired
                || next_report == NextReport::AtEarliestSlot
                || slot >= report_slot + MAX_REPORT_INTERVAL_SLOTS
            {
                let (cluster, preimages) = (SavedCluster(run.save_nodes()), run.take_preimages());
                (report_slot, next_report) = (slot, on_report(StateReport { cluster, preimages, is_desired }));
            }
        }
        Ok(())
    }
}
