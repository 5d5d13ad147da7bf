//! A relay's aggregation of its group's attestations.

use crate::chain::BlockTree;
use crate::round::Round;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Attestation, Bitmap, Context, Expiry, Message, NodeId, Slot, Statement, Timer};
use smallvec::SmallVec;
use std::sync::Arc;

/// An equivocating validator can sign any number of statements; a batch takes this many of them.
const MAX_STATEMENTS_PER_SIGNER: usize = 2;

#[derive(Saveable)]
struct Batch {
    round: Round,
    /// The id of the timer that is running for `attestations`.
    timer_id: u64,
    outstanding_count: usize,
    attestations: Vec<(NodeId, Attestation)>,
    /// The candidates that solicited the round through this relay.
    origins: SmallVec<[NodeId; 4]>,
}

impl Batch {
    /// S4: returns the recipients of the aggregates. Observations are also sent without a solicitation.
    fn list_collectors(&self, context: &Context, tree: &BlockTree) -> SmallVec<[NodeId; 4]> {
        let mut collectors = self.origins.clone();
        if collectors.is_empty() || self.round.phase.is_at_deadline() {
            let slot = self.round.get_collector_slot();
            for proposer in context.config.iter_proposers(slot, tree.get_expected_parent(slot)) {
                if !collectors.contains(&proposer) {
                    collectors.push(proposer);
                }
            }
        }
        collectors
    }
}

/// Sends disjoint, verified aggregates: one when every solicited member has answered, or else after each timeout.
#[derive(Default, Saveable)]
pub struct Batcher {
    batches: Vec<Batch>,
    timer_count: u64,
    /// Members that recently sent an invalid signature. Theirs are verified one by one, so as to spoil no second batch.
    suspects: Bitmap,
    /// Those of them that did so since the last observation deadline. Their attestations are not even verified.
    offenders: Bitmap,
}

impl Batcher {
    fn get_batch_index(&mut self, round: Round, outstanding_count: usize) -> usize {
        self.batches.iter().position(|batch| batch.round == round).unwrap_or_else(|| {
            self.batches.push(Batch {
                round,
                timer_id: 0,
                outstanding_count,
                attestations: Vec::new(),
                origins: SmallVec::new(),
            });
            self.batches.len() - 1
        })
    }

    /// Notes that this relay has solicited `member_count` attestations of `round` for `origin`.
    pub fn expect_attestations(&mut self, round: Round, origin: NodeId, member_count: usize) {
        let index = self.get_batch_index(round, member_count);
        let batch = &mut self.batches[index];
        batch.outstanding_count = member_count;
        if !batch.origins.contains(&origin) {
            batch.origins.push(origin);
        }
    }

    pub fn add_attestation(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        signer: NodeId,
        attestation: Attestation,
        group_size: usize,
    ) {
        let index = self.get_batch_index(Round::from_statement(&attestation.statement), group_size);
        let batch = &mut self.batches[index];
        let mut earlier = batch.attestations.iter().filter(|(node, _)| *node == signer);
        if earlier.clone().count() >= MAX_STATEMENTS_PER_SIGNER
            || earlier.any(|(_, other)| other.statement == attestation.statement)
        {
            return;
        }
        batch.attestations.reserve(batch.outstanding_count);
        batch.attestations.push((signer, attestation));
        batch.outstanding_count = batch.outstanding_count.saturating_sub(1);
        if batch.outstanding_count == 0 {
            self.send_batch(context, tree, index);
        } else if batch.attestations.len() == 1 {
            self.timer_count += 1;
            batch.timer_id = self.timer_count;
            context.set_timer(context.now + context.config.timing.aggregator_timeout, Timer::Batch(batch.timer_id));
        }
    }

    /// Returns the round of the attestations that wait for `timer_id`, if any do.
    pub fn find_pending_round(&self, timer_id: u64) -> Option<Round> {
        let batch = self.batches.iter().find(|batch| batch.timer_id == timer_id)?;
        (!batch.attestations.is_empty()).then_some(batch.round)
    }

    pub fn handle_timer(&mut self, context: &mut Context, tree: &BlockTree, timer_id: u64) {
        if let Some(index) = self.batches.iter().position(|batch| batch.timer_id == timer_id) {
            self.send_batch(context, tree, index);
        }
    }

    pub fn prune(&mut self, slot: Slot) {
        self.batches.retain(|batch| batch.round.is_near(slot));
        self.suspects = std::mem::take(&mut self.offenders);
    }

    fn send_batch(&mut self, context: &mut Context, tree: &BlockTree, index: usize) {
        let collectors = self.batches[index].list_collectors(context, tree);
        let recent_signers = &tree.get_head_certificate().signers;
        let mut remaining = std::mem::take(&mut self.batches[index].attestations);
        while let Some(statement) = remaining.first().map(|(_, attestation)| attestation.statement) {
            let attestations =
                remaining.extract_if(.., |(_, attestation)| attestation.statement == statement).collect();
            if let Some(aggregate) = self.aggregate_valid(context, statement, attestations, recent_signers) {
                let aggregate = Arc::new(aggregate);
                collectors.iter().for_each(|&collector| context.send(collector, Message::Aggregate(aggregate.clone())));
            }
        }
    }

    /// Aggregates those of `attestations` whose signature is valid. `recent_signers` are the signers of a recent
    /// certificate, whose signatures are probably valid again.
    fn aggregate_valid(
        &mut self,
        context: &mut Context,
        statement: Statement,
        mut attestations: Vec<(NodeId, Attestation)>,
        recent_signers: &Bitmap,
    ) -> Option<Aggregate> {
        attestations.retain(|member| !self.suspects.contains(member.0) || self.verify_member(context, member));
        // A member that an origin addresses directly is its own relay, and has no need to verify its own signature.
        let is_own = attestations.iter().all(|&(signer, _)| signer == context.node);
        let aggregate = combine_attestations(context, statement, &attestations);
        if let Some(aggregate) = aggregate.filter(|aggregate| is_own || context.verify_aggregate(aggregate)) {
            return Some(aggregate);
        }
        let likely_valid: Vec<_> =
            attestations.iter().filter(|member| recent_signers.contains(member.0)).copied().collect();
        let are_valid = likely_valid.len() < attestations.len()
            && combine_attestations(context, statement, &likely_valid)
                .is_some_and(|part| context.verify_aggregate(&part));
        attestations
            .retain(|member| (are_valid && recent_signers.contains(member.0)) || self.verify_member(context, member));
        combine_attestations(context, statement, &attestations)
    }

    fn verify_member(&mut self, context: &mut Context, member: &(NodeId, Attestation)) -> bool {
        let is_valid = !self.offenders.contains(member.0) && verify_attestation(context, member);
        if !is_valid {
            self.suspects.insert(member.0);
            self.offenders.insert(member.0);
        }
        is_valid
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        expiry.advance_counter(&mut self.timer_count);
    }
}

fn combine_attestations(
    context: &mut Context,
    statement: Statement,
    attestations: &[(NodeId, Attestation)],
) -> Option<Aggregate> {
    let signatures: Vec<_> = attestations.iter().map(|(_, attestation)| attestation.signature).collect();
    let signature = context.combine_signatures(&signatures)?;
    Some(Aggregate { statement, signers: attestations.iter().map(|&(signer, _)| signer).collect(), signature })
}

fn verify_attestation(
    context: &mut Context,
    &(signer, Attestation { statement, signature }): &(NodeId, Attestation),
) -> bool {
    context.verify_aggregate(&Aggregate { statement, signers: [signer].into_iter().collect(), signature })
}
