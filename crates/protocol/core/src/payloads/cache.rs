//! Recently rebuilt, downloaded or encoded payloads.

use slotsim_state::Saveable;
use slotsim_types::{EncodedPayload, Payload, PayloadId, Slot};
use std::sync::Arc;

/// An entry occupies its length, or four times that on a node that serves shards to several validators.
const CAPACITY: usize = 4;
const LIFETIME_SLOTS: u64 = 4;

#[derive(Saveable)]
struct CachedPayload {
    payload: Payload,
    encoded: Option<Arc<dyn EncodedPayload>>,
    inserted_in: Slot,
}

/// Evicts the oldest entry first, but never the pinned one.
#[derive(Default, Saveable)]
pub struct PayloadCache {
    entries: Vec<CachedPayload>,
    pinned: Option<PayloadId>,
    /// Entries that may be held beyond `CAPACITY`.
    pub reserved_count: usize,
}

impl PayloadCache {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn find_entry(&self, id: &PayloadId) -> Option<&CachedPayload> {
        self.entries.iter().find(|entry| entry.payload.id == *id)
    }

    pub fn get_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.find_entry(id).map(|entry| entry.payload.clone())
    }

    pub fn get_encoded(&self, id: &PayloadId) -> Option<&Arc<dyn EncodedPayload>> {
        self.find_entry(id)?.encoded.as_ref()
    }

    pub fn insert(&mut self, slot: Slot, payload: Payload, encoded: Option<Arc<dyn EncodedPayload>>) {
        let encoded = encoded.or_else(|| self.get_encoded(&payload.id).cloned());
        self.remove(&payload.id);
        while self.entries.len() >= CAPACITY + self.reserved_count {
            self.entries.remove(usize::from(Some(self.entries[0].payload.id) == self.pinned));
        }
        self.entries.push(CachedPayload { payload, encoded, inserted_in: slot });
    }

    /// Keeps a payload that peers still request, because rebuilding it again costs a message to most validators.
    pub fn extend_lifetime(&mut self, slot: Slot, id: &PayloadId) {
        self.entries.iter_mut().filter(|entry| entry.payload.id == *id).for_each(|entry| entry.inserted_in = slot);
    }

    /// Returns whether `id` precedes the head's payload at the latest deadline, so that its outcome is decided.
    pub fn is_before_head(&self, id: &PayloadId) -> bool {
        self.pinned.is_some_and(|pinned| id.slot < pinned.slot)
    }

    pub fn remove(&mut self, id: &PayloadId) {
        self.entries.retain(|entry| entry.payload.id != *id);
    }

    pub fn prune(&mut self, slot: Slot, pinned: &PayloadId) {
        self.pinned = Some(*pinned);
        self.entries
            .retain(|entry| entry.payload.id == *pinned || entry.inserted_in.0.abs_diff(slot.0) < LIFETIME_SLOTS);
    }
}
