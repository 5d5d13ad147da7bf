//! `committee`: the observations of a sampled committee decide, as in EIP-7732. Without a verdict the payload is kept.

use super::{Ballot, VotingRule, view_merge_unsigned::ViewMergeUnsigned};
use slotsim_types::{Aggregate, Config, NodeId, Slot, Stake, Stakes, View};
use std::{cell::RefCell, collections::VecDeque, rc::Rc};

/// Nodes ask about the current block, the head, and the blocks of nodes that lag.
const MAX_CACHED_COMMITTEE_COUNT: usize = 4;

pub struct Committee;

impl VotingRule for Committee {
    /// In EIP-7732, a validator follows any block that extends a payload which it holds, and a `late` verdict binds only the
    /// proposer. A `timely` view stands for the knowledge of a `timely` verdict, which validators do not receive here.
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        ViewMergeUnsigned.accepts_outcome(ballot)
    }

    /// A `late` verdict needs so many seats that a `timely` one is impossible. A tie is neither.
    fn get_evidence_threshold(&self, config: &Config, view: View) -> Option<Stake> {
        let (size, threshold) = (config.voting_rule.committee_size, config.voting_rule.committee_threshold);
        Some(Stake::from(if view == View::Timely || threshold == size / 2 + 1 {
            threshold
        } else {
            size - threshold + 1
        }))
    }

    fn observes_on_demand(&self, _config: &Config) -> bool {
        false
    }

    fn is_observer(&self, config: &Config, block_slot: Slot, validator: NodeId) -> bool {
        list_seat_owners(config, block_slot).binary_search(&validator).is_ok()
    }

    fn count_observers(&self, config: &Config, observations: &Aggregate) -> Stake {
        let owners = list_seat_owners(config, observations.statement.block.slot);
        owners.iter().filter(|&&owner| observations.signers.contains(owner)).count() as Stake
    }
}

struct CachedCommittee {
    /// The seed, the block's slot, the validator count and the size.
    key: (u64, Slot, u32, u32),
    stakes: Option<Stakes>,
    seat_owners: Rc<[NodeId]>,
}

thread_local! {
    /// The newest is first. Without this cache, every validator of a virtual run would draw every seat.
    static COMMITTEES: RefCell<VecDeque<CachedCommittee>> = const { RefCell::new(VecDeque::new()) };
}

/// Returns the owner of each seat, sorted. Each seat is an independent draw by stake, so a validator can have several.
fn list_seat_owners(config: &Config, block_slot: Slot) -> Rc<[NodeId]> {
    let size = config.voting_rule.committee_size;
    let key = (config.seed, block_slot, config.validator_count, size);
    let has_same_stakes = |cached: &CachedCommittee| match (&cached.stakes, &config.stakes) {
        (Some(cached), Some(stakes)) => cached.is_clone_of(stakes),
        (cached, stakes) => cached.is_none() && stakes.is_none(),
    };
    COMMITTEES.with_borrow_mut(|committees| {
        if let Some(cached) = committees.iter().find(|cached| cached.key == key && has_same_stakes(cached)) {
            return cached.seat_owners.clone();
        }
        let draw_owner = |seat: u32| config.draw_validator_by_stake("committee", &[block_slot.0, seat.into()]);
        let mut owners = Vec::from_iter((0..size).map(draw_owner));
        owners.sort_unstable();
        committees.truncate(MAX_CACHED_COMMITTEE_COUNT - 1);
        committees.push_front(CachedCommittee { key, stakes: config.stakes.clone(), seat_owners: owners.into() });
        committees[0].seat_owners.clone()
    })
}
