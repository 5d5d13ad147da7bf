//! Histories in which the run must replay, restart or stop.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_supervisor::{Cause, CheckpointId, Failure, LossCause, Party, RestartCause, StartMode};
use slotsim_types::NodeId;

use crate::driver::run_ticks;
use crate::failures::{create_foreign_disks, kill_node};
use crate::history::submit_input;
use crate::machine::Disk;
use crate::nodes::run_slot;
use crate::scripting::*;
use crate::world::{Defect, HOST_TIMEOUT_TICKS, Mode, World};

fn start_run_with_checkpoint(host_count: usize) -> World {
    let mut world = World::new(2, host_count, 12, Mode::Replay);
    wait_for_checkpoint(&mut world);
    world
}

fn wait_for_checkpoint(world: &mut World) -> CheckpointId {
    let previous = world.checker.recoveries.get_checkpoint();
    run_until(world, |world| world.checker.recoveries.get_checkpoint() > previous);
    run_ticks(world, 1);
    world.checker.recoveries.get_checkpoint()
}

fn wait_for_generation(world: &mut World) -> StartMode {
    let count = world.checker.lineage.generations.len();
    run_until(world, |world| world.checker.lineage.generations.len() > count);
    run_ticks(world, 1);
    world.checker.lineage.generations[count].1.mode.clone()
}

#[test]
fn one_lost_host_of_three_and_two_of_five_replay() {
    for (host_count, lost_hosts, expected_loss_count) in [(3, 0..1, 5), (5, 0..2, 6)] {
        let mut world = start_run_with_checkpoint(host_count);
        let expected_checkpoint = wait_for_checkpoint(&mut world);
        lost_hosts.for_each(|host| world.machines[host].stalled_until = u64::MAX);
        let start = assert_running(&mut world);
        assert_eq!(
            (start.get_replay().unwrap().checkpoint.id, start.losses.len()),
            (expected_checkpoint, expected_loss_count)
        );
    }
}

#[test]
fn last_original_holder_of_a_part_can_be_lost_during_the_replay() {
    let mut world = start_run_with_checkpoint(5);
    pause_slots(&mut world);
    for lost_hosts in [1..3, 0..1] {
        lost_hosts.for_each(|host| world.machines[host].stalled_until = u64::MAX);
        assert!(matches!(wait_for_generation(&mut world), StartMode::Replay(_)));
        run_ticks(&mut world, 2);
    }
    assert_running(&mut world);
}

#[test]
fn copies_that_contain_the_checkpoint_cost_no_store_unless_the_replay_differs() {
    for defect in [None, Some(Defect::ReplayDiffers(0))] {
        let mut world = start_run_with_checkpoint(3);
        let copies = world.copy_disks();
        run_ticks(&mut world, 15);
        world.defect = defect;
        restart_from_copies(&mut world, 0..3, &copies);
        let StartMode::Replay(replay) = wait_for_generation(&mut world) else { panic!("the nodes have restarted") };
        assert_eq!(replay.outdated_nodes.len(), 12);
        match defect {
            None => assert_eq!(assert_running(&mut world).losses, BTreeMap::new()),
            Some(_) => assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 12, .. })),
        }
    }
}

#[test]
fn damaged_logs_of_stores_that_contain_the_checkpoint_cost_no_store_unless_the_replay_differs() {
    for defect in [None, Some(Defect::ReplayDiffers(0))] {
        let mut world = start_run_with_checkpoint(3);
        let mut disks = world.copy_disks();
        disks.iter_mut().flat_map(|disk| disk.stores.values_mut()).for_each(|store| store.report.is_damaged = true);
        world.defect = defect;
        restart_from_copies(&mut world, 0..3, &disks);
        assert!(matches!(wait_for_generation(&mut world), StartMode::Replay(_)));
        match defect {
            None => assert_eq!(assert_running(&mut world).losses, BTreeMap::new()),
            Some(_) => assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 12, .. })),
        }
    }
}

/// Host 3 has verified the first replay, and ends before it has written it.
#[test]
fn stores_without_the_replay_that_others_have_count_as_lost_in_a_restart() {
    let mut world = start_run_with_checkpoint(4);
    world.start_process(1);
    interrupt_replay_commit(&mut world, 2, 3);
    assert_eq!(assert_running(&mut world).losses, list_losses(&[3, 7, 11], LossCause::UnfinishedReplay));
}

/// No file has what the nodes of host 1 have signed in the first replay.
#[test]
#[should_panic(expected = "UnfinishedReplay")]
fn run_continues_if_half_of_the_stores_lack_the_replay_that_the_others_have() {
    let mut world = start_run_with_checkpoint(2);
    world.start_process(0);
    interrupt_replay_commit(&mut world, 2, 1);
    assert_eq!(assert_running(&mut world).losses, BTreeMap::new());
}

#[test]
fn run_replays_after_the_loss_of_most_or_all_stores() {
    for host_count in [3, 4] {
        let mut world = start_run_with_checkpoint(4);
        cut_power(&mut world);
        let mut lost_nodes = BTreeSet::new();
        (0..host_count)
            .for_each(|host| lost_nodes.extend(std::mem::take(&mut world.machines[host].disk.stores).into_keys()));
        restart_machines(&mut world, 0..=COORDINATOR);
        let start = assert_running(&mut world);
        assert!(start.get_replay().is_some() && start.losses.keys().eq(&lost_nodes), "{start:?}");
    }
}

#[test]
fn crash_that_repeats_restarts_every_node_and_the_next_failure_replays_after_a_checkpoint() {
    let mut world = start_run_with_checkpoint(4);
    world.defect = Some(Defect::NodeCrashes(NodeId(5), world.checker.bound.unwrap() + 1));
    assert!(matches!(wait_for_generation(&mut world), StartMode::Replay(_)));
    let expected_cause = RestartCause::ReplayFailed("node 5 crashed 2 times in a row".into());
    run_until(&mut world, |world| world.defect.is_none());
    assert_eq!(world.checker.lineage.generations.last().unwrap().1.mode, StartMode::Restart(expected_cause));
    pause_slots(&mut world);
    kill_node(&mut world, 0);
    assert_eq!(assert_running(&mut world).mode, StartMode::Restart(RestartCause::NoCheckpoint));
    // This is less than the interval between two checkpoints.
    run_ticks(&mut world, 10);
    kill_node(&mut world, 0);
    assert!(assert_running(&mut world).get_replay().is_some());
}

#[test]
fn only_16_kills_of_one_node_without_progress_end_the_replays() {
    for has_progress in [false, true] {
        let mut world = start_run_with_checkpoint(1);
        for kill_count in 1..=16 {
            pause_slots(&mut world);
            world.get_process(0).running_nodes.remove(&NodeId(1));
            world.get_process(0).report_failure(Failure::NodeKilled(NodeId(1)));
            world.get_process(0).has_replay_failed = kill_count == 16;
            let is_replay = matches!(wait_for_generation(&mut world), StartMode::Replay(_));
            assert_eq!(is_replay, has_progress || kill_count < 16);
            if has_progress {
                assert_running(&mut world);
            }
        }
    }
}

#[test]
fn replay_needs_one_copy_of_each_hosts_part_and_none_of_the_coordinators() {
    for (owner, machines, is_replay_expected) in
        [(Party::Host(0), 0..2, true), (Party::Host(0), 0..3, false), (Party::Coordinator, 0..5, true)]
    {
        let mut world = start_run_with_checkpoint(4);
        cut_power(&mut world);
        let parts = world.machines[machines].iter_mut().flat_map(|machine| &mut machine.disk.parts);
        parts.for_each(|(key, part)| part.is_damaged = key.1 == owner);
        world.start_process(COORDINATOR);
        assert_eq!(assert_running(&mut world).mode != StartMode::Restart(RestartCause::PartLost), is_replay_expected);
    }
}

#[test]
fn another_build_of_a_host_or_of_every_process_restarts_every_node() {
    for machines in [1..2, 0..5] {
        let mut world = start_run_with_checkpoint(4);
        world.build += 1;
        restart_machines(&mut world, machines);
        let start = assert_running(&mut world);
        assert_eq!(start.mode, StartMode::Restart(RestartCause::OtherBuild));
        assert_eq!(start.restarted_hosts, BTreeSet::from_iter(0..4));
    }
}

#[test]
fn replaced_store_is_lost_in_a_restart_until_it_is_rebuilt() {
    for (rebuild_probability, expected_nodes) in [(0.0, &[1, 5, 9][..]), (1.0, &[])] {
        let mut world = start_run_with_checkpoint(4);
        world.rebuild_probability = rebuild_probability;
        restart_from_copies(&mut world, [1], &vec![Disk::default(); 2]);
        wait_for_checkpoint(&mut world);
        world.build += 1;
        restart_machines(&mut world, 0..=COORDINATOR);
        assert_eq!(assert_running(&mut world).losses, list_losses(expected_nodes, LossCause::Incomplete));
    }
}

#[test]
fn checkpoint_whose_part_never_arrives_is_replaced() {
    let mut world = start_run_with_checkpoint(4);
    let previous = world.checker.recoveries.get_checkpoint();
    run_slot(&mut world);
    pause_slots(&mut world);
    run_ticks(&mut world, 40);
    assert!(world.get_process(2).plan.take().unwrap().id > previous);
    world.slot_probability = 0.5;
    run_ticks(&mut world, 500);
    assert_eq!(world.checker.recoveries.get_checkpoint(), previous);
    wait_for_checkpoint(&mut world);
}

#[test]
fn size_of_the_log_does_not_grow_with_the_run() {
    let mut world = start_run_with_checkpoint(4);
    (world.slot_probability, world.transient_probability) = (1.0, 0.5);
    (0..=COORDINATOR).for_each(|index| world.get_process(index).supervisor.set_compaction_threshold(0));
    let [first_size, .., last_size] = [(); 10].map(|()| {
        for tick in 0..90 {
            submit_input(&mut world, tick % 5);
            run_ticks(&mut world, 1);
        }
        let writes = world.machines.iter().flat_map(|machine| &machine.disk.writes);
        writes.map(|write| format!("{write:?}").len()).sum::<usize>()
    });
    assert!(last_size < first_size * 3 / 2, "the logs have grown from {first_size} to {last_size} characters");
}

#[test]
fn third_of_foreign_stores_is_refused_until_it_is_deleted() {
    let mut world = start_run_with_checkpoint(3);
    let backup = world.copy_disks();
    world.machines[1].disk.stores = create_foreign_disks(&mut world, &backup)[1].stores.clone();
    restart_machines(&mut world, 0..4);
    let stores = [(1, list_losses(&[1, 4, 7, 10], LossCause::Foreign))];
    assert_eq!(assert_refused(&mut world), Cause::ForeignStores(stores.into()));
    world.machines[1].disk.stores.clear();
    world.start_process(3);
    assert_eq!(assert_running(&mut world).losses, list_losses(&[1, 4, 7, 10], LossCause::Absent));
}

#[test]
fn checkpoint_completes_in_a_run_whose_slots_take_longer_than_the_first_timeout() {
    let mut world = start_run_with_checkpoint(1);
    pause_slots(&mut world);
    let previous = world.checker.recoveries.get_checkpoint();
    for _ in 0..20 {
        run_ticks(&mut world, 700);
        run_slot(&mut world);
    }
    assert!(world.checker.recoveries.get_checkpoint() > previous);
}

/// Each answer takes most of the timeout.
#[test]
fn recovery_whose_steps_together_exceed_the_timeout_continues() {
    let mut world = start_run_with_checkpoint(3);
    world.start_process(0);
    for pattern in [&["Sealed("], &["Verified("], &["Installed"], &["Paxos("]] {
        world.lost_message_patterns = pattern;
        run_ticks(&mut world, HOST_TIMEOUT_TICKS * 3 / 4);
        assert_eq!((world.checker.lineage.generations.len(), &world.cause), (1, &None), "{pattern:?}");
    }
    world.lost_message_patterns = &[];
    assert!(assert_running(&mut world).get_replay().is_some());
}

/// Cuts host 2, which has ten of the twelve validators, from the other hosts until the step `end`.
fn set_cut(world: &mut World, end: u64) {
    (0..2).for_each(|host| (world.cut_until[host][2], world.cut_until[2][host]) = (end, end));
}

fn create_run_with_large_host(mode: Mode) -> World {
    World::with_node_hosts(1, (0..2).chain([2; 11]).collect(), mode)
}

#[test]
fn run_continues_without_a_cut_off_host_that_has_most_validators() {
    let mut world = create_run_with_large_host(Mode::Replay);
    wait_for_checkpoint(&mut world);
    set_cut(&mut world, u64::MAX);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    let start = assert_running(&mut world);
    assert!(start.get_replay().is_some() && start.moves.len() == 11, "{start:?}");
}

/// The attempt seals one side of the cut, which then stays silent to the other.
#[test]
fn run_continues_with_every_host_once_the_cut_behind_a_refused_failover_has_healed() {
    for restarted_host in [None, Some(0)] {
        let mut world = create_run_with_large_host(Mode::Restart);
        assert_running(&mut world);
        set_cut(&mut world, u64::MAX);
        run_until(&mut world, |world| matches!(world.cause, Some(Cause::TooManyLosses { .. })));
        restart_machines(&mut world, restarted_host);
        run_ticks(&mut world, 3);
        set_cut(&mut world, 0);
        assert_eq!(assert_running(&mut world).losses, BTreeMap::new());
    }
}
