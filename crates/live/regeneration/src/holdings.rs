//! A catalog as plain data: one chain, and how each node's store differs from it.

use crate::catalog::{Catalog, CatalogIndex, NodeArchive, Variant, hash_block};
use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_store::{ArchiveExtent, CommittedBlock};
use slotsim_types::{NodeId, Slot};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

/// The old blocks and shards that one node holds in the model.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct NodeHoldings {
    pub extent: ArchiveExtent,
    /// The slots up to its tip at which its entry differs from that of the common chain. `None` is an empty slot.
    pub variants: BTreeMap<Slot, Option<CommittedBlock>>,
}

pub type Holdings = BTreeMap<NodeId, NodeHoldings>;

/// Replaces the contents of `catalog`. The slots of `chain` increase.
pub fn import_holdings(catalog: &mut Catalog, chain: &[CommittedBlock], holdings: &Holdings) -> Result<()> {
    catalog.index = CatalogIndex::default();
    let mut blocks = chain.iter().peekable();
    let max_tip_slot = holdings.values().map(|it| it.extent.tip_slot).max().unwrap_or_default();
    for slot in (1..=max_tip_slot.0).map(Slot) {
        let fingerprint = blocks.peek().map_or(0, |next| next.get_fingerprint(slot));
        catalog.insert_variant(slot, fingerprint, blocks.next_if(|next| next.block.slot == slot));
    }
    for (&node, NodeHoldings { extent, variants }) in holdings {
        let mut archive = NodeArchive { base_slot: extent.tip_slot, ..NodeArchive::default() };
        for (&slot, committed) in variants.range(..=extent.tip_slot) {
            let next = variants.range(slot..).find_map(|(_, committed)| committed.as_ref());
            let fingerprint = next.map_or(0, |next| next.get_fingerprint(slot));
            archive.extend_chain(slot - 1, 0);
            archive.extend_chain(slot, catalog.insert_variant(slot, fingerprint, committed.as_ref()));
        }
        archive.extend_chain(extent.tip_slot, 0);
        archive.set_extent(extent.clone());
        catalog.index.nodes.insert(node, archive);
        let has_tip = catalog.index.iter_entries(node, extent.tip_slot).next().is_some();
        ensure!(
            has_tip || extent.tip_slot == Slot::GENESIS,
            "the chain of node {node} lacks its tip {}",
            extent.tip_slot
        );
    }
    Ok(())
}

/// Returns the holdings of the nodes of `catalog` relative to `chain`, whose slots increase.
pub fn export_holdings(catalog: &mut Catalog, chain: &[CommittedBlock]) -> io::Result<Holdings> {
    let (mut blocks, mut differences) = (chain.iter().peekable(), BTreeMap::<usize, BTreeMap<Slot, _>>::new());
    for (slot, variants) in (0..).map(Slot).zip(catalog.index.variants.iter()) {
        let hash = blocks.next_if(|next| next.block.slot == slot).map(|committed| hash_block(committed).0);
        for (index, variant) in variants.iter().enumerate().filter(|(_, variant)| variant.get_hash() != hash) {
            let committed = variant.entry.map(|entry| catalog.file.read_entry(entry.location)).transpose()?;
            let committed = committed.map(|bytes| borsh::from_slice::<CommittedBlock>(&bytes)).transpose()?;
            differences.entry(index).or_default().insert(slot, committed);
        }
    }
    let export_node = |(&node, archive): (&NodeId, &NodeArchive)| {
        let runs = archive.iter_variant_runs().filter_map(|(slots, index)| Some(differences.get(&index)?.range(slots)));
        let variants = runs.flatten().map(|(&slot, committed)| (slot, committed.clone())).collect();
        (node, NodeHoldings { extent: archive.get_extent(), variants })
    };
    Ok(catalog.index.nodes.iter().map(export_node).collect())
}

/// Returns the blocks above `after_slot` on the chain of the lowest node with the highest tip. Each has the certificates that
/// most nodes have, and at a tie those of the lowest of them.
pub fn export_chain(catalog: &mut Catalog, after_slot: Slot) -> io::Result<Vec<CommittedBlock>> {
    let CatalogIndex { variants, nodes, .. } = &catalog.index;
    let Some((&leader, _)) = nodes.iter().min_by_key(|(_, archive)| Reverse(archive.tip_slot)) else {
        return Ok(Vec::new());
    };
    let select_entry = |slot: Slot| {
        let get_variant = |index| -> Variant { variants[slot.0 as usize][index] };
        let fingerprint = get_variant(nodes[&leader].get_variant_index(slot)).fingerprint;
        let mut ranks = BTreeMap::<usize, (usize, Reverse<NodeId>)>::new();
        for (&node, archive) in nodes.iter().filter(|(_, archive)| archive.tip_slot >= slot) {
            ranks.entry(archive.get_variant_index(slot)).or_insert((0, Reverse(node))).0 += 1;
        }
        ranks.retain(|&index, _| get_variant(index).fingerprint == fingerprint);
        get_variant(ranks.into_iter().max_by_key(|&(_, rank)| rank)?.0).entry
    };
    let slots = catalog.index.iter_entries(leader, after_slot + 1).map(|(slot, _)| slot);
    Vec::from_iter(slots.filter_map(select_entry)).into_iter().map(|entry| catalog.read_block(entry)).collect()
}
