//! Derives the holders of a payload when it was saved from an audit that read the disks later.
//!
//! Live disks are ahead of the checker by any number of slots. A disk may have gained or lost a shard in that time, and
//! the checker learns of either only in later batches. The verdict therefore waits for the batch in which the disks were
//! read, unless the shards that were both written in time and found suffice.

use crate::{run_history::RunHistory, verdict::PromiseResult};
use slotsim_recording::{PayloadAudit, ShardWrites};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, PayloadId, Slot};
use std::collections::BTreeMap;

#[derive(Default, Saveable)]
pub(super) struct LateAudits {
    /// False if the recording has no [`ShardWrites`]. Each audit is then judged as it is.
    is_enabled: bool,
    /// The validators that have written their shard, by the slot and the payload. It lacks the audited slots.
    writers: BTreeMap<Slot, BTreeMap<PayloadId, Bitmap>>,
    pending: BTreeMap<Slot, PendingAudit>,
}

#[derive(Saveable)]
struct PendingAudit {
    payload: PayloadId,
    audit: PayloadAudit,
    /// The disks were read in this slot or before; `None` until a later batch has a reading of the clock.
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
    pub fn has_pending_audit(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn is_pending(&self, slot: Slot) -> bool {
        self.pending.contains_key(&slot)
    }

    /// Returns the validators that have written their shard of the unaudited `payload`, and have lost no data since.
    fn list_shard_writers(&self, run: &RunHistory, payload: PayloadId) -> Bitmap {
        let writers = self.writers.get(&payload.slot).and_then(|writers| writers.get(&payload));
        let is_intact = |node: &NodeId| !run.timeline.nodes[node.as_usize()].has_lost_disk_since(payload.slot);
        writers.into_iter().flat_map(Bitmap::iter).filter(is_intact).collect()
    }

    /// Returns the writers of a shard of `payload` that are not among `holders`, unless the other writers suffice.
    pub fn list_unconfirmed_writers(&self, run: &RunHistory, payload: PayloadId, holders: &Bitmap) -> Bitmap {
        let writers = self.list_shard_writers(run, payload);
        let unconfirmed = writers.subtract(holders);
        if run.tolerates_any_third(&writers.subtract(&unconfirmed)) { Bitmap::default() } else { unconfirmed }
    }

    pub fn apply_shard_writes(&mut self, writes: &ShardWrites, audited_slot: Slot) {
        let LateAudits { is_enabled, writers, pending } = self;
        *is_enabled = true;
        let undated = pending.values_mut().rev().take_while(|audit| audit.read_slot.is_none());
        undated.for_each(|audit| audit.read_slot = writes.clock_slot);
        for (&payload, validators) in &writes.writers {
            if payload.slot > audited_slot {
                writers.entry(payload.slot).or_default().entry(payload).or_default().union_with(validators);
            } else if let Some(audit) = pending.get_mut(&payload.slot).filter(|audit| audit.payload == payload) {
                audit.later_writers.union_with(&validators.subtract(&audit.writers));
            }
        }
    }

    /// Postpones the verdict on `audit` if later batches can change it.
    pub fn postpone_late_audit(&mut self, run: &RunHistory, audit: &PayloadAudit) {
        let Some(payload) = run.chain.get_proven_payload(audit.slot) else { return };
        let writers = self.list_shard_writers(run, payload);
        self.writers.retain(|&slot, _| slot > audit.slot);
        if !self.is_enabled || !run.is_retained(audit.slot) {
            return;
        }
        let confirmed = writers.subtract(&writers.subtract(&audit.holders));
        if !(audit.is_rebuilt && run.tolerates_any_third(&confirmed)) {
            let (audit, faulty) = (audit.clone(), run.timeline.list_faulty_validators(payload.slot));
            let unobserved = run.timeline.list_validators(|_, state| state.was_unobserved_since(payload.slot));
            let later_writers = Bitmap::default();
            let pending = PendingAudit { payload, audit, read_slot: None, writers, later_writers, faulty, unobserved };
            self.pending.insert(payload.slot, pending);
        }
    }

    /// Returns whether the batches have reached the disks of the first audit. The loss of a disk is reported only when its
    /// validator restarts, so an audit also waits for the validators that are down and whose shard was not found.
    pub fn is_first_audit_decided(&self, run: &RunHistory) -> bool {
        let Some((&slot, pending)) = self.pending.first_key_value() else { return false };
        let undecided_count = run.timeline.count_validators(|node, state| {
            let may_have_written = pending.writers.contains(node) || pending.unobserved.contains(node);
            state.is_down
                && may_have_written
                && !pending.audit.holders.contains(node)
                && !state.has_lost_disk_since(slot)
        });
        let is_read = pending.read_slot.is_some_and(|read_slot| read_slot < run.timeline.current_slot);
        slot <= run.chain.final_slot && is_read && undecided_count == 0
    }

    /// Removes the first audit, and returns it with the holders and the faulty validators of the time of its save. If those
    /// are unknown, it adds missing data to `result` instead.
    pub fn take_first_audit(
        &mut self,
        run: &RunHistory,
        has_all_batches: bool,
        result: &mut PromiseResult,
    ) -> Option<(PayloadAudit, Bitmap)> {
        let (slot, pending) = self.pending.pop_first()?;
        let PendingAudit { audit, writers, later_writers, mut faulty, .. } = pending;
        if !has_all_batches {
            let message = "the run was interrupted before the audit of the payload was decided";
            result.add_missing_data(slot, message.into());
            return None;
        }
        let mut holders = audit.holders.subtract(&later_writers);
        for (node, state) in run.config.iter_validators().zip(run.timeline.nodes.iter()) {
            if state.has_lost_disk_since(slot) || run.timeline.unobserved.contains(node) {
                // The audit read another disk or none, so the event log decides. It may be lost too.
                if writers.contains(node) {
                    holders.insert(node);
                } else if pending.unobserved.contains(node) {
                    faulty.insert(node);
                }
            }
        }
        let possible_holders =
            holders.iter().chain(pending.unobserved.iter().filter(|&it| run.config.is_validator(it)));
        let were_shards_lost = !audit.is_rebuilt && !run.config.can_rebuild(&audit.holders);
        if run.config.can_rebuild(&possible_holders.collect())
            && (were_shards_lost || !run.config.can_rebuild(&holders))
        {
            let message = "disks with shards of the payload were lost before the audit read them";
            result.add_missing_data(slot, message.into());
            None
        } else {
            Some((PayloadAudit { holders, ..audit }, faulty))
        }
    }
}
