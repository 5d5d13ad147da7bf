//! The timeline of faults: which nodes were down, cut off, unobserved, Byzantine or without their data, and until when.
//!
//! It judges nothing. For each node it keeps the last slot of each condition, so its size does not depend on the slot count.

pub(crate) mod byzantine;
pub(crate) mod node;

use byzantine::ByzantineValidators;
use node::{NodeRole, NodeState};
use slotsim_recording::{Action, Entry, FailureKind, FastClocks, SlotBatch, SlotConditions};
use slotsim_state::{Saveable, SharedVec};
use slotsim_types::{Bitmap, Config, NodeId, Slot};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Saveable)]
pub struct Timeline {
    #[saveable(environment)]
    config: Arc<Config>,
    /// The slot of the latest batch.
    pub current_slot: Slot,
    pub next_batch_slot: Slot,
    /// Indexed by [`NodeId`].
    pub nodes: SharedVec<NodeState>,
    pub byzantine: ByzantineValidators,
    /// Nodes whose events may be missing, because their host stopped answering.
    pub unobserved: Bitmap,
    /// Validators that lost disk contents and still lacked a shard at the latest audit.
    pub unrepaired: Bitmap,
    /// Nodes that have a fault that offsets their clock by more than half a slot.
    pub clock_offset: Bitmap,
    /// The last slot in which a fault could keep running nodes from responding to each other in time.
    pub impaired_slot: Option<Slot>,
    /// The last slot in which the full queue of a modelled link dropped any message.
    pub queue_drop_slot: Option<Slot>,
    /// For each node, the last slot in which `slow-disk` can keep an fsync of its current process pending.
    pub fsync_end_slots: BTreeMap<NodeId, Slot>,
    /// Those of the latest batch.
    pub conditions: SlotConditions,
    /// Those of the latest batch; `None` if the recording lacks them.
    pub fast_clocks: Option<FastClocks>,
    next: NextBatch,
}

/// What the entries that precede a batch say about it.
#[derive(Default, Saveable)]
struct NextBatch {
    conditions: SlotConditions,
    fast_clocks: Option<FastClocks>,
    fsync_end_slots: BTreeMap<Slot, Bitmap>,
    /// An unplanned failure has stopped them or cut them off, so a request to them may get no answer.
    failed_nodes: Vec<NodeId>,
}

/// A validator whose disk lost data during the latest batch, or that restarted on such a disk.
#[derive(Saveable)]
pub(crate) struct DiskLoss {
    pub validator: NodeId,
    /// The restarted validator had no shard of this slot or a later one; `None` before the restart.
    pub first_absent_slot: Option<Slot>,
}

impl Timeline {
    pub(crate) fn new(config: Arc<Config>) -> Timeline {
        Timeline {
            current_slot: Slot::GENESIS,
            next_batch_slot: Slot::GENESIS,
            nodes: SharedVec::new(NodeState::default(), config.get_node_count()),
            byzantine: ByzantineValidators::default(),
            unobserved: Bitmap::default(),
            unrepaired: Bitmap::default(),
            clock_offset: Bitmap::default(),
            impaired_slot: None,
            queue_drop_slot: None,
            fsync_end_slots: BTreeMap::new(),
            conditions: SlotConditions::default(),
            fast_clocks: None,
            next: NextBatch::default(),
            config,
        }
    }

    /// Keeps what `entry` says about the faults of the next batch.
    pub(crate) fn prepare_batch(&mut self, entry: &Entry) {
        match entry {
            Entry::Conditions(conditions) => self.next.conditions = (**conditions).clone(),
            Entry::FastClocks(clocks) => self.next.fast_clocks = Some(clocks.clone()),
            Entry::FsyncEndSlots(end_slots) => self.next.fsync_end_slots.clone_from(end_slots),
            Entry::Failures(failures) => {
                let reports = failures.reports.iter().map(|(report, _)| report);
                let outages = reports.filter(|report| {
                    !matches!(report.kind, FailureKind::Stall | FailureKind::MessageLoss | FailureKind::StoreDamage)
                });
                self.next.failed_nodes.extend(outages.filter_map(|report| report.node));
            }
            _ => {}
        }
    }

    /// Takes the faults of `batch`, before any of its actions. Every slot up to `saved_slot` is saved.
    pub(crate) fn begin_batch(&mut self, batch: &SlotBatch, reporters: &[Bitmap], saved_slot: Slot) {
        (self.current_slot, self.next_batch_slot) = (batch.slot, batch.slot + 1);
        self.conditions = std::mem::take(&mut self.next.conditions);
        for node in self.conditions.slow_clocks.iter() {
            self.nodes[node.as_usize()].slow_clock_slot = Some(batch.slot);
        }
        self.clock_offset.union_with(&batch.faults.clock_offset);
        let previous_fast_clocks = std::mem::replace(&mut self.fast_clocks, self.next.fast_clocks.take());
        let Timeline { byzantine, conditions, unobserved, nodes, .. } = self;
        byzantine.begin_batch(batch, conditions, previous_fast_clocks.as_ref(), unobserved, saved_slot, nodes);
        for (action, nodes) in batch.actions.iter().zip(reporters) {
            if matches!(action, Action::Unobserved | Action::DiskUnreadable) {
                self.unobserved.union_with(nodes);
            }
        }
    }

    /// `has_equivocation` is whether the current batch has an `equivocate` fault.
    #[inline]
    pub(crate) fn get_role(&self, node: NodeId, has_equivocation: bool) -> NodeRole {
        NodeRole {
            is_validator: self.config.is_validator(node),
            is_honest: !self.byzantine.contains(node),
            may_equivocate: has_equivocation && self.byzantine.active.contains(node),
        }
    }

    #[inline]
    pub(crate) fn apply_action(&mut self, node: NodeId, role: NodeRole, action: &Action) {
        let Action::FutureDiskLoss { slot } = *action else {
            return self.nodes[node.as_usize()].apply_action(action, self.current_slot, role);
        };
        let is_intact = !self.has_unrepaired_loss(node);
        let state = &mut self.nodes[node.as_usize()];
        // A node that moves twice is listed by both lost hosts.
        let slot = state.future_loss_slot.filter(|&it| it > self.current_slot).map_or(slot, |it| it.min(slot));
        state.apply_action(action, self.current_slot, role);
        state.future_loss_slot = (is_intact && state.shard_loss_slot < Some(self.current_slot)).then_some(slot);
    }

    /// Call after the actions of `batch`. Records its faults and queue drops, after which a node may need longer to recover.
    pub(crate) fn end_actions(&mut self, batch: &SlotBatch) {
        self.update_unobserved_nodes();
        if batch.faults.is_communication_impaired {
            self.impaired_slot = Some(batch.slot);
        }
        if batch.get_queue_drop_count() > Some(0) {
            self.queue_drop_slot = Some(batch.slot);
        }
        // A restart discards the fsyncs of earlier batches.
        let has_restarted =
            |index| self.nodes.get(index).is_some_and(|it: &NodeState| it.restart_slot == Some(batch.slot));
        self.fsync_end_slots.retain(|node, _| !has_restarted(node.as_usize()));
        for (end_slot, nodes) in std::mem::take(&mut self.next.fsync_end_slots) {
            for node in nodes.iter() {
                let slot = self.fsync_end_slots.entry(node).or_default();
                *slot = end_slot.max(*slot);
            }
        }
    }

    /// Makes the nodes that restarted in the current batch time their saves of the slots after `saved_slot`, the chain's.
    fn time_pending_saves(&mut self, saved_slot: Slot) {
        for state in self.nodes.iter_values_mut().filter(|state| state.restart_slot == Some(self.current_slot)) {
            state.first_timed_slot = state.first_timed_slot.min(saved_slot + 1);
        }
    }

    /// Ends the catch-up of the nodes that have reached `saved_slot`, and returns the slot of the restart of each.
    /// Call it at the end of each batch.
    pub(crate) fn end_catch_ups(&mut self, saved_slot: Slot) -> Vec<Slot> {
        self.time_pending_saves(saved_slot);
        let has_caught_up = |state: &NodeState| {
            state.is_catching_up && !state.is_down && state.saved_slot >= saved_slot && !state.is_lagging
        };
        if !self.nodes.iter_values().any(has_caught_up) {
            return Vec::new();
        }
        let states = self.nodes.iter().filter(|state| has_caught_up(state));
        let restart_slots = states.map(|state| state.restart_slot.unwrap_or_default()).collect();
        self.nodes
            .iter_values_mut()
            .filter(|state| has_caught_up(state))
            .for_each(|state| state.is_catching_up = false);
        restart_slots
    }

    /// Cuts off the nodes that failed during the current batch.
    pub(crate) fn apply_unplanned_failures(&mut self) {
        for node in self.next.failed_nodes.drain(..) {
            self.nodes[node.as_usize()].cut_off_slot = Some(self.current_slot);
        }
    }

    /// Notes that no event of `nodes` after the current batch is missing.
    pub fn mark_observed(&mut self, nodes: impl Iterator<Item = NodeId>) {
        nodes.for_each(|node| _ = self.nodes[node.as_usize()].mark_observed(self.current_slot));
        self.update_unobserved_nodes();
    }

    fn update_unobserved_nodes(&mut self) {
        self.unobserved = self.unobserved.iter().filter(|node| self.nodes[node.as_usize()].is_unobserved).collect();
    }

    pub(crate) fn count_honest(&self, nodes: &Bitmap) -> usize {
        nodes.len() - nodes.count_common(&self.byzantine.validators)
    }

    /// Counts the actions of honest nodes in `batch` that satisfy `is_counted`.
    pub(crate) fn count_honest_actions(&self, batch: &SlotBatch, is_counted: impl Fn(&Action) -> bool) -> u64 {
        let counts = batch.histories.iter().map(|history| {
            let actions = history.action_indices.iter().filter(|&&index| is_counted(&batch.actions[index as usize]));
            (actions.count() * self.count_honest(&history.nodes)) as u64
        });
        counts.sum()
    }

    pub fn count_validators(&self, is_counted: impl Fn(NodeId, &NodeState) -> bool) -> usize {
        self.config.iter_validators().zip(self.nodes.iter()).filter(|&(node, state)| is_counted(node, state)).count()
    }

    pub fn list_validators(&self, is_listed: impl Fn(NodeId, &NodeState) -> bool) -> Bitmap {
        let validators = self.config.iter_validators().zip(self.nodes.iter());
        validators.filter(|&(node, state)| is_listed(node, state)).map(|(node, _)| node).collect()
    }

    pub(crate) fn iter_honest_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeState)> {
        (0..).map(NodeId).zip(self.nodes.iter()).filter(|&(node, _)| !self.byzantine.contains(node))
    }

    /// Returns the validators that have been Byzantine or lost disk contents in `slot` or later, or have not reported since a loss.
    pub(crate) fn list_faulty_validators(&self, slot: Slot) -> Bitmap {
        self.list_validators(|_, state| {
            state.was_byzantine_since(slot) || state.has_lost_disk_since(slot) || state.has_pending_disk_loss
        })
    }

    pub fn list_unobserved_validators(&self) -> Bitmap {
        self.list_validators(|node, _| self.unobserved.contains(node))
    }

    pub(crate) fn list_disk_losses(&self) -> Vec<DiskLoss> {
        let validators = self.config.iter_validators().zip(self.nodes.iter());
        let validators = validators.filter(|(_, state)| state.disk_loss_slot == Some(self.current_slot));
        validators
            .map(|(validator, state)| DiskLoss { validator, first_absent_slot: state.first_absent_slot })
            .collect()
    }

    /// Iterates over the validators that found lost shards during the latest batch, each with the lowest slot of those.
    pub(crate) fn iter_shard_losses(&self) -> impl Iterator<Item = (NodeId, Slot)> {
        self.config.iter_validators().zip(self.nodes.iter()).filter_map(|(validator, state)| {
            (state.shard_loss_slot == Some(self.current_slot)).then_some((validator, state.lost_shard_slot))
        })
    }

    /// Returns whether `validator` was running and observed throughout the latest batch.
    pub(crate) fn has_all_events(&self, validator: NodeId) -> bool {
        let state = &self.nodes[validator.as_usize()];
        !state.was_down_since(self.current_slot) && !state.was_unobserved_since(self.current_slot)
    }

    /// Returns the last slot in which `validator` lost any contents of its disk.
    pub(crate) fn get_disk_loss_slot(&self, validator: NodeId) -> Slot {
        let state = &self.nodes[validator.as_usize()];
        state.disk_loss_slot.max(state.shard_loss_slot).unwrap_or_default()
    }

    /// Returns whether `validator` has found a shard lost in `slot` or later, and still lacks one.
    pub(crate) fn has_unrepaired_shard_loss(&self, validator: NodeId, slot: Slot) -> bool {
        self.nodes[validator.as_usize()].shard_loss_slot >= Some(slot) && self.unrepaired.contains(validator)
    }

    /// Returns whether `node` has lost disk contents by the current batch, and has not repaired them before it.
    pub(crate) fn has_unrepaired_loss(&self, node: NodeId) -> bool {
        let state = &self.nodes[node.as_usize()];
        state.future_loss_slot.is_none_or(|slot| slot <= self.current_slot)
            && (state.has_lost_disk_since(self.current_slot)
                || state.has_unrecovered_disk_loss()
                || self.unrepaired.contains(node))
    }

    /// Returns the clause that a finding gains if full link queues dropped messages in `slot` or later.
    pub(crate) fn describe_overload(&self, slot: Slot) -> String {
        let node_count = self.nodes.iter().filter(|state| state.queue_drop_slot >= Some(slot)).count();
        match node_count {
            _ if self.queue_drop_slot < Some(slot) => String::new(),
            // A recording of version 2 does not name the nodes.
            0 => "; links were overloaded".into(),
            _ => format!(
                "; links were overloaded, and dropped messages at {node_count} of {} nodes",
                self.config.get_node_count()
            ),
        }
    }
}
