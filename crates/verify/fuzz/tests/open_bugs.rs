//! Fuzz cases that still fail.

/// See journal/bugs/gossip-and-links/slow-root-delays-stripe.md.
#[test]
#[should_panic(expected = "LostSlot { slot: 6")]
fn slow_root_of_a_stripe_makes_no_honest_block_a_noop() {
    slotsim_fuzz::check_case(include_str!("slow-root-delays-stripe.toml")).unwrap();
}

/// See journal/bugs/verdicts/byzantine-vote-implies-flush.md.
#[test]
fn crash_after_an_equivocating_vote_is_no_rollback() {
    slotsim_fuzz::check_case(include_str!("byzantine-vote-implies-flush.toml")).unwrap();
}

/// See journal/bugs/tests/final-status-under-packet-loss.md. The checks of the promises and of the stall precede this one.
#[test]
#[should_panic(expected = "UnrecoveredNode { node: 2, final_slot: 178")]
fn every_node_is_ready_in_the_last_slot_under_packet_loss() {
    slotsim_fuzz::check_case(include_str!("builders-replay-under-heavier-loss.toml")).unwrap();
}
