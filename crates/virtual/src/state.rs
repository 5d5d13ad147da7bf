//! The whole state of a run between two slots. It is stored by node, so any number of workers can load it.

use crate::{
    archive::SharedChain,
    error::Result,
    supervisor::{Supervisor, Usage},
    worker::Worker,
};
use slotsim_machine::FaultCalendar;
use slotsim_state::{Environment, Saveable, SavedState, Saver, Section};
use slotsim_types::{Nanos, Slot};

/// The start of a saved state.
#[derive(Clone, Copy, Saveable)]
pub struct StateHeader {
    pub next_slot: Slot,
    /// The latest time that any node's work has reached. A backlog makes it later than the start of `next_slot`.
    pub busy_time: Nanos,
}

impl StateHeader {
    pub fn read_from(state: &SavedState) -> Result<StateHeader> {
        Ok(state.create_loader(&Environment::default()).load_value()?)
    }
}

#[derive(Saveable)]
struct RunState {
    header: StateHeader,
    chain: Section,
    /// Indexed by node id.
    machines: Vec<Section>,
    recorder: Section,
    usage: Usage,
}

pub fn save_run(supervisor: &Supervisor, workers: &mut [Worker]) -> SavedState {
    deliver_outboxes(workers);
    let mut saver = Saver::default();
    let chain = workers[0].engine.chain.clone();
    workers[1..].iter_mut().for_each(|worker| worker.merge_chain_into(&mut chain.lock()));
    let keys: Vec<_> = workers.iter().map(Worker::list_event_keys).collect();
    let machines = supervisor.image.placement.locations.iter().map(|location| {
        let (worker, node_index) = (location.get_worker() as usize, location.get_node_index() as usize);
        workers[worker].save_machine(node_index, &keys[worker][node_index], &mut saver)
    });
    let busy_time = workers.iter().map(Worker::find_max_busy_time).fold(0, Nanos::max);
    let state = RunState {
        header: StateHeader { next_slot: supervisor.next_slot, busy_time },
        machines: machines.collect(),
        chain: saver.create_section(&*chain.lock()),
        recorder: supervisor.recorder.save_state(&mut saver),
        usage: supervisor.measure_usage(),
    };
    saver.save_value(&state);
    saver.into()
}

/// Gives `saved` to a supervisor with a new recorder, and to new `workers` without machines.
pub fn load_run(saved: &SavedState, supervisor: &mut Supervisor, workers: &mut [Worker]) -> Result<()> {
    let (setup, environment) = (supervisor.setup, supervisor.setup.create_environment());
    let RunState { header, chain, machines, recorder, usage } = saved.load_root(&environment)?;
    supervisor.recorder.restore_state(saved, &recorder)?;
    supervisor.next_slot = header.next_slot;
    supervisor.set_usage(usage);
    let chain: SharedChain = saved.create_loader(&environment).load_section(&chain)?;
    let time = setup.model.config.get_slot_start(header.next_slot);
    let calendar = FaultCalendar::new(setup.faults.clone(), time - 1);
    for (worker, nodes) in workers.iter_mut().zip(&supervisor.image.placement.workers) {
        // With a loader for each worker, no two threads share a reference count.
        let (mut loader, sections) =
            (saved.create_loader(&environment), nodes.iter().map(|node| &machines[node.as_usize()]));
        worker.load_machines(&mut loader, sections, chain.clone(), calendar.clone(), time)?;
    }
    Ok(())
}

/// Moves the messages of the last round to their recipients' queues.
fn deliver_outboxes(workers: &mut [Worker]) {
    for sender in 0..workers.len() {
        let mut outboxes = std::mem::take(&mut workers[sender].engine.outboxes);
        workers.iter_mut().zip(&mut outboxes).for_each(|(recipient, outbox)| recipient.receive_outbox(outbox));
        workers[sender].engine.outboxes = outboxes;
    }
}
