//! A builder's part in coded snapshots: supplying them to validators (C2), and recovering its state from one (C6).

use crate::follower::Follower;
use slotsim_spec::blocks::validate_snapshot_certificate;
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, Digest, ExecutionState, MAX_SNAPSHOT_PAGE_COUNT, MIN_SNAPSHOT_PAGE_COUNT, Message, NodeId,
    PayloadId, SNAPSHOT_DOWNLOADS_PER_SLOT, Slot, Snapshot, SnapshotCertificate,
};
use std::{collections::BTreeMap, sync::Arc};

/// Leaves room for the validators whose own builder is down or faulty.
const MAX_PAGES_PER_SLOT: u32 = 2 * SNAPSHOT_DOWNLOADS_PER_SLOT * MIN_SNAPSHOT_PAGE_COUNT;
/// A state that another builder downloads is kept for this many slots after its latest request.
const UPLOAD_LIFETIME_SLOTS: u64 = 16;
/// The number of such states that are kept at once.
const MAX_UPLOAD_COUNT: usize = 4;
/// With a third of the validators down, none of this many answers once in 81 slots.
const CERTIFICATE_SOURCE_COUNT: u64 = 4;
/// Validators hold the shards of the latest certified snapshot, or else those of the one before.
const MAX_CANDIDATES: usize = 2;

/// The pre-states of the open snapshot blocks (C1), oldest first. They follow from the chain alone.
#[derive(Default, Saveable)]
pub struct OpenSnapshots(pub Vec<Snapshot>);

impl OpenSnapshots {
    pub fn open_snapshot(&mut self, config: &Config, snapshot: Snapshot) {
        self.0.retain(|open| config.outranks_snapshot(open.slot, snapshot.slot));
        self.0.push(snapshot);
    }
}

/// Serves the pages of states to validators and other builders.
#[derive(Default, Saveable)]
pub struct SnapshotServer {
    open_snapshots: OpenSnapshots,
    /// The states that builders are downloading, each with the slot of its latest request, in that order.
    uploads: Vec<(Arc<dyn ExecutionState>, Slot)>,
    /// The pages sent to validators in this slot.
    sent_page_count: u32,
    /// The pages sent to each validator since the last slot below the limit, so that none crowds out the others.
    sent_page_counts: BTreeMap<NodeId, u32>,
}

fn send_page(context: &mut Context, recipient: NodeId, state: &dyn ExecutionState, page_index: u32) {
    if let Some(page) = state.get_snapshot_page(page_index) {
        context.send(recipient, Message::Snapshot(Box::new(page)));
    }
}

impl SnapshotServer {
    pub fn get_latest_slot(&self) -> Slot {
        self.open_snapshots.0.last().map_or(Slot::GENESIS, |snapshot| snapshot.slot)
    }

    pub fn open_snapshot(&mut self, config: &Config, snapshot: Snapshot) {
        self.open_snapshots.open_snapshot(config, snapshot);
    }

    /// Returns the state to write to the disk for `saved`. With retention, that is an open snapshot at most two download
    /// windows before `saved`, if there is one, because the replay after a restart yields only later states.
    pub fn select_stored_state(&self, config: &Config, saved: &Snapshot) -> Snapshot {
        let slots = saved.slot - 2 * config.get_snapshot_window()..=saved.slot;
        let open = self.open_snapshots.0.iter().find(|open| slots.contains(&open.slot));
        open.filter(|_| config.custody_retention_slots.is_some()).unwrap_or(saved).clone()
    }

    pub fn serve_validator(&mut self, context: &mut Context, validator: NodeId, root: &Digest, page_index: u32) {
        let page_count = self.sent_page_counts.entry(validator).or_default();
        if let Some(snapshot) = self.open_snapshots.0.iter().find(|snapshot| snapshot.state.get_root() == *root)
            && self.sent_page_count < MAX_PAGES_PER_SLOT
            && *page_count < MAX_SNAPSHOT_PAGE_COUNT
        {
            self.sent_page_count += 1;
            *page_count += 1;
            send_page(context, validator, &*snapshot.state, page_index);
        }
    }

    pub fn find_upload(&self, root: &Digest) -> Option<&Arc<dyn ExecutionState>> {
        self.uploads.iter().map(|(state, _)| state).find(|state| state.get_root() == *root)
    }

    /// Sends a page of `state`, and keeps `state` for the rest of a download that outlasts the executor's use of it.
    pub fn serve_builder(
        &mut self,
        context: &mut Context,
        builder: NodeId,
        state: Arc<dyn ExecutionState>,
        page_index: u32,
    ) {
        send_page(context, builder, &*state, page_index);
        self.uploads.retain(|(upload, _)| upload.get_root() != state.get_root());
        self.uploads.push((state, context.get_slot()));
        self.uploads.drain(..self.uploads.len().saturating_sub(MAX_UPLOAD_COUNT));
    }

    pub fn handle_deadline(&mut self, slot: Slot) {
        self.uploads.retain(|(_, request_slot)| request_slot.0.abs_diff(slot.0) < UPLOAD_LIFETIME_SLOTS);
        if std::mem::take(&mut self.sent_page_count) < MAX_PAGES_PER_SLOT {
            self.sent_page_counts.clear();
        }
    }
}

/// Finds the certified snapshots from which a builder that lacks the current state can recover it.
#[derive(Default, Saveable)]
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
        if !self.sources.is_empty() {
            return;
        }
        for rank in 0..CERTIFICATE_SOURCE_COUNT {
            let counters = [node.0.into(), slot.0, rank];
            let source = config.draw_validator_by_stake("certificate source", &counters);
            self.sources.push(source);
            context.send(source, Message::SnapshotCertificateRequest);
        }
    }

    pub fn add_certificate(&mut self, context: &mut Context, from: NodeId, certificate: &SnapshotCertificate) {
        let index = self.candidates.partition_point(|candidate| candidate.slot >= certificate.snapshot.slot);
        if self.sources.contains(&from)
            && index < MAX_CANDIDATES
            && !self.candidates.contains(&certificate.snapshot)
            && validate_snapshot_certificate(context, certificate).is_ok()
        {
            self.candidates.insert(index, certificate.snapshot);
            self.candidates.truncate(MAX_CANDIDATES);
        }
    }

    /// Returns whether a snapshot is certified above the head, so that the chain is not yet downloaded.
    pub fn has_candidate_above_head(&self, follower: &Follower) -> bool {
        self.candidates.first().is_some_and(|candidate| candidate.slot > follower.chain.tree.get_head().reference.slot)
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
