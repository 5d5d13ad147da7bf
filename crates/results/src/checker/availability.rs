//! Promise 3: every proven payload stays retrievable while up to a third of the validators are down.

use super::{Checker, describe_node};
use crate::{
    RetrievalResult, SlotRow,
    evidence::{CounterKind, Frame, PayloadAudit},
    histogram::to_milliseconds,
};
use slotsim_types::{Bitmap, Slot};

/// A retrieval may take this many slots, so its failure is excused by a fault up to this long before.
const RETRIEVAL_WINDOW_SLOTS: u64 = 16;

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
        self.check_rebuild(audit, "when it was saved");
    }

    /// Checks an audit that was made after the run. Once a payload has expired, later ones cannot be executed.
    pub fn check_repeated_audit(&mut self, audit: &PayloadAudit) {
        let Some(saved) = self.chain.get_slot(audit.slot).filter(|_| self.is_retained(audit.slot)) else { return };
        let expected = saved.record.post_state;
        self.promises.availability.add_examined("payloads_read_again", 1);
        self.check_rebuild(audit, "after the run");
        if let Some(root) = audit.post_state {
            self.check_post_state(audit.slot, root, expected);
        }
    }

    fn check_rebuild(&mut self, audit: &PayloadAudit, occasion: &str) {
        let is_promised = self.is_retained(audit.slot) && self.check_holders(audit.slot, &audit.holders, occasion);
        if is_promised && !audit.is_rebuilt {
            let message = format!("the payload could not be rebuilt {occasion}, with {} holders", audit.holders.len());
            self.promises.availability.add_violation(audit.slot, message.clone());
            self.promises.validity.add_violation(audit.slot, message);
        }
    }

    pub(super) fn check_final_holders(&mut self, slot: Slot, holders: &Bitmap) {
        self.promises.availability.add_examined(FINAL_HOLDINGS, 1);
        self.check_holders(slot, holders, "at the end of the run");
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

    /// Requires W honest holders to remain when the rest of a third is down besides the faulty validators (P3, P4).
    /// Returns false if so many are faulty that the promise does not apply.
    fn check_holders(&mut self, slot: Slot, holders: &Bitmap, occasion: &str) -> bool {
        let holder_count = self.count_honest(holders);
        let third = self.config.validator_count as usize / 3;
        if holder_count >= self.witness_threshold + third {
            return true;
        }
        let faulty_count = self.count_validators(|node, state| {
            self.byzantine.contains(node) || (state.has_lost_disk_since(slot) && !holders.contains(node))
        });
        if faulty_count >= self.witness_threshold {
            self.fault_model_exceeded_in_slot.get_or_insert(self.current_slot);
            return false;
        }
        let required_count = self.witness_threshold + third.saturating_sub(faulty_count);
        if holder_count < required_count {
            let message = format!(
                "{holder_count} honest validators held a shard {occasion}; with {faulty_count} faulty, {required_count} are required"
            );
            self.promises.availability.add_violation(slot, message);
        }
        true
    }

    /// Records the faults and queue drops of `frame` that can excuse a failed retrieval or a slow recovery.
    pub(super) fn record_impairments(&mut self, frame: &Frame) {
        if frame.faults.is_communication_impaired {
            self.impaired_slot = Some(frame.slot);
        }
        match frame.get_queue_drop_count() {
            None => self.uncounted_drop_slot = Some(frame.slot),
            Some(0) => {}
            Some(_) => self.queue_drop_slot = Some(frame.slot),
        }
        self.retrieval_drop_slots.retain(|_, drop_slot| *drop_slot + RETRIEVAL_WINDOW_SLOTS >= frame.slot);
        for (&(slot, kind), &count) in &frame.counters {
            if kind == CounterKind::RetrievalQueueDrops && count > 0 {
                self.retrieval_drop_slots.insert(slot, frame.slot);
            }
        }
    }

    /// Evidence version 1 has no queue drops. So that its runs keep their verdicts, a payload that is a whole slot
    /// beyond the delay bound counts there as impaired communication.
    pub(super) fn infer_uncounted_drops(&mut self, row: &SlotRow) {
        let limit_ms = self.statistics.slots.delay_bound.bound_ms + to_milliseconds(self.config.timing.slot_duration);
        let slot = Some(Slot(row.slot));
        if slot <= self.uncounted_drop_slot && row.payload_delay_ms.is_some_and(|delay| delay > limit_ms) {
            self.impaired_slot = self.impaired_slot.max(slot);
        }
    }

    /// A wrong payload from an honest node is always a violation, and a failure is one within the fault model.
    pub(super) fn check_retrievals(&mut self, frame: &Frame) {
        for &(node, slot, result) in frame.retrievals.iter().filter(|(node, ..)| !self.byzantine.contains(*node)) {
            self.promises.availability.add_examined("client_retrievals", 1);
            let name = describe_node(&self.config, node);
            let message = match result {
                RetrievalResult::Wrong => format!("{name} returned a wrong payload to a client"),
                RetrievalResult::Failed if self.is_retrieval_promised(node, slot) => {
                    format!("{name} failed to return the payload in slot {}, with at most a third down", frame.slot)
                }
                RetrievalResult::Failed => {
                    self.promises.availability.add_examined("excused_retrievals", 1);
                    continue;
                }
                RetrievalResult::Correct => continue,
            };
            self.promises.availability.add_violation(slot, message);
        }
    }

    fn is_retrieval_promised(&self, node: slotsim_types::NodeId, slot: Slot) -> bool {
        let is_recent =
            |slot: Option<Slot>| slot.is_some_and(|slot| slot + RETRIEVAL_WINDOW_SLOTS >= self.current_slot);
        let was_down = |state: &super::NodeState| state.is_down || is_recent(state.restart_slot);
        let down_count = self.count_validators(|node, state| {
            was_down(state) || state.has_lost_disk_since(slot) || self.byzantine.contains(node)
        });
        // A full queue that accepts the node's requests or their responses still delays them beyond their timeouts.
        let can_retrieve = |state: &super::NodeState| {
            !was_down(state) && state.saved_slot >= slot && !is_recent(state.queue_drop_slot)
        };
        self.nodes.get(node.as_usize()).is_some_and(can_retrieve)
            && self.chain.get_proven_payload(slot).is_some()
            && self.is_retained(slot)
            && !is_recent(self.impaired_slot)
            && !self.retrieval_drop_slots.contains_key(&slot)
            && down_count <= self.config.validator_count as usize / 3
    }
}
