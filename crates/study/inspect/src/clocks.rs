//! Converts the slots of the nodes' clocks, which rows have, to the slots of true time, which traces have.

use slotsim_scenario::FaultSchedule;
use slotsim_types::{Config, Nanos, ProtocolTime, Slot};
use std::collections::BTreeSet;

/// Returns the slots of true time up to `final_slot` in which the validators' clocks show one of `slots`. A slot that they
/// skip stands for itself.
pub fn list_true_slots(config: &Config, schedule: &FaultSchedule, final_slot: Slot, slots: &[u64]) -> BTreeSet<u64> {
    if !schedule.has_clock_fault() {
        return slots.iter().copied().collect();
    }
    let end_time = config.get_slot_start(final_slot + 1);
    let times = Vec::from_iter(schedule.iter_change_times(ProtocolTime::ZERO..end_time).chain([end_time]));
    let periods = times.windows(2).map(|times| (times[0], times[1], find_median_offset(config, schedule, times[0])));
    let (periods, mut true_slots) = (Vec::from_iter(periods), BTreeSet::new());
    for &slot in slots {
        let mut is_shown = false;
        for &(start, end, offset) in &periods {
            let [slot_start, slot_end] = [slot, slot + 1].map(|slot| config.get_slot_start(Slot(slot)) - offset);
            let (start, end) = (start.max(slot_start), end.min(slot_end));
            if start < end {
                true_slots.extend(config.get_slot_at(start).0..=config.get_slot_at(end - 1).0);
                is_shown = true;
            }
        }
        true_slots.extend((!is_shown).then_some(slot));
    }
    true_slots
}

/// Returns the injected clock offset at the median of the stake. Every quorum of equal clocks has that offset.
fn find_median_offset(config: &Config, schedule: &FaultSchedule, time: ProtocolTime) -> Nanos {
    let get_offset = |node| (schedule.get_local_faults(node, time).clock_offset, config.get_stake(node));
    let mut offsets = Vec::from_iter(config.iter_validators().map(get_offset));
    offsets.sort_unstable();
    let mut total_stake = 0;
    let median = offsets.into_iter().find(|(_, stake)| {
        total_stake += stake;
        2 * total_stake >= config.get_total_stake()
    });
    median.map_or(0, |(offset, _)| offset)
}
