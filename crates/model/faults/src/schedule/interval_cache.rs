//! A cache for queries that an engine makes for every message or input.

use super::FaultSchedule;
use slotsim_types::ProtocolTime;
use std::ops::Range;

/// Keeps the result of one query of a schedule until a fault starts or ends. Replace it when the schedule changes.
#[derive(Clone, Debug, Default)]
pub struct IntervalCache<T> {
    times: Range<ProtocolTime>,
    value: T,
}

impl<T> IntervalCache<T> {
    /// Returns the result of `query` for `time`.
    #[inline]
    pub fn get_value(
        &mut self,
        schedule: &FaultSchedule,
        time: ProtocolTime,
        query: impl FnOnce(&FaultSchedule, ProtocolTime) -> T,
    ) -> &T {
        if !self.times.contains(&time) {
            *self = IntervalCache { times: schedule.get_constant_times(time), value: query(schedule, time) };
        }
        &self.value
    }
}
