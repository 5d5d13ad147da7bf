//! What the disk mode of a `crash` fault destroys. Each engine removes these items from its own kind of storage.

use slotsim_scenario::{DiskMode, count_stale_slots, derive_disk_seed};
use slotsim_types::{Config, NodeId, ProtocolTime, SafetyState, Slot, WorkingSet, derive_index};

/// The custody shards that a `corrupt` fault destroys, at most.
const CORRUPTED_SHARD_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    /// Everything is lost.
    Empty,
    /// The tip moves back by at least `slot_count` slots, and all later data is lost, votes included.
    Stale { slot_count: u64 },
    /// What fails its checksum is lost (R4): a few custody shards, and each of the safety state, the working set's
    /// shards, the snapshot, each shard and certificate of a coded snapshot, and a suffix of the chain with probability
    /// one half.
    Corrupt { seed: u64 },
}

impl DiskDamage {
    /// Returns the damage to the durable data of `node`, which restarts at `time`.
    pub fn draw(config: &Config, node: NodeId, time: ProtocolTime, disk_mode: DiskMode) -> Option<DiskDamage> {
        let seed = derive_disk_seed(config, node, time);
        match disk_mode {
            DiskMode::Keep | DiskMode::DropUnsynced => None,
            DiskMode::Empty => Some(DiskDamage::Empty),
            DiskMode::Stale => Some(DiskDamage::Stale { slot_count: count_stale_slots(seed) }),
            DiskMode::Corrupt => Some(DiskDamage::Corrupt { seed }),
        }
    }

    fn is_lost(self, stream: &str, counter: u64) -> bool {
        match self {
            DiskDamage::Empty => true,
            DiskDamage::Stale { .. } => false,
            DiskDamage::Corrupt { seed } => derive_index(seed, stream, &[counter], 2) == 0,
        }
    }

    /// Returns the highest slot that the tip can have afterwards, unless the chain is intact. The new tip is the highest such
    /// block with a vote certificate. All data above it is lost, and so is the working set except for its safety state.
    pub fn get_max_tip_slot(self, tip_slot: Slot) -> Option<Slot> {
        match self {
            DiskDamage::Empty => Some(Slot::GENESIS),
            DiskDamage::Stale { slot_count } => Some(tip_slot - slot_count),
            DiskDamage::Corrupt { seed } => {
                self.is_lost("chain", 0).then(|| Slot(derive_index(seed, "tip", &[0], tip_slot.0 as usize + 1) as u64))
            }
        }
    }

    /// Damages `working_set`, which already has the new tip.
    pub fn apply_to_working_set(self, working_set: &mut WorkingSet) {
        if let DiskDamage::Stale { .. } = self {
            let lock = working_set.get_tip().map(|tip| tip.get_ref()).unwrap_or_default();
            working_set.safety = SafetyState { lease_slot: lock.slot, lock };
        }
        if self.is_lost("safety", 0) {
            working_set.safety = SafetyState::default();
        }
        if self.is_lost("working-shards", 0) {
            working_set.shards.clear();
            working_set.timely_views.clear();
        }
    }

    /// Returns whether a builder's snapshot is lost, even if it is not above the new tip.
    pub fn is_snapshot_lost(self) -> bool {
        self.is_lost("snapshot", 0)
    }

    pub fn is_snapshot_shard_lost(self, slot: Slot) -> bool {
        self.is_lost("snapshot-shard", slot.0)
    }

    pub fn is_snapshot_certificate_lost(self, slot: Slot) -> bool {
        self.is_lost("snapshot-certificate", slot.0)
    }

    /// Returns the slots below the new `tip_slot` whose shard in custody is lost.
    pub fn list_lost_shard_slots(self, tip_slot: Slot) -> Vec<Slot> {
        let DiskDamage::Corrupt { seed } = self else { return Vec::new() };
        let draw_slot = |counter| Slot(derive_index(seed, "shard", &[counter], tip_slot.0 as usize) as u64);
        (0..CORRUPTED_SHARD_COUNT.min(tip_slot.0)).map(draw_slot).collect()
    }
}
