//! C6: how long the chain stops after every builder has lost its disk.

use slotsim_results::SlotRow;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// The limit that docs/concepts/retention.md gives for the default links.
const MAX_EMPTY_SLOT_COUNT: usize = 6;

fn run_scenario(text: &str) -> Vec<SlotRow> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap().rows
}

/// Returns the slots without a block, up to `limit`, after the builders restart at the end of a snapshot interval.
fn count_empty_slots(validator_count: u32, builder_count: u32, settings: &str, limit: usize) -> usize {
    let text = format!(
        "slots = {}\nvalidators.count = {validator_count}\nbuilders.count = {builder_count}\n{settings}
         faults = [{{ kind = 'crash', slots = '510', builders = 'all', disk = 'empty' }}]",
        511 + limit
    );
    run_scenario(&text)[510..].iter().take(limit).take_while(|row| row.block_id.is_none()).count()
}

fn assert_chain_continues(validator_count: u32, builder_count: u32, payload_size: &str) {
    let settings = format!("payload = {{ size = '{payload_size}', max_size = '{payload_size}' }}");
    let empty_count = count_empty_slots(validator_count, builder_count, &settings, 2 * MAX_EMPTY_SLOT_COUNT);
    assert!(empty_count <= MAX_EMPTY_SLOT_COUNT, "at least {empty_count} slots have no block");
}

#[test]
fn few_validators_supply_many_builders() {
    assert_chain_continues(3, 40, "2MB");
}

#[test]
fn slow_retrieval_does_not_hold_up_the_later_ones() {
    assert_chain_continues(100, 4, "2MB");
}

#[test]
fn large_payloads_shorten_the_snapshot_interval() {
    assert_chain_continues(16, 2, "16MB");
}

#[test]
fn builder_does_not_wait_for_builders_that_are_down() {
    for (validator_count, builder_count, last_down_index) in [(7, 16, 14), (4, 4, 2), (4, 8, 6), (7, 40, 30)] {
        let text = format!(
            "slots = 145\nvalidators.count = {validator_count}\nbuilders.count = {builder_count}\npayload.size = '2MB'
             faults = [
                 {{ kind = 'crash', slots = '120', builders = 'all', disk = 'empty' }},
                 {{ kind = 'crash', slots = '120-142', builders = '0-{last_down_index}' }},
             ]"
        );
        let empty_count = run_scenario(&text).iter().filter(|row| row.block_id.is_none()).count();
        assert!(empty_count <= MAX_EMPTY_SLOT_COUNT, "{empty_count} slots have no block in:\n{text}");
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn many_builders_recover_as_fast_as_one_under_packet_loss() {
    let settings = "payload.size = '2MB'\nnetwork.packet_loss = '0.1%'";
    let [single_count, empty_count] = [1, 40].map(|builder_count| count_empty_slots(4, builder_count, settings, 100));
    assert!(
        empty_count <= 2 * single_count,
        "40 builders need at least {empty_count} slots, and one needs {single_count}"
    );
}

#[test]
fn builder_without_congestion_does_not_pause_for_slow_builders() {
    let rows = run_scenario(
        "slots = 140\nvalidators.count = 10\nbuilders.count = 4\npayload.size = '2MB'
         faults = [
             { kind = 'delay', amount = '50ms' },
             { kind = 'crash', slots = '120', builders = 'all', disk = 'empty' },
             { kind = 'delay', amount = '1500ms', slots = '120-140', groups = [{ builders = '0-2' }] },
         ]",
    );
    let empty_count = rows[120..].iter().filter(|row| row.block_id.is_none()).count();
    assert!(empty_count <= MAX_EMPTY_SLOT_COUNT, "{empty_count} slots have no block");
}

/// In these seeds the faulty validator supplies the whole chain with a forged vote certificate.
#[test]
fn chain_without_a_vote_certificate_does_not_delay_the_replay() {
    for seed in [14, 15] {
        let rows = run_scenario(&format!(
            "seed = {seed}\nslots = 120\nvalidators.count = 4\nbuilders.count = 1\npayload.size = '2MB'
             faults = [
                 {{ kind = 'crash', slots = '100', builders = 'all', disk = 'empty' }},
                 {{ kind = 'false-sync', validators = 'random:1' }},
             ]"
        ));
        let empty_count = rows.iter().filter(|row| row.block_id.is_none()).count();
        assert!(empty_count <= MAX_EMPTY_SLOT_COUNT, "{empty_count} slots have no block with seed = {seed}");
    }
}
