//! The history of a run's generations.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checkpoint::CheckpointId;
use crate::entry::Start;
use crate::generation::Generation;
use crate::settings::HostIndex;

/// The generations of a run that have started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The current one is last.
    pub generations: Vec<(Arc<Generation>, Arc<Start>)>,
    /// The current host of each node.
    pub node_hosts: Vec<HostIndex>,
}

impl Lineage {
    /// Returns the host whose part of `checkpoint` has each node.
    pub fn list_node_hosts_at(&self, checkpoint: CheckpointId) -> Vec<HostIndex> {
        let mut node_hosts = self.node_hosts.clone();
        for (_, start) in self.generations.iter().rev().take_while(|(it, _)| it.id > checkpoint.generation) {
            start.moves.iter().for_each(|it| node_hosts[it.node.as_usize()] = it.from_host);
        }
        node_hosts
    }
}
