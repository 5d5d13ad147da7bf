//! Fetching of blocks that a certificate or an observation names, with their ancestors (O2, R3).

use super::Chain;
use slotsim_types::{
    Aggregate, BlockRef, ChainSegment, Context, Message, Nanos, NodeId, Slot, Statement, StatementKind, Timer,
    derive_index,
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
}

/// At most one request is outstanding, possibly to several peers, and it is for the first target.
#[derive(Default)]
pub struct Synchronizer {
    targets: Vec<Target>,
    /// The slot of the last block of the previous response, while responses keep extending the chain.
    cursor: Slot,
    request_id: u64,
}

impl Synchronizer {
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
}

impl Chain {
    pub fn is_syncing(&self) -> bool {
        self.synchronizer
            .targets
            .iter()
            .any(|target| target.is_certificate() && self.is_missing(&target.aggregate.statement))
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
        received_at: Nanos,
    ) {
        let Some(target) = self.synchronizer.targets.first() else { return };
        let (is_expected, after_slot) = (target.peer == from, self.get_sync_cursor());
        let is_linked = segment.blocks.len() <= super::serve::MAX_SEGMENT_BLOCKS
            && self.import_segment(context, segment, received_at);
        self.apply_pending(context);
        let last_slot = segment.prevote_certificate.statement.slot;
        if is_linked && last_slot > after_slot {
            self.synchronizer.cursor = last_slot;
            let target = &mut self.synchronizer.targets[0];
            // A long catch-up continues with the one peer that answered.
            (target.peer, target.is_answered) = (from, true);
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

    fn send_sync_request(&mut self, context: &mut Context) {
        let mut targets = std::mem::take(&mut self.synchronizer.targets);
        if targets.first().is_none_or(|target| !self.is_missing(&target.aggregate.statement)) {
            self.synchronizer.cursor = Slot::GENESIS;
        }
        targets.retain(|target| self.is_missing(&target.aggregate.statement));
        self.synchronizer.request_id += 1;
        if let Some(target) = targets.first() {
            let request =
                Message::SyncRequest { after_slot: self.get_sync_cursor(), target: target.aggregate.statement.block };
            if target.failure_count >= PARALLEL_REQUEST_COUNT && !target.is_answered {
                for index in 0..PARALLEL_REQUEST_COUNT {
                    let counters = [context.node.0.into(), self.synchronizer.request_id, index.into()];
                    context.send(target.draw_signer(context, &counters), request.clone());
                }
            }
            // A prevote waits for the parent of an announced block, which that block's builder and proposer both have.
            let child =
                self.orphans.iter().find(|orphan| orphan.block.get_parent() == target.aggregate.statement.block);
            match child.filter(|_| !target.is_answered).map(|child| (child, target.failure_count)) {
                Some((child, 1)) => context.send(child.block.builder, request.clone()),
                Some((child, 2)) => context.send(child.signer, request.clone()),
                _ => {}
            }
            context.send(target.peer, request);
            let timeout = context.config.timing.relay_timeout * (1 + i64::from(target.failure_count.min(3)));
            context.set_timer(context.now + timeout, Timer::Sync(self.synchronizer.request_id));
        }
        self.synchronizer.targets = targets;
    }
}
