//! The file that tells the nodes of a host where each node's API is. A failover moves nodes from their genesis addresses.

use crate::NodeAddress;
use anyhow::{Context, Result};
use slotsim_files::{Durability, replace_file};
use std::{fs, net::SocketAddr, path::Path, sync::Arc};

/// It is beside the genesis cache. A run on one machine has none.
const FILE_NAME: &str = "api-addresses.cache";

/// Publishes `addresses`, by node id, to the nodes that use the genesis cache at `genesis_cache_path`.
pub fn write_api_addresses(genesis_cache_path: &Path, addresses: &[SocketAddr]) -> Result<()> {
    let path = genesis_cache_path.with_file_name(FILE_NAME);
    replace_file(&path, &borsh::to_vec(addresses)?, Durability::Unsynced)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// An outdated address costs a download only time, because a validator answers no request for another one.
pub(crate) fn read_api_addresses(genesis_cache_path: Option<&Path>, genesis: &[NodeAddress]) -> Arc<[SocketAddr]> {
    let bytes = genesis_cache_path.and_then(|path| fs::read(path.with_file_name(FILE_NAME)).ok());
    let addresses = bytes.and_then(|bytes| borsh::from_slice::<Vec<SocketAddr>>(&bytes).ok());
    match addresses.filter(|addresses| addresses.len() == genesis.len()) {
        Some(addresses) => addresses.into(),
        None => genesis.iter().map(|address| address.api).collect(),
    }
}
