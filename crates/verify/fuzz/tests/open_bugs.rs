//! Fuzz cases that still fail.

/// See journal/bug-false-observers-lack-shards.md.
#[test]
#[should_panic(expected = "Stall { slot: 23")]
fn withheld_payload_costs_no_slot_beside_false_observers_and_a_slow_validator() {
    slotsim_fuzz::check_case(include_str!("false-observers-lack-shards.toml")).unwrap();
}

/// See journal/bug-slow-root-delays-stripe.md.
#[test]
#[should_panic(expected = "LostSlot { slot: 11")]
fn slow_root_of_a_stripe_makes_no_honest_block_a_noop() {
    slotsim_fuzz::check_case(include_str!("slow-root-delays-stripe.toml")).unwrap();
}
