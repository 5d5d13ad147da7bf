//! When a fault applies.

use super::FaultSettings;
use slotsim_types::{Config, Nanos, ProtocolTime, Slot, derive_index};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::IndexRanges;
use slotsim_values::units::{Duration, Share, SlotTime};
use std::ops::{Range, RangeInclusive};

/// The slots of one fault, with its repetitions and its probability.
#[derive(Clone, Debug)]
pub(super) struct FaultTiming {
    slots: IndexRanges,
    period: Option<u64>,
    last_slot: u64,
    probability: Share,
    /// The seed of this fault's draws.
    pub seed: u64,
    slot_duration: Nanos,
    offset: Nanos,
    duration: Option<Nanos>,
    /// Whether each slot is a window of its own, with its own nodes.
    pub is_per_slot: bool,
    /// The times between the fault's injection and its end by a command.
    pub lifetime: Range<ProtocolTime>,
    /// The slots between the fork that added the fault and the one that removed it.
    pub configured_slots: Range<u64>,
    /// No window starts before this slot. It is that of the fork that added a fault without `slots`, and otherwise 0.
    pub min_window_slot: u64,
}

impl FaultTiming {
    /// `injected_at` is 0 for a fault of the scenario file.
    pub fn new(
        settings: &FaultSettings,
        config: &Config,
        slot_count: u64,
        seed: u64,
        injected_at: ProtocolTime,
    ) -> SettingResult<FaultTiming> {
        let current_slot = config.get_slot_at(injected_at).0.max(1);
        if current_slot > slot_count {
            let message = format!("the run is in slot {current_slot}, and faults end with slot {slot_count}");
            return Err(SettingError::new("", message));
        }
        let slots = settings.slots.clone().unwrap_or_else(|| IndexRanges::from_range(current_slot..=slot_count));
        slots.check_slots(slot_count)?;
        match (&settings.slots, settings.every, settings.until) {
            (None, Some(_), _) => return Err(SettingError::new("every", "`every` needs the `slots` that it repeats")),
            (_, None, Some(_)) => return Err(SettingError::new("until", "`until` needs `every`")),
            _ => {}
        }
        let period_range = slots.get_last() - slots.get_first() + 1..=u32::MAX.into();
        let period = settings.every.map(|every| check_range("every", every, period_range)).transpose()?;
        let last_slot = match period {
            Some(_) => check_range("until", settings.until.unwrap_or(slot_count), slots.get_first()..=slot_count)?,
            None => slots.get_last(),
        };
        if last_slot < current_slot {
            return Err(SettingError::new("slots", format!("`{slots}` has passed; the run is in slot {current_slot}")));
        }
        let slot_duration = config.timing.slot_duration;
        let resolve_time = |key, time: Option<SlotTime>, range: Range<Nanos>| {
            let range = Duration(range.start)..=Duration(range.end - 1);
            time.map(|time| Ok(check_range(key, time.to_duration(slot_duration), range)?.0)).transpose()
        };
        Ok(FaultTiming {
            slots,
            period,
            last_slot,
            probability: check_range(
                "probability",
                settings.probability.unwrap_or(Share::ONE),
                Share::ZERO..=Share::ONE,
            )?,
            seed,
            slot_duration,
            offset: resolve_time("offset", settings.offset, 0..slot_duration)?.unwrap_or(0),
            duration: resolve_time("duration", settings.duration, 1..Nanos::MAX)?,
            is_per_slot: settings.has_proposer(),
            lifetime: injected_at..ProtocolTime::MAX,
            configured_slots: 0..u64::MAX,
            min_window_slot: 0,
        })
    }

    /// Returns the times of `slot` if a builder or validator fault applies in it.
    pub fn get_slot_times(&self, slot: Slot) -> Option<Range<ProtocolTime>> {
        let applies = self.configured_slots.contains(&slot.0)
            && self.is_scheduled(slot.0)
            && self.lifetime.contains(&self.get_slot_start(slot.0));
        applies.then(|| self.get_slot_start(slot.0)..self.get_slot_start(slot.0 + 1))
    }

    /// Returns the part of `slot` in which a node or network fault applies. Each run of consecutive slots within a
    /// repetition is one window, from whose start `offset` and `duration` count.
    pub fn get_window_times(&self, slot: Slot) -> Option<Range<ProtocolTime>> {
        // Any earlier start gives the same result: `offset` has passed, and so has `duration`.
        let first_slot =
            self.find_window_start(slot, 2 + self.duration.unwrap_or(0) as u64 / self.slot_duration as u64)?;
        let start = (self.get_slot_start(first_slot.max(self.min_window_slot)) + self.offset).max(self.lifetime.start);
        let end = self.duration.map_or(ProtocolTime::MAX, |duration| start + duration).min(self.lifetime.end);
        Some(start.max(self.get_slot_start(slot.0))..end.min(self.get_slot_start(slot.0 + 1)))
            .filter(|times| !times.is_empty() && self.configured_slots.contains(&slot.0))
    }

    /// Returns the number of slots from the start of the window that contains `slot` up to that slot.
    pub fn count_consecutive_slots(&self, slot: Slot) -> u64 {
        let min_slot = ((self.lifetime.start.as_nanos() / self.slot_duration) as u64).max(self.configured_slots.start);
        self.find_window_start(slot, u64::MAX)
            .map_or(0, |first_slot| (slot.0 + 1).saturating_sub(first_slot.max(min_slot)))
    }

    /// Returns whether the window that contains `slot` started before the fork that added the fault.
    pub fn has_window_across_fork(&self, slot: Slot) -> bool {
        self.find_window_start(slot, u64::MAX).is_some_and(|first_slot| first_slot < self.configured_slots.start)
    }

    /// Returns an upper bound on [`Self::count_consecutive_slots`] before `end_slot`.
    pub fn get_max_window_length(&self, end_slot: Slot) -> u64 {
        let get_length = |range: &RangeInclusive<u64>| (range.end() + 1).min(end_slot.0).saturating_sub(*range.start());
        self.slots.get_ranges().iter().map(get_length).max().unwrap_or(0)
    }

    /// Returns the first slot of the window that contains `slot`, or an earlier one if the window is longer than
    /// `lookback_slot_count`.
    fn find_window_start(&self, slot: Slot, lookback_slot_count: u64) -> Option<u64> {
        let range = self.find_range(slot.0).filter(|range| *range.start() <= slot.0 && self.is_drawn(slot.0))?;
        let mut first_slot = if self.is_per_slot { slot.0 } else { *range.start() };
        if self.probability < Share::ONE {
            let mut earlier_slots = (first_slot.max(slot.0.saturating_sub(lookback_slot_count))..slot.0).rev();
            first_slot = earlier_slots.find(|slot| !self.is_drawn(*slot)).map_or(first_slot, |slot| slot + 1);
        }
        Some(first_slot)
    }

    /// Iterates over the slots in which a builder or validator fault applies.
    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.iter_scheduled_slots().filter(|&slot| self.get_slot_times(slot).is_some())
    }

    /// Iterates over `slots` in every repetition, whatever `probability` and `lifetime` are.
    pub fn iter_scheduled_slots(&self) -> impl Iterator<Item = Slot> {
        let ranges = std::iter::successors(self.find_range(1), |range| self.find_range(range.end() + 1));
        ranges.flatten().map(Slot)
    }

    /// Returns whether the fault may apply in any of `slots`.
    pub fn overlaps(&self, slots: &Range<u64>) -> bool {
        self.find_range(slots.start).is_some_and(|range| *range.start() < slots.end)
    }

    /// Returns whether the last window ends before `slot`, whatever the draws are.
    pub fn has_ended_before(&self, slot: Slot) -> bool {
        self.find_range(slot.0).is_none_or(|range| {
            let is_last_window =
                !self.is_per_slot && self.probability == Share::ONE && self.find_range(range.end() + 1).is_none();
            is_last_window && *range.start() < slot.0 && self.get_window_times(slot).is_none()
        })
    }

    /// Returns the index of the repetition by `every` that contains `slot`.
    pub fn get_repetition(&self, slot: u64) -> u64 {
        self.period.map_or(0, |period| slot.saturating_sub(self.slots.get_first()) / period)
    }

    /// Returns whether the fault has started by `time` and is not over.
    pub fn is_in_progress(&self, time: ProtocolTime) -> bool {
        let scheduled_times = self.get_slot_start(self.slots.get_first())..self.get_slot_start(self.last_slot + 1);
        scheduled_times.contains(&time)
            && self.lifetime.contains(&time)
            && self.configured_slots.contains(&((time.as_nanos() / self.slot_duration) as u64))
    }

    /// Returns the first range of `slots`, in any repetition, that contains or follows `slot`.
    fn find_range(&self, slot: u64) -> Option<RangeInclusive<u64>> {
        if slot > self.last_slot {
            return None;
        }
        let (ranges, period) = (self.slots.get_ranges(), self.period.unwrap_or(0));
        let shift = self.get_repetition(slot) * period;
        let (range, shift) = match ranges.get(ranges.partition_point(|range| range.end() + shift < slot)) {
            Some(range) => (range, shift),
            None => (&ranges[0], shift + period),
        };
        Some(range.start() + shift..=self.last_slot.min(range.end() + shift)).filter(|range| !range.is_empty())
    }

    fn is_scheduled(&self, slot: u64) -> bool {
        self.find_range(slot).is_some_and(|range| range.contains(&slot)) && self.is_drawn(slot)
    }

    fn is_drawn(&self, slot: u64) -> bool {
        (derive_index(self.seed, "occurrence", &[slot], Share::ONE.0 as usize) as u64) < self.probability.0
    }

    fn get_slot_start(&self, slot: u64) -> ProtocolTime {
        ProtocolTime::from_nanos(slot as Nanos * self.slot_duration)
    }
}
