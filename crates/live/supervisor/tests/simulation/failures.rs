//! The failures that a history draws.

use slotsim_supervisor::Failure::NodeKilled;
use slotsim_supervisor::Input;
use slotsim_types::{NodeId, ProtocolTime};

use crate::checker::Excess;
use crate::driver::run_ticks;
use crate::machine::{Disk, Machine, Store};
use crate::nodes::create_version_report;
use crate::world::{Defect, FAILOVER_TICKS, STEPS_PER_TICK, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    Kill,
    PowerCut,
    Stall,
    FullDisk,
    OneWayCut,
    Partition,
    /// Starts a coordinator, from a copy of the run directory if the other machine has that.
    SecondCoordinator,
    KillNode,
    Standby,
    /// Kills processes, and every later one has another build.
    OtherBuild,
    /// The next replay differs, or a node crashes in each run of one slot.
    Defect,
    /// Deletes or damages the parts of checkpoints.
    LoseParts,
    /// A coordinator starts without its run directory.
    EmptyCoordinator,
    /// Kills hosts, and resumes with `--lost-hosts`.
    LostHosts,
    RestoreDisk,
    /// Replaces the log and leaves the stores.
    RestoreLog,
    /// Replaces or damages single stores, also while their host runs.
    RestoreStore,
    /// A host starts with an empty directory, in which its data then appears.
    LateMount,
}

pub const FAILURES: [Failure; 18] = {
    use Failure::*;
    [
        Kill,
        PowerCut,
        Stall,
        FullDisk,
        OneWayCut,
        Partition,
        SecondCoordinator,
        KillNode,
        Standby,
        OtherBuild,
        Defect,
        LoseParts,
        EmptyCoordinator,
        LostHosts,
        RestoreDisk,
        RestoreLog,
        RestoreStore,
        LateMount,
    ]
};

impl Failure {
    pub fn can_destroy_data(self) -> bool {
        self >= Failure::EmptyCoordinator
    }

    pub fn can_leave_fault_model(self) -> bool {
        self >= Failure::LostHosts
    }

    pub fn can_prevent_replay(self) -> bool {
        self >= Failure::OtherBuild && self != Failure::EmptyCoordinator
    }
}

/// Each of `backups` has a disk for each machine.
pub fn inject_failure(world: &mut World, failure: Failure, backups: &[Vec<Disk>]) {
    world.injected_failures.insert(failure);
    let (machine_count, host_count) = (world.machines.len(), world.host_count);
    let has_standby = world.machines[host_count + 2..].iter().any(|machine| machine.process.is_some());
    let (first, share) = (
        world.rng.usize(..if has_standby { machine_count } else { host_count + 2 }),
        world.rng.choice([0.0, 0.0, 0.3, 0.6, 1.0]).unwrap(),
    );
    let targets = Vec::from_iter((0..machine_count).filter(|&index| index == first || world.draw_event(share)));
    let backup = &backups[world.rng.usize(..backups.len()).max(world.rng.usize(..backups.len()))];
    let coordinator = host_count + world.rng.usize(..2);
    if crate::is_traced() {
        println!("step {}: {failure:?} of {targets:?}, or of coordinator {coordinator}", world.step);
    }
    let common_end = draw_end(world);
    for &index in &targets {
        let end = if world.rng.bool() { common_end } else { draw_end(world) };
        let was_running = world.machines[index].process.is_some();
        match failure {
            Failure::Kill | Failure::OtherBuild => world.machines[index].process = None,
            Failure::PowerCut | Failure::LostHosts => world.machines[index].cut_power(),
            Failure::Stall => world.machines[index].stalled_until = end,
            Failure::FullDisk => world.machines[index].disk_full_until = end,
            Failure::OneWayCut => {
                let peers = (0..machine_count).filter(|&peer| peer != index && (has_standby || peer < host_count + 2));
                world.cut_until[index][world.rng.choice(Vec::from_iter(peers)).unwrap()] = end
            }
            Failure::Partition => {
                for other in (0..machine_count).filter(|other| !targets.contains(other)) {
                    (world.cut_until[index][other], world.cut_until[other][index]) = (end, common_end);
                }
            }
            Failure::RestoreDisk => world.restore_disk(index, &backup[index]),
            Failure::RestoreLog => {
                let Disk { stores, replay_commit, parts, recording_time, saved_slot, .. } =
                    std::mem::take(&mut world.machines[index].disk);
                world.restore_disk(index, &backup[index]);
                let disk = &mut world.machines[index].disk;
                (disk.stores, disk.parts, disk.recording_time, disk.saved_slot) =
                    (stores, parts, recording_time, saved_slot);
                disk.replay_commit = replay_commit;
            }
            Failure::RestoreStore => {
                let Some((&node, &(mut store))) = world.rng.choice(&world.machines[index].disk.stores) else {
                    continue;
                };
                store.report.is_damaged = true;
                let store = if world.draw_event(0.2) { Some(store) } else { backup[index].stores.get(&node).copied() };
                replace_store(world, index, node, store);
            }
            Failure::KillNode => kill_node(world, index),
            Failure::LoseParts => world.machines[index].disk.parts.retain(|_, part| {
                part.is_damaged |= world.rng.bool();
                world.rng.u8(..4) > 0
            }),
            Failure::SecondCoordinator
            | Failure::LateMount
            | Failure::Standby
            | Failure::Defect
            | Failure::EmptyCoordinator => {}
        }
        if was_running && world.machines[index].process.is_none() {
            world.machines[index].restart_at = Some(end);
        }
    }
    match failure {
        Failure::SecondCoordinator => {
            let other_disk = world.machines[2 * host_count + 1 - coordinator].disk.clone();
            world.restore_disk(coordinator, &other_disk);
            world.start_process(coordinator);
        }
        Failure::LostHosts => {
            world.start_process_with_lost_hosts(
                coordinator,
                targets.into_iter().filter(|&it| it < host_count).collect(),
            );
        }
        Failure::Standby => world.start_process(coordinator + 2),
        Failure::OtherBuild => world.build += 1,
        Failure::Defect if world.defect.is_none() && !world.settings.is_wall_clock => {
            let time = world.checker.bound.unwrap_or(ProtocolTime::ZERO) + 1;
            world.defect = world.rng.choice([Defect::ReplayDiffers(first), Defect::NodeCrashes(NodeId(0), time)]);
            kill_node(world, first % host_count);
        }
        Failure::EmptyCoordinator => {
            world.restore_disk(coordinator, &Disk::default());
            world.start_process(coordinator);
        }
        Failure::LateMount => mount_late(world, first % host_count),
        _ => {}
    }
}

/// On the wall clock the agent restarts a node without the supervisor.
pub fn kill_node(world: &mut World, index: usize) {
    if let Some(process) = world.machines[index].process.as_mut().filter(|_| !world.settings.is_wall_clock)
        && let Some(&node) = world.rng.choice(&process.running_nodes)
    {
        process.running_nodes.remove(&node);
        process.report_failure(NodeKilled(node));
    }
}

fn draw_end(world: &mut World) -> u64 {
    let max_ticks = world.rng.choice([1, 5, FAILOVER_TICKS, 3 * FAILOVER_TICKS, 10 * FAILOVER_TICKS]).unwrap();
    world.step + world.rng.u64(..max_ticks * STEPS_PER_TICK)
}

fn mount_late(world: &mut World, host: usize) {
    let disk = world.machines[host].disk.clone();
    world.restore_disk(host, &Disk::default());
    world.start_process(host);
    let tick_count = world.rng.u64(..4);
    run_ticks(world, tick_count);
    let machine = &mut world.machines[host];
    if let Some(process) = machine.process.as_mut().filter(|it| !it.has_written && it.outputs.is_empty()) {
        process.inputs.push_front(Input::DirectoryChanged(disk.read_state()));
        machine.disk = disk;
    }
}

/// Replaces the store of `node`. If the node runs, it exits first, and its agent validates the store before it restarts it.
pub fn replace_store(world: &mut World, host: usize, node: NodeId, store: Option<Store>) {
    let version_report = create_version_report(&world.machines[host]);
    let Machine { disk, process, .. } = &mut world.machines[host];
    if let Some(process) = process {
        // An operator must not change a directory between its validation and the start of its nodes.
        if !process.is_active || !process.outputs.is_empty() || !process.running_nodes.contains(&node) {
            return;
        }
        let mut outputs = Vec::new();
        process.supervisor.handle_input(version_report, &mut outputs);
        if process.supervisor.validate_store(node, store.as_ref().map(|store| &store.report)).is_some() {
            process.running_nodes.remove(&node);
            process.supervisor.handle_input(Input::RequestRecovery, &mut outputs);
        } else if !world.settings.is_wall_clock {
            process.running_nodes.remove(&node);
            process.report_failure(NodeKilled(node));
        } else {
            assert_eq!(
                store.map(|it| it.report),
                Some(disk.stores[&node].report),
                "node {node} starts from other data"
            );
        }
        process.outputs.extend(outputs);
    }
    disk.stores.remove(&node);
    disk.stores.extend(store.map(|store| (node, store)));
}

/// Resumes a copy of `backup` elsewhere, and returns the disks of that timeline.
pub fn create_foreign_disks(world: &mut World, backup: &[Disk]) -> Vec<Disk> {
    let spare_count = world.host_count - world.settings.initial_host_count;
    let mut copy =
        World::with_spare_machines(world.rng.u64(..), world.settings.node_hosts.clone(), world.mode, spare_count);
    (copy.build, copy.has_clients, copy.known_host_count) = (world.build, world.has_clients, world.known_host_count);
    (copy.has_restore_guards, copy.has_peer_sessions) = (world.has_restore_guards, world.has_peer_sessions);
    // The checker of the copy lacks the history before the backup.
    copy.checker.excess = Some(Excess::LogLost);
    for _ in 0..world.rng.usize(1..4) {
        for (index, disk) in backup.iter().enumerate().take(world.host_count + 1) {
            if copy.step == 0 {
                copy.restore_disk(index, disk);
            }
            copy.start_process(index);
        }
        run_ticks(&mut copy, world.rng.u64(5..12));
    }
    let mut disks = copy.copy_disks();
    for (disk, original) in disks.iter_mut().zip(backup) {
        let is_foreign = |store: &Store| copy.checker.attempts.contains_key(&store.report.version.generation);
        disk.stores.values_mut().for_each(|store| store.is_foreign |= is_foreign(store));
        disk.knowledge = if disk.writes == original.writes { original.knowledge } else { Default::default() };
    }
    disks
}
