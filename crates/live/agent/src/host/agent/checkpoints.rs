//! Holds the clock for a checkpoint until the nodes are saved. Everything else happens in the background.

use std::thread;
use std::time::Instant;

use slotsim_supervisor::{CheckpointId, CheckpointPlan, CheckpointSpacing, Input};
use slotsim_types::ProtocolTime;

use super::{Agent, AgentEvent};
use crate::host::checkpoint_jobs::CheckpointNodes;
use crate::host::clock::ProtocolClock;
use crate::host::jobs::find_broken_seal;
use crate::host::node::{HostedNode, RestartBlocker};
use crate::part_transfer::get_checkpoint_id;

impl Agent {
    pub(super) fn plan_checkpoint(&mut self, plan: CheckpointPlan) {
        self.checkpoint_guard = Default::default();
        // Every checkpoint in between was abandoned.
        self.prune_checkpoints(self.complete_checkpoint, plan.id);
        (self.latest_checkpoint_time, self.planned_checkpoint) = (plan.id.time, Some(plan));
    }

    /// Abandons the planned checkpoint if its time `is_unusable`.
    pub(super) fn abandon_checkpoint(&mut self, is_unusable: impl Fn(ProtocolTime) -> bool) {
        if let Some(plan) = self.planned_checkpoint.take_if(|plan| is_unusable(plan.id.time)) {
            self.context.supervisor.send_input(Input::AbandonCheckpoint(plan.id));
        }
    }

    /// Returns the time at which a checkpoint needs the clock to hold.
    pub(super) fn get_checkpoint_time(&self) -> Option<ProtocolTime> {
        let id = self.saving_checkpoint.or(self.planned_checkpoint.as_ref().map(|plan| plan.id));
        id.map(|id| id.time).or(self.get_checkpoint_deadline())
    }

    /// Returns the time that the clock must not pass before the next checkpoint has begun.
    pub(super) fn get_checkpoint_deadline(&self) -> Option<ProtocolTime> {
        let spacing = CheckpointSpacing::new(&self.context.config)?;
        Some(self.latest_checkpoint_time.max(self.start_time + 1) + spacing.max_duration)
    }

    pub(super) fn take_due_checkpoint(&mut self, clock: &ProtocolClock) {
        let watermark = clock.get_watermark();
        self.abandon_checkpoint(|time| time < watermark);
        // An action that still waits for the checker abandons the checkpoint later.
        let is_due = |plan: &mut CheckpointPlan| {
            plan.id.time == watermark
                && self.nodes.values().all(HostedNode::is_settled)
                && self.timeline.find_action_time(watermark + 1) > watermark
        };
        let Some(plan) = self.planned_checkpoint.take_if(is_due) else { return };
        let mut nodes = CheckpointNodes::default();
        for node in self.nodes.values() {
            match node.is_listening() {
                true => nodes.running.push(node.id),
                false => _ = nodes.stopped.insert(node.id, node.restart_blocker == Some(RestartBlocker::DiskFull)),
            }
        }
        self.saving_checkpoint = Some(plan.id);
        nodes.guide_state = self.guide.as_ref().and_then(|guide| guide.find_state(plan.id.time));
        let (context, events) = (self.context.clone(), self.event_sender.clone());
        let (switch, token) = (clock.switch.clone(), self.checkpoint_guard.create_token());
        thread::spawn(move || {
            let started_at = Instant::now();
            let part = context.save_nodes(&switch, &nodes, plan.id.time);
            find_broken_seal(&part).into_iter().for_each(|node| _ = events.send(AgentEvent::StoreDamaged(node)));
            _ = events.send(AgentEvent::NodesSaved(plan.id, started_at.elapsed()));
            let result = part.and_then(|part| context.store_part(&plan, part, &token));
            let result = result.map_err(|error| context.layout.expand_error(error));
            context.checkpoint_failures.report_result(&format!("host {}", context.host_index), &result);
            if result.is_err() {
                context.supervisor.send_input(Input::AbandonCheckpoint(plan.id));
            }
            slotsim_node::release_freed_memory();
        });
    }

    /// Deletes what no replay from `oldest` needs, except the parts from `first_later` on.
    pub(super) fn prune_checkpoints(&mut self, oldest: CheckpointId, first_later: CheckpointId) {
        self.complete_checkpoint = oldest;
        let (context, nodes) = (self.context.clone(), Vec::from_iter(self.nodes.keys().copied()));
        let is_kept = move |part| get_checkpoint_id(part) == oldest || get_checkpoint_id(part) >= first_later;
        self.pool.spawn_fifo(move || context.prune_checkpoints(is_kept, &nodes, oldest.time));
    }
}
