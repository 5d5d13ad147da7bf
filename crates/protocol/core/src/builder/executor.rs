//! A builder's execution states: executing new payloads, and catching up after downtime or a lost disk.
//!
//! A builder that has fallen behind asks other builders for a snapshot, which it verifies against the pre-state root of
//! a block. If none arrives within a slot, or no request is outstanding, it also executes the saved payloads from its
//! own latest state on, or from a later coded snapshot that the validators hold (C6).

use super::snapshots::{SnapshotSearch, SnapshotServer};
use crate::follower::Follower;
use crate::payloads::Requester;
use crate::state_download::{StateDownload, is_downlink_slow};
use slotsim_spec::draws;
use slotsim_spec::recovery::estimate_transfer_slots;
use slotsim_state::Saveable;
use slotsim_types::{
    Block, ChainSegment, Context, Digest, ExecutionState, NodeId, Output, PayloadId, PayloadPart, Read, ReadPurpose,
    SNAPSHOT_BYTES, Slot, Snapshot, SnapshotPage, Work,
};
use std::{collections::VecDeque, sync::Arc};

const MAX_RECENT_STATES: usize = 8;
/// If a flush takes more slots than this, the saved state advances in steps.
const MAX_UNFLUSHED_STATES: usize = 16;
const SNAPSHOT_INTERVAL_SLOTS: u64 = 64;
const SNAPSHOT_SOURCE_COUNT: usize = 2;
/// Payloads before a coded snapshot have probably expired, so they are requested only after it has had this many slots.
const CODED_SNAPSHOT_TIMEOUT_SLOTS: u32 = 4;
const REPLAY_READ_LIMIT: u32 = 512;
/// The number of payloads that a replay retrieves at a time. The upper bound leaves a few retrievals to clients.
const REPLAY_WINDOW_RANGE: (usize, usize) = (3, 14);

/// The download of a recent state from other builders.
#[derive(Saveable)]
struct PeerDownload {
    download: StateDownload,
    /// The slot of a durable committed block with this pre-state, once there is one.
    committed_slot: Option<Slot>,
}

#[derive(Saveable)]
struct RecentState {
    root: Digest,
    state: Arc<dyn ExecutionState>,
    /// The pre-state root and the payload that gave this state; `None` for a snapshot.
    origin: Option<(Digest, PayloadId)>,
}

#[derive(Default, Saveable)]
pub struct Executor {
    /// The pre-state of a durable committed block; `None` only before the start.
    saved: Option<Snapshot>,
    recent_states: VecDeque<RecentState>,
    /// The pre-states of committed blocks that are not durable yet. On a slow disk they outlast `recent_states`.
    unflushed_states: VecDeque<Snapshot>,
    /// Observation deadlines that have passed while the builder had no state for any block in its tree.
    lagging_slot_count: u32,
    /// Whether that has been the case in this slot.
    has_lagged: bool,
    peer_download: Option<PeerDownload>,
    /// On a slow downlink, twice the age of the downloaded state when it arrived. No further download starts unless the
    /// replay falls this many slots behind.
    max_replay_lag_slots: Option<u64>,
    /// The payloads that were requested in this slot.
    requested_payloads: Vec<PayloadId>,
    /// Committed blocks to execute again. The pre-state of the first is `saved`.
    replay_blocks: VecDeque<Arc<Block>>,
    is_replay_read_blocked: bool,
    /// The missing payloads of the next `replay_blocks`, whose retrievals may be running.
    replay_retrievals: Vec<PayloadId>,
    /// The payloads that were replayed in the previous slot, and in this one.
    replayed_counts: [usize; 2],
    /// The slots of this recovery in which the replay has waited for a payload, and whether it has in this slot.
    replay_slot_count: usize,
    has_replay_waited: bool,
    /// Whether a validator's upload has timed out during that replay. Latency alone does not cause that.
    has_upload_timed_out: bool,
    /// The payloads that were replayed in this recovery, up to the latest deadline.
    total_replayed_count: usize,
    pub snapshot_server: SnapshotServer,
    pub snapshot_search: SnapshotSearch,
}

/// Like [`estimate_transfer_slots`], unless this builder's downlink is the slower link.
fn estimate_retrieval_slots(context: &Context, byte_count: u64) -> f64 {
    let (config, download_time) = (context.config, context.config.get_download_time(context.node, byte_count as usize));
    estimate_transfer_slots(config, byte_count).max(2.0 * download_time as f64 / config.timing.slot_duration as f64)
}

impl Executor {
    pub fn start(&mut self, context: &Context, follower: &Follower, snapshot: Option<Snapshot>) {
        // A snapshot is written apart from the chain, so after a crash it may be ahead of it.
        let snapshot = snapshot.filter(|snapshot| snapshot.slot <= follower.chain.get_tip_slot());
        let create_genesis =
            || Snapshot { slot: follower.protocol.genesis.slot, state: context.backend.create_genesis_state() };
        self.saved = Some(snapshot.unwrap_or_else(create_genesis));
    }

    pub fn get_saved_state(&self) -> Option<&Snapshot> {
        self.saved.as_ref()
    }

    /// Returns whether the builder needs a snapshot or a replay to reach the head's pre-state.
    pub fn is_recovering(&self) -> bool {
        self.has_lagged || self.lagging_slot_count > 0
    }

    pub fn find_state(&self, root: &Digest) -> Option<&Arc<dyn ExecutionState>> {
        let recent = self.recent_states.iter().rfind(|recent| recent.root == *root).map(|recent| &recent.state);
        let mut committed = self.saved.iter().chain(&self.unflushed_states).map(|snapshot| &snapshot.state);
        recent.or_else(|| committed.find(|state| state.get_root() == *root))
    }

    pub fn find_post_state(&self, block: &Block) -> Option<&Arc<dyn ExecutionState>> {
        let origin = Some((block.pre_state, block.get_payload_id()));
        self.recent_states.iter().rfind(|recent| recent.origin == origin).map(|recent| &recent.state)
    }

    fn insert_state(&mut self, state: Arc<dyn ExecutionState>, origin: Option<(Digest, PayloadId)>) {
        if self.recent_states.len() == MAX_RECENT_STATES {
            self.recent_states.pop_front();
        }
        self.recent_states.push_back(RecentState { root: state.get_root(), state, origin });
    }

    /// Returns the state after the payload of `block`, if the builder has that payload and the block's pre-state.
    pub fn execute_block(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        block: &Block,
    ) -> Option<Arc<dyn ExecutionState>> {
        if let Some(state) = self.find_post_state(block) {
            return Some(state.clone());
        }
        let payload = follower.payloads.get_payload(&block.get_payload_id())?;
        let state = self.find_state(&block.pre_state)?.execute(&payload);
        context.charge_work(Work::Execution { byte_count: block.payload_length });
        self.insert_state(state.clone(), Some((block.pre_state, payload.id)));
        Some(state)
    }

    /// Like [`Self::execute_block`], but also requests a missing payload, at most once a slot.
    pub fn execute_or_fetch(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        block: &Block,
        sources: &[NodeId],
    ) -> Option<Arc<dyn ExecutionState>> {
        let state = self.execute_block(context, follower, block);
        if state.is_none() {
            self.request_payload(context, follower, block.get_payload_id(), sources);
        }
        state
    }

    fn request_payload(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        payload: PayloadId,
        sources: &[NodeId],
    ) {
        if !self.requested_payloads.contains(&payload) {
            self.requested_payloads.push(payload);
            follower.payloads.retrieve(context, payload, Requester::Local(PayloadPart::Whole), sources);
        }
    }

    pub fn handle_deadline(&mut self, context: &Context) {
        self.lagging_slot_count += u32::from(std::mem::take(&mut self.has_lagged));
        self.peer_download.take_if(|peer| !peer.download.is_progressing(context));
        self.replay_slot_count += usize::from(std::mem::take(&mut self.has_replay_waited));
        self.total_replayed_count += self.replayed_counts[1];
        self.replayed_counts = [self.replayed_counts[1], 0];
        self.requested_payloads.clear();
        self.is_replay_read_blocked = false;
        self.snapshot_server.handle_deadline(context.get_slot());
        self.snapshot_search.handle_deadline();
    }

    pub fn advance(&mut self, context: &mut Context, follower: &mut Follower) {
        self.open_snapshot(context, follower);
        let durable_tip = follower.chain.get_durable_tip();
        if let Some(peer) = self.peer_download.as_mut().filter(|peer| peer.download.root == durable_tip.pre_state) {
            peer.committed_slot = Some(durable_tip.slot);
        }
        if self.saved.as_ref().is_some_and(|saved| saved.slot < durable_tip.slot)
            && let Some(state) = self.find_state(&durable_tip.pre_state)
        {
            self.set_saved_state(context, Snapshot { slot: durable_tip.slot, state: state.clone() });
            self.replay_blocks.clear();
        }
        self.update_unflushed_states(context, follower);
        let Some(state_slot) = self.execute_unsaved_blocks(context, follower) else {
            (self.lagging_slot_count, self.peer_download, self.max_replay_lag_slots) = (0, None, None);
            (self.replay_slot_count, self.total_replayed_count, self.has_upload_timed_out) = (0, 0, false);
            follower.payloads.set_snapshots(context, &[]);
            return;
        };
        if !follower.chain.is_syncing() && !self.snapshot_search.has_candidate_above_head(follower) {
            self.request_snapshot(context, follower);
            self.snapshot_search.request_certificates(context);
            // On a slow downlink, the responses of validators would crowd out the pages.
            let is_downlink_busy = is_downlink_slow(context)
                && self.peer_download.as_ref().is_some_and(|peer| peer.download.has_recent_page(context));
            if (self.lagging_slot_count > 0 || context.config.builder_count == 1) && !is_downlink_busy {
                self.recover_from_validators(context, follower, state_slot);
            }
        }
    }

    /// Saves the states whose blocks have become durable, and keeps that of the tip until it has.
    fn update_unflushed_states(&mut self, context: &mut Context, follower: &Follower) {
        let (tip, durable_slot) = (&follower.chain.tree.get_tip().block, follower.chain.get_durable_tip().slot);
        while let Some(snapshot) = self.unflushed_states.pop_front_if(|snapshot| snapshot.slot <= durable_slot) {
            if self.saved.as_ref().is_some_and(|saved| saved.slot < snapshot.slot) {
                self.restart_replay(context, snapshot);
            }
        }
        if self.unflushed_states.back().map_or(durable_slot, |snapshot| snapshot.slot) < tip.slot
            && self.unflushed_states.len() < MAX_UNFLUSHED_STATES
            && let Some(state) = self.find_state(&tip.pre_state).cloned()
        {
            self.unflushed_states.push_back(Snapshot { slot: tip.slot, state });
        }
    }

    /// C6: rebuilds a coded snapshot above `state_slot`, if there is one, and replays the saved payloads.
    fn recover_from_validators(&mut self, context: &mut Context, follower: &mut Follower, state_slot: Slot) {
        let shard_bytes = context.config.get_shard_length(SNAPSHOT_BYTES).into();
        let delay_slots = follower.chain.recovery_order.get_delay_slots(context, shard_bytes);
        let Some(elapsed_slots) = self.lagging_slot_count.checked_sub(delay_slots) else { return };
        let timeout_slots = CODED_SNAPSHOT_TIMEOUT_SLOTS + estimate_transfer_slots(context.config, shard_bytes) as u32;
        if (!self.restore_coded_snapshot(context, follower, state_slot) || elapsed_slots > timeout_slots)
            && elapsed_slots >= self.get_replay_delay_slots(context, follower)
        {
            self.replay_saved_blocks(context, follower);
        } else if self.is_replay_slow() {
            // Each of its retrievals would go on to request a copy from every rebuilder.
            for payload in std::mem::take(&mut self.replay_retrievals) {
                follower.payloads.cancel_local_request(&payload);
            }
        }
    }

    /// Returns whether this recovery has replayed less than one full window a slot, over congested connections.
    fn is_replay_slow(&self) -> bool {
        self.has_upload_timed_out && self.total_replayed_count < self.replay_slot_count * REPLAY_WINDOW_RANGE.1
    }

    /// Returns the further delay for the payloads that remain to be replayed, whose mean length is that of `replay_blocks`.
    fn get_replay_delay_slots(&self, context: &Context, follower: &Follower) -> u32 {
        let Some(first) = self.replay_blocks.front() else { return 0 };
        let read_bytes: u64 = self.replay_blocks.iter().map(|block| u64::from(block.payload_length)).sum();
        let slot_count = follower.chain.get_tip_slot().0 - first.slot.0;
        // Validators send each payload twice: as shards to a rebuilder, and whole to this builder.
        let total_bytes = 2 * slot_count * read_bytes / self.replay_blocks.len() as u64;
        let order = &follower.chain.recovery_order;
        let delay_slots = order.get_delay_slots(context, total_bytes / u64::from(context.config.validator_count));
        // Packet loss makes links slower than their rates show. A builder that measures that leaves its predecessors the
        // time for a replay of one minimal window a slot.
        let slow_replay_slots =
            if self.is_replay_slow() { (slot_count / REPLAY_WINDOW_RANGE.0 as u64) as u32 } else { 0 };
        delay_slots.max(order.count_earlier_rounds(context) * slow_replay_slots)
    }

    /// Keeps the pre-state of the latest snapshot block for the validators, if the builder has it now.
    fn open_snapshot(&mut self, context: &Context, follower: &Follower) {
        if let Some(block) = follower.chain.get_snapshot_block()
            && block.slot > self.snapshot_server.get_latest_slot()
            && let Some(state) = self.find_state(&block.pre_state).cloned()
        {
            self.snapshot_server.open_snapshot(context.config, Snapshot { slot: block.slot, state });
        }
    }

    /// Continues from a coded snapshot above `state_slot`. Returns whether one is still being retrieved.
    fn restore_coded_snapshot(&mut self, context: &mut Context, follower: &mut Follower, state_slot: Slot) -> bool {
        let mut is_pending = false;
        let candidates = self.snapshot_search.list_candidates(follower, state_slot);
        follower.payloads.set_snapshots(context, &candidates);
        for snapshot in candidates {
            let payload = follower.payloads.get_payload(&snapshot);
            if let Some(state) = payload.and_then(|payload| context.backend.decode_coded_snapshot(&payload)) {
                context.charge_work(Work::Hashing { byte_count: snapshot.length });
                follower.payloads.evict_payload(&snapshot);
                if snapshot.slot <= follower.chain.get_durable_tip().slot {
                    self.restart_replay(context, Snapshot { slot: snapshot.slot, state });
                } else {
                    // A peer can supply the blocks and withhold their vote certificate.
                    self.insert_state(state, None);
                }
                self.execute_unsaved_blocks(context, follower);
                break;
            }
            self.request_payload(context, follower, snapshot, &[]);
            is_pending = true;
        }
        is_pending
    }

    fn restart_replay(&mut self, context: &mut Context, snapshot: Snapshot) {
        self.set_saved_state(context, snapshot);
        self.replay_blocks.clear();
        self.is_replay_read_blocked = false;
    }

    fn set_saved_state(&mut self, context: &mut Context, snapshot: Snapshot) {
        // The builders take turns, so that their snapshots do not load a shared disk at once.
        // Even spacing also keeps the latest snapshot recent, from which all builders catch up if they restart at once.
        let offset = u64::from(context.node.0) * SNAPSHOT_INTERVAL_SLOTS / u64::from(context.config.builder_count);
        let get_interval = |snapshot: &Snapshot| (snapshot.slot.0 + offset) / SNAPSHOT_INTERVAL_SLOTS;
        if self.saved.as_ref().map(get_interval) != Some(get_interval(&snapshot)) {
            let stored = self.snapshot_server.select_stored_state(context.config, &snapshot);
            context.outputs.push(Output::WriteSnapshot(stored));
        }
        self.saved = Some(snapshot);
    }

    /// Executes the proven ancestors of the head, and the head once it has a proof. Returns the slot of the latest
    /// known pre-state if the builder lags: it has the pre-state of none of them, or needs a payload that may be deleted.
    fn execute_unsaved_blocks(&mut self, context: &mut Context, follower: &mut Follower) -> Option<Slot> {
        let head = follower.chain.tree.get_head();
        if self.find_state(&head.block.pre_state).is_some() {
            if head.proof.is_some() {
                self.execute_block(context, follower, &head.block);
            }
            follower.payloads.reserve_cache_entries(0);
            return None;
        }
        let iter_blocks = || follower.chain.tree.iter_ancestors(&head.reference).map(|entry| &entry.block);
        let Some(depth) = iter_blocks().position(|block| self.find_state(&block.pre_state).is_some()) else {
            return self.saved.as_ref().map(|saved| saved.slot);
        };
        let mut path: Vec<_> = iter_blocks().take(depth + 1).cloned().collect();
        path.reverse();
        // The child's pre-state differs, so this block is proven.
        match self.execute_or_fetch(context, follower, &path[0], &[path[1].builder]) {
            Some(state) if state.get_root() == path[1].pre_state => self.execute_unsaved_blocks(context, follower),
            _ => {
                self.request_unsaved_payloads(context, follower, &path);
                path[1..].iter().any(|block| context.config.is_snapshot_block(block)).then(|| path[0].slot)
            }
        }
    }

    /// Requests the next payloads of the proven blocks of `path`, so that their retrievals overlap. A stall of the votes
    /// makes `path` long. The window is what a validator's uplink sends in half a slot, as at the start of a replay.
    fn request_unsaved_payloads(&mut self, context: &mut Context, follower: &mut Follower, path: &[Arc<Block>]) {
        // While the chain is incomplete, or beyond the retention, a snapshot may replace these payloads.
        // No payload expires during a stall, in which the head is recent and no later snapshot is certified.
        let has_later_snapshot = !self.snapshot_search.list_candidates(follower, path[0].slot).is_empty();
        let block = if has_later_snapshot { &path[0] } else { &follower.chain.tree.get_head().block };
        let may_have_expired = |retention_slots| block.slot + retention_slots < context.get_slot();
        if follower.chain.is_syncing() || context.config.custody_retention_slots.is_some_and(may_have_expired) {
            return;
        }
        let proven = path.windows(2).filter(|pair| pair[1].parent_proof.is_some());
        let mut byte_count = 0;
        for payload in proven.map(|pair| pair[0].get_payload_id()).take(REPLAY_WINDOW_RANGE.1) {
            byte_count += u64::from(payload.length);
            if estimate_retrieval_slots(context, byte_count) > 1.0 {
                break;
            }
            if follower.payloads.get_payload(&payload).is_none() {
                follower.payloads.reserve_cache_entries(2 * REPLAY_WINDOW_RANGE.1);
                self.request_payload(context, follower, payload, &[]);
            }
        }
    }

    /// Starts or continues the download from other builders, with other sources in each slot.
    fn request_snapshot(&mut self, context: &mut Context, follower: &Follower) {
        let (config, node, slot) = (context.config, context.node, context.get_slot());
        let is_replay_close = (self.saved.as_ref().zip(self.max_replay_lag_slots))
            .is_some_and(|(saved, max_lag_slots)| slot < saved.slot + max_lag_slots);
        if std::mem::replace(&mut self.has_lagged, true) || config.builder_count == 1 || is_replay_close {
            return;
        }
        let mut sources: Vec<_> =
            draws::iter_snapshot_sources(config, node, slot).take(SNAPSHOT_SOURCE_COUNT).collect();
        // The head's builder had this state when it bid.
        let head = &follower.chain.tree.get_head().block;
        if head.builder != node && !sources.contains(&head.builder) {
            sources[0] = head.builder;
        }
        let create_download = || PeerDownload { download: StateDownload::new(head.pre_state), committed_slot: None };
        let download = &mut self.peer_download.get_or_insert_with(create_download).download;
        download.expire_requests(context);
        // Only the builders that have sent a page keep an older state.
        let responders = download.list_responders();
        download.request_pages(context, if responders.is_empty() { &sources } else { &responders });
    }

    pub fn serve_snapshot_page(&mut self, context: &mut Context, peer: NodeId, root: &Digest, page_index: u32) {
        if context.config.is_validator(peer) {
            self.snapshot_server.serve_validator(context, peer, root, page_index);
        } else if let Some(state) = self.find_state(root).or_else(|| self.snapshot_server.find_upload(root)).cloned() {
            self.snapshot_server.serve_builder(context, peer, state, page_index);
        }
    }

    pub fn import_snapshot_page(&mut self, context: &mut Context, from: NodeId, page: SnapshotPage) {
        let Some(peer) = &mut self.peer_download else { return };
        let snapshot = peer.download.add_page(context, from, page);
        let Some(state) = snapshot.and_then(|snapshot| context.backend.decode_snapshot(&snapshot)) else { return };
        // After a slow download, the state is older than every block in the tree.
        if let Some(slot) = self.peer_download.take().and_then(|peer| peer.committed_slot)
            && self.saved.as_ref().is_some_and(|saved| saved.slot < slot)
        {
            self.max_replay_lag_slots = is_downlink_slow(context).then(|| 2 * (context.get_slot() - slot.0).0);
            self.restart_replay(context, Snapshot { slot, state });
        } else {
            self.insert_state(state, None);
        }
    }

    fn replay_saved_blocks(&mut self, context: &mut Context, follower: &mut Follower) {
        while let (Some(block), Some(child)) = (self.replay_blocks.front().cloned(), self.replay_blocks.get(1).cloned())
        {
            if child.parent_proof.is_some() && self.execute_or_fetch(context, follower, &block, &[]).is_none() {
                self.has_replay_waited = true;
                self.has_upload_timed_out |= follower.payloads.has_slow_source();
                return self.request_next_payloads(context, follower);
            }
            self.replayed_counts[1] += usize::from(child.parent_proof.is_some());
            follower.payloads.evict_payload(&block.get_payload_id());
            self.open_snapshot(context, follower);
            let Some(state) = self.find_state(&child.pre_state).cloned() else { return };
            self.set_saved_state(context, Snapshot { slot: child.slot, state });
            self.replay_blocks.pop_front();
        }
        if let Some(saved) = &self.saved
            && saved.slot < follower.chain.get_durable_tip().slot
            && !std::mem::replace(&mut self.is_replay_read_blocked, true)
        {
            let read = Read::Chain { after_slot: saved.slot - 1, limit: REPLAY_READ_LIMIT };
            context.outputs.push(Output::Read { purpose: ReadPurpose::Replay, read });
        }
    }

    /// Requests the next payloads to replay, so that their retrievals overlap. The window starts at what a validator's
    /// uplink sends in half a slot. It grows only while a retrieval takes less than two thirds of its timeout of one slot,
    /// so it does not congest slow links. Up to a further window of payloads may wait behind one that is slow.
    fn request_next_payloads(&mut self, context: &mut Context, follower: &mut Follower) {
        let (min_window, max_window) = REPLAY_WINDOW_RANGE;
        let pairs = self.replay_blocks.iter().zip(self.replay_blocks.iter().skip(1));
        let proven = pairs.filter(|(_, child)| child.parent_proof.is_some()).map(|(block, _)| block.get_payload_id());
        let mut payloads: Vec<_> = proven.take(2 * max_window).collect();
        let max_length = payloads.iter().map(|payload| payload.length).max().unwrap_or(0);
        let payloads_per_slot = self.replayed_counts[0].max(self.replayed_counts[1]);
        // Until one has arrived the payloads may have expired, and their retrievals would keep out those of a snapshot.
        let transfer_slots = estimate_retrieval_slots(context, max_length.into());
        let initial_window = if payloads_per_slot > 0 { (1.0 / transfer_slots) as usize } else { 0 };
        let window = (2 * payloads_per_slot / 3).max(initial_window).clamp(min_window, max_window);
        follower.payloads.reserve_cache_entries(2 * max_window);
        payloads.truncate(2 * window);
        payloads.retain(|payload| follower.payloads.get_payload(payload).is_none());
        for &payload in payloads.iter().take(window) {
            self.request_payload(context, follower, payload, &[]);
        }
        self.replay_retrievals = payloads;
    }

    /// A read that yields no two blocks is repeated only in the next slot.
    pub fn handle_replay_read(&mut self, segment: Option<ChainSegment>) {
        if let Some(segment) = segment.filter(|segment| segment.blocks.len() >= 2)
            && self.saved.as_ref().is_some_and(|saved| saved.slot <= segment.blocks[0].slot)
        {
            (self.replay_blocks, self.is_replay_read_blocked) = (segment.blocks.into(), false);
        }
    }
}
