//! The validators that an experiment makes faulty, which leave that much less room for the loss of disks.

use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_scenario::{FaultKind, FaultSchedule, NodeActionCursor};
use slotsim_types::{Bitmap, Config, ProtocolTime};

/// Returns the validators that are Byzantine, or whose disks a fault damages at `time` or at any later time. Nothing bounds
/// the duration of a repair, because any fault or failure can keep the holders of the shards away.
pub fn list_scheduled_faulty_validators(config: &Config, schedule: &Arc<FaultSchedule>, time: ProtocolTime) -> Bitmap {
    let mut validators: Bitmap =
        config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node)).collect();
    if schedule.has_fault(FaultKind::Crash) {
        for timed in NodeActionCursor::new(schedule.clone()).take_actions(ProtocolTime::MAX) {
            if timed.action.is_disk_damage() && timed.time >= time && config.is_validator(timed.node) {
                validators.insert(timed.node);
            }
        }
    }
    validators
}

/// Fails unless the fault model holds if `validators` are faulty.
pub fn check_faulty_count(config: &Config, validators: &Bitmap) -> Result<()> {
    let (stake, threshold) = (config.sum_stake(validators), config.get_witness_threshold());
    ensure!(
        stake < threshold,
        "{} would be moved, unrepaired, Byzantine or about to lose their disks, and the limit is {}",
        config.describe_stake(stake),
        threshold - 1
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use slotsim_types::{NodeId, Slot};

    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    #[test]
    fn counts_byzantine_validators_and_every_later_wipe() {
        let scenario = parse_scenario(
            r#"slots = 200
            validators.count = 15
            faults = [
                { kind = "equivocate", validators = "11", slots = "1" },
                { kind = "crash", validators = "10", slots = "100", disk = "empty" },
                { kind = "crash", validators = "9", slots = "5-200", disk = "stale" },
                { kind = "crash", validators = "8", slots = "100", disk = "drop-unsynced" },
            ]"#,
        )
        .unwrap();
        let config = create_unkeyed_config(&scenario);
        for (moved_count, slot, is_allowed) in
            [(1, 10, true), (2, 10, false), (2, 90, false), (2, 110, true), (3, 110, false)]
        {
            let time = config.get_slot_start(Slot(slot));
            let mut validators = list_scheduled_faulty_validators(&config, scenario.get_fault_schedule(), time);
            validators.union_with(&(0..moved_count).map(NodeId).collect());
            let result = check_faulty_count(&config, &validators);
            assert_eq!(result.is_ok(), is_allowed, "{moved_count} validators in slot {slot}");
        }
    }
}
