//! Executes the supervisors' outputs as an agent and a coordinator must.

use std::collections::BTreeSet;
use std::rc::Rc;

use slotsim_supervisor::{
    Address, Cause, CheckpointId, GenerationId, Input, Inventory, Lineage, Message, Output, Party,
};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::checkpoints::{finish_rebuild, prune_checkpoints, run_background_work, verify_checkpoint};
use crate::elasticity::report_load;
use crate::machine::{Machine, Store};
use crate::nodes::{create_version_report, run_slot};
use crate::recovery_checker::{AttemptRecord, Snapshot};
use crate::world::{STEPS_PER_TICK, World};

const VERSION_REPORT_TICKS: u64 = 8;
const ARCHIVE_BATCH_LENGTH: usize = 5;

pub fn run_ticks(world: &mut World, tick_count: u64) {
    (0..tick_count * STEPS_PER_TICK).for_each(|_| run_step(world));
}

pub fn run_step(world: &mut World) {
    world.deliver_inputs();
    for index in 0..world.machines.len() {
        if world.machines[index].restart_at.is_some_and(|step| step <= world.step) {
            world.start_process(index);
        }
        if world.step >= world.machines[index].stalled_until {
            run_process(world, index);
        }
    }
    if world.step.is_multiple_of(STEPS_PER_TICK) && world.draw_event(world.slot_probability) {
        run_slot(world);
    }
}

/// Two processes have a session only if the latest fence of each has the other as a member.
fn is_peer_silent(world: &World, index: usize, peer: usize) -> bool {
    let processes = world.machines[index].process.as_ref().zip(world.machines[peer].process.as_ref());
    let has_session =
        processes.is_some_and(|(own, other)| own.peers[&peer] == other.id && other.peers.get(&index) == Some(&own.id));
    world.step < world.cut_until[peer][index] || (world.has_peer_sessions && !has_session)
}

fn run_process(world: &mut World, index: usize) {
    let Some(process) = &world.machines[index].process else { return };
    if (world.step + index as u64).is_multiple_of(STEPS_PER_TICK) && process.outputs.is_empty() {
        let peers = process.peers.keys().copied().filter(|&peer| is_peer_silent(world, index, peer)).collect();
        let process = world.machines[index].process.as_mut().unwrap();
        process.inputs.extend([Input::SilentPeers(peers), Input::Tick]);
        if (world.step / STEPS_PER_TICK).is_multiple_of(VERSION_REPORT_TICKS) && process.node_count > 0 {
            let report = create_version_report(&world.machines[index]);
            world.get_process(index).inputs.push_back(report);
        }
        report_load(&mut world.machines[index]);
        run_background_work(world, index);
    }
    let mut outputs = Vec::new();
    while execute_outputs(world, index)
        && let Some(process) = &mut world.machines[index].process
        && let Some(input) = process.inputs.pop_front()
    {
        if let Input::Message(message) = &input {
            process.sender = Some(message.from);
        }
        process.supervisor.handle_input(input, &mut outputs);
        process.outputs.extend(outputs.drain(..));
    }
}

/// Executes the outputs of one input. Returns false if the process has ended or waits for its disk.
fn execute_outputs(world: &mut World, index: usize) -> bool {
    let (mut started_lineage, mut has_learned) = (None, false);
    loop {
        let Machine { disk, process: Some(process), disk_full_until, .. } = &mut world.machines[index] else {
            return false;
        };
        let is_blocked = matches!(process.outputs.front(), Some(Output::WriteLog(_))) && world.step < *disk_full_until;
        let Some(output) = process.outputs.pop_front_if(|_| !is_blocked) else {
            if has_learned {
                disk.knowledge = process.knowledge;
                world.checker.check_knowledge(process, disk, started_lineage.as_ref(), world.step);
            }
            started_lineage.inspect(|lineage| start_nodes(world, index, lineage));
            return !is_blocked;
        };
        if crate::is_traced() && !matches!(output, Output::Send { .. }) {
            println!("step {}, machine {index}: {output:?}", world.step);
        }
        has_learned |= matches!(
            output,
            Output::ApplyInput(_)
                | Output::AcknowledgeInputs(_)
                | Output::RaiseBound(_)
                | Output::RaisePublishedSlot(_)
                | Output::Start(_)
                | Output::CheckpointComplete(_)
        );
        let id = Some(process.id);
        match output {
            Output::WriteLog(write) => {
                let needs_sync = write.needs_sync();
                let is_taking_over = process.outputs.iter().any(|output| matches!(output, Output::TakeOver));
                assert!(!process.is_standing_by || is_taking_over, "a standby changes a file");
                process.has_written = true;
                if let Some(length) = write.get_archive_length() {
                    disk.archive.splice(
                        length - write.get_new_archived_inputs().len()..,
                        write.get_new_archived_inputs().to_vec(),
                    );
                    disk.writes.clear();
                }
                disk.writes.push(Rc::new(write));
                disk.versions.clone_from(process.supervisor.get_recorded_versions());
                if needs_sync {
                    disk.sync_files();
                }
            }
            Output::Send { message, .. } if message.is_restore_guard() && !world.has_restore_guards => {}
            Output::Send { message, .. } if message.is_link_probe() && !world.has_peer_sessions => {}
            Output::Send { to, message } => send_message(world, index, to, message),
            Output::SendSnapshot { to, message } => {
                let inputs =
                    disk.archive[message.get_input_range()].iter().take(ARCHIVE_BATCH_LENGTH).cloned().collect();
                send_message(world, index, to, message.attach_inputs(inputs));
            }
            Output::ApplyInput(input) if input.is_transient => {
                assert!(id != Some(input.process) || process.pending_requests.remove(&input.request_id));
            }
            Output::ApplyInput(input) => {
                assert!(id != Some(input.process) || process.pending_requests.remove(&input.request_id));
                process.applied_inputs.push(input);
                process.knowledge.input_count += 1;
            }
            Output::RaiseBound(time) => process.knowledge.bound = Some(time),
            Output::AcknowledgeInputs(count) => {
                assert!(count <= process.applied_inputs.len(), "an input is acknowledged before it is applied");
                process.acknowledged_count = count;
            }
            Output::RaisePublishedSlot(slot) => {
                process.published_slot = slot;
                // The wall clock also publishes slots that no log has.
                process.knowledge.published_slot = if world.settings.is_wall_clock { Slot::GENESIS } else { slot };
            }
            Output::Start(lineage) => {
                let (generation, restart) = lineage.generations.last().unwrap();
                assert!(id == generation.members.get(&index).copied() || id == Some(generation.coordinator));
                (process.generation, process.is_active, process.time) = (Some(generation.clone()), true, restart.time);
                (process.plan, process.has_replay_failed, process.is_replay_finished) = (None, false, false);
                let restart_id = CheckpointId { generation: generation.id, time: restart.time };
                let restart_id = if restart.time > ProtocolTime::ZERO { restart_id } else { CheckpointId::GENESIS };
                process.knowledge.checkpoint = restart.get_replay().map_or(restart_id, |replay| replay.checkpoint.id);
                process.knowledge.generation_count = lineage.generations.len();
                (disk.is_restored, world.cause, started_lineage) = (false, None, Some(lineage));
            }
            Output::Fence { generation, members, must_stop_nodes } => {
                (process.is_active, process.peers) = (false, members);
                if must_stop_nodes {
                    (process.running_nodes, process.node_count) = (BTreeSet::new(), 0);
                }
                answer_fence(world, index, generation);
            }
            Output::ListFaultyValidators { generation, .. } => {
                let validators = world.checker.recoveries.byzantine_validators.clone();
                world.schedule_input(index, id, Input::FaultyValidators { generation, validators });
            }
            Output::CheckShards { generation, holders, .. } => {
                let result = if world.draw_event(2.0 * world.loss_probability) { Err(String::new()) } else { Ok(()) };
                world.checker.attempts.entry(generation).or_default().shard_holders = result.is_ok().then_some(holders);
                world.schedule_input(index, id, Input::ShardsChecked { generation, result });
            }
            Output::TakeCheckpoint(plan) => {
                assert!(Some(plan.id.time - 1) > process.knowledge.bound, "the nodes may have passed the checkpoint");
                (process.plan, process.encoded_state) = (Some(plan), None);
            }
            Output::CheckpointComplete(checkpoint) => {
                process.knowledge.checkpoint = checkpoint.id;
                world.checker.recoveries.check_completion(checkpoint.id, process.generation.as_ref().unwrap());
                prune_checkpoints(world, index, checkpoint.id);
            }
            Output::VerifyCheckpoint { generation, checkpoint, nodes } => {
                let input = verify_checkpoint(world, index, generation, &checkpoint, nodes);
                world.schedule_input(index, id, input);
            }
            Output::EndReplay(_) => {
                assert!(!process.is_admission_only, "the nodes continue after a failed replay");
                process.replay = None;
            }
            Output::FinishRebuild { generation, nodes } => {
                let input = finish_rebuild(world, index, generation, nodes);
                world.schedule_input(index, id, input);
            }
            Output::TakeOver => (process.is_standing_by, world.takeover_count) = (false, world.takeover_count + 1),
            Output::Wait(cause) => world.cause = Some(cause),
            Output::Stop(Cause::Replaced) if index >= world.host_count + 2 => world.start_process(index),
            Output::Stop(cause) => (world.cause, world.machines[index].process) = (Some(cause), None),
            Output::Exit | Output::RefuseHandover => world.machines[index].process = None,
            Output::LearnHosts(hosts) => {
                if index >= world.host_count && !process.is_standing_by {
                    (disk.joined_hosts, world.bundle_hosts) = (hosts.clone(), hosts.clone());
                }
                process.joined_count = hosts.len();
                let count = (world.settings.initial_host_count + hosts.len()).min(world.host_count);
                (world.known_host_count..count).for_each(|host| world.machines[host].restart_at = Some(world.step));
                world.known_host_count = world.known_host_count.max(count);
            }
            Output::SlowHosts(hosts) => assert!(hosts.iter().all(|&host| world.machines[host].is_slow)),
            Output::RecoveryAdvanced => {}
        }
    }
}

fn send_message(world: &mut World, sender: usize, to: Address, message: Message) {
    if world.lost_message_patterns.iter().any(|pattern| format!("{message:?}").contains(pattern)) {
        return;
    }
    let has_process = |machine: &Machine, id| machine.process.as_ref().is_some_and(|process| process.id == id);
    let (recipient, process) = match to {
        Address::Host(index) => ((index < world.host_count).then_some(index), None),
        Address::Coordinator(id) => (world.machines.iter().rposition(|machine| has_process(machine, id)), Some(id)),
    };
    let Some(recipient) = recipient.filter(|&recipient| !world.is_cut(sender, recipient)) else { return };
    if world.max_latency_steps > 0 {
        return world.schedule_slow_input(sender, recipient, process, Input::Message(message));
    }
    if world.draw_event(world.loss_probability) {
        world.schedule_input(recipient, process, Input::Message(message.clone()));
    }
    if !world.draw_event(world.loss_probability) {
        world.schedule_input(recipient, process, Input::Message(message));
    }
}

fn take_snapshot(world: &World, index: usize) -> Option<(u64, Snapshot)> {
    let (disk, process) = (&world.machines[index].disk, world.machines[index].process.as_ref()?);
    let is_current = |(node, store): &(&NodeId, &Store)| {
        world.checker.recoveries.latest_stores.get(node).is_some_and(|latest| latest == *store)
    };
    let snapshot = Snapshot {
        step: world.step,
        disk: disk.clone(),
        recorded_versions: process.supervisor.get_recorded_versions().clone(),
        build: process.build,
        has_replay_failed: process.has_replay_failed,
        current_nodes: disk.stores.iter().filter(is_current).map(|(&node, _)| node).collect(),
        is_running: process.node_count > 0,
        is_leaving: process.is_leaving,
    };
    Some((process.id, snapshot))
}

fn answer_fence(world: &mut World, index: usize, generation: GenerationId) {
    let (id, snapshot) = take_snapshot(world, index).unwrap();
    if !world.checker.attempts.contains_key(&generation) {
        let sender = world.machines[index].process.as_ref().unwrap().sender;
        let mut coordinators = (world.host_count..world.machines.len()).filter_map(|it| take_snapshot(world, it));
        let coordinator = coordinators.find(|&(id, _)| sender == Some(Address::Coordinator(id)));
        let witnesses = world.list_witnesses();
        world.checker.attempts.insert(generation, AttemptRecord { coordinator, witnesses, ..AttemptRecord::default() });
    }
    let process = world.machines[index].process.as_ref().unwrap();
    let inventory = Inventory {
        stores: snapshot.disk.stores.iter().map(|(&node, store)| (node, store.create_report())).collect(),
        unready_nodes: process.unready_nodes.clone(),
        clock_time: (process.generation.is_some() && !world.settings.is_wall_clock).then_some(process.time),
        build: Some(process.build.to_string()),
        final_generation: snapshot.disk.final_generation,
        occupied_ports: [index as u16].into(),
        replay_commit: snapshot.disk.replay_commit.clone(),
    };
    world.checker.attempts.entry(generation).or_default().hosts.insert(index, snapshot);
    world.schedule_input(index, Some(id), Input::Fenced { generation, inventory });
}

fn start_nodes(world: &mut World, index: usize, lineage: &Lineage) {
    let Machine { disk, process: Some(process), .. } = &mut world.machines[index] else { return };
    let (generation, restart) = lineage.generations.last().unwrap();
    let nodes = (0..).map(NodeId).zip(&lineage.node_hosts).filter(|&(_, &host)| host == index);
    let nodes = BTreeSet::from_iter(nodes.map(|(node, _)| node));
    if restart.restarted_hosts.contains(&index) {
        assert!(process.running_nodes.is_empty(), "a host counts as restarted while its nodes run");
        process.unready_nodes.clone_from(&nodes);
    }
    let (replay, checkpoint) = (restart.get_replay(), restart.get_replay().map(|replay| replay.checkpoint.id));
    disk.parts.retain(|&(id, _), _| Some(id) == checkpoint || id.generation == generation.id);
    (process.replay, process.node_count) = (replay.cloned().map(Rc::new), nodes.len());
    (process.time, process.state) =
        checkpoint.map_or((restart.time, Some(restart.time.as_nanos() as u64)), |id| (id.time, None));
    process.is_admission_only = restart.is_admission_only();
    process.running_nodes.retain(|node| nodes.contains(node));
    let part_owners = lineage.list_node_hosts_at(checkpoint.unwrap_or_default());
    for node in nodes {
        let holders = replay.and_then(|it| it.holders.get(&Party::Host(part_owners[node.as_usize()])));
        assert!(holders.is_none_or(|it| it.contains(&Party::Host(index))), "the part of node {node} is not fetched");
        if process.is_admission_only {
            continue;
        }
        // A host may start its nodes after they have moved.
        let is_current = world.checker.lineage.node_hosts[node.as_usize()] == index;
        let (store, is_lost) = (disk.stores.entry(node).or_default(), restart.losses.contains_key(&node));
        if is_lost {
            let id = checkpoint.unwrap_or_default();
            *store = Store { oldest_checkpoint: id, newest_checkpoint: id, ..Store::default() };
            (store.report.is_unrepaired, store.report.is_rebuilding) = (replay.is_none(), id != CheckpointId::GENESIS);
        } else if process.running_nodes.contains(&node) {
            continue;
        }
        if let Some(replay) = replay {
            let has_lost_data = is_lost || replay.outdated_nodes.contains(&node);
            store.is_incomplete |= restart.time > ProtocolTime::ZERO && has_lost_data;
            store.has_unrepaired_stamp |= has_lost_data;
        } else if is_current {
            world.model_stores.insert(node, *store);
            world.defect = None;
        }
        store.report.version.generation = generation.id;
        world.checker.recoveries.latest_stores.extend(is_current.then_some((node, *store)));
        process.running_nodes.insert(node);
    }
}
