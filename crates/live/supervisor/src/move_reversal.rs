//! Returns the nodes of a planned move to their previous stores if the replay of that move differs.
//!
//! No node writes a replay to its store before every node has verified it, and no host leaves the replay of a move before its own
//! log has [`Entry::FinalizeMoves`]. Without that entry the previous store of a moved node is therefore current, unless a store has
//! [such a replay](crate::replay_commit). With it, the new store has all that the node has written since the checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotsim_types::NodeId;

use crate::entry::{Entry, LossCause, NodeMove};
use crate::message::{HostStatus, SealedHost};
use crate::replay_commit::lacks_replay_commit;
use crate::replica::Replica;
use crate::settings::HostIndex;
use crate::state::LogState;
use crate::store::{PreviousStore, StoreReport, StoreVersions};

/// Proposes [`Entry::FinalizeMoves`] once it is due. Call it only while a generation runs.
pub(crate) fn finalize_moves(replica: &mut Replica, statuses: &BTreeMap<HostIndex, HostStatus>) {
    let has_finished = |host| statuses.get(host).is_some_and(|it| it.finished_replay == Some(replica.generation));
    if replica.state.has_reversible_moves() && replica.state.lineage.node_hosts.iter().all(has_finished) {
        replica.add_superseding_proposal(Entry::FinalizeMoves);
    }
}

/// Returns the stores on `hosts` that planned moves have left, and whose nodes have not run since.
pub(crate) fn list_previous_stores(
    state: &LogState,
    hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
) -> BTreeMap<NodeId, PreviousStore> {
    let Some((_, start)) = state.lineage.generations.last() else { return BTreeMap::new() };
    let is_reversible = state.has_reversible_moves();
    let mut stores = start.placement.previous_stores.clone();
    stores.retain(|_, store| is_reversible && hosts.contains_key(&store.host));
    stores
}

/// Returns the moves back to the valid ones of `previous_stores`, and `state` as if their nodes had never moved.
pub(crate) fn reverse_planned_moves(
    state: &LogState,
    hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
    previous_stores: &BTreeMap<NodeId, PreviousStore>,
    records: &[&StoreVersions],
    validate_store: impl Fn(&LogState, &[&StoreVersions], NodeId, Option<&StoreReport>) -> Option<LossCause>,
) -> (Vec<NodeMove>, LogState) {
    let (mut moves, mut reversed_state) = (Vec::new(), state.clone());
    for (&node, &PreviousStore { host, version }) in previous_stores {
        if lacks_replay_commit(state, hosts, (node, host)) {
            continue;
        }
        let generations = state.lineage.generations.iter().rev();
        let mut losses = generations.filter_map(|(generation, start)| Some((generation.id, start.losses.get(&node)?)));
        let Some((moved_in, _)) = losses.find(|(_, cause)| **cause == LossCause::Moved) else { continue };
        let versions = records.iter().filter_map(|versions| versions.get(&node).copied());
        let earlier_record = [(node, versions.filter(|it| it.generation < moved_in).fold(version, Ord::max))].into();
        reversed_state.loss_generations.insert(node, losses.next().map(|(id, _)| id).unwrap_or_default());
        if validate_store(&reversed_state, &[&earlier_record], node, hosts[&host].inventory.stores.get(&node)).is_some()
        {
            reversed_state.loss_generations.insert(node, state.loss_generations[&node]);
            continue;
        }
        let from_host = std::mem::replace(&mut reversed_state.lineage.node_hosts[node.as_usize()], host);
        reversed_state.incomplete_nodes.remove(&node);
        moves.push(NodeMove { node, from_host, to_host: host });
    }
    (moves, reversed_state)
}
