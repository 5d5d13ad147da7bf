//! Hosts that join, leave or are slow.

use std::collections::BTreeSet;
use std::net::Ipv6Addr;

use slotsim_supervisor::{HostLoad, Input, JoinedHost};

use crate::machine::Machine;
use crate::world::{Mode, World};

/// Makes a random host leave, or asks it to add another.
pub fn change_hosts(world: &mut World) {
    let host = world.rng.usize(..world.known_host_count);
    match world.rng.u8(..3) {
        0 => request_leave(world, host),
        _ => request_join(world, host),
    }
}

pub fn request_leave(world: &mut World, host: usize) {
    if let Some(process) = &mut world.machines[host].process {
        process.is_leaving = true;
        process.inputs.push_back(Input::Leave);
    }
}

/// Sends `host` the request of an unused machine, or else repeats an earlier one.
pub fn request_join(world: &mut World, host: usize) {
    let is_new = world.settings.initial_host_count + world.join_ids.len() < world.host_count;
    world.join_ids.extend(is_new.then(|| world.rng.u64(..)));
    let id = if is_new { world.join_ids.last() } else { world.rng.choice(&world.join_ids) };
    if let Some((process, &id)) = world.machines[host].process.as_mut().zip(id) {
        let address = (Ipv6Addr::from(u128::from(id)), 0).into();
        process.inputs.push_back(Input::Join(JoinedHost { id, name: String::new(), address }));
    }
}

pub fn report_load(Machine { disk, process, is_slow, .. }: &mut Machine) {
    let Some(process) = process.as_mut().filter(|process| process.is_active) else { return };
    let has_rebuild =
        process.running_nodes.iter().any(|node| disk.stores.get(node).is_some_and(|it| it.report.is_rebuilding));
    let load = process.generation.as_ref().map(|generation| HostLoad {
        generation: generation.id,
        is_rebuilding: has_rebuild || process.replay.is_some(),
        is_stopped: false,
        busy_share: process.replay.is_none().then_some(if *is_slow { 1.0 } else { 0.1 }),
    });
    process.inputs.extend(load.map(Input::Load));
}

pub fn can_change_hosts(world: &World) -> bool {
    let mut processes = world.machines.iter().flat_map(|machine| &machine.process);
    world.mode == Mode::Replay && world.defect.is_none() && processes.all(|process| process.build == world.build)
}

/// Returns whether a spare waits, a member has not left, or a slow host has most nodes.
pub fn has_pending_change(world: &World) -> bool {
    let Some((generation, _)) = world.checker.lineage.generations.last() else { return false };
    let (node_hosts, members) = (&world.checker.lineage.node_hosts, BTreeSet::from_iter(generation.members.keys()));
    let coordinator = world.machines.iter().flat_map(|it| &it.process).find(|it| it.id == generation.coordinator);
    let joined_count = world.settings.initial_host_count + coordinator.map_or(0, |it| it.joined_count);
    world.machines[..world.host_count].iter().enumerate().any(|(host, machine)| {
        let Some(process) = &machine.process else { return false };
        let node_count = node_hosts.iter().filter(|&&it| it == host).count();
        let has_other_host = node_hosts.iter().any(|&it| it != host);
        match members.contains(&host) {
            true => process.is_leaving || (machine.is_slow && has_other_host && 2 * node_count > node_hosts.len() + 1),
            false => host < joined_count && !generation.excluded_hosts.contains(&host) && !process.is_leaving,
        }
    })
}
