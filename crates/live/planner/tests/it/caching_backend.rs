//! The real backend, which computes only once what every node asks for with the same arguments.

use parking_lot::Mutex;
use slotsim_backend::RealBackend;
use slotsim_state::{LoadResult, Loader};
use slotsim_types::{
    Aggregate, Backend, Blob, BlsSignature, Digest, EncodedPayload, ExecutionState, Fragment, NodeId, Payload,
    PayloadId, Signature, SigningDomain, Slot, SnapshotPage, Statement, Transfer, VerificationHint,
};
use std::{collections::VecDeque, sync::Arc};

type EncodingResult = Option<Arc<dyn EncodedPayload>>;

/// The latest `CAPACITY` arguments with their results.
struct Cache<K, V, const CAPACITY: usize>(Mutex<VecDeque<(K, V)>>);

impl<K, V, const CAPACITY: usize> Default for Cache<K, V, CAPACITY> {
    fn default() -> Self {
        Cache(Mutex::default())
    }
}

impl<K: PartialEq, V: Clone, const CAPACITY: usize> Cache<K, V, CAPACITY> {
    fn get_or_compute(&self, key: K, compute: impl FnOnce() -> V) -> V {
        let entries = &mut *self.0.lock();
        let index = entries.iter().position(|(cached, _)| *cached == key).unwrap_or_else(|| {
            entries.truncate(CAPACITY - 1);
            entries.push_front((key, compute()));
            0
        });
        entries[index].1.clone()
    }
}

#[derive(Default)]
struct Caches {
    signatures: Cache<(NodeId, SigningDomain, Digest, Signature), bool, 256>,
    aggregates: Cache<Aggregate, bool, 2048>,
    chunks: Cache<Fragment, bool, 256>,
    payloads: Cache<Payload, EncodingResult, 8>,
    snapshots: Cache<(Slot, Digest, Blob), EncodingResult, 4>,
}

pub struct CachingBackend {
    inner: Arc<RealBackend>,
    caches: Caches,
}

impl CachingBackend {
    pub fn new(inner: Arc<RealBackend>) -> CachingBackend {
        CachingBackend { inner, caches: Caches::default() }
    }
}

macro_rules! delegate_methods {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> $result {
            self.inner.$name($($parameter),*)
        })*
    };
}

impl Backend for CachingBackend {
    fn verify(&self, signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool {
        let verify = || self.inner.verify(signer, domain, digest, signature);
        self.caches.signatures.get_or_compute((signer, domain, *digest, *signature), verify)
    }

    fn verify_aggregate(&self, aggregate: &Aggregate) -> bool {
        self.caches.aggregates.get_or_compute(aggregate.clone(), || self.inner.verify_aggregate(aggregate))
    }

    fn verify_chunk(&self, chunk: &Fragment) -> bool {
        self.caches.chunks.get_or_compute(chunk.clone(), || self.inner.verify_chunk(chunk))
    }

    fn encode_payload(&self, payload: &Payload) -> EncodingResult {
        self.caches.payloads.get_or_compute(payload.clone(), || self.inner.encode_payload(payload))
    }

    fn encode_snapshot(&self, slot: Slot, root: &Digest, snapshot: &Blob) -> EncodingResult {
        let encode = || self.inner.encode_snapshot(slot, root, snapshot);
        self.caches.snapshots.get_or_compute((slot, *root, snapshot.clone()), encode)
    }

    delegate_methods! {
        fn sign(signer: NodeId, domain: SigningDomain, digest: &Digest) -> Signature;
        fn sign_statement(signer: NodeId, statement: &Statement) -> BlsSignature;
        fn combine_signatures(signatures: &[BlsSignature]) -> Option<BlsSignature>;
        fn compute_hint(aggregate: &Aggregate) -> VerificationHint;
        fn verify_with_hint(aggregate: &Aggregate, hint: &VerificationHint) -> bool;
        fn verify_shard(shard: &Fragment) -> bool;
        fn split_shard_range(range: &Fragment) -> Option<Vec<Fragment>>;
        fn rebuild_payload(id: PayloadId, shards: &[Fragment]) -> EncodingResult;
        fn miscode_payload(payload: &Payload) -> Arc<dyn EncodedPayload>;
        fn get_payload_bytes(payload: &Payload) -> Vec<u8>;
        fn load_encoded_payload(loader: &mut Loader) -> LoadResult<Arc<dyn EncodedPayload>>;
        fn load_execution_state(loader: &mut Loader) -> LoadResult<Arc<dyn ExecutionState>>;
        fn get_genesis_root() -> Digest;
        fn create_genesis_state() -> Arc<dyn ExecutionState>;
        fn decode_snapshot(snapshot: &Blob) -> Option<Arc<dyn ExecutionState>>;
        fn verify_snapshot_page(page: &SnapshotPage) -> bool;
        fn decode_coded_snapshot(snapshot: &Payload) -> Option<Arc<dyn ExecutionState>>;
        fn build_payload(
            state: &dyn ExecutionState, slot: Slot, builder: NodeId, length: u32, transfers: &[Transfer]
        ) -> Arc<dyn EncodedPayload>;
    }
}
