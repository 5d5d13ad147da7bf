//! Gives a rebuild, or a count of shards, access to the stores of every host.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use slotsim_backend::RealBackend;
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_node::DecodedGenesis;
use slotsim_regeneration::{HostRequest, HostStores, Hosts, Regenerator};
use slotsim_supervisor::Lineage;
use slotsim_types::{Bitmap, Config, NodeId};

use crate::messages::Request;
use crate::moved_stores::list_moved_stores;

pub fn open_host_files(layout: &Layout, config: &Arc<Config>) -> HostStores {
    let (node_layout, node_config) = (layout.clone(), config.clone());
    let files = HostStores::new(layout.get_root(), config.clone(), move |node| {
        node_layout.get_node_arguments(&node_config, node).data_directory
    });
    let layout = layout.clone();
    files.with_moved_stores(move || list_moved_stores(&layout))
}

pub fn start_regenerator(layout: &Layout, genesis: &DecodedGenesis) -> Result<Regenerator> {
    let backend = RealBackend::from_key_table(genesis.config.clone(), genesis.keys.clone(), [])?;
    Regenerator::start(open_host_files(layout, &genesis.config), Arc::new(backend))
        .with_context(|| format!("cannot start the rebuild service in {}", layout.get_root().display()))
}

pub struct RunHosts {
    files: HostStores,
    /// `None` in a run on one machine.
    cluster: Option<ClusterSettings>,
    /// The host whose stores are `files`.
    local_index: Option<usize>,
    hosts: Vec<(usize, Bitmap)>,
    /// See [`Hosts::list_source_hosts`].
    source_hosts: Vec<(usize, Bitmap)>,
    member_count: usize,
    /// With the index of their host.
    idle_clients: Mutex<Vec<(usize, Client)>>,
}

impl RunHosts {
    /// Returns the stores of `nodes` as the coordinator reads them. `node_hosts` holds the index of each node's host.
    pub fn new(
        files: HostStores,
        cluster: Option<&ClusterSettings>,
        node_hosts: &[usize],
        nodes: impl Iterator<Item = NodeId>,
    ) -> RunHosts {
        let mut hosts = BTreeMap::<usize, Bitmap>::new();
        nodes.for_each(|node| _ = hosts.entry(node_hosts[node.as_usize()]).or_default().insert(node));
        let (cluster, hosts) = (cluster.cloned(), Vec::from_iter(hosts));
        RunHosts {
            files,
            cluster,
            local_index: None,
            source_hosts: hosts.clone(),
            member_count: hosts.len(),
            hosts,
            idle_clients: Mutex::default(),
        }
    }

    /// Adds the stores that host `host_index` has kept of those `checkpoint_nodes` that have left it since the checkpoint.
    /// `node_hosts` holds the present host of each node.
    pub fn add_previous_stores(
        &mut self,
        host_index: usize,
        checkpoint_nodes: impl Iterator<Item = NodeId>,
        node_hosts: &[usize],
    ) {
        let mut nodes = Bitmap::from_iter(checkpoint_nodes.filter(|node| node_hosts[node.as_usize()] != host_index));
        self.source_hosts.extract_if(.., |host| host.0 == host_index).for_each(|host| nodes.union_with(&host.1));
        self.source_hosts.push((host_index, nodes));
    }

    /// Returns all stores as host `host_index` reads them: first its own, and then those of the following hosts.
    pub fn new_for_host(
        (layout, config): (&Layout, &Arc<Config>),
        cluster: Option<&ClusterSettings>,
        lineage: &Lineage,
        host_index: usize,
    ) -> Arc<RunHosts> {
        let node_hosts = &lineage.node_hosts;
        let mut run_hosts = RunHosts::new(open_host_files(layout, config), cluster, node_hosts, iter_nodes(config));
        run_hosts.hosts.sort_by_key(|(index, _)| index.wrapping_sub(host_index));
        if let Some((generation, _)) = lineage.generations.last() {
            run_hosts.member_count = generation.members.len();
        }
        if let Some((generation, start)) = lineage.generations.last()
            && let Some(replay) = start.get_replay()
        {
            let previous_hosts = lineage.list_node_hosts_at(replay.checkpoint.id);
            for &member in generation.members.keys() {
                let nodes = iter_nodes(config).filter(|node| previous_hosts[node.as_usize()] == member);
                run_hosts.add_previous_stores(member, nodes, node_hosts);
            }
        }
        Arc::new(RunHosts { local_index: Some(host_index), ..run_hosts })
    }
}

impl Hosts for RunHosts {
    fn list_hosts(&self) -> &[(usize, Bitmap)] {
        &self.hosts
    }

    fn list_source_hosts(&self) -> &[(usize, Bitmap)] {
        &self.source_hosts
    }

    fn get_member_count(&self) -> usize {
        self.member_count
    }

    fn send_request(&self, host_index: usize, nodes: &Bitmap, request: &HostRequest) -> Result<Vec<u8>> {
        let Some(cluster) = self.cluster.as_ref().filter(|_| self.local_index != Some(host_index)) else {
            return self.files.answer_request(nodes, request);
        };
        let idle_client = self.idle_clients.lock().extract_if(.., |(index, _)| *index == host_index).next();
        let mut client = idle_client.map_or_else(|| cluster.create_client(host_index), |it| it.1);
        let response = client.send_request(&Request::Rebuild { nodes: nodes.clone(), request: request.clone() })?;
        self.idle_clients.lock().push((host_index, client));
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use slotsim_supervisor::{Generation, Start};

    use super::*;

    #[test]
    fn member_count_includes_a_host_without_nodes() {
        let (layout, config) = (Layout::default(), Arc::new(Config::new_uniform(3, 1)));
        let generation = Generation { members: (0..3).map(|index| (index, 1)).collect(), ..Generation::default() };
        let generations = vec![(Arc::new(generation), Arc::new(Start::default()))];
        let hosts =
            RunHosts::new_for_host((&layout, &config), None, &Lineage { generations, node_hosts: vec![0, 1, 0, 1] }, 0);
        assert_eq!((hosts.list_hosts().len(), hosts.get_member_count()), (2, 3));
    }
}
