//! A builder's execution states: executing new payloads, and catching up after downtime or a lost disk.
//!
//! A builder that has fallen behind asks other builders for a snapshot, which it verifies against the pre-state root of
//! a block. If none arrives within a slot, or no request is outstanding, it also executes the saved payloads from its
//! own latest state on, or from a later coded snapshot that the validators hold (C6).

use super::snapshots::{SnapshotSearch, SnapshotServer};
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_types::{
    Blob, Block, ChainSegment, Context, Digest, ExecutionState, Message, NodeId, Output, PayloadId, PayloadPart, Read,
    ReadPurpose, Slot, Snapshot, Work, derive_index,
};
use std::{collections::VecDeque, sync::Arc};

const MAX_RECENT_STATES: usize = 8;
const SNAPSHOT_INTERVAL_SLOTS: u64 = 64;
const SNAPSHOT_SOURCE_COUNT: u64 = 2;
/// Payloads before a coded snapshot have probably expired, so they are requested only after it has had this many slots.
const CODED_SNAPSHOT_TIMEOUT_SLOTS: u32 = 4;
const REPLAY_READ_LIMIT: u32 = 64;
/// The payload cache holds this many besides the head's.
const REPLAY_PREFETCH_COUNT: usize = 3;

struct RecentState {
    root: Digest,
    state: Arc<dyn ExecutionState>,
    /// The pre-state root and the payload that gave this state; `None` for a snapshot.
    origin: Option<(Digest, PayloadId)>,
}

#[derive(Default)]
pub struct Executor {
    /// The pre-state of a durable committed block; `None` only before the start.
    saved: Option<Snapshot>,
    recent_states: VecDeque<RecentState>,
    /// Observation deadlines that have passed while the builder had no state for any block in its tree.
    lagging_slot_count: u32,
    /// The builders that were asked for a snapshot in this slot and have not answered.
    snapshot_sources: Option<Vec<NodeId>>,
    /// The payloads that were requested in this slot.
    requested_payloads: Vec<PayloadId>,
    /// Committed blocks to execute again. The pre-state of the first is `saved`.
    replay_blocks: VecDeque<Arc<Block>>,
    is_replay_read_blocked: bool,
    pub snapshot_server: SnapshotServer,
    pub snapshot_search: SnapshotSearch,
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

    pub fn find_state(&self, root: &Digest) -> Option<&Arc<dyn ExecutionState>> {
        let recent = self.recent_states.iter().rfind(|recent| recent.root == *root).map(|recent| &recent.state);
        recent.or_else(|| self.saved.as_ref().map(|saved| &saved.state).filter(|state| state.get_root() == *root))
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

    pub fn handle_deadline(&mut self) {
        self.lagging_slot_count += u32::from(self.snapshot_sources.take().is_some());
        self.requested_payloads.clear();
        self.is_replay_read_blocked = false;
        self.snapshot_server.handle_deadline();
        self.snapshot_search.handle_deadline();
    }

    pub fn advance(&mut self, context: &mut Context, follower: &mut Follower) {
        self.update_served_snapshot(follower);
        let durable_tip = follower.chain.get_durable_tip();
        if self.saved.as_ref().is_some_and(|saved| saved.slot < durable_tip.slot)
            && let Some(state) = self.find_state(&durable_tip.pre_state)
        {
            self.set_saved_state(context, Snapshot { slot: durable_tip.slot, state: state.clone() });
            self.replay_blocks.clear();
        }
        let Some(state_slot) = self.execute_unsaved_blocks(context, follower) else {
            self.lagging_slot_count = 0;
            return;
        };
        if !follower.chain.is_syncing() {
            self.request_snapshot(context, follower);
            self.snapshot_search.request_certificates(context);
            if self.lagging_slot_count > 0 || self.snapshot_sources.as_ref().is_some_and(Vec::is_empty) {
                let is_pending = self.restore_coded_snapshot(context, follower, state_slot);
                if !is_pending || self.lagging_slot_count > CODED_SNAPSHOT_TIMEOUT_SLOTS {
                    self.replay_saved_blocks(context, follower);
                }
            }
        }
    }

    /// Keeps the pre-state of the latest snapshot block for the validators, if the builder has it now.
    fn update_served_snapshot(&mut self, follower: &Follower) {
        if let Some(block) = follower.chain.get_snapshot_block()
            && !self.snapshot_server.has_state(&block.pre_state)
            && let Some(state) = self.find_state(&block.pre_state).cloned()
        {
            self.snapshot_server.set_state(state);
        }
    }

    /// Continues from a coded snapshot above `state_slot`. Returns whether one is still being retrieved.
    fn restore_coded_snapshot(&mut self, context: &mut Context, follower: &mut Follower, state_slot: Slot) -> bool {
        let mut is_pending = false;
        for snapshot in self.snapshot_search.list_candidates(follower, state_slot) {
            let payload = follower.payloads.get_payload(&snapshot);
            if let Some(state) = payload.and_then(|payload| context.backend.decode_coded_snapshot(&payload)) {
                context.charge_work(Work::Hashing { byte_count: snapshot.length });
                follower.payloads.evict_payload(&snapshot);
                if snapshot.slot <= follower.chain.get_durable_tip().slot {
                    self.set_saved_state(context, Snapshot { slot: snapshot.slot, state });
                    self.replay_blocks.clear();
                    self.is_replay_read_blocked = false;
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

    fn set_saved_state(&mut self, context: &mut Context, snapshot: Snapshot) {
        // The builders take turns, so that their snapshots do not load a shared disk at once.
        // Even spacing also keeps the latest snapshot recent, from which all builders catch up if they restart at once.
        let offset = u64::from(context.node.0) * SNAPSHOT_INTERVAL_SLOTS / u64::from(context.config.builder_count);
        let get_interval = |snapshot: &Snapshot| (snapshot.slot.0 + offset) / SNAPSHOT_INTERVAL_SLOTS;
        if self.saved.as_ref().map(get_interval) != Some(get_interval(&snapshot)) {
            context.outputs.push(Output::WriteSnapshot(snapshot.clone()));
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
            return None;
        }
        let path: Vec<_> =
            follower.chain.tree.get_path(&head.reference).iter().map(|entry| entry.block.clone()).collect();
        let Some(index) = path.iter().rposition(|block| self.find_state(&block.pre_state).is_some()) else {
            return self.saved.as_ref().map(|saved| saved.slot);
        };
        // The child's pre-state differs, so this block is proven.
        match self.execute_or_fetch(context, follower, &path[index], &[path[index + 1].builder]) {
            Some(state) if state.get_root() == path[index + 1].pre_state => {
                self.execute_unsaved_blocks(context, follower)
            }
            _ => {
                path[index + 1..].iter().any(|block| context.config.is_snapshot_block(block)).then(|| path[index].slot)
            }
        }
    }

    fn request_snapshot(&mut self, context: &mut Context, follower: &Follower) {
        let (config, node, slot) = (context.config, context.node, context.get_slot());
        self.snapshot_sources.get_or_insert_with(|| {
            let other_count = config.builder_count as usize - 1;
            let first = derive_index(config.seed, "snapshot source", &[node.0.into(), slot.0], other_count);
            let others: Vec<_> = config.iter_builders().filter(|&builder| builder != node).collect();
            let mut sources: Vec<_> = others
                .iter()
                .cycle()
                .skip(first)
                .take(other_count.min(SNAPSHOT_SOURCE_COUNT as usize))
                .copied()
                .collect();
            // The head's builder had this state when it bid.
            let head = &follower.chain.tree.get_head().block;
            if head.builder != node && !sources.contains(&head.builder) {
                sources[0] = head.builder;
            }
            sources.iter().for_each(|&source| context.send(source, Message::SnapshotRequest(head.pre_state)));
            sources
        });
    }

    pub fn serve_snapshot(&self, context: &mut Context, peer: NodeId, root: &Digest) {
        if let Some(state) = self.find_state(root) {
            context.send(peer, Message::Snapshot(state.encode_snapshot()));
        }
    }

    /// States are looked up by their recomputed root, so a wrong snapshot is never used.
    pub fn import_snapshot(&mut self, context: &mut Context, from: NodeId, snapshot: &Blob) {
        let Some(sources) = self.snapshot_sources.as_mut().filter(|sources| sources.contains(&from)) else { return };
        sources.retain(|&source| source != from);
        if let Some(state) =
            context.backend.decode_snapshot(snapshot).filter(|state| self.find_state(&state.get_root()).is_none())
        {
            self.insert_state(state, None);
        }
    }

    fn replay_saved_blocks(&mut self, context: &mut Context, follower: &mut Follower) {
        while let (Some(block), Some(child)) = (self.replay_blocks.front().cloned(), self.replay_blocks.get(1).cloned())
        {
            if child.parent_proof.is_some() && self.execute_or_fetch(context, follower, &block, &[]).is_none() {
                return self.prefetch_payloads(context, follower);
            }
            follower.payloads.evict_payload(&block.get_payload_id());
            self.update_served_snapshot(follower);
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

    /// Requests the next payloads to replay, so that their retrievals overlap.
    fn prefetch_payloads(&mut self, context: &mut Context, follower: &mut Follower) {
        let pairs = self.replay_blocks.iter().zip(self.replay_blocks.iter().skip(1));
        let proven = pairs.filter(|(_, child)| child.parent_proof.is_some()).map(|(block, _)| block.get_payload_id());
        for payload in proven.take(REPLAY_PREFETCH_COUNT).collect::<Vec<_>>() {
            self.request_payload(context, follower, payload, &[]);
        }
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
