//! Binary Merkle trees over keyed BLAKE3.
//!
//! The key separates leaves from inner nodes and binds each leaf to its tree, index and length. A prefix would do the
//! same, but would misalign the input, and BLAKE3 is fast only on whole powers of two of 1 KiB blocks.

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

pub fn hash_leaf(kind: TreeKind, index: usize, contents: &[u8]) -> Hash {
    let mut key = [0; 32];
    key[0] = kind as u8;
    key[4..8].copy_from_slice(&(index as u32).to_le_bytes());
    key[8..12].copy_from_slice(&(contents.len() as u32).to_le_bytes());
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

/// A complete tree: the root is node 1, and the children of node `i` are nodes `2i` and `2i + 1`.
#[derive(Saveable)]
pub struct MerkleTree(Vec<Hash>);

impl MerkleTree {
    /// Pads `leaves` with zero hashes to a power of two.
    pub fn new(leaves: &[Hash]) -> MerkleTree {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![[0; 32]; 2 * width];
        nodes[width..][..leaves.len()].copy_from_slice(leaves);
        for index in (1..width).rev() {
            nodes[index] = hash_children([nodes[2 * index], nodes[2 * index + 1]]);
        }
        MerkleTree(nodes)
    }

    pub fn from_contents<'a>(kind: TreeKind, contents: impl Iterator<Item = &'a [u8]>) -> MerkleTree {
        MerkleTree::new(&contents.enumerate().map(|(index, leaf)| hash_leaf(kind, index, leaf)).collect::<Vec<_>>())
    }

    pub fn get_root(&self) -> &Hash {
        &self.0[1]
    }

    /// Iterates over the siblings on the path of leaf `index`, from the leaves up.
    pub fn iter_path(&self, index: usize) -> impl Iterator<Item = &Hash> {
        let width = self.0.len() / 2;
        (0..get_depth(width)).map(move |level| &self.0[((width + index) >> level) ^ 1])
    }
}
