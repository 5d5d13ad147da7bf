//! Fetching of blocks that a certificate or an observation names, with their ancestors (O2, R3).

use super::{Chain, read_ahead::ReadAhead, recovery_order::RecoveryOrder, serve, sync_window::SyncWindow};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, BlockRef, ChainSegment, Context, Expiry, Message, Nanos, NodeId, NodeTime, Slot, Statement,
    StatementKind, Timer, derive_index,
};
use std::sync::Arc;

const MAX_TARGETS: usize = 8;
/// Requests without progress after which a target is dropped. The next certificate starts a new one.
const MAX_FAILURES_PER_CERTIFICATE: u32 = 10;
/// Lower, because a faulty validator can name a block that does not exist.
const MAX_FAILURES_PER_OBSERVATION: u32 = 3;
/// From this many failures on, a request goes to as many further signers. Half of a certificate's signers can be down,
/// and with exactly a quorum up, one node that draws them one by one for too long costs a slot.
const PARALLEL_REQUEST_COUNT: u32 = 3;

#[derive(Saveable)]
struct Target {
    /// A verified certificate, or unverified observations. Its signers are likely to have the block.
    aggregate: Arc<Aggregate>,
    peer: NodeId,
    failure_count: u32,
    /// `peer` answered the previous request.
    is_answered: bool,
}

impl Target {
    fn is_certificate(&self) -> bool {
        !matches!(self.aggregate.statement.kind, StatementKind::Observation(_))
    }

    fn draw_signer(&self, context: &Context, counters: &[u64]) -> NodeId {
        let signers = &self.aggregate.signers;
        let index = derive_index(context.config.seed, "sync peer", counters, signers.len());
        signers.iter().nth(index).unwrap_or(self.peer)
    }

    /// Returns the timeout of a request for `block_count` blocks.
    fn get_timeout(&self, context: &Context, block_count: u64) -> Nanos {
        let config = context.config;
        let block_count = block_count.min(serve::get_read_limit(config, self.peer).into());
        let byte_count = (block_count * serve::estimate_block_bytes(config)) as usize;
        let transfer_time =
            config.get_upload_time(self.peer, byte_count) + config.get_download_time(context.node, byte_count);
        (config.timing.relay_timeout + transfer_time) * (1 + i64::from(self.failure_count.min(3)))
    }
}

/// Apart from `read_ahead`, the sync waits for one request, possibly to several peers, and it is for the first target.
#[derive(Default, Saveable)]
pub struct Synchronizer {
    targets: Vec<Target>,
    /// The slot of the last block of the previous response, while responses keep extending the chain.
    cursor: Slot,
    request_id: u64,
    /// C6: the slot in which a long catch-up started, and the bytes that were missing then.
    catch_up_start: Option<(Slot, u64)>,
    read_ahead: ReadAhead,
    /// Also holds the requests that have timed out. Only retries wait for it.
    window: SyncWindow,
}

impl Synchronizer {
    /// C6: returns whether this node is a builder that must still ask builders with lower indices for `block_count` blocks.
    fn update_delay(&mut self, context: &Context, order: &RecoveryOrder, block_count: u64) -> bool {
        if block_count < serve::MIN_SEGMENT_BLOCKS {
            self.catch_up_start = None;
            return false;
        }
        let (slot, byte_count) = (context.get_slot(), block_count * serve::estimate_block_bytes(context.config));
        let (first_slot, byte_count) = *self.catch_up_start.get_or_insert((slot, byte_count));
        (first_slot..first_slot + u64::from(order.get_delay_slots(context, byte_count))).contains(&slot)
    }

    pub fn has_statement(&self, statement: &Statement) -> bool {
        self.targets.iter().any(|target| target.aggregate.statement == *statement)
    }

    pub fn has_certificate(&self, block: &BlockRef) -> bool {
        self.targets.iter().any(|target| target.is_certificate() && target.aggregate.statement.block == *block)
    }

    pub fn list_aggregates(&self, kind: StatementKind) -> Vec<Arc<Aggregate>> {
        let aggregates = self.targets.iter().map(|target| &target.aggregate);
        aggregates.filter(|aggregate| aggregate.statement.kind == kind).cloned().collect()
    }

    pub fn expire_history(&mut self, context: &Context, expiry: Expiry) {
        self.window.remove_expired(context);
        if self.targets.is_empty() {
            expiry.advance_counter(&mut self.request_id);
        }
    }
}

impl Chain {
    pub fn is_syncing(&self) -> bool {
        self.synchronizer
            .targets
            .iter()
            .any(|target| target.is_certificate() && self.is_missing(&target.aggregate.statement))
    }

    /// Returns whether this node is downloading a long part of the chain. Repair waits for that, because on a slow link
    /// it would keep the node from voting for many slots.
    pub fn is_far_behind(&self) -> bool {
        let far_slot = self.tree.get_head().reference.slot + serve::MIN_SEGMENT_BLOCKS;
        let mut certificates = self.synchronizer.targets.iter().filter(|target| target.is_certificate());
        certificates.any(|target| target.aggregate.statement.block.slot > far_slot)
    }

    /// O2: fetches the block that `observations` name, if it could become the head.
    pub fn fetch_observed_block(&mut self, context: &mut Context, from: NodeId, observations: &Arc<Aggregate>) {
        let statement = &observations.statement;
        if matches!(statement.kind, StatementKind::Observation(_))
            && statement.block.slot > self.tree.get_head().reference.slot
            && observations.signers.is_within(context.config.validator_count)
            && self.synchronizer.targets.iter().all(|target| target.aggregate.statement.block != statement.block)
        {
            self.fetch_block(context, from, observations.clone());
        }
    }

    /// Fetches the block that `aggregate` names: first from `peer`, then from its signers.
    pub(super) fn fetch_block(&mut self, context: &mut Context, peer: NodeId, aggregate: Arc<Aggregate>) {
        let targets = &mut self.synchronizer.targets;
        targets.push(Target { aggregate, peer, failure_count: 0, is_answered: false });
        targets[1..]
            .sort_by_key(|target| std::cmp::Reverse((target.is_certificate(), target.aggregate.statement.block.slot)));
        targets.truncate(MAX_TARGETS);
        if targets.len() == 1 {
            self.send_sync_request(context);
        }
    }

    pub fn handle_sync_response(
        &mut self,
        context: &mut Context,
        from: NodeId,
        segment: &ChainSegment,
        received_at: NodeTime,
    ) {
        self.synchronizer.window.handle_response(context, from);
        let Some(target) = self.synchronizer.targets.first() else {
            // A11 requests the current slot's block without a certificate, and so without a target.
            let slot = segment.prevote_certificate.statement.slot;
            if slot == context.get_slot()
                && slot > self.tree.get_highest_slot()
                && segment.blocks.len() <= serve::MAX_SEGMENT_BLOCKS
            {
                self.import_segment(context, segment, received_at);
                self.apply_pending(context);
            }
            return;
        };
        let (is_expected, after_slot) = (target.peer == from, self.get_sync_cursor());
        if self.synchronizer.read_ahead.store_response(from, segment) {
            return;
        }
        let has_new_block = self.is_missing(&segment.prevote_certificate.statement);
        let is_linked =
            segment.blocks.len() <= serve::MAX_SEGMENT_BLOCKS && self.import_segment(context, segment, received_at);
        self.apply_pending(context);
        let last_slot = segment.prevote_certificate.statement.slot;
        if is_linked && last_slot > after_slot {
            self.synchronizer.cursor = last_slot;
            while let Some(next) = self.synchronizer.read_ahead.pop_segment(self.synchronizer.cursor)
                && self.import_segment(context, &next, received_at)
            {
                self.apply_pending(context);
                self.synchronizer.cursor = self.synchronizer.cursor.max(next.prevote_certificate.statement.slot);
            }
            let target = &mut self.synchronizer.targets[0];
            // A long catch-up continues with the one peer that answered.
            (target.peer, target.is_answered) = (from, true);
            // Otherwise a peer that repeats known blocks could keep a target that does not exist ahead of all others.
            if has_new_block {
                target.failure_count = target.failure_count.min(1);
            }
            self.send_sync_request(context);
        } else if is_expected && !is_linked {
            self.retry_sync(context);
        }
    }

    pub fn handle_sync_timer(&mut self, context: &mut Context, request_id: u64) {
        if request_id == self.synchronizer.request_id && !self.synchronizer.targets.is_empty() {
            self.retry_sync(context);
        }
    }

    fn get_sync_cursor(&self) -> Slot {
        self.synchronizer.cursor.max(self.get_tip_slot())
    }

    fn retry_sync(&mut self, context: &mut Context) {
        let synchronizer = &mut self.synchronizer;
        synchronizer.window.remove_expired(context);
        if synchronizer.window.is_full() {
            let retry_at = context.now + context.config.timing.relay_timeout;
            return context.set_timer(retry_at, Timer::Sync(synchronizer.request_id));
        }
        synchronizer.cursor = Slot::GENESIS;
        let target = &mut synchronizer.targets[0];
        target.failure_count += 1;
        target.is_answered = false;
        target.peer = target.draw_signer(context, &[context.node.0.into(), synchronizer.request_id]);
        let limit = if target.is_certificate() { MAX_FAILURES_PER_CERTIFICATE } else { MAX_FAILURES_PER_OBSERVATION };
        if target.failure_count >= limit {
            synchronizer.targets.remove(0);
        }
        self.send_sync_request(context);
    }

    /// Returns the recipients of the next request for `target`. Until one answers, a retry has more than one.
    fn list_sync_peers(&self, context: &Context, target: &Target, is_delayed: bool) -> Vec<NodeId> {
        if target.is_answered {
            return vec![target.peer];
        }
        // A prevote waits for the parent of an announced block, which that block's builder and proposer both have.
        let child = self.orphans.iter().find(|orphan| orphan.block.get_parent() == target.aggregate.statement.block);
        let draw_signer = |index: u32| {
            target.draw_signer(context, &[context.node.0.into(), self.synchronizer.request_id, index.into()])
        };
        let mut peers = match (target.failure_count, child) {
            (1, Some(child)) => vec![child.block.builder],
            (2, Some(child)) => vec![child.signer],
            (PARALLEL_REQUEST_COUNT.., _) if !is_delayed => (0..PARALLEL_REQUEST_COUNT).map(draw_signer).collect(),
            _ => Vec::new(),
        };
        peers.push(target.peer);
        peers
    }

    fn send_sync_request(&mut self, context: &mut Context) {
        let mut targets = std::mem::take(&mut self.synchronizer.targets);
        if targets.first().is_none_or(|target| !self.is_missing(&target.aggregate.statement)) {
            self.synchronizer.cursor = Slot::GENESIS;
        }
        targets.retain(|target| self.is_missing(&target.aggregate.statement));
        self.synchronizer.request_id += 1;
        if let Some(target) = targets.first_mut() {
            // Unverified observations can name any slot.
            let target_slot = target.aggregate.statement.block.slot.min(context.get_slot());
            let block_count = target_slot.0.saturating_sub(self.get_sync_cursor().0);
            let is_delayed = self.synchronizer.update_delay(context, &self.recovery_order, block_count);
            if is_delayed && !target.is_answered {
                let builder_index = (context.node.0 - context.config.validator_count) as usize;
                let counters = [context.node.0.into(), self.synchronizer.request_id];
                let peer_index = derive_index(context.config.seed, "sync builder", &counters, builder_index);
                target.peer = context.config.get_builder_id(peer_index as u32);
            }
            let request =
                Message::SyncRequest { after_slot: self.get_sync_cursor(), target: target.aggregate.statement.block };
            for (index, peer) in self.list_sync_peers(context, target, is_delayed).into_iter().enumerate() {
                let window = &mut self.synchronizer.window;
                if index == 0 || !window.is_full() {
                    window.add_request(
                        context,
                        peer,
                        block_count.min(serve::get_read_limit(context.config, peer).into()),
                    );
                    context.send(peer, request.clone());
                }
            }
            let timeout = target.get_timeout(context, block_count);
            context.set_timer(context.now + timeout, Timer::Sync(self.synchronizer.request_id));
            if target.is_answered && !is_delayed {
                let cursor = self.get_sync_cursor();
                self.synchronizer.read_ahead.request_segments(context, &target.aggregate, target.peer, cursor);
            }
        } else {
            self.synchronizer.read_ahead = ReadAhead::default();
        }
        self.synchronizer.targets = targets;
    }
}
