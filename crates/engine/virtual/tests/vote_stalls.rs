//! V8 and A10: how many certified blocks stay unsaved in a stall of the votes.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// A10 applies from 32 unsaved blocks.
const MAX_UNSAVED_BLOCK_COUNT: usize = 50;

fn run_scenario(text: &str) -> Vec<SlotRow> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap().rows
}

#[test]
fn unsaved_blocks_stay_bounded_during_rolling_restarts() {
    let format_restart = |index| {
        let slot = 3 + index;
        format!(
            "{{ kind = 'crash', validators = '{index}', slots = {slot}, every = 7, offset = '30%', duration = '5%' }},"
        )
    };
    let restarts: String = (0..7).map(format_restart).collect();
    let text = format!(
        "slots = 300\nextra_slots = 16\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '20kB'
         faults = [{restarts} {{ kind = 'delay', amount = '125ms' }}]"
    );
    let rows = run_scenario(&text);
    let save_slots: Vec<_> = rows.iter().filter(|row| row.block_id.is_some()).map(|row| row.saved_in_slot).collect();
    let block_count = save_slots.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap();
    assert!(block_count <= MAX_UNSAVED_BLOCK_COUNT, "{block_count} blocks were saved together");
}

/// The builders must execute the unsaved blocks again, and one retrieval takes a slot under this loss.
#[test]
fn builders_that_restart_during_a_stall_bid_again_within_six_slots() {
    for (restart_slot, retention) in [(14, ""), (30, ""), (14, "protocol.custody_retention_slots = 8")] {
        let text = format!(
            "slots = 50\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '20kB'\nprover.cost = '2%'
             faults = [
                 {{ kind = 'loss', amount = '100%', slots = 3, every = 1, offset = '19%', duration = '66%' }},
                 {{ kind = 'delay', amount = '4.5%' }},
                 {{ kind = 'crash', builders = 'all', slots = {restart_slot}, offset = '50%', duration = '5%' }},
             ]\n{retention}"
        );
        let rows = run_scenario(&text);
        let empty_count = rows[restart_slot..].iter().take_while(|row| row.outcome == RowOutcome::Empty).count();
        assert!(empty_count <= 6, "{empty_count} slots are empty after slot {restart_slot}");
    }
}
