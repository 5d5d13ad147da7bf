//! The file in which a joined host keeps its identity, so that it can start again with any copy of the bundle.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::{Durability, read_json, write_checked_json};
use slotsim_supervisor::{HostIndex, JoinedHost};
use slotsim_types::Digest;

#[derive(Serialize, Deserialize)]
struct JoinRecord {
    chain_id: Digest,
    /// The last is the host itself.
    joined_hosts: Vec<JoinedHost>,
}

fn get_record_path(root: &Path) -> PathBuf {
    root.join("join.json")
}

/// Writes the record of host `host_index` into its directory `root`, unless it is one of the first hosts.
pub fn write_join_record(
    root: &Path,
    cluster: &ClusterSettings,
    chain_id: Digest,
    host_index: HostIndex,
) -> Result<()> {
    let Some(position) = host_index.checked_sub(cluster.host_addresses.len()) else { return Ok(()) };
    let joined_hosts = cluster.list_joined_hosts()[..=position].to_vec();
    super::directory::create_root_directory(root)?;
    write_checked_json(&get_record_path(root), &JoinRecord { chain_id, joined_hosts }, Durability::Synced)
}

/// Adds the hosts that the directories in `parent_directory` have recorded to those of `cluster`.
pub fn read_join_records(parent_directory: &Path, cluster: &ClusterSettings, chain_id: Digest) -> Result<()> {
    if !parent_directory.exists() {
        return Ok(());
    }
    for entry in parent_directory.read_dir().with_context(|| format!("cannot list {}", parent_directory.display()))? {
        // The parent may hold any other files. Without its record, a host learns its index from the others.
        if let Ok(Some(record)) = read_json::<JoinRecord>(&get_record_path(&entry?.path()))
            && record.chain_id == chain_id
            && record.joined_hosts.starts_with(&cluster.list_joined_hosts())
        {
            cluster.learn_hosts(&record.joined_hosts);
        }
    }
    Ok(())
}
