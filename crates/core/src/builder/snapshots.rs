//! A builder's part in coded snapshots: supplying them to validators (C2), and recovering its state from one (C6).

use crate::chain::validation::verify_snapshot_certificate;
use crate::follower::Follower;
use slotsim_types::{
    Bitmap, Context, Digest, ExecutionState, Message, NodeId, PayloadId, SNAPSHOT_DOWNLOADS_PER_SLOT, Slot,
    SnapshotCertificate, derive_index,
};
use std::sync::Arc;

/// Leaves room for the validators whose own builder is down or faulty.
const MAX_UPLOADS_PER_SLOT: u32 = 2 * SNAPSHOT_DOWNLOADS_PER_SLOT;
/// With a third of the validators down, none of this many answers once in 81 slots.
const CERTIFICATE_SOURCE_COUNT: u64 = 4;
/// Validators hold the shards of the latest certified snapshot, or else those of the one before.
const MAX_CANDIDATES: usize = 2;

/// Serves the pre-state of the latest snapshot block.
#[derive(Default)]
pub struct SnapshotServer {
    state: Option<Arc<dyn ExecutionState>>,
    upload_count: u32,
    /// The validators that were served since the last slot with spare uploads. They cannot crowd out the others.
    recipients: Bitmap,
}

impl SnapshotServer {
    pub fn has_state(&self, root: &Digest) -> bool {
        self.state.as_ref().is_some_and(|state| state.get_root() == *root)
    }

    pub fn set_state(&mut self, state: Arc<dyn ExecutionState>) {
        self.state = Some(state);
    }

    pub fn serve_snapshot(&mut self, context: &mut Context, validator: NodeId, root: &Digest) {
        if let Some(state) = self.state.as_ref().filter(|state| state.get_root() == *root)
            && self.upload_count < MAX_UPLOADS_PER_SLOT
            && !self.recipients.contains(validator)
        {
            self.upload_count += 1;
            self.recipients.insert(validator);
            context.send(validator, Message::Snapshot(state.encode_snapshot()));
        }
    }

    pub fn handle_deadline(&mut self) {
        if std::mem::take(&mut self.upload_count) < MAX_UPLOADS_PER_SLOT {
            self.recipients = Bitmap::default();
        }
    }
}

/// Finds the certified snapshots from which a builder that lacks the current state can recover it.
#[derive(Default)]
pub struct SnapshotSearch {
    /// The highest certified snapshots, highest first.
    candidates: Vec<PayloadId>,
    /// The validators that were asked in this slot.
    sources: Vec<NodeId>,
}

impl SnapshotSearch {
    /// Asks a few validators for their certificates, at most once a slot.
    pub fn request_certificates(&mut self, context: &mut Context) {
        let (config, node, slot) = (context.config, context.node, context.get_slot());
        if config.get_snapshot_interval().is_none() || !self.sources.is_empty() {
            return;
        }
        for rank in 0..CERTIFICATE_SOURCE_COUNT {
            let counters = [node.0.into(), slot.0, rank];
            let index = derive_index(config.seed, "certificate source", &counters, config.validator_count as usize);
            self.sources.push(NodeId(index as u32));
            context.send(NodeId(index as u32), Message::SnapshotCertificateRequest);
        }
    }

    pub fn add_certificate(&mut self, context: &mut Context, from: NodeId, certificate: &SnapshotCertificate) {
        let index = self.candidates.partition_point(|candidate| candidate.slot >= certificate.snapshot.slot);
        if self.sources.contains(&from)
            && index < MAX_CANDIDATES
            && !self.candidates.contains(&certificate.snapshot)
            && verify_snapshot_certificate(context, certificate)
        {
            self.candidates.insert(index, certificate.snapshot);
            self.candidates.truncate(MAX_CANDIDATES);
        }
    }

    /// Returns the snapshots above `state_slot` and up to the head, highest first.
    pub fn list_candidates(&self, follower: &Follower, state_slot: Slot) -> Vec<PayloadId> {
        let slots = state_slot + 1..=follower.chain.tree.get_head().reference.slot;
        self.candidates.iter().copied().filter(|candidate| slots.contains(&candidate.slot)).collect()
    }

    pub fn handle_deadline(&mut self) {
        self.sources.clear();
    }
}
