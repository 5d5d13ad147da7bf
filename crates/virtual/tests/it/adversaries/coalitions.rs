//! Each strategy of a coalition does what it says, breaks no promise with fewer than W validators, and can with W.

use slotsim_results::{ExcessCause, PromiseStatus, Reason, RowOutcome, SlotRow};
use slotsim_scenario::{FaultKind, Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

const VALIDATOR_COUNT: u32 = 31;
/// W, for which Q is 21.
const THIRD: u32 = 11;
/// With W members, each side has 10 honest validators.
const PARTITION: &str = "{ kind = 'partition', slots = '8-24', groups = [{ validators = '11-20', builders = '0' }] }";

fn run_scenario(settings: &str, faults: &str, thread_count: usize) -> RunOutcome {
    let text = format!(
        "slots = 40\nvalidators.count = {VALIDATOR_COUNT}\nbuilders = {{ count = 3, win_shares = [0.5, 0.5] }}\n\
         payload.size = '20kB'\n{settings}\nfaults = [{faults}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    run_in_memory(&scenario.unwrap(), RunOptions { thread_count: Some(thread_count), ..RunOptions::default() }).unwrap()
}

/// Returns a fault of the first `member_count` validators and of builder 2, which wins no slot by its own bids.
fn format_strategy(kind: &str, member_count: u32, keys: &str) -> String {
    format!("{{ kind = '{kind}', slots = '3-36', validators = '0-{}', builders = '2'{keys} }}", member_count - 1)
}

/// Runs a strategy of W - 1 validators. Asserts that the promises hold, no attack misses and no honest proposer loses its slot.
fn run_tolerated_strategy(settings: &str, kind: FaultKind, keys: &str) -> Vec<SlotRow> {
    let RunOutcome { summary, rows, .. } = run_scenario(settings, &format_strategy(kind.into(), THIRD - 1, keys), 1);
    assert!(summary.get_exit_status() == 0 && summary.fault_model_excesses.is_empty(), "{summary}");
    assert!(summary.attacks.values().all(|attack| attack.first_miss.is_none()), "{summary}");
    assert!(rows.iter().all(|row| row.outcome != RowOutcome::Empty || is_member(row.proposer)), "{summary}");
    assert!(rows.iter().filter(|row| row.fault == kind.to_string()).count() >= 5);
    rows
}

fn is_member(validator: u32) -> bool {
    validator < THIRD - 1
}

fn is_attacked(row: &&SlotRow) -> bool {
    !row.fault.is_empty()
}

#[test]
fn chosen_builder_wins_exactly_the_slots_before_a_members_proposal() {
    let rows = run_tolerated_strategy("", FaultKind::ChooseWinner, ", when = 'next-proposer'");
    for [row, next] in rows.array_windows() {
        let is_chosen = (3..=36).contains(&row.slot) && is_member(next.proposer);
        assert_eq!((row.builder == Some(2), is_attacked(&row)), (is_chosen, is_chosen), "slot {}", row.slot);
    }
}

#[test]
fn proposer_takes_no_other_bid_when_the_chosen_builder_is_down() {
    let faults = format!("{}, {{ kind = 'crash', builders = '2' }}", format_strategy("choose-winner", THIRD - 1, ""));
    let outcome = run_scenario("", &faults, 1);
    assert!(outcome.rows[2..36].iter().all(|row| (row.outcome == RowOutcome::Empty) == is_member(row.proposer)));
    assert!(
        outcome.summary.attacks[&FaultKind::ChooseWinner].first_miss.as_ref().unwrap().contains("another builder won")
    );
}

#[test]
fn withheld_block_has_only_the_members_prevotes_unless_it_is_released_in_time() {
    for row in run_tolerated_strategy("", FaultKind::WithholdBlock, "").iter().filter(is_attacked) {
        assert_eq!((row.outcome, row.prevote_count, row.victim_builder), (RowOutcome::Empty, THIRD - 1, Some(2)));
    }
    for row in run_tolerated_strategy("", FaultKind::WithholdBlock, ", release_at = '200ms'").iter().filter(is_attacked)
    {
        assert!(row.outcome == RowOutcome::Proven && row.block_p50_ms > Some(190.0), "{row:?}");
    }
}

#[test]
fn recipients_do_not_relay_a_withheld_block() {
    let rows = run_tolerated_strategy("", FaultKind::WithholdBlock, ", recipients = '10-19'");
    assert!(rows.iter().filter(is_attacked).all(|row| row.prevote_count == 20), "{rows:#?}");
}

#[test]
fn secret_proof_is_refused_under_view_merge() {
    for settings in
        ["", "prover.proof_wire_size = '300kB'", "prover.proof_wire_size = '300kB'\nnetwork.gossip = 'whole'"]
    {
        let rows = run_tolerated_strategy(settings, FaultKind::SecretProof, "");
        for [row, next] in rows.array_windows().filter(|[row, _]| is_attacked(&row) && row.block_id.is_some()) {
            assert_eq!((row.outcome, row.timely_count), (RowOutcome::Noop, THIRD - 1), "{settings}: {row:?}");
            assert_eq!(next.reason, Reason::OutcomeRejected, "{settings}: {next:?}");
        }
    }
}

#[test]
fn secret_proof_is_accepted_with_a_third_or_under_the_published_rule() {
    for (rule, member_count) in [("view-merge", THIRD), ("view-merge-unsigned", 4)] {
        let settings = format!("protocol.voting_rule = '{rule}'");
        let RunOutcome { summary, rows, .. } =
            run_scenario(&settings, &format_strategy("secret-proof", member_count, ""), 1);
        assert_eq!((summary.get_exit_status(), summary.promises.validity.status), (1, PromiseStatus::Violated));
        assert_eq!(summary.fault_model_excesses.is_empty(), member_count < THIRD);
        assert!(rows.iter().all(|row| (row.reason == Reason::LateProofAccepted) == is_attacked(&row)), "{summary}");
    }
}

#[test]
fn withheld_prevote_certificate_gets_the_vote_of_one_honest_validator() {
    let rows = run_tolerated_strategy("", FaultKind::WithholdCertificate, ", certificate = 'prevote'");
    assert!(rows.iter().filter(is_attacked).all(|row| row.vote_count == THIRD), "{rows:#?}");
}

#[test]
fn withheld_vote_certificate_delays_the_save_on_most_nodes() {
    let rows = run_tolerated_strategy("", FaultKind::WithholdCertificate, "");
    for [parent, row] in rows.array_windows() {
        assert_eq!(parent.saved_in_slot, Some(row.slot));
        assert_eq!(parent.time_to_save_p50_ms > Some(1200.0), is_attacked(&row), "{parent:?}");
    }
}

#[test]
fn replayed_messages_add_traffic_and_change_no_outcome() {
    let rows = run_tolerated_strategy("", FaultKind::ReplayMessages, ", share = '100%'");
    let count_messages = |rows: &[SlotRow]| rows.iter().map(|row| row.messages).sum::<u64>();
    assert!(2 * count_messages(&rows) > 3 * count_messages(&run_scenario("", "", 1).rows));
    assert!(rows.iter().all(|row| row.outcome == RowOutcome::Proven));
}

#[test]
fn fork_needs_a_third_of_the_validators() {
    let run_fork =
        |member_count| run_scenario("", &format!("{}, {PARTITION}", format_strategy("fork", member_count, "")), 1);
    let summary = run_fork(THIRD - 1).summary;
    assert!(summary.get_exit_status() == 0 && summary.fault_model_excesses.is_empty(), "{summary}");

    let summary = run_fork(THIRD).summary;
    assert_eq!(
        (summary.get_exit_status(), summary.promises.agreement.status),
        (1, PromiseStatus::Violated),
        "{summary}"
    );
    let excess = &summary.fault_model_excesses[0];
    assert_eq!((excess.cause, excess.first_slot), (ExcessCause::FaultyValidators, 3));
    assert!(excess.message.contains("11 Byzantine (validators 0-10)"), "{summary}");
}

#[test]
fn fork_without_a_partition_is_reported_as_missed() {
    let summary = run_scenario("", &format_strategy("fork", THIRD, ""), 1).summary;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert!(summary.attacks[&FaultKind::Fork].first_miss.as_ref().unwrap().contains("only one block"));
}

#[test]
fn combined_strategies_do_not_depend_on_the_thread_count() {
    let kinds = ["choose-winner", "withhold-block", "secret-proof", "withhold-certificate", "fork", "replay-messages"];
    let strategies = kinds.map(|kind| format_strategy(kind, THIRD - 1, ", probability = 0.7")).join(", ");
    let summaries =
        [1, 3].map(|thread_count| run_scenario("", &format!("{strategies}, {PARTITION}"), thread_count).summary);
    assert_eq!(summaries[0].get_exit_status(), 0, "{}", summaries[0]);
    assert_eq!(summaries[0].digest, summaries[1].digest);
}
