//! Promise 5: every restarted honest node catches up to the same records.

use super::{Checker, NodeState, describe_node};
use crate::{RecoveryTimes, recording::Frame, statistics::compute_percentiles};
use slotsim_types::Slot;
use std::collections::BTreeMap;

/// A node must have recovered once this many slots have been saved after its restart. With fewer, the run ended too
/// early to tell.
const RECOVERY_LIMIT_SLOTS: u64 = 5;

/// How many restarts took each number of slots.
#[derive(Default)]
pub(super) struct RecoveryCounts {
    pub caught_up: BTreeMap<u64, u64>,
    signing: BTreeMap<u64, u64>,
    /// [`RecoveryTimes::delayed_signing`], by restart slot.
    delayed_signing: BTreeMap<u64, u64>,
    /// Restarts after which the node restarted again before it had caught up.
    pub interrupted_count: u64,
}

impl RecoveryCounts {
    pub fn add_signing_time(&mut self, restart_slot: Slot, slot_count: u64) {
        *self.signing.entry(slot_count).or_default() += 1;
        if slot_count > super::failures::RECOVERY_SLOTS {
            let max_slot_count = self.delayed_signing.entry(restart_slot.0).or_default();
            *max_slot_count = slot_count.max(*max_slot_count);
        }
    }
}

impl Checker {
    pub(super) fn get_recovery_times(&self) -> RecoveryTimes {
        let RecoveryCounts { caught_up, signing, delayed_signing, interrupted_count } = &self.recovery_counts;
        let [caught_up, signing] = [caught_up, signing]
            .map(|counts| compute_percentiles(counts.iter().map(|(&slots, &count)| (slots as f64, count))));
        let pending_count = self.nodes.iter().filter(|state| state.is_catching_up).count() as u64;
        let delayed_signing = Vec::from_iter(delayed_signing.clone());
        RecoveryTimes { caught_up, unfinished_count: interrupted_count + pending_count, signing, delayed_signing }
    }

    /// Records the faults and queue drops of `frame`, after which a node may need longer to recover.
    pub(super) fn record_impairments(&mut self, frame: &Frame) {
        if frame.faults.is_communication_impaired {
            self.impaired_slot = Some(frame.slot);
        }
        if frame.get_queue_drop_count() > Some(0) {
            self.queue_drop_slot = Some(frame.slot);
        }
        // A restart discards the fsyncs of earlier frames.
        self.record_discarded_fsyncs(frame);
        let has_restarted =
            |index| self.nodes.get(index).is_some_and(|it: &NodeState| it.restart_slot == Some(frame.slot));
        self.fsync_end_slots.retain(|node, _| !has_restarted(node.as_usize()));
        for (end_slot, nodes) in std::mem::take(&mut self.next_fsync_end_slots) {
            for node in nodes.iter() {
                let slot = self.fsync_end_slots.entry(node).or_default();
                *slot = end_slot.max(*slot);
            }
        }
        // It can also discard those of this frame.
        self.record_discarded_fsyncs(frame);
    }

    /// Returns the clause that a finding gains if full link queues dropped messages in `slot` or later.
    pub(super) fn describe_overload(&self, slot: Slot) -> String {
        let node_count = self.nodes.iter().filter(|state| state.queue_drop_slot >= Some(slot)).count();
        match node_count {
            _ if self.queue_drop_slot < Some(slot) => String::new(),
            // A recording of version 2 does not name the nodes.
            0 => "; links were overloaded".into(),
            _ => format!("; links were overloaded, and dropped messages at {node_count} of {} nodes", self.nodes.len()),
        }
    }

    /// Notes, at the end of a frame, which nodes have caught up.
    pub(super) fn update_recovery(&mut self) {
        for state in self.nodes.iter_mut().filter(|state| state.is_catching_up && !state.is_down) {
            if state.saved_slot >= self.saved_slot && !state.is_lagging {
                state.is_catching_up = false;
                let slot_count = (self.current_slot - state.restart_slot.unwrap_or_default().0).0;
                *self.recovery_counts.caught_up.entry(slot_count).or_default() += 1;
            }
        }
    }

    /// Reports missing data for each node that became unobserved while running, and that no unplanned failure accounts for.
    pub(super) fn check_unobserved_nodes(&mut self) {
        for node in self.unobserved.iter().filter(|&node| !self.failures.is_node_pending(node)) {
            let state = &self.nodes[node.as_usize()];
            // Only a node that has stopped loses its disk, as on a lost host.
            let loss_slot = state.log_loss_slot.filter(|&slot| !state.has_lost_disk_since(slot));
            if let Some(slot) = loss_slot.filter(|_| state.saved_slot.0 < self.slot_count) {
                let message =
                    format!("the events of {} are missing from slot {slot} on", describe_node(&self.config, node));
                self.promises.agreement.add_missing_data(state.saved_slot + 1, message);
            }
        }
    }

    /// Requires every honest node that is up at the end to have reported every saved slot of the run.
    pub(super) fn check_final_records(&mut self) {
        let last_slot = self.saved_slot.min(Slot(self.slot_count));
        let mut promises = std::mem::take(&mut self.promises);
        for (node, state) in self.iter_honest_nodes().filter(|(_, state)| !state.is_down) {
            let name = describe_node(&self.config, node);
            let message = if state.saved_slot < last_slot {
                format!("{name} reported records up to slot {}, of {last_slot}", state.saved_slot)
            } else if state.is_recovering {
                format!("{name} did not sign again")
            } else if state.is_catching_up && state.is_lagging {
                // The time of a replay grows with the history, so no fixed limit makes this a violation.
                let message = format!("{name} had not regained its execution state when the run ended");
                promises.recovery.add_missing_data(state.restart_slot.unwrap_or_default(), message);
                continue;
            } else {
                promises.recovery.add_examined("caught_up_nodes", u64::from(state.restart_slot.is_some()));
                continue;
            };
            let Some(restart_slot) = state.restart_slot else {
                promises.agreement.add_missing_data(state.saved_slot + 1, message);
                continue;
            };
            let message =
                format!("{message} after its restart in slot {restart_slot}{}", self.describe_overload(restart_slot));
            let impaired_slots = [self.impaired_slot, self.queue_drop_slot, self.fsync_end_slots.get(&node).copied()];
            let unimpaired_slot = impaired_slots.into_iter().flatten().fold(restart_slot, Slot::max);
            if self.saved_slot >= unimpaired_slot + RECOVERY_LIMIT_SLOTS {
                promises.recovery.add_violation(restart_slot, message);
            } else {
                promises.recovery.add_missing_data(restart_slot, message);
            }
        }
        self.promises = promises;
    }
}
