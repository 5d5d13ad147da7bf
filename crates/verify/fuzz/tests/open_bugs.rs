//! Fuzz cases that still fail.

/// See journal/bug-false-observers-lack-shards.md.
#[test]
#[should_panic(expected = "Stall { slot: 23")]
fn withheld_payload_costs_no_slot_beside_false_observers_and_a_slow_validator() {
    slotsim_fuzz::check_case(include_str!("false-observers-lack-shards.toml")).unwrap();
}
