//! Derives the holders of a payload when it was saved from an audit that read the disks later.
//!
//! Live disks are ahead of the checker by any number of slots. A disk may have gained or lost a shard in that time, and
//! the checker learns of either only in later frames. The verdict therefore waits for the frame in which the disks were
//! read, unless the shards that were both written in time and found suffice.

use super::Checker;
use crate::recording::{PayloadAudit, ShardWrites};
use slotsim_types::{Bitmap, NodeId, PayloadId, Slot};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct LateAudits {
    /// False if the recording has no [`ShardWrites`]. Each audit is then judged as it is.
    is_enabled: bool,
    /// The validators that have written their shard, by the slot and the payload. It lacks the audited slots.
    writers: BTreeMap<Slot, BTreeMap<PayloadId, Bitmap>>,
    pending: BTreeMap<Slot, PendingAudit>,
}

struct PendingAudit {
    payload: PayloadId,
    audit: PayloadAudit,
    /// The disks were read in this slot or before; `None` until a later frame has a reading of the clock.
    read_slot: Option<Slot>,
    /// The validators that had written their shard when the payload was saved, and had lost no data since its slot.
    writers: Bitmap,
    /// The others that wrote it afterwards.
    later_writers: Bitmap,
    /// The validators that had been Byzantine or lost data between the payload's slot and its save.
    faulty: Bitmap,
    /// The validators whose events of that time may be lost.
    unobserved: Bitmap,
}

impl LateAudits {
    pub fn is_pending(&self, slot: Slot) -> bool {
        self.pending.contains_key(&slot)
    }
}

impl Checker {
    /// Returns the validators that have written their shard of the unaudited `payload`, and have lost no data since.
    fn list_shard_writers(&self, payload: PayloadId) -> Bitmap {
        let writers = self.late_audits.writers.get(&payload.slot).and_then(|writers| writers.get(&payload));
        let is_intact = |node: &NodeId| !self.nodes[node.as_usize()].has_lost_disk_since(payload.slot);
        writers.into_iter().flat_map(Bitmap::iter).filter(is_intact).collect()
    }

    /// Returns the writers of a shard of `payload` that are not among `holders`, unless the other writers suffice.
    pub fn list_unconfirmed_writers(&self, payload: PayloadId, holders: &Bitmap) -> Bitmap {
        let writers = self.list_shard_writers(payload);
        let unconfirmed = writers.subtract(holders);
        if self.tolerates_any_third(&writers.subtract(&unconfirmed)) { Bitmap::default() } else { unconfirmed }
    }

    pub(super) fn apply_shard_writes(&mut self, writes: &ShardWrites) {
        let LateAudits { is_enabled, writers, pending } = &mut self.late_audits;
        *is_enabled = true;
        let undated = pending.values_mut().rev().take_while(|audit| audit.read_slot.is_none());
        undated.for_each(|audit| audit.read_slot = writes.clock_slot);
        for (&payload, validators) in &writes.writers {
            if payload.slot > self.audited_slot {
                writers.entry(payload.slot).or_default().entry(payload).or_default().union_with(validators);
            } else if let Some(audit) = pending.get_mut(&payload.slot).filter(|audit| audit.payload == payload) {
                audit.later_writers.union_with(&validators.subtract(&audit.writers));
            }
        }
    }

    /// Postpones the verdict on `audit` if later frames can change it.
    pub(super) fn postpone_late_audit(&mut self, audit: &PayloadAudit) {
        let Some(payload) = self.chain.get_proven_payload(audit.slot) else { return };
        let writers = self.list_shard_writers(payload);
        self.late_audits.writers.retain(|&slot, _| slot > audit.slot);
        if !self.late_audits.is_enabled || !self.is_retained(audit.slot) {
            return;
        }
        let confirmed = writers.subtract(&writers.subtract(&audit.holders));
        if !(audit.is_rebuilt && self.tolerates_any_third(&confirmed)) {
            let (audit, faulty) = (audit.clone(), self.list_faulty_validators(payload.slot));
            let unobserved = self.list_validators(|_, state| state.was_unobserved_since(payload.slot));
            let later_writers = Bitmap::default();
            let pending = PendingAudit { payload, audit, read_slot: None, writers, later_writers, faulty, unobserved };
            self.late_audits.pending.insert(payload.slot, pending);
        }
    }

    /// Judges the audits whose disks the frames have caught up with. The loss of a disk is reported only when its
    /// validator restarts, so an audit also waits for the validators that are down and whose shard was not found.
    pub(super) fn check_late_audits(&mut self) {
        while let Some((&slot, pending)) = self.late_audits.pending.first_key_value() {
            let undecided_count = self.count_validators(|node, state| {
                let may_have_written = pending.writers.contains(node) || pending.unobserved.contains(node);
                state.is_down
                    && may_have_written
                    && !pending.audit.holders.contains(node)
                    && !state.has_lost_disk_since(slot)
            });
            let is_read = pending.read_slot.is_some_and(|read_slot| read_slot < self.current_slot);
            if slot > self.final_slot || !is_read || undecided_count > 0 {
                return;
            }
            self.check_first_late_audit(true);
        }
    }

    /// Judges the remaining audits. Unless the run `is_complete`, frames that could explain a shortage are missing.
    pub(super) fn finish_late_audits(&mut self, is_complete: bool) {
        while !self.late_audits.pending.is_empty() {
            self.check_first_late_audit(is_complete);
        }
    }

    fn check_first_late_audit(&mut self, has_all_frames: bool) {
        let Some((slot, pending)) = self.late_audits.pending.pop_first() else { return };
        let PendingAudit { audit, writers, later_writers, mut faulty, .. } = pending;
        if !has_all_frames {
            let message = "the run was interrupted before the audit of the payload was decided";
            return self.promises.availability.add_missing_data(slot, message.into());
        }
        let mut holders = audit.holders.subtract(&later_writers);
        for (node, state) in self.config.iter_validators().zip(&self.nodes) {
            if state.has_lost_disk_since(slot) || self.unobserved.contains(node) {
                // The audit read another disk or none, so the event log decides. It may be lost too.
                if writers.contains(node) {
                    holders.insert(node);
                } else if pending.unobserved.contains(node) {
                    faulty.insert(node);
                }
            }
        }
        let unknown_count = pending.unobserved.subtract(&holders).len();
        let were_shards_lost = !audit.is_rebuilt && audit.holders.len() < self.witness_threshold;
        if holders.len() + unknown_count >= self.witness_threshold
            && (were_shards_lost || holders.len() < self.witness_threshold)
        {
            let message = "disks with shards of the payload were lost before the audit read them";
            self.promises.availability.add_missing_data(slot, message.into());
        } else {
            self.check_saved_payload(&PayloadAudit { holders, ..audit }, &faulty);
        }
    }
}
