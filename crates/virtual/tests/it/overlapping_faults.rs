//! Node faults that overlap or end together.

use crate::common::{create_scenario, format_fault};
use slotsim_results::RowOutcome;

/// Each fault is its kind, its slots and further keys, and applies to all four validators.
fn list_outcomes(faults: &[(&str, &str, &str)]) -> Vec<RowOutcome> {
    let tables: String = faults
        .iter()
        .map(|(kind, slots, keys)| format_fault(kind, slots, &format!("validators = 'all'\n{keys}")))
        .collect();
    let outcome = slotsim_virtual::run_in_memory(&create_scenario(1, 4, &tables), Default::default()).unwrap();
    outcome.rows.iter().map(|row| row.outcome).collect()
}

#[test]
fn disk_fault_that_covers_only_a_pause_has_no_effect() {
    let pause = ("pause", "5", "offset = '50%'");
    for fault in [("disk-full", "5", "offset = '50%'"), ("slow-disk", "5", "offset = '50%'\namount = '12s'")] {
        assert_eq!(list_outcomes(&[pause, fault]), list_outcomes(&[pause]), "{fault:?}");
    }
}

#[test]
fn end_of_a_crash_does_not_restart_a_node_that_a_full_disk_has_stopped() {
    let disk_full = ("disk-full", "5-9", "");
    assert_eq!(list_outcomes(&[disk_full, ("crash", "7", "")]), list_outcomes(&[disk_full]));
}
