//! A backend without bytes or cryptography, for the virtual engine.
//!
//! Signatures are checksums: they reject whatever a built-in fault or a bug produces, but anyone can compute them.
//! Fragments carry no data, and any data makes them invalid.

pub mod symbolic;

use crate::real::MIN_TRANSFER_PAYLOAD_BYTES;
use bytes::Bytes;
use slotsim_state::{LoadResult, Loader, Saveable};
use slotsim_types::{
    Account, Aggregate, Backend, Blob, BlsSignature, Config, Digest, EncodedPayload, ExecutionState, Fragment,
    MIN_SNAPSHOT_PAGE_COUNT, NodeId, Payload, PayloadId, Signature, SigningDomain, Slot, SnapshotPage, Statement,
    StatementKind, Transfer, VerificationHint, View, add_preimage, mix_bits,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use symbolic::FragmentKind;

/// Ends the commitment of a payload whose shards are not its encoding.
const MISCODED_SUFFIX: &[u8; 8] = b"miscoded";

fn is_miscoded(id: &PayloadId) -> bool {
    id.commitment.0.ends_with(MISCODED_SUFFIX)
}

/// Signs for every node of a run. Verification neither allocates nor hashes.
pub struct ModelledBackend {
    config: Arc<Config>,
    chain_key: u64,
    /// One odd multiplier for each word of a signer bitmap.
    word_weights: Vec<u64>,
    /// See [`symbolic`].
    is_symbolic: bool,
    /// See [`ModelledBackend::take_rejection_flag`].
    has_rejected: AtomicBool,
}

/// A modelled BLS signature. Both fields of a combined signature are the sums of those of its parts.
#[derive(Clone, Copy, Default)]
struct SignatureSums {
    statement_sum: u64,
    signer_sum: u128,
}

impl SignatureSums {
    fn encode(self) -> BlsSignature {
        let mut bytes = [0; 48];
        bytes[..8].copy_from_slice(&self.statement_sum.to_le_bytes());
        bytes[8..24].copy_from_slice(&self.signer_sum.to_le_bytes());
        BlsSignature(bytes)
    }

    /// Returns `None` if the padding is not zero, as for bytes that are not a curve point.
    fn decode(signature: &BlsSignature) -> Option<SignatureSums> {
        let (statement_sum, rest) = signature.0.split_first_chunk()?;
        let (signer_sum, padding) = rest.split_first_chunk()?;
        (padding == [0; 24]).then(|| SignatureSums {
            statement_sum: u64::from_le_bytes(*statement_sum),
            signer_sum: u128::from_le_bytes(*signer_sum),
        })
    }
}

/// Returns a checksum of `digest` and `key`.
#[inline]
fn compute_checksum(key: u64, digest: &Digest) -> u64 {
    let words = digest.0.as_chunks::<8>().0.iter().map(|word| u64::from_le_bytes(*word));
    mix_bits(words.fold(key, |state, word| (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)))
}

impl ModelledBackend {
    pub fn new(config: Arc<Config>) -> ModelledBackend {
        ModelledBackend::new_with_mode(config, false)
    }

    /// Only the planner sets `is_symbolic`, because it changes the ids of a run (`journal/decisions/planner.md`). See [`symbolic`].
    pub fn new_with_mode(config: Arc<Config>, is_symbolic: bool) -> ModelledBackend {
        let chain_key = compute_checksum(0, &config.chain_id);
        let word_indices = 0..u64::from(config.validator_count.div_ceil(64));
        let word_weights = word_indices.map(|word_index| mix_bits(chain_key ^ word_index) | 1).collect();
        ModelledBackend { config, chain_key, word_weights, is_symbolic, has_rejected: AtomicBool::new(false) }
    }

    /// Returns whether, since the previous call, a check has failed that [`crate::RealBackend::set_deferral`] can defer.
    pub fn take_rejection_flag(&self) -> bool {
        self.has_rejected.swap(false, Ordering::Relaxed)
    }

    #[inline]
    fn record_verdict(&self, is_valid: bool) -> bool {
        if !is_valid {
            self.has_rejected.store(true, Ordering::Relaxed);
        }
        is_valid
    }

    /// Returns an odd checksum of `statement`, so that its multiples differ for every signer count.
    fn get_statement_tag(&self, statement: &Statement) -> u64 {
        let kind = match statement.kind {
            StatementKind::Prevote => 0,
            StatementKind::Vote => 1,
            StatementKind::Observation(View::Timely) => 2,
            StatementKind::Observation(View::Late) => 3,
            // The lower bits but two hold the block's slot.
            StatementKind::UncertifiedView(View::Timely) => 1 << 63 | 2,
            StatementKind::UncertifiedView(View::Late) => 1 << 63 | 3,
        };
        let key = mix_bits(self.chain_key ^ statement.slot.0) ^ statement.block.slot.0.rotate_left(2) ^ kind;
        compute_checksum(mix_bits(key), &statement.block.id) | 1
    }

    /// Turns the `signature` of `signer_count` validators into their signature of `statement`.
    pub fn replace_statement(&self, signature: &mut BlsSignature, statement: &Statement, signer_count: usize) {
        if let Some(sums) = SignatureSums::decode(signature).filter(|sums| sums.signer_sum != 0) {
            let statement_sum = self.get_statement_tag(statement).wrapping_mul(signer_count as u64);
            *signature = SignatureSums { statement_sum, ..sums }.encode();
        }
    }

    fn is_modelled_fragment(&self, fragment: &Fragment) -> bool {
        let is_tag = |data: &Blob| self.is_symbolic && FragmentKind::find_by_tag(data).is_some();
        (fragment.data.0.is_empty() || is_tag(&fragment.data))
            && fragment.payload.length <= self.config.get_max_coded_bytes()
    }

    fn create_payload(&self, id: PayloadId) -> Arc<dyn EncodedPayload> {
        Arc::new(ModelledPayload { id, is_symbolic: self.is_symbolic, config: self.config.clone() })
    }
}

impl Backend for ModelledBackend {
    fn sign(&self, signer: NodeId, domain: SigningDomain, digest: &Digest) -> Signature {
        let key = mix_bits(self.chain_key ^ (u64::from(signer.0) << 8 | domain as u64));
        let mut bytes = [0; 64];
        bytes[..8].copy_from_slice(&compute_checksum(key, digest).to_le_bytes());
        let mut signature = Signature(bytes);
        if self.is_symbolic {
            symbolic::describe_signature(&mut signature, (signer, domain, digest));
        }
        signature
    }

    fn verify(&self, signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool {
        self.record_verdict(
            signer.as_usize() < self.config.get_node_count() && self.sign(signer, domain, digest) == *signature,
        )
    }

    fn sign_statement(&self, signer: NodeId, statement: &Statement) -> BlsSignature {
        let signer_sum = u128::from(self.word_weights[signer.as_usize() / 64]) << (signer.0 % 64);
        let statement_sum = self.get_statement_tag(statement);
        if self.is_symbolic {
            symbolic::add_statement(statement_sum, statement);
        }
        SignatureSums { statement_sum, signer_sum }.encode()
    }

    fn combine_signatures(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        let mut total = SignatureSums::default();
        for signature in signatures {
            let sums = SignatureSums::decode(signature)?;
            total.statement_sum = total.statement_sum.wrapping_add(sums.statement_sum);
            total.signer_sum = total.signer_sum.wrapping_add(sums.signer_sum);
        }
        if self.is_symbolic {
            self.add_sum(&total.encode(), signatures);
        }
        (!signatures.is_empty()).then(|| total.encode())
    }

    fn verify_aggregate(&self, aggregate: &Aggregate) -> bool {
        let (signer_count, mut signer_sum) = (aggregate.signers.len() as u64, 0u128);
        // A word is the sum of its bits, so one product adds the weights of up to 64 signers.
        for (&word, &weight) in aggregate.signers.as_words().iter().zip(&self.word_weights) {
            signer_sum = signer_sum.wrapping_add(u128::from(word) * u128::from(weight));
        }
        let statement_sum = self.get_statement_tag(&aggregate.statement).wrapping_mul(signer_count);
        signer_count > 0
            && aggregate.signers.is_within(self.config.validator_count)
            && SignatureSums { statement_sum, signer_sum }.encode() == aggregate.signature
    }

    fn compute_hint(&self, aggregate: &Aggregate) -> VerificationHint {
        let mut bytes = [0; VerificationHint::WIRE_SIZE];
        bytes[..size_of::<BlsSignature>()].copy_from_slice(&aggregate.signature.0);
        VerificationHint(bytes)
    }

    fn verify_with_hint(&self, aggregate: &Aggregate, hint: &VerificationHint) -> bool {
        self.record_verdict(*hint == self.compute_hint(aggregate) && self.verify_aggregate(aggregate))
    }

    fn verify_chunk(&self, chunk: &Fragment) -> bool {
        let offset = u64::from(chunk.index) * u64::from(self.config.gossip.chunk_bytes);
        self.is_modelled_fragment(chunk) && offset < u64::from(chunk.payload.length.max(1))
    }

    fn verify_shard(&self, shard: &Fragment) -> bool {
        self.is_modelled_fragment(shard) && shard.index < self.config.validator_count
    }

    fn split_shard_range(&self, range: &Fragment) -> Option<Vec<Fragment>> {
        let indices = self.config.find_shard_range(range.index).filter(|_| self.is_modelled_fragment(range))?;
        Some(indices.map(|index| Fragment { payload: range.payload, index, data: Blob::default() }).collect())
    }

    fn encode_payload(&self, payload: &Payload) -> Option<Arc<dyn EncodedPayload>> {
        let is_expected = |(chunk, index): (&Fragment, u32)| {
            chunk.payload == payload.id && chunk.index == index && self.is_modelled_fragment(chunk)
        };
        let is_whole = payload.chunks.len() == self.config.get_chunk_count(payload.id.length) as usize
            && payload.chunks.iter().zip(0..).all(is_expected);
        (is_whole && !is_miscoded(&payload.id)).then(|| self.create_payload(payload.id))
    }

    fn rebuild_payload(&self, id: PayloadId, shards: &[Fragment]) -> Option<Arc<dyn EncodedPayload>> {
        let valid_shards = shards.iter().filter(|shard| shard.payload == id && self.verify_shard(shard));
        let indices: slotsim_types::Bitmap = valid_shards.map(|shard| NodeId(shard.index)).collect();
        (self.config.can_rebuild(&indices) && !is_miscoded(&id)).then(|| self.create_payload(id))
    }

    fn miscode_payload(&self, payload: &Payload) -> Arc<dyn EncodedPayload> {
        let mut id = payload.id;
        *id.commitment.0.last_chunk_mut().expect("a digest is longer than the suffix") = *MISCODED_SUFFIX;
        add_preimage(id.commitment.0, "slotsim/modelled/miscoded", || payload.id.commitment);
        self.create_payload(id)
    }

    fn get_payload_bytes(&self, _payload: &Payload) -> Vec<u8> {
        Vec::new()
    }

    fn load_encoded_payload(&self, loader: &mut Loader) -> LoadResult<Arc<dyn EncodedPayload>> {
        Ok(Arc::new(loader.load_value::<ModelledPayload>()?))
    }

    fn load_execution_state(&self, loader: &mut Loader) -> LoadResult<Arc<dyn ExecutionState>> {
        Ok(Arc::new(loader.load_value::<ModelledState>()?))
    }

    fn get_genesis_root(&self) -> Digest {
        Digest::compute("slotsim/modelled/genesis", &())
    }

    fn create_genesis_state(&self) -> Arc<dyn ExecutionState> {
        Arc::new(ModelledState { root: self.get_genesis_root() })
    }

    fn decode_snapshot(&self, snapshot: &Blob) -> Option<Arc<dyn ExecutionState>> {
        Some(Arc::new(ModelledState { root: Digest(snapshot.0[..].try_into().ok()?) }))
    }

    fn verify_snapshot_page(&self, page: &SnapshotPage) -> bool {
        ModelledState { root: page.root }.get_snapshot_page(page.index).as_ref() == Some(page)
    }

    fn encode_snapshot(&self, slot: Slot, root: &Digest, snapshot: &Blob) -> Option<Arc<dyn EncodedPayload>> {
        let id = PayloadId { slot, commitment: *root, length: slotsim_types::SNAPSHOT_BYTES };
        (snapshot.0[..] == root.0).then(|| self.create_payload(id))
    }

    fn decode_coded_snapshot(&self, snapshot: &Payload) -> Option<Arc<dyn ExecutionState>> {
        Some(Arc::new(ModelledState { root: snapshot.id.commitment }))
    }

    fn build_payload(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        builder: NodeId,
        length: u32,
        _transfers: &[Transfer],
    ) -> Arc<dyn EncodedPayload> {
        // Two commitments are equal whenever the real payloads are: one without transfers does not depend on the state, and
        // one of under four bytes holds only that many bytes of its builder's id.
        let root = if (length as usize) < MIN_TRANSFER_PAYLOAD_BYTES { Digest::default() } else { state.get_root() };
        let builder_bits = builder.0 & !u32::MAX.unbounded_shl(length.saturating_mul(u8::BITS));
        let commitment = Digest::compute("slotsim/modelled/payload", &(root, slot, builder_bits, length));
        self.create_payload(PayloadId { slot, commitment, length })
    }
}

#[derive(Saveable)]
struct ModelledPayload {
    id: PayloadId,
    is_symbolic: bool,
    #[saveable(environment)]
    config: Arc<Config>,
}

impl ModelledPayload {
    fn create_fragment(&self, kind: FragmentKind, index: u32) -> Fragment {
        Fragment {
            payload: self.id,
            index,
            data: if self.is_symbolic { Blob(Bytes::from_static(kind.get_tag())) } else { Blob::default() },
        }
    }
}

impl EncodedPayload for ModelledPayload {
    fn get_id(&self) -> PayloadId {
        self.id
    }

    fn get_payload(&self) -> Payload {
        Payload {
            id: self.id,
            chunks: (0..self.config.get_chunk_count(self.id.length))
                .map(|index| self.create_fragment(FragmentKind::Chunk, index))
                .collect(),
        }
    }

    fn get_codeword_commitment(&self) -> Digest {
        if is_miscoded(&self.id) { Digest::compute("slotsim/modelled/codeword", &self.id) } else { self.id.commitment }
    }

    fn get_shard(&self, validator: NodeId) -> Fragment {
        self.create_fragment(FragmentKind::Shard, validator.0)
    }

    fn get_shard_range(&self, validator: NodeId) -> Fragment {
        self.create_fragment(FragmentKind::ShardRange, self.config.get_shard_range(validator).start)
    }
}

/// A state that is only a hash chain of the executed payloads' transfer counts. Generated transfers depend only on the state,
/// so real states are equal exactly when these are, and a builder that finds a state by its root behaves alike.
#[derive(Debug, Saveable)]
struct ModelledState {
    root: Digest,
}

impl ExecutionState for ModelledState {
    fn get_root(&self) -> Digest {
        self.root
    }

    fn execute(&self, payload: &Payload) -> Arc<dyn ExecutionState> {
        if (payload.id.length as usize) < MIN_TRANSFER_PAYLOAD_BYTES {
            return Arc::new(ModelledState { root: self.root });
        }
        Arc::new(ModelledState { root: Digest::compute("slotsim/modelled/state", &(self.root, payload.id.commitment)) })
    }

    fn encode_snapshot(&self) -> Blob {
        Blob(Bytes::copy_from_slice(&self.root.0))
    }

    /// Each page holds one byte of the root, and the last one the rest. Its hashes are the root, which a renamed page thus retains.
    fn get_snapshot_page(&self, index: u32) -> Option<SnapshotPage> {
        let (start, page_count) = (index as usize, MIN_SNAPSHOT_PAGE_COUNT as usize);
        let end = if start + 1 == page_count { self.root.0.len() } else { start + 1 };
        (start < page_count).then(|| SnapshotPage {
            root: self.root,
            index,
            page_hashes: vec![self.root.0; page_count],
            data: Blob(Bytes::copy_from_slice(&self.root.0[start..end])),
        })
    }

    fn get_account(&self, _account: u32) -> Option<Account> {
        None
    }

    fn get_execution_slot(&self, _transfer_id: &Digest) -> Option<Slot> {
        None
    }
}
