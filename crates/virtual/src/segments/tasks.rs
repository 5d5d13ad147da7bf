//! The two passes over a segment, each on one thread.

use super::{
    plan::{SegmentPlan, WARM_UP_SLOT_COUNT},
    renaming::Renamer,
};
use crate::{archive::SharedChain, error::Result, node_states::NodeStates, setup::Setup, worker::Worker};
use slotsim_results::EventCollector;
use slotsim_state::Rewriter;
use slotsim_types::Slot;
use std::{ops::Range, sync::Arc};

/// Runs some slots on a worker that has all nodes. It returns `None` as soon as its last argument tells that it is cancelled.
pub type FinalPass<'a, T> =
    dyn Fn(&Simulator, &mut Worker, Range<Slot>, &dyn Fn() -> bool) -> Result<Option<T>> + Sync + 'a;

/// Where the final pass over a segment starts.
pub enum Start {
    /// The end of the accepted segments, which is time 0 without a state.
    Known(Option<Arc<NodeStates>>),
    /// The end of a draft of the previous segment, and the chain that it is renamed to.
    Guessed(Arc<NodeStates>, SharedChain),
}

/// The result of the final pass.
pub struct Segment<T> {
    /// `None` if the start was known.
    pub guessed_start: Option<NodeStates>,
    pub output: T,
    pub end: NodeStates,
}

pub struct Simulator<'a> {
    pub setup: Setup,
    /// The result of [`Setup::new_without_records`], for the runs that the checker does not read.
    draft_setup: Setup,
    pub plan: &'a SegmentPlan,
    pub renamer: Renamer,
    pub is_interrupted: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> Simulator<'a> {
    /// `setup` has a modelled backend.
    pub fn new(setup: &Setup, plan: &'a SegmentPlan, is_interrupted: &'a (dyn Fn() -> bool + Sync)) -> Simulator<'a> {
        let scenario = &setup.scenario.with_own_fault_cache();
        let [setup, draft_setup] = [Setup::new_modelled, Setup::new_without_records].map(|create_setup| {
            create_setup(scenario, setup.is_symbolic).expect("the run has a setup of this scenario")
        });
        Simulator { renamer: Renamer::new(setup.clone()), setup, draft_setup, plan, is_interrupted }
    }

    /// Returns an equal simulator with caches of its own.
    pub fn clone_for_thread(&self) -> Simulator<'a> {
        Simulator::new(&self.setup, self.plan, self.is_interrupted)
    }

    /// Returns the slot at which the draft that begins with `segment` boots its nodes. Its first block is that of an expiry.
    pub fn get_boot_slot(&self, segment: usize) -> Slot {
        self.plan.get_slots(segment).start - WARM_UP_SLOT_COUNT - 1
    }

    /// Starts the nodes from genesis shortly before `segments`, behind `forecast`. Passes the end of each segment to
    /// `on_draft`.
    pub fn run_draft(
        &self,
        segments: Range<usize>,
        forecast: SharedChain,
        is_cancelled: impl Fn() -> bool,
        mut on_draft: impl FnMut(usize, NodeStates),
    ) {
        let mut slot = self.get_boot_slot(segments.start);
        let mut worker = self.boot_worker(&self.draft_setup, slot);
        worker.replace_chain(forecast);
        for segment in segments {
            while slot < self.plan.get_slots(segment).end {
                if worker.run_slot_until(slot, &is_cancelled).is_break() {
                    return;
                }
                worker.engine.collector = self.create_collector();
                slot = slot + 1;
            }
            on_draft(segment, self.save_nodes(&mut worker, slot));
        }
    }

    /// Returns whether the block of `slot` is proven in a run that boots two slots earlier, if that run decides it in time.
    pub fn simulate_outcome(&self, slot: Slot) -> Option<bool> {
        if (self.is_interrupted)() {
            return None;
        }
        let mut worker = self.boot_worker(&self.draft_setup, slot - 2);
        ((slot - 2).0..=slot.0 + 1)
            .try_for_each(|slot| worker.run_slot_until(Slot(slot), self.is_interrupted))
            .continue_value()?;
        Some(worker.engine.chain.lock().entries.find_block(slot + 1)?.parent_proof.is_some())
    }

    /// Returns `None` if it is cancelled.
    pub fn run_final_pass<T>(
        &self,
        segment: usize,
        start: Start,
        final_pass: &FinalPass<T>,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Option<Segment<T>>> {
        let Range { start: first_slot, end: end_slot } = self.plan.get_slots(segment);
        let (mut worker, guessed_start) = match start {
            _ if is_cancelled() => return Ok(None),
            Start::Known(None) => (self.boot_worker(&self.setup, first_slot), None),
            Start::Known(Some(nodes)) => (self.load_worker(&nodes, None)?, None),
            Start::Guessed(draft, chain) => {
                let nodes = self.rename_draft(&draft, chain)?;
                (self.load_worker(&nodes, None)?, Some(nodes))
            }
        };
        let output = final_pass(self, &mut worker, first_slot..end_slot, &is_cancelled)?;
        Ok(output.map(|output| Segment { guessed_start, output, end: self.save_nodes(&mut worker, end_slot) }))
    }

    fn rename_draft(&self, draft: &NodeStates, chain: SharedChain) -> Result<NodeStates> {
        let (slot, rewriter) = (draft.header.next_slot, self.renamer.create_rewriter(&draft.chain, &chain));
        self.load_worker(draft, Some(&rewriter))?;
        let mut worker = self.load_worker(draft, Some(&rewriter))?;
        worker.replace_chain(chain.clone());
        Ok(self.save_nodes(&mut worker, slot))
    }

    pub fn create_collector(&self) -> EventCollector {
        EventCollector::new(self.setup.model.config.clone(), None, Slot::GENESIS)
    }

    fn create_worker<'s>(&'s self, setup: &'s Setup, slot: Slot) -> Worker<'s> {
        Worker::new(setup, &self.plan.placement, 0, slot, self.create_collector(), None)
    }

    fn boot_worker<'s>(&'s self, setup: &'s Setup, slot: Slot) -> Worker<'s> {
        let mut worker = self.create_worker(setup, slot);
        worker.boot_machines(&self.plan.placement.workers[0], slot);
        worker
    }

    fn load_worker(&self, nodes: &NodeStates, rewriter: Option<Rewriter>) -> Result<Worker<'_>> {
        let mut worker = self.create_worker(&self.setup, nodes.header.next_slot);
        nodes.load_into(std::slice::from_mut(&mut worker), &self.setup, &self.plan.placement, rewriter)?;
        Ok(worker)
    }

    pub fn save_nodes(&self, worker: &mut Worker, next_slot: Slot) -> NodeStates {
        NodeStates::save_from(std::slice::from_mut(worker), &self.plan.placement, next_slot)
    }
}
