//! Decides when the faults without `slots` that a fork adds or changes start.

use slotsim_types::Slot;

use super::entry::FaultEntry;
use crate::FaultContext;

/// Returns whether its first fault replaces its second.
type ReplacementCriterion<'a> = &'a dyn Fn(&FaultEntry, &FaultEntry) -> bool;

/// Sets the `min_window_slot` of each of `changed_faults` without `slots`. It is `fork_slot`, unless the fault replaces one of
/// `removed_faults` that has the same settings or is in progress. Each of those is replaced at most once.
pub(super) fn set_min_window_slots(
    changed_faults: &mut [&mut FaultEntry],
    removed_faults: &[FaultEntry],
    fork_slot: Slot,
    context: &FaultContext,
) {
    let is_in_progress = |earlier: &FaultEntry| {
        let end_time = earlier.get_active_times(fork_slot - 1).map(|times| times.end);
        end_time == Some(context.config.get_slot_start(fork_slot))
    };
    let is_active_after_fork = |fault: &FaultEntry, earlier: &FaultEntry| {
        let mut timing = fault.timing.clone();
        timing.min_window_slot = earlier.timing.min_window_slot;
        !timing.has_ended_before(fork_slot)
    };
    // The strongest evidence is first. A seed depends on the order of the faults, so it is the weakest.
    let criteria: [ReplacementCriterion; 4] = [
        &|fault, earlier| fault.settings == earlier.settings,
        &|fault, earlier| fault.is_version_of(earlier) && is_in_progress(earlier),
        &|fault, earlier| fault.is_version_of(earlier),
        &|fault, earlier| fault.timing.seed == earlier.timing.seed && is_active_after_fork(fault, earlier),
    ];
    let mut candidates = Vec::from_iter(removed_faults.iter().filter(|it| it.timing.configured_slots.end == u64::MAX));
    let mut unpaired_faults = Vec::from_iter(changed_faults.iter_mut().filter(|fault| fault.settings.slots.is_none()));
    unpaired_faults.iter_mut().for_each(|fault| fault.timing.min_window_slot = fork_slot.0);
    for is_replacement in criteria {
        unpaired_faults.retain_mut(|fault| {
            let Some(index) = candidates.iter().position(|earlier| is_replacement(fault, earlier)) else { return true };
            let earlier = candidates.remove(index);
            if fault.settings == earlier.settings || is_in_progress(earlier) {
                fault.timing.min_window_slot = earlier.timing.min_window_slot;
            }
            false
        });
    }
}
