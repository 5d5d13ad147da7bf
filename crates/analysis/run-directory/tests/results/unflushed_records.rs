//! V5: which records a validator with an intact disk may lack after a restart.

use crate::support::*;
use slotsim_types::{Event, Slot};

/// Validator 0 saves slot 4 only after its vote in slot 6, saves slot 5, and crashes before its next flush. Returns the
/// slot of the first violation of order if it restarts at `saved_slot`.
fn find_rollback(saved_slot: u64) -> Option<u64> {
    let mut run = Run::new("pppppppppp");
    for (time, node, input) in &mut run.inputs {
        if node.0 == 0 && matches!(input, Input::Event(Event::Saved(record)) if record.slot == Slot(4)) {
            *time = get_time(6, 95);
        }
    }
    run.inputs.retain(|(time, node, _)| node.0 != 0 || !(get_time(6, 800)..get_time(7, 0)).contains(time));
    run.restart_node(0, 7, 8, saved_slot, false);
    Some(run.check().0.promises.order.first_violation?.slot)
}

#[test]
fn only_the_record_of_the_voted_block_may_be_lost_after_an_earlier_record() {
    assert_eq!([4, 3].map(find_rollback), [None, Some(4)]);
}

/// Validator 0 saves slot 5, reports `vote_count` votes for slot 7, and crashes.
#[test]
fn first_vote_of_an_equivocator_shows_no_flush() {
    for (equivocator, vote_count, saved_slot, expected) in
        [(0, 1, 4, None), (0, 1, 3, Some(4)), (0, 2, 4, Some(5)), (1, 1, 4, Some(5))]
    {
        let text = format!("faults = [{{ kind = 'equivocate', validators = '{equivocator}', slots = 7 }}]");
        let mut run = Run::with_scenario(10, &"p".repeat(16), &text, |_, _| {});
        let vote = run.inputs.iter().find(|(time, node, _)| node.0 == 0 && *time == get_time(7, 90));
        let Some((_, _, Input::Event(vote))) = vote else { panic!("validator 0 has no vote in slot 7") };
        let vote = vote.clone();
        run.inputs.retain(|(time, node, _)| node.0 != 0 || !(get_time(6, 800)..get_time(8, 0)).contains(time));
        (0..vote_count).for_each(|index| run.add_event(get_time(7, 90 + index), 0, vote.clone()));
        run.restart_node(0, 8, 12, saved_slot, false);
        let violations = run.check().0.promises.order.violations;
        let rollback = violations.iter().find(|violation| violation.message.starts_with("rollback"));
        assert_eq!(rollback.map(|violation| violation.slot), expected, "{violations:?}");
    }
}
