//! Histories in which a host answers, and receives no large packets from the coordinator.

use slotsim_supervisor::{Input, LossCause};

use crate::driver::run_ticks;
use crate::scripting::*;
use crate::world::{Mode, World};

fn start_run_with_checkpoint() -> World {
    let mut world = start_run(Mode::Replay);
    run_until(&mut world, |world| !world.checker.recoveries.complete_checkpoints.is_empty());
    world
}

/// Returns the members of the generation that runs afterwards.
fn report_losses(world: &mut World, reports: &[(usize, bool)]) -> Vec<usize> {
    let inputs = reports.iter().map(|&(host, is_present)| Input::LargePacketLoss { host, is_present });
    world.get_process(COORDINATOR).inputs.extend(inputs);
    run_ticks(world, 200);
    assert_running(world);
    world.checker.lineage.generations.last().unwrap().0.members.keys().copied().collect()
}

#[test]
fn nodes_leave_a_host_that_receives_no_large_packets() {
    let mut world = start_run_with_checkpoint();
    assert_eq!(report_losses(&mut world, &[(2, true)]), [0, 1, 3]);
    assert_eq!(assert_running(&mut world).losses, list_losses(&[2, 6, 10], LossCause::HostSilent));
    assert!(world.checker.recoveries.last_restart.is_none() && world.machines[2].process.is_none());
}

#[test]
fn no_host_leaves_if_the_loss_has_ended_or_affects_every_host_or_most_voters() {
    let every_host = [0, 1, 2, 3].map(|host| (host, true));
    for (reports, attempt_count) in [(&[(2, true), (2, false)][..], 1), (&every_host, 1), (&every_host[1..], 2)] {
        let mut world = start_run_with_checkpoint();
        assert_eq!(report_losses(&mut world, reports), [0, 1, 2, 3], "{reports:?}");
        assert_eq!(world.checker.attempts.len(), attempt_count, "{reports:?}");
    }
}

#[test]
fn host_stays_with_mixed_builds_and_on_the_wall_clock() {
    for mut world in start_runs_on_both_clocks() {
        assert_eq!(report_losses(&mut world, &[(2, true)]), [0, 1, 2, 3]);
        assert_eq!(world.checker.attempts.len(), 1);
    }
}

#[test]
fn host_stays_if_the_others_lack_its_part_of_the_checkpoint() {
    let mut world = start_run_with_checkpoint();
    pause_slots(&mut world);
    for host in [0, 1, 3] {
        world.machines[host].disk.parts.retain(|(_, owner), _| owner.get_host() != Some(2));
    }
    world.get_process(COORDINATOR).inputs.push_back(Input::LargePacketLoss { host: 2, is_present: true });
    run_ticks(&mut world, 100);
    world.slot_probability = 1.0;
    let start = assert_running(&mut world);
    assert!(start.losses.is_empty() && start.get_replay().is_some(), "{start:?}");
    assert_eq!(world.checker.attempts.len(), 3, "one attempt fails, and the next has every host");
}
