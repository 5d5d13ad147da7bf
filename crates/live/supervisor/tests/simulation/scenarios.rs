//! Histories with one required outcome. The checker's properties hold in them too.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_supervisor::{BranchPoint, Cause, Input, LossCause};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::driver::{run_step, run_ticks};
use crate::failures::{create_foreign_disks, replace_store};
use crate::history::submit_input;
use crate::machine::Disk;
use crate::nodes::run_slot;
use crate::scripting::*;
use crate::world::{FAILOVER_TICKS, HOST_TIMEOUT_TICKS, Mode, STEPS_PER_TICK, World};

#[test]
fn quorum_of_copies_that_lack_one_flush_is_refused_until_the_originals_return() {
    for is_coordinator_restored in [false, true] {
        for mut world in start_runs_on_both_clocks() {
            pause_slots(&mut world);
            let (copies, published_count) = (world.copy_disks(), world.checker.published_count);
            run_slot(&mut world);
            run_ticks(&mut world, 3);
            assert_eq!(world.checker.published_count, published_count + 1);
            let originals = world.copy_disks();
            restart_from_copies(&mut world, (0..3).chain(is_coordinator_restored.then_some(COORDINATOR)), &copies);
            let Cause::TooManyLosses { limit: 3, losses, .. } = assert_refused(&mut world) else { panic!() };
            assert!(losses.values().flatten().all(|(_, cause)| *cause == LossCause::Outdated), "{losses:?}");
            restart_from_copies(&mut world, [0, 1, 2, COORDINATOR], &originals);
            assert_eq!(assert_running(&mut world).losses, BTreeMap::new());
        }
    }
}

#[test]
fn restarted_coordinator_counts_an_outdated_directory_together_with_absent_stores() {
    for mut world in start_runs_on_both_clocks() {
        let copies = world.copy_disks();
        assert_running(&mut world);
        restart_from_copies(&mut world, [1], &copies);
        world.machines[2].disk.stores.remove(&NodeId(2));
        restart_machines(&mut world, [2, COORDINATOR]);
        let expected_losses =
            [(1, list_losses(&[1, 5, 9], LossCause::Outdated)), (2, list_losses(&[2], LossCause::Absent))];
        let Cause::TooManyLosses { count: 4, limit: 3, losses, .. } = assert_refused(&mut world) else { panic!() };
        assert_eq!(losses, expected_losses.into());
    }
}

#[test]
fn original_directory_is_outdated_once_its_host_has_run_from_a_copy() {
    for mut world in start_runs_on_both_clocks() {
        let copies = world.copy_disks();
        run_ticks(&mut world, 50);
        let originals = world.copy_disks();
        for disks in [copies, originals] {
            restart_from_copies(&mut world, [1], &disks);
            assert_eq!(assert_running(&mut world).losses, list_losses(&[1, 5, 9], LossCause::Outdated));
        }
    }
}

#[test]
fn quorum_of_foreign_stores_is_refused_and_no_file_changes() {
    for mut world in start_runs_on_both_clocks() {
        let backup = world.copy_disks();
        let foreign_disks = create_foreign_disks(&mut world, &backup);
        (0..3).for_each(|host| world.machines[host].disk.stores = foreign_disks[host].stores.clone());
        restart_machines(&mut world, 0..=COORDINATOR);
        let Cause::TooManyLosses { count: 9, losses, .. } = assert_refused(&mut world) else { panic!() };
        assert_eq!(losses[&1], list_losses(&[1, 5, 9], LossCause::Foreign));
        assert!(world.copy_disks().iter().zip(&backup).all(|(disk, expected)| disk.writes == expected.writes));
    }
}

#[test]
fn hosts_that_start_together_count_each_others_losses() {
    for mut world in start_runs_on_both_clocks() {
        (0..4).for_each(|host| _ = world.machines[host].disk.stores.pop_first());
        restart_machines(&mut world, 0..4);
        assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 4, .. }));
    }
}

#[test]
fn foreign_store_is_lost_at_resume_and_during_a_run_whatever_its_records() {
    for is_resumed in [false, true] {
        for mut world in start_runs_on_both_clocks() {
            let (backup, node) = (world.copy_disks(), NodeId(1));
            let mut store = create_foreign_disks(&mut world, &backup)[1].stores[&node];
            store.height = backup[1].stores[&node].height;
            world.machines.iter_mut().filter(|_| is_resumed).for_each(|machine| machine.process = None);
            replace_store(&mut world, 1, node, Some(store));
            restart_machines(&mut world, is_resumed.then_some(COORDINATOR));
            assert_eq!(assert_running(&mut world).losses, list_losses(&[1], LossCause::Foreign));
        }
    }
}

#[test]
fn lost_store_is_admitted_beside_complete_copies_of_killed_hosts() {
    for mut world in start_runs_on_both_clocks() {
        world.machines[3].disk.stores.remove(&NodeId(3));
        let copies = world.copy_disks();
        restart_from_copies(&mut world, 0..=COORDINATOR, &copies);
        assert_eq!(assert_running(&mut world).losses, list_losses(&[3], LossCause::Absent));
    }
}

#[test]
fn wall_clock_stops_all_nodes_once_returning_validators_reach_a_third() {
    let mut world = start_run(Mode::WallClock);
    world.slot_probability = 0.0;
    for (host, expected_hosts) in [(1, BTreeSet::from([1])), (2, (0..4).collect())] {
        world.start_process(host);
        run_ticks(&mut world, 10);
        assert_eq!(world.checker.lineage.generations.last().unwrap().1.restarted_hosts, expected_hosts);
    }
    assert_running(&mut world);
    world.start_process(3);
    assert_eq!(assert_running(&mut world).restarted_hosts, [3].into());
}

#[test]
fn nodes_of_a_host_that_one_peer_does_not_hear_move_and_the_host_exits() {
    let mut world = start_run(Mode::Restart);
    world.cut_until[1][2] = u64::MAX;
    run_ticks(&mut world, 3 * FAILOVER_TICKS);
    assert!(world.machines[1].process.is_none());
    assert_eq!(assert_running(&mut world).losses, list_losses(&[1, 5, 9], LossCause::HostSilent));
}

#[test]
fn stopped_run_needs_every_host_until_it_is_declared_lost() {
    let mut world = start_run(Mode::Restart);
    world.machines[1].process = None;
    restart_machines(&mut world, [0, 2, 3, COORDINATOR]);
    run_ticks(&mut world, HOST_TIMEOUT_TICKS + 2);
    assert_eq!(
        (&world.cause, world.machines[COORDINATOR].process.is_none()),
        (&Some(Cause::NoMajority([1].into())), true)
    );
    world.start_process_with_lost_hosts(COORDINATOR, [1].into());
    run_ticks(&mut world, 2 * FAILOVER_TICKS);
    assert_eq!(assert_running(&mut world).losses, list_losses(&[1, 5, 9], LossCause::HostSilent));
}

#[test]
fn inputs_are_committed_without_the_coordinator_and_the_first_leader() {
    let mut world = start_run(Mode::WallClock);
    let input_count = world.checker.inputs.len();
    [0, COORDINATOR].into_iter().for_each(|index| world.machines[index].process = None);
    submit_input(&mut world, 2);
    run_ticks(&mut world, 60);
    assert_eq!(world.checker.inputs.len(), input_count + 1);
}

#[test]
fn second_coordinator_replaces_the_first_unless_it_is_of_another_timeline() {
    for mut world in [Mode::Replay, Mode::WallClock].map(start_run) {
        let backup = world.copy_disks();
        let foreign_disks = create_foreign_disks(&mut world, &backup);
        assert_running(&mut world);
        for (disks, expected_coordinator, expected_attempt_count) in
            [(foreign_disks, COORDINATOR, 1), (backup, COORDINATOR + 1, 2)]
        {
            world.restore_disk(COORDINATOR + 1, &disks[COORDINATOR]);
            world.start_process(COORDINATOR + 1);
            assert_running(&mut world);
            let coordinators = (COORDINATOR..COORDINATOR + 2).filter(|&it| world.machines[it].process.is_some());
            assert_eq!(Vec::from_iter(coordinators), [expected_coordinator]);
            assert_eq!(world.checker.attempts.len(), expected_attempt_count);
        }
    }
}

#[test]
fn stores_that_are_later_than_every_log_are_refused() {
    let mut world = start_run(Mode::Restart);
    let mut copies = world.copy_disks();
    assert_running(&mut world);
    copies[2].stores = world.machines[2].disk.stores.clone();
    restart_from_copies(&mut world, 0..=COORDINATOR, &copies);
    assert_eq!(assert_refused(&mut world), Cause::OutdatedLog([2].into()));
}

#[test]
fn logged_loss_stands_if_the_store_returns_before_its_host_has_emptied_it() {
    let mut world = start_run(Mode::Restart);
    let originals = world.copy_disks();
    world.machines[1].disk.stores.remove(&NodeId(1));
    world.start_process(1);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    restart_from_copies(&mut world, [1], &originals);
    assert_eq!(assert_running(&mut world).losses, list_losses(&[1], LossCause::Outdated));
}

#[test]
fn foreign_directory_is_lost_after_a_power_cut_at_the_start_of_a_generation() {
    for mut world in start_runs_on_both_clocks() {
        // A compaction would sync the log.
        (0..COORDINATOR).for_each(|host| world.get_process(host).supervisor.set_compaction_threshold(usize::MAX));
        pause_slots(&mut world);
        let backup = world.copy_disks();
        let foreign_disks = create_foreign_disks(&mut world, &backup);
        world.start_process(COORDINATOR);
        world.get_process(COORDINATOR).supervisor.set_compaction_threshold(usize::MAX);
        run_ticks(&mut world, 10);
        cut_power(&mut world);
        restart_from_copies(&mut world, [1], &foreign_disks);
        world.start_process(COORDINATOR);
        assert_eq!(assert_running(&mut world).losses, list_losses(&[1, 5, 9], LossCause::Foreign));
    }
}

#[test]
fn committed_input_survives_a_power_cut_although_a_former_leader_has_a_longer_log() {
    let mut world = start_run(Mode::Replay);
    let input_count = world.checker.inputs.len();
    pause_slots(&mut world);
    world.machines[COORDINATOR].process = None;
    isolate_machines(&mut world, &[0]);
    [0; 20].into_iter().chain([2]).for_each(|host| submit_input(&mut world, host));
    run_until(&mut world, |world| world.checker.inputs.len() > input_count);
    cut_power(&mut world);
    isolate_machines(&mut world, &[]);
    world.start_process(COORDINATOR);
    assert_running(&mut world);
}

#[test]
fn quorum_of_copies_that_lack_an_unrecorded_flush_cannot_restart_beside_a_store_with_the_record() {
    for mut world in start_runs_on_both_clocks() {
        pause_slots(&mut world);
        let copies = world.copy_disks();
        run_slot(&mut world);
        cut_power(&mut world);
        restart_from_copies(&mut world, [0, 1, 2, COORDINATOR], &copies);
        let Cause::TooManyLosses { losses, .. } = assert_refused(&mut world) else { panic!() };
        assert_eq!(losses[&1], list_losses(&[1, 5, 9], LossCause::Lagging));
    }
}

#[test]
fn empty_directories_of_most_voters_are_refused_however_few_their_validators() {
    let mut world = start_weighted_run();
    restart_from_copies(&mut world, [0, 1, 3], &vec![Disk::default(); 4]);
    assert_eq!(assert_refused(&mut world), Cause::NoMajority([0, 1, 3].into()));
}

#[test]
fn majority_of_the_previous_generation_cannot_bypass_one_that_may_have_started() {
    let mut world = start_weighted_run();
    pause_slots(&mut world);
    isolate_machines(&mut world, &[0, 1]);
    run_until(&mut world, |world| {
        world
            .checker
            .attempts
            .keys()
            .nth(1)
            .is_some_and(|&id| world.machines[2].disk.read_state().log.has_generation(id))
    });
    // Hosts 4 to 6 are a majority of the new generation, and hosts 0 to 3 of the old one.
    isolate_machines(&mut world, &[4, 5, 6, 7]);
    world.start_process(8);
    run_ticks(&mut world, 3 * FAILOVER_TICKS);
    world.machines[7].process = None;
    run_until(&mut world, |world| world.machines[8].process.is_none());
    assert_eq!(world.cause, Some(Cause::NoMajority([4, 5, 6].into())));
}

#[test]
fn committed_bound_survives_a_power_cut_although_a_former_leader_has_a_longer_log() {
    let mut world = start_run(Mode::Restart);
    pause_slots(&mut world);
    world.machines[COORDINATOR].process = None;
    isolate_machines(&mut world, &[0]);
    (0..20).for_each(|_| submit_input(&mut world, 0));
    world.machines[2].process.as_mut().unwrap().inputs.push_back(Input::RequestBound(ProtocolTime::from_nanos(100)));
    run_until(&mut world, |world| world.checker.bound == Some(ProtocolTime::from_nanos(100)));
    cut_power(&mut world);
    isolate_machines(&mut world, &[]);
    world.start_process(COORDINATOR);
    assert_running(&mut world);
}

#[test]
fn coordinator_continues_if_its_successor_is_lost_before_its_generation() {
    let mut world = start_run(Mode::Replay);
    world.start_process(COORDINATOR + 1);
    run_until(&mut world, |world| world.checker.attempts.len() == 2);
    world.machines[COORDINATOR + 1].process = None;
    assert_eq!(assert_running(&mut world).restarted_hosts, BTreeSet::new());
}

#[test]
fn hosts_that_are_declared_lost_count_while_the_wall_clock_runs() {
    let mut world = start_run(Mode::WallClock);
    (1..4).for_each(|host| world.machines[host].process = None);
    world.start_process_with_lost_hosts(COORDINATOR, (1..4).collect());
    run_until(&mut world, |world| world.machines[COORDINATOR].process.is_none());
    assert!(matches!(world.cause, Some(Cause::TooManyLosses { count: 9, .. })));
}

/// The hosts fail before they report the flush.
#[test]
fn quorum_of_copies_that_lack_an_unrecorded_flush_changes_no_record() {
    let mut world = start_run(Mode::Replay);
    pause_slots(&mut world);
    let copies = world.copy_disks();
    run_slot(&mut world);
    restart_from_copies(&mut world, 0..3, &copies);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    assert_running(&mut world);
}

#[test]
fn one_host_without_a_vote_shows_that_all_other_machines_are_old_copies() {
    for mode in [Mode::Restart, Mode::WallClock] {
        let mut world = World::new(1, 6, 12, mode);
        assert_running(&mut world);
        let copies = world.copy_disks();
        run_ticks(&mut world, 20);
        cut_power(&mut world);
        restart_from_copies(&mut world, [0, 1, 2, 3, 4, 6], &copies);
        assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { count: 10, .. }));
    }
}

#[test]
fn foreign_run_directory_cannot_replace_an_input_that_was_committed_just_before_a_power_cut() {
    let mut world = start_run(Mode::Restart);
    pause_slots(&mut world);
    let backup = world.copy_disks();
    let foreign_disks = create_foreign_disks(&mut world, &backup);
    submit_input(&mut world, 2);
    run_ticks(&mut world, 3);
    cut_power(&mut world);
    restart_from_copies(&mut world, [COORDINATOR], &foreign_disks);
    assert_eq!(assert_refused(&mut world), Cause::OtherTimeline((0..4).collect()));
}

#[test]
fn recording_alone_shows_that_every_log_and_store_is_an_old_copy() {
    for mut world in start_runs_on_both_clocks() {
        let mut copies = world.copy_disks();
        assert_running(&mut world);
        let Disk { recording_time, saved_slot, .. } = world.machines[COORDINATOR].disk;
        // Each clock has one witness. A replay writes lost flushes again, and the wall clock does not wait for its bound.
        match world.mode {
            Mode::WallClock => copies[COORDINATOR].saved_slot = saved_slot,
            _ => copies[COORDINATOR].recording_time = recording_time,
        }
        restart_from_copies(&mut world, 0..=COORDINATOR, &copies);
        assert_eq!(assert_refused(&mut world), Cause::OutdatedLog(BTreeSet::new()));
    }
}

#[test]
fn unrepaired_validators_of_a_silent_host_count_while_the_wall_clock_runs() {
    let mut world = start_run(Mode::WallClock);
    pause_slots(&mut world);
    for host in [0, 1] {
        world.machines[host].disk.stores.clear();
        world.start_process(host);
        run_ticks(&mut world, 2 * FAILOVER_TICKS);
        world.machines[0].stalled_until = u64::MAX;
    }
    assert!(matches!(world.cause, Some(Cause::TooManyLosses { count: 6, .. })));
}

#[test]
fn generation_number_follows_a_log_that_appears_after_the_first_status() {
    let mut world = World::new(1, 1, 4, Mode::Replay);
    assert_running(&mut world);
    let disk = world.machines[0].disk.clone();
    cut_power(&mut world);
    run_ticks(&mut world, 1);
    restart_from_copies(&mut world, 0..2, &vec![Disk::default(); 2]);
    run_until(&mut world, |world| world.machines[1].process.as_ref().unwrap().sender.is_some());
    world.get_process(0).inputs.push_front(Input::DirectoryChanged(disk.read_state()));
    world.machines[0].disk = disk;
    assert_running(&mut world);
}

/// Host 2 has only accepted the input, and nobody else that remains has it.
#[test]
fn committed_input_survives_a_restore_of_most_voters_if_one_has_it_on_disk() {
    let mut world = World::new(1, 3, 12, Mode::Replay);
    assert_running(&mut world);
    pause_slots(&mut world);
    run_ticks(&mut world, 20);
    let (copies, input_count) = (world.copy_disks(), world.checker.inputs.len());
    submit_input(&mut world, 0);
    run_until(&mut world, |world| world.checker.inputs.len() > input_count);
    assert_eq!(world.get_process(2).applied_inputs.len(), input_count);
    cut_power(&mut world);
    restart_from_copies(&mut world, [0, 1, 3], &copies);
    assert_running(&mut world);
}

#[test]
fn only_a_generation_of_new_hosts_can_begin_another_history_on_the_wall_clock() {
    let mut world = start_run(Mode::WallClock);
    world.start_process(1);
    assert_running(&mut world);
    let first_slot = Slot(world.checker.published_count as u64);
    restart_machines(&mut world, 0..COORDINATOR);
    assert_running(&mut world);
    let points = Vec::from_iter(world.checker.lineage.list_branch_points(true).into_iter().map(|(_, point)| point));
    assert_eq!(points, [Some(BranchPoint::Slot(Slot::GENESIS)), None, Some(BranchPoint::Slot(first_slot))]);
}

/// The time passes without a saved slot in a stall, and the slots pass the time if the nodes' clocks are ahead.
#[test]
fn resume_continues_after_the_last_saved_slot_whatever_the_time() {
    for mode in [Mode::Replay, Mode::Restart, Mode::WallClock] {
        for (stall_duration, lead_slot_count) in [(50, 0), (0, 50)] {
            let mut world = start_run(mode);
            pause_slots(&mut world);
            for host in 0..COORDINATOR {
                world.update_stores(host, |_, store| store.height += lead_slot_count);
            }
            world.slot_probability = 1.0;
            run_ticks(&mut world, 5);
            pause_slots(&mut world);
            let bound = world.checker.bound.unwrap() + stall_duration;
            world.get_process(0).inputs.push_back(Input::RequestBound(bound));
            run_ticks(&mut world, 5);
            let saved_slot = world.checker.published_slot;
            assert_eq!(world.machines[COORDINATOR].disk.saved_slot, saved_slot);
            restart_machines(&mut world, 0..=COORDINATOR);
            run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
            let (_, point) = world.checker.lineage.list_branch_points(mode == Mode::WallClock)[1];
            assert_eq!(point, Some(BranchPoint::Slot(saved_slot + 1)), "{mode:?}");
        }
    }
}

/// Its acknowledgement could still arrive, and commit it.
#[test]
fn voter_keeps_an_accepted_input_when_it_adopts_a_snapshot() {
    let mut world = World::new(1, 3, 12, Mode::WallClock);
    assert_running(&mut world);
    pause_slots(&mut world);
    let input_count = world.checker.inputs.len();
    for _ in 0..2 {
        submit_input(&mut world, 0);
        run_step(&mut world);
    }
    world.lost_message_patterns = &["Paxos", "Committed(Entries"];
    world.get_process(0).supervisor.set_compaction_threshold(0);
    run_until(&mut world, |world| world.machines[2].disk.archive.len() == input_count + 1);
    let (_, inputs, _) = world.machines[2].disk.read_state().log.read_contents(&world.settings);
    assert_eq!(inputs.len(), input_count + 2);
}

/// No replay is possible, and nothing that remains shows the record, so no client must have read it.
#[test]
fn quorum_of_copies_that_lack_an_unrecorded_flush_changes_no_record_that_only_they_had() {
    let mut world = World::with_node_hosts(1, [vec![0; 12], vec![1]].concat(), Mode::Restart);
    assert_running(&mut world);
    pause_slots(&mut world);
    let copies = world.copy_disks();
    run_slot(&mut world);
    restart_from_copies(&mut world, [0], &copies);
    run_until(&mut world, |world| world.checker.lineage.generations.len() == 2);
    assert_running(&mut world);
}

/// Runs one slot, of which no process records the flushes, and returns the disks from before it.
fn run_unrecorded_slot(world: &mut World) -> Vec<Disk> {
    assert_running(world);
    pause_slots(world);
    run_ticks(world, 10);
    let copies = world.copy_disks();
    world.lost_message_patterns = &["Record("];
    run_slot(world);
    copies
}

#[test]
fn any_one_machine_shows_that_a_quorum_of_copies_lacks_a_published_record() {
    for (intact_machine, mode) in (1..=6).flat_map(|index| [(index, Mode::Restart), (index, Mode::WallClock)]) {
        let mut world = World::with_node_hosts(1, [vec![0; 18], (1..6).collect()].concat(), mode);
        let copies = run_unrecorded_slot(&mut world);
        let slot = world.checker.published_slot;
        run_until(&mut world, |world| world.checker.published_slot > slot);
        cut_power(&mut world);
        let restored_machines = (0..=6).filter(|&index| index != intact_machine);
        // Only the log of the intact machine shows the record.
        world.machines[intact_machine].disk.stores.clone_from(&copies[intact_machine].stores);
        world.machines[intact_machine].disk.versions.clone_from(&copies[intact_machine].versions);
        restart_from_copies(&mut world, restored_machines, &copies);
        world.start_process(intact_machine);
        assert!(matches!(assert_refused(&mut world), Cause::TooManyLosses { .. }), "machine {intact_machine}");
    }
}

#[test]
fn slot_is_published_only_once_every_machine_has_it_in_its_log() {
    for (stalled_machine, mode) in (0..=6).flat_map(|index| [(index, Mode::Restart), (index, Mode::WallClock)]) {
        let mut world = World::new(1, 6, 12, mode);
        run_unrecorded_slot(&mut world);
        let slot = world.checker.published_slot;
        world.machines[stalled_machine].stalled_until = u64::MAX;
        run_ticks(&mut world, FAILOVER_TICKS / 2);
        assert_eq!(world.checker.published_slot, slot, "machine {stalled_machine}");
        world.machines[stalled_machine].stalled_until = 0;
        run_until(&mut world, |world| world.checker.published_slot > slot);
    }
}

#[test]
fn input_is_acknowledged_only_once_every_machine_has_it_in_its_log() {
    for (stalled_machine, mode) in (1..=6).flat_map(|index| [(index, Mode::Replay), (index, Mode::WallClock)]) {
        let mut world = World::new(1, 6, 12, mode);
        assert_running(&mut world);
        pause_slots(&mut world);
        let count = world.checker.inputs.len();
        world.machines[stalled_machine].stalled_until = u64::MAX;
        submit_input(&mut world, 0);
        run_ticks(&mut world, FAILOVER_TICKS / 2);
        let counts = (world.checker.inputs.len(), world.checker.acknowledged_count);
        assert_eq!(counts, (count + 1, count), "machine {stalled_machine}");
        world.machines[stalled_machine].stalled_until = 0;
        run_ticks(&mut world, 2);
        assert_eq!(world.get_process(0).acknowledged_count, count + 1);
    }
}

/// Host 0 has every validator. Without the other two machines the log has no majority.
#[test]
fn wall_clock_waits_once_for_silent_machines_and_again_after_their_return() {
    for silent_machines in [&[1][..], &[2], &[1, 2]] {
        let mut world = World::with_node_hosts(1, [vec![0; 12], vec![1]].concat(), Mode::WallClock);
        assert_running(&mut world);
        pause_slots(&mut world);
        let measure_publication_ticks = |world: &mut World| {
            let (slot, first_step) = (world.get_process(0).published_slot + 1, world.step);
            world.get_process(0).inputs.push_back(Input::ReportSavedSlot(slot));
            run_until(world, |world| world.checker.published_slot == slot);
            (world.step - first_step) / STEPS_PER_TICK
        };
        for _ in 0..2 {
            silent_machines.iter().for_each(|&index| world.machines[index].stalled_until = u64::MAX);
            let tick_counts = [(); 2].map(|()| measure_publication_ticks(&mut world));
            assert!(matches!(tick_counts, [9..=10, 0..=1]), "{tick_counts:?} without {silent_machines:?}");
            silent_machines.iter().for_each(|&index| world.machines[index].stalled_until = 0);
            run_ticks(&mut world, 2 * FAILOVER_TICKS);
        }
    }
}

/// A bound needs a proposal, an accept, its answer and the decision. Round trips here take about one election timeout.
#[test]
fn bound_takes_a_few_latencies_on_a_slow_network() {
    const MAX_LATENCY_TICKS: u64 = 8;
    let mut world = start_run(Mode::Replay);
    world.slot_probability = 1.0;
    for tick_count in 1..=MAX_LATENCY_TICKS {
        world.max_latency_steps = tick_count * STEPS_PER_TICK;
        run_ticks(&mut world, 5);
    }
    for _ in 0..20 {
        let bound = world.get_process(1).knowledge.bound;
        run_ticks(&mut world, 4 * MAX_LATENCY_TICKS);
        assert!(world.get_process(1).knowledge.bound > bound, "a bound has waited for more than four latencies");
    }
}
