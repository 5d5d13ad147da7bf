//! Import of blocks, certificates and proofs from peers.

use super::{Chain, ChainChange, Entry, Orphan};
use slotsim_spec::{ProposerRules, blocks, signing};
use slotsim_types::{
    Aggregate, Bid, Block, ChainSegment, Context, Event, NodeId, NodeTime, Proof, Slot, Statement, StatementKind,
    VerificationHint,
};
use std::sync::Arc;

/// An equivocating proposer can sign any number of blocks. Beyond this many in a slot, only a certified one is
/// imported. The limit applies to each signer, so that one candidate cannot keep out the block of another.
const MAX_BLOCKS_PER_PROPOSER: usize = 2;
const MAX_EARLY_PROOFS: usize = 16;

impl Chain {
    /// Imports a block that a peer announced, or keeps it until its parent has been fetched.
    pub fn import_block(&mut self, context: &mut Context, from: NodeId, block: Arc<Block>, received_at: NodeTime) {
        if self.tree.find_entry(&block.get_parent()).is_some() {
            self.import_child(context, block, received_at);
        } else if block.slot.0.abs_diff(context.get_slot().0) <= 1
            && context.config.is_builder(block.builder)
            && context
                .config
                .iter_proposer_candidates(block.slot)
                .any(|node| self.has_orphan_capacity(block.slot, node))
            && self.orphans.iter().all(|orphan| orphan.block != block)
            && block.get_parent().slot > self.get_tip_slot()
            && let Some(signer) =
                blocks::find_signer(context, &block, context.config.iter_proposer_candidates(block.slot))
            && self.has_orphan_capacity(block.slot, signer)
        {
            self.orphans.push(Orphan { block: block.clone(), signer, received_at });
            self.import_certificate(context, from, block.parent_certificate.clone(), None, StatementKind::Prevote);
        }
        self.apply_pending(context);
    }

    fn has_orphan_capacity(&self, slot: Slot, signer: NodeId) -> bool {
        let orphans = self.orphans.iter().filter(|orphan| (orphan.block.slot, orphan.signer) == (slot, signer));
        orphans.count() < MAX_BLOCKS_PER_PROPOSER
    }

    fn import_child(&mut self, context: &mut Context, block: Arc<Block>, received_at: NodeTime) {
        let reference = block.get_ref();
        let block_limit = if self.synchronizer.has_certificate(&reference) {
            usize::MAX
        } else if block.slot <= context.get_slot() + 1 {
            MAX_BLOCKS_PER_PROPOSER
        } else {
            0
        };
        let has_capacity = |node| self.tree.count_proposed_blocks(block.slot, node) < block_limit;
        if context.config.iter_proposer_candidates(block.slot).any(has_capacity)
            && self.tree.find_entry(&reference).is_none()
            && self.has_valid_parent_certificate(context, &block.bid)
        {
            self.insert_if_valid(context, block, received_at, block_limit);
        }
    }

    /// Returns whether the parent of `bid` is known and the bid carries a valid prevote certificate of it.
    pub fn has_valid_parent_certificate(&self, context: &mut Context, bid: &Bid) -> bool {
        let certificate = &bid.header.parent_certificate;
        self.tree.find_entry(&certificate.statement.block).is_some_and(|parent| {
            parent.certificate.as_ref() == Some(certificate)
                || (certificate.statement.kind == StatementKind::Prevote
                    && blocks::validate_certificate(context, certificate, None).is_ok())
        })
    }

    /// The one path by which a peer's block enters the tree, unless that holds `block_limit` blocks of the same slot
    /// and proposer. Returns whether it did.
    fn insert_if_valid(
        &mut self,
        context: &mut Context,
        block: Arc<Block>,
        received_at: NodeTime,
        block_limit: usize,
    ) -> bool {
        let Some(parent) = self.tree.find_entry(&block.get_parent()) else { return false };
        let proposer =
            blocks::validate_block(context, &block, &parent.block, parent.get_proof().map(|proof| &**proof)).ok();
        if proposer.is_none_or(|proposer| self.tree.count_proposed_blocks(block.slot, proposer) >= block_limit) {
            return false;
        }
        let reference = block.get_ref();
        let (payload, builder) = (block.get_payload_id(), block.builder);
        self.changes.push_back(ChainChange::Imported { block: reference, payload, builder });
        self.tree.insert_entry(Entry { proposer, ..Entry::new(block, received_at) });
        while let Some(index) = self.early_proofs.iter().position(|(proof, _)| proof.claim.block == reference) {
            let (proof, proof_received_at) = self.early_proofs.remove(index);
            self.import_proof(context, proof, proof_received_at);
        }
        true
    }

    /// Imports a certificate of the expected `kind`, and fetches its block if that is unknown.
    pub fn import_certificate(
        &mut self,
        context: &mut Context,
        from: NodeId,
        certificate: Arc<Aggregate>,
        hint: Option<&VerificationHint>,
        kind: StatementKind,
    ) {
        let statement = certificate.statement;
        if statement.kind != kind
            || !self.is_missing(&statement)
            || self.synchronizer.has_statement(&statement)
            || blocks::validate_certificate(context, &certificate, hint).is_err()
        {
            return;
        }
        if self.apply_certificate(context, &certificate) {
            self.apply_pending(context);
        } else {
            self.fetch_block(context, from, certificate);
        }
    }

    /// Returns whether the chain lacks what an aggregate of `statement` shows: a commit, or else a certified block.
    pub(super) fn is_missing(&self, statement: &Statement) -> bool {
        statement.block.slot > self.get_tip_slot()
            && (statement.kind == StatementKind::Vote || !self.tree.is_certified(&statement.block))
    }

    /// Applies a verified certificate of a block above the tip. Returns false if it has to wait for that block.
    pub fn apply_certificate(&mut self, context: &mut Context, certificate: &Arc<Aggregate>) -> bool {
        let Statement { kind, block, .. } = certificate.statement;
        match (self.tree.find_entry_mut(&block), kind) {
            (Some(entry), StatementKind::Prevote) => _ = entry.certificate.get_or_insert_with(|| certificate.clone()),
            (Some(entry), StatementKind::Vote) if entry.certificate.is_some() => {}
            _ => return false,
        }
        if signing::saves_ancestors(kind) {
            self.commit(context, certificate.clone());
        }
        true
    }

    /// Imports the orphans and certificates whose blocks have arrived.
    pub(super) fn apply_pending(&mut self, context: &mut Context) {
        while let Some(index) =
            self.orphans.iter().position(|orphan| self.tree.find_entry(&orphan.block.get_parent()).is_some())
        {
            let Orphan { block, received_at, .. } = self.orphans.remove(index);
            self.import_child(context, block, received_at);
        }
        for kind in [StatementKind::Prevote, StatementKind::Vote] {
            for certificate in self.synchronizer.list_aggregates(kind) {
                if self.is_missing(&certificate.statement) {
                    self.apply_certificate(context, &certificate);
                }
            }
        }
    }

    /// R3: imports history by verifying the last block's certificate and the hash links back from it. Returns whether
    /// the whole segment is now part of the tree or below its tip.
    pub(super) fn import_segment(
        &mut self,
        context: &mut Context,
        segment: &ChainSegment,
        received_at: NodeTime,
    ) -> bool {
        let Some(last) = segment.blocks.last().map(|block| block.get_ref()) else { return false };
        let certificate = &segment.prevote_certificate;
        if certificate.statement != Statement::new_prevote(last)
            || segment.blocks.windows(2).any(|pair| pair[1].get_parent() != pair[0].get_ref())
        {
            return false;
        }
        if self.is_missing(&certificate.statement) {
            if blocks::validate_certificate(context, certificate, None).is_err() {
                return false;
            }
            for block in &segment.blocks {
                let is_known = block.slot <= self.get_tip_slot() || self.tree.find_entry(&block.get_ref()).is_some();
                if !is_known && !self.insert_if_valid(context, block.clone(), received_at, usize::MAX) {
                    return false;
                }
            }
            self.apply_certificate(context, certificate);
        }
        if let Some(certificate) = &segment.vote_certificate
            && certificate.statement.kind == StatementKind::Vote
            && self.is_missing(&certificate.statement)
            && blocks::validate_certificate(context, certificate, None).is_ok()
        {
            self.apply_certificate(context, certificate);
        }
        true
    }

    /// Keeps the first valid proof of a block, or buffers a proof that precedes its block (O1).
    pub fn import_proof(&mut self, context: &mut Context, proof: Arc<Proof>, received_at: NodeTime) {
        let block = proof.claim.block;
        match self.tree.find_entry_mut(&block) {
            Some(entry) if entry.proof.is_some() => {}
            Some(Entry { partial_proof: Some((held, _)), .. })
                if proof.get_system_mask() & !held.get_system_mask() == 0 => {}
            Some(entry) if blocks::validate_proof(context, &proof, &entry.block).is_ok() => {
                let Some(received_at) = entry.add_proof(context.config, proof, received_at) else {
                    let unproven = self.unproven_blocks.iter_mut().find(|(unproven, _)| unproven.get_ref() == block);
                    return unproven.into_iter().for_each(|(_, systems)| *systems = entry.get_partial_systems());
                };
                self.unproven_blocks.retain(|(unproven, _)| unproven.get_ref() != block);
                if context.config.is_validator(context.node)
                    && received_at.max(entry.received_at) > context.config.get_observation_deadline(block.slot)
                {
                    context.report(Event::LateProofReceived { block, received_at });
                }
            }
            Some(entry) => entry.has_invalid_proof = true,
            None if block.slot.0.abs_diff(context.get_slot().0) <= 1
                && self.early_proofs.len() < MAX_EARLY_PROOFS * context.config.get_proof_threshold() =>
            {
                self.early_proofs.push((proof, received_at))
            }
            None => {}
        }
    }
}
