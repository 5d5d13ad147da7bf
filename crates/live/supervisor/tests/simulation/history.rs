//! One random history: a phase of overlapping failures, and then a phase without any, in which every wait must end.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use slotsim_supervisor::{Cause, Input, LossCause, WITNESS_TIMEOUT};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::checker::{Checker, Excess};
use crate::driver::{run_step, run_ticks};
use crate::elasticity::{can_change_hosts, change_hosts, has_pending_change};
use crate::failures::{FAILURES, create_foreign_disks, inject_failure};
use crate::machine::{Disk, Machine};
use crate::world::{FAILOVER_TICKS, HOST_TIMEOUT_TICKS, Mode, STEPS_PER_TICK, World};

/// Enough for a failover and a timeout to follow a timeout.
const MAX_WAIT_TICKS: u64 = 2 * (FAILOVER_TICKS + HOST_TIMEOUT_TICKS);
const MAX_WAIT_COUNT: usize = 16;
/// Enough for several steps of moves, and for two measurements of a slow host.
const MAX_CHANGE_TICKS: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Running,
    Refused,
    LeftFaultModel(Excess),
}

/// The messages that a history has, each with the earlier ones. They change every later draw, so the test of a single seed runs
/// with those with which it was found.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Traffic {
    Basic,
    /// See [`World::has_clients`].
    Clients,
    /// See [`World::has_restore_guards`].
    RestoreGuards,
    /// See [`World::has_peer_sessions`].
    LinkProbes,
}

pub fn run_history(seed: u64, traffic: Traffic) -> (Outcome, World) {
    run_timelines(seed, traffic, false)
}

/// Like [`run_history`], on the protocol clock, while hosts also join and leave.
pub fn run_elastic_history(seed: u64, traffic: Traffic) -> (Outcome, World) {
    run_timelines(seed, traffic, true)
}

fn run_timelines(seed: u64, traffic: Traffic, is_elastic: bool) -> (Outcome, World) {
    let (outcome, mut world) = run_first_timeline(seed, traffic, is_elastic);
    if matches!(outcome, Outcome::LeftFaultModel(_)) {
        // This bounds every excuse of the checker by what the history has really injected.
        let has_excess_failure = world.injected_failures.iter().any(|it| it.can_leave_fault_model());
        assert!(has_excess_failure, "{:?} are within the fault model, but gave {outcome:?}", world.injected_failures);
        run_new_timeline(&mut world);
    }
    (outcome, world)
}

/// Resumes a run that has left the fault model. The properties must hold again from its first generation on.
fn run_new_timeline(world: &mut World) {
    end_failures(world);
    let coordinator = (world.host_count..world.machines.len()).max_by_key(|&index| {
        world.machines[index].process.as_ref().map(|process| process.generation.as_ref().map(|it| it.id))
    });
    for machine in &mut world.machines {
        (machine.process, machine.disk.knowledge) = Default::default();
        machine.disk.stores.values_mut().for_each(|store| (store.is_foreign, store.height) = (false, 0));
    }
    world.model_stores.clear();
    let checker = Checker::new(world.settings.clone(), world.checker.lease_steps);
    let first_checker = std::mem::replace(&mut world.checker, checker);
    (world.checker.is_timeline_unknown, world.defect) = (true, None);
    (0..world.host_count).chain(coordinator).for_each(|index| world.start_process(index));
    wait_for_outcome(world);
    world.checker = first_checker;
}

fn run_first_timeline(seed: u64, traffic: Traffic, is_elastic: bool) -> (Outcome, World) {
    let mut rng = Rng::with_seed(seed);
    let host_count = rng.choice([1, 2, 3, 4, 4, 5, 5, 7]).unwrap();
    let mode = rng.choice([Mode::WallClock, Mode::Restart, Mode::Replay, Mode::Replay]).unwrap();
    let mode = if is_elastic && mode == Mode::WallClock { Mode::Replay } else { mode };
    let mut world = World::new(rng.u64(..), host_count, rng.u32(host_count.max(4) as u32..=13), mode);
    if rng.u8(..3) == 0 {
        // With weights, most voters can fail although few validators do.
        let mut node_hosts = world.settings.node_hosts.clone();
        node_hosts[host_count..].fill(rng.usize(..host_count));
        world = World::with_node_hosts(rng.u64(..), node_hosts, mode);
    }
    if is_elastic {
        world = World::with_spare_machines(rng.u64(..), world.settings.node_hosts, mode, rng.usize(..=4));
    }
    let host_count = world.host_count;
    world.loss_probability = rng.choice([0.0, 0.01, 0.05, 0.15]).unwrap();
    world.slot_probability = rng.choice([0.1, 0.4, 1.0]).unwrap();
    world.checker.recoveries.byzantine_validators.extend((rng.u8(..4) == 0).then_some(NodeId(3)));
    (world.transient_probability, world.has_clients) = (0.2, traffic >= Traffic::Clients);
    world.has_restore_guards = traffic >= Traffic::RestoreGuards;
    world.has_peer_sessions = traffic >= Traffic::LinkProbes;
    if world.has_restore_guards {
        world.witness_timeout = WITNESS_TIMEOUT;
        world.start_process(host_count);
    }
    let mut failures = FAILURES;
    rng.shuffle(&mut failures);
    if mode == Mode::Replay && rng.u8(..3) == 0 {
        failures.sort_by_key(|failure| failure.can_prevent_replay());
    }
    let (failures, failure_probability) = (&failures[..rng.usize(2..9)], rng.choice([0.01, 0.02, 0.05]).unwrap());
    // A planned move needs a checkpoint, which frequent failures prevent.
    let failure_probability = failure_probability / if is_elastic { rng.choice([1.0, 5.0]).unwrap() } else { 1.0 };

    let (mut backups, mut may_lack_data, mut last_attempt) = (vec![world.copy_disks()], false, (0, 0));
    run_ticks(&mut world, rng.u64(..12));
    for _ in 0..rng.u64(20..150) * STEPS_PER_TICK {
        if last_attempt.0 != world.checker.attempts.len() {
            last_attempt = (world.checker.attempts.len(), world.step);
        }
        // A recovery takes few steps, so failures are more frequent during one.
        if rng.f32() < failure_probability + if world.step < last_attempt.1 + 12 { 0.05 } else { 0.0 } {
            let failure = *rng.choice(failures).unwrap();
            may_lack_data |= failure.can_destroy_data();
            if failure.can_destroy_data() && rng.u8(..10) == 0 {
                backups.push(create_foreign_disks(&mut world, rng.choice(&backups).unwrap()));
            }
            inject_failure(&mut world, failure, &backups);
        }
        if is_elastic && rng.u8(..50) == 0 {
            change_hosts(&mut world);
        }
        if rng.u8(..30) == 0 {
            backups.push(world.copy_disks());
        }
        if rng.u8(..8) == 0 {
            submit_input(&mut world, rng.usize(..host_count + 2));
        }
        run_step(&mut world);
        if let Some(excess) = world.checker.excess {
            return (Outcome::LeftFaultModel(excess), world);
        }
    }

    end_failures(&mut world);
    let mut outcome = wait_for_outcome(&mut world);
    if outcome == Outcome::Refused {
        world.start_process(host_count + rng.usize(..2));
        outcome = wait_for_outcome(&mut world);
    }
    let lost_host_count = world.checker.lineage.generations.last().map_or(0, |(it, _)| it.excluded_hosts.len());
    let must_replay =
        mode == Mode::Replay && !failures.iter().any(|it| it.can_prevent_replay()) && lost_host_count <= 2;
    assert!(!must_replay || world.checker.recoveries.last_restart.is_none(), "the run is disturbed");
    if outcome == Outcome::Refused {
        // A replay has discarded the stores of moved nodes, and cannot end.
        let has_moved_node = world.checker.lineage.generations.iter().any(|(_, start)| !start.moves.is_empty());
        may_lack_data |=
            mode == Mode::Replay && !must_replay && (has_moved_node || is_refusal_caused_by_failover(&world));
        may_lack_data |= !must_replay && is_refusal_caused_by_unwritten_replay(&world);
        let is_explained = may_lack_data && !matches!(world.cause, Some(Cause::SilentHosts(_) | Cause::Replaced));
        assert!(is_explained, "resume has failed without a reason: {:?}", world.cause);
    }
    if outcome == Outcome::Running && is_elastic {
        outcome = finish_host_changes(&mut world);
    }
    if outcome == Outcome::Running
        && rng.u8(..3) == 0
        && let Some(can_replay) = lose_machines(&mut world)
    {
        let last_restart = world.checker.recoveries.last_restart;
        outcome = wait_for_outcome(&mut world);
        assert!(
            !can_replay || world.checker.recoveries.last_restart == last_restart,
            "a failover has disturbed the run"
        );
        assert_ne!(outcome, Outcome::Refused, "a failover has failed: {:?}", world.cause);
    }
    (outcome, world)
}

/// Runs until the spares have joined and the leaving hosts have left, if the run can replay. A slow host must lose nodes.
fn finish_host_changes(world: &mut World) -> Outcome {
    let mut outcome = Outcome::Running;
    let slow_host = Some(world.checker.lineage.node_hosts[0]).filter(|_| world.rng.u8(..10) == 0);
    slow_host.iter().for_each(|&host| world.machines[host].is_slow = true);
    let last_step = world.step + MAX_CHANGE_TICKS * STEPS_PER_TICK;
    while outcome == Outcome::Running && can_change_hosts(world) && has_pending_change(world) {
        assert!(world.step < last_step, "a join, a handover or a slow host's move has not ended");
        run_ticks(world, 10);
        outcome = wait_for_outcome(world);
    }
    outcome
}

/// Returns whether the run has stopped only for the nodes of a failover that some voter has accepted. No process need have
/// seen it committed, but the next generation cannot rule that out, because the other voters may be old copies.
fn is_refusal_caused_by_failover(world: &World) -> bool {
    let Some(Cause::TooManyLosses { losses, .. }) = &world.cause else { return false };
    let read_lineage = |machine: &Machine| machine.disk.read_state().log.read_contents(&world.settings).0;
    let mut starts = world.machines.iter().flat_map(|machine| read_lineage(machine).generations);
    starts.any(|(_, start)| losses.values().flatten().all(|(node, _)| start.moves.iter().any(|it| it.node == *node)))
}

/// Returns whether the run has stopped for stores that all really lack a replay which another store has.
fn is_refusal_caused_by_unwritten_replay(world: &World) -> bool {
    let Some(Cause::TooManyLosses { losses, .. }) = &world.cause else { return false };
    let stores = world.machines.iter().flat_map(|machine| machine.disk.stores.values());
    let latest_replay = stores.map(|store| store.finished_replay).max();
    let lacks_replay = |host: usize, node| Some(world.machines[host].disk.stores[node].finished_replay) < latest_replay;
    losses.iter().all(|(&host, nodes)| {
        nodes.iter().all(|(node, &cause)| cause == LossCause::UnfinishedReplay && lacks_replay(host, node))
    })
}

/// Makes one host of three or two of five fail for good, if the run must survive that. The coordinator's disk may be on
/// one of their machines. Returns whether the run must replay.
fn lose_machines(world: &mut World) -> Option<bool> {
    let (node_hosts, recoveries) = (&world.checker.lineage.node_hosts, &world.checker.recoveries);
    let (hosts, checkpoint) = (BTreeSet::from_iter(node_hosts.clone()), recoveries.get_checkpoint());
    let has_copy = |&(id, owner, holder): &(_, _, usize)| {
        id < checkpoint || world.machines[holder].disk.parts.get(&(id, owner)).is_some_and(|it| !it.is_damaged)
    };
    let can_replay = world.mode == Mode::Replay
        && world.defect.is_none()
        && Some(checkpoint) > recoveries.last_restart
        && recoveries.stored_copies.iter().all(has_copy)
        && world.machines.iter().flat_map(|machine| &machine.process).all(|process| process.build == world.build);
    let lost_count = if hosts.len() >= 5 { world.rng.usize(1..=2) } else { 1 };
    let lost_hosts = world.rng.choose_multiple(hosts.iter().copied(), lost_count);
    let is_faulty = |&node: &NodeId| {
        let host = node_hosts[node.as_usize()];
        lost_hosts.contains(&host)
            || recoveries.byzantine_validators.contains(&node)
            || !world.machines[host].disk.stores[&node].has_shards()
    };
    let validator_count = world.settings.validator_count;
    let faulty_count = (0..validator_count).map(NodeId).filter(is_faulty).count() as u32;
    let must_survive = match world.mode {
        Mode::WallClock => false,
        Mode::Restart => 3 * faulty_count < validator_count,
        Mode::Replay => can_replay,
    };
    if hosts.len() < 3 || !must_survive {
        return None;
    }
    let is_coordinator_lost = world.rng.u8(..3) == 0;
    for host in lost_hosts {
        match if is_coordinator_lost { 0 } else { world.rng.u8(..4) } {
            0 => world.machines[host].stalled_until = u64::MAX,
            1 => world.machines[host].disk_full_until = u64::MAX,
            2 => hosts.iter().filter(|&&peer| peer != host).for_each(|&peer| world.cut_until[host][peer] = u64::MAX),
            _ => world.cut_until[world.host_count..].iter_mut().for_each(|ends| ends[host] = u64::MAX),
        }
    }
    if is_coordinator_lost {
        let machines = world.host_count..world.machines.len();
        machines.clone().for_each(|index| world.restore_disk(index, &Disk::default()));
        let successor = world.rng.usize(machines);
        world.start_process(successor);
    }
    Some(can_replay)
}

pub fn submit_input(world: &mut World, index: usize) {
    let (is_transient, min_time) = (
        world.draw_event(world.transient_probability),
        world.checker.bound.unwrap_or(ProtocolTime::ZERO) + world.rng.i64(-3..3),
    );
    if let Some(process) = &mut world.machines[index].process {
        process.request_count += 1;
        let request_id = process.request_count;
        process.pending_requests.insert(request_id);
        process.inputs.push_back(Input::SubmitInput {
            request_id,
            min_time,
            data: request_id.to_le_bytes().into(),
            is_transient,
        });
    }
}

pub fn end_failures(world: &mut World) {
    (world.loss_probability, world.healed_at) = (0.0, world.step);
    world.cut_until.iter_mut().for_each(|ends| ends.fill(0));
    for machine in &mut world.machines {
        (machine.stalled_until, machine.disk_full_until, machine.restart_at) = (0, 0, None);
    }
}

/// Returns whether the clients of every host can read the record that the block at `height` has saved, and can
/// see the first `input_count` inputs.
fn has_published(world: &World, (height, input_count): (usize, usize)) -> bool {
    let mut processes = world.checker.lineage.node_hosts.iter().flat_map(|&host| &world.machines[host].process);
    let input_count = if world.has_restore_guards { input_count } else { 0 };
    !world.has_clients
        || processes.all(|it| it.published_slot + 1 >= Slot(height as u64) && it.acknowledged_count >= input_count)
}

/// Starts every host that is needed, and runs until no coordinator is left, or until one generation has published new
/// records and committed every input of its processes.
pub fn wait_for_outcome(world: &mut World) -> Outcome {
    (world.slot_probability, world.is_awaiting_outcome) = (1.0, true);
    let mut goal = None;
    // A generation, a takeover or a stop ends a wait. A defect or a refusal may then begin the next one.
    let count_ended_waits = |world: &World| world.checker.lineage.generations.len() + world.takeover_count;
    let mut tick_counts = BTreeMap::new();
    while tick_counts.len() <= MAX_WAIT_COUNT && tick_counts.values().all(|&count| count < MAX_WAIT_TICKS) {
        *tick_counts
            .entry((
                count_ended_waits(world),
                world.machines[world.host_count..].iter().flat_map(|it| &it.process).count(),
            ))
            .or_insert(0) += 1;
        let mut hosts = world.cause.as_ref().map(Cause::list_hosts).unwrap_or_default();
        hosts.extend(&world.checker.lineage.node_hosts);
        for host in hosts {
            if world.machines[host].process.is_none() {
                world.start_process(host);
            }
        }
        run_ticks(world, 1);
        if let Some(excess) = world.checker.excess {
            return Outcome::LeftFaultModel(excess);
        }
        if world.machines[world.host_count..].iter().all(|machine| machine.process.is_none()) {
            return Outcome::Refused;
        }
        let is_coordinator =
            |&index: &usize| world.machines[index].process.as_ref().is_some_and(|it| !it.is_standing_by);
        let coordinators = (world.host_count..world.machines.len()).filter(is_coordinator);
        let Some(coordinator) = coordinators.clone().next() else { continue };
        let generation = world.checker.lineage.generations.last().map(|(generation, _)| generation.clone());
        let is_settled = |index: usize| {
            let process = world.machines[index].process.as_ref();
            process.is_some_and(|it| it.is_active && it.generation == generation && it.pending_requests.is_empty())
        };
        let is_running = |(node, &host): (u32, &usize)| {
            is_settled(host) && world.machines[host].process.iter().all(|it| it.running_nodes.contains(&NodeId(node)))
        };
        if coordinators.clone().all(is_settled) && (0..).zip(&world.checker.lineage.node_hosts).all(is_running) {
            match goal {
                Some((count, input_count))
                    if world.checker.published_count >= count && has_published(world, (count - 2, input_count)) =>
                {
                    return Outcome::Running;
                }
                Some(_) => {}
                None => {
                    goal = Some((world.checker.published_count + 3, world.checker.inputs.len()));
                    submit_input(world, coordinator);
                }
            }
        }
    }
    panic!("a wait has not ended; its cause is {:?}", world.cause);
}
