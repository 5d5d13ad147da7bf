//! The cache hints of [`slotsim_types::Node::prefetch_state`]. None changes any result.

use super::Validator;
use slotsim_prefetch::prefetch_value;
use slotsim_types::StateParts;

impl Validator {
    #[inline]
    pub(super) fn prefetch_fields(&self, parts: StateParts) {
        prefetch_value(&self.proposer);
        if parts.contains(StateParts::DECISIONS) {
            prefetch_value(&self.follower);
            prefetch_value(&self.voter);
            prefetch_value(&self.custody);
        } else if parts.contains(StateParts::LATEST_PAYLOAD) {
            prefetch_value(&self.follower.payloads.gossip);
            prefetch_value(&self.follower.payloads.results);
        } else if parts.contains(StateParts::CUSTODY) {
            prefetch_value(&self.custody);
        } else {
            prefetch_value(&self.follower.chain.tree);
        }
        if parts.contains(StateParts::ATTESTATIONS) {
            prefetch_value(&self.relay);
        }
        if parts.contains(StateParts::CUSTODY) {
            prefetch_value(&self.sampler);
            prefetch_value(&self.snapshots);
        }
    }

    #[inline]
    pub(super) fn prefetch_buffers(&self, parts: StateParts) {
        if parts.contains(StateParts::LATEST_PAYLOAD) {
            self.follower.payloads.gossip.prefetch_entries(parts.contains(StateParts::ALL_PAYLOADS));
        }
        if parts.contains(StateParts::BLOCK_TREE) {
            self.follower.chain.tree.prefetch_entries();
        }
        if parts.contains(StateParts::ATTESTATIONS) {
            self.relay.prefetch_buffers();
        }
        if parts.contains(StateParts::CUSTODY) {
            self.follower.chain.prefetch_changes();
            self.custody.prefetch_buffers();
            self.sampler.prefetch_buffers();
        }
        if parts.contains(StateParts::FLUSHES) {
            self.follower.chain.prefetch_flush_actions();
        }
    }
}
