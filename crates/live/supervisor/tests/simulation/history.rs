//! One random history: a phase of overlapping failures, and then a phase without any, in which every wait must end.

use std::collections::BTreeSet;

use fastrand::Rng;
use slotsim_supervisor::{Cause, Input};
use slotsim_types::NodeId;

use crate::checker::Excess;
use crate::driver::{run_step, run_ticks};
use crate::failures::{FAILURES, create_foreign_disks, inject_failure};
use crate::world::{FAILOVER_TICKS, HOST_TIMEOUT_TICKS, STEPS_PER_TICK, World};

/// Enough for a failover and a timeout to follow a timeout.
const MAX_WAIT_TICKS: u64 = 2 * (FAILOVER_TICKS + HOST_TIMEOUT_TICKS);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Running,
    Refused,
    LeftFaultModel(Excess),
}

pub fn run_history(seed: u64) -> (Outcome, World) {
    let mut rng = Rng::with_seed(seed);
    let host_count = rng.choice([1, 2, 3, 4, 4, 5, 5, 7]).unwrap();
    let mut world = World::new(rng.u64(..), host_count, rng.u32(host_count.max(4) as u32..=13), rng.u8(..3) == 0);
    if rng.u8(..3) == 0 {
        // With weights, most voters can fail although few validators do.
        let mut settings = world.settings.clone();
        settings.node_hosts[host_count..].fill(rng.usize(..host_count));
        world = World::with_settings(rng.u64(..), settings);
    }
    world.loss_probability = rng.choice([0.0, 0.01, 0.05, 0.15]).unwrap();
    world.slot_probability = rng.choice([0.1, 0.4, 1.0]).unwrap();
    world.checker.byzantine_validators.extend((rng.u8(..4) == 0).then_some(NodeId(3)));
    world.transient_probability = 0.2;
    let mut failures = FAILURES;
    rng.shuffle(&mut failures);
    let (failures, failure_probability) = (&failures[..rng.usize(2..7)], rng.choice([0.01, 0.02, 0.05]).unwrap());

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
    if outcome == Outcome::Refused {
        let is_explained = may_lack_data && !matches!(world.cause, Some(Cause::SilentHosts(_) | Cause::Replaced));
        assert!(is_explained, "resume has failed without a reason: {:?}", world.cause);
    }
    if outcome == Outcome::Running && rng.u8(..3) == 0 && lose_host(&mut world) {
        outcome = wait_for_outcome(&mut world);
        assert_ne!(outcome, Outcome::Refused, "a failover has failed: {:?}", world.cause);
    }
    (outcome, world)
}

/// Makes one host fail for good, if the run must survive that.
fn lose_host(world: &mut World) -> bool {
    let node_hosts = &world.checker.lineage.node_hosts;
    let (hosts, host) = (BTreeSet::from_iter(node_hosts.clone()), *world.rng.choice(node_hosts).unwrap());
    let is_faulty = |&node: &NodeId| {
        let node_host = node_hosts[node.as_usize()];
        node_host == host
            || world.checker.byzantine_validators.contains(&node)
            || world.machines[node_host].disk.stores[&node].report.is_unrepaired
    };
    let validator_count = world.settings.validator_count;
    let faulty_count = (0..validator_count).map(NodeId).filter(is_faulty).count();
    if world.settings.is_wall_clock || hosts.len() < 3 || 3 * faulty_count >= validator_count as usize {
        return false;
    }
    match world.rng.u8(..4) {
        0 => world.machines[host].stalled_until = u64::MAX,
        1 => world.machines[host].disk_full_until = u64::MAX,
        2 => hosts.iter().filter(|&&peer| peer != host).for_each(|&peer| world.cut_until[host][peer] = u64::MAX),
        _ => world.cut_until[world.host_count..].iter_mut().for_each(|ends| ends[host] = u64::MAX),
    }
    true
}

pub fn submit_input(world: &mut World, index: usize) {
    let (is_transient, min_time) =
        (world.draw_event(world.transient_probability), world.checker.bound.unwrap_or(0) + world.rng.i64(-3..3));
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

fn end_failures(world: &mut World) {
    world.loss_probability = 0.0;
    world.cut_until.iter_mut().for_each(|ends| ends.fill(0));
    for machine in &mut world.machines {
        (machine.stalled_until, machine.disk_full_until, machine.restart_at) = (0, 0, None);
    }
}

/// Starts every host that is needed, and runs until no coordinator is left, or until one generation has published new
/// records and committed every input of its processes.
pub fn wait_for_outcome(world: &mut World) -> Outcome {
    world.slot_probability = 1.0;
    let mut goal = None;
    for _ in 0..MAX_WAIT_TICKS {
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
        let coordinators = (world.host_count..world.machines.len()).filter(|&it| world.machines[it].process.is_some());
        let Some(coordinator) = coordinators.clone().next() else { return Outcome::Refused };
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
                Some(count) if world.checker.published_count >= count => return Outcome::Running,
                Some(_) => {}
                None => {
                    goal = Some(world.checker.published_count + 3);
                    submit_input(world, coordinator);
                }
            }
        }
    }
    panic!("a wait has not ended; its cause is {:?}", world.cause);
}
