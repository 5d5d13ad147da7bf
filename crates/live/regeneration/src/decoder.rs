//! Decodes payloads from the shards in the hosts' files.

use crate::host_files::{HostRequest, ShardSources};
use crate::hosts::{Hosts, ShardShortage, query_all_hosts, query_host, query_source_hosts};
use crate::spare_files::SpareFiles;
use anyhow::Result;
use slotsim_backend::RealBackend;
use slotsim_types::{Backend, Config, EncodedPayload, Fragment, NodeId, PayloadId};
use std::sync::Arc;

/// The shards of one payload, verified against its commitment.
pub enum PayloadShards {
    Decoded(Arc<dyn EncodedPayload>),
    /// Those that remain of a payload that cannot be decoded.
    Copied(Vec<Fragment>, ShardShortage),
}

impl PayloadShards {
    pub fn get_shard(&self, node: NodeId) -> Result<Fragment, ShardShortage> {
        match self {
            PayloadShards::Decoded(encoded) => Ok(encoded.get_shard(node)),
            PayloadShards::Copied(shards, shortage) => {
                shards.iter().find(|shard| shard.index == node.0).cloned().ok_or(*shortage)
            }
        }
    }
}

#[derive(Clone)]
pub struct Decoder {
    pub config: Arc<Config>,
    pub backend: Arc<RealBackend>,
    pub hosts: Arc<dyn Hosts>,
    pub spare_files: Arc<SpareFiles>,
}

impl Decoder {
    /// Returns up to W archived shards of each of `payloads`. It skips the hosts that do not answer.
    pub fn gather_shards(&self, payloads: &[PayloadId]) -> Vec<Vec<Fragment>> {
        let (mut lists, threshold) = (vec![Vec::new(); payloads.len()], self.config.get_sufficient_holder_count());
        for host in self.hosts.list_hosts() {
            let counts = lists.iter().map(|shards| threshold.saturating_sub(shards.len()));
            if counts.clone().all(|count| count == 0) {
                break;
            }
            let payloads = payloads.iter().copied().zip(counts).collect();
            let request = HostRequest::ReadShards { payloads, sources: ShardSources::Archive };
            let response: Vec<Vec<Fragment>> = query_host(&*self.hosts, host, &request).unwrap_or_default();
            lists.iter_mut().zip(response).for_each(|(shards, new_shards)| shards.extend(new_shards));
        }
        lists
    }

    /// If `shards` do not suffice, it searches the spare shards and every file of every store. That fails unless every host
    /// answers.
    pub fn decode_payload(&self, payload: PayloadId, shards: &[Fragment]) -> Result<PayloadShards> {
        if let Some(encoded) = self.backend.rebuild_shards(payload, shards) {
            return Ok(PayloadShards::Decoded(encoded));
        }
        let spare_shards = self.spare_files.read_shards(payload)?;
        if !spare_shards.is_empty()
            && let Some(encoded) =
                self.backend.rebuild_shards(payload, &deduplicate_shards([shards, &spare_shards].concat()))
        {
            return Ok(PayloadShards::Decoded(encoded));
        }
        let request = HostRequest::ReadShards { payloads: vec![(payload, usize::MAX)], sources: ShardSources::All };
        let mut shards = query_source_hosts::<Vec<Vec<Fragment>>>(&*self.hosts, &request)?.concat().concat();
        shards.extend(query_all_hosts::<Vec<Fragment>>(&*self.hosts, &HostRequest::ReadSpareShards(payload))?.concat());
        shards.retain(|shard| self.backend.verify_shard(shard));
        let shards = deduplicate_shards(shards);
        let shortage = ShardShortage {
            slot: payload.slot,
            count: shards.iter().map(|shard| self.config.get_stake(NodeId(shard.index))).sum(),
            threshold: self.config.get_holder_threshold(),
        };
        let encoded = self.backend.rebuild_shards(payload, &shards);
        Ok(encoded.map_or(PayloadShards::Copied(shards, shortage), PayloadShards::Decoded))
    }
}

fn deduplicate_shards(mut shards: Vec<Fragment>) -> Vec<Fragment> {
    shards.sort_by_key(|shard| shard.index);
    shards.dedup_by_key(|shard| shard.index);
    shards
}
