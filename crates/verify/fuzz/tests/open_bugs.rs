//! Fuzz cases that still fail. See journal/bugs/protocol/three-fuzz-seeds-fail.md.

fn assert_case_passes(text: &str) {
    slotsim_fuzz::check_case(text).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
#[should_panic(expected = "data-uncertain")]
fn honest_block_of_seed_4000348_is_proven() {
    assert_case_passes(include_str!("seed-4000348.toml"));
}

#[test]
#[should_panic(expected = "payload-late")]
fn honest_block_of_seed_4005495_is_proven() {
    assert_case_passes(include_str!("seed-4005495.toml"));
}

#[test]
#[should_panic(expected = "loss_cause contradicts")]
fn loss_cause_of_seed_4003355_agrees_with_its_row() {
    assert_case_passes(include_str!("seed-4003355.toml"));
}
