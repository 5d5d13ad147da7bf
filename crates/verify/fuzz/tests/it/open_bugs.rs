//! Fuzz cases that still fail.

fn assert_case_passes(text: &str) {
    slotsim_fuzz::check_case(text).unwrap_or_else(|failure| panic!("{failure}"));
}

/// See journal/bugs/gossip-and-links/non-forwarding-relays-delay-payload.md.
#[test]
#[should_panic(expected = "slot 5 is Noop (payload-late)")]
fn non_forwarding_relays_make_no_honest_block_a_noop() {
    assert_case_passes(include_str!("../cases/non-forwarding-relays-delay-payload.toml"));
}

/// See journal/bugs/gossip-and-links/non-forwarding-relays-delay-payload.md.
#[test]
#[should_panic(expected = "slot 6 is Noop (payload-late)")]
fn honest_block_of_seed_4023902_is_proven() {
    assert_case_passes(include_str!("../cases/seed-4023902.toml"));
}

/// See journal/bugs/gossip-and-links/non-forwarding-relays-delay-payload.md.
#[test]
#[should_panic(expected = "slot 5 is Noop (payload-late)")]
fn honest_block_of_seed_5007166_is_proven() {
    assert_case_passes(include_str!("../cases/seed-5007166.toml"));
}

/// See journal/bugs/protocol/one-late-member-vetoes-committee.md.
#[test]
#[should_panic(expected = "slot 24 is Noop (timely-proof-dropped)")]
fn honest_block_of_seed_4039535_is_proven() {
    assert_case_passes(include_str!("../cases/seed-4039535.toml"));
}

/// See journal/bugs/protocol/one-late-member-vetoes-committee.md.
#[test]
#[should_panic(expected = "slot 10 is Noop (timely-proof-dropped)")]
fn honest_block_of_seed_4042689_is_proven() {
    assert_case_passes(include_str!("../cases/seed-4042689.toml"));
}

/// See journal/bugs/gossip-and-links/builder-without-mesh-bids-noop.md.
#[test]
#[should_panic(expected = "slot 6 is Empty (outcome-rejected)")]
fn builder_that_gossip_misses_costs_no_slot() {
    assert_case_passes(include_str!("../cases/builder-without-mesh-bids-noop.toml"));
}

/// See journal/bugs/protocol/early-backup-query-is-dropped.md.
#[test]
#[should_panic(expected = "slot 1 is Noop (split-view)")]
fn honest_block_of_seed_5011715_is_proven() {
    assert_case_passes(include_str!("../cases/seed-5011715.toml"));
}

/// See journal/bugs/gossip-and-links/announced-publisher-has-small-mesh.md.
#[test]
#[should_panic(expected = "slot 13 is Noop (payload-late)")]
fn honest_block_of_seed_4041402_is_proven() {
    assert_case_passes(include_str!("../cases/seed-4041402.toml"));
}

/// See journal/bugs/protocol/late-certificate-of-twin-empties-slot.md.
#[test]
#[should_panic(expected = "slot 129 is Empty (outcome-rejected)")]
fn honest_proposer_of_seed_5006940_loses_no_slot() {
    assert_case_passes(include_str!("../cases/seed-5006940.toml"));
}
