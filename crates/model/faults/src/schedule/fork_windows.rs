//! Pairs the faults that a fork changes with those of its source, which decides their starts and clock offsets.

use slotsim_types::Slot;

use super::entry::{Effect, FaultEntry};
use crate::{FaultContext, FaultKind, node_condition::NodeCondition};

/// Returns whether its first fault replaces its second.
type ReplacementCriterion<'a> = &'a dyn Fn(&FaultEntry, &FaultEntry) -> bool;

/// Pairs each of `changed_faults` with at most one of `removed_faults`, and sets its `min_window_slot`,
/// `inherited_clock_offset` and `is_replacement`.
pub(super) fn inherit_from_replaced_faults(
    mut changed_faults: Vec<&mut FaultEntry>,
    removed_faults: &[FaultEntry],
    fork_slot: Slot,
    context: &FaultContext,
) {
    let is_active_until_fork = |earlier: &FaultEntry| {
        let end_time = earlier.get_active_times(fork_slot - 1).map(|times| times.end);
        end_time == Some(context.config.get_slot_start(fork_slot))
    };
    let get_continued_window_slot = |fault: &FaultEntry, earlier: &FaultEntry| {
        let has_same_start = earlier.settings.slots.as_ref().is_none_or(|slots| slots.get_first() == 1);
        match fault.settings.slots.is_none() && has_same_start {
            true => earlier.timing.min_window_slot,
            false => fault.timing.min_window_slot,
        }
    };
    let is_active_after_fork = |fault: &FaultEntry, earlier: &FaultEntry| {
        let mut timing = fault.timing.clone();
        timing.min_window_slot = get_continued_window_slot(fault, earlier);
        !timing.has_ended_before(fork_slot)
    };
    let is_continued = |fault: &FaultEntry, earlier: &FaultEntry| {
        is_active_until_fork(earlier) && is_active_after_fork(fault, earlier)
    };
    // A fault that ends exactly at the fork has ended, unless `fault` extends it.
    let is_in_progress = |fault: &FaultEntry, earlier: &FaultEntry| {
        is_active_until_fork(earlier)
            && (!earlier.timing.has_ended_before(fork_slot) || is_active_after_fork(fault, earlier))
    };
    let resolve_drift = |fault: &FaultEntry| -> Option<Effect> {
        (fault.kind == FaultKind::ClockDrift).then(|| fault.resolve_effect(context, (fork_slot - 1).0).ok())?
    };
    let is_drift_of_same_nodes = |fault: &FaultEntry, earlier: &FaultEntry| {
        resolve_drift(fault).is_some_and(|effect| resolve_drift(earlier).is_some_and(|it| it.nodes == effect.nodes))
    };
    let has_same_seed = |fault: &FaultEntry, earlier: &FaultEntry| fault.timing.seed == earlier.timing.seed;
    // The strongest evidence is first. A seed depends on the order of the faults, so it is the weakest.
    let criteria: [ReplacementCriterion; 8] = [
        &|fault, earlier| fault.settings == earlier.settings,
        &|fault, earlier| has_same_seed(fault, earlier) && fault.is_version_of(earlier) && is_continued(fault, earlier),
        &|fault, earlier| fault.is_version_of(earlier) && is_continued(fault, earlier),
        &|fault, earlier| {
            has_same_seed(fault, earlier) && fault.is_version_of(earlier) && is_in_progress(fault, earlier)
        },
        &|fault, earlier| fault.is_version_of(earlier) && is_in_progress(fault, earlier),
        &|fault, earlier| is_drift_of_same_nodes(fault, earlier) && is_continued(fault, earlier),
        &|fault, earlier| fault.is_version_of(earlier),
        &|fault, earlier| has_same_seed(fault, earlier) && is_active_after_fork(fault, earlier),
    ];
    let mut candidates = Vec::from_iter(removed_faults.iter().filter(|it| it.timing.configured_slots.end == u64::MAX));
    for fault in changed_faults.iter_mut().filter(|fault| fault.settings.slots.is_none()) {
        fault.timing.min_window_slot = fork_slot.0;
    }
    for is_replacement in criteria {
        changed_faults.retain_mut(|fault| {
            let Some(index) = candidates.iter().position(|earlier| is_replacement(fault, earlier)) else { return true };
            let earlier = candidates.remove(index);
            fault.is_replacement = true;
            let was_in_progress = is_in_progress(fault, earlier);
            if was_in_progress || fault.settings == earlier.settings {
                fault.timing.min_window_slot = get_continued_window_slot(fault, earlier);
            }
            if let Some(effect) = resolve_drift(earlier).filter(|_| was_in_progress) {
                let mut condition = NodeCondition::default();
                effect.fault.change_node_condition(&mut condition, 1);
                fault.inherited_clock_offset = condition.clock_offset;
            }
            false
        });
    }
}
