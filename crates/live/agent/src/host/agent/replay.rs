//! Carries out a replay. Every node has a process meanwhile, and applies its own crashes, disk modes and restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use slotsim_control::host_state::HostPhase;
use slotsim_control::layout::retry_step_while_full;
use slotsim_node::ReplayOutcome;
use slotsim_supervisor::{CheckpointId, GenerationId, Input, Lineage, Party, Replay};
use slotsim_types::{NodeId, ProtocolTime};

use super::{ActiveReplay, Agent, AgentEvent, ReplayPhase};
use crate::host::clock::ProtocolClock;
use crate::host::io_errors::retry_io_errors;
use crate::host::node::HostedNode;
use crate::host::replay_jobs::Preparation;

impl ReplayPhase {
    /// Returns whether a job is changing the stores at the stopwatch time `now`. A store that is about to get the replay would
    /// count as lost, but a hung node must not keep its host from answering.
    pub(super) fn delays_fence(&self, now: Duration) -> bool {
        match *self {
            ReplayPhase::Preparing => true,
            ReplayPhase::Finishing { fence_deadline } => now < fence_deadline,
            _ => false,
        }
    }
}

impl Agent {
    /// Rewinds the clock for the replay with which `lineage` ends.
    pub(super) fn begin_replay(&mut self, lineage: &Lineage, replay: &Replay) -> Result<()> {
        let (generation, start) = lineage.generations.last().context("the lineage is empty")?;
        let clock = self.context.clock.clone().context("the wall clock allows no replay")?;
        let end_time = match self.plan.find_held_replay_end(&self.context.config, &self.scenario, start.time)? {
            Some(time) => time,
            // Inputs that are committed from now on get `start.time`.
            None => self.timeline.find_time_without_action(start.time + 1),
        };
        self.start_time = start.time.min(end_time);
        // The final check may need the stores of a host that it has lost.
        if !self.plan.is_interrupted && self.stop_requested_at.take().is_some() {
            // A new process gets the start of slot 0 later, and can begin the generation only then.
            let has_clock = self.plan.genesis_monotonic_time.is_some();
            self.state.phase = if has_clock { HostPhase::Running } else { HostPhase::Listening };
        }
        clock.table.set_barrier(end_time);
        clock.switch.rewind_clock(replay.checkpoint.id.time, end_time);
        for id in self.list_new_nodes(lineage) {
            self.nodes.insert(id, HostedNode::new(id, true, Default::default()));
        }
        let moved_nodes = self.nodes.keys().filter(|id| lineage.node_hosts[id.as_usize()] != self.context.host_index);
        let lost_nodes = BTreeSet::from_iter(start.losses.keys().chain(moved_nodes).copied());
        self.nodes.values_mut().for_each(|node| node.enter_replay(lost_nodes.contains(&node.id)));
        self.replay = Some(ActiveReplay {
            generation: generation.id,
            start_time: replay.checkpoint.id.time,
            end_time,
            lost_nodes,
            phase: ReplayPhase::StoppingLostNodes(lineage.clone()),
        });
        self.prune_checkpoints(
            replay.checkpoint.id,
            CheckpointId { generation: generation.id, time: ProtocolTime::ZERO },
        );
        Ok(())
    }

    pub(super) fn advance_replay(&mut self, clock: &ProtocolClock) {
        let Some(ActiveReplay { generation, start_time, end_time, ref lost_nodes, ref mut phase }) = self.replay else {
            return;
        };
        let (context, events, switch) = (self.context.clone(), self.event_sender.clone(), clock.switch.clone());
        let list_nodes = |nodes: &BTreeMap<NodeId, _>| Vec::from_iter(nodes.keys().copied());
        match phase {
            ReplayPhase::StoppingLostNodes(lineage)
                if lost_nodes.iter().flat_map(|id| self.nodes.get(id)).all(HostedNode::is_idle) =>
            {
                let has_moved = |id: &NodeId, _: &mut _| lineage.node_hosts[id.as_usize()] != context.host_index;
                for (id, node) in self.nodes.extract_if(.., has_moved) {
                    node.release_clock(&switch);
                    context.stores.forget_store(id);
                    self.missed_restarts.remove(&id);
                }
                let stopped_nodes = Vec::from_iter(self.nodes.values().filter(|it| it.is_idle()).map(|it| it.id));
                let (lineage, nodes) = (std::mem::take(lineage), list_nodes(&self.nodes));
                *phase = ReplayPhase::Preparing;
                thread::spawn(move || {
                    let prepare_replay = || context.prepare_replay(&lineage, &nodes, &stopped_nodes);
                    let result = retry_io_errors(|| retry_step_while_full(prepare_replay));
                    _ = events.send(AgentEvent::ReplayPrepared(result));
                    let replay = lineage.generations.last().and_then(|(_, start)| start.get_replay())?;
                    let held_parts =
                        replay.holders.iter().filter(|(_, it)| it.contains(&Party::Host(context.host_index)));
                    held_parts.for_each(|(&owner, _)| _ = context.fetch_missing_part(replay, owner));
                    Some(())
                });
            }
            ReplayPhase::Running
                if clock.get_watermark() >= end_time && self.nodes.values().all(HostedNode::is_settled) =>
            {
                let nodes = list_nodes(&self.nodes);
                let mut restarts = Vec::from_iter(self.missed_restarts.values().flatten().copied());
                restarts.retain(|restart| restart.time >= start_time);
                let timeout = self.plan.host_timeout.min(self.plan.failover_timeout) / 4;
                *phase = ReplayPhase::Finishing { fence_deadline: self.stopwatch.read_time().saturating_add(timeout) };
                thread::spawn(move || {
                    let result = context.finish_replay(&switch, generation, &nodes, &restarts);
                    _ = events.send(AgentEvent::ReplayFinished(generation, result));
                    // Each replay's threads get other arenas, so the next one would not reuse what this one has freed.
                    slotsim_node::release_freed_memory();
                });
            }
            _ => {}
        }
    }

    /// Stops the run. The exit of this host would instead make the others continue without its copies of the parts.
    pub(super) fn handle_unreadable_checkpoint(&mut self, error: anyhow::Error) -> Result<()> {
        if self.state.phase != HostPhase::Running {
            return Err(error);
        }
        (self.state.stop_cause, self.is_report_due) = (Some(format!("{error:#}")), true);
        Ok(())
    }

    pub(super) fn handle_preparation(&mut self, preparation: Preparation) {
        let Some(replay) = &mut self.replay else { return };
        replay.phase = ReplayPhase::Running;
        match preparation {
            _ if self.is_halted => {}
            Preparation::Ready(..) if self.plan.log.as_ref().is_some_and(|log| log.lineage.is_admission_only()) => {
                self.context.supervisor.send_input(Input::ReplayFinished(replay.generation));
                self.halt_clock();
            }
            Preparation::Ready(mut parts, guide_state) => {
                let log = self.plan.log.clone().expect("the host is admitted");
                let is_unverified = log.lineage.iter_mismatches().any(|start| start.time > replay.start_time);
                for node in self.nodes.values_mut() {
                    let report = self.context.stores.get_report(node.id);
                    let GenerationId { number, id } = report.map_or(replay.generation, |it| it.version.generation);
                    node.restart_blocker = None;
                    node.pending_replay = Some(slotsim_node::Replay {
                        start_time: replay.start_time,
                        end_time: replay.end_time,
                        part: parts.remove(&node.id),
                        is_store_lost: replay.lost_nodes.contains(&node.id),
                        is_unverified,
                        number: replay.generation.number,
                        generation: (number, id),
                    });
                }
                self.start_guide(&log.lineage, guide_state);
            }
            Preparation::PartUnavailable => self.request_recovery(),
            Preparation::Failed(failure) => self.report_failure(failure),
        }
    }

    fn is_generation_running(&self, generation: GenerationId) -> bool {
        !self.is_halted && self.stop_requested_at.is_none() && self.state.generation == Some(generation)
    }

    pub(super) fn handle_finished_replay(
        &mut self,
        generation: GenerationId,
        outcomes: Option<BTreeMap<NodeId, ReplayOutcome>>,
    ) {
        if let Some(ActiveReplay { phase: ReplayPhase::Finishing { fence_deadline }, .. }) =
            self.replay.as_mut().filter(|replay| replay.generation == generation)
        {
            *fence_deadline = Duration::ZERO;
        }
        if !self.is_generation_running(generation) {
            return;
        }
        let Some((replay, outcomes)) = self.replay.as_mut().zip(outcomes) else { return self.request_recovery() };
        replay.phase = ReplayPhase::Finished(outcomes);
        self.context.supervisor.send_input(Input::ReplayFinished(generation));
    }

    /// Returns to the normal operation, in which the agent applies the faults.
    pub(super) fn end_replay(&mut self, generation: GenerationId) -> Result<()> {
        let replay = self.replay.as_ref().filter(|_| self.is_generation_running(generation));
        let Some(ReplayPhase::Finished(outcomes)) = replay.map(|replay| &replay.phase) else { return Ok(()) };
        for node in self.nodes.values_mut() {
            node.leave_replay(self.active_faults[node.id.as_usize()], outcomes[&node.id]);
        }
        self.context.get_regenerator()?.finish_replay();
        self.missed_restarts.clear();
        self.error_exits.has_finished_replay = true;
        (self.replay, self.is_report_due) = (None, true);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_waits_for_the_write_of_a_replay_until_its_deadline() {
        let phase = ReplayPhase::Finishing { fence_deadline: Duration::from_secs(2) };
        assert_eq!([1, 2].map(|seconds| phase.delays_fence(Duration::from_secs(seconds))), [true, false]);
    }
}
