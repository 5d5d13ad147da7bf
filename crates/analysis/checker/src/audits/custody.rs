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
use slotsim_recording::{BatchDetails, CustodyAudit, Entry};
use slotsim_state::{ChunkedVec, Saveable};
use slotsim_types::{Bitmap, NodeId, PayloadId, Slot, Stake};
use std::collections::{BTreeMap, BTreeSet};

/// An audit that is at most this many slots after its batch has read the disks of that batch.
const MAX_TIMELY_AUDIT_SLOTS: u64 = 3;

#[derive(Default, Saveable)]
pub struct CustodyAuditor {
    /// Indexed by slot: the stake of the holders of its payload when it was saved. Without that audit: those at its next one, and 0 until then.
    holder_stakes: ChunkedVec<Stake>,
    /// The unrepaired validators, by the first slot for which they are not known to hold their shard.
    cursors: BTreeMap<Slot, Bitmap>,
    /// For each of the latest batches, the validators that repaired their shard of each slot.
    repairs: BTreeMap<Slot, BTreeMap<Slot, Bitmap>>,
    /// For each retained slot, the validators that reported their shard lost and cannot have repaired it since.
    reported_losses: BTreeMap<Slot, Bitmap>,
    /// For each retained slot, the validators that restarted without their shard and cannot have written it since. It is
    /// kept only if the disks are ahead of the checker.
    erased_shards: BTreeMap<Slot, Bitmap>,
    /// [`ShardWrites::writers`](slotsim_recording::ShardWrites::writers) of the next batch, once it is recorded.
    shard_writers: Option<BTreeMap<PayloadId, Bitmap>>,
    /// Whether the `Entry::ShardLog` of the next batch is recorded.
    has_next_shard_log: bool,
    /// [`BatchDetails::complete_validators`] of the latest batch, if the disks are ahead of the checker.
    pub complete_validators: BTreeMap<Slot, Bitmap>,
    /// The highest slot that was saved by the end of the latest batch.
    saved_slot: Slot,
    /// Those of the latest batch, until they are audited.
    losses: Option<BatchLosses>,
    /// Those of a batch whose audit a `resume` has found unrecorded. They are audited with the next batch, which says
    /// which disks cannot be read any more.
    interrupted_losses: Option<BatchLosses>,
}

/// The losses of one batch that can have destroyed a payload.
#[derive(Saveable)]
struct BatchLosses {
    /// Every slot up to this one was saved before the batch.
    saved_slot: Slot,
    disks: Vec<DiskLoss>,
    /// The lowest slot of the lost shards of each validator that has reported any.
    shard_slots: BTreeSet<Slot>,
}

impl CustodyAuditor {
    /// Takes each entry of the recording after `checker` has, also during a `resume`. It reads no disk.
    pub fn apply_entry(&mut self, checker: &Checker, entry: &Entry) {
        match entry {
            Entry::Payload(audit) => {
                self.holder_stakes.extend((self.holder_stakes.len() as u64..audit.slot.0).map(|_| 0));
                self.holder_stakes.push(checker.run.config.sum_stake(&audit.holders));
            }
            Entry::ShardWrites(writes) => self.shard_writers = Some(writes.writers.clone()),
            Entry::ShardLog(_) => self.has_next_shard_log = true,
            Entry::Repairs(repairs) => self.add_repairs(checker, repairs.clone()),
            Entry::Batch(_) => self.apply_losses(checker),
            _ => {}
        }
    }

    /// Takes the recorded result of an earlier process in place of [`Self::audit_batch`]. The cursors of the unrepaired
    /// validators stay behind until the next audit.
    pub fn skip_audit(&mut self, audit: &CustodyAudit) {
        // That of `find_early_repairs` follows the writes of its batch, and has read no disk.
        if self.shard_writers.is_none() && !self.has_next_shard_log {
            let is_unrepaired = |node: &NodeId| audit.unrepaired.contains(*node);
            self.cursors
                .values_mut()
                .for_each(|validators| *validators = validators.iter().filter(is_unrepaired).collect());
            let added = audit.unrepaired.subtract(&self.list_unrepaired_validators());
            self.cursors.entry(Slot(1)).or_default().union_with(&added);
            self.losses = None;
        }
    }

    /// Call at the end of the recording from which a run is resumed.
    pub fn defer_interrupted_audit(&mut self) {
        self.interrupted_losses = self.losses.take();
    }

    /// `repairs` is [`BatchDetails::repairs`] of the next batch of `checker`.
    pub fn add_repairs(&mut self, checker: &Checker, repairs: BTreeMap<Slot, Bitmap>) {
        self.repairs.insert(checker.run.timeline.next_batch_slot, repairs);
    }

    /// Returns the `holders` of the payload of `slot`, without those that repaired their shard in `first_slot` or later.
    pub fn filter_holders_since(&self, holders: Bitmap, slot: Slot, first_slot: Slot) -> Bitmap {
        let repairs = self.repairs.range(first_slot..).filter_map(|(_, repairs)| repairs.get(&slot));
        repairs.fold(holders, |holders, repairers| holders.subtract(repairers))
    }

    /// Takes the losses of the latest batch of `checker`.
    fn apply_losses(&mut self, checker: &Checker) {
        let (timeline, config) = (&checker.run.timeline, &checker.run.config);
        self.has_next_shard_log = false;
        let saved_slot = std::mem::replace(&mut self.saved_slot, checker.run.chain.saved_slot);
        self.repairs.retain(|&slot, _| slot + MAX_RETRIEVAL_SLOTS >= timeline.current_slot);
        let disks = timeline.list_disk_losses();
        if !disks.is_empty() {
            let damaged: Bitmap = disks.iter().map(|loss| loss.validator).collect();
            self.cursors.values_mut().for_each(|validators| *validators = validators.subtract(&damaged));
            self.cursors.entry(Slot(1)).or_default().union_with(&damaged);
        }
        timeline.iter_shard_losses().for_each(|(validator, slot)| self.rewind_cursor(validator, slot));
        self.update_reported_losses(checker, saved_slot);
        self.update_erased_shards(checker, &disks, saved_slot);
        // Without a retention limit, the final audit finds what single shards have destroyed.
        let shard_losses = timeline.iter_shard_losses().filter(|_| config.custody_retention_slots.is_some());
        let shard_slots: BTreeSet<Slot> = shard_losses.map(|(_, slot)| slot).collect();
        self.losses =
            (!disks.is_empty() || !shard_slots.is_empty()).then_some(BatchLosses { saved_slot, disks, shard_slots });
    }

    /// Audits the disks after a batch. Returns `None` if that had no loss, and `checker` knows the unrepaired validators.
    pub fn audit_batch(&mut self, checker: &Checker, audit: &mut dyn Audit) -> Option<CustodyAudit> {
        let losses = Vec::from_iter(self.interrupted_losses.take().into_iter().chain(self.losses.take()));
        let lost_payloads =
            BTreeMap::from_iter(losses.iter().flat_map(|losses| self.find_lost_payloads(checker, losses, audit)));
        self.advance_cursors(checker, audit);
        let unrepaired = self.list_unrepaired_validators();
        (unrepaired != checker.run.timeline.unrepaired || !losses.is_empty())
            .then(|| CustodyAudit { unrepaired, lost_payloads: lost_payloads.into_iter().collect() })
    }

    pub fn has_unrepaired_validators(&self) -> bool {
        self.cursors.values().any(|validators| !validators.is_empty())
    }

    fn list_unrepaired_validators(&self) -> Bitmap {
        self.cursors.values().flat_map(Bitmap::iter).collect()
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
        let repairs = self.repairs.get(&checker.run.timeline.current_slot);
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
            for slot in (first_slot.0..=saved_slot.0).map(Slot) {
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
        &BatchLosses { saved_slot, disks: ref losses, ref shard_slots }: &BatchLosses,
        audit: &mut dyn Audit,
    ) -> Vec<(Slot, Bitmap)> {
        // A validator reports only the lowest slot of the shards that it found lost.
        let first_damaged_slot = shard_slots.first().copied().filter(|_| losses.is_empty()).unwrap_or(Slot(1));
        let unrepaired_stake: Stake =
            self.cursors.values().map(|validators| checker.run.config.sum_stake(validators)).sum();
        let is_endangered = |payload: &PayloadId| {
            let holder_stake = self.holder_stakes.get(payload.slot.0 as usize).copied().unwrap_or(0);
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
                    Some(&count) => count < checker.run.holder_threshold + unrepaired_stake,
                };
                // If the batch has ended the custody, a timely audit may not find the shards either.
                let end_slot = payload.slot + checker.run.config.custody_retention_slots.unwrap_or_default();
                if (may_be_lost && end_slot > checker.run.chain.saved_slot)
                    || (!checker.run.config.can_rebuild(&possible_holders) && end_slot >= checker.run.chain.saved_slot)
                {
                    lost_payloads.push((payload.slot, possible_holders));
                }
                continue;
            }
            if let Some(count @ 0) = self.holder_stakes.get_mut(payload.slot.0 as usize) {
                *count = checker.run.config.sum_stake(&holders);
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
        pending.retain(|_, validators| !validators.is_empty());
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
pub fn find_early_repairs(checker: &Checker, batch: &BatchDetails) -> Option<CustodyAudit> {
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
    let config = &checker.run.config;
    config.custody_retention_slots.is_some_and(|slot_count| audit.has_block_after(config, slot + slot_count))
}
