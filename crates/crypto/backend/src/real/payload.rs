//! The payload commitment, and chunks and shards that verify alone against it (P1).
//!
//! The `data` of a fragment is its Merkle path, the root of the other tree, and then its contents. That of a range of
//! shards has the path from the root of the range's subtree, and the contents of all its shards.
//!
//! A snapshot with receipts is *extended*: it has the id and the fragment counts of [`SNAPSHOT_BYTES`], with longer contents.
//! The leaves commit to their own lengths.

use super::{
    erasure::ErasureCode,
    merkle::{self, Hash, MerkleTree, TreeKind},
};
use bytes::Bytes;
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{
    Blob, Config, Digest, EncodedPayload, Fragment, MAX_SNAPSHOT_EXTENSION_FACTOR, NodeId, Payload, PayloadId,
    SNAPSHOT_BYTES, Slot,
};
use std::sync::{Arc, OnceLock};

fn compute_commitment(slot: Slot, length: u32, chunk_root: &Hash, shard_root: &Hash) -> Digest {
    Digest::compute("slotsim/payload", &(slot, length, chunk_root, shard_root))
}

/// Returns the length of the K coded shards that hold a payload of `length` bytes.
fn get_padded_length(config: &Config, length: u32) -> u32 {
    config.get_data_shard_count() as u32 * config.get_coded_shard_length(length)
}

/// Returns the part of `shards`, the encoding of a payload of `length` bytes, that the validator with `index` holds.
fn select_shard<'a>(config: &Config, length: u32, shards: &'a [u8], index: u32) -> &'a [u8] {
    let (span, shard_length) = (config.get_custody_span(NodeId(index)), config.get_coded_shard_length(length) as usize);
    &shards[span.start * shard_length..span.end * shard_length]
}

fn create_shard_tree(config: &Config, length: u32, shards: &[u8]) -> MerkleTree {
    if config.stakes.is_none() {
        return MerkleTree::new(&merkle::hash_leaves(
            TreeKind::Shards,
            0,
            shards,
            config.get_shard_length(length) as usize,
        ));
    }
    let contents = (0..config.validator_count).map(|index| select_shard(config, length, shards, index));
    MerkleTree::from_contents(TreeKind::Shards, contents)
}

pub struct FragmentParts<'a> {
    path: &'a [Hash],
    other_root: &'a Hash,
    pub contents: &'a [u8],
}

/// Splits the data of a chunk or shard. Returns `None` if its index or any length is not valid for its payload.
pub fn split_fragment<'a>(config: &Config, kind: TreeKind, fragment: &'a Fragment) -> Option<FragmentParts<'a>> {
    let length = fragment.payload.length;
    let (leaf_count, content_length) = match kind {
        TreeKind::Chunks => (config.get_chunk_count(length), config.get_chunk_length(length, fragment.index)),
        _ => (config.validator_count, fragment.get_shard_length(config)),
    };
    let hash_count = merkle::get_depth(leaf_count as usize) + 1;
    let (hashes, contents) = fragment.data.0.split_at_checked(hash_count * size_of::<Hash>())?;
    let (other_root, path) = hashes.as_chunks().0.split_last()?;
    let get_max_extended_length = || {
        let shard_length = MAX_SNAPSHOT_EXTENSION_FACTOR * content_length as usize;
        let padded_length = MAX_SNAPSHOT_EXTENSION_FACTOR * get_padded_length(config, length) as usize;
        let chunk_length = padded_length.div_ceil(leaf_count as usize);
        if kind == TreeKind::Chunks { chunk_length } else { shard_length }
    };
    let is_valid_length = contents.len() == content_length as usize
        || (length == SNAPSHOT_BYTES && contents.len() <= get_max_extended_length());
    (length <= config.get_max_coded_bytes() && fragment.index < leaf_count && is_valid_length)
        .then_some(FragmentParts { path, other_root, contents })
}

pub fn verify_fragment(config: &Config, kind: TreeKind, fragment: &Fragment) -> bool {
    split_fragment(config, kind, fragment).is_some_and(|parts| {
        let (id, index) = (&fragment.payload, fragment.index as usize);
        let root = merkle::compute_root_from_path(merkle::hash_leaf(kind, index, parts.contents), index, parts.path);
        let (chunk_root, shard_root) =
            if kind == TreeKind::Chunks { (&root, parts.other_root) } else { (parts.other_root, &root) };
        compute_commitment(id.slot, id.length, chunk_root, shard_root) == id.commitment
    })
}

/// Returns the shards of `range`, after computing the lower part of their paths. Returns `None` if its index or any
/// length is not valid for its payload.
pub fn split_shard_range(config: &Config, range: &Fragment) -> Option<Vec<Fragment>> {
    let payload = Some(range.payload).filter(|payload| payload.length <= config.get_max_coded_bytes())?;
    let (indices, width) = (config.find_shard_range(range.index)?, config.get_shard_range_length() as usize);
    let get_length = |index| config.get_validator_shard_length(payload.length, NodeId(index)) as usize;
    let hash_count = merkle::get_depth(config.validator_count as usize) - merkle::get_depth(width) + 1;
    let (shared_hashes, contents) = range.data.0.split_at_checked(hash_count * size_of::<Hash>())?;
    if contents.len() != indices.clone().map(get_length).sum() {
        return None;
    }
    let mut remainder = contents;
    let shards: Vec<_> =
        indices.map(|index| Some((index, remainder.split_off(..get_length(index))?))).collect::<Option<_>>()?;
    let mut leaves = match config.stakes {
        None => merkle::hash_leaves(TreeKind::Shards, range.index as usize, contents, get_length(range.index)),
        Some(_) => {
            shards.iter().map(|&(index, shard)| merkle::hash_leaf(TreeKind::Shards, index as usize, shard)).collect()
        }
    };
    leaves.resize(width, Hash::default());
    let subtree = MerkleTree::new(&leaves);
    let create_shard = |(index, contents): (u32, &[u8])| {
        let lower_path = subtree.iter_path((index - range.index) as usize).map(|hash| &hash[..]);
        let parts: Vec<_> = lower_path.chain([shared_hashes, contents]).collect();
        Fragment { payload, index, data: Blob(parts.concat().into()) }
    };
    Some(shards.into_iter().map(create_shard).collect())
}

/// Iterates over the payload bytes in the chunks of `payload`, up to the first malformed chunk.
pub fn iter_chunk_contents<'a>(config: &'a Config, payload: &'a Payload) -> impl Iterator<Item = &'a [u8]> {
    payload.chunks.iter().map_while(|chunk| Some(split_fragment(config, TreeKind::Chunks, chunk)?.contents))
}

/// A payload and both of its trees. At least one of `shard_prefix` and `chunks` is set.
///
/// Most built payloads belong to a losing bid and never need chunks. A validator needs the chunks and only one shard.
pub struct RealPayload {
    config: Arc<Config>,
    code: Arc<ErasureCode>,
    id: PayloadId,
    /// It exceeds `id.length` in an extended snapshot.
    content_length: u32,
    codeword_commitment: Digest,
    chunk_tree: MerkleTree,
    shard_tree: MerkleTree,
    /// The contents of the shards of all N validators.
    shards: OnceLock<Bytes>,
    /// What `shards` follows from: the payload's bytes, or all of `shards` if the payload is miscoded.
    shard_prefix: Option<Bytes>,
    chunks: OnceLock<Vec<Fragment>>,
    /// The first shard that was requested while `shards` was not set.
    first_shard: OnceLock<Fragment>,
}

/// Saves the chunks, so that the encoding does not depend on which parts have been computed.
impl Saveable for RealPayload {
    fn save_state(&self, saver: &mut Saver) {
        let RealPayload {
            config: _,
            code,
            id,
            content_length,
            codeword_commitment,
            chunk_tree,
            shard_tree,
            shards: _,
            shard_prefix,
            chunks: _,
            first_shard: _,
        } = self;
        saver.save_value(&(code.clone(), *id, *content_length, *codeword_commitment));
        saver.save_value(chunk_tree);
        saver.save_value(shard_tree);
        saver.save_value(&shard_prefix.clone().filter(|_| id.commitment != *codeword_commitment));
        saver.save_value(&self.get_payload().chunks);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<RealPayload> {
        let (code, id, content_length, codeword_commitment) = loader.load_value()?;
        let (chunk_tree, shard_tree, shard_prefix, chunks): (_, _, _, Vec<Fragment>) = loader.load_value()?;
        Ok(RealPayload {
            config: loader.get_environment_value()?,
            code,
            id,
            content_length,
            codeword_commitment,
            chunk_tree,
            shard_tree,
            shards: OnceLock::new(),
            shard_prefix,
            chunks: chunks.into(),
            first_shard: OnceLock::new(),
        })
    }
}

impl RealPayload {
    pub fn encode(config: Arc<Config>, code: Arc<ErasureCode>, slot: Slot, bytes: Vec<u8>) -> RealPayload {
        RealPayload::encode_as(config, code, (slot, bytes.len() as u32), bytes.into())
    }

    /// Pads a snapshot with receipts to whole shards, whose length then tells a rebuild that it is extended.
    pub fn encode_snapshot(config: Arc<Config>, code: Arc<ErasureCode>, slot: Slot, mut bytes: Bytes) -> RealPayload {
        if bytes.len() > SNAPSHOT_BYTES as usize {
            let pad_length = |length| get_padded_length(&config, length);
            let length = pad_length((bytes.len() as u32).max(pad_length(SNAPSHOT_BYTES) + 1)) as usize;
            bytes = [&bytes[..], &vec![0; length - bytes.len()]].concat().into();
        }
        RealPayload::encode_as(config, code, (slot, SNAPSHOT_BYTES), bytes)
    }

    /// Encodes `bytes` under an id with `slot` and `length`.
    pub fn encode_as(
        config: Arc<Config>,
        code: Arc<ErasureCode>,
        (slot, length): (Slot, u32),
        bytes: Bytes,
    ) -> RealPayload {
        let content_length = bytes.len() as u32;
        let chunk_tree = MerkleTree::from_contents(TreeKind::Chunks, split_into_chunks(&config, length, &bytes));
        let shards = Bytes::from(code.encode(content_length, [&bytes[..]]));
        let shard_prefix = Some(if config.get_custody_count() == 1 { shards.slice(..bytes.len()) } else { bytes });
        let shard_tree = create_shard_tree(&config, content_length, &shards);
        let commitment = compute_commitment(slot, length, chunk_tree.get_root(), shard_tree.get_root());
        let id = PayloadId { slot, commitment, length };
        let (chunks, first_shard) = Default::default();
        let (codeword_commitment, shards) = (commitment, shards.into());
        RealPayload {
            config,
            code,
            id,
            content_length,
            codeword_commitment,
            chunk_tree,
            shard_tree,
            shards,
            shard_prefix,
            chunks,
            first_shard,
        }
    }

    /// Like [`Self::encode`], but inverts the upper half of the shards' bytes before it commits to them. It inverts at least
    /// the shards of the last validator, which can own more shards than it holds.
    pub fn miscode(config: Arc<Config>, code: Arc<ErasureCode>, slot: Slot, bytes: Vec<u8>) -> RealPayload {
        let mut payload = RealPayload::encode(config, code, slot, bytes.clone());
        let RealPayload { config, id, chunk_tree, shard_tree, shards, .. } = &mut payload;
        let mut shards = shards.get().expect("`encode` sets `shards`").to_vec();
        let last_span = config.get_custody_span(NodeId(config.validator_count - 1));
        let intact_length = (shards.len() / 2).min(last_span.start * config.get_coded_shard_length(id.length) as usize);
        shards[intact_length..].iter_mut().for_each(|byte| *byte = !*byte);
        *shard_tree = create_shard_tree(config, id.length, &shards);
        id.commitment = compute_commitment(slot, id.length, chunk_tree.get_root(), shard_tree.get_root());
        let (shards, chunks) = (Bytes::from(shards), payload.create_chunks(&bytes).into());
        RealPayload { shard_prefix: Some(shards.clone()), shards: shards.into(), chunks, ..payload }
    }

    /// Replaces the shards by the chunks, which take a third of the memory.
    pub fn discard_shards(mut self) -> RealPayload {
        self.get_payload();
        (self.shards, self.shard_prefix) = Default::default();
        self
    }

    /// `contents` are the leaves of a subtree of `depth` levels, from leaf `index` on.
    fn create_fragment(&self, kind: TreeKind, index: usize, depth: usize, contents: &[u8]) -> Fragment {
        let (tree, other_tree) = match kind {
            TreeKind::Chunks => (&self.chunk_tree, &self.shard_tree),
            _ => (&self.shard_tree, &self.chunk_tree),
        };
        let hashes = tree.iter_path(index).skip(depth).chain([other_tree.get_root()]);
        let parts: Vec<&[u8]> = hashes.map(|hash| &hash[..]).chain([contents]).collect();
        Fragment { payload: self.id, index: index as u32, data: Blob(parts.concat().into()) }
    }

    fn create_chunks(&self, bytes: &[u8]) -> Vec<Fragment> {
        let contents = split_into_chunks(&self.config, self.id.length, bytes).enumerate();
        contents.map(|(index, contents)| self.create_fragment(TreeKind::Chunks, index, 0, contents)).collect()
    }

    fn derive_shards(&self) -> Bytes {
        match &self.shard_prefix {
            Some(shards) if self.id.commitment != self.codeword_commitment => shards.clone(),
            _ => self.code.encode(self.content_length, iter_chunk_contents(&self.config, &self.get_payload())).into(),
        }
    }
}

/// Splits `bytes` into the gossip chunks of a payload of `length`. An empty payload has one empty chunk.
fn split_into_chunks<'a>(config: &Config, length: u32, bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let chunk_count = config.get_chunk_count(length) as usize;
    let chunk_bytes = bytes.len().div_ceil(chunk_count).max(config.gossip.chunk_bytes as usize);
    bytes.chunks(chunk_bytes).chain(std::iter::repeat(&[][..])).take(chunk_count)
}

impl EncodedPayload for RealPayload {
    fn get_id(&self) -> PayloadId {
        self.id
    }

    fn get_payload(&self) -> Payload {
        let chunks = self.chunks.get_or_init(|| {
            let shards = self.shard_prefix.as_ref().expect("`discard_shards` sets `chunks` first");
            self.create_chunks(&shards[..self.content_length as usize])
        });
        Payload { id: self.id, chunks: chunks.clone() }
    }

    fn get_codeword_commitment(&self) -> Digest {
        self.codeword_commitment
    }

    fn get_shard(&self, validator: NodeId) -> Fragment {
        let create_shard = |shards: &[u8]| {
            let contents = select_shard(&self.config, self.content_length, shards, validator.0);
            self.create_fragment(TreeKind::Shards, validator.as_usize(), 0, contents)
        };
        if self.shards.get().is_none() {
            let first_shard = self.first_shard.get_or_init(|| create_shard(&self.derive_shards()));
            if first_shard.index == validator.0 {
                return first_shard.clone();
            }
        }
        create_shard(self.shards.get_or_init(|| self.derive_shards()))
    }

    fn get_shard_range(&self, validator: NodeId) -> Fragment {
        let indices = self.config.get_shard_range(validator);

        let depth = merkle::get_depth(self.config.get_shard_range_length() as usize);
        let shards = self.shards.get_or_init(|| self.derive_shards());
        let contents =
            Vec::from_iter(indices.clone().map(|index| select_shard(&self.config, self.id.length, shards, index)));
        self.create_fragment(TreeKind::Shards, indices.start as usize, depth, &contents.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealBackend;
    use slotsim_state::{Environment, SavedState};
    use slotsim_types::Backend;

    #[test]
    fn discarded_shards_are_restored_only_for_a_second_validator() {
        let config = Arc::new(Config::new_uniform(7, 1));
        let code = Arc::new(ErasureCode::new(config.clone()).unwrap());
        for length in [0, 500, 200_000] {
            let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let encode = || RealPayload::encode(config.clone(), code.clone(), Slot(1), bytes.clone());
            let (expected, payload) = (encode(), encode().discard_shards());
            for (validator, has_shards) in [(5, false), (5, false), (0, true), (6, true), (5, true)] {
                assert_eq!(payload.get_shard(NodeId(validator)), expected.get_shard(NodeId(validator)));
                assert_eq!(payload.shards.get().is_some(), has_shards);
            }
        }
    }

    #[test]
    fn saved_payload_has_recovery_shards_only_if_it_is_miscoded_and_loads_with_the_same_fragments() {
        let config = Arc::new(Config::new_uniform(7, 1));
        let code = Arc::new(ErasureCode::new(config.clone()).unwrap());
        let bytes: Vec<u8> = (0..200_000).map(|index| (index % 251) as u8).collect();
        for is_miscoded in [false, true] {
            let encode = if is_miscoded { RealPayload::miscode } else { RealPayload::encode };
            let expected = encode(config.clone(), code.clone(), Slot(1), bytes.clone());
            let saved = SavedState::new(&expected);
            assert_eq!(saved.to_bytes().len() > bytes.len() * 11 / 10, is_miscoded);
            let payload: RealPayload = saved.load_root(&Environment::default().with_value(config.clone())).unwrap();
            assert!(
                config.iter_validators().all(|validator| payload.get_shard(validator) == expected.get_shard(validator))
            );
            assert!(payload.get_shard_range(NodeId(6)) == expected.get_shard_range(NodeId(6)));
            assert!(payload.get_payload().chunks == expected.get_payload().chunks);
        }
    }

    #[test]
    fn rejects_commitment_whose_shards_encode_another_payload() {
        let config = Arc::new(Config::new_uniform(7, 1));
        let code = Arc::new(ErasureCode::new(config.clone()).unwrap());
        let encode = |byte| RealPayload::encode(config.clone(), code.clone(), Slot(1), vec![byte; 500]);
        let (mut chunk_source, mut shard_source) = (encode(1), encode(2));
        std::mem::swap(&mut chunk_source.shard_tree, &mut encode(2).shard_tree);
        std::mem::swap(&mut shard_source.chunk_tree, &mut encode(1).chunk_tree);
        let roots = (chunk_source.chunk_tree.get_root(), shard_source.shard_tree.get_root());
        let id = PayloadId { commitment: compute_commitment(Slot(1), 500, roots.0, roots.1), ..chunk_source.id };
        (chunk_source.id, shard_source.id) = (id, id);

        let backend = RealBackend::from_seed(config.clone()).unwrap();
        let payload = chunk_source.get_payload();
        let shards: Vec<_> = config.iter_validators().map(|validator| shard_source.get_shard(validator)).collect();
        assert!(backend.verify_chunk(&payload.chunks[0]) && shards.iter().all(|shard| backend.verify_shard(shard)));
        assert!(backend.encode_payload(&payload).is_none());
        assert!(backend.rebuild_payload(id, &shards).is_none());
    }
}
