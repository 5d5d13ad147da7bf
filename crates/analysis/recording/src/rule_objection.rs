//! Finds why a voting rule with conditions of its own made a view `late`. That names reasons, and affects no verdict.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Config, FrozenView};

/// The voting rule refused arrivals that were within the observation deadline. If it accepts the time of each item by
/// itself, it refused the time of the block or a combination.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct RuleObjection {
    pub block: BlockRef,
    pub is_payload_late: bool,
    pub is_proof_late: bool,
}

/// Returns `None` if the deadlines explain every arrival of `view` that `rule` refuses.
pub(crate) fn find_rule_objection(
    config: &Config,
    rule: &dyn slotsim_spec::voting::VotingRule,
    view: &FrozenView,
) -> Option<RuleObjection> {
    let (slot, block) = (view.block.slot, view.block_received_at);
    let (deadline, early_time) = (config.get_observation_deadline(slot), block.min(config.get_slot_start(slot)));
    let is_timely = |block, payload, proof| {
        rule.is_timely(
            config,
            slotsim_spec::views::Arrivals { slot, block, payload: Some(payload), proof: Some(proof) },
        )
    };
    let payload = view.payload_received_at.filter(|&time| time <= config.get_payload_deadline(slot));
    let proof = view.proof_received_at.filter(|&time| time <= deadline);
    if payload.zip(proof).is_some_and(|(payload, proof)| is_timely(block, payload, proof)) {
        return None;
    }
    let accepts_block = is_timely(block, early_time, early_time);
    let is_payload_late = accepts_block && payload.is_some_and(|time| !is_timely(block, time, early_time));
    let is_proof_late = accepts_block && proof.is_some_and(|time| !is_timely(block, early_time, time));
    let is_complete = block <= deadline && payload.and(proof).is_some();
    (is_payload_late || is_proof_late || is_complete).then_some(RuleObjection {
        block: view.block,
        is_payload_late,
        is_proof_late,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_spec::{
        views::Arrivals,
        voting::{Ballot, VotingRule},
    };
    use slotsim_types::{MILLISECOND, Nanos, NodeTime, View};

    /// It needs the block within 200 ms, the payload within 400 ms and the proof within 600 ms.
    struct ThreeDeadlines;

    impl VotingRule for ThreeDeadlines {
        fn accepts_outcome(&self, _: Ballot) -> bool {
            true
        }

        fn is_timely(&self, _: &Config, arrivals: Arrivals) -> bool {
            let times = [(Some(arrivals.block), 200), (arrivals.payload, 400), (arrivals.proof, 600)];
            times.iter().all(|(time, deadline_ms)| {
                time.is_some_and(|time| time <= NodeTime::from_nanos(deadline_ms * MILLISECOND))
            })
        }
    }

    #[test]
    fn objection_names_the_items_that_are_late_only_for_the_rule() {
        for (times_ms, expected) in [
            ([100, 300, 500], None),
            ([100, 500, 500], Some((true, false))),
            ([100, 300, 700], Some((false, true))),
            ([300, 300, 500], Some((false, false))),
            // The observation deadline is at 900 ms.
            ([100, 300, 1000], None),
            ([100, 500, 1000], Some((true, false))),
        ] {
            let [block_received_at, payload_time, proof_time] =
                times_ms.map(|time: Nanos| NodeTime::from_nanos(time * MILLISECOND));
            let view = FrozenView {
                block: BlockRef::default(),
                view: View::Late,
                block_received_at,
                payload_received_at: Some(payload_time),
                proof_received_at: Some(proof_time),
                has_invalid_proof: false,
            };
            let objection = find_rule_objection(&Config::new_uniform(4, 1), &ThreeDeadlines, &view);
            assert_eq!(objection.map(|it| (it.is_payload_late, it.is_proof_late)), expected, "{times_ms:?}");
        }
    }
}
