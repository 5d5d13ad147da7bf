//! Proofs of 300 kB through the gossip meshes (F6), and their verification time (F7).

use crate::common::{create_scenario, format_fault};
use slotsim_results::{RowOutcome, SlotRow};
use slotsim_virtual::{RunOptions, run_in_memory};

const VALIDATOR_COUNT: u32 = 60;
const MESH_MODES: [&str; 2] = ["whole", "announced"];

/// `extra_toml` continues the `[prover]` table.
fn run_rows(gossip: &str, proof_size: &str, extra_toml: &str) -> Vec<SlotRow> {
    let text = format!(
        "size = '200kB'\n[network]\ngossip = '{gossip}'\n[prover]\nproof_wire_size = '{proof_size}'\n{extra_toml}"
    );
    run_in_memory(&create_scenario(1, VALIDATOR_COUNT, &text), RunOptions::default()).unwrap().rows
}

fn compute_mean(rows: &[SlotRow], get_value: impl Fn(&SlotRow) -> Option<f64>) -> f64 {
    rows.iter().map(|row| get_value(row).unwrap()).sum::<f64>() / rows.len() as f64
}

fn compute_proof_delay(rows: &[SlotRow]) -> f64 {
    compute_mean(rows, |row| Some(row.proof_p50_ms? - row.proof_release_ms?))
}

#[test]
fn proof_takes_as_long_as_a_payload_of_its_size() {
    for gossip in MESH_MODES {
        let rows = run_rows(gossip, "200kB", "cost = '50%'");
        let ratio =
            compute_proof_delay(&rows) / compute_mean(&rows, |row| Some(row.payload_p50_ms? - row.payload_release_ms?));
        assert!((0.8..1.2).contains(&ratio), "{gossip}: {ratio}");
    }
}

#[test]
fn proof_reaches_every_validator_under_sampling_and_from_one_recipient() {
    for gossip in MESH_MODES {
        for text in
            ["[protocol]\navailability = 'sampling'".into(), format_fault("withhold-proof", "1-40", "recipients = 1")]
        {
            for row in run_rows(gossip, "300kB", &text) {
                assert_eq!((row.outcome, row.timely_count), (RowOutcome::Proven, VALIDATOR_COUNT), "{gossip}: {text}");
            }
        }
    }
}

#[test]
fn withheld_and_invalid_proofs_reach_no_validator() {
    for gossip in MESH_MODES {
        let rows = run_rows(
            gossip,
            "300kB",
            &(format_fault("withhold-proof", "5", "") + &format_fault("invalid-proof", "9", "")),
        );
        let unproven = rows.iter().filter(|row| row.outcome != RowOutcome::Proven);
        let unproven: Vec<_> = unproven.map(|row| (row.slot, row.proof_received_count)).collect();
        assert_eq!(unproven, [(5, 0), (9, 0)], "{gossip}");
    }
}

#[test]
fn verification_delays_each_hop_that_forwards_a_whole_proof() {
    for (gossip, proof_size, expected_hop_counts) in
        [("segmented", "256B", 1.9..2.1), ("whole", "300kB", 1.5..3.0), ("announced", "300kB", 0.9..1.1)]
    {
        let [delay, verified_delay] = ["", "verification_time = '20ms'"]
            .map(|text| compute_proof_delay(&run_rows(gossip, proof_size, &format!("cost = '40%'\n{text}"))));
        let hop_count = (verified_delay - delay) / 20.0;
        assert!(expected_hop_counts.contains(&hop_count), "{gossip}: {hop_count}");
    }
}

#[test]
fn proof_that_is_verified_after_the_deadline_is_late() {
    let rows = run_rows("segmented", "256B", "cost = '800ms'\nverification_time = '110ms'");
    assert!(rows.iter().all(|row| (row.outcome, row.timely_count) == (RowOutcome::Noop, 0)));
}
