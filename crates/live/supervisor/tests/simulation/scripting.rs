//! The steps of the histories that have one required outcome.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotsim_supervisor::{Cause, LossCause, Start};
use slotsim_types::NodeId;

use crate::driver::{run_step, run_ticks};
use crate::history::{Outcome, wait_for_outcome};
use crate::machine::{Disk, Machine};
use crate::world::{Defect, Mode, World};

/// Each of the four hosts has three of the twelve validators, and W is 4.
pub const COORDINATOR: usize = 4;

pub fn start_run(mode: Mode) -> World {
    let mut world = World::new(1, 4, 12, mode);
    assert_running(&mut world);
    world
}

pub fn start_runs_on_both_clocks() -> [World; 2] {
    [Mode::Restart, Mode::WallClock].map(start_run)
}

/// Starts seven hosts. Host 2 has nine of the fifteen validators, and each other host has one.
pub fn start_weighted_run() -> World {
    let node_hosts = (0..7).chain([2; 9]).collect();
    let mut world = World::with_node_hosts(1, node_hosts, Mode::Replay);
    assert_running(&mut world);
    world
}

#[track_caller]
pub fn run_until(world: &mut World, is_done: impl Fn(&World) -> bool) {
    let last_step = world.step + 1000;
    while !is_done(world) {
        assert!(world.step < last_step, "the condition was never met");
        run_step(world);
    }
}

/// Also lets the pending bounds commit.
pub fn pause_slots(world: &mut World) {
    world.slot_probability = 0.0;
    run_ticks(world, 3);
}

pub fn cut_power(world: &mut World) {
    world.machines.iter_mut().for_each(Machine::cut_power);
}

/// Replaces all cuts by a partition between `indices` and the other machines.
pub fn isolate_machines(world: &mut World, indices: &[usize]) {
    for (sender, ends) in world.cut_until.iter_mut().enumerate() {
        for (recipient, end) in ends.iter_mut().enumerate() {
            *end = if indices.contains(&sender) == indices.contains(&recipient) { 0 } else { u64::MAX };
        }
    }
}

/// Returns the last restart.
#[track_caller]
pub fn assert_running(world: &mut World) -> Arc<Start> {
    assert_eq!(wait_for_outcome(world), Outcome::Running, "{:?}", world.cause);
    world.checker.lineage.generations.last().unwrap().1.clone()
}

/// Returns the cause with which the coordinator stops.
#[track_caller]
pub fn assert_refused(world: &mut World) -> Cause {
    let generation_count = world.checker.lineage.generations.len();
    assert_eq!(wait_for_outcome(world), Outcome::Refused);
    assert_eq!(world.checker.lineage.generations.len(), generation_count);
    world.cause.clone().unwrap()
}

pub fn restart_machines(world: &mut World, indices: impl IntoIterator<Item = usize>) {
    indices.into_iter().for_each(|index| world.start_process(index));
}

/// Restarts `host` once the others have written the replay of the lineage's last of `generation_count` generations, and it has not. Every later
/// replay differs.
pub fn interrupt_replay_commit(world: &mut World, generation_count: usize, host: usize) {
    run_until(world, |world| world.checker.lineage.generations.len() == generation_count);
    let generation = world.checker.lineage.generations.last().unwrap().0.id;
    run_until(world, |world| {
        let process = world.machines[host].process.as_ref().unwrap();
        process.generation.as_ref().is_some_and(|it| it.id == generation) && process.state.is_some()
    });
    world.checker.recoveries.verified_replays.insert((generation, host));
    world.get_process(host).is_replay_finished = true;
    run_until(world, |world| {
        let mut other_hosts = world.checker.lineage.node_hosts.iter().filter(|&&it| it != host);
        other_hosts.all(|&it| world.machines[it].disk.replay_commit.generation == generation)
    });
    world.defect = Some(Defect::ReplayDiffers(0));
    world.start_process(host);
}

pub fn restart_from_copies(world: &mut World, indices: impl IntoIterator<Item = usize>, disks: &[Disk]) {
    for index in indices {
        world.restore_disk(index, &disks[index]);
        world.start_process(index);
    }
}

pub fn list_losses(nodes: &[u32], cause: LossCause) -> BTreeMap<NodeId, LossCause> {
    nodes.iter().map(|&node| (NodeId(node), cause)).collect()
}
