//! What the coding settings do to promise 3, and how often validators accept a payload that cannot be rebuilt.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{PromiseStatus, Reason};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

fn run_protocol(validator_count: u32, protocol_keys: &str, faults: &str) -> RunOutcome {
    let scenario = create_scenario(1, validator_count, &format!("[protocol]\n{protocol_keys}\n{faults}"));
    run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap()
}

#[test]
fn false_acceptance_follows_the_analytic_bound() {
    // With N = 300, K = 100 and Q = 200, the bound is 99/300 x 98/199 x 97/198 x ...
    for (sample_count, expected_bound) in [(1, 16.251), (2, 7.961), (4, 1.880), (12, 0.005)] {
        let keys = format!("availability = 'sampling'\nsample_count = {sample_count}");
        let RunOutcome { summary, .. } = run_protocol(300, &keys, &format_fault("withhold-shards", "1-40", ""));
        assert_eq!((summary.get_exit_status(), summary.slots.outcomes.noop), (0, 40), "{summary}");
        let bound = summary.false_acceptance_bound_percent.unwrap();
        assert!((bound - expected_bound).abs() < 0.001, "{bound}");
        let measured = summary.false_acceptance_percent.unwrap();
        let tolerance = 3.0 * (bound * (100.0 - bound) / (300.0 * 40.0)).sqrt();
        // Samples are drawn among a certificate's signers, which exceed Q by less than one group of 18.
        let lower_bound = bound * (199.0_f64 / 216.0).powi(sample_count);
        assert!((lower_bound - tolerance..=bound + tolerance).contains(&measured), "{measured}% with {sample_count}");
    }
}

#[test]
fn withheld_shards_cause_no_false_acceptance_without_sampling_or_if_the_rest_rebuilds() {
    let outcome = run_protocol(30, "", &format_fault("withhold-shards", "1-40", "share = '70%'"));
    assert!(
        outcome.rows.iter().all(|row| (row.reason, row.false_acceptance_count) == (Reason::ShardsWithheld, Some(0)))
    );
    for (share, expected_count) in [("70%", 40), ("66.7%", 0)] {
        let keys = "availability = 'sampling'\nsample_count = 1\nshard_message_limit = 8\ncustody_count = 2";
        let outcome = run_protocol(30, keys, &format_fault("withhold-shards", "1-40", &format!("share = '{share}'")));
        assert_eq!(outcome.rows.iter().filter_map(|row| row.false_acceptance_count).count(), expected_count);
    }
}

#[test]
fn builder_that_answers_only_some_validators_deceives_them_until_their_samples_rebuild() {
    for (recipient_count, expected) in [(3, Some(3)), (30, None)] {
        let fault = format_fault("withhold-payload", "5", &format!("recipients = {recipient_count}"));
        let outcome = run_protocol(100, "availability = 'sampling'\nsample_count = 8", &fault);
        assert_eq!(outcome.rows[4].false_acceptance_count, expected);
    }
}

/// Four of twelve validators miss the payloads up to slot 19. When they return, `wiped` lose their disks.
fn format_outage_and_disk_loss(absent: &str, wiped: &str) -> String {
    let disk_loss = format!("validators = '{wiped}'\ndisk = 'empty'\noffset = '90%'\nduration = '5%'");
    format_fault("crash", "1-20", &format!("validators = '{absent}'")) + &format_fault("crash", "20", &disk_loss)
}

#[test]
fn payloads_survive_the_stated_tolerance_and_one_more_loss_is_a_violation() {
    // With two shards each, validator i holds shards i and i + 7, so 0, 7, 2, 9 and 4 overlap most.
    for (keys, expected_count, absent, tolerated, excess) in [
        ("coding_rate = '1/2'", 2, "0-3", "4-5", "4-6"),
        ("coding_rate = '1/2'\ncustody_count = 2", 3, "3,5,8,10", "1,6,11", "1,4,6,11"),
    ] {
        let summary = run_protocol(12, keys, &format_outage_and_disk_loss(absent, tolerated)).summary;
        assert_eq!(summary.lost_payload_count, 0, "{summary}");
        assert!(summary.to_string().contains("BELOW the promised third of 4"), "{summary}");
        assert_eq!(summary.tolerated_failure_count, Some(expected_count));
        let summary = run_protocol(12, keys, &format_outage_and_disk_loss(absent, excess)).summary;
        assert!(summary.get_exit_status() == 1 && summary.lost_payload_count > 0, "{summary}");
    }
}

#[test]
fn failed_retrieval_with_a_third_down_is_a_violation_at_any_rate() {
    for (rate, down, expected_status, is_excused) in [
        ("2/3", "0-3", PromiseStatus::Holds, false),
        ("3/4", "0-3", PromiseStatus::Violated, false),
        ("3/4", "0-4", PromiseStatus::Violated, true),
    ] {
        // Without builders no block is proven during the outage.
        let fault = format_fault("crash", "20-40", &format!("validators = '{down}'\nbuilders = 'all'"));
        let summary = run_protocol(12, &format!("coding_rate = '{rate}'"), &fault).summary;
        let promise = &summary.promises.availability;
        assert_eq!((promise.status, summary.lost_payload_count), (expected_status, 0), "{summary}");
        // Each audit of a payload's holders gives at most one violation.
        let is_reported =
            promise.violation_count > promise.examined["rebuilt_payloads"] + promise.examined["final_holdings"];
        assert_eq!(is_reported, expected_status == PromiseStatus::Violated && !is_excused, "{summary}");
    }
}

#[test]
fn payload_that_a_third_could_make_unretrievable_is_a_violation_without_any_failed_retrieval() {
    for (keys, expected_status) in [
        ("coding_rate = '1/3'", PromiseStatus::Holds),
        ("coding_rate = '1/2'", PromiseStatus::Violated),
        // The 4 holders that remain have 5 distinct shards if they are consecutive, and K is 6.
        ("coding_rate = '1/2'\ncustody_count = 2", PromiseStatus::Violated),
        ("coding_rate = '1/2'\ncustody_count = 3", PromiseStatus::Holds),
        ("coding_rate = '2/3'\ncustody_count = 2", PromiseStatus::Violated),
    ] {
        let summary = run_protocol(12, keys, &format_fault("crash", "5-20", "validators = '0-3'")).summary;
        let promise = &summary.promises.availability;
        assert_eq!(promise.status, expected_status, "{summary}");
        assert!(promise.violations.iter().all(|finding| finding.message.ends_with("at this coding_rate")), "{summary}");
    }
}
