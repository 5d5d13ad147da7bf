//! Keeps what the audits found about lost disks: who has not repaired its shards, and which payloads are lost.

use super::Checker;
use crate::recording::CustodyAudit;
use slotsim_types::{Bitmap, NodeId, Slot};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Custody {
    /// Validators that lost disk contents and still lacked a shard at the latest audit.
    pub unrepaired: Bitmap,
    /// The proven payloads that had fewer than W shards at any time before their expiry.
    pub lost_slots: BTreeSet<Slot>,
}

/// A validator whose disk lost data during the latest frame, or that restarted on such a disk.
pub(crate) struct DiskLoss {
    pub validator: NodeId,
    /// The restarted validator had no shard of this slot or a later one; `None` before the restart.
    pub first_absent_slot: Option<Slot>,
}

impl Checker {
    pub fn list_disk_losses(&self) -> Vec<DiskLoss> {
        let validators = self.config.iter_validators().zip(&self.nodes);
        let validators = validators.filter(|(_, state)| state.disk_loss_slot == Some(self.current_slot));
        validators
            .map(|(validator, state)| DiskLoss { validator, first_absent_slot: state.first_absent_slot })
            .collect()
    }

    /// Iterates over the validators that found lost shards during the latest frame, each with the lowest slot of those.
    pub fn iter_shard_losses(&self) -> impl Iterator<Item = (NodeId, Slot)> {
        self.config.iter_validators().zip(&self.nodes).filter_map(|(validator, state)| {
            (state.shard_loss_slot == Some(self.current_slot)).then_some((validator, state.lost_shard_slot))
        })
    }

    /// Returns whether `validator` was running and observed throughout the latest frame.
    pub fn has_all_events(&self, validator: NodeId) -> bool {
        let state = &self.nodes[validator.as_usize()];
        !state.was_down_since(self.current_slot) && !state.was_unobserved_since(self.current_slot)
    }

    /// Returns the last slot in which `validator` lost any contents of its disk.
    pub fn get_disk_loss_slot(&self, validator: NodeId) -> Slot {
        let state = &self.nodes[validator.as_usize()];
        state.disk_loss_slot.max(state.shard_loss_slot).unwrap_or_default()
    }

    /// Returns whether `validator` has found a shard lost in `slot` or later, and still lacks one.
    pub(super) fn has_unrepaired_shard_loss(&self, validator: NodeId, slot: Slot) -> bool {
        self.nodes[validator.as_usize()].shard_loss_slot >= Some(slot) && self.custody.unrepaired.contains(validator)
    }

    pub(super) fn apply_custody_audit(&mut self, audit: &CustodyAudit) {
        if !audit.unrepaired.subtract(&self.custody.unrepaired).is_empty() {
            self.custody.unrepaired.union_with(&audit.unrepaired);
            self.check_fault_model();
        }
        self.custody.unrepaired = audit.unrepaired.clone();
        let occasion = format!("after the disk losses of slot {}", self.current_slot);
        for (slot, holders) in &audit.lost_payloads {
            if holders.len() < self.witness_threshold {
                self.add_lost_payload(*slot, holders, &occasion);
            } else {
                let message = format!("the payload expired before the audit could count its shards {occasion}");
                self.promises.availability.add_missing_data(*slot, message);
            }
        }
    }

    /// Records that the shards of `holders`, which are fewer than W, were all that remained of the payload of `slot`.
    pub(super) fn add_lost_payload(&mut self, slot: Slot, holders: &Bitmap, occasion: &str) {
        let (holder_count, required_count) = (holders.len(), self.witness_threshold);
        let unread_nodes = self.unread_disks.get(&slot).unwrap_or(&self.unobserved);
        let is_unread = |node| self.unobserved.contains(node) && unread_nodes.contains(node);
        let unread_count = self.count_validators(|node, _| is_unread(node) && !holders.contains(node));
        if holder_count + unread_count >= required_count {
            let message = format!("the disks of {unread_count} validators could not be read {occasion}");
            self.promises.availability.add_missing_data(slot, message);
        } else if self.custody.lost_slots.insert(slot) {
            let message =
                format!("payload lost: {holder_count} shards remained {occasion}, and {required_count} are required");
            self.promises.availability.add_violation(slot, message);
        }
    }
}
