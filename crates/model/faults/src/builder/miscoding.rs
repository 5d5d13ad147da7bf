//! `bad-encoding`: the shards match the commitment, and are not the encoding of the payload.

use slotsim_state::{LoadResult, Loader};
use slotsim_types::{
    Aggregate, Backend, Blob, BlsSignature, Digest, EncodedPayload, ExecutionState, Fragment, NodeId, Payload,
    PayloadId, Signature, SigningDomain, Slot, SnapshotPage, Statement, TWIN_ID_BIT, Transfer, VerificationHint,
};
use std::sync::Arc;

/// Equals `inner`, except that it applies [`Backend::miscode_payload`] to what it builds for the slots in `is_miscoded`.
pub struct MiscodingBackend<'a, F> {
    pub inner: &'a dyn Backend,
    pub is_miscoded: F,
    /// A twin has no clients' transfers. Its payloads never equal the member's, so that no transfer decides whether they do.
    pub is_twin: bool,
}

macro_rules! delegate_methods {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> $result {
            self.inner.$name($($parameter),*)
        })*
    };
}

impl<F: Fn(Slot) -> bool + Send + Sync> Backend for MiscodingBackend<'_, F> {
    fn build_payload(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        builder: NodeId,
        length: u32,
        transfers: &[Transfer],
    ) -> Arc<dyn EncodedPayload> {
        let builder = if self.is_twin { NodeId(builder.0 | TWIN_ID_BIT) } else { builder };
        let encoded = self.inner.build_payload(state, slot, builder, length, transfers);
        if (self.is_miscoded)(slot) { self.inner.miscode_payload(&encoded.get_payload()) } else { encoded }
    }

    delegate_methods! {
        fn sign(signer: NodeId, domain: SigningDomain, digest: &Digest) -> Signature;
        fn verify(signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool;
        fn sign_statement(signer: NodeId, statement: &Statement) -> BlsSignature;
        fn combine_signatures(signatures: &[BlsSignature]) -> Option<BlsSignature>;
        fn verify_aggregate(aggregate: &Aggregate) -> bool;
        fn compute_hint(aggregate: &Aggregate) -> VerificationHint;
        fn verify_with_hint(aggregate: &Aggregate, hint: &VerificationHint) -> bool;
        fn verify_chunk(chunk: &Fragment) -> bool;
        fn verify_shard(shard: &Fragment) -> bool;
        fn split_shard_range(range: &Fragment) -> Option<Vec<Fragment>>;
        fn encode_payload(payload: &Payload) -> Option<Arc<dyn EncodedPayload>>;
        fn rebuild_payload(id: PayloadId, shards: &[Fragment]) -> Option<Arc<dyn EncodedPayload>>;
        fn miscode_payload(payload: &Payload) -> Arc<dyn EncodedPayload>;
        fn get_payload_bytes(payload: &Payload) -> Vec<u8>;
        fn load_encoded_payload(loader: &mut Loader) -> LoadResult<Arc<dyn EncodedPayload>>;
        fn load_execution_state(loader: &mut Loader) -> LoadResult<Arc<dyn ExecutionState>>;
        fn get_genesis_root() -> Digest;
        fn create_genesis_state() -> Arc<dyn ExecutionState>;
        fn decode_snapshot(snapshot: &Blob) -> Option<Arc<dyn ExecutionState>>;
        fn verify_snapshot_page(page: &SnapshotPage) -> bool;
        fn encode_snapshot(slot: Slot, root: &Digest, snapshot: &Blob) -> Option<Arc<dyn EncodedPayload>>;
        fn decode_coded_snapshot(snapshot: &Payload) -> Option<Arc<dyn ExecutionState>>;
    }
}
