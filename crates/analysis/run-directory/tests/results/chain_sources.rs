//! The checker reads the chain from only a few disks in each slot.

use crate::support::*;
use slotsim_results::PromiseStatus;
use slotsim_types::{Event, NodeId, Slot};

#[test]
fn last_vote_certificate_is_found_on_the_only_disk_that_has_it() {
    for holder in 0..40 {
        let mut run = Run::with_scenario(40, "pppp", "", |_, _| {});
        run.disks.blocks.retain(|block| block.slot <= Slot(6));
        // The other nodes have not flushed their last vote certificate (V5).
        run.disks.vote_certificates.remove(&Slot(5));
        run.disks.tip_holder = Some(NodeId(holder));
        run.alter_events(|slot, node, event| {
            slot < 6 || (slot == 6 && (node == holder || !matches!(event, Event::Saved(_))))
        });
        // All records are reported in the last slot, so the checker has one choice of disks.
        for (time, _, input) in &mut run.inputs {
            if matches!(input, Input::Event(Event::Saved(_))) {
                *time = get_time(7, time.as_nanos() / SLOT_DURATION);
            }
        }
        let summary = run.check().0;
        assert_eq!(summary.promises.agreement.status, PromiseStatus::Holds, "holder {holder}: {summary}");
    }
}
