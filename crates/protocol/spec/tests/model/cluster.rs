//! Four validators whose slots advance together, of which one is Byzantine, or one at a time is wiped.
//!
//! The adversary proposes any outcome of any certified parent, forms any evidence that the views allow, and chooses who
//! receives each block, certificate, shard and proof. A Byzantine validator signs everything and keeps no shard.
//! Uncertified blocks change no honest state beyond their slot, so they are left out.

use crate::{SAFETY, find_violation};
use slotsim_spec::signing::{self, Proposal, SigningState};
use slotsim_spec::voting::{self, Ballot, VotingRule};
use slotsim_spec::{blocks, recovery, stalls, views::Arrivals};
use slotsim_types::{
    Aggregate, BlockRef, BlsSignature, Config, Digest, NodeId, ProofSystem, ProofSystems, SafetyState, Slot, Stake,
    Statement, StatementKind, View,
};
use stateright::{Model, Property};

const VALIDATOR_COUNT: usize = 4;

/// A set of indices, one bit each.
type IndexSet = u8;

fn iter_indices(set: IndexSet) -> impl Iterator<Item = usize> {
    (0..VALIDATOR_COUNT).filter(move |index| set >> index & 1 == 1)
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Byzantine,
    Wipes,
}

struct Cluster {
    config: Config,
    rule: &'static dyn VotingRule,
    fault: Fault,
    last_slot: Slot,
    /// The limit on certified blocks, without genesis.
    block_limit: usize,
    /// Only this many blocks, the first ones, have a proof.
    proof_limit: usize,
    /// V8, in any slot and for any certified block.
    has_late_votes: bool,
    /// Whether the voting rule allows a violation. The flag says whether the block is in the slot after its parent's.
    is_allowed: fn(Violation, bool) -> bool,
}

/// A certified block. The first byte of its id is its index.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Block {
    reference: BlockRef,
    /// Includes the block itself.
    ancestors: IndexSet,
    /// Whether the proof reached an honest validator by the deadline.
    is_on_time: bool,
    /// The `timely` views ever signed, including those that a wipe has erased since.
    timely_count: usize,
    /// Whether a late vote made it the tip.
    is_saved_late: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    has_passed_deadline: bool,
    signing: SigningState,
    timely_blocks: IndexSet,
    /// With late votes, the blocks that the validator has voted for since its last wipe.
    voted_blocks: IndexSet,
    restart_slot: Option<Slot>,
}

impl Validator {
    fn get_view(&self, block: &BlockRef) -> View {
        if self.timely_blocks >> block.id.0[0] & 1 == 1 { View::Timely } else { View::Late }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    Voting,
    Observation,
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Violation {
    TwoCertifiedBlocksInSlot,
    ConflictWithSavedChain,
    LateProofAccepted,
    TimelyProofDropped,
    TooFewShards,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    slot: Slot,
    phase: Phase,
    blocks: Vec<Block>,
    /// The highest block through which any node can have saved records.
    tip_index: usize,
    /// The honest validators, sorted because they are interchangeable.
    validators: Vec<Validator>,
    violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Certification {
    parent_index: usize,
    claimed_view: View,
    prevoters: IndexSet,
    shard_holders: IndexSet,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Certify(Certification),
    /// Ends the voting phase.
    Vote {
        voters: IndexSet,
    },
    LateVote {
        validator_index: usize,
        block_index: usize,
    },
    /// A9, as if a long stall had followed the block.
    Discard {
        validator_index: usize,
        block_index: usize,
    },
    /// The deadline of the first validator that has not passed it.
    Observe {
        head_index: usize,
        is_on_time: bool,
    },
    Wipe {
        validator_index: usize,
    },
    Recover {
        head_index: usize,
        tip_index: usize,
    },
    StartNextSlot,
}

impl Cluster {
    fn new(rule_name: &str, fault: Fault, slot_count: u64, block_limit: usize, proof_limit: usize) -> Cluster {
        let (mut config, rule) =
            (Config::new_uniform(VALIDATOR_COUNT as u32, 1), voting::find_rule(rule_name).unwrap());
        config.timing.payload_deadline = Some(config.timing.slot_duration / 2);
        let system = ProofSystem { name: String::new(), wire_bytes: 0, verification_time: 0 };
        config.proof_systems = Some(ProofSystems { systems: vec![system; 2], threshold: 2 });
        Cluster {
            config,
            rule,
            fault,
            last_slot: Slot(slot_count),
            block_limit,
            proof_limit,
            has_late_votes: false,
            is_allowed: |_, _| false,
        }
    }

    fn count_byzantine(&self) -> usize {
        usize::from(self.fault == Fault::Byzantine)
    }

    fn is_quorum(&self, honest_signers: IndexSet) -> bool {
        honest_signers.count_ones() as usize + self.count_byzantine() >= self.config.get_quorum() as usize
    }

    fn is_evidence(&self, block: BlockRef, view: View, honest_count: usize) -> bool {
        let statement = Statement { kind: StatementKind::Observation(view), slot: block.slot, block };
        let signers = (0..(honest_count + self.count_byzantine()) as u32).map(NodeId).collect();
        let aggregate = Aggregate { statement, signers, signature: BlsSignature([0; 48]) };
        self.rule.is_evidence(&self.config, &[aggregate.into()], block, view)
    }

    fn certify_block(&self, state: &mut State, certification: Certification) -> Option<()> {
        let Certification { parent_index, claimed_view, prevoters, shard_holders } = certification;
        let (config, slot, index) = (&self.config, state.slot, state.blocks.len());
        let Block { reference: parent, ancestors, is_on_time, timely_count, .. } = state.blocks[parent_index];
        let block = BlockRef { slot, id: Digest([index as u8; 32]) };
        let late_count = state.validators.iter().filter(|validator| validator.get_view(&parent) == View::Late).count();
        let is_proven = claimed_view == View::Timely;
        let has_evidence = || self.is_evidence(parent, claimed_view, if is_proven { timely_count } else { late_count });
        for validator_index in iter_indices(prevoters) {
            let validator = &mut state.validators[validator_index];
            let has_shard = shard_holders >> validator_index & 1 == 1;
            let proposal = Proposal { block, parent_slot: parent.slot, claimed_view, has_shard, has_proof: true };
            let own_view = validator.get_view(&parent);
            let arrivals = self.create_arrivals(parent.slot, own_view == View::Timely);
            let ballot = Ballot { config, arrivals, claimed_view, own_view, is_next_slot: parent.slot + 1 == slot };
            let check_outcome = || voting::check_outcome(self.rule, ballot, has_evidence);
            // No vote certificate has reached the validator, so only its lock restricts the parent.
            validator
                .signing
                .check_prevote(config, config.get_slot_start(slot), Slot::GENESIS, &proposal, check_outcome)
                .ok()?;
            validator.signing.record_prevote(&proposal);
        }
        // Only a wipe may erase a `timely` view.
        let kept_count = if self.fault == Fault::Wipes { state.validators.len() - late_count } else { timely_count };
        state.violation = [
            (state.blocks[index - 1].reference.slot == slot, Violation::TwoCertifiedBlocksInSlot),
            (ancestors >> state.tip_index & 1 == 0, Violation::ConflictWithSavedChain),
            (is_proven && !is_on_time, Violation::LateProofAccepted),
            (!is_proven && kept_count >= config.get_quorum() as usize, Violation::TimelyProofDropped),
            (
                is_proven && (shard_holders.count_ones() as usize) < config.get_holder_threshold() as usize,
                Violation::TooFewShards,
            ),
        ]
        .into_iter()
        .filter(|&(_, violation)| !(self.is_allowed)(violation, parent.slot + 1 == slot))
        .find_map(|(has_occurred, violation)| has_occurred.then_some(violation));
        state.blocks.push(Block { reference: block, ancestors: ancestors | 1 << index, ..Block::default() });
        if signing::saves_ancestors(StatementKind::Prevote) {
            state.tip_index = index;
        }
        Some(())
    }

    fn cast_votes(&self, state: &mut State, voters: IndexSet) -> Option<()> {
        let block = state.blocks.last()?.reference;
        for index in iter_indices(voters) {
            let signing = &mut state.validators[index].signing;
            signing.check_vote(&self.config, self.config.get_slot_start(state.slot), block.slot).ok()?;
            signing.record_vote(block);
            state.validators[index].voted_blocks |= u8::from(self.has_late_votes) << block.id.0[0];
        }
        if self.is_quorum(voters) && signing::saves_ancestors(StatementKind::Vote) {
            state.tip_index = state.blocks.len() - 1;
        }
        // These fields restrict no later slot. Resetting them merges states, and can only allow more.
        for Validator { signing, .. } in &mut state.validators {
            (signing.voted_slot, signing.safety.lease_slot, signing.frozen_slot) = Default::default();
            if !self.has_late_votes {
                (signing.prevoted_block, signing.first_late_vote_slot) = Default::default();
                if signing.first_slot <= state.slot {
                    signing.first_slot = Slot::GENESIS;
                }
            }
        }
        state.phase = Phase::Observation;
        Some(())
    }

    /// A Byzantine proposer can combine the votes of any slots. An honest one combines those of its own slot, so a vote
    /// from before a wipe does not count.
    fn cast_late_vote(&self, state: &mut State, validator_index: usize, block_index: usize) -> Option<()> {
        let (validator, block) = (&mut state.validators[validator_index], state.blocks[block_index].reference);
        validator.signing.check_late_vote(block.slot).ok()?;
        validator.signing.record_vote(block);
        (validator.signing.voted_slot, validator.signing.safety.lease_slot) = Default::default();
        validator.voted_blocks |= 1 << block_index;
        let voters = state.validators.iter().filter(|validator| validator.voted_blocks >> block_index & 1 == 1);
        if voters.count() + self.count_byzantine() >= self.config.get_quorum() as usize {
            state.blocks[block_index].is_saved_late |= block_index > state.tip_index;
            state.tip_index = state.tip_index.max(block_index);
            if state.blocks[block_index..].iter().any(|later| later.ancestors >> block_index & 1 == 0) {
                state.violation = Some(Violation::ConflictWithSavedChain);
            }
        }
        Some(())
    }

    fn discard_block(state: &mut State, validator_index: usize, block_index: usize) -> Option<()> {
        let (validator, block) = (&mut state.validators[validator_index], state.blocks[block_index].reference);
        let has_certificate = validator.signing.safety.lock == block;
        stalls::may_discard_block(block.slot, block.slot + 1000, has_certificate, validator.get_view(&block))
            .then(|| validator.timely_blocks &= !(1 << block_index))
    }

    /// A late view misses one condition by a nanosecond: the payload's deadline in even slots, and otherwise the
    /// observation deadline with the proof of the second of two systems.
    fn create_arrivals(&self, slot: Slot, is_on_time: bool) -> Arrivals {
        let [proof_delay, payload_delay] = [1, 0].map(|parity| i64::from(!is_on_time && slot.0 % 2 == parity));
        let (deadline, payload_deadline) =
            (self.config.get_observation_deadline(slot), self.config.get_payload_deadline(slot));
        let mut proof_times = (1..).zip([deadline, deadline + proof_delay]);
        let proof =
            proof_times.find(|&(count, _)| blocks::meets_proof_threshold(&self.config, count)).map(|(_, time)| time);
        Arrivals { slot, block: deadline, payload: Some(payload_deadline + payload_delay), proof }
    }

    fn observe_slot(&self, state: &mut State, head_index: usize, is_on_time: bool) {
        let (slot, index, head) = (state.slot, state.blocks.len() - 1, state.blocks[head_index].reference);
        let (validator, block) = (&mut state.validators[0], &mut state.blocks[index]);
        let has_proof = block.reference.slot == slot && index <= self.proof_limit;
        if recovery::may_observe(validator.restart_slot, slot) {
            block.is_on_time |= has_proof && is_on_time;
            if has_proof && self.rule.is_timely(&self.config, self.create_arrivals(slot, is_on_time)) {
                validator.timely_blocks |= 1 << index;
                block.timely_count += 1;
            }
            let views = validator.clone();
            validator.signing.observe_head(slot, head, |block| views.get_view(block));
        }
        validator.has_passed_deadline = true;
        if state.validators.iter().all(|validator| validator.has_passed_deadline) {
            state.phase = Phase::Recovery;
        }
    }

    fn recover_validator(&self, state: &mut State, head_index: usize, tip_index: usize) -> Option<()> {
        let (slot, head, tip) = (state.slot, state.blocks[head_index].reference, state.blocks[tip_index].reference);
        let index = state.validators.iter().position(|validator| validator.restart_slot.is_some())?;
        let restart_slot = state.validators[index].restart_slot?;
        let is_counted = |validator: &&Validator| {
            let block = validator.signing.safety.lock;
            let observation = Statement { kind: StatementKind::Observation(validator.get_view(&block)), slot, block };
            recovery::may_observe(validator.restart_slot, slot)
                && recovery::counts_toward_recovery(&observation, restart_slot, head.slot)
        };
        let observer_count = state.validators.iter().filter(is_counted).count();
        let recovery_slot =
            recovery::find_recovery_slot(&self.config, restart_slot, tip.slot, [(slot, observer_count as Stake)])?;
        state.validators[index].signing.finish_recovery(Some(restart_slot), recovery_slot, head);
        state.validators[index].restart_slot = None;
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let validators = vec![Validator::default(); VALIDATOR_COUNT - self.count_byzantine()];
        let blocks = vec![Block { ancestors: 1, ..Block::default() }];
        vec![State { slot: Slot(1), phase: Phase::Voting, blocks, tip_index: 0, validators, violation: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (sets, block_indices) = (0..1 << state.validators.len(), 0..state.blocks.len());
        // Every property is decided when a block is certified.
        if state.blocks.len() > self.block_limit {
            return;
        }
        match state.phase {
            Phase::Voting => {
                for prevoters in sets.clone().filter(|&set| self.is_quorum(set)) {
                    let proven = sets.clone().filter(|set| set & !prevoters == 0).map(|set| (View::Timely, set));
                    for (claimed_view, shard_holders) in proven.chain([(View::Late, 0)]) {
                        let has_outcome =
                            |index: &usize| claimed_view == View::Late || (1..=self.proof_limit).contains(index);
                        actions.extend(block_indices.clone().filter(has_outcome).map(|parent_index| {
                            Action::Certify(Certification { parent_index, claimed_view, prevoters, shard_holders })
                        }));
                    }
                }
                if state.slot < self.last_slot {
                    actions.extend(sets.map(|voters| Action::Vote { voters }));
                }
            }
            Phase::Observation => {
                for head_index in block_indices {
                    actions.extend([false, true].map(|is_on_time| Action::Observe { head_index, is_on_time }));
                }
                // A wipe between two validators' deadlines equals one after both, because no slot up to r counts.
                return;
            }
            Phase::Recovery => {
                actions.push(Action::StartNextSlot);
                for validator_index in 0..state.validators.len() {
                    for block_index in block_indices.clone().skip(1) {
                        actions
                            .extend(self.has_late_votes.then_some(Action::LateVote { validator_index, block_index }));
                        actions.extend(
                            (block_index <= self.proof_limit)
                                .then_some(Action::Discard { validator_index, block_index }),
                        );
                    }
                }
                for tip_index in [0, state.tip_index] {
                    actions.extend(
                        (tip_index..state.blocks.len()).map(|head_index| Action::Recover { head_index, tip_index }),
                    );
                }
            }
        }
        if self.fault == Fault::Wipes && state.validators.iter().all(|validator| validator.restart_slot.is_none()) {
            actions.extend((0..VALIDATOR_COUNT).map(|validator_index| Action::Wipe { validator_index }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Certify(certification) => self.certify_block(&mut state, certification)?,
            Action::Vote { voters } => self.cast_votes(&mut state, voters)?,
            Action::LateVote { validator_index, block_index } => {
                self.cast_late_vote(&mut state, validator_index, block_index)?
            }
            Action::Discard { validator_index, block_index } => {
                Self::discard_block(&mut state, validator_index, block_index)?
            }
            Action::Observe { head_index, is_on_time } => self.observe_slot(&mut state, head_index, is_on_time),
            Action::Recover { head_index, tip_index } => self.recover_validator(&mut state, head_index, tip_index)?,
            Action::Wipe { validator_index } => {
                let validator = &mut state.validators[validator_index];
                (validator.signing, validator.timely_blocks) = (SigningState::restore(SafetyState::default(), []), 0);
                validator.restart_slot = Some(recovery::compute_restart_slot(state.slot, Slot::GENESIS));
            }
            Action::StartNextSlot => {
                (state.slot, state.phase) = (state.slot + 1, Phase::Voting);
                state.validators.iter_mut().for_each(|validator| validator.has_passed_deadline = false);
            }
        }
        state.validators.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.violation.is_none()),
            Property::<Self>::sometimes("the last block extends a saved chain", |model, state| {
                state.blocks.len() > model.block_limit && state.tip_index + 1 == model.block_limit
            }),
            Property::<Self>::sometimes("a late vote completes a certificate", |model, state| {
                !model.has_late_votes || (state.tip_index > 0 && state.blocks[state.tip_index].is_saved_late)
            }),
            Property::<Self>::sometimes("a wiped validator prevotes again", |model, state| {
                let has_returned = |Validator { signing, .. }: &Validator| {
                    signing.first_slot > Slot::GENESIS && signing.prevoted_block.slot == state.slot
                };
                model.fault == Fault::Byzantine || state.validators.iter().any(has_returned)
            }),
        ]
    }
}

fn assert_violation(model: Cluster, expected: Option<Violation>) {
    let (state, actions) = find_violation(model).unzip();
    assert_eq!(state.and_then(|state| state.violation), expected, "after {actions:?}");
}

#[test]
fn byzantine_validator_breaks_no_promise() {
    assert_violation(Cluster::new("view-merge", Fault::Byzantine, 4, 4, 2), None);
}

#[test]
fn honest_holders_suffice_only_if_the_code_tolerates_the_byzantine_validator() {
    for (data_shard_count, custody_count, expected) in [(3, 1, Some(Violation::TooFewShards)), (3, 2, None)] {
        let mut model = Cluster::new("view-merge", Fault::Byzantine, 2, 2, 1);
        (model.config.data_shard_count, model.config.custody_count) = (Some(data_shard_count), Some(custody_count));
        assert_violation(model, expected);
    }
}

#[test]
fn wipes_in_turn_keep_agreement() {
    assert_violation(Cluster::new("view-merge", Fault::Wipes, 7, 3, 0), None);
}

#[test]
fn wipes_in_turn_keep_outcomes() {
    assert_violation(Cluster::new("view-merge", Fault::Wipes, 7, 2, 1), None);
}

#[test]
fn published_rule_accepts_a_late_proof() {
    assert_violation(
        Cluster::new("view-merge-unsigned", Fault::Byzantine, 2, 2, 1),
        Some(Violation::LateProofAccepted),
    );
}

#[test]
fn late_votes_keep_agreement_beside_a_byzantine_validator() {
    assert_violation(Cluster { has_late_votes: true, ..Cluster::new("view-merge", Fault::Byzantine, 4, 4, 0) }, None);
}

#[test]
#[ignore = "needs much CPU time"]
fn late_votes_keep_agreement_under_wipes_in_turn() {
    assert_violation(Cluster { has_late_votes: true, ..Cluster::new("view-merge", Fault::Wipes, 5, 3, 0) }, None);
}

/// The adversary proposes both outcomes in every slot, which includes every choice of the fallback to `noop`.
#[test]
fn fallback_to_noop_keeps_agreement_shards_and_the_views_of_the_next_slot() {
    use Violation::{LateProofAccepted, TimelyProofDropped};
    for rule_name in ["view-merge-unsigned", "frozen-only", "committee"] {
        let mut model = Cluster::new(rule_name, Fault::Byzantine, 4, 3, 2);
        (model.config.voting_rule.committee_size, model.config.voting_rule.committee_threshold) = (4, 3);
        model.is_allowed = match rule_name {
            "view-merge-unsigned" | "committee" => |violation, is_next_slot| {
                violation == LateProofAccepted || (violation == TimelyProofDropped && !is_next_slot)
            },
            _ => |violation, is_next_slot| matches!(violation, LateProofAccepted | TimelyProofDropped) && !is_next_slot,
        };
        assert_violation(model, None);
    }
}
