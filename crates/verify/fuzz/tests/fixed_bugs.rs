//! Fuzz cases that once failed, and that the journal describes.

/// See journal/bugs/gossip-and-links/slow-root-delays-stripe.md.
#[test]
fn slow_root_of_a_stripe_makes_no_honest_block_a_noop() {
    slotsim_fuzz::check_case(include_str!("slow-root-delays-stripe.toml")).unwrap();
}

/// See journal/bugs/verdicts/byzantine-vote-implies-flush.md.
#[test]
fn crash_after_an_equivocating_vote_is_no_rollback() {
    slotsim_fuzz::check_case(include_str!("byzantine-vote-implies-flush.toml")).unwrap();
}

/// See journal/bugs/tests/final-status-under-packet-loss.md.
#[test]
#[ignore = "needs much CPU time"]
fn no_node_has_a_lasting_backlog_under_packet_loss() {
    slotsim_fuzz::check_case(include_str!("builders-replay-under-heavier-loss.toml")).unwrap();
}
