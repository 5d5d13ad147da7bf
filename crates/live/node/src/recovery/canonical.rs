//! The agent's side of the requests that load and export canonical states.

use super::client::{OpenRequest, fetch_saved_states, list_packets};
use super::requests::{LoadedNode, Request, StateExport, StateLoad, encode_values};
use super::value_file::ValueFile;
use crate::encoding::decode_arrival;
use anyhow::{Context, Result};
use slotsim_machine::{DiskState, EncodedNode, NodeActivity, NodeDigest, NodeState};
use slotsim_state::{Environment, ReuseSharedValues};
use slotsim_switch::Switch;
use slotsim_types::{Config, NodeId, Slot};

/// Makes the process of each node create a new store and continue from its state at the start of `slot`. It must have been
/// started with [`crate::NodeArguments::is_replay`], and this replaces [`crate::Command::Start`].
///
/// The clock must stand just before that slot. A node that a fault has stopped, or stops in the slot's first instant, closes
/// its store and waits to be killed.
pub fn load_states(switch: &Switch, slot: Slot, states: Vec<(NodeId, EncodedNode)>) -> Result<Vec<LoadedNode>> {
    const CONTEXT: &str = "cannot share the states with the nodes";
    let mut file = ValueFile::create().context(CONTEXT)?;
    let insert_state = |(node, state)| {
        let values = encode_values(&state).into_iter().map(|value| file.insert_value(value));
        Ok((node, values.collect::<std::io::Result<_>>().context(CONTEXT)?))
    };
    let states: Vec<_> = states.into_iter().map(insert_state).collect::<Result<_>>()?;
    let path = file.finish_writes().context(CONTEXT)?;
    let send_request = |(node, values)| {
        OpenRequest::send(switch, node, &Request::LoadState(StateLoad { slot, path: path.clone(), values }))
    };
    let finish_load = |request: OpenRequest| {
        let mut node: LoadedNode = request.wait_for_response()?;
        switch.restore_packets(std::mem::take(&mut node.packets));
        Ok(node)
    };
    Vec::from_iter(states.into_iter().map(send_request)).into_iter().map(finish_load).collect()
}

/// Returns the digest of each of `nodes`, which have processes, while the clock is at a barrier at the start of `slot`. That
/// must be the [save time](slotsim_clock::ClockTable::set_save_time). Their event logs are complete afterwards.
pub fn hash_running_nodes(switch: &Switch, config: &Config, slot: Slot, nodes: &[NodeId]) -> Result<Vec<NodeDigest>> {
    let requests = send_exports(switch, config, slot, nodes, Request::HashState)?;
    requests.iter().map(OpenRequest::wait_for_response).collect()
}

/// Like [`hash_running_nodes`], and returns the states. Equal large values share an allocation.
pub fn export_running_nodes(
    switch: &Switch,
    config: &Config,
    slot: Slot,
    nodes: &[NodeId],
) -> Result<Vec<EncodedNode>> {
    let states = fetch_saved_states(switch, send_exports(switch, config, slot, nodes, Request::ExportState)?)?;
    let environment = Environment::default().with_value(ReuseSharedValues);
    states.iter().map(|(_, state)| Ok(state.load_root(&environment)?)).collect()
}

/// Like [`export_running_nodes`] for a node without a process.
pub fn export_stopped_node(
    switch: &Switch,
    config: &Config,
    slot: Slot,
    (node, disk): (NodeId, DiskState),
    has_failed_write: bool,
) -> Result<EncodedNode> {
    let packets = list_packets(switch, node, config.get_slot_start(slot))?;
    let events = packets.iter().map(|packet| decode_arrival(config, packet)).collect::<Result<_>>()?;
    Ok(NodeState { activity: NodeActivity::Stopped { has_failed_write }, events, disk }.encode(config, slot))
}

fn send_exports(
    switch: &Switch,
    config: &Config,
    slot: Slot,
    nodes: &[NodeId],
    create_request: fn(StateExport) -> Request,
) -> Result<Vec<OpenRequest>> {
    let send_request = |&node| {
        let packets = list_packets(switch, node, config.get_slot_start(slot))?;
        Ok(OpenRequest::send(switch, node, &create_request(StateExport { slot, packets })))
    };
    nodes.iter().map(send_request).collect()
}
