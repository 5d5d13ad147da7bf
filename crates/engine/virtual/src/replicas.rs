//! A partition's own copies of the blocks, certificates and proofs that every node receives.
//!
//! Nodes clone and drop these many times a slot. If all threads shared one copy, they would spend their time on its
//! reference count.

use crate::exchange::MAX_WORKER_COUNT;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Aggregate, Announcement, Block, Message, Proof, VerificationHint};
use std::{collections::VecDeque, sync::Arc};

/// The latest distinct values that are kept of each type.
const CACHE_LENGTH: usize = 4;

struct Replica<T> {
    value: Arc<T>,
    /// Other partitions' copies that are equal to `value`. They save comparing a signer set for every message.
    sources: Vec<Arc<T>>,
}

#[derive(Default)]
pub struct Replicas {
    blocks: VecDeque<Replica<Block>>,
    certificates: VecDeque<Replica<Aggregate>>,
    hints: VecDeque<Replica<VerificationHint>>,
    proofs: VecDeque<Replica<Proof>>,
}

impl Replicas {
    /// Returns a copy of `message` whose announcement, if any, this partition owns.
    #[inline]
    pub fn copy_message(&mut self, message: &Message) -> Message {
        match message {
            Message::Announcement(announcement) => Message::Announcement(self.copy_announcement(announcement)),
            Message::Relay { id, announcement, skipped } => {
                Message::Relay { id: *id, announcement: self.copy_announcement(announcement), skipped: skipped.clone() }
            }
            message => message.clone(),
        }
    }

    fn copy_announcement(&mut self, announcement: &Announcement) -> Announcement {
        let mut copy_hint = |hint: &Option<_>| hint.as_ref().map(|hint| copy_value(&mut self.hints, hint));
        match announcement {
            Announcement::Block(block) => Announcement::Block(copy_value(&mut self.blocks, block)),
            Announcement::BlockWithEvidence(block, evidence) => {
                Announcement::BlockWithEvidence(copy_value(&mut self.blocks, block), evidence.clone())
            }
            Announcement::PrevoteCertificate(certificate, hint) => {
                Announcement::PrevoteCertificate(copy_value(&mut self.certificates, certificate), copy_hint(hint))
            }
            Announcement::VoteCertificate(certificate, hint) => {
                Announcement::VoteCertificate(copy_value(&mut self.certificates, certificate), copy_hint(hint))
            }
            Announcement::Proof(proof) => Announcement::Proof(copy_value(&mut self.proofs, proof)),
            Announcement::ObservationRequest(_) | Announcement::Observations(_) => announcement.clone(),
        }
    }
}

fn copy_value<T: Eq + BorshSerialize + BorshDeserialize>(cache: &mut VecDeque<Replica<T>>, value: &Arc<T>) -> Arc<T> {
    if let Some(replica) = cache.iter().find(|replica| replica.sources.iter().any(|source| Arc::ptr_eq(source, value)))
    {
        return replica.value.clone();
    }
    let index = cache.iter().position(|replica| replica.value == *value).unwrap_or_else(|| {
        // Unlike `clone`, this also copies what `value` holds through an `Arc`.
        let bytes = borsh::to_vec(value).expect("writing to a Vec cannot fail");
        let value = Arc::new(borsh::from_slice(&bytes).expect("an encoded value decodes"));
        cache.truncate(CACHE_LENGTH - 1);
        cache.push_front(Replica { value, sources: Vec::new() });
        0
    });
    let replica = &mut cache[index];
    replica.sources.truncate(MAX_WORKER_COUNT);
    replica.sources.push(value.clone());
    replica.value.clone()
}
