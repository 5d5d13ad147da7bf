//! Resolves the faults of a slot when they are first needed, and keeps those of a few slots (journal/decisions/fault-schedule.md).

use super::entry::{Effect, FaultEntry};
use crate::resolver::FaultContext;
use arc_swap::ArcSwapOption;
use slotsim_types::{ProtocolTime, Slot};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Consecutive slots that the cache holds. It spans the engine's lookahead and the checker's lag.
const CACHED_SLOT_COUNT: usize = 32;

/// Slots for which the list of all faults is scanned once. A slot scans only the faults that this scan found.
const SCAN_SLOT_COUNT: u64 = 256;

/// The faults of the slots that were queried last. A miss costs time, but gives the same result.
#[derive(Debug, Default)]
pub(super) struct SlotCache([ArcSwapOption<ResolvedSlot>; CACHED_SLOT_COUNT]);

/// The faults that apply during some part of one slot.
#[derive(Debug)]
pub(super) struct ResolvedSlot {
    slot: Slot,
    candidates: Arc<Candidates>,
    /// In the order of the schedule.
    pub occurrences: Vec<Occurrence>,
    /// The start and the end of the slot and of each occurrence, sorted and without duplicates.
    pub change_times: Vec<ProtocolTime>,
}

/// The faults that are scheduled in any of `slots`.
#[derive(Debug)]
struct Candidates {
    slots: Range<u64>,
    fault_indices: Vec<usize>,
}

/// The part of a fault that lies in one slot.
#[derive(Clone, Debug)]
pub(super) struct Occurrence {
    pub fault_index: usize,
    /// See [`FaultEntry::get_draw_index`].
    pub draw_index: u64,
    pub times: Range<ProtocolTime>,
    /// Resolved on first use, so that a process draws only the selections that it needs. Consecutive slots share it.
    effect: Arc<OnceLock<Effect>>,
}

/// A clone is empty.
impl Clone for SlotCache {
    fn clone(&self) -> SlotCache {
        SlotCache::default()
    }
}

impl SlotCache {
    pub fn resolve_slot(&self, slot: Slot, faults: &[FaultEntry], context: &FaultContext) -> Arc<ResolvedSlot> {
        self.find_slot(slot).unwrap_or_else(|| {
            let resolved = Arc::new(ResolvedSlot::new(slot, self.find_slot(slot - 1).as_deref(), faults, context));
            self.get_entry(slot).store(Some(resolved.clone()));
            resolved
        })
    }

    fn find_slot(&self, slot: Slot) -> Option<Arc<ResolvedSlot>> {
        self.get_entry(slot).load_full().filter(|resolved| resolved.slot == slot)
    }

    fn get_entry(&self, slot: Slot) -> &ArcSwapOption<ResolvedSlot> {
        &self.0[slot.0 as usize % CACHED_SLOT_COUNT]
    }
}

impl ResolvedSlot {
    fn new(slot: Slot, previous: Option<&ResolvedSlot>, faults: &[FaultEntry], context: &FaultContext) -> ResolvedSlot {
        let candidates = match previous.filter(|previous| previous.candidates.slots.contains(&slot.0)) {
            Some(previous) => previous.candidates.clone(),
            None => {
                let slots = slot.0..slot.0.saturating_add(SCAN_SLOT_COUNT);
                let fault_indices = (0..faults.len()).filter(|index| faults[*index].timing.overlaps(&slots)).collect();
                Arc::new(Candidates { slots, fault_indices })
            }
        };
        let previous_occurrences = previous.map_or(&[][..], |previous| &previous.occurrences);
        let create_occurrence = |&fault_index: &usize| {
            let fault = &faults[fault_index];
            let (times, draw_index) = (fault.get_active_times(slot)?, fault.get_draw_index(slot));
            let effect = previous_occurrences
                .binary_search_by_key(&(fault_index, draw_index), Occurrence::get_key)
                .map_or_else(|_| Arc::default(), |index| previous_occurrences[index].effect.clone());
            Some(Occurrence { fault_index, draw_index, times, effect })
        };
        let occurrences: Vec<Occurrence> = candidates.fault_indices.iter().filter_map(create_occurrence).collect();
        let start = context.config.get_slot_start(slot);
        let mut change_times = vec![start, start + context.config.timing.slot_duration];
        change_times.extend(occurrences.iter().flat_map(|occurrence| [occurrence.times.start, occurrence.times.end]));
        change_times.sort_unstable();
        change_times.dedup();
        ResolvedSlot { slot, candidates, occurrences, change_times }
    }
}

impl Occurrence {
    /// Returns a key by which a slot's occurrences are sorted. Occurrences with equal keys have equal effects.
    pub fn get_key(&self) -> (usize, u64) {
        (self.fault_index, self.draw_index)
    }

    pub fn get_effect(&self, faults: &[FaultEntry], context: &FaultContext) -> &Effect {
        self.effect.get_or_init(|| {
            let effect = faults[self.fault_index].resolve_effect(context, self.draw_index);
            effect.expect("the validity of a fault does not depend on its draws")
        })
    }
}
