//! Executes the supervisors' outputs as an agent and a coordinator must.

use std::collections::BTreeSet;
use std::rc::Rc;

use slotsim_supervisor::{Address, GenerationId, Input, Inventory, Lineage, Message, Output};
use slotsim_types::NodeId;

use crate::checker::Snapshot;
use crate::machine::{Machine, Store};
use crate::nodes::run_slot;
use crate::world::{STEPS_PER_TICK, World};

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

fn run_process(world: &mut World, index: usize) {
    let Some(process) = &mut world.machines[index].process else { return };
    if (world.step + index as u64).is_multiple_of(STEPS_PER_TICK) && process.outputs.is_empty() {
        let peers = process.peers.iter().copied().filter(|&peer| world.step < world.cut_until[peer][index]).collect();
        process.inputs.extend([Input::SilentPeers(peers), Input::Tick]);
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
                world.checker.check_knowledge(process, started_lineage.as_ref(), world.step);
            }
            started_lineage.inspect(|lineage| start_nodes(world, index, lineage));
            return !is_blocked;
        };
        if crate::is_traced() && !matches!(output, Output::Send { .. }) {
            println!("step {}, machine {index}: {output:?}", world.step);
        }
        has_learned |= matches!(output, Output::ApplyInput(_) | Output::RaiseBound(_) | Output::Start(_));
        let id = Some(process.id);
        match output {
            Output::WriteLog(write) => {
                let needs_sync = write.needs_sync();
                process.has_written = true;
                world.checker.installed_attempts.extend(process.fenced_for.take());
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
            Output::Start(lineage) => {
                let (generation, restart) = lineage.generations.last().unwrap();
                assert!(id == generation.members.get(&index).copied() || id == Some(generation.coordinator));
                (process.generation, process.is_active, process.time) = (Some(generation.clone()), true, restart.time);
                process.knowledge.generation_count = lineage.generations.len();
                (disk.is_restored, disk.is_foreign, world.cause, started_lineage) = (false, false, None, Some(lineage));
            }
            Output::Fence { generation, members, must_stop_nodes } => {
                (process.is_active, process.peers) = (false, members.into_keys().collect());
                process.fenced_for = Some(generation);
                process.running_nodes.retain(|_| !must_stop_nodes);
                answer_fence(world, index, generation);
            }
            Output::ListFaultyValidators { generation, .. } => {
                let validators = world.checker.byzantine_validators.clone();
                world.schedule_input(index, id, Input::FaultyValidators { generation, validators });
            }
            Output::CheckShards { generation, holders, .. } => {
                let result = if world.draw_event(2.0 * world.loss_probability) { Err(String::new()) } else { Ok(()) };
                world.checker.attempts.entry(generation).or_default().shard_holders = result.is_ok().then_some(holders);
                world.schedule_input(index, id, Input::ShardsChecked { generation, result });
            }
            Output::TakeCheckpoint(_)
            | Output::CheckpointComplete(_)
            | Output::VerifyCheckpoint { .. }
            | Output::CountShards { .. }
            | Output::TakeOver => unreachable!("replay is None and is_standby is false"),
            Output::Wait(cause) => world.cause = Some(cause),
            Output::Stop(cause) => (world.cause, world.machines[index].process) = (Some(cause), None),
            Output::Exit => world.machines[index].process = None,
        }
    }
}

fn send_message(world: &mut World, sender: usize, to: Address, message: Message) {
    let has_process = |machine: &Machine, id| machine.process.as_ref().is_some_and(|process| process.id == id);
    let (recipient, process) = match to {
        Address::Host(index) => (Some(index), None),
        Address::Coordinator(id) => (world.machines.iter().rposition(|machine| has_process(machine, id)), Some(id)),
    };
    let Some(recipient) = recipient.filter(|&recipient| !world.is_cut(sender, recipient)) else { return };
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
        world.checker.latest_stores.get(node).is_some_and(|latest| latest.report == store.report)
    };
    let snapshot = Snapshot {
        step: world.step,
        stores: disk.stores.clone(),
        recorded_versions: process.supervisor.get_recorded_versions().clone(),
        knowledge: disk.knowledge,
        is_restored: disk.is_restored,
        is_foreign: disk.is_foreign,
        current_nodes: disk.stores.iter().filter(is_current).map(|(&node, _)| node).collect(),
        is_running: !process.running_nodes.is_empty(),
    };
    Some((process.id, snapshot))
}

fn answer_fence(world: &mut World, index: usize, generation: GenerationId) {
    let (id, snapshot) = take_snapshot(world, index).unwrap();
    if !world.checker.attempts.contains_key(&generation) {
        let sender = world.machines[index].process.as_ref().unwrap().sender;
        let mut coordinators = (world.host_count..world.machines.len()).filter_map(|it| take_snapshot(world, it));
        let coordinator = coordinators.find(|&(id, _)| sender == Some(Address::Coordinator(id)));
        world.checker.attempts.entry(generation).or_default().coordinator = coordinator;
    }
    let process = world.machines[index].process.as_ref().unwrap();
    let inventory = Inventory {
        stores: snapshot.stores.iter().map(|(&node, store)| (node, store.report)).collect(),
        unready_nodes: process.unready_nodes.clone(),
        clock_time: (process.generation.is_some() && !world.settings.is_wall_clock).then_some(process.time),
        build: None,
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
    for node in nodes {
        if restart.losses.contains_key(&node) {
            disk.stores.entry(node).insert_entry(Store::default()).get_mut().report.is_unrepaired = true;
        } else if process.running_nodes.contains(&node) {
            continue;
        }
        let store = disk.stores.entry(node).or_default();
        store.report.version.generation = generation.id;
        world.checker.latest_stores.insert(node, *store);
        process.running_nodes.insert(node);
    }
}
