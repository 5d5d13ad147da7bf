//! The guiding run of the live engine: workers without a checker, which record when each node receives and sends.

use crate::{
    error::Result,
    exchange::{Exchange, ExchangeGuard, Notice},
    node_states::{NodeStates, StateHeader},
    placement::Placement,
    queue::WindowLength,
    setup::Setup,
    worker::Worker,
};
use slotsim_results::EventCollector;
use slotsim_scenario::Scenario;
use slotsim_state::{Saveable, SavedState, Saver, Section};
use slotsim_types::{NodeId, Preimages, ProtocolTime, Slot, record_preimages};
use std::{ops::ControlFlow, thread};

/// The times of one node's events in one slot, each list in ascending order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeOrder {
    /// One for each message that reaches the node's downlink, even if it is then lost.
    pub arrivals: Vec<ProtocolTime>,
    /// Those of the events that send a message or start a proof.
    pub send_times: Vec<ProtocolTime>,
}

/// The state of a guiding run between two slots. Any number of threads can continue it.
#[derive(Clone, Saveable)]
pub struct GuideState {
    /// No node's work has passed this time, so the state is valid with any inputs that are logged after it.
    pub reached_time: ProtocolTime,
    /// See [`Setup::is_symbolic`].
    is_symbolic: bool,
    /// A [`SavedNodes`].
    state: SavedState,
}

#[derive(Saveable)]
struct SavedNodes {
    header: StateHeader,
    chain: Section,
    machines: Vec<Section>,
}

impl GuideState {
    pub(crate) fn new(setup: &Setup, NodeStates { header, machines, values, chain }: &NodeStates) -> GuideState {
        let mut saver = Saver::with_shared_values(values);
        let chain = saver.create_section(chain);
        saver.save_value(&SavedNodes { header: *header, chain, machines: machines.clone() });
        let reached_time = header.busy_time.max(setup.model.config.get_slot_start(header.next_slot) - 1);
        GuideState { reached_time, is_symbolic: setup.is_symbolic, state: saver.into() }
    }

    fn load_nodes(&self, setup: &Setup) -> Result<NodeStates> {
        let environment = setup.create_environment();
        let SavedNodes { header, chain, machines } = self.state.load_root(&environment)?;
        let chain = self.state.create_loader(&environment).load_section(&chain)?;
        Ok(NodeStates { header, machines, values: self.state.clone(), chain })
    }
}

/// A guiding run at the end of a slot.
pub struct GuidingRun<'a> {
    setup: &'a Setup,
    placement: &'a Placement,
    workers: Vec<Worker<'a>>,
    /// Those of the slot before `next_slot`, by worker and by its index of the node.
    orders: Vec<Vec<NodeOrder>>,
    /// By worker.
    preimages: Vec<Preimages>,
    pub next_slot: Slot,
}

/// Runs `scenario` from `start`, or else from time 0, and calls `on_slot` after each slot until that breaks. It does not end
/// with the scenario's slots.
pub fn run_guide(
    scenario: &Scenario,
    start: Option<&GuideState>,
    thread_count: usize,
    mut on_slot: impl FnMut(&mut GuidingRun) -> ControlFlow<()>,
) -> Result<()> {
    let setup = &Setup::new_modelled(scenario, start.is_some_and(|start| start.is_symbolic))?;
    let placement = &Placement::new(&setup.model.topology, thread_count);
    let mut run = GuidingRun::new(setup, placement, start.map(|start| start.load_nodes(setup)).transpose()?)?;
    loop {
        run.run_slot(false);
        if on_slot(&mut run).is_break() {
            return Ok(());
        }
    }
}

fn create_collector(setup: &Setup) -> EventCollector {
    EventCollector::new(setup.model.config.clone(), None, Slot::GENESIS)
}

impl<'a> GuidingRun<'a> {
    /// Returns a run that continues from `nodes`, or else starts at time 0.
    pub(crate) fn new(setup: &'a Setup, placement: &'a Placement, nodes: Option<NodeStates>) -> Result<GuidingRun<'a>> {
        let next_slot = nodes.as_ref().map_or(Slot::GENESIS, |nodes| nodes.header.next_slot);
        let create_worker = |index| Worker::new(setup, placement, index, next_slot, create_collector(setup), None);
        let mut workers = Vec::from_iter((0..placement.workers.len()).map(create_worker));
        match nodes {
            Some(nodes) => nodes.load_into(&mut workers, setup, placement, None)?,
            None => workers.iter_mut().zip(&placement.workers).for_each(|(it, ids)| it.boot_machines(ids, next_slot)),
        }
        let orders = placement.workers.iter().map(|ids| vec![NodeOrder::default(); ids.len()]).collect();
        let preimages = vec![Preimages::default(); workers.len()];
        Ok(GuidingRun { setup, placement, workers, orders, preimages, next_slot })
    }

    /// Returns the start of `next_slot`.
    pub fn get_end_time(&self) -> ProtocolTime {
        self.setup.model.config.get_slot_start(self.next_slot)
    }

    /// Returns whether a node may have rejected a signature since the previous call.
    pub fn take_rejection_flag(&self) -> bool {
        self.setup.modelled_backend.as_ref().is_none_or(|backend| backend.take_rejection_flag())
    }

    pub fn get_order(&self, node: NodeId) -> &NodeOrder {
        let location = self.placement.locations[node.as_usize()];
        &self.orders[location.get_worker() as usize][location.get_node_index() as usize]
    }

    pub fn save_state(&mut self) -> GuideState {
        GuideState::new(self.setup, &self.save_nodes())
    }

    pub(crate) fn save_nodes(&mut self) -> NodeStates {
        let nodes = NodeStates::save_from(&mut self.workers, self.placement, self.next_slot);
        // Each worker would otherwise keep a copy of the whole chain.
        for worker in &self.workers[1..] {
            let entries = &mut worker.engine.chain.lock().entries;
            (0..entries.count_old_chunks()).for_each(|index| entries.share_chunk(index, &nodes.chain.entries));
        }
        nodes
    }

    pub(crate) fn take_preimages(&mut self) -> Vec<Preimages> {
        self.preimages.iter_mut().map(std::mem::take).collect()
    }

    pub(crate) fn run_slot(&mut self, records_preimages: bool) {
        let (slot, lookahead, exchange) = (self.next_slot, self.placement.lookahead, Exchange::new(self.workers.len()));
        self.next_slot = slot + 1;
        let end_time = self.get_end_time();
        let run_worker = |index, worker: &mut Worker, orders: &mut Vec<NodeOrder>| {
            let _guard = ExchangeGuard(&exchange);
            for NodeOrder { arrivals, send_times } in &mut *orders {
                arrivals.clear();
                send_times.clear();
            }
            for round in 1.. {
                let notice = Notice { next_time: worker.get_next_window_start(), requests_stop: false };
                exchange.publish(index, round, notice, &mut worker.engine.outboxes);
                let notice = exchange.collect(index, round, |outbox| worker.receive_outbox(outbox));
                let next_time = notice.expect("a worker thread panicked").next_time;
                let horizon = WindowLength::from_latency(lookahead).get_end(next_time).min(end_time);
                record_events(worker, horizon, orders);
                if horizon == end_time {
                    return worker.finish_slot(slot);
                }
            }
        };
        let run_part = |(index, ((worker, orders), preimages))| match records_preimages {
            true => record_preimages(preimages, || run_worker(index, worker, orders)),
            false => run_worker(index, worker, orders),
        };
        let mut parts = self.workers.iter_mut().zip(&mut self.orders).zip(&mut self.preimages).enumerate();
        let own_part = parts.next().expect("a run has a worker");
        thread::scope(|scope| {
            parts.for_each(|part| _ = scope.spawn(move || run_part(part)));
            run_part(own_part);
        });
        self.workers.iter_mut().for_each(|worker| worker.engine.collector = create_collector(self.setup));
    }
}

fn record_events(worker: &mut Worker, horizon: ProtocolTime, orders: &mut [NodeOrder]) {
    worker.run_with_callback(horizon, |event| {
        let NodeOrder { arrivals, send_times } = &mut orders[event.node_index as usize];
        arrivals.extend(event.is_arrival.then_some(event.time));
        send_times.extend(event.has_sent.then_some(event.time));
    });
}
