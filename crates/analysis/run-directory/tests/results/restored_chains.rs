//! A restarted node serves the records of its store without reporting them again.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

/// Restarts validator 3 in slot 8 with the records up to `saved_slot`.
fn check_restart(saved_slot: u64, is_foreign: bool) -> Summary {
    let mut run = Run::new(&"p".repeat(20));
    run.restart_node(3, 5, 8, saved_slot, false);
    run.alter_events(|slot, node, event| match event {
        Event::ChainRestored(tip) if is_foreign => {
            tip.id = Digest([7; 32]);
            true
        }
        Event::Saved(record) => node != 3 || slot < 8 || record.slot.0 > saved_slot,
        _ => true,
    });
    run.check().0
}

#[test]
fn restart_with_the_store_of_another_chain_violates_agreement_and_recovery() {
    // The tip is below, at and above that of the verified chain.
    for saved_slot in [5, 6, 7] {
        let summary = check_restart(saved_slot, false);
        assert_eq!(summary.get_exit_status(), 0, "{summary}");
        let promises = check_restart(saved_slot, true).promises;
        for result in [promises.agreement, promises.recovery] {
            let violation = result.first_violation.map(|finding| (finding.slot, finding.kind));
            assert_eq!(violation, Some((saved_slot + 1, Some(ViolationKind::ConflictingChain))));
        }
    }
}

#[test]
fn check_finds_stores_of_another_chain() {
    let (parent, mut run) = (tempfile::tempdir().unwrap(), Run::new("pppp"));
    let directory = RunDirectory::create(Some(parent.path()), "test", "live", "").unwrap();
    run.complete(Recorder::create(&directory, run.options.clone()).unwrap(), 1);
    let other_run = Run::with_scenario(10, "pppp", "", |header, _| header.bid_value += 1);
    for (mut disks, expected) in [(run.disks, None), (other_run.disks, Some(ViolationKind::ConflictingChain))] {
        let sources = CheckSources { stores: Ok(&mut disks), scenario_text: None };
        let summary = check_run(&directory, run.options.backend.clone(), sources).unwrap();
        assert_eq!(summary.promises.agreement.first_violation.and_then(|finding| finding.kind), expected);
    }
}
