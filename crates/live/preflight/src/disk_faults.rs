//! Estimates the space that the validators' archives keep after the scenario's disk faults.

use std::collections::BTreeMap;

use slotsim_machine::DiskDamage;
use slotsim_scenario::{FaultKind, NodeAction, NodeActionCursor, Scenario};
use slotsim_types::{Bitmap, Config, NodeId, Slot};

/// A chain entry with its index entry.
const CHAIN_BYTES_PER_SLOT: f64 = 560.0;
/// These bound the time and the memory of an estimate. The faults up to either limit are a sample of the whole run's.
const MAX_ACTION_COUNT: usize = 5_000_000;
const MAX_FAULT_COUNT: usize = 100_000;

/// The disk faults of a host's validators.
pub struct DiskFaults {
    faults: Vec<(Slot, NodeId, DiskDamage)>,
    /// The end of the sample, or `None` if `faults` is complete.
    sample_end_slot: Option<Slot>,
    /// What earlier faults have left is already on the disk.
    first_slot: Slot,
}

impl DiskFaults {
    pub fn new(scenario: &Scenario, config: &Config, nodes: &[NodeId], first_slot: Slot) -> DiskFaults {
        let mut disk_faults = DiskFaults { faults: Vec::new(), sample_end_slot: None, first_slot };
        if !scenario.get_fault_schedule().has_fault(FaultKind::Crash) {
            return disk_faults;
        }
        let validators = Bitmap::from_iter(nodes.iter().copied().filter(|&node| config.is_validator(node)));
        let mut cursor = NodeActionCursor::new(scenario.get_fault_schedule().clone());
        for (index, timed) in cursor.take_actions(config.get_slot_start(scenario.get_final_slot() + 1)).enumerate() {
            if index == MAX_ACTION_COUNT || disk_faults.faults.len() == MAX_FAULT_COUNT {
                disk_faults.sample_end_slot = Some(config.get_slot_at(timed.time).max(Slot(1)));
                break;
            }
            if let NodeAction::Restart(disk_mode) = timed.action
                && validators.contains(timed.node)
                && let Some(damage) = DiskDamage::draw(config, timed.node, timed.time, disk_mode)
            {
                disk_faults.faults.push((config.get_slot_at(timed.time), timed.node, damage));
            }
        }
        disk_faults
    }

    pub fn is_empty(&self) -> bool {
        self.faults.is_empty()
    }

    /// Returns the peak of the kept bytes up to `final_slot`, if each validator repairs its archive before its next fault.
    /// An undo directory lasts `undo_slot_count` slots, which is 0 in a run without replays.
    pub fn estimate_peak_bytes(
        &self,
        config: &Config,
        final_slot: Slot,
        payload_bytes: f64,
        undo_slot_count: u64,
        has_hard_links: bool,
    ) -> f64 {
        let retention_slot_count = config.custody_retention_slots.unwrap_or(u64::MAX);
        let sample_slot_count = self.sample_end_slot.unwrap_or(final_slot).min(final_slot).0.max(1);
        let mut changes = BTreeMap::<u64, f64>::new();
        let mut add_bytes = |Slot(sample_slot), slot_count: u64, bytes: f64| {
            // Data that outlasts the sample accumulates over its repetitions.
            let bytes = bytes * (slot_count.min(final_slot.0) as f64 / sample_slot_count as f64).max(1.0);
            *changes.entry(sample_slot).or_default() += bytes;
            *changes.entry(sample_slot.saturating_add(slot_count)).or_default() -= bytes;
        };
        for &(sample_slot, node, damage) in &self.faults {
            // A fault of a sample finds the archive that the run has at the same fraction of its length.
            let slot = Slot(sample_slot.0 * final_slot.0 / sample_slot_count);
            if !(self.first_slot..=final_slot).contains(&slot) || !config.is_validator(node) {
                continue;
            }
            let shard_bytes = f64::from(config.get_validator_shard_length(payload_bytes as u32, node));
            let estimate_bytes =
                |count: u64| count.min(retention_slot_count) as f64 * shard_bytes + count as f64 * CHAIN_BYTES_PER_SLOT;
            // The undo directory links to the files, so it takes space only if the fault deletes them.
            if damage == DiskDamage::Empty || !has_hard_links {
                add_bytes(sample_slot, undo_slot_count, estimate_bytes(slot.0));
            }
            // Other damage removes index entries, and their values stay until retention deletes the file.
            if damage != DiskDamage::Empty {
                let tip_slot = damage.get_max_tip_slot(slot).unwrap_or(slot);
                let removed_count = slot.0 - tip_slot.0 + damage.list_lost_shard_slots(tip_slot).len() as u64;
                add_bytes(
                    sample_slot,
                    retention_slot_count.saturating_add(undo_slot_count),
                    estimate_bytes(removed_count),
                );
            }
        }
        let (mut bytes, mut peak_bytes) = (0.0, 0.0f64);
        for change in changes.into_values() {
            bytes += change;
            peak_bytes = peak_bytes.max(bytes);
        }
        peak_bytes
    }
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockMode;
    use slotsim_control::layout::iter_nodes;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    use super::*;
    use crate::Limit;
    use crate::usage::HostWorkload;

    /// Returns what the disk estimate has for two validators that restart with `disk` in every tenth of 200 slots.
    fn estimate_added_bytes(disk: &str, clock: ClockMode, first_slot: Slot) -> f64 {
        let [damaged_bytes, intact_bytes] = [disk, "keep"].map(|disk| {
            let scenario = parse_scenario(&format!(
                "slots = 200\nvalidators.count = 7\nbuilders.count = 1\npayload.size = '200kB'\nprover.cost = '1ms'\n\
                 faults = [{{ kind = 'crash', validators = '5-6', slots = 9, every = 10, disk = '{disk}' }}]"
            ))
            .unwrap();
            let nodes = Vec::from_iter(iter_nodes(&create_unkeyed_config(&scenario)));
            let workload = HostWorkload::new(&scenario, &nodes, clock, first_slot).unwrap();
            workload.estimate_usage(&scenario).get_amount(Limit::DiskBytes)
        });
        damaged_bytes - intact_bytes
    }

    #[test]
    fn disk_estimate_counts_the_emptied_archives_of_two_checkpoint_intervals() {
        // A shard has 67 kB, and the mean archive 105 slots. No checkpoint need be complete before the run ends.
        let bytes = estimate_added_bytes("empty", ClockMode::Fast, Slot::GENESIS);
        assert!((270e6..300e6).contains(&bytes), "{bytes}");
        // The last four faults are within 40 s.
        let bytes = estimate_added_bytes("empty", ClockMode::Paced, Slot::GENESIS);
        assert!((90e6..110e6).contains(&bytes), "{bytes}");
        let bytes = estimate_added_bytes("empty", ClockMode::Fast, Slot(195));
        assert!((25e6..30e6).contains(&bytes), "{bytes}");
        // Only the scenario's text is longer.
        assert!(estimate_added_bytes("empty", ClockMode::Wall, Slot::GENESIS).abs() < 100.0);
    }

    #[test]
    fn disk_estimate_counts_the_values_that_other_damage_leaves_in_the_files() {
        // Half of the faults remove a suffix of the chain, whose mean length is half of it.
        let bytes = estimate_added_bytes("corrupt", ClockMode::Wall, Slot::GENESIS);
        assert!((35e6..140e6).contains(&bytes), "{bytes}");
    }

    #[test]
    fn estimate_of_many_faults_follows_from_a_bounded_sample() {
        let scenario = parse_scenario(
            "slots = 100000\nfaults = [{ kind = 'crash', validators = '0-299', slots = 10, every = 4, disk = 'empty' }]",
        )
        .unwrap();
        let config = create_unkeyed_config(&scenario);
        let disk_faults = DiskFaults::new(&scenario, &config, &Vec::from_iter(iter_nodes(&config)), Slot::GENESIS);
        assert!(disk_faults.faults.len() <= MAX_FAULT_COUNT);
        let final_bytes = 100_000.0 * (f64::from(config.get_shard_length(2_000_000)) + CHAIN_BYTES_PER_SLOT);
        // The last 40 slots have 10 faults of nearly full archives, and the whole run has 25,000 of half that mean size.
        for (undo_slot_count, archive_count) in [(40, 10.0), (100_000, 12_500.0)] {
            let bytes = disk_faults.estimate_peak_bytes(&config, Slot(100_000), 2e6, undo_slot_count, true);
            let ratio = bytes / (300.0 * archive_count * final_bytes);
            assert!((0.95..1.05).contains(&ratio), "{undo_slot_count}: {ratio}");
        }
    }
}
