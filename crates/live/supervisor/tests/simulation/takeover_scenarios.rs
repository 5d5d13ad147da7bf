//! Histories in which a coordinator is lost, stalled or replaced.

use slotsim_supervisor::{Cause, WITNESS_TIMEOUT};

use crate::checker::Excess;
use crate::driver::{run_step, run_ticks};
use crate::history::{Outcome, submit_input, wait_for_outcome};
use crate::machine::Disk;
use crate::scripting::*;
use crate::world::{FAILOVER_TICKS, HOST_TIMEOUT_TICKS, Mode, STEPS_PER_TICK, World};

const STANDBYS: [usize; 2] = [COORDINATOR + 2, COORDINATOR + 3];

fn start_run_with_standbys() -> World {
    let mut world = start_run(Mode::Replay);
    restart_machines(&mut world, STANDBYS);
    submit_input(&mut world, COORDINATOR);
    run_ticks(&mut world, 2 * HOST_TIMEOUT_TICKS);
    world
}

fn count_waiting_standbys(world: &World) -> usize {
    world.machines.iter().flat_map(|machine| &machine.process).filter(|process| process.is_standing_by).count()
}

#[test]
fn standbys_wait_during_a_short_stall_and_while_the_coordinator_reaches_most_hosts() {
    let mut world = start_run_with_standbys();
    world.machines[COORDINATOR].stalled_until = world.step + (FAILOVER_TICKS - 3) * STEPS_PER_TICK;
    run_ticks(&mut world, 2 * FAILOVER_TICKS);
    assert_eq!(world.checker.attempts.len(), 1);
    world.cut_until[COORDINATOR][1] = u64::MAX;
    run_ticks(&mut world, 3 * FAILOVER_TICKS);
    assert_eq!(assert_running(&mut world).moves.len(), 3);
    assert_eq!((world.checker.attempts.len(), count_waiting_standbys(&world)), (2, 2));
}

#[test]
fn each_lost_coordinator_is_replaced_by_one_standby() {
    let mut world = start_run_with_standbys();
    for expected_count in [1, 0] {
        let is_coordinator = |&index: &usize| world.machines[index].process.iter().any(|it| !it.is_standing_by);
        let coordinator = (COORDINATOR..).find(is_coordinator).unwrap();
        world.restore_disk(coordinator, &Disk::default());
        assert!(assert_running(&mut world).get_replay().is_some());
        run_ticks(&mut world, 2 * HOST_TIMEOUT_TICKS);
        assert_eq!(count_waiting_standbys(&world), expected_count);
        assert_eq!(world.checker.lineage.generations.len(), 3 - expected_count);
    }
}

#[test]
fn stalled_coordinator_stops_once_a_standby_has_replaced_it() {
    let mut world = start_run_with_standbys();
    world.machines[COORDINATOR].stalled_until = world.step + 3 * FAILOVER_TICKS * STEPS_PER_TICK;
    run_until(&mut world, |world| world.machines[COORDINATOR].process.is_none());
    assert_eq!(world.cause, Some(Cause::Replaced));
    assert_running(&mut world);
    assert_eq!(world.checker.lineage.generations.len(), 2);
}

#[test]
fn standbys_stop_if_the_hosts_have_exited_or_lost_the_run() {
    for are_hosts_started in [false, true] {
        let mut world = start_run_with_standbys();
        (0..=COORDINATOR).for_each(|index| world.restore_disk(index, &Disk::default()));
        restart_machines(&mut world, (0..COORDINATOR).filter(|_| are_hosts_started));
        run_until(&mut world, |world| STANDBYS.iter().all(|&index| world.machines[index].process.is_none()));
        assert_eq!(world.checker.attempts.len(), 1);
    }
}

/// Returns a run with two hosts whose coordinator and host 0 have ended, so that a standby waits for a majority of the log.
fn start_standby_without_a_majority() -> (World, usize) {
    let (mut world, coordinator, standby) = (World::new(1, 2, 6, Mode::Replay), 2, 4);
    world.start_process(standby);
    assert_running(&mut world);
    [0, coordinator].into_iter().for_each(|index| world.machines[index].process = None);
    run_until(&mut world, |world| world.cause == Some(Cause::NoMajority([0].into())));
    (world, standby)
}

#[test]
fn standby_without_a_majority_stops_although_a_host_keeps_restarting() {
    for interval_ticks in [FAILOVER_TICKS / 2, 2 * FAILOVER_TICKS] {
        let (mut world, standby) = start_standby_without_a_majority();
        for _ in 0..(HOST_TIMEOUT_TICKS + 2 * FAILOVER_TICKS).div_ceil(interval_ticks) {
            world.start_process(1);
            run_ticks(&mut world, interval_ticks);
        }
        assert!(world.machines[standby].process.is_none(), "the standby still waits");
        assert_eq!(world.cause, Some(Cause::NoMajority([0].into())));
    }
}

#[test]
fn standby_takes_over_if_the_missing_host_restarts_at_the_end_of_the_timeout() {
    let (mut world, _) = start_standby_without_a_majority();
    run_ticks(&mut world, HOST_TIMEOUT_TICKS - FAILOVER_TICKS / 2);
    world.start_process(0);
    assert_running(&mut world);
    assert_eq!(world.takeover_count, 1);
}

#[test]
fn standby_takes_over_hosts_that_restart_before_and_after_the_host_timeout() {
    // The standby's timeout begins 10 ticks after the last answer.
    for late_ticks in [13, 17, 21] {
        let (mut world, coordinator, standby) = (World::new(1, 3, 6, Mode::Replay), 3, 5);
        world.start_process(standby);
        assert_running(&mut world);
        (0..=coordinator).for_each(|index| world.machines[index].process = None);
        run_ticks(&mut world, HOST_TIMEOUT_TICKS);
        world.start_process(0);
        run_ticks(&mut world, late_ticks);
        restart_machines(&mut world, [1, 2]);
        run_until(&mut world, |world| world.takeover_count > 0 || world.machines[standby].process.is_none());
        assert_eq!(world.takeover_count, 1, "late_ticks {late_ticks}: {:?}", world.cause);
        assert_running(&mut world);
    }
}

/// Commits an input, which `witness` sees, and restores the hosts and the first coordinator from before that.
fn restore_hosts_beside(witness: usize) -> World {
    let mut world = start_run(Mode::Replay);
    if witness != COORDINATOR {
        world.start_process(witness);
    }
    pause_slots(&mut world);
    let copies = world.copy_disks();
    submit_input(&mut world, 0);
    run_ticks(&mut world, 5);
    if witness == COORDINATOR {
        // Its polls arrive, but it gets no status with which it could begin an attempt.
        (0..COORDINATOR).for_each(|host| world.cut_until[host][witness] = u64::MAX);
        world.restore_disk(COORDINATOR + 1, &copies[COORDINATOR]);
    } else {
        world.restore_disk(COORDINATOR, &copies[COORDINATOR]);
    }
    restart_from_copies(&mut world, 0..COORDINATOR, &copies);
    run_ticks(&mut world, 2);
    world
}

#[test]
fn standby_does_not_take_over_hosts_that_lack_an_entry_which_it_has_seen() {
    let mut world = restore_hosts_beside(STANDBYS[0]);
    assert_eq!(assert_refused(&mut world), Cause::LostEntries);
    assert_eq!(world.takeover_count, 0);
}

#[test]
fn resume_refuses_hosts_that_lack_an_entry_for_as_long_as_a_process_runs_that_has_seen_it() {
    for (witness, coordinator) in [(STANDBYS[0], COORDINATOR), (COORDINATOR, COORDINATOR + 1)] {
        let mut world = restore_hosts_beside(witness);
        world.start_process(coordinator);
        run_until(&mut world, |world| world.machines[coordinator].process.is_none());
        assert_eq!(world.cause, Some(Cause::LostEntries));

        world.machines[witness].process = None;
        run_ticks(&mut world, FAILOVER_TICKS);
        world.start_process(coordinator);
        assert_eq!(wait_for_outcome(&mut world), Outcome::LeftFaultModel(Excess::LogLost));
    }
}

/// The coordinator has no vote, and only the hosts' statuses have reached it.
#[test]
fn coordinator_waits_for_hosts_that_lack_an_entry_of_which_it_has_only_heard() {
    let mut world = World::new(1, 3, 12, Mode::Replay);
    assert_running(&mut world);
    pause_slots(&mut world);
    let copies = world.copy_disks();
    world.lost_message_patterns = &["Committed("];
    submit_input(&mut world, 0);
    run_ticks(&mut world, 5);
    let latest_disks = world.copy_disks();
    restart_from_copies(&mut world, 0..3, &copies);
    run_until(&mut world, |world| world.cause == Some(Cause::LostEntries));
    world.lost_message_patterns = &[];
    restart_from_copies(&mut world, [1], &latest_disks);
    assert_running(&mut world);
}

/// Its first statuses predate the generation that the later ones show.
#[test]
fn second_coordinator_that_stalls_at_its_start_finds_the_majority() {
    let mut world = start_run(Mode::Replay);
    let copy = world.machines[COORDINATOR].disk.clone();
    world.restore_disk(COORDINATOR + 1, &copy);
    world.start_process(COORDINATOR + 1);
    world.cut_until[0][COORDINATOR + 1] = world.step + 3 * STEPS_PER_TICK;
    (0..2 * STEPS_PER_TICK).for_each(|_| run_step(&mut world));
    world.machines[COORDINATOR + 1].stalled_until = world.step + 20 * STEPS_PER_TICK;
    world.start_process(0);
    run_ticks(&mut world, 60);
    assert!(world.machines[COORDINATOR + 1].process.is_some(), "it has stopped with {:?}", world.cause);
    assert_running(&mut world);
}

#[test]
fn replaced_coordinator_cannot_resume_a_run_that_one_host_knows_to_be_complete() {
    let mut world = start_run(Mode::Replay);
    world.machines[COORDINATOR].process = None;
    world.start_process(COORDINATOR + 1);
    assert_running(&mut world);
    cut_power(&mut world);
    world.machines.iter_mut().for_each(|machine| machine.disk.parts.clear());
    world.machines[2].disk.final_generation = world.checker.lineage.generations.last().map(|(it, _)| it.id);
    let expected_disks = world.copy_disks();
    world.start_process(COORDINATOR);
    assert_eq!(assert_refused(&mut world), Cause::RunComplete([2].into()));
    let is_unchanged =
        |(disk, expected): (Disk, Disk)| disk.writes == expected.writes && disk.stores == expected.stores;
    assert!(world.copy_disks().into_iter().zip(expected_disks).all(is_unchanged));
}

/// The second coordinator reaches only host 0, which has most validators. The other two are a majority of the log.
#[test]
fn declared_hosts_are_left_out_only_once_their_coordinator_is_silent() {
    for mode in [Mode::Replay, Mode::WallClock] {
        let mut world = World::with_node_hosts(1, [vec![0; 12], vec![1, 2]].concat(), mode);
        let (first, second) = (3, 4);
        world.witness_timeout = WITNESS_TIMEOUT;
        assert_running(&mut world);
        [1, 2].into_iter().for_each(|host| world.cut_until[second][host] = u64::MAX);
        world.start_process_with_lost_hosts(second, [1, 2].into());
        run_ticks(&mut world, 2 * HOST_TIMEOUT_TICKS);
        assert_eq!((world.checker.attempts.len(), &world.cause), (1, &Some(Cause::OtherCoordinator([0].into()))));

        [1, 2, first].into_iter().for_each(|index| world.machines[index].process = None);
        world.start_process_with_lost_hosts(second, [1, 2].into());
        run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    }
}

/// See `journal/bugs/failover/lost-hosts-beside-a-running-coordinator.md`.
#[test]
#[should_panic(expected = "the run has forked")]
fn declared_hosts_that_are_cut_off_with_their_coordinator_do_not_fork_the_run() {
    let mut world = World::with_node_hosts(1, [vec![0; 12], vec![1, 2]].concat(), Mode::Replay);
    let (first, second) = (3, 4);
    world.witness_timeout = WITNESS_TIMEOUT;
    assert_running(&mut world);
    isolate_machines(&mut world, &[1, 2, first]);
    world.start_process_with_lost_hosts(second, [1, 2].into());
    submit_input(&mut world, first);
    run_ticks(&mut world, HOST_TIMEOUT_TICKS / 2);
    assert_ne!(world.checker.excess, Some(Excess::LogLost), "the run has forked");
}
