//! A builder bids by the chance that its own link gives it, however seldom it wins.

use crate::theory::scenarios::run_scenario;
use slotsim_results::{Reason, RowOutcome, SlotRow};

/// Builder 2 has the link `rare_link` and the region `rare_region`. The region `remote` is 75 ms from every validator.
fn format_scenario(settings: &str, rare_link: &str, rare_region: &str) -> String {
    format!(
        "slots = 200\nvalidators.count = 10\nbuilders.count = 3\nbuilders.win_shares = [0.48, 0.48, 0.04]\n{settings}
         [network]
         regions = [{{ name = 'local', share = '100%' }}, {{ name = 'remote', share = '0%' }}]
         round_trip_times = [['20ms', '1500ms'], ['1500ms', '20ms']]
         classes = [
             {{ name = 'common', share = '100%', uplink = '2Gbit/s', downlink = '1Gbit/s' }},
             {{ name = 'rare', share = '0%', {rare_link} }},
         ]
         overrides = [
             {{ builders = 'all', class = 'common' }},
             {{ builders = '2', class = 'rare', region = '{rare_region}' }},
         ]"
    )
}

const COMMON_LINK: &str = "uplink = '2Gbit/s', downlink = '1Gbit/s'";

fn compute_bid_share(row: &SlotRow) -> f64 {
    row.bid_value.unwrap() as f64 / row.block_value.unwrap() as f64
}

fn assert_certain_bids(rows: &[SlotRow], text: &str) {
    for row in rows {
        assert!(row.outcome == RowOutcome::Proven && compute_bid_share(row) >= 0.79, "{row:?} in {text}");
    }
}

#[test]
fn builder_that_cannot_deliver_in_time_wins_no_slot_and_lowers_no_other_bid() {
    let slow_link = "uplink = '1Mbit/s', downlink = '1Gbit/s'";
    for (settings, link, region) in [
        ("payload.size = '2MB'", slow_link, "local"),
        ("payload.size = '1kB'\nprover.proof_wire_size = '1MB'", slow_link, "local"),
        ("payload.size = '1kB'\nprover.cost = '840ms'", COMMON_LINK, "remote"),
    ] {
        let text = format_scenario(settings, link, region);
        assert_certain_bids(&run_scenario(&text).rows, &text);
    }
}

/// A sample by size has no payload near the smallest.
#[test]
fn builder_whose_smallest_payloads_are_late_too_wins_no_slot() {
    let text = format_scenario(
        "payload.size.uniform = ['50kB', '2MB']",
        "uplink = '100kbit/s', downlink = '1Gbit/s'",
        "local",
    );
    let text = text.replace("[0.48, 0.48, 0.04]", "[0.25, 0.25, 0.5]");
    assert_certain_bids(&run_scenario(&text).rows, &text);
}

/// Under `whole` gossip the first copy of such a payload is in time, and the proof waits behind the others.
#[test]
fn builder_bids_little_for_a_payload_that_delays_its_proof() {
    let sizes = "payload.size.uniform = ['300kB', '2MB']";
    let text = format_scenario(sizes, "uplink = '1Mbit/s', downlink = '1Gbit/s'", "local")
        .replace("[network]", "[network]\ngossip = 'whole'")
        .replace("[0.48, 0.48, 0.04]", "[0.4, 0.4, 0.2]");
    assert_certain_bids(&run_scenario(&text).rows, &text);
}

#[test]
fn rare_winner_keeps_its_share_if_its_slower_link_suffices() {
    let list_winners = |link| {
        let text = format_scenario("payload.size = '2MB'", link, "local");
        let rows = run_scenario(&text).rows;
        assert_certain_bids(&rows, &text);
        Vec::from_iter(rows.iter().map(|row| row.builder))
    };
    let expected = list_winners(COMMON_LINK);
    assert!(expected.contains(&Some(2)));
    assert_eq!(list_winners("uplink = '50Mbit/s', downlink = '1Gbit/s'"), expected);
}

#[test]
fn rational_builder_on_a_slow_link_decides_earlier_than_the_others() {
    let settings = "payload.size = '1kB'\nprover.proof_wire_size = '1MB'\neconomics.value_volatility = '0%'
        builders.strategies = [{ builders = 'all', strategy = 'rational' }]";
    let text = format_scenario(settings, "uplink = '10Mbit/s', downlink = '1Gbit/s'", "local");
    let rows = run_scenario(&text).rows;
    assert!(rows.iter().all(|row| row.reason == Reason::Timely), "a proof was released too late");
    let [common_ms, rare_ms] =
        [0, 2].map(|builder| rows.iter().find(|row| row.builder == Some(builder)).unwrap().proof_release_ms.unwrap());
    assert!(rare_ms + 100.0 < common_ms, "{rare_ms} ms and {common_ms} ms");
}

#[test]
fn name_of_a_link_class_changes_no_row() {
    let text = format_scenario("payload.size = '1kB'\nprover.cost.uniform = ['65%', '80%']", COMMON_LINK, "local");
    assert_eq!(run_scenario(&text).rows, run_scenario(&text.replace("class = 'rare'", "class = 'common'")).rows);
}

/// The uplinks differ by 0.1%, and packet loss gives the proofs of both builders a chance of about 30%.
#[test]
fn sampling_error_of_the_pilots_does_not_decide_between_equal_builders() {
    for seed in [1, 4, 7] {
        let text = format!(
            "seed = {seed}\nslots = 100\nvalidators.count = 20\nbuilders = {{ count = 2, win_shares = [0.5, 0.5] }}
             payload.size = '20kB'\nprover = {{ cost = '680ms', proof_wire_size = '300kB' }}
             [network]
             packet_loss = '1%'
             regions = [{{ name = 'a', share = '100%' }}]
             round_trip_times = [['100ms']]
             classes = [
                 {{ name = 'v', share = '100%', uplink = '100Mbit/s', downlink = '100Mbit/s' }},
                 {{ name = 'x', share = '0%', uplink = '1000Mbit/s', downlink = '1Gbit/s' }},
                 {{ name = 'y', share = '0%', uplink = '1001Mbit/s', downlink = '1Gbit/s' }},
             ]
             overrides = [{{ builders = '0', class = 'x' }}, {{ builders = '1', class = 'y' }}]"
        );
        let win_count = run_scenario(&text).rows.iter().filter(|row| row.builder == Some(0)).count();
        assert!((30..=70).contains(&win_count), "builder 0 won {win_count} of 100 slots under seed {seed}");
    }
}

#[test]
fn decision_time_of_an_honest_builder_changes_no_row() {
    let text = "slots = 50\nvalidators.count = 20\nbuilders.count = 4\npayload.size = '20kB'
        prover.cost.uniform = ['66%', '76%']";
    let with_override = format!("{text}\neconomics.overrides = [{{ builders = '0', decision_time = '40%' }}]");
    assert_eq!(run_scenario(&with_override).rows, run_scenario(text).rows);
}

/// Payloads of up to about 270 kB are in time on the slow uplink, and their copies delay the proof.
#[test]
fn builder_bids_little_for_a_timely_payload_that_delays_its_large_proof() {
    let settings = "payload.size.uniform = ['50kB', '2MB']\nprover = { cost = '20%', proof_wire_size = '300kB' }";
    let text = format_scenario(settings, "uplink = '1Mbit/s', downlink = '1Gbit/s'", "local")
        .replace("[0.48, 0.48, 0.04]", "[0.35, 0.35, 0.3]");
    assert_certain_bids(&run_scenario(&text).rows, &text);
}
