//! Promise 3: every proven payload stays retrievable while up to a third of the validators are down.

use super::Checker;
use crate::recording::PayloadAudit;
use slotsim_types::{Bitmap, Slot};

const SAVE_OCCASION: &str = "when it was saved";
const FINAL_HOLDINGS: &str = "final_holdings";

impl Checker {
    /// Returns whether validators must still hold their shards of `slot`. Disks may be a slot ahead of the reports.
    pub fn is_retained(&self, slot: Slot) -> bool {
        self.config.custody_retention_slots.is_none_or(|slot_count| slot + slot_count > self.saved_slot + 1)
    }

    /// Checks what the audit found when the proven `slot` was saved.
    pub(super) fn check_payload_audit(&mut self, slot: Slot, audit: Option<&PayloadAudit>) {
        let Some(audit) = audit else {
            return self.promises.availability.add_missing_data(slot, "the payload was not audited".into());
        };
        self.promises.availability.add_examined("rebuilt_payloads", u64::from(audit.is_rebuilt));
        if !self.late_audits.is_pending(slot) {
            if self.is_retained(slot) {
                self.check_rebuild(audit, &self.list_faulty_validators(slot), SAVE_OCCASION);
            }
            self.check_payload_validity(audit);
        }
    }

    /// Checks an audit with the holders, and the `faulty` validators, of the time at which its slot was saved.
    pub(super) fn check_saved_payload(&mut self, audit: &PayloadAudit, faulty: &Bitmap) {
        self.check_rebuild(audit, faulty, SAVE_OCCASION);
        self.check_payload_validity(audit);
    }

    fn check_payload_validity(&mut self, audit: &PayloadAudit) {
        let slot = audit.slot;
        if !audit.is_rebuilt && self.custody.lost_slots.contains(&slot) {
            let message =
                format!("the payload could not be rebuilt when it was saved, with {} holders", audit.holders.len());
            self.promises.validity.add_violation(slot, message);
        }
    }

    /// Checks an audit that was made after the run, which ended with the shards of `final_holders`.
    pub fn check_repeated_audit(&mut self, audit: &PayloadAudit, final_holders: Option<&Bitmap>) {
        let Some(saved) = self.chain.get_slot(audit.slot).filter(|_| self.is_retained(audit.slot)) else { return };
        let expected = saved.record.post_state;
        self.promises.availability.add_examined("payloads_read_again", 1);
        self.check_rebuild(audit, &self.list_faulty_validators(audit.slot), "after the run");
        if let Some(node) = final_holders.into_iter().flat_map(Bitmap::iter).find(|&node| !audit.holders.contains(node))
        {
            let message = format!("the store of validator {node} lacks a shard that it had at the end of the run");
            self.promises.availability.add_missing_data(audit.slot, message);
        }
        if let Some(root) = audit.post_state {
            self.check_post_state(audit.slot, root, expected);
        }
    }

    fn check_rebuild(&mut self, audit: &PayloadAudit, faulty: &Bitmap, occasion: &str) {
        self.check_holders(audit.slot, &audit.holders, faulty, occasion);
        let holder_count = audit.holders.len();
        if !audit.is_rebuilt && holder_count >= self.witness_threshold && self.custody.lost_slots.insert(audit.slot) {
            let message = format!("payload lost: the shards of {holder_count} holders did not rebuild it {occasion}");
            self.promises.availability.add_violation(audit.slot, message);
        }
    }

    pub(super) fn check_final_holders(&mut self, slot: Slot, holders: &Bitmap) {
        self.promises.availability.add_examined(FINAL_HOLDINGS, 1);
        self.check_holders(slot, holders, &self.list_faulty_validators(slot), "at the end of the run");
    }

    pub(super) fn check_final_holdings_count(&mut self) {
        let expected = self.iter_retained_payloads().count() as u64;
        let found = self.promises.availability.examined.get(FINAL_HOLDINGS).copied().unwrap_or(0);
        if found < expected {
            let message = format!("final holders were recorded for {found} of {expected} payloads");
            self.promises.availability.add_missing_data(self.saved_slot, message);
        }
    }

    pub fn iter_retained_payloads(&self) -> impl Iterator<Item = slotsim_types::PayloadId> {
        let slots = (1..=self.saved_slot.0).map(Slot).filter(|&slot| self.is_retained(slot));
        slots.filter_map(|slot| self.chain.get_proven_payload(slot))
    }

    /// Returns whether W honest `holders` remain with any third of the validators down.
    pub fn tolerates_any_third(&self, holders: &Bitmap) -> bool {
        self.count_honest(holders) >= self.witness_threshold + self.config.validator_count as usize / 3
    }

    /// Requires W holders. While fewer than W validators are faulty, it also requires W honest holders to remain when
    /// the rest of a third is down (P3, P4).
    fn check_holders(&mut self, slot: Slot, holders: &Bitmap, faulty: &Bitmap, occasion: &str) {
        let holder_count = self.count_honest(holders);
        let third = self.config.validator_count as usize / 3;
        if self.tolerates_any_third(holders) || self.custody.lost_slots.contains(&slot) {
            return;
        }
        let lost_disks = self.list_validators(|node, state| {
            state.has_lost_disk_since(slot) && faulty.contains(node) && !holders.contains(node)
        });
        let faulty =
            self.list_validators(|node, _| faulty.contains(node) || self.has_unrepaired_shard_loss(node, slot));
        let faulty_count = self.count_honest(&faulty.subtract(holders)) + self.byzantine.len();
        let required_count = self.witness_threshold + third.saturating_sub(faulty_count);
        // The audit of a save can be judged after losses that never coincided, and the frames have counted those that did.
        if self.excesses.is_empty() && (occasion != SAVE_OCCASION || holders.len() < self.witness_threshold) {
            self.check_faulty_validators(&lost_disks, &Bitmap::default());
        }
        if holders.len() < self.witness_threshold {
            self.add_lost_payload(slot, holders, occasion);
        } else if holder_count < required_count && faulty_count < self.witness_threshold {
            let message = format!(
                "{holder_count} honest validators held a shard {occasion}; with {faulty_count} faulty, {required_count} are required"
            );
            self.promises.availability.add_violation(slot, message);
        }
    }
}
