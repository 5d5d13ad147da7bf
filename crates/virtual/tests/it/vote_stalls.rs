//! V8 and A10: how many certified blocks stay unsaved in a stall of the votes.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

/// A10 applies from 32 unsaved blocks.
const MAX_UNSAVED_BLOCK_COUNT: usize = 50;

fn run_scenario(text: &str) -> RunOutcome {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap()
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
    let rows = run_scenario(&text).rows;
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
        let rows = run_scenario(&text).rows;
        let empty_count = rows[restart_slot..].iter().take_while(|row| row.outcome == RowOutcome::Empty).count();
        assert!(empty_count <= 6, "{empty_count} slots are empty after slot {restart_slot}");
    }
}

/// A10 does not bound this stall. It adds about one unsaved block every six slots.
#[test]
fn unsaved_blocks_accumulate_while_every_prevote_certificate_is_delayed() {
    let RunOutcome { summary, rows, .. } = run_with_delayed_certificates();
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    let blocks: Vec<_> = rows[2..400].iter().filter(|row| row.outcome != RowOutcome::Empty).collect();
    assert!((400 / 7..=400 / 5).contains(&blocks.len()), "the stall has {} blocks", blocks.len());
    for row in blocks {
        assert!(matches!(row.saved_in_slot, Some(401..=405)), "{row:?}");
    }
}

/// Up to slot 400, each proposer's messages take four slots longer, from just before it forms its prevote certificate.
fn run_with_delayed_certificates() -> RunOutcome {
    let format_scenario = |faults: &str| {
        format!(
            "slots = 420\nvalidators.count = 40\nbuilders.count = 2\npayload.size = '20kB'\nprover.cost = '2%'
             network.profile = 'lan'\nfaults = [{faults} {{ kind = 'delay', amount = '50ms' }}]"
        )
    };
    let format_delay = |SlotRow { slot, proposer, .. }: &SlotRow| {
        let (groups, slots) = (format!("[{{ validators = '{proposer}' }}]"), format!("'{slot}-{}'", slot + 4));
        format!(
            "{{ kind = 'delay', amount = '4700ms', groups = {groups}, one_way = true, slots = {slots}, \
             offset = '150ms', duration = '4700ms' }},"
        )
    };
    let delays: String = run_scenario(&format_scenario("")).rows[2..400].iter().map(format_delay).collect();
    run_scenario(&format_scenario(&delays))
}

/// Both builders must execute 30 payloads of 2 MB again, which takes 11 slots if the loss continues.
#[test]
fn block_is_saved_within_five_slots_after_a_stall_in_which_builders_restarted() {
    for last_fault_slot in [30, 32, 34, 36, 38] {
        let text = format!(
            "slots = 45\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '2MB'\nprover.cost = '2%'
             faults = [
                 {{ kind = 'loss', amount = '100%', slots = 3, every = 1, until = {last_fault_slot}, \
                    offset = '19%', duration = '66%' }},
                 {{ kind = 'delay', amount = '4.5%', slots = '1-{last_fault_slot}' }},
                 {{ kind = 'crash', builders = 'all', slots = 30, offset = '50%', duration = '5%' }},
             ]"
        );
        let rows = run_scenario(&text).rows;
        let first_block = rows[last_fault_slot..].iter().find(|row| row.outcome == RowOutcome::Proven);
        let saved_in_slot = first_block.and_then(|row| row.saved_in_slot);
        assert!(
            saved_in_slot.is_some_and(|slot| slot <= last_fault_slot as u64 + 5),
            "the first block after slot {last_fault_slot} was saved in slot {saved_in_slot:?}"
        );
    }
}
