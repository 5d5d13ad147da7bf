//! R3: one of four validators is wiped, with a clock that lags by any amount. Any message may be lost or delayed.

use crate::{SAFETY, find_violation};
use slotsim_spec::recovery;
use slotsim_types::{Config, Slot, Stake};
use stateright::{Model, Property};

const VALIDATOR_COUNT: usize = 4;
const SLOT_COUNT: u64 = 4;

struct CatchUp(Config);

/// The wiped validator has index 0.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// Every slot up to this one has a vote certificate.
    certified_slot: Slot,
    head_slots: [Slot; VALIDATOR_COUNT],
    tip_slot: Slot,
    /// The highest tip that the validator has shown while it was caught up.
    reported_slot: Slot,
    restart_slot: Option<Slot>,
    /// The heads with which the validators have responded since the latest wipe.
    responses: [Option<Slot>; VALIDATOR_COUNT],
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// `voters` has one bit for each validator.
    Certify {
        voters: u8,
    },
    Commit {
        tip_slot: Slot,
    },
    Wipe {
        clock_slot: Slot,
    },
    Respond {
        validator_index: usize,
    },
}

impl State {
    fn is_caught_up(&self) -> bool {
        let heads = self.responses.iter().flatten().copied();
        let (response_count, highest_head_slot) = (heads.clone().count(), heads.max().unwrap_or_default());
        self.restart_slot.is_none_or(|restart_slot| {
            recovery::is_caught_up(restart_slot, self.tip_slot)
                && recovery::confirms_tip(
                    VALIDATOR_COUNT as Stake,
                    response_count as Stake,
                    highest_head_slot,
                    self.tip_slot,
                )
        })
    }
}

impl Model for CatchUp {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.certified_slot.0 < SLOT_COUNT {
            let quorums =
                (0..1u8 << VALIDATOR_COUNT).filter(|set| set.count_ones() as usize >= self.0.get_quorum() as usize);
            actions.extend(quorums.map(|voters| Action::Certify { voters }));
        }
        let slots = (0..=state.certified_slot.0).map(Slot);
        actions.extend(slots.clone().filter(|&slot| slot > state.tip_slot).map(|tip_slot| Action::Commit { tip_slot }));
        actions.extend(slots.map(|clock_slot| Action::Wipe { clock_slot }));
        actions.extend((0..VALIDATOR_COUNT).map(|validator_index| Action::Respond { validator_index }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Certify { voters } => {
                state.certified_slot = state.certified_slot + 1;
                for index in (0..VALIDATOR_COUNT).filter(|index| voters >> index & 1 == 1) {
                    state.head_slots[index] = state.certified_slot;
                }
            }
            Action::Commit { tip_slot } => {
                (state.tip_slot, state.head_slots[0]) = (tip_slot, state.head_slots[0].max(tip_slot))
            }
            Action::Wipe { clock_slot } => {
                (state.tip_slot, state.head_slots[0], state.responses) = Default::default();
                state.restart_slot = Some(recovery::compute_restart_slot(clock_slot, Slot::GENESIS));
            }
            Action::Respond { validator_index } => {
                state.responses[validator_index].get_or_insert(state.head_slots[validator_index]);
            }
        }
        if state.is_caught_up() {
            state.reported_slot = state.reported_slot.max(state.tip_slot);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| !state.is_caught_up() || state.tip_slot >= state.reported_slot),
            Property::<Self>::sometimes("a wiped validator is caught up", |_, state| {
                state.restart_slot.is_some() && state.is_caught_up()
            }),
        ]
    }
}

#[test]
fn wiped_validator_shows_no_rollback_under_any_clock() {
    assert_eq!(find_violation(CatchUp(Config::new_uniform(VALIDATOR_COUNT as u32, 1))), None);
}
