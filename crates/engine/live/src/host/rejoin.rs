//! Decides whether a host may join a running clock without its data. It needs no coordinator, and writes nothing.

use std::collections::BTreeSet;

use anyhow::{Context, Result};

use super::directory::HostDirectory;
use crate::plan::Plan;
use crate::remote::{Bundle, list_answering_hosts};
use crate::supervision::check_missing_data;

/// Fails if the host has no data, and too few of the others are known to have theirs. A host that this refuses starts no
/// service, so it does not count for another one.
pub fn check_rejoin(
    bundle: &Bundle,
    directory: &HostDirectory,
    plan: &Plan,
    host_index: usize,
    was_refused: bool,
) -> Result<()> {
    if plan.genesis_unix_nanos.is_none() || !directory.is_data_absent(plan) {
        return Ok(());
    }
    let (config, root) = (&bundle.genesis.config, std::path::absolute(&directory.root)?);
    let (node_hosts, peers) = (plan.list_node_hosts(config), list_answering_hosts(&bundle.cluster, plan.attempt));
    // The host of each validator whose data may be missing.
    let mut hosts = Vec::from_iter(config.iter_validators().map(|node| node_hosts[node.as_usize()]));
    hosts.retain(|index| *index == host_index || !peers.contains(index));
    check_missing_data(config, hosts.len(), BTreeSet::from_iter(&hosts).len(), was_refused).with_context(|| {
        format!("the host's data is absent from {}, and too few hosts answer with theirs", root.display())
    })
}
