//! Removes from a store exactly the items that the machine model draws for a disk fault.

use crate::{
    archive::Archive, coded_snapshots::delete_snapshot_files, error::Result, state::State, table_kind::TableKind,
};
use slotsim_machine::DiskDamage;
use slotsim_types::{ChainSegment, Slot, WorkingSet};

/// What a fault has removed from the state, and has yet to remove from the archive.
pub(crate) struct Removal {
    damage: DiskDamage,
    old_tip_slot: Slot,
    old_snapshot_slot: Slot,
    tip_slot: Slot,
    lost_slots: Vec<Slot>,
}

/// Returns the tip after a truncation to `max_slot`. As on a virtual disk, it has the prevote certificate in its child's header.
fn find_earlier_tip(archive: &mut Archive, max_slot: Slot) -> Result<Option<ChainSegment>> {
    let Some(mut tip) = archive.chain.find_tip(max_slot)? else { return Ok(None) };
    if let Some(child) = archive.chain.get_next_block(tip.blocks[0].slot)? {
        tip.prevote_certificate = child.block.parent_certificate.clone();
    }
    Ok(Some(tip))
}

impl Removal {
    /// Damages `state`, which may have had the same damage before. It then lists every lost shard, so what the next start
    /// finds does not depend on the scrub.
    pub fn apply_to_state(
        state: &mut State,
        archive: &mut Archive,
        damage: DiskDamage,
        (old_tip_slot, old_snapshot_slot): (Slot, Slot),
    ) -> Result<Removal> {
        if let Some(max_tip_slot) = damage.get_max_tip_slot(old_tip_slot) {
            let is_tip_kept = state.get_tip_slot() <= max_tip_slot;
            let tip = if is_tip_kept { state.working_set.tip.take() } else { find_earlier_tip(archive, max_tip_slot)? };
            state.working_set = WorkingSet { tip, safety: state.working_set.safety, ..WorkingSet::default() };
        }
        damage.apply_to_working_set(&mut state.working_set);
        let (layout, tip_slot) = (archive.layout.clone(), state.get_tip_slot());
        let lost_slots = damage.list_lost_shard_slots(tip_slot);
        let mut removal = Removal { damage, old_tip_slot, old_snapshot_slot, tip_slot, lost_slots };

        // An expired shard counts as deleted, also if its file is still there and the damage lowers the start of custody.
        let custody_start = layout.config.get_custody_start(tip_slot, removal.get_snapshot_slot());
        let expired_slots = custody_start.0..layout.config.get_custody_start(old_tip_slot, old_snapshot_slot).0;
        let has_custody =
            |slot: &Slot| layout.config.is_validator(layout.node) && (custody_start..tip_slot).contains(slot);
        removal.lost_slots.extend(expired_slots.map(Slot));
        removal.lost_slots.retain(has_custody);
        state.missing_shards.retain(|payload| payload.slot < tip_slot);
        for &slot in &removal.lost_slots {
            state.missing_shards.extend(archive.find_proven_payload(slot)?);
        }
        Ok(removal)
    }

    pub fn apply_to_archive(&self, archive: &mut Archive) -> Result<()> {
        archive.roll_back(self.old_tip_slot, self.tip_slot)?;
        self.lost_slots.iter().try_for_each(|&slot| archive.remove_shard(slot))?;
        archive.layout.set_snapshot_slot(self.get_snapshot_slot());
        delete_snapshot_files(&archive.layout, TableKind::SnapshotCertificates, |slot| self.is_certificate_lost(slot))?;
        delete_snapshot_files(&archive.layout, TableKind::SnapshotShards, |slot| {
            slot < self.old_snapshot_slot || self.is_truncated(slot) || self.damage.is_snapshot_shard_lost(slot)
        })
    }

    pub fn is_builder_snapshot_lost(&self, slot: Slot) -> bool {
        self.is_truncated(slot) || self.damage.is_snapshot_lost()
    }

    fn is_truncated(&self, slot: Slot) -> bool {
        self.damage.get_max_tip_slot(self.old_tip_slot).is_some() && slot > self.tip_slot
    }

    fn is_certificate_lost(&self, slot: Slot) -> bool {
        slot < self.old_snapshot_slot || self.is_truncated(slot) || self.damage.is_snapshot_certificate_lost(slot)
    }

    /// Returns the slot of the certified snapshot after the damage.
    fn get_snapshot_slot(&self) -> Slot {
        if self.is_certificate_lost(self.old_snapshot_slot) { Slot::GENESIS } else { self.old_snapshot_slot }
    }
}
