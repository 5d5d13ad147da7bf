//! What a node's handlers can reach during one call.

use crate::{
    Aggregate, Backend, BlsSignature, Config, Digest, EncodedPayload, Event, Fragment, Hashed, Message, Nanos, NodeId,
    NodeTime, Output, Payload, PayloadId, Proof, ProofClaim, Signature, SigningDomain, Slot, Statement, Timer,
    VerificationHint, Work, Write,
};
use std::sync::Arc;

/// The time, identity and output buffer of one call to [`crate::Node::handle_input`].
///
/// The methods that call the backend also report their cost as [`Output::Work`].
pub struct Context<'a> {
    /// The node's clock when the call started. It may step in either direction between calls.
    pub now: NodeTime,
    pub node: NodeId,
    pub config: &'a Config,
    pub backend: &'a dyn Backend,
    pub outputs: &'a mut Vec<Output>,
}

impl Context<'_> {
    pub fn get_slot(&self) -> Slot {
        self.config.get_slot_at(self.now)
    }

    /// Returns whether `timeout` has passed since `started_at`, or the clock has stepped back to before `started_at`.
    pub fn has_timed_out(&self, started_at: NodeTime, timeout: Nanos) -> bool {
        !(0..timeout).contains(&self.now.signed_duration_since(started_at))
    }

    #[inline]
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.outputs.push(Output::Send { to, message });
    }

    pub fn set_timer(&mut self, at: NodeTime, timer: Timer) {
        self.outputs.push(Output::SetTimer { at, timer });
    }

    pub fn write(&mut self, write: Write) {
        self.outputs.push(Output::Write(write));
    }

    #[inline]
    pub fn report(&mut self, event: Event) {
        self.outputs.push(Output::Report(event));
    }

    #[inline]
    pub fn charge_work(&mut self, work: Work) {
        self.outputs.push(Output::Work(work));
    }

    pub fn sign(&mut self, domain: SigningDomain, digest: &Digest) -> Signature {
        self.charge_work(Work::Ed25519Signing);
        self.backend.sign(self.node, domain, digest)
    }

    pub fn verify(&mut self, signer: NodeId, domain: SigningDomain, digest: &Digest, signature: &Signature) -> bool {
        self.charge_work(Work::Ed25519Verification);
        self.backend.verify(signer, domain, digest, signature)
    }

    /// Signs `claim` for each of `system_indices`, which increase and are not empty.
    pub fn sign_proof(&mut self, claim: ProofClaim, system_indices: impl IntoIterator<Item = u8>) -> Arc<Proof> {
        let claim = Hashed::new(claim);
        let sign_system = |index| (index, self.sign(SigningDomain::Proof, &Proof::get_signed_digest(&claim, index)));
        let proof = Proof::from_signatures(claim.clone(), system_indices.into_iter().map(sign_system));
        Arc::new(proof.expect("system_indices is not empty"))
    }

    pub fn sign_statement(&mut self, statement: &Statement) -> BlsSignature {
        self.charge_work(Work::BlsSigning);
        self.backend.sign_statement(self.node, statement)
    }

    pub fn combine_signatures(&mut self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.charge_work(Work::BlsAggregation { signature_count: signatures.len() as u32 });
        self.backend.combine_signatures(signatures)
    }

    pub fn verify_aggregate(&mut self, aggregate: &Aggregate) -> bool {
        self.charge_work(Work::BlsVerification);
        self.backend.verify_aggregate(aggregate)
    }

    pub fn compute_hint(&mut self, aggregate: &Aggregate) -> Arc<VerificationHint> {
        self.charge_work(Work::BlsHintComputation);
        Arc::new(self.backend.compute_hint(aggregate))
    }

    /// Returns the result of [`Self::verify_aggregate`]. `hint` changes only the cost.
    pub fn verify_hinted_aggregate(&mut self, aggregate: &Aggregate, hint: Option<&VerificationHint>) -> bool {
        hint.is_some_and(|hint| {
            self.charge_work(Work::BlsHintedVerification);
            self.backend.verify_with_hint(aggregate, hint)
        }) || self.verify_aggregate(aggregate)
    }

    #[inline]
    pub fn verify_chunk(&mut self, chunk: &Fragment) -> bool {
        self.charge_work(Work::Hashing { byte_count: self.config.get_chunk_length(chunk.payload.length, chunk.index) });
        self.backend.verify_chunk(chunk)
    }

    pub fn verify_shard(&mut self, shard: &Fragment) -> bool {
        self.charge_work(Work::Hashing { byte_count: shard.get_shard_length(self.config) });
        self.backend.verify_shard(shard)
    }

    pub fn encode_payload(&mut self, payload: &Payload) -> Option<Arc<dyn EncodedPayload>> {
        self.charge_work(Work::Encoding { byte_count: self.config.get_coding_work_bytes(payload.id.length) });
        self.backend.encode_payload(payload)
    }

    pub fn rebuild_payload(&mut self, id: PayloadId, shards: &[Fragment]) -> Option<Arc<dyn EncodedPayload>> {
        let byte_count = self.config.get_coding_work_bytes(id.length);
        self.charge_work(Work::Decoding { byte_count });
        self.charge_work(Work::Encoding { byte_count });
        self.backend.rebuild_payload(id, shards)
    }
}
