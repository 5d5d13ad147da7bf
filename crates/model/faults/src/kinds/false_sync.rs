//! `false-sync`: wrong responses to requests for history, proofs, shards, chunks and repair.

use super::prelude::*;
use crate::forgery::{self, alter_digest, replace_statement};
use slotsim_types::{
    Announcement, Block, ChainSegment, Context, Fragment, Header, Input, Message, Output, RebuildStatus, RepairMessage,
    SegmentState, Signature, SigningDomain, Statement,
};
use std::{collections::VecDeque, sync::Arc};

const MAX_ANNOUNCED_BLOCK_COUNT: usize = 64;

pub const DEFINITION: Definition =
    Definition { hinders_retrievals: true, ..Definition::new(Scope::Validator, &[]).with_layer::<ResponseForgery>() };

#[derive(Debug)]
pub struct FalseSync;

impl Fault for FalseSync {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(FalseSync)
    }
}

#[derive(Default, Saveable)]
struct ResponseForgery {
    response_count: u32,
    /// The first segment that this validator was to serve.
    stale_segment: Option<Arc<ChainSegment>>,
    /// The latest announced blocks. One that was never certified passes every check except that of a certificate.
    announced_blocks: VecDeque<Arc<Block>>,
}

impl Layer for ResponseForgery {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let mut is_proof_request = false;
        if let Input::Message { message, .. } = &input {
            self.record_block(message);
            is_proof_request = matches!(message, Message::ProofRequest(_) | Message::ProofQuery(_));
        }
        for mut output in inner.collect_outputs(context, input) {
            self.falsify_response(context, is_proof_request, &mut output);
            context.outputs.push(output);
        }
    }
}

impl ResponseForgery {
    fn record_block(&mut self, message: &Message) {
        if let Some(block) = message.get_announcement().and_then(Announcement::get_block) {
            self.announced_blocks.truncate(MAX_ANNOUNCED_BLOCK_COUNT - 1);
            self.announced_blocks.push_front(block.clone());
        }
    }

    /// `is_proof_request` tells a response from a proof that the validator forwards as a relay.
    fn falsify_response(&mut self, context: &mut Context, is_proof_request: bool, output: &mut Output) {
        let Output::Send { to, message } = output else { return };
        match message {
            _ if *to == context.node => {}
            Message::SyncResponse(segment) => *segment = self.falsify_segment(context, segment),
            Message::Shard(fragment) | Message::PayloadChunk(fragment) => corrupt_fragment(fragment),
            Message::RetrievalPart(part) => corrupt_fragment(&mut part.fragment),
            Message::Repair(message) => falsify_repair_message(message),
            Message::Announcement(Announcement::Proof(proof)) if is_proof_request => {
                *proof = forgery::alter_post_state(proof)
            }
            _ => {}
        }
    }

    /// Returns the next kind of false history. The rotation starts at a different kind on each validator.
    fn falsify_segment(&mut self, context: &mut Context, honest_segment: &Arc<ChainSegment>) -> Arc<ChainSegment> {
        let stale_segment = self.stale_segment.get_or_insert_with(|| honest_segment.clone());
        let mut segment = ChainSegment::clone(honest_segment);
        let Some(last_index) = segment.blocks.len().checked_sub(1) else { return stale_segment.clone() };
        self.response_count = self.response_count.wrapping_add(1);
        match self.response_count.wrapping_add(context.node.0) % 8 {
            // Another outcome at the end, with the signatures of the real block's certificate.
            0 => {
                segment.blocks[last_index] = forge_block(context, &segment.blocks[last_index]);
                forge_certificates(&mut segment);
            }
            // Another outcome inside a segment whose certificates are real.
            1 => segment.blocks[last_index / 2] = forge_block(context, &segment.blocks[last_index / 2]),
            // Valid blocks, of which the last is on an abandoned branch or may not be committed yet.
            2 => {
                switch_branch(&mut segment.blocks, &self.announced_blocks);
                forge_certificates(&mut segment);
            }
            // Real ids and certificates: the id of a block excludes its signatures (B3).
            3 => Arc::make_mut(&mut segment.blocks[last_index / 2]).signature = Signature([0; 64]),
            4 => segment.blocks.truncate(last_index),
            5 => _ = segment.blocks.remove(last_index / 2),
            6 => segment.blocks.reverse(),
            _ => return stale_segment.clone(),
        }
        Arc::new(segment)
    }
}

/// Returns `block` with the opposite outcome or another pre-state, signed by this validator in both roles.
fn forge_block(context: &mut Context, block: &Block) -> Arc<Block> {
    let alter_pre_state = || Header { pre_state: alter_digest(&block.pre_state), ..Header::clone(block) };
    let bid = forgery::sign_bid(context, forgery::omit_parent_proof(block).unwrap_or_else(alter_pre_state));
    Arc::new(Block { signature: context.sign(SigningDomain::Block, bid.header.get_digest()), bid })
}

/// Ends `blocks` with a block of `candidates` that branches off them, if there is one.
fn switch_branch(blocks: &mut Vec<Arc<Block>>, candidates: &VecDeque<Arc<Block>>) {
    let find_branch = |candidate: &Arc<Block>| {
        let is_sibling =
            |block: &Arc<Block>| block.get_parent() == candidate.get_parent() && block.get_id() != candidate.get_id();
        Some((blocks.iter().position(is_sibling)?, candidate.clone()))
    };
    if let Some((index, sibling)) = candidates.iter().find_map(find_branch) {
        blocks.truncate(index);
        blocks.push(sibling);
    }
}

/// Relabels the prevote certificate of a non-empty `segment` as both certificates of its last block.
fn forge_certificates(segment: &mut ChainSegment) {
    let last = segment.blocks[segment.blocks.len() - 1].get_ref();
    segment.vote_certificate = Some(replace_statement(&segment.prevote_certificate, Statement::new_vote(last)));
    segment.prevote_certificate = replace_statement(&segment.prevote_certificate, Statement::new_prevote(last));
}

fn corrupt_fragment(fragment: &mut Fragment) {
    fragment.data = fragment.data.corrupt_last_byte();
}

/// Alternates between claiming every shard and denying every shard. A rebuild yields corrupt shards or a false loss.
fn falsify_repair_message(message: &mut RepairMessage) {
    match message {
        RepairMessage::Shard(shard) => corrupt_fragment(shard),
        RepairMessage::SnapshotPart(part) => corrupt_fragment(&mut part.fragment),
        RepairMessage::Inventory { query, segments } => {
            segments.fill(if query.id.is_multiple_of(2) { SegmentState::Incomplete } else { SegmentState::Complete })
        }
        RepairMessage::Status { slot, status } if slot.0 % 16 >= 8 => *status = RebuildStatus::Lost,
        _ => {}
    }
}
