//! Failed retrievals whose holders are read from disks that are ahead of the checker.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

/// Validator 0 fails to retrieve the payload of slot 2 in slot 9, and needs four holders. The audit reads the disks in slot
/// 11. It finds the shards of validators 0 to 5, of which `repairers` have repaired theirs in slot 10.
fn create_run_with_failure(repairers: std::ops::Range<u32>) -> Run {
    let (mut run, slot) = (Run::new(&"p".repeat(12)), Slot(2));
    run.disks.time = Some(get_time(11, 0));
    run.disks.final_holders.insert(slot, create_bitmap(0..6));
    for (payload, node) in
        run.disks.blocks.clone().iter().flat_map(|it| (0..10).map(|node| (it.get_payload_id(), node)))
    {
        let write = Measurement::ShardWritten { node: NodeId(node), payload };
        run.add_measurement(get_time(payload.slot.0, 100), node, write);
    }
    for validator in repairers {
        run.add_event(get_time(10, 500), validator, Event::ShardRepaired(run.disks.blocks[1].get_payload_id()));
    }
    let (result, requested_at) = (RetrievalResult::Failed, get_time(9, 0));
    run.add_measurement(get_time(9, 900), 0, Measurement::Retrieval { node: NodeId(0), slot, result, requested_at });
    run
}

fn find_failed_retrieval(summary: &Summary) -> Option<&str> {
    let mut violations = summary.promises.availability.violations.iter();
    violations.find(|finding| finding.kind == Some(ViolationKind::RetrievalFailed)).map(|finding| &*finding.message)
}

#[test]
fn shards_that_are_repaired_after_a_failure_do_not_count() {
    let summary = create_run_with_failure(3..6).check().0;
    assert_eq!(find_failed_retrieval(&summary), None);
    assert_eq!(summary.promises.availability.examined["excused_retrievals"], 1);
}

#[test]
fn failure_with_enough_holders_before_the_repairs_is_a_violation() {
    let summary = create_run_with_failure(4..6).check().0;
    let expected = "validator 0 failed to return the payload in slot 9, although it could reach 4 holders and needed 4";
    assert_eq!(find_failed_retrieval(&summary), Some(expected));
}

#[test]
fn outage_after_a_failure_does_not_excuse_it() {
    let mut run = create_run_with_failure(4..6);
    run.restart_node(1, 10, 11, 8, false);
    assert!(find_failed_retrieval(&run.check().0).is_some());
}
