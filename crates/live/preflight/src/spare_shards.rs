//! Estimates the spare shards that a host stores, as the checkpoints select them.

use slotsim_scenario::{FaultKind, NodeAction, NodeActionCursor, Scenario};
use slotsim_types::{Bitmap, Config, NodeId, Slot};

/// A run on fewer hosts need not survive the loss of the one that has most of the stake.
const MIN_REDUNDANT_HOST_COUNT: usize = 3;

/// A *share* is the size of a slot's spare shards divided by that of its payload.
#[derive(Clone, Copy, Default)]
pub struct SpareEstimate {
    /// Without a fault.
    share: f64,
    /// The most that the scenario's faults add to the share of a slot.
    max_fault_share: f64,
    /// The most that they add to the shares of all slots at one time.
    max_fault_total: f64,
}

impl SpareEstimate {
    /// `nodes` are this host's, and `other_hosts` has those of each other host.
    pub fn new(scenario: &Scenario, config: &Config, nodes: &[NodeId], other_hosts: &[Vec<NodeId>]) -> SpareEstimate {
        if other_hosts.is_empty() {
            return SpareEstimate::default();
        }
        let list_validators = |nodes: &[NodeId]| nodes.iter().copied().filter(|&it| config.is_validator(it)).collect();
        let hosts: Vec<Bitmap> =
            [nodes].into_iter().chain(other_hosts.iter().map(Vec::as_slice)).map(list_validators).collect();
        let share = compute_spare_share(config, &hosts, &Bitmap::default());
        let mut estimate = SpareEstimate { share, ..SpareEstimate::default() };
        let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::DiskFull];
        if !kinds.into_iter().any(|kind| scenario.get_fault_schedule().has_fault(kind)) {
            return estimate;
        }
        let mut cursor = NodeActionCursor::new(scenario.get_fault_schedule().clone());
        let (mut down_validators, mut slot, mut total) = (Bitmap::default(), Slot::GENESIS, 0.0);
        while slot < scenario.get_final_slot() {
            let time = cursor.get_next_time();
            let next_slot =
                time.map_or(Slot(u64::MAX), |time| config.get_slot_at(time)).clamp(slot, scenario.get_final_slot());
            // Without a quorum no payload is added. The validators repair their shards once all are back.
            let has_quorum = config.get_total_stake() - config.sum_stake(&down_validators) >= config.get_quorum();
            let added_share =
                if has_quorum { compute_spare_share(config, &hosts, &down_validators) - share } else { 0.0 };
            total = if down_validators.is_empty() { 0.0 } else { total + added_share * (next_slot.0 - slot.0) as f64 };
            estimate.add_peak(added_share, total);
            slot = next_slot;
            let Some(time) = time else { break };
            let (mut returned_validators, mut damaged_validators) = (Bitmap::default(), Bitmap::default());
            for timed in cursor.take_actions(time).filter(|timed| config.is_validator(timed.node)) {
                match timed.action {
                    NodeAction::Crash | NodeAction::Pause | NodeAction::SetDiskFull(true) => {
                        _ = down_validators.insert(timed.node)
                    }
                    NodeAction::Restart(_) | NodeAction::Resume | NodeAction::SetDiskFull(false) => {
                        _ = returned_validators.insert(timed.node)
                    }
                    NodeAction::SetClockOffset(_) | NodeAction::SetDiskDelay(_) => {}
                }
                if timed.action.is_disk_damage() {
                    damaged_validators.insert(timed.node);
                }
            }
            down_validators = down_validators.subtract(&returned_validators);
            if !damaged_validators.is_empty() {
                // They may lack their shards of every earlier slot.
                let added_share = compute_spare_share(config, &hosts, &damaged_validators) - share;
                estimate.add_peak(added_share, added_share * slot.0 as f64);
            }
        }
        estimate
    }

    fn add_peak(&mut self, share: f64, total: f64) {
        (self.max_fault_share, self.max_fault_total) =
            (self.max_fault_share.max(share), self.max_fault_total.max(total));
    }

    /// Returns the peak size as a number of payloads, if the stores keep those of `slot_count` slots.
    pub fn count_payloads(&self, slot_count: f64) -> f64 {
        self.share * slot_count + self.max_fault_total.min(self.max_fault_share * slot_count)
    }
}

/// Returns the share of the first of `hosts` for a payload whose shards `lacking_validators` do not hold.
///
/// A host stores its own spare shards twice. Any other host may get the copy of its checkpoint.
fn compute_spare_share(config: &Config, hosts: &[Bitmap], lacking_validators: &Bitmap) -> f64 {
    let holders = Vec::from_iter(hosts.iter().map(|validators| validators.subtract(lacking_validators)));
    let stakes = Vec::from_iter(holders.iter().map(|validators| config.sum_stake(validators)));
    let threshold = config.get_holder_threshold();
    let compute_own_share = |index: usize| {
        if hosts.len() < MIN_REDUNDANT_HOST_COUNT
            && config.get_total_stake() - config.sum_stake(&hosts[index]) < threshold
        {
            return 0.0;
        }
        let other_stakes = [&stakes[..index], &stakes[index + 1..]].concat();
        // On four or more hosts, the largest other one may be lost too.
        let lost_stake = other_stakes.iter().max().filter(|_| hosts.len() > MIN_REDUNDANT_HOST_COUNT).unwrap_or(&0);
        let (mut stake, mut spare_bytes) = (other_stakes.iter().sum::<usize>() - lost_stake, 0.0);
        for validator in holders[index].iter() {
            if stake < threshold {
                stake += config.get_stake(validator);
                spare_bytes += f64::from(config.get_validator_shard_length(config.max_payload_bytes, validator));
            }
        }
        spare_bytes / f64::from(config.max_payload_bytes.max(1))
    };
    compute_own_share(0) + (0..hosts.len()).map(compute_own_share).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    use super::*;

    /// Five of 13 shards rebuild a payload. Without the four validators of the fault, host 0 keeps one spare shard twice.
    #[test]
    fn estimate_includes_the_spare_shards_of_a_crash_and_of_lost_disks() {
        let hosts = [0, 1, 2].map(|index| Vec::from_iter((index..14).step_by(3).map(NodeId)));
        let count_payloads = |keys: &str| {
            let fault = format!("{{ kind = 'crash', validators = '1,2,4,5', {keys} }}");
            let text = format!("slots = 1000\nvalidators.count = 13\nbuilders.count = 1\nfaults = [{fault}]");
            let scenario = parse_scenario(&text).unwrap();
            let estimate = SpareEstimate::new(&scenario, &create_unkeyed_config(&scenario), &hosts[0], &hosts[1..]);
            [1000.0, 50.0].map(|slot_count| estimate.count_payloads(slot_count).round())
        };
        assert_eq!(count_payloads("slots = '101-200'"), [40.0, 20.0]);
        assert_eq!(count_payloads("slots = '101-110', every = 100"), [4.0, 4.0]);
        assert_eq!(count_payloads("slots = 499, disk = 'empty'"), [200.0, 20.0]);
    }
}
