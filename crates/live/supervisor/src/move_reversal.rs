//! Returns the nodes of a planned move to their previous stores if the replay of that move differs.
//!
//! The host on which it differs has not finished it, so no node has run past its end. A store changes only when its host finishes
//! a replay. The previous store of a moved node therefore holds what it would without the move, on a host that has not finished.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_types::NodeId;

use crate::entry::{LossCause, NodeMove};
use crate::failure::Failure;
use crate::message::SealedHost;
use crate::settings::HostIndex;
use crate::state::LogState;
use crate::store::{StoreReport, StoreVersions};

/// Returns the moves that undo those of the last generation, and `state` as if those had never been made.
pub(crate) fn reverse_planned_moves(
    state: &LogState,
    hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
    failures: &BTreeSet<Failure>,
    records: &[&StoreVersions],
    validate_store: impl Fn(&LogState, &[&StoreVersions], NodeId, Option<&StoreReport>) -> Option<LossCause>,
) -> Option<(Vec<NodeMove>, LogState)> {
    let ((generation, start), earlier_generations) = state.lineage.generations.split_last()?;
    failures.iter().find(|failure| matches!(failure, Failure::ReplayDiffers(_)))?;
    let (mut moves, mut reversed_state) = (Vec::new(), state.clone());
    for &NodeMove { node, from_host, to_host } in start.iter_planned_moves() {
        // The records of the new store have replaced those of the old one, so a restart of its host could hide an old copy.
        if !hosts.get(&from_host).is_some_and(|host| host.has_started) || !hosts.contains_key(&to_host) {
            continue;
        }
        let versions = records.iter().filter_map(|versions| versions.get(&node));
        let earlier_record = versions.filter(|it| it.generation < generation.id).max().map(|&version| (node, version));
        let earlier_loss = earlier_generations.iter().rfind(|(_, start)| start.losses.contains_key(&node));
        reversed_state.loss_generations.insert(node, earlier_loss.map(|(it, _)| it.id).unwrap_or_default());
        let store = hosts[&from_host].inventory.stores.get(&node);
        if validate_store(&reversed_state, &[&earlier_record.into_iter().collect()], node, store).is_some() {
            reversed_state.loss_generations.insert(node, generation.id);
            continue;
        }
        reversed_state.lineage.node_hosts[node.as_usize()] = from_host;
        reversed_state.incomplete_nodes.remove(&node);
        moves.push(NodeMove { node, from_host: to_host, to_host: from_host });
    }
    Some((moves, reversed_state))
}
