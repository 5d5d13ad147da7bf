//! Binary Merkle trees over keyed BLAKE3.
//!
//! The key separates leaves from inner nodes and binds each leaf to its tree, index and length. A prefix would do the
//! same, but would misalign the input, and BLAKE3 is fast only on whole powers of two of 1 KiB blocks.

#[cfg(target_arch = "x86_64")]
use super::hash_lanes::hash_inputs;
use bytes::Bytes;
use slotsim_state::Saveable;

pub type Hash = [u8; 32];

/// The first byte of a leaf's key. The key of an inner node is all zero.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TreeKind {
    Chunks = 1,
    Shards = 2,
    State = 3,
}

/// BLAKE3 hashes the 1 KiB blocks of an input in parallel in groups of 4, 8 or 16, and any remainder serially. A leaf
/// whose length is in this range is therefore faster if it is padded with zeros to a power of two.
const PADDED_LEAF_BYTES: std::ops::RangeInclusive<usize> = 2049..=16_384;

fn create_leaf_key(kind: TreeKind, index: usize, length: usize) -> [u8; 32] {
    let mut key = [0; 32];
    key[0] = kind as u8;
    key[4..8].copy_from_slice(&(index as u32).to_le_bytes());
    key[8..12].copy_from_slice(&(length as u32).to_le_bytes());
    key
}

#[cfg(not(target_arch = "x86_64"))]
fn hash_inputs(_inputs: &[u8], _lengths: (usize, usize), _get_key: impl Fn(usize) -> [u8; 32]) -> Vec<Hash> {
    Vec::new()
}

/// Hashes each part of `contents` that has the positive `leaf_length`, as the leaves from `first_index` on.
pub fn hash_leaves(kind: TreeKind, first_index: usize, contents: &[u8], leaf_length: usize) -> Vec<Hash> {
    let padded_length =
        if PADDED_LEAF_BYTES.contains(&leaf_length) { leaf_length.next_power_of_two() } else { leaf_length };
    // One longer leaf fills every lane.
    let short_leaves = if padded_length < *PADDED_LEAF_BYTES.end() { contents } else { &[] };
    let get_key = |index| create_leaf_key(kind, first_index + index, leaf_length);
    let mut hashes = hash_inputs(short_leaves, (leaf_length, padded_length), get_key);
    let remaining_leaves = contents.chunks(leaf_length).enumerate().skip(hashes.len());
    hashes.extend(remaining_leaves.map(|(index, leaf)| hash_leaf(kind, first_index + index, leaf)));
    hashes
}

pub fn hash_leaf(kind: TreeKind, index: usize, contents: &[u8]) -> Hash {
    let key = create_leaf_key(kind, index, contents.len());
    if !PADDED_LEAF_BYTES.contains(&contents.len()) {
        return blake3::keyed_hash(&key, contents).into();
    }
    let mut padded = [0; *PADDED_LEAF_BYTES.end()];
    padded[..contents.len()].copy_from_slice(contents);
    blake3::keyed_hash(&key, &padded[..contents.len().next_power_of_two()]).into()
}

fn hash_children(children: [Hash; 2]) -> Hash {
    blake3::keyed_hash(&[0; 32], children.as_flattened()).into()
}

/// Returns the number of hashes in a path of a tree with `leaf_count` leaves.
pub fn get_depth(leaf_count: usize) -> usize {
    leaf_count.next_power_of_two().ilog2() as usize
}

/// Returns the root that `path`, ordered from the leaves up, gives for `leaf` at `index`.
pub fn compute_root_from_path(leaf: Hash, index: usize, path: &[Hash]) -> Hash {
    path.iter().enumerate().fold(leaf, |node, (level, &sibling)| {
        hash_children(if index >> level & 1 == 0 { [node, sibling] } else { [sibling, node] })
    })
}

/// A complete tree: the root is node 1, and the children of node `i` are nodes `2i` and `2i + 1`. Saved states share its bytes.
#[derive(Saveable)]
pub struct MerkleTree(Bytes);

impl MerkleTree {
    /// Pads `leaves` with zero hashes to a power of two.
    pub fn new(leaves: &[Hash]) -> MerkleTree {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![[0; 32]; 2 * width];
        nodes[width..][..leaves.len()].copy_from_slice(leaves);
        for start in (0..width.ilog2()).rev().map(|level| 1 << level) {
            let parents = hash_inputs(nodes[2 * start..4 * start].as_flattened(), (64, 64), |_| [0; 32]);
            nodes[start..][..parents.len()].copy_from_slice(&parents);
            for index in start + parents.len()..2 * start {
                nodes[index] = hash_children([nodes[2 * index], nodes[2 * index + 1]]);
            }
        }
        MerkleTree(nodes.into_flattened().into())
    }

    fn get_nodes(&self) -> &[Hash] {
        self.0.as_chunks().0
    }

    pub fn from_contents<'a>(kind: TreeKind, contents: impl Iterator<Item = &'a [u8]>) -> MerkleTree {
        MerkleTree::new(&contents.enumerate().map(|(index, leaf)| hash_leaf(kind, index, leaf)).collect::<Vec<_>>())
    }

    pub fn get_root(&self) -> &Hash {
        &self.get_nodes()[1]
    }

    /// Iterates over the siblings on the path of leaf `index`, from the leaves up.
    pub fn iter_path(&self, index: usize) -> impl Iterator<Item = &Hash> {
        let (nodes, width) = (self.get_nodes(), self.get_nodes().len() / 2);
        (0..get_depth(width)).map(move |level| &nodes[((width + index) >> level) ^ 1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_leaves_and_of_inner_nodes_have_the_hashes_of_single_ones() {
        const LEAF_COUNT: usize = 37;
        let mut bytes = vec![0; LEAF_COUNT * 20_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for length in [1, 2, 63, 64, 65, 1023, 1024, 1025, 1500, 2048, 2049, 3008, 4096, 5000, 8192, 8193, 20_000] {
            let contents = &bytes[..LEAF_COUNT * length];
            let leaves = hash_leaves(TreeKind::Shards, 5, contents, length);
            let tree = MerkleTree::new(&leaves);
            for (index, leaf) in contents.chunks(length).enumerate() {
                assert_eq!(
                    leaves[index],
                    hash_leaf(TreeKind::Shards, 5 + index, leaf),
                    "leaf {index} of {length} bytes"
                );
                let path = Vec::from_iter(tree.iter_path(index).copied());
                assert_eq!(compute_root_from_path(leaves[index], index, &path), *tree.get_root());
            }
        }
    }
}
