//! The agent's side of the requests.

use super::part::{NodePart, ReplayOutcome, SavedFiles};
use super::requests::{OutlinedValue, Replay, Request, Response, StateOutline, decode_values, encode_values};
use crate::NodeArguments;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use slotsim_state::{Saveable, SavedState};
use slotsim_store::HistoryDigest;
use slotsim_switch::{Packet, Switch};
use slotsim_types::{Config, NodeId, ProtocolTime};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::mpsc::Receiver;

/// Saves `nodes`, which have processes, while the clock is at a barrier at `time`. It fails if a process or the generation ends.
///
/// Equal large values pass a socket once, and share an allocation in the result.
pub fn save_running_nodes(switch: &Switch, nodes: &[NodeId], time: ProtocolTime) -> Result<BTreeMap<NodeId, NodePart>> {
    let states = fetch_saved_states(switch, send_requests(switch, nodes, &Request::SaveState { time }))?;
    let create_part = |(node, state)| Ok((node, NodePart { state, packets: list_packets(switch, node, time)? }));
    states.into_iter().map(create_part).collect()
}

/// Returns the states whose [`StateOutline`]s answer `requests`.
pub(super) fn fetch_saved_states(switch: &Switch, requests: Vec<OpenRequest>) -> Result<Vec<(NodeId, SavedState)>> {
    let (mut requested_hashes, mut outlines, mut value_requests) = (HashSet::new(), Vec::new(), Vec::new());
    for request in requests {
        let outline: StateOutline = request.wait_for_response()?;
        let select_new_value = |(index, value): (usize, &OutlinedValue)| match *value {
            OutlinedValue::Hash(hash) if requested_hashes.insert(hash) => Some((index, hash)),
            _ => None,
        };
        let (indices, hashes): (_, Vec<_>) =
            outline.shared_values.iter().enumerate().filter_map(select_new_value).unzip();
        value_requests.push((hashes, OpenRequest::send(switch, request.node, &Request::TakeValues { indices })));
        outlines.push((request.node, outline));
    }
    let mut values = HashMap::new();
    for (hashes, request) in value_requests {
        values.extend(hashes.into_iter().zip(request.wait_for_values()?));
    }
    let create_state = |(node, StateOutline { root, shared_values })| {
        let resolve_value = |value| match value {
            OutlinedValue::Contents(contents) => Some(contents),
            OutlinedValue::Hash(hash) => values.get(&hash).cloned(),
        };
        let shared_values = shared_values.into_iter().map(resolve_value).collect::<Option<_>>();
        let state = SavedState { root, shared_values: shared_values.context("a node has discarded its saved state")? };
        Ok((node, state))
    };
    outlines.into_iter().map(create_state).collect()
}

/// Like [`save_running_nodes`] for a node without a process. `has_failed_write` says whether a `disk-full` fault holds it down.
pub fn save_stopped_node(
    switch: &Switch,
    arguments: &NodeArguments,
    config: &Arc<Config>,
    time: ProtocolTime,
    has_failed_write: bool,
) -> Result<NodePart> {
    let node = NodeId(arguments.id);
    let store = slotsim_store::save_closed_checkpoint(
        &arguments.data_directory,
        config,
        node,
        arguments.get_external_store_paths(),
        time,
    )?;
    let outcome = if has_failed_write { ReplayOutcome::FailedWrite } else { ReplayOutcome::Crashed };
    let state = SavedState::new(&(SavedFiles::new(store, &arguments.event_log, time)?, outcome));
    Ok(NodePart { state, packets: list_packets(switch, node, time)? })
}

pub(super) fn list_packets(switch: &Switch, node: NodeId, time: ProtocolTime) -> Result<Vec<Packet>> {
    switch.list_packets_in_flight(node, time).with_context(|| format!("the clock is not at a barrier at {time} ns"))
}

/// Makes the process of `node` discard its state and load that of `replay`, without waiting for it.
///
/// It follows [`Switch::rewind_clock`] and [`crate::Command::SetFaults`], and replaces [`crate::Command::Start`]. Until
/// [`finish_replay`] the process carries out its own crashes and restarts, and publishes nothing.
pub fn start_replay(switch: &Switch, node: NodeId, mut replay: Replay) {
    switch.restore_packets(replay.part.as_mut().map(|part| std::mem::take(&mut part.packets)).unwrap_or_default());
    OpenRequest::send(switch, node, &Request::StartReplay(Box::new(replay)));
}

/// Returns the history that the store of each of `nodes` has after [`finish_replay`], which has the same preconditions.
pub fn read_replayed_histories(switch: &Switch, number: u64, nodes: &[NodeId]) -> BTreeMap<NodeId, HistoryDigest> {
    let requests = send_requests(switch, nodes, &Request::ReadReplayedHistory { number });
    requests.into_iter().filter_map(|request| Some((request.node, request.wait_for_response().ok()?))).collect()
}

/// Makes `nodes` keep the replay with `number`, while the clock is at a barrier at its end. The result lacks those that have ended or refused.
///
/// A node that does not run has closed its store and logged its outage. Its process waits to be killed.
pub fn finish_replay(switch: &Switch, number: u64, nodes: &[NodeId]) -> BTreeMap<NodeId, ReplayOutcome> {
    let finish_node = |request: OpenRequest| {
        let outcome = request.wait_for_response().ok()?;
        // The node publishes its state with that report, and may have to stop for a crash earlier than it has reported.
        switch.update_scheduler(|scheduler| scheduler.request_report(request.node));
        Some((request.node, outcome))
    };
    send_requests(switch, nodes, &Request::FinishReplay { number }).into_iter().filter_map(finish_node).collect()
}

fn send_requests(switch: &Switch, nodes: &[NodeId], request: &Request) -> Vec<OpenRequest> {
    nodes.iter().map(|&node| OpenRequest::send(switch, node, request)).collect()
}

pub(super) struct OpenRequest {
    pub node: NodeId,
    response: Receiver<Vec<Bytes>>,
}

impl OpenRequest {
    pub fn send(switch: &Switch, node: NodeId, request: &Request) -> OpenRequest {
        OpenRequest { node, response: switch.send_request(node, encode_values(request)) }
    }

    fn wait_for_values(&self) -> Result<Vec<Bytes>> {
        self.response.recv().map_err(|_| anyhow!("the process of node {} has ended", self.node))
    }

    pub fn wait_for_response<T: Saveable>(&self) -> Result<T> {
        let response: Response<T> = decode_values(self.wait_for_values()?)?;
        response.map_err(|cause| anyhow!("node {} refused a request: {cause}", self.node))
    }
}
