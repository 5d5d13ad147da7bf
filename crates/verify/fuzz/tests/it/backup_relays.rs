//! Fuzz cases in which the builder still does not answer its backup relays (F8).

/// See journal/bugs/protocol/acknowledging-relay-blocks-backup-relays.md.
#[test]
#[should_panic(expected = "slot 5 is Noop (split-view)")]
fn builder_answers_backup_relays_after_a_delayed_release() {
    let text = include_str!("../cases/acknowledging-relay-blocks-backup-relays.toml");
    slotsim_fuzz::check_case(text).unwrap_or_else(|failure| panic!("{failure}"));
}
