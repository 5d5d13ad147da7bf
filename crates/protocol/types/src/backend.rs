//! Cryptography, coding and execution, behind traits that have a real and a modelled implementation.

use crate::{
    Account, Aggregate, Blob, BlsSignature, Digest, Fragment, NodeId, Payload, PayloadId, Signature, SigningDomain,
    Slot, SnapshotPage, Statement, Transfer, VerificationHint,
};
use slotsim_state::{LoadResult, Loader, Saveable, Saver, SharedSaveable};
use std::{fmt::Debug, sync::Arc};

/// Set in the builder's id with which the payload of an equivocating builder's twin begins.
pub const TWIN_ID_BIT: u32 = 1 << 31;

/// Signatures, payload coding and states for one chain. Every method is deterministic and tolerates malformed input.
///
/// Nodes call it through [`crate::Context`], which reports the work to the engine.
pub trait Backend: Send + Sync {
    /// Signs with the Ed25519 key of `signer`, whose secret key this backend must hold.
    fn sign(&self, signer: NodeId, domain: SigningDomain, digest: &Digest) -> Signature;

    fn verify(&self, signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool;

    /// Signs with the BLS key of `signer`, whose secret key this backend must hold.
    fn sign_statement(&self, signer: NodeId, statement: &Statement) -> BlsSignature;

    /// Adds up `signatures`. Returns `None` if one is malformed or there are none.
    fn combine_signatures(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;

    /// Returns whether exactly `aggregate.signers`, a non-empty set of validators, signed its statement.
    fn verify_aggregate(&self, aggregate: &Aggregate) -> bool;

    /// Returns a hint that [`Self::verify_with_hint`] accepts if `aggregate` is valid.
    fn compute_hint(&self, aggregate: &Aggregate) -> VerificationHint;

    /// Returns true only if [`Self::verify_aggregate`] does. With a wrong `hint`, a valid `aggregate` may give false.
    fn verify_with_hint(&self, aggregate: &Aggregate, hint: &VerificationHint) -> bool;

    fn verify_chunk(&self, chunk: &Fragment) -> bool;

    fn verify_shard(&self, shard: &Fragment) -> bool;

    /// Returns the unverified shards in the result of [`EncodedPayload::get_shard_range`]; `None` if it is malformed.
    fn split_shard_range(&self, range: &Fragment) -> Option<Vec<Fragment>>;

    /// Derives the shards of `payload`. Returns `None` if they do not match its commitment.
    fn encode_payload(&self, payload: &Payload) -> Option<Arc<dyn EncodedPayload>>;

    /// Decodes verified `shards` with distinct indices. Returns `None` if they are fewer than W or if the result does
    /// not match the commitment.
    fn rebuild_payload(&self, id: PayloadId, shards: &[Fragment]) -> Option<Arc<dyn EncodedPayload>>;

    /// Commits to the bytes of `payload` and to shards that are not their encoding, for the `bad-encoding` fault. Every
    /// chunk and shard of the result verifies.
    fn miscode_payload(&self, payload: &Payload) -> Arc<dyn EncodedPayload>;

    /// Returns the `payload.id.length` bytes of `payload`; none if it is modelled.
    fn get_payload_bytes(&self, payload: &Payload) -> Vec<u8>;

    /// Loads a saved payload of this backend.
    fn load_encoded_payload(&self, loader: &mut Loader) -> LoadResult<Arc<dyn EncodedPayload>>;

    /// Loads a saved state of this backend.
    fn load_execution_state(&self, loader: &mut Loader) -> LoadResult<Arc<dyn ExecutionState>>;

    fn get_genesis_root(&self) -> Digest;

    fn create_genesis_state(&self) -> Arc<dyn ExecutionState>;

    /// Decodes the result of [`ExecutionState::encode_snapshot`]. The state's root is recomputed from its contents.
    fn decode_snapshot(&self, snapshot: &Blob) -> Option<Arc<dyn ExecutionState>>;

    /// Returns whether `page` equals the [`ExecutionState::get_snapshot_page`] of the state with `page.root`.
    fn verify_snapshot_page(&self, page: &SnapshotPage) -> bool;

    /// Codes the result of [`ExecutionState::encode_snapshot`] like a payload of `slot`. Returns `None` unless it is
    /// the state with `root`.
    fn encode_snapshot(&self, slot: Slot, root: &Digest, snapshot: &Blob) -> Option<Arc<dyn EncodedPayload>>;

    /// Reverses [`Backend::encode_snapshot`], given the verified chunks of its result.
    fn decode_coded_snapshot(&self, snapshot: &Payload) -> Option<Arc<dyn ExecutionState>>;

    /// Builds a payload of `length` bytes for execution on `state`: the executable `transfers`, then generated ones.
    fn build_payload(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        builder: NodeId,
        length: u32,
        transfers: &[Transfer],
    ) -> Arc<dyn EncodedPayload>;
}

/// A payload with both of its Merkle trees, from which any chunk or shard can be taken.
pub trait EncodedPayload: Saveable + Send + Sync {
    fn get_id(&self) -> PayloadId;

    fn get_payload(&self) -> Payload;

    /// P7: returns the commitment to the payload's bytes and their correct encoding. It differs from the one in
    /// [`Self::get_id`] exactly if the shards are miscoded.
    fn get_codeword_commitment(&self) -> Digest;

    fn get_shard(&self, validator: NodeId) -> Fragment;

    /// Returns the shards of [`crate::Config::get_shard_range`] with one Merkle path, under the index of the first.
    fn get_shard_range(&self, validator: NodeId) -> Fragment;
}

/// An immutable state of all accounts.
pub trait ExecutionState: Saveable + Send + Sync + Debug + std::any::Any {
    fn get_root(&self) -> Digest;

    /// Returns the state after `payload`. Transfers that are malformed, unfunded or out of nonce order are skipped.
    fn execute(&self, payload: &Payload) -> Arc<dyn ExecutionState>;

    fn encode_snapshot(&self) -> Blob;

    /// Returns part `index` of [`Self::encode_snapshot`]; `None` after the last one.
    fn get_snapshot_page(&self, index: u32) -> Option<SnapshotPage>;

    /// Returns `None` if the account does not exist or the state is modelled.
    fn get_account(&self, account: u32) -> Option<Account>;

    /// Returns the slot that executed the client transfer with `transfer_id`.
    fn get_execution_slot(&self, transfer_id: &Digest) -> Option<Slot>;

    /// Returns whether [`Self::get_execution_slot`] knows every client transfer that executed in `slot` or later.
    fn has_receipts_since(&self, _slot: Slot) -> bool {
        false
    }
}

impl SharedSaveable for dyn EncodedPayload {
    fn save_contents(&self, saver: &mut Saver) {
        self.save_state(saver);
    }

    fn load_contents(loader: &mut Loader) -> LoadResult<Arc<Self>> {
        let payload = loader.get_environment_value::<Arc<dyn Backend>>()?.load_encoded_payload(loader)?;
        Ok(loader.rewrite_value(payload))
    }
}

impl SharedSaveable for dyn ExecutionState {
    fn save_contents(&self, saver: &mut Saver) {
        self.save_state(saver);
    }

    fn load_contents(loader: &mut Loader) -> LoadResult<Arc<Self>> {
        let state = loader.get_environment_value::<Arc<dyn Backend>>()?.load_execution_state(loader)?;
        Ok(loader.rewrite_value(state))
    }
}
