//! C6: the order in which builders recover from the validators. Only builders that send heartbeats count toward it.

use slotsim_spec::recovery::get_recovery_delay_slots;
use slotsim_state::Saveable;
use slotsim_types::{Context, Message, Nanos, NodeId, NodeTime, Slot};
use std::collections::BTreeMap;

const HEARTBEAT_TIMEOUT_SLOTS: Nanos = 2;

#[derive(Saveable)]
struct Recovery {
    started_at: NodeTime,
    heartbeat_sent_at: NodeTime,
}

/// What the heartbeats of a builder with a lower index have shown.
#[derive(Saveable)]
struct Predecessor {
    heartbeat_received_at: NodeTime,
    state_slot: Slot,
    /// When `state_slot` last changed.
    progressed_at: NodeTime,
}

#[derive(Default, Saveable)]
pub struct RecoveryOrder {
    /// This builder's latest recovery.
    recovery: Option<Recovery>,
    /// The slot of this builder's saved state.
    pub state_slot: Slot,
    predecessors: BTreeMap<NodeId, Predecessor>,
}

fn is_heartbeat_recent(context: &Context, time: NodeTime) -> bool {
    !context.has_timed_out(time, HEARTBEAT_TIMEOUT_SLOTS * context.config.timing.slot_duration)
}

impl RecoveryOrder {
    /// Tells the builders with higher indices that this builder is recovering, at most twice a slot.
    pub fn send_heartbeats(&mut self, context: &mut Context) {
        let (config, node, recovery) = (context.config, context.node, self.find_active_recovery(context));
        if recovery.is_some_and(|it| !context.has_timed_out(it.heartbeat_sent_at, config.timing.slot_duration / 2)) {
            return;
        }
        let started_at = recovery.map_or(context.now, |recovery| recovery.started_at);
        self.recovery = Some(Recovery { started_at, heartbeat_sent_at: context.now });
        for builder in config.iter_builders().filter(|&builder| builder > node) {
            context.send(builder, Message::Heartbeat(self.state_slot));
        }
    }

    pub fn handle_heartbeat(&mut self, context: &Context, from: NodeId, state_slot: Slot) {
        if context.config.is_builder(from) && from < context.node {
            let unchanged = self.predecessors.get(&from).filter(|previous| previous.state_slot == state_slot);
            let progressed_at = unchanged.map_or(context.now, |previous| previous.progressed_at);
            self.predecessors
                .insert(from, Predecessor { heartbeat_received_at: context.now, state_slot, progressed_at });
        }
    }

    /// Returns the slots that this node waits before it downloads `byte_count` bytes from one validator.
    pub fn get_delay_slots(&self, context: &Context, byte_count: u64) -> u32 {
        get_recovery_delay_slots(context.config, self.count_predecessors(context), byte_count)
    }

    /// Returns how many rounds of slow replays precede this builder's. The first has three builders, because one alone may
    /// have the worst connections, and each further round has four times as many. A builder that is behind this one, or whose
    /// replay has stalled, does not count.
    pub fn count_earlier_rounds(&self, context: &Context) -> u32 {
        let is_ahead =
            |it: &&Predecessor| it.state_slot >= self.state_slot && is_heartbeat_recent(context, it.progressed_at);
        (self.predecessors.values().filter(is_ahead).count() + 1).ilog(4)
    }

    fn count_predecessors(&self, context: &Context) -> u32 {
        let (config, recovery) = (context.config, self.find_active_recovery(context));
        if recovery.is_some_and(|recovery| context.has_timed_out(recovery.started_at, config.get_delay_bound())) {
            self.predecessors.values().filter(|it| is_heartbeat_recent(context, it.heartbeat_received_at)).count()
                as u32
        } else {
            // Heartbeats may still be in transit, so every lower index counts. A validator has none.
            context.node.0.saturating_sub(config.validator_count)
        }
    }

    fn find_active_recovery(&self, context: &Context) -> Option<&Recovery> {
        self.recovery.as_ref().filter(|recovery| is_heartbeat_recent(context, recovery.heartbeat_sent_at))
    }
}
