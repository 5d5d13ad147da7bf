//! The canonical state of all nodes between two slots, and its hash.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use slotsim_machine::{EncodedNode, NodeDigest};
use slotsim_regeneration::{Holdings, NodeHoldings};
use slotsim_state::DigestCache;
use slotsim_store::CommittedBlock;
use slotsim_types::{Digest, NodeId, Slot};

/// Everything on which the events of later slots depend, given the run's inputs and the chain that `holdings` refer to.
#[derive(Clone)]
pub struct ClusterState {
    /// The slot that the nodes run next.
    pub slot: Slot,
    /// Indexed by node id.
    pub nodes: Vec<EncodedNode>,
    pub holdings: Holdings,
}

/// The hash of a [`ClusterState`], in parts that locate a difference.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClusterDigest {
    slot: Slot,
    /// Each node with the hash of its committed chain.
    nodes: Vec<(NodeDigest, Digest)>,
}

impl ClusterState {
    /// See [`ClusterDigest::new`].
    pub fn compute_digest(&self, chain: &[CommittedBlock]) -> ClusterDigest {
        let cache = DigestCache::default();
        let nodes = self.nodes.par_iter().map(|node| node.compute_digest(&cache)).collect();
        ClusterDigest::new(self.slot, nodes, chain, &self.holdings)
    }
}

impl ClusterDigest {
    /// `nodes` is indexed by node id, and `holdings` are relative to `chain`. The result depends on the entries that each node has,
    /// and not on which of them are in `chain`.
    pub fn new(slot: Slot, nodes: Vec<NodeDigest>, chain: &[CommittedBlock], holdings: &Holdings) -> ClusterDigest {
        let hashes = ChainHashes::new(chain);
        let hash_chain =
            |index| holdings.get(&NodeId(index as u32)).map_or_else(Digest::default, |it| hashes.hash_holdings(it));
        let nodes = nodes.into_par_iter().enumerate().map(|(index, node)| (node, hash_chain(index))).collect();
        ClusterDigest { slot, nodes }
    }

    pub fn get_slot(&self) -> Slot {
        self.slot
    }

    pub fn get_hash(&self) -> Digest {
        Digest::compute("slotsim/cluster", self)
    }

    /// Names the first node and field in which the two states differ. Returns `None` if they are equal.
    pub fn describe_difference(&self, other: &ClusterDigest) -> Option<String> {
        let [shape, other_shape] = [self, other].map(|it| format!("{} nodes at slot {}", it.nodes.len(), it.slot));
        if shape != other_shape {
            return Some(format!("one state has {shape}, and the other {other_shape}"));
        }
        let mut differences = (0..).zip(self.nodes.iter().zip(&other.nodes)).filter_map(|(node, (left, right))| {
            Some((node, left.0.find_differing_field(&right.0).or((left.1 != right.1).then_some("chain"))?))
        });
        let (node, field): (u32, _) = differences.next()?;
        Some(format!("node {node} differs in `{field}` ({} of {shape} differ)", 1 + differences.count()))
    }
}

/// The hash of a chain is the exclusive or of those of its entries, so a node's takes time only for its variants.
struct ChainHashes<'a> {
    chain: &'a [CommittedBlock],
    /// Item `i` is the hash of the first `i` entries.
    prefix_hashes: Vec<Digest>,
}

impl<'a> ChainHashes<'a> {
    fn new(chain: &'a [CommittedBlock]) -> ChainHashes<'a> {
        let mut prefix_hashes = vec![Digest::default()];
        prefix_hashes.par_extend(chain.par_iter().map(hash_entry));
        for index in 1..prefix_hashes.len() {
            prefix_hashes[index] = combine_hashes(prefix_hashes[index - 1], prefix_hashes[index]);
        }
        ChainHashes { chain, prefix_hashes }
    }

    /// Returns the hash of the entries below `slot`.
    fn get_prefix_hash(&self, slot: Slot) -> Digest {
        self.prefix_hashes[self.chain.partition_point(|entry| entry.block.slot < slot)]
    }

    /// The node's [`NodeDigest`] covers its tip, its snapshot and its missing shards.
    fn hash_holdings(&self, NodeHoldings { extent, variants }: &NodeHoldings) -> Digest {
        let changes = variants.range(..=extent.tip_slot).flat_map(|(&slot, variant)| {
            [self.get_prefix_hash(slot), self.get_prefix_hash(slot + 1)]
                .into_iter()
                .chain(variant.as_ref().map(hash_entry))
        });
        changes.fold(self.get_prefix_hash(extent.tip_slot + 1), combine_hashes)
    }
}

/// A node reads the prevote certificate of a block from its child's header, and that of its tip from its working set.
fn hash_entry(CommittedBlock { block, prevote_certificate: _, vote_certificate }: &CommittedBlock) -> Digest {
    Digest::compute("slotsim/chain-entry", &(block, vote_certificate))
}

fn combine_hashes(left: Digest, right: Digest) -> Digest {
    Digest(std::array::from_fn(|index| left.0[index] ^ right.0[index]))
}
