//! A worker's own copies of the blocks, certificates and proofs that every node receives.
//!
//! Nodes clone and drop these many times a slot. If all threads shared one copy, they would spend their time on its
//! reference count.

use crate::exchange::MAX_WORKER_COUNT;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Aggregate, Announcement, Block, Input, Message, Proof, VerificationHint};
use std::{collections::VecDeque, sync::Arc};

/// The latest distinct values that are kept of each type.
const CACHE_LENGTH: usize = 4;

struct Replica<T> {
    value: Arc<T>,
    /// Other workers' copies that are equal to `value`. They save comparing a signer set for every message.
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
    /// Replaces the announcement in `input`, if any, by an equal one that this worker owns.
    #[inline]
    pub fn localize_input(&mut self, input: &mut Input) {
        let Input::Message {
            message: Message::Announcement(announcement) | Message::Relay { announcement, .. }, ..
        } = input
        else {
            return;
        };
        match announcement {
            Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => {
                localize_value(&mut self.blocks, block)
            }
            Announcement::PrevoteCertificate(certificate, hint) | Announcement::VoteCertificate(certificate, hint) => {
                localize_value(&mut self.certificates, certificate);
                hint.iter_mut().for_each(|hint| localize_value(&mut self.hints, hint))
            }
            Announcement::Proof(proof) => localize_value(&mut self.proofs, proof),
            Announcement::ObservationRequest(_) | Announcement::Observations(_) => {}
        }
    }
}

fn localize_value<T: Eq + BorshSerialize + BorshDeserialize>(cache: &mut VecDeque<Replica<T>>, value: &mut Arc<T>) {
    if let Some(replica) = cache.iter().find(|replica| replica.sources.iter().any(|source| Arc::ptr_eq(source, value)))
    {
        *value = replica.value.clone();
        return;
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
    replica.sources.push(std::mem::replace(value, replica.value.clone()));
}
