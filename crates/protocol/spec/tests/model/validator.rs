//! One validator with a disk, a clock that steps, and any number of crashes.
//!
//! The cluster model assumes that statements are durable at once and that clocks agree. This model checks what that
//! relies on: the validator's statements never conflict, and the data behind each is on its disk. Peers are arbitrary.

use crate::{SAFETY, find_violation};
use slotsim_spec::signing::{self, Proposal, SigningState};
use slotsim_spec::{recovery, views, voting};
use slotsim_types::{BlockRef, Config, NodeId, SafetyState, Slot, View};
use stateright::{Model, Property};

const SLOT_COUNT: u64 = 4;

struct Validator {
    config: Config,
    /// With wipes, the clock lags by at most the one slot that R1 allows for. Without, it takes any value.
    has_wipes: bool,
}

/// What a flush makes durable, besides the lease and the lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Data {
    highest_block_slot: Slot,
    tip_slot: Slot,
    has_timely_view: bool,
}

/// What peers and clients have seen of the validator.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct History {
    prevoted_slot: Slot,
    /// Since the last wipe. The cluster model checks that R2 restores the locks from before it.
    voted_slot: Slot,
    observed_slot: Slot,
    /// `observed_slot` at the last wipe, which erased the views that those observations report.
    erased_slot: Slot,
    tip_slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Violation {
    PrevoteOutOfOrder,
    PrevoteBelowVote,
    VoteBelowPrevote,
    ErasedObservationRepeated,
    ProvenWithoutDurableShard,
    ProvenWithoutProof,
    RecordWithoutDurableBlock,
    RecordRolledBack,
    TimelyViewLost,
    TimelyViewWithoutShard,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    clock_slot: Slot,
    /// The highest value that the clock has had.
    latest_slot: Slot,
    signing: SigningState,
    is_recovering: bool,
    restart_slot: Option<Slot>,
    memory: Data,
    disk: (SafetyState, Data),
    history: History,
    violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shard {
    Missing,
    Unflushed,
    Durable,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SetClock(Slot),
    Prevote {
        parent_slot: Slot,
        claimed_view: View,
        shard: Shard,
        has_proof: bool,
    },
    Vote,
    LateVote(Slot),
    Observe,
    /// Freezes a `timely` view whose observation nobody demands.
    FreezeView,
    Commit {
        tip_slot: Slot,
    },
    Restart {
        has_shard: bool,
    },
    Wipe,
    /// A quorum has observed the clock's slot.
    Recover,
    CorrectFirstSlot,
}

fn create_block(slot: Slot) -> BlockRef {
    BlockRef { slot, ..BlockRef::default() }
}

impl State {
    fn check_condition(&mut self, condition: bool, violation: Violation) {
        self.violation = self.violation.or((!condition).then_some(violation));
    }

    fn flush_disk(&mut self) {
        self.disk = (self.signing.safety, self.memory);
    }

    fn sign_prevote(&mut self, config: &Config, proposal: &Proposal, mut shard: Shard) -> Option<()> {
        let slot = self.clock_slot;
        self.signing
            .check_prevote(config, config.get_slot_start(slot), self.memory.tip_slot, proposal, || Ok(()))
            .ok()?;
        self.signing.record_prevote(proposal);
        if self.signing.needs_prevote_flush(proposal, shard == Shard::Unflushed) {
            self.signing.extend_lease(slot);
            self.flush_disk();
            shard = if proposal.has_shard { Shard::Durable } else { Shard::Missing };
        }
        let is_noop = proposal.claimed_view == View::Late;
        self.check_condition(slot > self.history.prevoted_slot, Violation::PrevoteOutOfOrder);
        self.check_condition(proposal.parent_slot >= self.history.voted_slot, Violation::PrevoteBelowVote);
        self.check_condition(is_noop || shard == Shard::Durable, Violation::ProvenWithoutDurableShard);
        self.check_condition(is_noop || proposal.has_proof, Violation::ProvenWithoutProof);
        self.history.prevoted_slot = slot;
        Some(())
    }

    fn sign_vote(&mut self, config: &Config) -> Option<()> {
        let slot = self.clock_slot;
        self.signing.check_vote(config, config.get_slot_start(slot), slot).ok()?;
        self.sign_late_vote(slot)
    }

    fn sign_late_vote(&mut self, slot: Slot) -> Option<()> {
        self.signing.check_late_vote(slot).ok()?;
        self.signing.record_vote(create_block(slot));
        self.memory.highest_block_slot = self.memory.highest_block_slot.max(slot);
        self.flush_disk();
        self.check_condition(slot >= self.history.prevoted_slot, Violation::VoteBelowPrevote);
        self.history.voted_slot = self.history.voted_slot.max(slot);
        Some(())
    }

    fn sign_observation(&mut self, config: &Config) -> Option<()> {
        let (slot, tip_slot) = (self.clock_slot, self.memory.tip_slot);
        let rule = voting::find_rule(&config.voting_rule.name).unwrap();
        recovery::may_observe(self.restart_slot, slot).then_some(())?;
        let observation = self.signing.observe_head(slot, create_block(tip_slot), |_| View::Late);
        views::is_observation_needed(config, rule, NodeId(0), &observation, tip_slot).then_some(())?;
        self.flush_disk();
        self.check_condition(slot > self.history.erased_slot, Violation::ErasedObservationRepeated);
        self.history.observed_slot = self.history.observed_slot.max(slot);
        Some(())
    }

    fn commit_block(&mut self, tip_slot: Slot) {
        self.memory.tip_slot = tip_slot;
        self.memory.highest_block_slot = self.memory.highest_block_slot.max(tip_slot);
        if signing::needs_commit_flush(Some(create_block(self.signing.voted_slot)), create_block(tip_slot), 1) {
            self.flush_disk();
        }
        self.check_condition(self.disk.1.highest_block_slot >= tip_slot, Violation::RecordWithoutDurableBlock);
    }

    fn restart_process(&mut self, has_shard: bool) {
        let (safety, data) = self.disk;
        let has_timely_view = data.has_timely_view && recovery::restore_view(has_shard) == View::Timely;
        self.check_condition(has_shard || !has_timely_view, Violation::TimelyViewWithoutShard);
        self.check_condition(!has_shard || has_timely_view == self.memory.has_timely_view, Violation::TimelyViewLost);
        self.disk.1.has_timely_view = has_timely_view;
        (self.signing, self.memory, self.is_recovering) = (SigningState::restore(safety, []), self.disk.1, true);
        self.restart_slot = Some(recovery::compute_restart_slot(self.clock_slot, safety.lease_slot));
    }

    fn finish_recovery(&mut self, config: &Config) -> Option<()> {
        let (slot, tip_slot) = (self.clock_slot, self.memory.tip_slot);
        let recovery_slot = self.restart_slot.map_or(Some(tip_slot), |restart_slot| {
            let observer_count = (slot > restart_slot).then_some((slot, config.get_quorum()));
            recovery::find_recovery_slot(config, restart_slot, tip_slot, observer_count)
        })?;
        self.signing.finish_recovery(self.restart_slot, recovery_slot, create_block(tip_slot));
        self.is_recovering = false;
        Some(())
    }
}

impl Model for Validator {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let latest_slot = Slot(if self.has_wipes { 1 } else { SLOT_COUNT });
        vec![State { clock_slot: Slot(1), latest_slot, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let slots = (1..=SLOT_COUNT).map(Slot);
        actions.extend(slots.filter(|&slot| !self.has_wipes || slot + 1 >= state.latest_slot).map(Action::SetClock));
        for parent_slot in (0..state.clock_slot.0).map(Slot) {
            actions.push(Action::Prevote {
                parent_slot,
                claimed_view: View::Late,
                shard: Shard::Missing,
                has_proof: false,
            });
            for shard in [Shard::Missing, Shard::Unflushed, Shard::Durable] {
                let claimed_view = View::Timely;
                actions.extend([false, true].map(|has_proof| Action::Prevote {
                    parent_slot,
                    claimed_view,
                    shard,
                    has_proof,
                }));
            }
        }
        actions.extend((1..state.clock_slot.0).map(Slot).map(Action::LateVote));
        let tip_slots = (state.memory.tip_slot.0 + 1..=state.latest_slot.0).map(Slot);
        actions.extend(tip_slots.map(|tip_slot| Action::Commit { tip_slot }));
        actions.extend([false, true].map(|has_shard| Action::Restart { has_shard }));
        actions.extend([Action::Vote, Action::Observe, Action::FreezeView]);
        actions.extend(self.has_wipes.then_some(Action::Wipe));
        actions.push(if state.is_recovering { Action::Recover } else { Action::CorrectFirstSlot });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::SetClock(slot) => (state.clock_slot, state.latest_slot) = (slot, state.latest_slot.max(slot)),
            Action::Prevote { parent_slot, claimed_view, shard, has_proof } => {
                let (block, has_shard) = (create_block(state.clock_slot), shard != Shard::Missing);
                let proposal = Proposal { block, parent_slot, claimed_view, has_shard, has_proof };
                state.sign_prevote(&self.config, &proposal, shard)?
            }
            Action::Vote => state.sign_vote(&self.config)?,
            Action::LateVote(slot) => state.sign_late_vote(slot)?,
            Action::Observe => state.sign_observation(&self.config)?,
            Action::FreezeView => {
                state.memory.has_timely_view = true;
                state.flush_disk();
            }
            Action::Commit { tip_slot } => state.commit_block(tip_slot),
            Action::Restart { has_shard } => state.restart_process(has_shard),
            Action::Wipe => {
                (state.disk, state.history.voted_slot) = Default::default();
                state.history.erased_slot = state.history.observed_slot;
                state.restart_process(false);
            }
            Action::Recover => state.finish_recovery(&self.config)?,
            Action::CorrectFirstSlot => _ = state.signing.correct_first_slot(state.clock_slot),
        }
        // No action reads this field, and resetting it merges states.
        state.signing.frozen_slot = Slot::GENESIS;
        let tip_slot = state.memory.tip_slot;
        state.restart_slot.take_if(|restart_slot| recovery::is_caught_up(*restart_slot, tip_slot));
        if state.restart_slot.is_none() {
            state.check_condition(tip_slot >= state.history.tip_slot, Violation::RecordRolledBack);
            state.history.tip_slot = tip_slot;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.violation.is_none()),
            Property::<Self>::sometimes("a restarted validator prevotes", |_, state| {
                (Slot(1)..=state.history.prevoted_slot).contains(&state.signing.first_slot)
            }),
        ]
    }
}

fn assert_safety(has_wipes: bool) {
    // V6 applies only to large proofs.
    let config = Config { proof_wire_bytes: 1_000_000, ..Config::new_uniform(4, 1) };
    if let Some((state, actions)) = find_violation(Validator { config, has_wipes }) {
        panic!("{:?} after {actions:?}", state.violation);
    }
}

#[test]
fn lease_keeps_statements_consistent_under_any_clock() {
    assert_safety(false);
}

#[test]
fn wiped_validator_whose_clock_lags_repeats_nothing() {
    assert_safety(true);
}
