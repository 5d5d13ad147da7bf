//! Tells the supervisor whether the protocol can repair the stores that a restart from the disks discards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use rayon::prelude::*;
use slotsim_agent::messages::Request;
use slotsim_agent::store_survey::{SurveyRequest, answer_survey};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::Layout;
use slotsim_store::CHAIN_FILE_SLOTS;
use slotsim_supervisor::HostIndex;
use slotsim_types::{Bitmap, Config, NodeId, Slot};

pub struct ShardAudit<'a> {
    config: &'a Arc<Config>,
    layout: &'a Layout,
    /// `None` on one machine.
    cluster: Option<&'a ClusterSettings>,
    /// The validators whose stores remain, by host.
    holders: BTreeMap<HostIndex, Bitmap>,
}

impl<'a> ShardAudit<'a> {
    pub fn new(
        (config, layout): (&'a Arc<Config>, &'a Layout),
        cluster: Option<&'a ClusterSettings>,
        validators: &BTreeSet<NodeId>,
        node_hosts: &[HostIndex],
    ) -> ShardAudit<'a> {
        let mut holders = BTreeMap::<_, Bitmap>::new();
        validators.iter().for_each(|&node| _ = holders.entry(node_hosts[node.as_usize()]).or_default().insert(node));
        ShardAudit { config, layout, cluster, holders }
    }

    /// Fails unless validators with empty disks can repair every unexpired payload from the holders.
    pub fn check_repair(&self) -> Result<()> {
        let (mut slots, threshold) = (self.list_unexpired_slots()?, self.config.get_owned_shard_threshold());
        let mut holders = self.list_holders(&slots, false)?.into_iter();
        slots.retain(|_| holders.next().is_some_and(|holders| self.config.sum_owned_shards(&holders) < threshold));
        if slots.is_empty() {
            return Ok(());
        }
        // A node that lags still holds shards that the others have deleted.
        let custody_start = self.query_hosts::<Slot>(&SurveyRequest::FindCustodyStart)?.into_iter().max();
        slots.retain(|&slot| Some(slot) >= custody_start);
        for (slot, holders) in slots.iter().zip(self.list_holders(&slots, true)?) {
            let count = self.config.sum_owned_shards(&holders);
            ensure!(
                count >= threshold,
                "{count} shards of the payload of slot {slot} would remain, and {threshold} are required"
            );
        }
        Ok(())
    }

    /// Returns the proven slots of the longest chain that the holders have together, except those past the retention.
    fn list_unexpired_slots(&self) -> Result<Vec<Slot>> {
        let mut blocks = vec![(Slot::GENESIS, false)];
        while let request = (SurveyRequest::ListBlocks { after_slot: blocks[blocks.len() - 1].0 })
            && let extensions = self.query_hosts::<Vec<(Slot, bool)>>(&request)?
            && let Some(extension) = extensions.into_iter().filter(|it| !it.is_empty()).max_by_key(Vec::len)
        {
            blocks.extend(extension);
        }
        let saved_slot = blocks[blocks.len().saturating_sub(2)].0;
        let proven_slots = blocks.windows(2).filter(|pair| pair[1].1).map(|pair| pair[0].0);
        let slot_count = self.config.custody_retention_slots;
        Ok(proven_slots.filter(|&slot| slot_count.is_none_or(|count| slot + count > saved_slot + 1)).collect())
    }

    /// A request covers the slots of one file, so that a host answers it well within its timeout.
    fn list_holders(&self, slots: &[Slot], includes_logs: bool) -> Result<Vec<Bitmap>> {
        let list_batch = |slots: &[Slot]| {
            let mut totals = vec![Bitmap::default(); slots.len()];
            let request = SurveyRequest::ListHolders { slots: slots.to_vec(), includes_logs };
            for holders in self.query_hosts::<Vec<Bitmap>>(&request)? {
                totals.iter_mut().zip(&holders).for_each(|(total, holders)| total.union_with(holders));
            }
            Ok(totals)
        };
        let batches = slots.par_chunk_by(|slot, next| slot.0 / CHAIN_FILE_SLOTS == next.0 / CHAIN_FILE_SLOTS);
        Ok(batches.map(list_batch).collect::<Result<Vec<_>>>()?.concat())
    }

    fn query_hosts<T: BorshDeserialize + Send>(&self, request: &SurveyRequest) -> Result<Vec<T>> {
        let query_host = |(&host_index, nodes): (&HostIndex, &Bitmap)| {
            let response = match self.cluster {
                Some(cluster) => (cluster.create_client(host_index))
                    .send_request(&Request::Survey { nodes: nodes.clone(), request: request.clone() }),
                None => answer_survey(self.layout, self.config, nodes, request),
            };
            Ok(borsh::from_slice(&response.with_context(|| format!("the disks of host {host_index} cannot be read"))?)?)
        };
        self.holders.par_iter().map(query_host).collect()
    }
}

#[cfg(test)]
#[path = "../../store/tests/common/mod.rs"]
mod test_chains;

#[cfg(test)]
mod tests {
    use slotsim_store::Store;
    use slotsim_types::Write;

    use super::test_chains::{create_commit, create_proven_chain, create_shard};
    use super::*;

    /// Gives each validator the blocks and the shards up to its entry of `tip_slots`.
    fn write_stores(tip_slots: &[usize], payload_bytes: u32) -> (tempfile::TempDir, Arc<Config>, Layout) {
        let (root, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(7, 1)));
        let (layout, chain) = (Layout::new(root.path()).unwrap(), create_proven_chain(&config, 50, payload_bytes));
        for (node, &tip_slot) in config.iter_validators().zip(tip_slots) {
            let directory = layout.get_node_arguments(&config, node).data_directory;
            let (mut store, _) = Store::open(&directory, config.clone(), node).unwrap();
            for block in &chain[..tip_slot] {
                store.append(Write::Shard(create_shard(&config, block.get_payload_id()))).unwrap();
                store.append(create_commit(&config, std::slice::from_ref(block))).unwrap();
            }
            store.get_flusher().flush().unwrap();
        }
        (root, config, layout)
    }

    #[test]
    fn count_names_the_first_payload_that_the_remaining_disks_cannot_rebuild() {
        // Validator 2 has its shard of slot 18 only in its log.
        let (_root, config, layout) = write_stores(&[50, 50, 18, 3, 50, 50], 3000);
        let check_validators = |count| {
            let (validators, node_hosts) = ((0..count).map(NodeId).collect(), [0, 0, 1, 1, 2, 2, 2]);
            let audit = ShardAudit::new((&config, &layout), None, &validators, &node_hosts);
            audit.check_repair().map_err(|error| error.to_string())
        };
        assert_eq!(check_validators(6), Ok(()));
        assert_eq!(
            check_validators(4),
            Err("2 shards of the payload of slot 19 would remain, and 3 are required".into())
        );
    }

    #[test]
    fn count_reads_the_index_and_no_shard() {
        let read_byte_count = || -> u64 {
            let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            text.split_whitespace().nth(1).unwrap().parse().unwrap()
        };
        let (_root, config, layout) = write_stores(&[50], 100_000);
        let request = SurveyRequest::ListHolders { slots: (1..=50).map(Slot).collect(), includes_logs: false };
        let initial_count = read_byte_count();
        let response = answer_survey(&layout, &config, &Bitmap::from_iter([NodeId(0)]), &request).unwrap();
        let byte_count = read_byte_count() - initial_count;
        assert!(byte_count < 50_000, "the count has read {byte_count} bytes, and the index has 49,152");
        let counts = Vec::from_iter(borsh::from_slice::<Vec<Bitmap>>(&response).unwrap().iter().map(Bitmap::len));
        assert_eq!(counts, [[1; 49].as_slice(), &[0]].concat());
    }
}
