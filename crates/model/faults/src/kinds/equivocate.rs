//! `equivocate`: two blocks for one slot, attestations of every block, and observations of both views.
//!
//! The honest proposer broadcasts the first block, and this module the second. It also collects the attestations of
//! both, unsolicited ones included, so that a protocol which lets both reach a quorum has conflicting certificates.

use super::prelude::*;
use crate::delay::DelayedOutputs;
use crate::forgery::{invert_view, is_observation, sign_attestation};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Aggregate, Announcement, Bid, Bitmap, Block, BroadcastId, Config, Context, Event, Input, Message, NodeId, Output,
    SigningDomain, Statement, StatementKind, Tally,
};
use std::sync::Arc;

const MAX_BID_COUNT: usize = 1024;

/// The latest statements that are remembered, so that a repeated announcement is not signed again.
const MAX_STATEMENT_COUNT: usize = 8;

/// Bids arrive in the slot before the one in which the proposer equivocates.
pub const DEFINITION: Definition =
    Definition { reads_adjacent_slots: true, ..Definition::new(Scope::Validator, &[]).with_layer::<Equivocation>() };

#[derive(Debug)]
pub struct Equivocate;

impl Fault for Equivocate {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(Equivocate)
    }
}

#[derive(Default, Saveable)]
struct Equivocation {
    bids: Vec<Arc<Bid>>,
    signed_statements: Vec<Statement>,
    second_block: Option<Arc<Block>>,
    /// The prevote or vote that is being collected for each block.
    collections: Vec<Collection>,
}

/// The choice of disjoint parts is expensive, and usually neither block gets a quorum. So the parts enter the tally only once
/// their signers together are one.
#[derive(Saveable)]
struct Collection {
    tally: Tally,
    signers: Bitmap,
    /// Each with its sender.
    pending_parts: Vec<(NodeId, Arc<Aggregate>)>,
}

impl Collection {
    fn new(statement: Statement) -> Collection {
        Collection { tally: Tally::new(statement), signers: Bitmap::default(), pending_parts: Vec::new() }
    }

    fn get_statement(&self) -> Statement {
        self.tally.merged.statement
    }

    /// Returns whether disjoint parts form a quorum.
    fn add_part(&mut self, config: &Config, from: NodeId, part: Arc<Aggregate>) -> bool {
        self.signers.union_with(&part.signers);
        self.pending_parts.push((from, part));
        if config.is_quorum(&self.signers) {
            // An equivocating voter's direct copy overlaps its relay's aggregate, and either may arrive first.
            self.pending_parts.drain(..).for_each(|(from, part)| self.tally.add_part(from, 0, part));
        }
        config.is_quorum(&self.tally.merged.signers)
    }
}

/// Validators with an odd index get the second block first.
fn is_in_second_half(validator: NodeId) -> bool {
    validator.0 % 2 == 1
}

/// Returns the validators for which [`is_in_second_half`] equals `is_second`.
fn create_half(validator_count: u32, is_second: bool) -> Bitmap {
    let word = (u64::MAX / 3) << u32::from(is_second);
    let mut words = vec![word; validator_count as usize / 64];
    words.push(word & ((1 << (validator_count % 64)) - 1));
    Bitmap::from_words(words)
}

impl Layer for Equivocation {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        if let Input::Message { message, .. } = &input {
            self.record_bid(context, message);
        }
        if !inner.faults.contains::<Equivocate>() {
            return inner.handle_input(context, input);
        }
        if let Input::Message { from, message, .. } = &input {
            self.handle_message(context, *from, message);
        }
        for output in inner.collect_outputs_with_observation(context, input) {
            self.rewrite_output(context, inner.delayed_outputs, output);
        }
    }
}

impl Equivocation {
    fn record_bid(&mut self, context: &Context, message: &Message) {
        if let Message::Bid(bid) = message {
            self.bids.retain(|bid| bid.header.slot >= context.get_slot());
            if self.bids.len() < MAX_BID_COUNT {
                self.bids.push(bid.clone());
            }
        }
    }

    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: &Message) {
        match (message, message.get_announcement()) {
            (_, Some(Announcement::Block(block) | Announcement::BlockWithEvidence(block, _))) => {
                self.attest_statement(context, Statement::new_prevote(block.get_ref()))
            }
            (_, Some(Announcement::PrevoteCertificate(certificate, _))) => {
                self.attest_statement(context, Statement::new_vote(certificate.statement.block))
            }
            (Message::Aggregate(aggregate), _) => _ = self.collect_aggregate(context, from, aggregate),
            _ => {}
        }
    }

    /// Signs `statement` regardless of V1 to V4, and sends it straight to every candidate for proposer.
    fn attest_statement(&mut self, context: &mut Context, statement: Statement) {
        if self.signed_statements.contains(&statement) {
            return;
        }
        self.signed_statements.truncate(MAX_STATEMENT_COUNT - 1);
        self.signed_statements.insert(0, statement);
        let signers = Bitmap::from_iter([context.node]);
        let aggregate = Arc::new(Aggregate { statement, signers, signature: context.sign_statement(&statement) });
        context.report(Event::Attested(statement));
        for candidate in context.config.iter_proposer_candidates(statement.slot) {
            context.send(candidate, Message::Aggregate(aggregate.clone()));
        }
    }

    /// Adds `part` to the collection for its block, and announces a certificate that it completes.
    fn collect_aggregate(&mut self, context: &mut Context, from: NodeId, part: &Arc<Aggregate>) -> Option<()> {
        let statement = part.statement;
        let collection = self.collections.iter_mut().find(|it| it.get_statement() == statement)?;
        context.verify_aggregate(part).then_some(())?;
        collection.add_part(context.config, from, part.clone()).then_some(())?;
        let certificate = Arc::new(collection.tally.build_aggregate(context)?);
        context.report(Event::CertificateFormed(certificate.clone()));
        let announcement = if statement.kind == StatementKind::Prevote {
            *collection = Collection::new(Statement::new_vote(statement.block));
            Announcement::PrevoteCertificate(certificate, None)
        } else {
            self.collections.retain(|it| it.get_statement() != statement);
            Announcement::VoteCertificate(certificate, None)
        };
        for node in context.config.iter_validators().chain(context.config.iter_builders()) {
            context.send(node, Message::Announcement(announcement.clone()));
        }
        Some(())
    }

    fn rewrite_output(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, output: Output) {
        match &output {
            Output::Report(Event::Proposed(block)) => {
                context.outputs.push(output.clone());
                return self.propose_second_block(context, delayed_outputs, block);
            }
            Output::Send { to, message: Message::Relay { id, announcement, skipped } } => {
                let slot = announcement.get_block().map(|block| block.slot);
                if let Some(second_block) = self.second_block.as_ref().filter(|second| Some(second.slot) == slot) {
                    let blocks = [announcement.clone(), Announcement::Block(second_block.clone())];
                    return split_broadcast(context, *to, *id, blocks, skipped.as_deref());
                }
            }
            Output::Send { to, message: Message::Attestation(attestation) }
                if is_observation(&attestation.statement) =>
            {
                let conflicting = sign_attestation(context, invert_view(attestation.statement));
                context.send(*to, Message::Attestation(conflicting));
            }
            Output::Report(Event::Attested(statement)) if is_observation(statement) => {
                context.report(Event::Attested(invert_view(*statement)));
            }
            _ => {}
        }
        context.outputs.push(output);
    }

    /// Signs the bid that conflicts most with `block`. A block needs a builder's signature, so one bid is not enough.
    fn propose_second_block(
        &mut self,
        context: &mut Context,
        delayed_outputs: &mut DelayedOutputs,
        block: &Arc<Block>,
    ) {
        let candidates = self.bids.iter().filter(|bid| bid.header.slot == block.slot && bid.header != block.bid.header);
        let rank_conflict = |bid: &&Arc<Bid>| {
            let header = &bid.header;
            (
                header.get_parent() != block.get_parent(),
                header.pre_state != block.pre_state,
                header.builder != block.builder,
                // A tie must not depend on the order of arrival.
                header.builder,
            )
        };
        let Some(bid) = candidates.max_by_key(rank_conflict) else { return };
        let signature = context.sign(SigningDomain::Block, bid.header.get_digest());
        let second_block = Arc::new(Block { bid: Bid::clone(bid), signature });
        context.report(Event::Proposed(second_block.clone()));
        context.send(second_block.builder, Message::Announcement(Announcement::Block(second_block.clone())));
        // Later, but in time for a second prevote, every node gets the block that it lacks.
        let config = context.config;
        for to in config.iter_validators().chain(config.iter_builders()) {
            let lacked_block = if config.is_validator(to) && is_in_second_half(to) { block } else { &second_block };
            let message = Message::Announcement(Announcement::Block(lacked_block.clone()));
            delayed_outputs.emit_at(context, context.now + config.timing.relay_timeout, Output::Send { to, message });
        }
        self.collections =
            [block, &second_block].map(|block| Collection::new(Statement::new_prevote(block.get_ref()))).into();
        self.second_block = Some(second_block);
    }
}

/// Has `relay` forward each of `blocks` to one half of its group. The relay's own half comes first.
fn split_broadcast(
    context: &mut Context,
    relay: NodeId,
    id: BroadcastId,
    blocks: [Announcement; 2],
    skipped: Option<&Bitmap>,
) {
    for is_second in [is_in_second_half(relay), !is_in_second_half(relay)] {
        let mut other_half = create_half(context.config.validator_count, !is_second);
        skipped.into_iter().for_each(|skipped| other_half.union_with(skipped));
        let announcement = blocks[usize::from(is_second)].clone();
        context.send(relay, Message::Relay { id, announcement, skipped: Some(Arc::new(other_half)) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{BlockRef, BlsSignature};

    #[test]
    fn halves_have_exactly_their_validators() {
        for (validator_count, is_second) in (1..200).flat_map(|count| [(count, false), (count, true)]) {
            let expected = (0..validator_count).map(NodeId).filter(|&node| is_in_second_half(node) == is_second);
            assert_eq!(create_half(validator_count, is_second), expected.collect());
        }
    }

    #[test]
    fn parts_are_merged_only_once_their_signers_are_a_quorum() {
        let (config, statement) = (Config::new_uniform(9, 1), Statement::new_prevote(BlockRef::default()));
        let mut collection = Collection::new(statement);
        for (signers, expected_part_count) in [(0..3, 0), (2..3, 0), (3..5, 0), (5..6, 4)] {
            let part =
                Aggregate { statement, signers: signers.map(NodeId).collect(), signature: BlsSignature([0; 48]) };
            let is_quorum = collection.add_part(&config, NodeId(0), Arc::new(part));
            assert_eq!(
                (collection.tally.count_parts(NodeId(0)), is_quorum),
                (expected_part_count, expected_part_count > 0)
            );
        }
    }
}
