//! The block tree and the committed chain: import, fork choice, saving (V5) and catch-up.

mod forwarding;
mod import;
mod late_vote_sender;
mod read_ahead;
mod recovery_order;
mod serve;
mod sync;
mod sync_window;
mod tree;

pub use tree::{BlockTree, Entry};

pub use forwarding::Forwarding;
use slotsim_spec::{recovery, signing};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Announcement, Attestation, Block, BlockRef, ChainSegment, Config, Context, Event, Expiry, FrozenView,
    Message, NodeId, NodeTime, Output, PayloadId, Proof, ProofSystemMask, Record, Slot, Statement, StatementKind, View,
    WorkingSet, Write,
};
use std::{collections::VecDeque, sync::Arc};

/// A commit nearly always has one block, which then needs no allocation.
type SavedBlocks = smallvec::SmallVec<[Arc<Block>; 1]>;

/// What happens once a flush has completed.
#[derive(Saveable)]
pub enum FlushAction {
    /// Shows the records that these committed blocks decide.
    Save(SavedBlocks),
    Attest(Statement),
    ReportView(FrozenView),
    SendLateVote(LateVote),
}

/// V8: a copy of the vote for `parent`, for the `proposer` of its child of `slot`.
#[derive(Clone, Copy, Saveable)]
pub struct LateVote {
    pub parent: BlockRef,
    pub slot: Slot,
    pub proposer: NodeId,
    /// The prevote for that child, if it travels only with this vote.
    pub prevote: Option<Statement>,
}

impl LateVote {
    pub fn create_message(self, context: &mut Context) -> Message {
        let mut sign_statement =
            |statement| Box::new(Attestation { statement, signature: context.sign_statement(&statement) });
        Message::LateVote(self.slot, sign_statement(Statement::new_vote(self.parent)), self.prevote.map(sign_statement))
    }
}

/// A change that the other parts of a node react to.
#[derive(Clone, Copy, Saveable)]
pub enum ChainChange {
    Imported {
        block: BlockRef,
        payload: PayloadId,
        builder: NodeId,
    },
    /// The block of this payload is saved as `proven`.
    Proven(PayloadId),
    /// Every block of this payload is saved as `noop`, is off the committed chain, or was dropped under A9.
    Discarded(PayloadId),
}

/// A block whose parent is unknown. Of B1, only `signer` and the range of the builder's id are checked.
#[derive(Saveable)]
struct Orphan {
    block: Arc<Block>,
    signer: NodeId,
    received_at: NodeTime,
}

#[derive(Saveable)]
pub struct Chain {
    pub tree: BlockTree,
    pub changes: VecDeque<ChainChange>,
    pub recovery_order: recovery_order::RecoveryOrder,
    pub late_vote_sender: late_vote_sender::LateVoteSender,
    /// The tip's vote certificate; `None` at genesis.
    vote_certificate: Option<Arc<Aggregate>>,
    /// The highest committed block whose flush has completed.
    durable_tip: Arc<Block>,
    /// The block up to which clients see records (V5): `durable_tip` or its child.
    visible_tip: Arc<Block>,
    /// See [`crate::Protocol::omits_records`].
    #[saveable(cache)]
    omits_records: bool,
    /// The block of this validator's latest vote, which is durable with its prevote certificate (V4).
    voted_block: Option<BlockRef>,
    /// The latest snapshot block (C1) that has become visible since the start, or else the restored one (C5).
    snapshot_block: Option<Arc<Block>>,
    /// One list for each outstanding flush; the flag marks the last action of a list.
    flush_actions: VecDeque<(FlushAction, bool)>,
    orphans: Vec<Orphan>,
    /// Proofs that precede their block, with their arrival times.
    early_proofs: Vec<(Arc<Proof>, NodeTime)>,
    /// The latest blocks that lacked a proof at this validator's observation deadline, and have received none since.
    /// Each has the systems whose proofs have arrived.
    pub unproven_blocks: VecDeque<(Arc<Block>, ProofSystemMask)>,
    synchronizer: sync::Synchronizer,
}

impl Chain {
    pub fn new(genesis: &Arc<Block>, omits_records: bool) -> Chain {
        let certificate = Arc::new(Aggregate::new_genesis_certificate(genesis.get_ref()));
        Chain {
            tree: BlockTree::new(genesis.clone(), certificate),
            changes: VecDeque::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY),
            recovery_order: recovery_order::RecoveryOrder::default(),
            late_vote_sender: late_vote_sender::LateVoteSender::default(),
            vote_certificate: None,
            durable_tip: genesis.clone(),
            visible_tip: genesis.clone(),
            omits_records,
            voted_block: None,
            snapshot_block: None,
            flush_actions: VecDeque::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY),
            orphans: Vec::new(),
            early_proofs: Vec::new(),
            unproven_blocks: VecDeque::new(),
            synchronizer: sync::Synchronizer::default(),
        }
    }

    /// Loads the blocks, certificates and views of a restarted node.
    pub fn restore(&mut self, stored: &WorkingSet) {
        if let (Some(segment), Some(tip)) = (&stored.tip, stored.get_tip()) {
            self.tree = BlockTree::new(tip.clone(), segment.prevote_certificate.clone());
            self.vote_certificate = segment.vote_certificate.clone();
            (self.durable_tip, self.visible_tip) = (tip.clone(), tip.clone());
        }
        for block in &stored.blocks {
            if self.tree.find_entry(&block.get_parent()).is_some() && self.tree.find_entry(&block.get_ref()).is_none() {
                self.tree.insert_entry(Entry { is_block_written: true, ..Entry::new(block.clone(), NodeTime::MAX) });
            }
        }
        for certificate in &stored.certificates {
            if let Some(entry) = self.tree.find_entry_mut(&certificate.statement.block) {
                (entry.certificate, entry.is_certificate_written) = (Some(certificate.clone()), true);
            }
        }
        for proof in &stored.timely_views {
            let has_shard = |payload| stored.shards.iter().any(|shard| shard.payload == payload);
            if let Some(entry) = self.tree.find_entry_mut(&proof.claim.block)
                && recovery::restore_view(has_shard(entry.block.get_payload_id())) == View::Timely
            {
                (entry.view, entry.proof) = (View::Timely, Some((proof.clone(), NodeTime::MAX)));
            }
        }
    }

    pub fn get_tip_slot(&self) -> Slot {
        self.tree.get_tip().reference.slot
    }

    pub fn get_durable_tip(&self) -> &Arc<Block> {
        &self.durable_tip
    }

    pub fn get_visible_tip_slot(&self) -> Slot {
        self.visible_tip.slot
    }

    /// O5: returns whether the tip is the block of `slot`, and the node has its proof and a payload that met its deadline.
    pub fn is_slot_complete(&self, config: &Config, slot: Slot) -> bool {
        let arrivals = self.tree.get_tip().get_arrivals();
        arrivals.slot == slot && arrivals.is_complete_at(NodeTime::MAX) && !arrivals.misses_payload_deadline(config)
    }

    /// V8: returns the tip's vote certificate in a long stall of the votes, in which other nodes may have missed it.
    pub fn find_tip_announcement(&self) -> Option<Announcement> {
        let certificate = self.vote_certificate.as_ref().filter(|_| self.tree.is_long_vote_stall())?;
        Some(Announcement::VoteCertificate(certificate.clone(), None))
    }

    pub fn is_flushing(&self) -> bool {
        !self.flush_actions.is_empty()
    }

    pub fn get_snapshot_block(&self) -> Option<&Arc<Block>> {
        self.snapshot_block.as_ref()
    }

    /// Sets the snapshot block to the stored `block`, unless a later one has become visible since the start.
    pub fn restore_snapshot_block(&mut self, block: Option<Arc<Block>>) {
        self.snapshot_block = self.snapshot_block.take().or(block);
    }

    pub fn get_buffered_item_count(&self) -> usize {
        self.tree.get_entry_count() + self.orphans.len() + self.early_proofs.len() + self.flush_actions.len()
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        self.tree.prefetch_entries();
        slotsim_types::prefetch_queue(&self.changes, 1);
        self.prefetch_flush_actions();
    }

    #[inline]
    pub fn prefetch_flush_actions(&self) {
        slotsim_types::prefetch_queue(&self.flush_actions, 2);
    }

    /// Flushes the disk and schedules `actions`, which must not be empty, for when that has completed.
    pub fn flush(&mut self, context: &mut Context, actions: impl IntoIterator<Item = FlushAction>) {
        self.flush_actions.extend(actions.into_iter().map(|action| (action, false)));
        self.flush_actions.back_mut().expect("a flush has an action").1 = true;
        context.outputs.push(Output::Flush);
    }

    /// Carries out the actions of the oldest flush, and returns the statements that may now be signed.
    pub fn handle_flushed(&mut self, context: &mut Context) -> smallvec::SmallVec<[Statement; 2]> {
        let mut statements = smallvec::SmallVec::new();
        loop {
            let (action, is_last) = self.flush_actions.pop_front().expect("each Flushed answers one Flush");
            match action {
                FlushAction::Save(blocks) => self.save_records(context, blocks),
                FlushAction::Attest(statement) => {
                    if statement.kind == StatementKind::Vote {
                        self.voted_block = Some(statement.block);
                    }
                    statements.push(statement)
                }
                FlushAction::ReportView(view) => context.report(Event::ViewFrozen(view)),
                FlushAction::SendLateVote(vote) => self.late_vote_sender.send_vote(context, vote),
            }
            if is_last {
                self.durable_tip = self.visible_tip.clone();
                if self.flush_actions.is_empty() {
                    // This rewinds the ring buffer, so that the next actions reuse the same cache lines.
                    self.flush_actions.clear();
                }
                return statements;
            }
        }
    }

    fn save_records(&mut self, context: &mut Context, blocks: SavedBlocks) {
        for child in blocks {
            let first_slot = if self.omits_records { child.slot.0 } else { self.visible_tip.slot.0.max(1) };
            for slot in first_slot..child.slot.0 {
                let record = Record::derive(context.config, Slot(slot), &self.visible_tip, &child);
                context.report(Event::Saved(Box::new(record)));
            }
            if context.config.is_snapshot_block(&child) {
                self.snapshot_block = Some(child.clone());
            }
            self.visible_tip = child;
        }
    }

    /// V5: commits the certified block above the tip that the verified `vote_certificate` names, and its ancestors.
    fn commit(&mut self, context: &mut Context, vote_certificate: Arc<Aggregate>) {
        let tip = vote_certificate.statement.block;
        let path = self.tree.get_path(&tip);
        let prevote_certificate = path[path.len() - 1].certificate.clone().expect("the block is certified");
        let blocks: SavedBlocks = path[1..].iter().map(|entry| entry.block.clone()).collect();
        self.tree.advance_tip(&tip, |entry| {
            let payload = entry.block.get_payload_id();
            let (earlier, later) = blocks.split_at(blocks.partition_point(|block| block.slot <= payload.slot));
            // An equivocating proposer can sign two blocks with one payload, whose outcome is the committed block's.
            if earlier
                .last()
                .is_some_and(|block| block.get_payload_id() == payload && block.get_ref() != entry.reference)
            {
                return;
            }
            let is_proven = later
                .first()
                .is_some_and(|child| child.parent_proof.is_some() && child.get_parent() == entry.reference);
            self.changes.push_back(if is_proven {
                ChainChange::Proven(payload)
            } else {
                ChainChange::Discarded(payload)
            });
        });
        // Likewise, a block above the new tip may name the payload of a removed one.
        self.changes.retain(|change| {
            !matches!(change, ChainChange::Discarded(payload) if self.tree.find_payload_entry(payload).is_some())
        });
        self.vote_certificate = Some(vote_certificate.clone());
        let segment =
            ChainSegment { blocks: blocks.to_vec(), prevote_certificate, vote_certificate: Some(vote_certificate) };
        context.write(Write::Commit(segment));
        if signing::needs_commit_flush(self.voted_block, tip, blocks.len()) || self.is_flushing() {
            self.flush(context, [FlushAction::Save(blocks)]);
        } else {
            self.save_records(context, blocks);
        }
    }

    /// A9: drops old uncertified blocks from memory and disk. A builder has written none of them.
    pub fn discard_stale_blocks(&mut self, context: &mut Context) {
        while let Some(payload) = self.tree.pop_stale_payload(context.get_slot()) {
            self.changes.push_back(ChainChange::Discarded(payload));
            if context.config.is_validator(context.node) {
                context.write(Write::Discard(payload));
            }
        }
    }

    /// Forgets buffered blocks and proofs that are not for `slot` or a neighbouring one.
    pub fn prune(&mut self, slot: Slot) {
        self.orphans.retain(|orphan| orphan.block.slot.0.abs_diff(slot.0) <= 1);
        self.early_proofs.retain(|(proof, _)| proof.claim.block.slot.0.abs_diff(slot.0) <= 1);
    }

    pub fn expire_history(&mut self, context: &Context, expiry: Expiry) {
        self.unproven_blocks.retain(|(block, _)| !expiry.covers_slot(block.slot));
        self.synchronizer.expire_history(context, expiry);
        self.late_vote_sender.expire_history(expiry);
    }
}
