//! A model of the validators that is as weak as quorum intersection allows. The Q validators that know least sign each
//! record, and the Byzantine ones claim to know none. A record thus changes as soon as too many have lost data.

use slotsim_supervisor::{Failure, Input};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::machine::{Machine, Process};
use crate::world::{Defect, World};

/// A replay runs this many slots in the time of one.
const REPLAY_SPEED: usize = 8;

pub fn run_slot(world: &mut World) {
    for _ in 0..REPLAY_SPEED {
        let Some((hosts, time)) = begin_slot(world) else { return };
        let is_replayed = hosts.iter().any(|&host| world.get_process(host).replay.is_some());
        if !is_replayed {
            sign_record(world, &hosts, ProtocolTime::from_nanos(time));
        }
        if !world.settings.is_wall_clock {
            hosts.iter().for_each(|&host| advance_state(world, host, ProtocolTime::from_nanos(time)));
        }
        if !is_replayed {
            return;
        }
    }
}

/// Applies the inputs of slot `time`, and encodes the host's part if a checkpoint follows.
fn advance_state(world: &mut World, host: usize, time: ProtocolTime) {
    let process = world.get_process(host);
    let inputs = process.applied_inputs.iter().filter(|input| input.time == time).map(|it| it.process ^ it.request_id);
    let mix = |state: u64, value| fastrand::Rng::with_seed(state ^ value).u64(..);
    let state = inputs.fold(mix(process.state.unwrap(), time.as_nanos() as u64), mix);
    process.state = Some(state);
    if let Some(id) = process.plan.as_ref().map(|plan| plan.id).filter(|id| id.time == time + 1) {
        process.encoded_state = Some(state);
        world.update_stores(host, |_, store| store.newest_checkpoint = id);
    }
    world.checker.check_state(time, state);
}

fn sign_record(world: &mut World, hosts: &[usize], time: ProtocolTime) {
    world.checker.recoveries.left_stores.clear();
    // A pending rebuild does not keep the stamp.
    hosts.iter().for_each(|&host| world.update_stores(host, |_, store| store.has_unrepaired_stamp = false));
    let validator_count = world.settings.validator_count;
    let mut signers = Vec::new();
    for &host in hosts {
        let machine = &world.machines[host];
        for &node in machine.process.as_ref().unwrap().running_nodes.range(..NodeId(validator_count)) {
            let is_honest = !world.checker.recoveries.byzantine_validators.contains(&node);
            let height = if is_honest { machine.disk.stores[&node].height } else { 0 };
            signers.push((height, world.rng.u8(..), node, host));
        }
    }
    signers.sort_unstable();
    let Some(signers) = signers.get(..(2 * validator_count as usize).div_ceil(3)) else { return };
    let height = signers.last().unwrap().0 + 1;
    for &(_, _, node, host) in signers {
        let machine = &mut world.machines[host];
        let store = machine.disk.stores.get_mut(&node).unwrap();
        store.report.version.position.1 += 1;
        (store.height, store.report.is_unrepaired, store.report.reached_time) = (height, false, Some(time));
        machine.process.as_mut().unwrap().unready_nodes.remove(&node);
        world.checker.recoveries.latest_stores.insert(node, *store);
        world.model_stores.insert(node, *store);
        world.checker.recoveries.flushed_heights.insert(node, height);
    }
    world.checker.check_publication(height, time);
    for machine in world.machines.iter_mut().filter(|machine| machine.disk.recording_time == Some(time)) {
        machine.disk.saved_slot = Slot(height as u64) - 1;
    }
    for &host in hosts {
        if world.has_clients {
            // The commit of a block saves its predecessor.
            world.get_process(host).inputs.push_back(Input::ReportSavedSlot(Slot(height as u64) - 1));
        }
        if world.draw_event(1.0 - 2.0 * world.loss_probability) {
            let input = create_version_report(&world.machines[host]);
            world.machines[host].process.as_mut().unwrap().inputs.push_back(input);
        }
    }
}

pub fn create_version_report(machine: &Machine) -> Input {
    let nodes = machine.process.iter().flat_map(|process| &process.running_nodes);
    Input::StoreVersions(nodes.map(|node| (*node, machine.disk.stores[node].report.version)).collect())
}

/// Returns the hosts whose nodes run a slot together with those of a random host, and the time of that slot.
fn begin_slot(world: &mut World) -> Option<(Vec<usize>, i64)> {
    let mut first = world.rng.usize(..world.host_count);
    if world.is_awaiting_outcome && world.machines[first].process.is_none() {
        first = world.checker.lineage.node_hosts[0];
    }
    let get_process = |host: usize| -> Option<&Process> {
        let is_reachable = !world.is_cut(first, host) && !world.is_cut(host, first);
        world.machines[host]
            .process
            .as_ref()
            .filter(|_| is_reachable && world.step >= world.machines[host].stalled_until)
    };
    let generation = get_process(first)?.generation.clone()?;
    let is_member = |process: &Process| process.is_active && process.generation.as_ref() == Some(&generation);
    let can_run = |process: &Process| {
        let must_finish_replay = process.replay.is_some() && Some(process.time) > world.checker.published_time;
        let has_every_node = process.running_nodes.len() == process.node_count;
        world.settings.is_wall_clock || (has_every_node && process.state.is_some() && !must_finish_replay)
    };
    let are_members_active = world
        .checker
        .lineage
        .node_hosts
        .iter()
        .chain(generation.members.keys())
        .all(|&host| get_process(host).is_some_and(|it| is_member(it) && can_run(it)));
    // The wall clock waits only for its start, and its nodes do not know the generation of their peers.
    let is_free_running = world.settings.is_wall_clock && world.checker.published_count > 0;
    let (hosts, time): (Vec<_>, _) = if is_free_running {
        let hosts = (0..world.host_count).filter(|&host| get_process(host).is_some_and(|it| it.generation.is_some()));
        (hosts.collect(), world.checker.published_time? + 1)
    } else {
        are_members_active.then_some((generation.members.keys().copied().collect(), get_process(first)?.time))?
    };
    let mut is_within_bounds = true;
    for &host in &hosts {
        let process = world.machines[host].process.as_mut()?;
        process.inputs.push_back(Input::RequestBound(time + 1));
        is_within_bounds &= process.knowledge.bound >= Some(time);
    }
    if !is_free_running && !is_within_bounds {
        return None;
    }
    if let Some(Defect::NodeCrashes(node, crash_time)) = world.defect
        && crash_time == time
    {
        for host in hosts {
            let process = world.get_process(host);
            if process.running_nodes.remove(&node) {
                process.has_replay_failed = process.crash_time.replace(time) == Some(time);
                process.report_failure(Failure::NodeCrashed(node));
            }
        }
        return None;
    }
    for (index, Machine { disk, process, .. }) in world.machines.iter_mut().enumerate() {
        if let Some(process) = process.as_mut().filter(|process| is_member(process)) {
            (process.time, disk.recording_time) = (time + 1, disk.recording_time.max(Some(time)));
            if index >= world.host_count && process.plan.as_ref().is_some_and(|plan| plan.id.time <= time) {
                process.encoded_state = Some(0);
            }
        }
    }
    Some((hosts, time.as_nanos()))
}
