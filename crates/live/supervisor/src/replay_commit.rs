//! Finds the stores that lack the end of a replay which other stores have.
//!
//! A replay runs past the time at which the nodes had stopped, and they sign further messages in that interval. Once one node has
//! written its replay, a store without it may lack a vote that a certificate elsewhere contains. Only another replay repairs that.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotsim_types::{NodeId, ProtocolTime};

use crate::message::SealedHost;
use crate::settings::HostIndex;
use crate::state::LogState;

/// Returns whether the store of `node` on `host` may lack a replay that some store on `hosts` has.
pub(crate) fn lacks_replay_commit(
    state: &LogState,
    hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
    (node, host): (NodeId, HostIndex),
) -> bool {
    // A restart counts these losses once, and a checkpoint follows the end of its generation's replay on every host.
    let checkpoint_generation = state.checkpoint.as_ref().map(|it| it.id.generation);
    let mut replays = state.lineage.generations.iter().rev().take_while(|(generation, start)| {
        start.get_replay().is_some() && start.time > ProtocolTime::ZERO && Some(generation.id) > checkpoint_generation
    });
    let is_committed = |id| hosts.values().any(|it| it.inventory.replay_commit.generation == id);
    let commit = &hosts[&host].inventory.replay_commit;
    replays
        .find(|(generation, _)| is_committed(generation.id))
        .is_some_and(|(generation, _)| commit.generation != generation.id || !commit.nodes.contains(&node))
}
