//! The run from which the planner of live segments takes its states. It has no checker.

mod export;

pub use crate::chain_entries::{ChainEntries, ChainEntry};
pub use export::{ExportedNode, SavedCluster};

use crate::{
    error::{Error, Result},
    guiding_run::GuidingRun,
    node_states::NodeStates,
    placement::Placement,
    segments::{FinalPass, SegmentPlan, Simulator, run_segments},
    setup::Setup,
};
use slotsim_scenario::Scenario;
use slotsim_types::{Backend, Block, Config, Preimages, Slot, record_preimages};
use std::{iter::Peekable, ops::ControlFlow, sync::Arc};

/// The run reports a state at least this often, so that its caller can discard preimages.
const MAX_REPORT_INTERVAL_SLOTS: u64 = 128;

/// A worker thread gets at least this many nodes. With fewer, synchronization costs more than it gains.
const MIN_NODES_PER_WORKER: usize = 128;

pub struct PlanningEngine {
    /// Keeps a sequential run on one thread. Several would spin while they wait for one that has no core.
    pub is_machine_shared: bool,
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
        Ok(PlanningEngine { is_machine_shared: false, setup: Setup::new_modelled(scenario, true)? })
    }

    /// Returns an engine whose nodes use `config` and `backend`. With those of a live run, it has that run's states.
    pub fn new_with_backend(
        scenario: &Scenario,
        config: Arc<Config>,
        backend: Arc<dyn Backend>,
    ) -> Result<PlanningEngine> {
        Ok(PlanningEngine { is_machine_shared: false, setup: Setup::from_backend(scenario, config, backend)? })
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
        let (mut nodes, desired_slots) = (start.map(|start| start.0), &mut desired_slots.peekable());
        let first_slot = nodes.as_ref().map_or(Slot::GENESIS, |nodes| nodes.header.next_slot);
        let (mut next_report, mut early_slots) = (NextReport::AtDesiredSlot, Vec::new());
        if let Some(plan) = SegmentPlan::new(&self.setup, first_slot, thread_count).filter(|_| self.setup.is_symbolic) {
            let end_slot = plan.get_slots(plan.get_segment_count() - 1).end;
            early_slots.extend(std::iter::from_fn(|| desired_slots.next_if(|&slot| slot <= end_slot)));
            let simulator = Simulator::new(&self.setup, &plan, is_cancelled);
            nodes = run_planned_segments(&simulator, nodes, &early_slots, &mut |report| {
                next_report = on_report(report);
                next_report
            })?;
            if nodes.is_none() {
                return Ok(());
            }
        }
        // Too many wrong guesses end the segments before the last of `early_slots`.
        let desired_slots = &mut early_slots.into_iter().chain(desired_slots).peekable();
        self.run_sequentially((nodes, next_report), (thread_count, is_cancelled), desired_slots, &mut on_report)
    }

    fn run_sequentially(
        &self,
        (nodes, mut next_report): (Option<NodeStates>, NextReport),
        (thread_count, is_cancelled): (usize, &(dyn Fn() -> bool + Sync)),
        desired_slots: &mut Peekable<impl Iterator<Item = Slot>>,
        on_report: &mut dyn FnMut(StateReport) -> NextReport,
    ) -> Result<()> {
        let thread_count = if self.is_machine_shared { 1 } else { thread_count };
        let worker_count = thread_count.min(self.get_config().get_node_count() / MIN_NODES_PER_WORKER);
        let placement = Placement::new(&self.setup.model.topology, worker_count);
        let mut run = GuidingRun::new(&self.setup, &placement, nodes)?;
        let mut report_slot = run.next_slot;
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

/// Reports the states at `desired_slots` and at the end of each segment. Returns the last one, unless the run must end.
fn run_planned_segments(
    simulator: &Simulator,
    nodes: Option<NodeStates>,
    desired_slots: &[Slot],
    on_report: &mut dyn FnMut(StateReport) -> NextReport,
) -> Result<Option<NodeStates>> {
    let is_desired = |slot| desired_slots.binary_search(&slot).is_ok();
    let final_pass: &FinalPass<_> = &|simulator, worker, slots, is_cancelled| {
        let (mut states, mut preimages) = (Vec::new(), Preimages::default());
        for slot in (slots.start.0..slots.end.0).map(Slot) {
            if (simulator.is_interrupted)() {
                return Err(Error::Interrupted);
            } else if is_cancelled() {
                return Ok(None);
            }
            record_preimages(&mut preimages, || worker.run_slot(slot));
            worker.engine.collector = simulator.create_collector();
            if slot + 1 < slots.end && is_desired(slot + 1) {
                states.push((simulator.save_nodes(worker, slot + 1), std::mem::take(&mut preimages)));
            }
        }
        Ok(Some((states, preimages)))
    };
    let outcome = run_segments(simulator, nodes, final_pass, |_, (states, last_preimages), end| {
        let must_end = states.into_iter().chain([(end.clone(), last_preimages)]).any(|(nodes, preimages)| {
            let (is_desired, preimages) = (is_desired(nodes.header.next_slot), vec![preimages]);
            on_report(StateReport { cluster: SavedCluster(nodes), preimages, is_desired }) == NextReport::Never
        });
        Ok(if must_end { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    });
    match outcome {
        Err(Error::Interrupted) => Ok(None),
        outcome => Ok(outcome?.nodes),
    }
}
