//! The backend with real signatures, payload bytes and account states. `docs/reference/payloads.md` gives the formats.

mod bls;
mod certificate_batch;
mod curve;
mod deferred;
mod ed25519_batch;
mod ed25519_tables;
mod erasure;
#[cfg(target_arch = "x86_64")]
mod hash_lanes;
mod hint;
mod key_table;
mod keys;
mod merkle;
mod payload;
mod recipe;
mod state;
mod transfers;

pub use key_table::KeyTable;
pub use keys::{KeySet, PublicKeys, SecretKey};
pub use recipe::PayloadRecipe;
pub use state::{ACCOUNT_COUNT, CLIENT_ACCOUNT_COUNT, GENESIS_BALANCE, MAX_RECEIPT_COUNT};
pub use transfers::{MIN_TRANSFER_PAYLOAD_BYTES, TRANSFER_BYTES, decode_transfers};

use bls::BlsScheme;
use deferred::DeferredSignatures;
use ed25519_tables::Ed25519Tables;
use erasure::ErasureCode;
use keys::SigningKeys;
use merkle::TreeKind;
use payload::RealPayload;
use slotsim_state::{LoadResult, Loader};
use slotsim_types::{
    Aggregate, Backend, Blob, BlsSignature, Config, Digest, EncodedPayload, ExecutionState, Fragment, NodeId, Payload,
    PayloadId, Signature, SigningDomain, Slot, SnapshotPage, Statement, Transfer, VerificationHint,
};
use state::AccountState;
use std::{
    any::Any,
    collections::HashMap,
    mem,
    sync::{Arc, Mutex, MutexGuard},
};

/// Why keys could not be generated or a [`RealBackend`] could not be created.
#[derive(Debug, thiserror::Error)]
pub enum BackendError {
    #[error("the operating system's random source failed: {0}")]
    RandomSource(getrandom::Error),
    #[error("expected {expected} {scheme} public keys, found {byte_count} bytes of them")]
    KeyCount { scheme: &'static str, expected: usize, byte_count: usize },
    #[error("expected an aligned key table of {expected} bytes, found {byte_count} bytes")]
    KeyTableLayout { expected: usize, byte_count: usize },
    #[error("the BLS public key of validator {0} is not a curve point")]
    MalformedPublicKey(NodeId),
    #[error("the secret key of node {0} does not match a public key of this run")]
    SecretKeyMismatch(NodeId),
    #[error("the erasure code does not support {0} validators; the range is 1 to 49153")]
    UnsupportedValidatorCount(u32),
}

/// Verifies for every node of a run, and signs for those whose secret keys it was given.
///
/// It builds no Reed-Solomon table and no account state until a method needs one.
pub struct RealBackend {
    config: Arc<Config>,
    keys: KeyTable,
    signing_keys: HashMap<NodeId, SigningKeys>,
    bls: BlsScheme,
    ed25519_tables: Option<Ed25519Tables>,
    deferred: Mutex<DeferredSignatures>,
    code: Arc<ErasureCode>,
}

impl RealBackend {
    /// Loads `public_keys` as [`KeyTable::compute`] does. `secret_keys` holds one key in a node, and none in a checker.
    pub fn new(
        config: Arc<Config>,
        public_keys: &PublicKeys,
        secret_keys: impl IntoIterator<Item = (NodeId, SecretKey)>,
    ) -> Result<RealBackend, BackendError> {
        let keys = KeyTable::compute(&config, public_keys)?;
        RealBackend::from_key_table(config, keys, secret_keys)
    }

    pub fn from_key_table(
        config: Arc<Config>,
        keys: KeyTable,
        secret_keys: impl IntoIterator<Item = (NodeId, SecretKey)>,
    ) -> Result<RealBackend, BackendError> {
        let mut backend = RealBackend {
            signing_keys: HashMap::new(),
            ed25519_tables: None,
            deferred: Mutex::default(),
            code: Arc::new(ErasureCode::new(config.clone())?),
            bls: BlsScheme::new(config.chain_id, keys.clone(), config.list_validator_groups()),
            keys,
            config,
        };
        secret_keys.into_iter().try_for_each(|(node, secret_key)| backend.add_secret_key(node, secret_key))?;
        Ok(backend)
    }

    /// Builds the tables of the erasure code, of the groups' keys and of the first builders' keys. They take up to 50 MB, so call
    /// it only in a process that forks many others.
    pub fn build_tables(&mut self) {
        const MAX_KEY_COUNT: usize = 64;
        let keys = self.config.iter_builders().take(MAX_KEY_COUNT).filter_map(|node| self.keys.get_ed25519_key(node));
        self.ed25519_tables = Some(Ed25519Tables::new(keys));
        self.bls.build_group_keys();
        ErasureCode::build_tables();
    }

    /// While `is_enabled`, [`Backend::verify`] and [`Backend::verify_with_hint`] may accept a well-formed signature unchecked.
    /// Nothing that depends on that may count before [`RealBackend::verify_deferred_signatures`] has returned true.
    pub fn set_deferral(&self, is_enabled: bool) {
        self.lock_deferred().is_enabled = is_enabled;
    }

    pub fn count_deferred_signatures(&self) -> usize {
        let deferred = self.lock_deferred();
        deferred.certificates.count_certificates() + deferred.ed25519.count_signatures()
    }

    /// Returns whether every signature that was deferred since the previous call is valid. After false the backend is unusable.
    #[must_use]
    pub fn verify_deferred_signatures(&self) -> bool {
        let DeferredSignatures { certificates, ed25519, .. } = &mut *self.lock_deferred();
        self.bls.verify_batch(mem::take(certificates)) & mem::take(ed25519).verify_signatures()
    }

    fn lock_deferred(&self) -> MutexGuard<'_, DeferredSignatures> {
        self.deferred.lock().expect("no thread panics while it holds the deferred signatures")
    }

    /// Lets the backend sign for `node`.
    pub fn add_secret_key(&mut self, node: NodeId, secret_key: SecretKey) -> Result<(), BackendError> {
        let signing_keys = secret_key.derive_signing_keys();
        if self.keys.get_ed25519_key(node) != Some(&signing_keys.get_ed25519_public_key()) {
            return Err(BackendError::SecretKeyMismatch(node));
        }
        self.signing_keys.insert(node, signing_keys);
        Ok(())
    }

    /// Returns a backend that signs for every node with keys derived from `config.seed`, for a single process.
    pub fn from_seed(config: Arc<Config>) -> Result<RealBackend, BackendError> {
        let keys = KeySet::derive(&config, config.seed);
        RealBackend::new(config, &keys.public_keys, (0..).map(NodeId).zip(keys.secret_keys))
    }

    /// Returns the sum of the signatures of `statement` by the non-empty `signers`, at the cost of one signature.
    pub fn sign_jointly(&self, signers: &[NodeId], statement: &Statement) -> BlsSignature {
        let key = curve::SecretScalar::sum(signers.iter().map(|&signer| &self.get_signing_keys(signer).bls));
        self.bls.sign(&key.expect("a sum of random keys is not zero"), statement)
    }

    fn get_signing_keys(&self, signer: NodeId) -> &SigningKeys {
        self.signing_keys.get(&signer).unwrap_or_else(|| panic!("this backend has no secret key of node {signer}"))
    }

    /// Returns what an Ed25519 signature covers (B3).
    fn encode_signed_message(&self, domain: SigningDomain, digest: &Digest) -> Vec<u8> {
        [&self.config.chain_id.0[..], &[domain as u8], &digest.0].concat()
    }

    /// Encodes `bytes`, and returns the result if its commitment is that of `id`.
    fn encode_matching(&self, id: PayloadId, bytes: Vec<u8>) -> Option<RealPayload> {
        let payload =
            RealPayload::encode_as(self.config.clone(), self.code.clone(), (id.slot, id.length), bytes.into());
        (payload.get_id() == id).then_some(payload)
    }

    fn decode_shards(&self, id: PayloadId, shards: &[Fragment]) -> Option<RealPayload> {
        let contents = shards.iter().filter(|shard| shard.payload == id).filter_map(|shard| {
            Some((shard.index as usize, payload::split_fragment(&self.config, TreeKind::Shards, shard)?.contents))
        });
        let count_coded_shards = |index| self.config.get_custody_span(NodeId(index as u32)).len();
        let (first_index, first_shard) = contents.clone().next()?;
        let coded_length = first_shard.len() / count_coded_shards(first_index);
        let is_extended = coded_length > self.config.get_coded_shard_length(id.length) as usize;
        let length = if is_extended { (self.config.get_data_shard_count() * coded_length) as u32 } else { id.length };
        let coded_length = self.config.get_coded_shard_length(length) as usize;
        let contents = contents.filter(|&(index, shard)| shard.len() == count_coded_shards(index) * coded_length);
        self.encode_matching(id, self.code.decode(length, contents)?)
    }

    /// Returns the result of `recipe` for the payload of `slot` with `length` bytes, whose pre-state is `state`.
    pub fn build_from_recipe(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        length: u32,
        recipe: &PayloadRecipe,
    ) -> Arc<dyn EncodedPayload> {
        let encoded = self.build_payload(state, slot, recipe.builder, length, &recipe.transfers);
        if recipe.is_miscoded { self.miscode_payload(&encoded.get_payload()) } else { encoded }
    }

    /// Returns the post-state of the result of [`RealBackend::build_from_recipe`], without encoding that payload.
    pub fn execute_recipe(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        length: u32,
        PayloadRecipe { builder, transfers, .. }: &PayloadRecipe,
    ) -> Arc<dyn ExecutionState> {
        let state = downcast_state(state);
        let transfers =
            transfers::list_payload_transfers(self.config.seed, state, (slot, *builder), length as usize, transfers);
        Arc::new(state.execute_transfers(slot, transfers.into_iter()))
    }
}

fn downcast_state(state: &dyn ExecutionState) -> &AccountState {
    (state as &dyn Any).downcast_ref().expect("`state` must come from a RealBackend")
}

impl Backend for RealBackend {
    fn sign(&self, signer: NodeId, domain: SigningDomain, digest: &Digest) -> Signature {
        Signature(self.get_signing_keys(signer).ed25519.sign(&self.encode_signed_message(domain, digest)).to_bytes())
    }

    fn verify(&self, signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool {
        self.keys.get_ed25519_key(signer).is_some_and(|&key| {
            let message = self.encode_signed_message(domain, digest);
            if let deferred @ DeferredSignatures { is_enabled: true, .. } = &mut *self.lock_deferred() {
                let randomizer = deferred.draw_randomizer();
                return deferred.ed25519.add_signature(&key, &message, &signature.0, randomizer);
            }
            let verdict = self.ed25519_tables.as_ref().and_then(|it| it.verify_signature(&key, &message, &signature.0));
            verdict.unwrap_or_else(|| {
                let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
                ed25519_zebra::VerificationKey::try_from(key).and_then(|key| key.verify(&signature, &message)).is_ok()
            })
        })
    }

    fn sign_statement(&self, signer: NodeId, statement: &Statement) -> BlsSignature {
        self.bls.sign(&self.get_signing_keys(signer).bls, statement)
    }

    fn combine_signatures(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        bls::combine_signatures(signatures)
    }

    fn verify_aggregate(&self, aggregate: &Aggregate) -> bool {
        self.bls.verify_aggregate(aggregate)
    }

    fn compute_hint(&self, aggregate: &Aggregate) -> VerificationHint {
        self.bls.compute_hint(aggregate)
    }

    fn verify_with_hint(&self, aggregate: &Aggregate, hint: &VerificationHint) -> bool {
        if let deferred @ DeferredSignatures { is_enabled: true, .. } = &mut *self.lock_deferred()
            && self.bls.defer_verification(aggregate, hint, deferred).is_some()
        {
            return true;
        }
        self.bls.verify_with_hint(aggregate, hint)
    }

    fn verify_chunk(&self, chunk: &Fragment) -> bool {
        payload::verify_fragment(&self.config, TreeKind::Chunks, chunk)
    }

    fn verify_shard(&self, shard: &Fragment) -> bool {
        payload::verify_fragment(&self.config, TreeKind::Shards, shard)
    }

    fn split_shard_range(&self, range: &Fragment) -> Option<Vec<Fragment>> {
        payload::split_shard_range(&self.config, range)
    }

    fn encode_payload(&self, payload: &Payload) -> Option<Arc<dyn EncodedPayload>> {
        Some(Arc::new(self.encode_matching(payload.id, self.get_payload_bytes(payload))?.discard_shards()))
    }

    fn rebuild_payload(&self, id: PayloadId, shards: &[Fragment]) -> Option<Arc<dyn EncodedPayload>> {
        Some(Arc::new(self.decode_shards(id, shards)?.discard_shards()))
    }

    fn miscode_payload(&self, payload: &Payload) -> Arc<dyn EncodedPayload> {
        let bytes = self.get_payload_bytes(payload);
        Arc::new(RealPayload::miscode(self.config.clone(), self.code.clone(), payload.id.slot, bytes))
    }

    fn get_payload_bytes(&self, payload: &Payload) -> Vec<u8> {
        payload::iter_chunk_contents(&self.config, payload).collect::<Vec<_>>().concat()
    }

    fn load_encoded_payload(&self, loader: &mut Loader) -> LoadResult<Arc<dyn EncodedPayload>> {
        Ok(Arc::new(loader.load_value::<RealPayload>()?))
    }

    fn load_execution_state(&self, loader: &mut Loader) -> LoadResult<Arc<dyn ExecutionState>> {
        Ok(Arc::new(loader.load_value::<AccountState>()?))
    }

    fn get_genesis_root(&self) -> Digest {
        state::compute_genesis_root()
    }

    fn create_genesis_state(&self) -> Arc<dyn ExecutionState> {
        Arc::new(AccountState::new_genesis(self.config.clone()))
    }

    fn decode_snapshot(&self, snapshot: &Blob) -> Option<Arc<dyn ExecutionState>> {
        Some(Arc::new(AccountState::decode(self.config.clone(), snapshot.0.clone())?))
    }

    fn verify_snapshot_page(&self, page: &SnapshotPage) -> bool {
        state::verify_page(page)
    }

    fn encode_snapshot(&self, slot: Slot, root: &Digest, snapshot: &Blob) -> Option<Arc<dyn EncodedPayload>> {
        self.decode_snapshot(snapshot).filter(|state| state.get_root() == *root)?;
        Some(Arc::new(RealPayload::encode_snapshot(self.config.clone(), self.code.clone(), slot, snapshot.0.clone())))
    }

    fn decode_coded_snapshot(&self, snapshot: &Payload) -> Option<Arc<dyn ExecutionState>> {
        self.decode_snapshot(&Blob(state::remove_padding(self.get_payload_bytes(snapshot)).into()))
    }

    fn build_payload(
        &self,
        state: &dyn ExecutionState,
        slot: Slot,
        builder: NodeId,
        length: u32,
        transfers: &[Transfer],
    ) -> Arc<dyn EncodedPayload> {
        let state = downcast_state(state);
        let bytes = transfers::generate_payload(self.config.seed, state, (slot, builder), length as usize, transfers);
        Arc::new(RealPayload::encode(self.config.clone(), self.code.clone(), slot, bytes))
    }
}
