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
