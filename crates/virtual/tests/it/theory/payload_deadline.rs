//! A payload that is released at time t arrives one or two hops later, and must meet its own deadline.

use crate::theory::scenarios::run_on_uniform_network;
use slotsim_results::Reason;

#[test]
fn payload_between_the_two_deadlines_makes_a_noop_and_costs_no_slot() {
    for rule in ["view-merge", "committee", "frozen-only"] {
        let run_with_deadline = |deadline: &str| {
            let outcome = run_on_uniform_network(&format!(
                "slots = 8\nvalidators.count = 10\nprotocol.voting_rule = '{rule}'\ntiming.payload_deadline = '{deadline}'
                 faults = [
                     {{ kind = 'withhold-payload', slots = '3', release_at = '20%' }},
                     {{ kind = 'withhold-payload', slots = '6', release_at = '41%' }},
                 ]"
            ));
            Vec::from_iter(
                outcome.rows.iter().filter(|row| row.reason != Reason::Timely).map(|row| (row.slot, row.reason)),
            )
        };
        assert_eq!(run_with_deadline("75%"), []);
        assert_eq!(run_with_deadline("40%"), [(6, Reason::PayloadLate)]);
        assert_eq!(run_with_deadline("19%"), [(3, Reason::PayloadLate), (6, Reason::PayloadLate)]);
    }
}
