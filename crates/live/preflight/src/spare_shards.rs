//! Estimates the spare shards that a host stores, as the checkpoints select them.

use slotsim_scenario::{FaultKind, NodeAction, NodeActionCursor, Scenario};
use slotsim_types::{Bitmap, Config, NodeId, Slot};

use crate::cut_offs::{CutOffs, LINK_FAULT_KINDS};

/// A run on fewer hosts need not survive the loss of the one that has most of the stake.
const MIN_REDUNDANT_HOST_COUNT: usize = 3;
/// The Byzantine validators are listed in at most this many slots of a run, and assumed to be the same until the next one.
const MAX_BYZANTINE_SAMPLE_COUNT: u64 = 2000;
/// These faults of a builder can leave validators without their shards of a payload that is then proven.
const WITHHOLDING_KINDS: [FaultKind; 3] = [FaultKind::WithholdPayload, FaultKind::WithholdShards, FaultKind::Vanish];
/// Validators with usable links are assumed to repair a missed shard within this many slots.
const REPAIR_SLOT_COUNT: f64 = 32.0;

/// A *share* is the size of a slot's spare shards divided by that of its payload.
#[derive(Clone, Copy, Default)]
pub struct SpareEstimate {
    /// Without a fault.
    share: f64,
    /// The most that the scenario's faults add to the share of a slot.
    max_fault_share: f64,
    /// The most that they add to the shares of all slots at one time.
    max_fault_total: f64,
    /// The most that withheld, late or lost messages add to the share of a slot, until its shards are repaired.
    unrepaired_share: f64,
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
        let schedule = scenario.get_fault_schedule();
        let dispensable_validators = list_dispensable_validators(config, &hosts);
        let has_link_faults = LINK_FAULT_KINDS.into_iter().any(|kind| schedule.has_fault(kind));
        if has_link_faults || WITHHOLDING_KINDS.into_iter().any(|kind| schedule.has_fault(kind)) {
            estimate.unrepaired_share = compute_spare_share(config, &hosts, &dispensable_validators) - share;
        }
        let mut cut_offs = CutOffs::new(scenario, config, dispensable_validators);
        let has_slot_faults = has_link_faults
            || schedule.has_fault(FaultKind::Partition)
            || config.iter_validators().any(|node| schedule.is_byzantine_validator(node));
        if !has_slot_faults && !kinds.into_iter().any(|kind| schedule.has_fault(kind)) {
            return estimate;
        }
        let mut cursor = NodeActionCursor::new(schedule.clone());
        let (mut down_validators, mut slot, mut total) = (Bitmap::default(), Slot::GENESIS, 0.0);
        let (mut byzantine_validators, mut byzantine_share, mut byzantine_total) = (Bitmap::default(), 0.0, 0.0);
        // Consecutive slots mostly lack the same validators, and a share takes time quadratic in the number of hosts.
        let create_share_cache = || {
            let (hosts, mut cached) = (&hosts, (Bitmap::default(), 0.0));
            move |validators: &Bitmap| {
                if cached.0 != *validators {
                    cached = (validators.clone(), compute_spare_share(config, hosts, validators) - share);
                }
                cached.1
            }
        };
        let (mut compute_byzantine_share, mut compute_added_share) = (create_share_cache(), create_share_cache());
        let sample_interval = scenario.get_final_slot().0.div_ceil(MAX_BYZANTINE_SAMPLE_COUNT);
        while slot < scenario.get_final_slot() {
            let time = cursor.get_next_time();
            let action_slot = time.map_or(Slot(u64::MAX), |time| config.get_slot_at(time));
            let next_slot = action_slot.clamp(slot, if has_slot_faults { slot + 1 } else { scenario.get_final_slot() });
            // The fault model does not require a Byzantine validator to store its shards.
            if has_slot_faults && slot.0.is_multiple_of(sample_interval) {
                let is_byzantine = |&node: &NodeId| {
                    schedule.is_byzantine_validator(node) && schedule.has_byzantine_fault(slot + 1, node)
                };
                byzantine_validators = config.iter_validators().filter(is_byzantine).collect();
                byzantine_share = compute_byzantine_share(&byzantine_validators);
            }
            let mut absent_validators = cut_offs.list_validators(slot + 1);
            absent_validators.union_with(&down_validators);
            // Without a quorum no payload is added. The validators repair their shards once all are back.
            let has_quorum = config.get_total_stake() - config.sum_stake(&absent_validators) >= config.get_quorum();
            let slot_count = if has_quorum { (next_slot.0 - slot.0) as f64 } else { 0.0 };
            let mut added_share = byzantine_share;
            if absent_validators.is_empty() {
                total = 0.0;
            } else if has_quorum {
                absent_validators.union_with(&byzantine_validators);
                added_share = compute_added_share(&absent_validators);
                total += (added_share - byzantine_share) * slot_count;
            }
            byzantine_total =
                if byzantine_validators.is_empty() { 0.0 } else { byzantine_total + byzantine_share * slot_count };
            estimate.add_peak(added_share, total + byzantine_total);
            slot = next_slot;
            let Some(time) = time.filter(|_| action_slot <= slot) else { continue };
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
        self.share * slot_count
            + self.max_fault_total.min(self.max_fault_share * slot_count)
            + self.unrepaired_share * slot_count.min(REPAIR_SLOT_COUNT)
    }
}

/// Returns the validators that the voters of a payload can exclude, chosen so that the spare share is large: the stake beyond a quorum,
/// taken from the smallest of the other hosts first.
fn list_dispensable_validators(config: &Config, hosts: &[Bitmap]) -> Bitmap {
    let mut other_hosts = Vec::from_iter(&hosts[1..]);
    other_hosts.sort_by_key(|validators| config.sum_stake(validators));
    let mut remaining_stake = config.get_total_stake() - config.get_quorum();
    let take_stake = |&node: &NodeId| {
        remaining_stake.checked_sub(config.get_stake(node)).map(|stake| remaining_stake = stake).is_some()
    };
    other_hosts.into_iter().flat_map(Bitmap::iter).filter(take_stake).collect()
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

    /// Returns the estimate of host 0 without retention, and with that of 50 slots.
    ///
    /// Five of 13 shards rebuild a payload. Without validators 1, 2, 4 and 5, host 0 keeps one spare shard twice.
    fn count_spare_payloads(faults: &str) -> [f64; 2] {
        let hosts = [0, 1, 2].map(|index| Vec::from_iter((index..14).step_by(3).map(NodeId)));
        let text = format!("slots = 1000\nvalidators.count = 13\nbuilders.count = 1\nfaults = [{faults}]");
        let scenario = parse_scenario(&text).unwrap();
        let estimate = SpareEstimate::new(&scenario, &create_unkeyed_config(&scenario), &hosts[0], &hosts[1..]);
        [1000.0, 50.0].map(|slot_count| estimate.count_payloads(slot_count).round())
    }

    #[test]
    fn estimate_includes_the_spare_shards_of_cut_off_validators() {
        let count_payloads = |validators: &str, keys: &str| {
            count_spare_payloads(&format!(
                "{{ kind = 'partition', groups = [{{ validators = '{validators}' }}], {keys} }}"
            ))
        };
        assert_eq!(count_payloads("1,2,4,5", "slots = '101-200'"), [40.0, 20.0]);
        assert_eq!(count_payloads("0,3,6-12", "slots = '101-110', every = 100"), [4.0, 4.0]);
        assert_eq!(count_payloads("1,2,4,5,7", "slots = '101-200'"), [0.0, 0.0], "no group has a quorum");
    }

    #[test]
    fn estimate_includes_the_spare_shards_of_byzantine_validators() {
        assert_eq!(
            count_spare_payloads("{ kind = 'equivocate', validators = '1,2,4,5', slots = '101-200' }"),
            [40.0, 20.0]
        );
        let crash = "{ kind = 'crash', validators = '4,5', slots = '101-110', every = 100 }";
        assert_eq!(
            count_spare_payloads(&format!("{{ kind = 'equivocate', validators = '1,2' }}, {crash}")),
            [4.0, 4.0]
        );
    }

    #[test]
    fn estimate_includes_the_spare_shards_of_a_crash_and_of_lost_disks() {
        let count_payloads =
            |keys: &str| count_spare_payloads(&format!("{{ kind = 'crash', validators = '1,2,4,5', {keys} }}"));
        assert_eq!(count_payloads("slots = '101-200'"), [40.0, 20.0]);
        assert_eq!(count_payloads("slots = '101-110', every = 100"), [4.0, 4.0]);
        assert_eq!(count_payloads("slots = 499, disk = 'empty'"), [200.0, 20.0]);
    }

    /// Each fault deprives four validators of nearly all shards of 100 slots. A partition with that effect counts as 40 payloads.
    /// See journal/bugs/preflight/preflight-omits-faults-links-and-clients.md.
    #[test]
    fn estimate_includes_the_spare_shards_of_validators_with_unusable_links() {
        let counts = [
            "kind = 'loss', amount = '100%', groups = [{ validators = '1,2,4,5' }]",
            "kind = 'delay', amount = '1200s', groups = [{ validators = '1,2,4,5' }]",
            "kind = 'bandwidth', downlink = '10kbit/s', validators = '1,2,4,5'",
        ]
        .map(|keys| count_spare_payloads(&format!("{{ {keys}, slots = '101-200' }}"))[0]);
        assert!(counts.iter().all(|&count| count >= 35.0), "the estimate omits spare shards: {counts:?}");
    }

    #[test]
    fn estimate_includes_the_spare_shards_of_the_slots_before_a_repair() {
        for keys in [
            "kind = 'withhold-payload', builders = 0, recipients = '0,3,6-12'",
            "kind = 'withhold-shards', builders = 0, share = '30%'",
            "kind = 'loss', amount = '5%'",
        ] {
            assert_eq!(count_spare_payloads(&format!("{{ {keys} }}")), [13.0, 13.0], "{keys}");
        }
    }

    #[test]
    fn estimate_assumes_a_bare_quorum_if_no_group_has_usable_links() {
        assert_eq!(count_spare_payloads("{ kind = 'loss', amount = '50%', slots = '101-200' }")[0], 53.0);
    }
}
