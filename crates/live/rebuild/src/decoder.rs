//! Decodes payloads from the shards in the hosts' files.

use crate::host_files::{HostRequest, ShardSources};
use crate::hosts::{Hosts, ShardShortage, query_all_hosts, query_host};
use crate::spare_files::SpareFiles;
use anyhow::Result;
use slotsim_backend::RealBackend;
use slotsim_types::{Backend, Config, EncodedPayload, Fragment, NodeId, PayloadId};
use std::sync::Arc;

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

    /// Returns the payload, verified against its commitment. If `shards` do not suffice, it searches the spare shards
    /// and every file of every store. The error is a [`ShardShortage`] only if every host has answered.
    pub fn decode_payload(&self, payload: PayloadId, shards: &[Fragment]) -> Result<Arc<dyn EncodedPayload>> {
        if let Some(encoded) = self.backend.rebuild_shards(payload, shards) {
            return Ok(encoded);
        }
        let spare_shards = self.spare_files.read_shards(payload)?;
        if !spare_shards.is_empty()
            && let Some(encoded) =
                self.backend.rebuild_shards(payload, &deduplicate_shards([shards, &spare_shards].concat()))
        {
            return Ok(encoded);
        }
        let request = HostRequest::ReadShards { payloads: vec![(payload, usize::MAX)], sources: ShardSources::All };
        let mut shards = query_all_hosts::<Vec<Vec<Fragment>>>(&*self.hosts, &request)?.concat().concat();
        shards.extend(spare_shards);
        shards.retain(|shard| self.backend.verify_shard(shard));
        let shards = deduplicate_shards(shards);
        let shortage = ShardShortage {
            slot: payload.slot,
            count: shards.iter().map(|shard| self.config.get_stake(NodeId(shard.index))).sum(),
            threshold: self.config.get_holder_threshold(),
        };
        Ok(self.backend.rebuild_shards(payload, &shards).ok_or(shortage)?)
    }
}

fn deduplicate_shards(mut shards: Vec<Fragment>) -> Vec<Fragment> {
    shards.sort_by_key(|shard| shard.index);
    shards.dedup_by_key(|shard| shard.index);
    shards
}
