//! With one latency and no other cost, every time in a row is a number of hops that the protocol's rules give.

use crate::theory::scenarios::{BIN_MS, HOP_MS, run_on_uniform_network};

const PROVING_MS: f64 = 200.0;
/// Times that are no percentiles are rounded to a microsecond.
const ROUNDING_MS: f64 = 0.001;

fn assert_hop_counts(validator_count: u32, hop_ms: f64, faults: &str) {
    let outcome = run_on_uniform_network(&format!(
        "slots = 6\nextra_slots = 2\nvalidators.count = {validator_count}\nbuilders.count = 2\nfaults = [{faults}]
         prover.cost = '{PROVING_MS}ms'\nprotocol = {{ observations = 'always', availability = 'sampling' }}"
    ));
    let round_up = |time_ms: f64| (time_ms / BIN_MS).ceil() * BIN_MS;
    // Slot 1 has no evidence, and slot 6 is saved after the faults have ended.
    for row in &outcome.rows[1..5] {
        // A broadcast passes a relay, and so does each answer. Samples take a shard, a request and a response.
        for (name, actual_ms, expected_ms) in [
            ("payload_release_ms", row.payload_release_ms, hop_ms),
            ("prover_cpu_ms", row.prover_cpu_ms, PROVING_MS),
            ("proof_release_ms", row.proof_release_ms, PROVING_MS + hop_ms),
            ("prevote_certificate_ms", row.prevote_certificate_ms, 4.0 * hop_ms),
            ("vote_certificate_ms", row.vote_certificate_ms, 8.0 * hop_ms),
            ("evidence_delay_ms", row.evidence_delay_ms, 2.0 * hop_ms),
            ("block_p50_ms", row.block_p50_ms, round_up(2.0 * hop_ms)),
            ("block_p99_ms", row.block_p99_ms, round_up(2.0 * hop_ms)),
            ("payload_p10_ms", row.payload_p10_ms, round_up(4.0 * hop_ms)),
            ("payload_max_ms", row.payload_max_ms, round_up(4.0 * hop_ms)),
            ("proof_p50_ms", row.proof_p50_ms, round_up(PROVING_MS + 3.0 * hop_ms)),
            ("proof_p99_ms", row.proof_p99_ms, round_up(PROVING_MS + 3.0 * hop_ms)),
            ("time_to_save_p50_ms", row.time_to_save_p50_ms, round_up(10.0 * hop_ms)),
            ("time_to_save_max_ms", row.time_to_save_max_ms, round_up(10.0 * hop_ms)),
        ] {
            assert!((actual_ms.unwrap() - expected_ms).abs() <= ROUNDING_MS, "expected {name} {expected_ms}: {row:?}");
        }
        // One end of each of these delays is a percentile.
        for (name, actual_ms, expected_ms) in [
            ("payload_delay_ms", row.payload_delay_ms, 3.0 * hop_ms),
            ("proof_delay_ms", row.proof_delay_ms, 2.0 * hop_ms),
            ("vote_delay_ms", row.vote_delay_ms, 2.0 * hop_ms),
        ] {
            assert!((actual_ms.unwrap() - expected_ms).abs() <= BIN_MS, "expected {name} {expected_ms}: {row:?}");
        }
        assert_eq!([row.prevote_count, row.vote_count, row.timely_count], [validator_count; 3]);
        let received_counts = [row.block_received_count, row.payload_received_count, row.proof_received_count];
        assert_eq!(received_counts, [u64::from(validator_count); 3]);
    }
}

#[test]
fn times_are_multiples_of_the_latency() {
    for validator_count in [64, 101, 1000, 1024] {
        assert_hop_counts(validator_count, HOP_MS, "");
    }
}

#[test]
fn delay_fault_adds_its_amount_to_every_hop() {
    assert_hop_counts(100, HOP_MS + 5.0, "{ kind = 'delay', amount = '5ms' }");
}
