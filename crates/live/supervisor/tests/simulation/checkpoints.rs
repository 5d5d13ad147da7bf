//! Saves, copies, verifies and loads the parts of checkpoints, as an agent and a coordinator must.

use std::collections::BTreeSet;

use slotsim_supervisor::{Checkpoint, CheckpointId, Failure, GenerationId, Input, Party, Replay, ReplayCommit};
use slotsim_types::NodeId;

use crate::machine::{Machine, Part};
use crate::world::{Defect, World};

/// Does one tick of the background work of the machine's process.
pub fn run_background_work(world: &mut World, index: usize) {
    let machine = &world.machines[index];
    let Some(process) = machine.process.as_ref().filter(|it| it.is_active && world.step >= machine.disk_full_until)
    else {
        return;
    };
    match process.replay.clone() {
        Some(_) if process.is_admission_only => {
            let process = world.get_process(index);
            if !std::mem::replace(&mut process.is_replay_finished, true) {
                process.inputs.extend(process.generation.as_ref().map(|it| Input::ReplayFinished(it.id)));
            }
        }
        Some(replay) if process.state.is_none() => load_checkpoint(world, index, &replay),
        Some(_) if process.is_replay_finished => {}
        Some(_) if Some(process.time) > world.checker.published_time => finish_replay(world, index),
        Some(_) => {}
        None => {
            copy_part(world, index);
            if world.draw_event(world.rebuild_probability) {
                world.update_stores(index, |_, store| store.report.is_rebuilding = false);
            }
        }
    }
}

/// Returns the machine of `party`, if it answers the requests of machine `index`.
fn find_peer(world: &World, index: usize, party: Party) -> Option<usize> {
    let peer = party.get_host().or((index >= world.host_count).then_some(index))?;
    let is_reachable = !world.is_cut(index, peer) && !world.is_cut(peer, index);
    let machine = &world.machines[peer];
    (is_reachable && machine.process.is_some() && world.step >= machine.stalled_until).then_some(peer)
}

/// Writes the process's encoded part to one holder that lacks it. A copy may be corrupted on its way.
fn copy_part(world: &mut World, index: usize) {
    let (process, owner) = (world.machines[index].process.as_ref().unwrap(), world.get_party(index));
    let (Some(plan), Some(state)) = (&process.plan, process.encoded_state) else { return };
    let (checkpoint, mut part) = (plan.id, Part { state, is_damaged: false });
    let holders = plan.holders[&owner].iter().filter_map(|&party| find_peer(world, index, party));
    let can_store = |machine: &Machine| {
        world.step >= machine.disk_full_until && machine.disk.parts.get(&(checkpoint, owner)) != Some(&part)
    };
    let holders = Vec::from_iter(holders.filter(|&holder| can_store(&world.machines[holder])));
    let Some(holder) = world.rng.choice(holders) else { return };
    if world.draw_event(world.loss_probability / 20.0) {
        world.get_process(index).plan = None;
        return world.get_process(index).inputs.push_back(Input::AbandonCheckpoint(checkpoint));
    }
    part.is_damaged = holder != index && world.draw_event(world.loss_probability);
    world.machines[holder].disk.parts.insert((checkpoint, owner), part);
    if !part.is_damaged && holder < world.host_count {
        world.checker.recoveries.stored_copies.insert((checkpoint, owner, holder));
    }
    world.get_process(holder).inputs.push_back(Input::PartStored { checkpoint, owner, digest: part.compute_digest() });
}

fn load_checkpoint(world: &mut World, index: usize, Replay { checkpoint, sources, holders, .. }: &Replay) {
    let party = world.get_party(index);
    for (&owner, _) in holders.iter().filter(|(_, parties)| parties.contains(&party)) {
        let peers = Vec::from_iter(sources[&owner].iter().filter_map(|&source| find_peer(world, index, source)));
        let find_part = |&peer: &usize| world.machines[peer].disk.find_part(checkpoint, owner);
        let Some(part) = peers.iter().chain([&index]).find_map(find_part) else {
            // A source that answers has lost its copy.
            return world.get_process(index).inputs.extend((!peers.is_empty()).then_some(Input::RequestRecovery));
        };
        world.machines[index].disk.parts.insert((checkpoint.id, owner), part);
    }
    let find_state = |&owner: &Party| Some(world.machines[index].disk.find_part(checkpoint, owner)?.state);
    let state = match checkpoint.digests.get_key_value(&party) {
        Some((owner, _)) => find_state(owner),
        // A host that has joined since loads the part of another. One without nodes needs none.
        None => (checkpoint.digests.keys().filter(|owner| **owner != Party::Coordinator).find_map(find_state))
            .or(world.checker.states.get(&(checkpoint.id.time - 1)).copied()),
    };
    let state = state.unwrap_or(0);
    world.get_process(index).state = Some(state);
}

/// Writes what the stores lack, once every host with nodes has verified the replay.
fn finish_replay(world: &mut World, index: usize) {
    if world.defect == Some(Defect::ReplayDiffers(index)) {
        world.get_process(index).has_replay_failed = true;
        return world.get_process(index).report_failure(Failure::ReplayDiffers(String::new()));
    }
    let is_coordinator = index >= world.host_count;
    let generation = world.get_process(index).generation.as_ref().unwrap().id;
    let (verified_replays, node_hosts) =
        (&mut world.checker.recoveries.verified_replays, &world.checker.lineage.node_hosts);
    verified_replays.insert((generation, index));
    if !is_coordinator && !node_hosts.iter().all(|&host| verified_replays.contains(&(generation, host))) {
        return;
    }
    let nodes = world.get_process(index).running_nodes.clone();
    if !nodes.is_empty() {
        world.machines[index].disk.replay_commit = ReplayCommit { generation, nodes };
    }
    let process = world.get_process(index);
    process.replay.take_if(|_| is_coordinator);
    process.is_replay_finished = true;
    process.inputs.extend(process.generation.as_ref().map(|it| Input::ReplayFinished(it.id)));
    let model_stores = world.model_stores.clone();
    world.update_stores(index, |node, store| {
        let model = model_stores.get(&node).unwrap_or(store);
        (store.height, store.report.is_unrepaired, store.is_incomplete) =
            (model.height, model.report.is_unrepaired, false);
        (store.report.is_damaged, store.finished_replay) = (false, generation);
        store.report.version.position.1 += 1;
    });
}

/// Rebuilds the archives of `nodes` at once, unless that fails. A store that has finished no replay stays as it is.
pub fn finish_rebuild(world: &mut World, index: usize, generation: GenerationId, mut nodes: BTreeSet<NodeId>) -> Input {
    let has_failed = world.has_unknown_recipe || world.draw_event(world.loss_probability);
    let (Machine { disk, process, .. }, checker) = (&mut world.machines[index], &mut world.checker);
    assert!(process.as_ref().unwrap().running_nodes.is_empty(), "a running node has its store rebuilt for a restart");
    let snapshot = checker.attempts.get_mut(&generation).unwrap().hosts.get_mut(&index).unwrap();
    nodes.retain(|node| !has_failed && disk.stores.get(node).is_some_and(|store| !store.is_incomplete));
    for node in &nodes {
        let latest = checker.recoveries.latest_stores.get_mut(node).filter(|it| **it == disk.stores[node]);
        let stores = [latest, disk.stores.get_mut(node), snapshot.disk.stores.get_mut(node)];
        stores.into_iter().flatten().for_each(|store| store.report.is_rebuilding = false);
    }
    Input::RebuildFinished { generation, nodes }
}

pub fn verify_checkpoint(
    world: &mut World,
    index: usize,
    generation: GenerationId,
    checkpoint: &Checkpoint,
    mut nodes: BTreeSet<NodeId>,
) -> Input {
    let disk = &world.machines[index].disk;
    let owners = checkpoint.digests.keys().copied();
    let intact_parts = BTreeSet::from_iter(owners.filter(|&owner| disk.find_part(checkpoint, owner).is_some()));
    nodes.retain(|node| !disk.stores.get(node).copied().unwrap_or_default().can_rewind(checkpoint.id));
    let attempt = world.checker.attempts.entry(generation).or_default();
    attempt.intact_parts.extend(intact_parts.iter().filter(|_| index < world.host_count));
    attempt.checkpoint = Some(checkpoint.clone());
    Input::CheckpointVerified { generation, intact_parts, mismatched_nodes: nodes }
}

/// Deletes the parts and the undo data that precede `checkpoint`.
pub fn prune_checkpoints(world: &mut World, index: usize, checkpoint: CheckpointId) {
    world.machines[index].disk.parts.retain(|&(id, _), _| id >= checkpoint);
    world.update_stores(index, |_, store| store.oldest_checkpoint = checkpoint);
}
