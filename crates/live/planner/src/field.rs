//! Finds the values of a node's state whose bytes depend on the backend.
//!
//! They are recognized by their types, so a new field of one of these types needs no change here.

use slotsim_state::{Environment, Saveable, SavedState};
use slotsim_types::{
    Aggregate, Announcement, Blob, BlsSignature, Digest, EncodedPayload, ExecutionState, Fragment, GossipTimer,
    PayloadId, ProofTimer, ShardPart, Signature, SnapshotPage, VerificationHint,
};
use std::{any::Any, sync::Arc};

/// A visitor gets the parts of a value before the value itself.
pub enum Field<'a> {
    Digest(&'a mut Digest),
    /// A result of [`Digest::derive_short_prefix`].
    Prefix(&'a mut u32),
    Signature(&'a mut Signature),
    BlsSignature(&'a mut BlsSignature),
    Hint(&'a Aggregate, &'a mut Arc<VerificationHint>),
    PayloadId(&'a mut PayloadId),
    Payload(&'a mut Arc<dyn EncodedPayload>),
    Fragment(&'a mut Fragment),
    ShardPart(&'a mut ShardPart),
    State(&'a mut Arc<dyn ExecutionState>),
    Page(&'a mut SnapshotPage),
    /// The data of a verified page.
    PageData {
        root: Digest,
        index: u32,
        data: &'a mut Blob,
    },
}

/// Passes `value` to `visit` if it is a [`Field`]. With `visit` it is a [`slotsim_state::Rewriter`].
pub fn visit_value(value: &mut dyn Any, visit: &dyn Fn(Field)) {
    if let Some(digest) = value.downcast_mut() {
        visit(Field::Digest(digest))
    } else if let Some(signature) = value.downcast_mut() {
        visit(Field::Signature(signature))
    } else if let Some(signature) = value.downcast_mut() {
        visit(Field::BlsSignature(signature))
    } else if let Some(id) = value.downcast_mut() {
        visit(Field::PayloadId(id))
    } else if let Some(payload) = value.downcast_mut() {
        visit(Field::Payload(payload))
    } else if let Some(fragment) = value.downcast_mut() {
        visit(Field::Fragment(fragment))
    } else if let Some(part) = value.downcast_mut() {
        visit(Field::ShardPart(part))
    } else if let Some(state) = value.downcast_mut() {
        visit(Field::State(state))
    } else if let Some(page) = value.downcast_mut() {
        visit(Field::Page(page))
    } else if let Some(GossipTimer::Repair { commitment_prefix, .. }) = value.downcast_mut() {
        visit(Field::Prefix(commitment_prefix))
    } else if let Some(ProofTimer::GossipRepair { commitment_prefix }) = value.downcast_mut() {
        visit(Field::Prefix(commitment_prefix))
    } else if let Some(
        Announcement::PrevoteCertificate(certificate, Some(hint))
        | Announcement::VoteCertificate(certificate, Some(hint)),
    ) = value.downcast_mut()
    {
        visit(Field::Hint(certificate, hint))
    } else {
        slotsim_gossip::visit_assembled_chunks(value, |chunk| visit(Field::Fragment(chunk)));
        slotsim_core::visit_downloaded_pages(value, |root, index, data| visit(Field::PageData { root, index, data }));
    }
}

/// Returns a copy of `value` whose fields have passed through `visit`. `value` contains no payload, state or node.
pub fn copy_fields<T: Saveable>(value: &T, visit: &dyn Fn(Field)) -> T {
    let (saved, environment) = (SavedState::new(value), Environment::default());
    let rewriter = |value: &mut dyn Any| visit_value(value, visit);
    saved.create_loader(&environment).with_rewriter(Some(&rewriter)).load_value().expect("`value` needs no environment")
}

/// Returns the key of the real value of the symbolic `signature`; `None` if it is zero, as in the genesis block.
pub fn get_signature_key(signature: &Signature) -> Option<Digest> {
    signature.0.first_chunk().copied().map(Digest).filter(|_| signature.0 != [0; 64])
}

/// Returns the key of the real value of the modelled `hint`.
pub fn get_hint_key(hint: &VerificationHint) -> Digest {
    let mut key = [0xfd; 32];
    key[..24].copy_from_slice(&hint.0[..24]);
    Digest(key)
}
