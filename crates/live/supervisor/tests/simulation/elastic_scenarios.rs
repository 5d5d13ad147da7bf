//! Histories in which hosts join, leave or are slow.

use std::collections::BTreeMap;

use rayon::prelude::*;
use slotsim_supervisor::{Cause, GenerationId, Input, JoinedHost, LossCause, WITNESS_TIMEOUT};
use slotsim_types::NodeId;

use crate::checker::Excess;
use crate::driver::{run_step, run_ticks};
use crate::elasticity::{request_join, request_leave};
use crate::failures::{FAILURES, inject_failure};
use crate::history::{Outcome, end_failures, wait_for_outcome};
use crate::machine::{Disk, Store};
use crate::scripting::*;
use crate::world::{Defect, Mode, World};

fn start_elastic_run(host_count: usize, spare_count: usize) -> World {
    let node_hosts = (0..24).map(|node| node % host_count).collect();
    let mut world = World::with_spare_machines(1, node_hosts, Mode::Replay, spare_count);
    world.witness_timeout = WITNESS_TIMEOUT;
    assert_running(&mut world);
    world
}

fn count_nodes(world: &World) -> Vec<(usize, usize)> {
    let mut counts = BTreeMap::new();
    world.checker.lineage.node_hosts.iter().for_each(|&host| *counts.entry(host).or_default() += 1);
    counts.into_iter().collect()
}

#[test]
fn every_host_and_then_the_coordinator_is_replaced_without_a_restart() {
    let mut world = start_elastic_run(1, 3);
    let standby = world.host_count + 2;
    world.start_process(standby);
    (0..3).for_each(|_| request_join(&mut world, 0));
    run_ticks(&mut world, 300);
    assert_eq!(count_nodes(&world), [(0, 6), (1, 6), (2, 6), (3, 6)]);
    request_leave(&mut world, 0);
    run_until(&mut world, |world| world.machines[0].process.is_none());
    assert_eq!(count_nodes(&world), [(1, 8), (2, 8), (3, 8)]);
    world.restore_disk(world.host_count, &Disk::default());
    assert_running(&mut world);
    let mut losses = world.checker.lineage.generations.iter().flat_map(|(_, start)| start.losses.values());
    assert!(losses.all(|cause| *cause == LossCause::Moved) && world.checker.recoveries.last_restart.is_none());
}

#[test]
fn leaving_host_stays_until_a_rebuild_has_ended() {
    let mut world = start_elastic_run(2, 0);
    pause_slots(&mut world);
    world.rebuild_probability = 0.0;
    world.update_stores(0, |_, store| store.report.is_rebuilding = true);
    request_leave(&mut world, 1);
    world.slot_probability = 1.0;
    run_ticks(&mut world, 100);
    assert_eq!((world.checker.attempts.len(), count_nodes(&world).len()), (1, 2));
    world.rebuild_probability = 1.0;
    run_until(&mut world, |world| world.machines[1].process.is_none());
    assert_eq!(count_nodes(&world), [(0, 24)]);
}

#[test]
fn host_with_half_of_the_stores_leaves_without_a_failed_attempt() {
    let mut world = start_elastic_run(2, 0);
    request_leave(&mut world, 1);
    run_ticks(&mut world, 800);
    assert_eq!(count_nodes(&world), [(0, 24)]);
    assert_eq!(world.checker.attempts.len(), world.checker.lineage.generations.len());
}

#[test]
fn no_node_moves_in_the_generation_that_finds_a_lost_store() {
    let mut world = start_elastic_run(3, 1);
    request_join(&mut world, 0);
    world.machines[1].disk.stores.get_mut(&NodeId(1)).unwrap().report.version.generation.id += 1;
    // The node continues unaware, and only the validation for the join reads its store.
    for _ in 0..100 {
        run_step(&mut world);
        world.checker.recoveries.latest_stores.remove(&NodeId(1));
    }
    let (_, start) = &world.checker.lineage.generations[1];
    assert_eq!((&start.losses, start.moves.len()), (&list_losses(&[1], LossCause::Foreign), 0));
}

#[test]
fn hosts_exit_at_once_if_all_leave() {
    let mut world = start_elastic_run(3, 0);
    (0..3).for_each(|host| request_leave(&mut world, host));
    run_ticks(&mut world, 5);
    assert!(world.machines[..3].iter().all(|machine| machine.process.is_none()));
    assert_eq!(world.checker.attempts.len(), 1);
}

#[test]
fn spare_takes_the_nodes_of_a_lost_host() {
    let mut world = start_elastic_run(3, 1);
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.known_host_count == 4);
    world.machines[2].stalled_until = u64::MAX;
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    assert_eq!(count_nodes(&world), [(0, 8), (1, 8), (3, 8)]);
}

#[test]
fn resume_from_before_a_join_continues_the_log_of_the_new_hosts() {
    // The coordinator does not listen for reports if the restored host has already run for that long.
    for witness_timeout in [WITNESS_TIMEOUT, std::time::Duration::ZERO] {
        let mut world = start_elastic_run(1, 2);
        world.witness_timeout = witness_timeout;
        (0..2).for_each(|_| request_join(&mut world, 0));
        run_ticks(&mut world, 3);
        let backup = world.copy_disks();
        run_ticks(&mut world, 200);
        world.cut_until[1][3] = world.step + 20;
        world.cut_until[2][3] = world.step + 20;
        restart_from_copies(&mut world, [0, 3], &backup);
        assert_running(&mut world);
    }
}

/// Only the log of host 0 has the joins, and no process has run on.
#[test]
fn resume_asks_hosts_that_have_joined_after_the_last_generation_of_the_log() {
    let mut world = start_elastic_run(1, 2);
    let mut backup = world.copy_disks();
    (0..2).for_each(|_| request_join(&mut world, 0));
    run_ticks(&mut world, 3);
    backup[0] = world.machines[0].disk.clone();
    run_ticks(&mut world, 200);
    assert_eq!(count_nodes(&world).len(), 3);
    cut_power(&mut world);
    restart_from_copies(&mut world, [0, 3], &backup);
    assert_running(&mut world);
}

#[test]
fn backup_from_before_a_join_is_refused_for_as_long_as_a_joined_host_runs() {
    for has_first_host_left in [false, true] {
        let mut world = start_elastic_run(1, 2);
        let backup = world.copy_disks();
        (0..2).for_each(|_| request_join(&mut world, 0));
        run_ticks(&mut world, 200);
        if has_first_host_left {
            request_leave(&mut world, 0);
            run_until(&mut world, |world| world.machines[0].process.is_none());
        }
        restart_from_copies(&mut world, [0, 3], &backup);
        assert_eq!(assert_refused(&mut world), Cause::LostEntries);
        world.start_process_with_lost_hosts(3, [0].into());
        assert_eq!(assert_refused(&mut world), Cause::LostEntries);

        cut_power(&mut world);
        restart_machines(&mut world, [0, 3]);
        assert_eq!(wait_for_outcome(&mut world), Outcome::LeftFaultModel(Excess::LogLost));
    }
}

#[test]
fn slow_host_keeps_a_share_in_proportion_to_its_speed() {
    let mut world = start_elastic_run(3, 0);
    world.machines[1].is_slow = true;
    run_ticks(&mut world, 290);
    assert_eq!(count_nodes(&world)[1], (1, 8));
    run_ticks(&mut world, 100);
    assert_eq!(count_nodes(&world)[1], (1, 1));
}

/// The previous hosts still have the stores of the moved nodes.
#[test]
fn restart_after_a_planned_move_whose_replay_differs_loses_no_store() {
    let mut world = start_elastic_run(3, 1);
    world.checker.recoveries.byzantine_validators = (0..7).map(NodeId).collect();
    world.defect = Some(Defect::ReplayDiffers(0));
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new());
}

#[test]
fn restart_after_a_departure_whose_replay_differs_loses_no_store() {
    let mut world = start_elastic_run(4, 0);
    world.defect = Some(Defect::ReplayDiffers(0));
    request_leave(&mut world, 3);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "intact stores count as lost");
}

#[test]
fn planned_move_whose_replay_differs_loses_no_store_if_a_previous_host_restarts() {
    let mut world = start_elastic_run(3, 1);
    world.defect = Some(Defect::ReplayDiffers(0));
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    world.start_process(1);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "intact stores count as lost");
}

#[test]
fn planned_move_whose_replay_differs_loses_no_store_if_the_new_host_is_lost() {
    let mut world = start_elastic_run(3, 1);
    world.defect = Some(Defect::ReplayDiffers(0));
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.machines[0].process.as_ref().unwrap().has_replay_failed);
    world.machines[3].stalled_until = u64::MAX;
    let start = assert_running(&mut world);
    assert_eq!((&start.losses, start.moves.len()), (&BTreeMap::new(), 6), "intact stores count as lost");
}

#[test]
fn moved_node_does_not_return_to_an_old_copy_of_its_store() {
    let mut world = start_elastic_run(3, 1);
    let old_stores = world.machines[1].disk.stores.clone();
    run_ticks(&mut world, 20);
    world.defect = Some(Defect::ReplayDiffers(0));
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    let node = world.checker.lineage.generations[1].1.moves.iter().find(|it| it.from_host == 1).unwrap().node;
    world.machines[1].disk.stores.insert(node, old_stores[&node]);
    world.start_process(1);
    assert_eq!(Vec::from_iter(assert_running(&mut world).losses.keys().copied()), [node]);
}

/// The first replay of the move ends, no checkpoint follows it, and the new stores cannot be rebuilt.
#[test]
fn moved_node_that_has_run_on_its_new_host_does_not_return() {
    let mut world = start_run_with_unrebuilt_move(None);
    world.has_unknown_recipe = true;
    world.lost_message_patterns = &["CompleteCheckpoint"];
    let published_count = world.checker.published_count;
    run_until(&mut world, |world| world.checker.published_count > published_count);
    world.defect = Some(Defect::ReplayDiffers(0));
    world.start_process(1);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 3);
    world.lost_message_patterns = &[];
    let start = assert_running(&mut world);
    assert_eq!((start.losses.len(), start.moves.len()), (6, 0));
}

/// Its stores are needed until a checkpoint follows the move.
#[test]
fn leaving_host_stays_until_the_next_checkpoint_and_not_for_the_rebuild() {
    let mut world = start_elastic_run(4, 0);
    world.rebuild_probability = 0.0;
    request_leave(&mut world, 3);
    run_until(&mut world, |world| world.machines[3].process.is_none());
    let [_, (handover, _), (_, departure)] = &world.checker.lineage.generations[..] else { panic!("no handover") };
    assert_eq!(departure.get_replay().unwrap().checkpoint.id.generation, handover.id);
    assert_eq!(count_nodes(&world), [(0, 8), (1, 8), (2, 8)]);
}

#[test]
fn machine_that_has_completed_another_timeline_joins() {
    let mut world = start_elastic_run(3, 1);
    let (generation, mut store) = (GenerationId { number: 2, id: 7 }, Store { is_foreign: true, ..Store::default() });
    store.report.version.generation = generation;
    world.machines[3].disk.stores = (0..12).map(|node| (NodeId(node), store)).collect();
    world.machines[3].disk.final_generation = Some(generation);
    request_join(&mut world, 0);
    run_ticks(&mut world, 300);
    assert_eq!(count_nodes(&world), [(0, 6), (1, 6), (2, 6), (3, 6)], "{:?}", world.cause);
}

#[test]
fn attempts_to_join_from_one_address_add_one_host() {
    for tick_count in [0, 1, 300] {
        let mut world = start_elastic_run(3, 2);
        for (id, host) in [(1, 0), (2, 1)] {
            let joined_host = JoinedHost { id, name: String::new(), address: ([127, 0, 0, 4], 10_239).into() };
            world.join_ids.push(id);
            world.machines[host].process.as_mut().unwrap().inputs.push_back(Input::Join(joined_host));
            run_ticks(&mut world, tick_count);
        }
        run_ticks(&mut world, 300);
        assert_eq!(count_nodes(&world), [(0, 6), (1, 6), (2, 6), (3, 6)], "{tick_count} ticks apart");
    }
}

/// The previous hosts still have the stores, which lack only what the nodes have written since the move.
#[test]
fn replay_that_differs_after_moved_nodes_have_run_on_their_new_host_loses_no_store() {
    let mut world = start_run_with_unrebuilt_move(None);
    world.lost_message_patterns = &["CompleteCheckpoint"];
    let published_count = world.checker.published_count;
    run_until(&mut world, |world| world.checker.published_count > published_count);
    world.defect = Some(Defect::ReplayDiffers(0));
    world.start_process(1);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 3);
    world.lost_message_patterns = &[];
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "the moved stores count as lost");
}

#[test]
fn planned_move_whose_replay_differs_loses_no_store_if_every_host_restarts() {
    let mut world = start_run_with_unrebuilt_move(Some(Defect::ReplayDiffers(0)));
    restart_machines(&mut world, 0..4);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "intact stores count as lost");
}

/// A process that no generation has admitted has no rebuilder.
#[test]
fn moved_stores_are_rebuilt_if_their_host_restarts_between_a_failed_replay_and_the_restart() {
    let mut world = start_run_that_needs_an_admission();
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "the moved stores count as lost");
}

/// Returns a run in which a replay has differed after a move, and host 3 has restarted since.
fn start_run_that_needs_an_admission() -> World {
    let mut world = start_run_with_unrebuilt_move(None);
    let published_count = world.checker.published_count;
    run_until(&mut world, |world| world.checker.published_count > published_count);
    world.defect = Some(Defect::ReplayDiffers(0));
    world.start_process(1);
    run_until(&mut world, |world| world.machines[0].process.as_ref().unwrap().has_replay_failed);
    world.start_process(3);
    world
}

#[test]
fn moved_stores_are_rebuilt_if_their_host_restarts_and_another_store_is_lost() {
    let mut world = start_run_that_needs_an_admission();
    let node = world.machines[3].disk.stores.pop_last().unwrap().0;
    assert!(assert_running(&mut world).losses.keys().eq([&node]), "the moved stores count as lost");
}

/// The limit is 7, and six stores have a pending rebuild.
#[test]
fn pending_rebuilds_do_not_count_beside_two_lost_stores() {
    let mut world = start_run_that_needs_an_admission();
    let nodes = [(); 2].map(|()| world.machines[2].disk.stores.pop_first().unwrap().0);
    world.start_process(2);
    assert!(assert_running(&mut world).losses.keys().eq(&nodes));
}

#[test]
fn moved_stores_count_as_unrepaired_after_their_rebuild_if_a_fault_has_left_them_so() {
    let mut world = start_run_that_needs_an_admission();
    world.machines[3].disk.stores.values_mut().for_each(|store| store.report.is_unrepaired = true);
    (0..2).for_each(|_| _ = world.machines[2].disk.stores.pop_first());
    world.start_process(2);
    assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 8, .. }));
}

#[test]
fn store_without_the_checkpoint_does_not_prevent_an_admission() {
    let mut world = start_run_that_needs_an_admission();
    remove_checkpoints(world.machines[2].disk.stores.values_mut().next().unwrap());
    world.start_process(2);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new(), "the moved stores count as lost");
}

#[test]
fn no_admission_rebuilds_a_store_without_the_checkpoint() {
    let mut world = start_run_that_needs_an_admission();
    let (&node, store) = world.machines[3].disk.stores.iter_mut().next().unwrap();
    remove_checkpoints(store);
    assert!(assert_running(&mut world).losses.contains_key(&node));
}

#[test]
#[should_panic(expected = "the moved stores count as lost")]
fn other_moved_stores_are_rebuilt_if_one_lacks_the_checkpoint() {
    let mut world = start_run_that_needs_an_admission();
    remove_checkpoints(world.machines[3].disk.stores.values_mut().next().unwrap());
    assert_eq!(assert_running(&mut world).losses.len(), 1, "the moved stores count as lost");
}

/// The report of `store` stays the same, so only the verification of the checkpoint finds the mismatch.
fn remove_checkpoints(store: &mut Store) {
    store.oldest_checkpoint.time = store.newest_checkpoint.time + 1;
}

#[test]
fn old_or_damaged_store_counts_as_lost_after_an_admission() {
    for cause in [LossCause::Outdated, LossCause::Damaged] {
        let mut world = start_run_that_needs_an_admission();
        let (&node, store) = world.machines[2].disk.stores.iter_mut().next().unwrap();
        match cause {
            LossCause::Outdated => store.report.version = Default::default(),
            _ => store.report.is_damaged = true,
        }
        world.start_process(2);
        run_until(&mut world, |world| world.checker.lineage.is_admission_only());
        assert_eq!(assert_running(&mut world).losses, [(node, cause)].into());
    }
}

#[test]
#[should_panic(expected = "an admission has stamped node")]
fn checker_rejects_an_old_store_that_its_host_stamps_in_an_admission() {
    let mut world = start_run_that_needs_an_admission();
    let (&node, store) = world.machines[2].disk.stores.iter_mut().next().unwrap();
    store.report.version = Default::default();
    world.start_process(2);
    run_until(&mut world, |world| world.checker.lineage.is_admission_only());
    let generation = world.checker.lineage.generations.last().unwrap().0.id;
    world.machines[2].disk.stores.get_mut(&node).unwrap().report.version.generation = generation;
    wait_for_outcome(&mut world);
}

#[test]
fn no_admission_includes_a_store_of_another_timeline() {
    let mut world = start_run_that_needs_an_admission();
    let store = world.machines[2].disk.stores.values_mut().next().unwrap();
    store.is_foreign = true;
    store.report.version.generation.id ^= 1;
    world.start_process(2);
    wait_for_outcome(&mut world);
    assert!(world.checker.lineage.generations.iter().all(|(_, start)| !start.is_admission_only()));
}

#[test]
fn stores_can_be_restored_if_the_restart_after_an_admission_is_refused() {
    let mut world = start_run_that_needs_an_admission();
    world.checker.recoveries.byzantine_validators = (0..2).map(NodeId).collect();
    world.has_unknown_recipe = true;
    let (node, store) = world.machines[3].disk.stores.pop_last().unwrap();
    run_until(&mut world, |world| world.checker.lineage.is_admission_only());
    assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 8, .. }));
    world.machines[3].disk.stores.insert(node, store);
    world.has_unknown_recipe = false;
    restart_machines(&mut world, 0..=4);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new());
}

#[test]
fn no_admission_precedes_a_restart_that_the_lost_stores_rule_out() {
    let mut world = start_run_that_needs_an_admission();
    world.checker.recoveries.byzantine_validators = (0..7).map(NodeId).collect();
    world.machines[3].disk.stores.pop_last();
    assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { .. }));
    assert!(!world.checker.lineage.is_admission_only());
}

/// The other random histories hardly ever need an admission.
#[test]
fn random_failures_around_an_admission_beside_an_invalid_store_keep_every_property() {
    let run_seed = |seed| {
        let mut world = start_run_that_needs_an_admission();
        let (mut backups, mut rng) = (vec![world.copy_disks()], fastrand::Rng::with_seed(seed));
        world.rng = rng.fork();
        let node = NodeId(rng.u32(..24));
        let host = world.checker.lineage.node_hosts[node.as_usize()];
        let stores = &mut world.machines[host].disk.stores;
        match rng.u8(..4) {
            0 => _ = stores.remove(&node),
            3 => remove_checkpoints(stores.get_mut(&node).unwrap()),
            1 => stores.get_mut(&node).unwrap().report.version = Default::default(),
            _ => stores.get_mut(&node).unwrap().report.is_damaged = true,
        }
        world.start_process(host);
        for _ in 0..rng.u8(..4) {
            (0..rng.u8(..40)).for_each(|_| run_step(&mut world));
            backups.push(world.copy_disks());
            inject_failure(&mut world, rng.choice(FAILURES).unwrap(), &backups);
        }
        end_failures(&mut world);
        wait_for_outcome(&mut world);
        world.checker.lineage.generations.iter().any(|(_, start)| start.is_admission_only())
    };
    let has_admission = |&seed: &u64| {
        std::panic::catch_unwind(|| run_seed(seed))
            .unwrap_or_else(|_| panic!("repeat the failed history with SEEDS={seed}..{}", seed + 1))
    };
    let count = crate::SEEDS.clone().into_par_iter().filter(has_admission).count();
    println!("{count} histories have an admission");
    assert!(crate::is_traced() || 2 * count > crate::SEEDS.clone().count(), "too few histories have an admission");
}

/// A generation without host 2 excludes it for good, although the restart may still be refused.
#[test]
#[should_panic(expected = "the moved stores count as lost")]
fn moved_stores_are_rebuilt_if_their_host_restarts_and_another_host_is_lost() {
    let mut world = start_run_that_needs_an_admission();
    world.machines[2].stalled_until = u64::MAX;
    let outcome = wait_for_outcome(&mut world);
    let is_incomplete = |losses: &BTreeMap<_, _>| losses.values().any(|cause| *cause == LossCause::Incomplete);
    if let Some(Cause::TooManyLosses { losses, .. }) = &world.cause {
        assert!(!losses.values().any(is_incomplete), "the moved stores count as lost");
    }
    assert_eq!(outcome, Outcome::Running);
}

#[test]
fn difference_outlasts_an_admission_and_the_restart_of_every_process() {
    let mut world = start_run_that_needs_an_admission();
    run_until(&mut world, |world| world.checker.lineage.is_admission_only());
    world.defect = None;
    restart_machines(&mut world, 0..=4);
    let start = assert_running(&mut world);
    assert_eq!((start.get_replay(), start.losses.len()), (None, 0));
}

#[test]
fn host_that_ends_at_each_admission_delays_the_restart_three_times() {
    let mut world = start_run_that_needs_an_admission();
    for count in 1..=3 {
        run_until(&mut world, |world| world.checker.lineage.iter_trailing_admissions().count() == count);
        world.start_process(3);
    }
    assert_eq!(assert_running(&mut world).losses.len(), 6);
}

#[test]
fn old_copy_of_a_moved_store_gets_no_admission_and_counts_as_lost() {
    let mut world = start_run_that_needs_an_admission();
    world.machines[3].disk.stores.values_mut().for_each(|store| store.report.version = Default::default());
    assert_eq!(assert_running(&mut world).losses.len(), 6);
    assert!(world.checker.lineage.generations.iter().all(|(_, start)| !start.is_admission_only()));
}

#[test]
fn moved_node_that_has_run_does_not_return_if_every_host_restarts() {
    // Without the hosts' records of the replay, only the log shows that the previous stores are outdated.
    for are_records_deleted in [false, true] {
        let mut world = start_run_with_unrebuilt_move(None);
        (world.lost_message_patterns, world.has_unknown_recipe) = (&["CompleteCheckpoint"], true);
        let published_count = world.checker.published_count;
        run_until(&mut world, |world| world.checker.published_count > published_count);
        cut_power(&mut world);
        if are_records_deleted {
            world.machines.iter_mut().for_each(|machine| machine.disk.replay_commit = Default::default());
        }
        (world.lost_message_patterns, world.defect) = (&[], Some(Defect::ReplayDiffers(0)));
        restart_machines(&mut world, 0..=4);
        let start = assert_running(&mut world);
        assert_eq!((start.losses.len(), start.moves.len()), (6, 0), "{are_records_deleted}");
    }
}

#[test]
fn moved_node_does_not_return_if_another_store_has_the_replay_of_its_move() {
    let mut world = start_elastic_run(3, 1);
    request_join(&mut world, 0);
    interrupt_replay_commit(&mut world, 2, 3);
    let start = assert_running(&mut world);
    assert_eq!((start.losses.len(), start.moves.len()), (6, 0));
}

#[test]
fn no_node_passes_the_replay_of_a_move_before_the_log_has_finalized_it() {
    let mut world = start_run_with_unrebuilt_move(None);
    world.lost_message_patterns = &["FinalizeMoves"];
    let published_count = world.checker.published_count;
    run_ticks(&mut world, 50);
    assert!(world.machines[..4].iter().all(|machine| machine.process.as_ref().unwrap().is_replay_finished));
    assert_eq!(world.checker.published_count, published_count);
    world.lost_message_patterns = &[];
    run_until(&mut world, |world| world.checker.published_count > published_count);
}

/// Returns once the generation has started in which six of the 24 validators move to a fourth host, which rebuilds no store.
fn start_run_with_unrebuilt_move(defect: Option<Defect>) -> World {
    let mut world = start_elastic_run(3, 1);
    (world.rebuild_probability, world.defect) = (0.0, defect);
    request_join(&mut world, 0);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    world
}
