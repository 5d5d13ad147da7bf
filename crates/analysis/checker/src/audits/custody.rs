//! Follows lost disks until their shards are repaired, and finds the payloads that a loss destroys.
//!
//! Its cost follows the losses: a run without one reads nothing, each lost disk is read once, and all disks are read
//! only for a payload whose holders may have fallen below W.

use crate::{
    audits::payloads::list_snapshots,
    availability::retrievals::MAX_RETRIEVAL_SLOTS,
    checker::Checker,
    disks::{Audit, DiskTime},
    timeline::DiskLoss,
};
use slotsim_recording::{CustodyAudit, OpenBatch, PayloadAudit};
use slotsim_state::{ChunkedVec, Saveable};
use slotsim_types::{Bitmap, Config, NodeId, PayloadId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// An audit that is at most this many slots after its batch has read the disks of that batch.
const MAX_TIMELY_AUDIT_SLOTS: u64 = 3;

#[derive(Default, Saveable)]
pub struct CustodyAuditor {
    /// Indexed by slot: the stake of the holders of its payload when it was saved. Before a `resume`: those at its next audit, and 0 until then.
    holder_stakes: ChunkedVec<u32>,
    /// The unrepaired validators, by the first slot for which they are not known to hold their shard.
    cursors: BTreeMap<Slot, Bitmap>,
    /// For each of the latest batches, the validators that repaired their shard of each slot.
    repairs: BTreeMap<Slot, BTreeMap<Slot, Bitmap>>,
    /// For each retained slot, the validators that reported their shard lost and cannot have repaired it since.
    reported_losses: BTreeMap<Slot, Bitmap>,
    /// For each retained slot, the validators that restarted without their shard and cannot have written it since. It is
    /// kept only if the disks are ahead of the checker.
    erased_shards: BTreeMap<Slot, Bitmap>,
    /// [`OpenBatch::shard_writers`] of the latest batch, if the disks are ahead of the checker.
    pub shard_writers: Option<BTreeMap<PayloadId, Bitmap>>,
    /// [`OpenBatch::complete_validators`] of the latest batch, if the disks are ahead of the checker.
    pub complete_validators: BTreeMap<Slot, Bitmap>,
}

impl CustodyAuditor {
    /// Continues with the unrepaired validators that `checker` knows. The audit of its last batch may be cut off.
    pub fn resume(checker: &Checker) -> CustodyAuditor {
        let damaged = checker.run.timeline.list_disk_losses().into_iter().map(|loss| loss.validator);
        let unrepaired = checker.run.timeline.unrepaired.iter().chain(damaged).collect();
        CustodyAuditor { cursors: [(Slot(1), unrepaired)].into(), ..Default::default() }
    }

    pub fn add_payload(&mut self, config: &Config, audit: &PayloadAudit) {
        self.holder_stakes.extend((self.holder_stakes.len() as u64..audit.slot.0).map(|_| 0));
        self.holder_stakes.push(config.sum_stake(&audit.holders) as u32);
    }

    pub fn add_repairs(&mut self, batch_slot: Slot, repairs: BTreeMap<Slot, Bitmap>) {
        self.repairs.retain(|&slot, _| slot + MAX_RETRIEVAL_SLOTS >= batch_slot);
        self.repairs.insert(batch_slot, repairs);
    }

    /// Returns the `holders` of the payload of `slot`, without those that repaired their shard in `first_slot` or later.
    pub fn filter_holders_since(&self, holders: Bitmap, slot: Slot, first_slot: Slot) -> Bitmap {
        let repairs = self.repairs.range(first_slot..).filter_map(|(_, repairs)| repairs.get(&slot));
        repairs.fold(holders, |holders, repairers| holders.subtract(repairers))
    }

    /// Audits the disks after a batch, before which every slot up to `saved_slot` was saved. Returns `None` if it finds
    /// nothing that `checker` does not know.
    pub fn audit_batch(&mut self, checker: &Checker, saved_slot: Slot, audit: &mut dyn Audit) -> Option<CustodyAudit> {
        let losses = checker.run.timeline.list_disk_losses();
        if !losses.is_empty() {
            let damaged: Bitmap = losses.iter().map(|loss| loss.validator).collect();
            self.cursors.values_mut().for_each(|validators| *validators = validators.subtract(&damaged));
            self.cursors.entry(Slot(1)).or_default().union_with(&damaged);
        }
        checker.run.timeline.iter_shard_losses().for_each(|(validator, slot)| self.rewind_cursor(validator, slot));
        self.update_reported_losses(checker, saved_slot);
        self.update_erased_shards(checker, &losses, saved_slot);
        let lost_payloads = self.find_lost_payloads(checker, &losses, saved_slot, audit);
        self.advance_cursors(checker, audit);
        let unrepaired: Bitmap = self.cursors.values().flat_map(Bitmap::iter).collect();
        (unrepaired != checker.run.timeline.unrepaired || !lost_payloads.is_empty())
            .then_some(CustodyAudit { unrepaired, lost_payloads })
    }

    /// Puts the cursor of `validator` at `slot`, unless it is at an earlier one.
    fn rewind_cursor(&mut self, validator: NodeId, slot: Slot) {
        if !self.cursors.range(..=slot).any(|(_, validators)| validators.contains(validator)) {
            let rewound = Bitmap::from_iter([validator]);
            self.cursors.values_mut().for_each(|validators| *validators = validators.subtract(&rewound));
            self.cursors.entry(slot).or_default().insert(validator);
        }
    }

    fn update_reported_losses(&mut self, checker: &Checker, saved_slot: Slot) {
        let Some(slot_count) = checker.run.config.custody_retention_slots else { return };
        for (validator, slot) in checker.run.timeline.iter_shard_losses() {
            self.reported_losses.entry(slot).or_default().insert(validator);
        }
        let repairs = self.repairs.last_key_value().map(|(_, repairs)| repairs);
        self.reported_losses.retain(|&slot, validators| {
            let repairers = repairs.and_then(|repairs| repairs.get(&slot));
            let is_repaired = |node| repairers.is_some_and(|repairers| repairers.contains(node));
            *validators = validators
                .iter()
                .filter(|&node| !is_repaired(node) && checker.run.timeline.has_all_events(node))
                .collect();
            !validators.is_empty() && slot + slot_count > saved_slot
        });
    }

    fn update_erased_shards(&mut self, checker: &Checker, losses: &[DiskLoss], saved_slot: Slot) {
        let Some((slot_count, writers)) = checker.run.config.custody_retention_slots.zip(self.shard_writers.take())
        else {
            return self.erased_shards.clear();
        };
        let first_slot = saved_slot + 1 - slot_count;
        if !self.erased_shards.is_empty() {
            let unobserved = checker
                .run
                .config
                .iter_validators()
                .filter(|&node| !checker.run.timeline.has_all_events(node))
                .collect();
            self.erased_shards.retain(|&slot, validators| {
                *validators = validators.subtract(&unobserved);
                !validators.is_empty() && slot >= first_slot
            });
        }
        if !losses.is_empty() {
            let slots = (first_slot.0..=saved_slot.0).map(Slot);
            for slot in slots.filter(|&slot| checker.run.chain.get_proven_payload(slot).is_some()) {
                self.erased_shards.entry(slot).or_default().union_with(&list_former_holders(losses, slot, saved_slot));
            }
        }
        for (payload, writers) in writers {
            self.erased_shards.entry(payload.slot).and_modify(|validators| *validators = validators.subtract(&writers));
        }
    }

    /// A restarted validator may have repaired shards by the time of the audit, from a payload that a node still had
    /// in memory. Those of saved payloads that it certainly lacked at its restart therefore do not count.
    ///
    /// The disks may have deleted the shards of a payload that expired after the batch. Only the events then count.
    fn find_lost_payloads(
        &mut self,
        checker: &Checker,
        losses: &[DiskLoss],
        saved_slot: Slot,
        audit: &mut dyn Audit,
    ) -> Vec<(Slot, Bitmap)> {
        // Without a retention limit, the final audit finds what single shards have destroyed.
        let shard_losses =
            checker.run.timeline.iter_shard_losses().filter(|_| checker.run.config.custody_retention_slots.is_some());
        let shard_slots: BTreeSet<Slot> = shard_losses.map(|(_, slot)| slot).collect();
        // A validator reports only the lowest slot of the shards that it found lost.
        let first_damaged_slot = if losses.is_empty() { shard_slots.first().copied() } else { Some(Slot(1)) };
        let Some(first_damaged_slot) = first_damaged_slot else { return Vec::new() };
        let unrepaired_stake: usize =
            self.cursors.values().map(|validators| checker.run.config.sum_stake(validators)).sum();
        let is_endangered = |payload: &PayloadId| {
            let holder_stake = self.holder_stakes.get(payload.slot.0 as usize).copied().unwrap_or(0) as usize;
            (holder_stake < checker.run.holder_threshold + unrepaired_stake || shard_slots.contains(&payload.slot))
                && !checker.availability.lost_slots.contains(&payload.slot)
        };
        let first_slot =
            checker.run.config.custody_retention_slots.map_or(Slot(1), |slot_count| saved_slot + 1 - slot_count);
        let slots = first_slot.max(first_damaged_slot).0..=checker.run.chain.saved_slot.0;
        let payloads = slots.filter_map(|slot| checker.run.chain.get_proven_payload(Slot(slot)));
        let mut lost_payloads = Vec::new();
        for payload in Vec::from_iter(payloads.filter(is_endangered)) {
            let former_holders = list_former_holders(losses, payload.slot, saved_slot);
            let holders = audit.get_shard_holders(payload).subtract(&former_holders);
            if !checker.run.config.can_rebuild(&holders) && has_expired_on_disk(checker, payload.slot, audit) {
                let lacking = [&self.reported_losses, &self.erased_shards].map(|losses| losses.get(&payload.slot));
                let validators = Bitmap::from_iter(checker.run.config.iter_validators()).subtract(&former_holders);
                let possible_holders =
                    lacking.into_iter().flatten().fold(validators, |validators, lacking| validators.subtract(lacking));
                let may_be_lost = match self.holder_stakes.get(payload.slot.0 as usize) {
                    None | Some(0) => {
                        unrepaired_stake + checker.run.config.sum_stake(&checker.run.timeline.byzantine.validators)
                            >= checker
                                .run
                                .witness_threshold
                                .min((checker.run.quorum + 1).saturating_sub(checker.run.holder_threshold))
                    }
                    Some(&count) => (count as usize) < checker.run.holder_threshold + unrepaired_stake,
                };
                if checker.run.is_retained(payload.slot)
                    && (may_be_lost || !checker.run.config.can_rebuild(&possible_holders))
                {
                    lost_payloads.push((payload.slot, possible_holders));
                }
                continue;
            }
            if let Some(count @ 0) = self.holder_stakes.get_mut(payload.slot.0 as usize) {
                *count = checker.run.config.sum_stake(&holders) as u32;
            }
            if !checker.run.config.can_rebuild(&holders) {
                lost_payloads.push((payload.slot, holders));
            }
        }
        lost_payloads
    }

    /// Returns the `validators` that have their shard of `payload`. If it has expired on the disks, their reports count too.
    fn filter_holders(
        &self,
        checker: &Checker,
        validators: &Bitmap,
        payload: PayloadId,
        audit: &mut dyn Audit,
    ) -> Bitmap {
        let mut holders = audit.filter_shard_holders(validators, payload);
        let lacking = validators.subtract(&holders);
        let reporters = self.complete_validators.range(payload.slot..).flat_map(|(_, reporters)| reporters.iter());
        // A report in the batch of a loss may precede that loss.
        let reporters: Bitmap = reporters
            .filter(|&node| {
                lacking.contains(node)
                    && checker.run.timeline.get_disk_loss_slot(node) + 1 < checker.run.timeline.next_batch_slot
            })
            .collect();
        if !reporters.is_empty() && has_expired_on_disk(checker, payload.slot, audit) {
            holders.union_with(&reporters);
        }
        holders
    }

    /// Moves each cursor to the first shard that its validators lack. A validator is repaired once its cursor has passed
    /// the slot of its loss, which also requires a later block with a vote certificate. Under a retention limit, the
    /// shards of the certified snapshot and of all later payloads are required too, expired or not (C4).
    fn advance_cursors(&mut self, checker: &Checker, audit: &mut dyn Audit) {
        let last_slot = checker.run.chain.saved_slot.min(checker.run.chain.get_last_slot());
        let mut pending = std::mem::take(&mut self.cursors);
        let needs_snapshot = checker.run.config.custody_retention_slots.is_some() && !pending.is_empty();
        let snapshots = if needs_snapshot { list_snapshots(audit, Slot(u64::MAX)) } else { Vec::new() };
        // Disks that are far ahead have only later snapshots.
        let snapshot = snapshots.iter().find(|snapshot| snapshot.slot <= last_slot).or(snapshots.last()).copied();
        while let Some((slot, validators)) = pending.pop_first() {
            let validators: Bitmap =
                validators.iter().filter(|&node| slot <= checker.run.timeline.get_disk_loss_slot(node)).collect();
            if validators.is_empty() {
                continue;
            }
            let follows_snapshot = snapshot.is_none_or(|snapshot| slot >= snapshot.slot);
            let is_required =
                (checker.run.is_retained(slot) || follows_snapshot) && !checker.availability.lost_slots.contains(&slot);
            let mut holders = match checker.run.chain.get_proven_payload(slot) {
                _ if slot > last_slot => Bitmap::default(),
                Some(payload) if is_required => self.filter_holders(checker, &validators, payload, audit),
                _ => validators.clone(),
            };
            if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.slot == slot) {
                holders = audit.filter_shard_holders(&holders, snapshot);
            }
            if holders.len() < validators.len() {
                self.cursors.insert(slot, validators.subtract(&holders));
            }
            pending.entry(slot + 1).or_default().union_with(&holders);
        }
    }
}

/// Returns the validators of `losses` that restarted without their shard of `slot`, if that is at most `saved_slot`.
fn list_former_holders(losses: &[DiskLoss], slot: Slot, saved_slot: Slot) -> Bitmap {
    let has_lost_shard =
        |loss: &&DiskLoss| loss.first_absent_slot.is_some_and(|first_slot| (first_slot..=saved_slot).contains(&slot));
    losses.iter().filter(has_lost_shard).map(|loss| loss.validator).collect()
}

/// Returns the validators that were certainly unrepaired at the first disk loss of `batch`, the next one of `checker`; `None` if
/// no repair can have ended by then. The audit after the batch lists the others again unless they have all their shards.
pub fn find_early_repairs(checker: &Checker, batch: &OpenBatch) -> Option<CustodyAudit> {
    let loss_time = batch.disk_loss_times.iter().min()?;
    let saved_slot = checker.run.chain.saved_slot.max(batch.find_saved_slot(*loss_time));
    let is_unrepaired = |validator: &NodeId| {
        checker.run.timeline.get_disk_loss_slot(*validator) > saved_slot
            || batch.last_repair_times.get(validator) >= Some(loss_time)
    };
    let unrepaired: Bitmap = checker.run.timeline.unrepaired.iter().filter(is_unrepaired).collect();
    (unrepaired.len() < checker.run.timeline.unrepaired.len())
        .then_some(CustodyAudit { unrepaired, lost_payloads: Vec::new() })
}

/// Returns the lost payloads of `custody` for which a read of an unobserved validator's disk is conclusive. A late audit may
/// have read a replacement of that disk, so it shows only a loss that persists.
pub fn list_decidable_losses(checker: &Checker, custody: &CustodyAudit, audit: &mut dyn Audit) -> Vec<Slot> {
    if custody.lost_payloads.is_empty() || checker.run.timeline.list_unobserved_validators().is_empty() {
        return Vec::new();
    }
    let is_timely = matches!(audit.get_disk_time(), DiskTime::Ahead(Some(time))
        if checker.run.config.get_slot_at(time) < checker.run.timeline.next_batch_slot + MAX_TIMELY_AUDIT_SLOTS);
    let mut is_persistent = |slot, holders: &Bitmap| {
        let payload = checker.run.chain.get_proven_payload(slot);
        payload.is_some_and(|payload| audit.get_shard_holders(payload).len() <= holders.len())
            && !has_expired_on_disk(checker, slot, audit)
    };
    let losses = custody.lost_payloads.iter().filter(|(slot, holders)| is_timely || is_persistent(*slot, holders));
    losses.map(|&(slot, _)| slot).collect()
}

/// Returns whether the disks, which may be ahead of the checker, have saved the slot that ends the custody of `slot`.
pub(crate) fn has_expired_on_disk(checker: &Checker, slot: Slot, audit: &mut dyn Audit) -> bool {
    checker.run.config.custody_retention_slots.is_some_and(|slot_count| {
        checker.run.config.iter_validators().any(|node| audit.read_chain(node, slot + slot_count, 1).is_some())
    })
}
