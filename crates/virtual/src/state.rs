//! The whole state of a run between two slots: the nodes and the checker.

use crate::{
    error::Result,
    node_states::{NodeStates, StateHeader},
    supervisor::{Supervisor, Usage},
};
use slotsim_state::{Saveable, SavedState, Saver, Section};

#[derive(Saveable)]
struct RunState {
    header: StateHeader,
    chain: Section,
    /// Indexed by node id.
    machines: Vec<Section>,
    recorder: Section,
    usage: Usage,
}

pub fn save_run(supervisor: &Supervisor, nodes: &NodeStates) -> SavedState {
    let mut saver = Saver::with_shared_values(&nodes.values);
    let state = RunState {
        header: nodes.header,
        machines: nodes.machines.clone(),
        chain: saver.create_section(&nodes.chain),
        recorder: supervisor.recorder.save_state(&mut saver),
        usage: supervisor.measure_usage(),
    };
    saver.save_value(&state);
    saver.into()
}

/// Gives `saved` to a supervisor with a new recorder, and returns the nodes' part.
pub fn load_run(saved: SavedState, supervisor: &mut Supervisor) -> Result<NodeStates> {
    let environment = supervisor.setup.create_environment();
    let RunState { header, chain, machines, recorder, usage } = saved.load_root(&environment)?;
    supervisor.recorder.restore_state(&saved, &recorder)?;
    supervisor.next_slot = header.next_slot;
    supervisor.set_usage(usage);
    let chain = saved.create_loader(&environment).load_section(&chain)?;
    Ok(NodeStates { header, machines, values: saved, chain })
}
