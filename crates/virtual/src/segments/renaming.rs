//! Gives a draft the ids, roots and signatures that it would have behind another chain.
//!
//! The result is only a guess, so a value that this module misses costs time and changes no result.

use crate::{
    archive::SharedChain,
    chain_entries::{ChainEntries, ChainEntry},
    setup::Setup,
};
use rustc_hash::FxHashMap;
use slotsim_backend::ModelledBackend;
use slotsim_core::OpenSnapshots;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Aggregate, Announcement, Attestation, Backend, Bid, BidBasis, Blob, Block, BlockRef, Digest, EXPIRY_INTERVAL_SLOTS,
    ExecutionState, GossipTimer, Hashed, Header, NodeId, Payload, PayloadId, Proof, ProofClaim, SigningDomain, Slot,
    Snapshot, SnapshotCertificate,
};
use std::{any::Any, cell::RefCell, sync::Arc};

/// The commitment of every payload of a forecast.
pub const FORECAST_COMMITMENT: Digest = Digest([0xf0; 32]);

/// The nodes still hold losing bids on this many latest blocks.
const BID_PARENT_COUNT: usize = 3;

pub struct Renamer {
    setup: Setup,
    backend: ModelledBackend,
}

impl Renamer {
    pub fn new(setup: Setup) -> Renamer {
        Renamer { backend: ModelledBackend::new_with_mode(setup.model.config.clone(), setup.is_symbolic), setup }
    }

    /// Appends the blocks of `draft` that follow the tip of `chain`, with the ids that they have there.
    pub fn extend_chain(&self, chain: &mut ChainEntries, draft: &ChainEntries) {
        let mut parent = chain.find_tip().unwrap_or_else(|| self.setup.protocol.genesis.clone());
        for entry in draft.iter_from(draft.count_blocks_below(parent.slot + 1)) {
            parent = Arc::new(self.move_block(&entry.block, &parent));
            let vote_certificate = entry.vote_certificate.as_ref().map(|it| self.move_aggregate(it, parent.get_ref()));
            chain.push(ChainEntry { block: parent.clone(), vote_certificate });
        }
    }

    /// Returns the function that renames each loaded value of a state whose chain is `draft` and becomes `chain`. It
    /// learns the ids of uncommitted blocks from their bids, so only a second load renames every reference to those.
    pub fn create_rewriter(&self, draft: &SharedChain, chain: &SharedChain) -> impl Fn(&mut dyn Any) {
        let (chain, digests) = (&chain.entries, RefCell::new(self.map_digests(&draft.entries, &chain.entries)));
        move |value| {
            if let Some(digest) = value.downcast_mut::<Digest>() {
                *digest = *digests.borrow().get(digest).unwrap_or(digest);
            } else if let Some(payload) = value.downcast_mut::<PayloadId>() {
                if payload.commitment == FORECAST_COMMITMENT {
                    *payload = chain.find_block(payload.slot).map_or(*payload, |block| block.get_payload_id());
                }
            } else if let Some(Attestation { statement, signature }) = value.downcast_mut() {
                self.backend.replace_statement(signature, statement, 1);
            } else if let Some(Aggregate { statement, signers, signature }) = value.downcast_mut() {
                self.backend.replace_statement(signature, statement, signers.len());
            } else if let Some(proof) = value.downcast_mut::<Proof>() {
                if let Some(block) = chain.find_block(proof.claim.block.slot) {
                    *proof = self.sign_proof(proof, ProofClaim::clone(&proof.claim), block.builder);
                }
            } else if let Some(bid) = value.downcast_mut::<Bid>() {
                let old = std::mem::replace(bid, self.sign_bid(Header::clone(&bid.header)));
                digests.borrow_mut().insert(*old.header.get_digest(), *bid.header.get_digest());
            } else if let Some(
                Announcement::PrevoteCertificate(certificate, Some(hint))
                | Announcement::VoteCertificate(certificate, Some(hint)),
            ) = value.downcast_mut()
            {
                *hint = Arc::new(self.backend.compute_hint(certificate));
            } else if let Some(GossipTimer::Repair { commitment_prefix, .. }) = value.downcast_mut() {
                let digests = digests.borrow();
                let entry = digests.iter().find(|(old, _)| old.get_prefix() as u32 == *commitment_prefix);
                *commitment_prefix = entry.map_or(*commitment_prefix, |(_, new)| new.get_prefix() as u32);
            } else if let Some(block) = value.downcast_mut::<Block>() {
                let parent = chain.find_block(block.get_parent().slot);
                *block = self.sign_block(block.bid.clone(), parent.as_ref().unwrap_or(&self.setup.protocol.genesis));
            } else if let Some(snapshots) = value.downcast_mut::<OpenSnapshots>() {
                *snapshots = self.list_open_snapshots(chain, snapshots.0.last().map_or(Slot::GENESIS, |it| it.slot));
            }
        }
    }

    /// Maps the digests that follow from the latest blocks of `draft` to those that follow from the same slots of `chain`.
    fn map_digests(&self, draft: &ChainEntries, chain: &ChainEntries) -> FxHashMap<Digest, Digest> {
        let mut digests = FxHashMap::default();
        let entries = draft.iter_from(draft.len().saturating_sub(2 * EXPIRY_INTERVAL_SLOTS as usize)).rev();
        let blocks =
            entries.map(|entry| entry.block.clone()).take_while(|block| block.commitment != FORECAST_COMMITMENT);
        for (age, old) in blocks.enumerate() {
            let Some(new) = chain.find_block(old.slot) else { continue };
            let [old, new] = [old, new].map(|block| self.list_digests(&block, age < BID_PARENT_COUNT));
            digests.extend(old.into_iter().zip(new));
        }
        digests
    }

    /// Returns the digests that follow from `block`, and with `has_bids` also those of the next slot's payloads.
    fn list_digests(&self, block: &Block, has_bids: bool) -> Vec<Digest> {
        let roots = [block.pre_state, self.compute_post_state(block)];
        let snapshot =
            PayloadId { slot: block.slot, commitment: block.pre_state, length: slotsim_types::SNAPSHOT_BYTES };
        let snapshot_id = SnapshotCertificate::create_statement(&snapshot).block.id;
        let mut digests = [&roots[..], &[*block.get_id(), block.commitment, snapshot_id]].concat();
        for builder in self.setup.model.config.iter_builders().filter(|_| has_bids) {
            let length =
                self.setup.protocol.workload.get_bid_plan(block.slot + 1, builder, BidBasis::default()).payload_bytes;
            for root in roots {
                let (slot, commitment) =
                    (block.slot + 1, self.compute_commitment(root, block.slot + 1, builder, length));
                digests.extend([commitment, self.execute_payload(root, PayloadId { slot, commitment, length })]);
            }
        }
        digests
    }

    fn list_open_snapshots(&self, chain: &ChainEntries, latest_slot: Slot) -> OpenSnapshots {
        let (config, mut snapshots) = (&*self.setup.model.config, OpenSnapshots::default());
        let first_slot = latest_slot - config.get_max_snapshot_lifetime();
        let blocks = chain.iter_from(chain.count_blocks_below(first_slot)).map(|entry| entry.block.clone());
        for block in blocks.filter(|block| block.slot <= latest_slot && config.is_snapshot_block(block)) {
            snapshots.open_snapshot(config, Snapshot { slot: block.slot, state: self.create_state(block.pre_state) });
        }
        snapshots
    }

    /// Returns `block` as a child of `parent`.
    fn move_block(&self, block: &Block, parent: &Block) -> Block {
        let parent_proof = block.parent_proof.as_ref().map(|proof| {
            let claim = ProofClaim {
                block: parent.get_ref(),
                pre_state: parent.pre_state,
                commitment: parent.commitment,
                post_state: self.compute_post_state(parent),
                ..ProofClaim::clone(&proof.claim)
            };
            Arc::new(self.sign_proof(proof, claim, parent.builder))
        });
        let pre_state = parent_proof.as_ref().map_or(parent.pre_state, |proof| proof.claim.post_state);
        // A builder that omits the parent's proof from a bid keeps the payload that it built on the proven state.
        let compute_commitment = |root| self.compute_commitment(root, block.slot, block.builder, block.payload_length);
        let is_on_pre_state = compute_commitment(block.pre_state) == block.commitment;
        let header = Header {
            parent_certificate: self.move_aggregate(&block.parent_certificate, parent.get_ref()),
            parent_proof,
            evidence: block.evidence.as_ref().map(|evidence| self.move_aggregate(evidence, parent.get_ref())),
            pre_state,
            commitment: compute_commitment(if is_on_pre_state { pre_state } else { self.compute_post_state(parent) }),
            ..Header::clone(block)
        };
        self.sign_block(self.sign_bid(header), parent)
    }

    fn move_aggregate(&self, aggregate: &Aggregate, block: BlockRef) -> Arc<Aggregate> {
        let mut moved = aggregate.clone();
        moved.statement.block = block;
        self.backend.replace_statement(&mut moved.signature, &moved.statement, moved.signers.len());
        Arc::new(moved)
    }

    /// Returns a proof of `claim` by the systems of `proof`.
    fn sign_proof(&self, proof: &Proof, claim: ProofClaim, builder: NodeId) -> Proof {
        let claim = Hashed::new(claim);
        let sign = |index| self.backend.sign(builder, SigningDomain::Proof, &Proof::get_signed_digest(&claim, index));
        Proof::from_signatures(claim.clone(), proof.iter_signatures().map(|(index, _)| (index, sign(index))))
            .expect("a proof has a signature")
    }

    fn sign_bid(&self, header: Header) -> Bid {
        let header = Hashed::new(header);
        Bid { signature: self.backend.sign(header.builder, SigningDomain::Bid, header.get_digest()), header }
    }

    fn sign_block(&self, bid: Bid, parent: &Header) -> Block {
        let proposer = self.setup.model.config.iter_proposers(bid.header.slot, parent).next().unwrap_or_default();
        Block { signature: self.backend.sign(proposer, SigningDomain::Block, bid.header.get_digest()), bid }
    }

    fn create_state(&self, root: Digest) -> Arc<dyn ExecutionState> {
        self.backend.decode_snapshot(&Blob(root.0.to_vec().into())).expect("a modelled snapshot is a root")
    }

    fn compute_post_state(&self, block: &Block) -> Digest {
        self.execute_payload(block.pre_state, block.get_payload_id())
    }

    fn execute_payload(&self, root: Digest, id: PayloadId) -> Digest {
        self.create_state(root).execute(&Payload { id, chunks: [].into() }).get_root()
    }

    fn compute_commitment(&self, root: Digest, slot: Slot, builder: NodeId, length: u32) -> Digest {
        self.backend.build_payload(&*self.create_state(root), slot, builder, length, &[]).get_id().commitment
    }
}
