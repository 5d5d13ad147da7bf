//! Describes the committed chains of the virtual engine's disks as live stores hold them: one chain, and each node's variants.

use slotsim_machine::DiskState;
use slotsim_regeneration::{Holdings, NodeHoldings};
use slotsim_store::{ArchiveExtent, CommittedBlock};
use slotsim_types::{Aggregate, NodeId, Slot};
use slotsim_virtual::planning::{ChainEntries, ChainEntry};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A committed chain, as its differences from the virtual engine's shared entries.
#[derive(Clone, Default)]
pub struct NodeChain {
    length: usize,
    own_entries: BTreeMap<usize, ChainEntry>,
    /// The prevote certificate of the last block.
    tip_certificate: Option<Arc<Aggregate>>,
    extent: ArchiveExtent,
}

impl NodeChain {
    pub fn new(length: usize, own_entries: BTreeMap<usize, ChainEntry>, disk: &DiskState) -> NodeChain {
        let extent = ArchiveExtent {
            tip_slot: disk.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot),
            snapshot_slot: disk.snapshot_custody.get_certified_slot(),
            missing_slots: disk.missing_shards.iter().map(|payload| payload.slot).collect(),
        };
        let tip_certificate = disk.working_set.tip.as_ref().map(|tip| tip.prevote_certificate.clone());
        NodeChain { length, own_entries, tip_certificate, extent }
    }

    fn find_entry(&self, shared: &ChainEntries, height: usize) -> Option<ChainEntry> {
        let get_entry =
            || self.own_entries.get(&height).cloned().unwrap_or_else(|| shared.get_entry(height).into_owned());
        (height < self.length).then(get_entry)
    }

    fn find_block(&self, shared: &ChainEntries, height: usize) -> Option<CommittedBlock> {
        let ChainEntry { block, vote_certificate } = self.find_entry(shared, height)?;
        let child_certificate = self.find_entry(shared, height + 1).map(|child| child.block.parent_certificate.clone());
        let prevote_certificate =
            child_certificate.or(self.tip_certificate.clone()).filter(|_| vote_certificate.is_some());
        Some(CommittedBlock { block, prevote_certificate, vote_certificate })
    }
}

/// Returns the chain that ends in the highest tip, and the holdings of `nodes` relative to it. `nodes` is indexed by node id.
pub fn list_holdings(shared: &ChainEntries, nodes: &[NodeChain]) -> (Vec<CommittedBlock>, Holdings) {
    let mut base = nodes.iter().min_by_key(|node| Reverse(node.extent.tip_slot)).cloned().unwrap_or_default();
    // That node's own signatures and certificates would be variants in all other nodes.
    base.own_entries.retain(|&height, entry| entry.block.get_id() != shared.get_entry(height).block.get_id());
    let chain = Vec::from_iter((0..base.length).filter_map(|height| base.find_block(shared, height)));
    let describe_node = |node: &NodeChain| {
        let own_heights = node.own_entries.keys().chain(base.own_entries.keys()).copied();
        // The last block has the tip's certificate. On a fork, the heights of the two tips need not be in the order of their slots.
        let base_length = chain.partition_point(|entry| entry.block.slot <= node.extent.tip_slot);
        let last_heights = node.length.min(base_length).saturating_sub(1)..node.length.max(base_length);
        let heights = BTreeSet::from_iter(own_heights.flat_map(|it| [it.saturating_sub(1), it]).chain(last_heights));
        let mut variants = BTreeMap::new();
        for height in heights {
            let (own, common) = (node.find_block(shared, height), chain[..base_length].get(height));
            if own.as_ref() != common {
                common.iter().for_each(|common| _ = variants.entry(common.block.slot).or_insert(None));
                variants.extend(own.map(|own| (own.block.slot, Some(own))));
            }
        }
        NodeHoldings { extent: node.extent.clone(), variants }
    };
    let holdings = (0..).map(NodeId).zip(nodes.iter().map(describe_node)).collect();
    (chain, holdings)
}
