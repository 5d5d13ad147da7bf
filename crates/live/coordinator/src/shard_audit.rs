//! Tells the supervisor whether the stores that remain after a loss have enough shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use slotsim_agent::host_part::{HeldSlots, HostPart};
use slotsim_agent::messages::Request;
use slotsim_agent::part_transfer::{compute_identity, create_part_id};
use slotsim_agent::rebuild_hosts::{RunHosts, open_host_files};
use slotsim_checkpoint::{PartId, PartStore};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::Layout;
use slotsim_regeneration::{SlotShards, check_rebuild_counts, check_shard_counts, list_unexpired_slots};
use slotsim_supervisor::{HostIndex, Party, ShardQuery};
use slotsim_types::{Bitmap, Config, NodeId};

/// A host reads a whole part of the checkpoint, which can have gigabytes.
const PART_READ_TIMEOUT: Duration = Duration::from_secs(30);

pub struct ShardAudit<'a> {
    pub config: &'a Arc<Config>,
    pub layout: &'a Layout,
    /// `None` on one machine.
    pub cluster: Option<&'a ClusterSettings>,
}

impl ShardAudit<'_> {
    /// Fails unless validators with empty disks can repair every unexpired payload from `holders`.
    pub fn check_repair(&self, holders: &BTreeSet<NodeId>, node_hosts: &[HostIndex]) -> Result<()> {
        let hosts = self.connect_hosts(holders, node_hosts);
        check_shard_counts(self.config, &hosts, &list_unexpired_slots(self.config, &hosts)?)
    }

    /// Fails unless the lost stores of `query` can be rebuilt.
    pub fn check_rebuild(&self, query: &ShardQuery) -> Result<()> {
        let (nodes, mut slots) =
            (Bitmap::from_iter(query.lost_nodes.iter().copied()), BTreeMap::<_, SlotShards>::new());
        let mut hosts = self.connect_hosts(&query.holders, &query.node_hosts);
        let answering_parties = BTreeSet::from_iter(query.sources.values().flatten());
        for (&owner, sources) in &query.sources {
            let Party::Host(owner_index) = owner else { continue };
            let host_index =
                sources.iter().find_map(|it| it.get_host()).context("no host has a part of the checkpoint")?;
            let (part_nodes, part_slots) = self
                .list_held_slots(host_index, create_part_id(query.checkpoint, owner), nodes.clone())
                .with_context(|| format!("the checkpoint on host {host_index} cannot be read"))?;
            part_slots.iter().for_each(|(slot, shards)| slots.entry(*slot).or_default().merge_part(shards));
            if answering_parties.contains(&owner) {
                let validators = part_nodes.iter().filter(|&node| self.config.is_validator(node));
                hosts.add_previous_stores(owner_index, validators, &query.node_hosts);
            }
        }
        check_rebuild_counts(self.config, &hosts, &slots)
    }

    fn list_held_slots(&self, host_index: HostIndex, part: PartId, nodes: Bitmap) -> Result<HeldSlots> {
        let Some(cluster) = self.cluster else {
            let store = PartStore::new(&self.layout.get_host_directory(host_index), compute_identity(self.config)?);
            return HostPart::read(&store, part)?.list_held_slots(self.config, &nodes);
        };
        cluster
            .create_client(host_index)
            .with_response_timeout(PART_READ_TIMEOUT)
            .send_request(&Request::HeldSlots { part, nodes })
    }

    fn connect_hosts(&self, holders: &BTreeSet<NodeId>, node_hosts: &[HostIndex]) -> RunHosts {
        RunHosts::new(open_host_files(self.layout, self.config), self.cluster, node_hosts, holders.iter().copied())
    }
}
