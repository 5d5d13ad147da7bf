//! Payloads that an honest builder without clients would not have built.

use crate::chain::Rewrites;
use crate::cluster::{BUILDER, Cluster, LOST_NODES, SETTINGS, Settings, start_cluster, wait_until};
use slotsim_backend::PayloadRecipe;
use slotsim_input_log::{InputEntry, LoggedInput};
use slotsim_regeneration::UnknownRecipe;
use slotsim_types::*;

/// Slot 19 follows a run of no-ops in which all bids but the first two were rewritten, and slot 22 an empty slot.
const REWRITES: Rewrites = Rewrites { noop_slots: &[16, 17, 18], rewritten_slots: &[6, 17, 18, 19, 22] };

fn assert_host_is_regenerated(mut cluster: Cluster) {
    let expected_files = LOST_NODES.map(|node| cluster.read_files(node));
    cluster.lose_host();
    cluster.finish_replay(&LOST_NODES);
    cluster.wait_for_regeneration();
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected_files);
}

#[test]
fn payloads_of_bids_that_were_rewritten_to_omit_their_proof_are_regenerated() {
    assert_host_is_regenerated(start_cluster(Settings { rewrites: REWRITES, ..SETTINGS }));
}

#[test]
fn payloads_of_twins_and_miscoded_ones_are_regenerated_also_without_a_transfer() {
    let get_recipe = &|slot: Slot| PayloadRecipe {
        is_miscoded: slot.0.is_multiple_of(3),
        ..PayloadRecipe::new(if slot.0.is_multiple_of(2) { NodeId(BUILDER.0 | TWIN_ID_BIT) } else { BUILDER })
    };
    for payload_bytes in [50, 3000] {
        assert_host_is_regenerated(start_cluster(Settings {
            payload_bytes,
            get_recipe,
            rewrites: REWRITES,
            ..SETTINGS
        }));
    }
}

/// Three batches are logged in each slot. Some transfers conflict, never execute, arrive out of order or are logged twice.
fn create_input_log() -> Vec<InputEntry> {
    let slot_duration = Config::new_uniform(7, 1).timing.slot_duration;
    let create_entry = |index: u64| {
        let create_transfer = |from, nonce, amount| Transfer { from, to: 900, amount, nonce };
        let transfers = [
            create_transfer(1, index, 1),
            create_transfer(1, index, 2),
            create_transfer(1, index / 2, 1),
            create_transfer(2, index ^ 1, 5),
            create_transfer(3, index, if index == 40 { u64::MAX } else { 7 }),
        ];
        let time = ProtocolTime::from_nanos(index as i64 * slot_duration / 3);
        InputEntry { time, input: LoggedInput::Transfers(transfers.into()) }
    };
    (0..150).map(create_entry).collect()
}

#[test]
fn payloads_with_any_prefix_of_the_logged_transfers_are_regenerated() {
    let entries = create_input_log();
    // The builder lags, has no transfers after a restart, or has a slow clock.
    let get_recipe = &|slot: Slot| {
        let entry_count = match slot.0 {
            11..=13 => 0,
            22 => 3 * 26,
            _ => 3 * slot.0 - slot.0 % 4,
        };
        let batches = entries.iter().take(entry_count as usize).map(|entry| match &entry.input {
            LoggedInput::Transfers(transfers) => transfers.to_vec(),
            _ => unreachable!(),
        });
        let mut transfers = Vec::from_iter(batches.flatten());
        transfers.sort_by_key(|it| (it.from, it.nonce, it.to, it.amount));
        transfers.dedup();
        PayloadRecipe { transfers, ..PayloadRecipe::new(BUILDER) }
    };
    // The smaller payloads have room for only some of the pending transfers.
    for payload_bytes in [800, 20_000] {
        let cluster = start_cluster(Settings { payload_bytes, get_recipe, rewrites: REWRITES, ..SETTINGS });
        assert!(cluster.chain.last().unwrap().pre_state.get_account(2).unwrap().nonce > 50);
        cluster.write_input_log(&entries);
        assert_host_is_regenerated(cluster);
    }
}

#[test]
fn payload_without_a_recipe_is_named_and_no_shard_of_it_is_written() {
    let transfers = [Transfer { from: 1, to: 2, amount: 3, nonce: 0 }];
    let get_recipe = &|slot| PayloadRecipe {
        transfers: if slot == Slot(12) { transfers.into() } else { Vec::new() },
        ..PayloadRecipe::new(BUILDER)
    };
    let mut cluster = start_cluster(Settings { get_recipe, ..SETTINGS });
    cluster.lose_host();
    cluster.finish_replay(&LOST_NODES);
    wait_until("the regeneration fails", || cluster.regenerators[0].check_recipes().is_err());
    assert_eq!(cluster.regenerators[0].check_recipes(), Err(UnknownRecipe(Slot(12))));
    let reader = cluster.stores[&LOST_NODES[0]].get_reader();
    assert_eq!(reader.read_stored_shard(cluster.get_payload_id(12)).unwrap(), None);
    assert!(reader.read_shard(cluster.get_payload_id(12)).unwrap_err().is_rebuild_pending());
}
