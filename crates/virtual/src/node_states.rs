//! The state of all nodes between two slots. It is stored by node, so any number of workers can load it.

use crate::{archive::SharedChain, error::Result, placement::Placement, setup::Setup, worker::Worker};
use slotsim_machine::FaultCalendar;
use slotsim_state::{Environment, Rewriter, Saveable, SavedState, Saver, Section};
use slotsim_types::{ProtocolTime, Slot};

/// The start of a saved state.
#[derive(Clone, Copy, PartialEq, Saveable)]
pub struct StateHeader {
    pub next_slot: Slot,
    /// The latest time that any node's work has reached. A backlog makes it later than the start of `next_slot`.
    pub busy_time: ProtocolTime,
}

impl StateHeader {
    pub fn read_from(state: &SavedState) -> Result<StateHeader> {
        Ok(state.create_loader(&Environment::default()).load_value()?)
    }
}

/// Everything on which later slots depend. Runs that continue from equal values are equal.
#[derive(Clone, PartialEq)]
pub struct NodeStates {
    pub header: StateHeader,
    /// Indexed by node id.
    pub machines: Vec<Section>,
    /// Its shared values are those of `machines`.
    pub values: SavedState,
    pub chain: SharedChain,
}

impl NodeStates {
    pub fn save_from(workers: &mut [Worker], placement: &Placement, next_slot: Slot) -> NodeStates {
        deliver_outboxes(workers);
        let mut saver = Saver::default();
        let chain = workers[0].engine.chain.clone();
        workers[1..].iter_mut().for_each(|worker| worker.merge_chain_into(&mut chain.lock()));
        let keys: Vec<_> = workers.iter().map(Worker::list_event_keys).collect();
        let machines = Vec::from_iter(placement.locations.iter().map(|location| {
            let (worker, node_index) = (location.get_worker() as usize, location.get_node_index() as usize);
            workers[worker].save_machine(node_index, &keys[worker][node_index], &mut saver)
        }));
        let busy_time = workers.iter().map(Worker::find_max_busy_time).fold(ProtocolTime::ZERO, Ord::max);
        let chain = chain.lock().clone();
        NodeStates { header: StateHeader { next_slot, busy_time }, machines, values: saver.into(), chain }
    }

    /// `workers` are new, and have no machines.
    pub fn load_into(
        &self,
        workers: &mut [Worker],
        setup: &Setup,
        placement: &Placement,
        rewriter: Option<Rewriter>,
    ) -> Result<()> {
        let (environment, time) =
            (setup.create_environment(), setup.model.config.get_slot_start(self.header.next_slot));
        let calendar = FaultCalendar::new(setup.faults.clone(), time - 1);
        for (worker, nodes) in workers.iter_mut().zip(&placement.workers) {
            // With a loader for each worker, no two threads share a reference count.
            let mut loader = self.values.create_loader(&environment).with_rewriter(rewriter);
            let sections = nodes.iter().map(|node| &self.machines[node.as_usize()]);
            worker.load_machines(&mut loader, sections, self.chain.clone(), calendar.clone(), time)?;
        }
        Ok(())
    }
}

/// Moves the messages of the last round to their recipients' queues.
fn deliver_outboxes(workers: &mut [Worker]) {
    for sender in 0..workers.len() {
        let mut outboxes = std::mem::take(&mut workers[sender].engine.outboxes);
        workers.iter_mut().zip(&mut outboxes).for_each(|(recipient, outbox)| recipient.receive_outbox(outbox));
        workers[sender].engine.outboxes = outboxes;
    }
}
