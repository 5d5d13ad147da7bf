//! The guiding run of the live engine: one worker without a checker, which records when each node receives and sends.

use crate::{archive::SharedChain, error::Result, placement::Placement, setup::Setup, worker::Worker};
use slotsim_machine::FaultCalendar;
use slotsim_results::EventCollector;
use slotsim_scenario::Scenario;
use slotsim_state::{Saveable, SavedState, Saver, Section};
use slotsim_types::{Nanos, NodeId, Slot};
use std::ops::ControlFlow;

/// The times of one node's events in one slot, each list in ascending order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeOrder {
    /// One for each message that reaches the node's downlink, even if it is then lost.
    pub arrivals: Vec<Nanos>,
    /// Those of the events that send a message or start a proof.
    pub send_times: Vec<Nanos>,
}

/// The state of a guiding run between two slots.
#[derive(Clone, Saveable)]
pub struct GuideState {
    pub next_slot: Slot,
    /// No node's work has passed this time, so the state is valid with any inputs that are logged after it.
    pub reached_time: Nanos,
    /// A [`SavedMachines`].
    state: SavedState,
}

#[derive(Saveable)]
struct SavedMachines {
    chain: Section,
    /// Indexed by node id.
    machines: Vec<Section>,
}

/// A guiding run at the end of a slot.
pub struct GuidingRun<'a> {
    setup: &'a Setup,
    worker: Worker<'a>,
    pub next_slot: Slot,
    /// Those of the slot before `next_slot`, indexed by node id.
    pub orders: Vec<NodeOrder>,
}

/// Runs `scenario` from `start`, or else from time 0, and calls `on_slot` after each slot until that breaks. It does not end
/// with the scenario's slots.
pub fn run_guide(
    scenario: &Scenario,
    start: Option<&GuideState>,
    mut on_slot: impl FnMut(&GuidingRun) -> ControlFlow<()>,
) -> Result<()> {
    let setup = &Setup::new_modelled(scenario)?;
    let (config, placement) = (&setup.model.config, Placement::new(&setup.model.topology, 1));
    let create_collector = || EventCollector::new(config.clone(), None, Slot::GENESIS);
    let next_slot = start.map_or(Slot::GENESIS, |state| state.next_slot);
    let worker = Worker::new(setup, &placement, 0, next_slot, create_collector(), None);
    let mut run = GuidingRun { setup, worker, next_slot, orders: vec![NodeOrder::default(); config.get_node_count()] };
    match start {
        Some(start) => run.load_state(&start.state)?,
        None => run.worker.boot_machines(&placement.workers[0], next_slot),
    }
    loop {
        run.run_slot();
        run.worker.engine.collector = create_collector();
        if on_slot(&run).is_break() {
            return Ok(());
        }
    }
}

impl GuidingRun<'_> {
    /// Returns the start of `next_slot`.
    pub fn get_end_time(&self) -> Nanos {
        self.setup.model.config.get_slot_start(self.next_slot)
    }

    pub fn get_order(&self, node: NodeId) -> &NodeOrder {
        &self.orders[node.as_usize()]
    }

    pub fn save_state(&self) -> GuideState {
        let (mut saver, keys) = (Saver::default(), self.worker.list_event_keys());
        let machines = keys.iter().enumerate().map(|(index, keys)| self.worker.save_machine(index, keys, &mut saver));
        let machines = machines.collect();
        let chain = saver.create_section(&*self.worker.engine.chain.lock());
        saver.save_value(&SavedMachines { chain, machines });
        let reached_time = self.worker.find_max_busy_time().max(self.get_end_time() - 1);
        GuideState { next_slot: self.next_slot, reached_time, state: saver.into() }
    }

    fn load_state(&mut self, saved: &SavedState) -> Result<()> {
        let (environment, time) = (self.setup.create_environment(), self.get_end_time());
        let SavedMachines { chain, machines } = saved.load_root(&environment)?;
        let chain: SharedChain = saved.create_loader(&environment).load_section(&chain)?;
        let (loader, calendar) =
            (&mut saved.create_loader(&environment), FaultCalendar::new(self.setup.faults.clone(), time - 1));
        Ok(self.worker.load_machines(loader, machines.iter(), chain, calendar, time)?)
    }

    fn run_slot(&mut self) {
        let slot = self.next_slot;
        self.next_slot = slot + 1;
        for NodeOrder { arrivals, send_times } in &mut self.orders {
            arrivals.clear();
            send_times.clear();
        }
        self.worker.run_with_callback(self.get_end_time(), |event| {
            let NodeOrder { arrivals, send_times } = &mut self.orders[event.node_index as usize];
            arrivals.extend(event.is_arrival.then_some(event.time));
            send_times.extend(event.has_sent.then_some(event.time));
        });
        self.worker.finish_slot(slot);
    }
}
