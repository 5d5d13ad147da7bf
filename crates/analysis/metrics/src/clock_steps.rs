//! Decides whether injected clock offsets explain a lost slot (`journal/bugs/figures/slow-clocks-get-false-loss-cause.md`).

use slotsim_recording::OffsetChanges;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Config, Nanos, NodeId, ProtocolTime, Slot};
use std::collections::{BTreeMap, VecDeque};

/// The steps of a clock that are kept from before the slot of the latest final row. Every later step is kept.
const MAX_STEP_COUNT: usize = 256;

#[derive(Clone, Copy, Saveable)]
struct ClockStep {
    /// In true time.
    time: ProtocolTime,
    old_offset: Nanos,
    new_offset: Nanos,
}

#[derive(Default, Saveable)]
pub(crate) struct ClockSteps {
    steps: BTreeMap<NodeId, VecDeque<ClockStep>>,
}

impl ClockSteps {
    pub fn add_changes(&mut self, changes: &OffsetChanges) {
        for &(time, new_offset, ref nodes) in changes {
            for node in nodes.iter() {
                let steps = self.steps.entry(node).or_default();
                let old_offset = match steps.pop_back_if(|step| step.time == time) {
                    Some(simultaneous_step) => simultaneous_step.old_offset,
                    None => steps.back().map_or(0, |step| step.new_offset),
                };
                steps.push_back(ClockStep { time, old_offset, new_offset });
            }
        }
    }

    /// Drops all but [`MAX_STEP_COUNT`] of each clock's steps before the true time `time`.
    pub fn prune_steps(&mut self, time: ProtocolTime) {
        for steps in self.steps.values_mut().filter(|steps| steps.len() > MAX_STEP_COUNT) {
            steps.drain(..steps.partition_point(|step| step.time < time).saturating_sub(MAX_STEP_COUNT));
        }
    }

    /// Returns whether the clock of `proposer` showed `slot` at another time than those of every builder, or of so many
    /// validators that the others, without the `absent` ones, are no quorum.
    pub fn is_slot_unsynchronized(&self, config: &Config, slot: Slot, proposer: NodeId, absent: &Bitmap) -> bool {
        if self.steps.is_empty() {
            return false;
        }
        let Some(proposer_offset) = self.find_slot_offset(config, slot, proposer) else { return true };
        let timing = &config.timing;
        // A node ignores a message that is more than a slot ahead of its clock.
        let is_synchronized = |node, min_lead: Nanos, max_lead: Nanos| {
            let offset = self.find_slot_offset(config, slot, node);
            offset.is_some_and(|offset| (min_lead + 1..max_lead).contains(&(offset - proposer_offset)))
        };
        let has_builder = config.iter_builders().any(|node| {
            is_synchronized(
                node,
                -timing.bid_cutoff - timing.prevote_deadline,
                timing.slot_duration - timing.bid_cutoff,
            )
        });
        let (synchronized, unsynchronized): (Vec<_>, Vec<_>) = (config.iter_validators())
            .filter(|&node| !absent.contains(node))
            .partition(|&node| is_synchronized(node, -timing.slot_duration, timing.prevote_deadline));
        !has_builder || (!config.is_quorum(&synchronized.into_iter().collect()) && !unsynchronized.is_empty())
    }

    /// Returns the injected offset of the clock of `node` at the true time `time`.
    pub fn get_offset(&self, node: NodeId, time: ProtocolTime) -> Nanos {
        let Some(steps) = self.steps.get(&node) else { return 0 };
        steps.partition_point(|step| step.time <= time).checked_sub(1).map_or(0, |index| steps[index].new_offset)
    }

    /// Yields each validator that a slow clock kept from sampling during a part of the time from the start of `slot` to its
    /// observation deadline, with the length of that part. `released_at` is when the builder sent the shards.
    pub fn iter_skipped_times(
        &self,
        config: &Config,
        slot: Slot,
        released_at: Option<ProtocolTime>,
    ) -> impl Iterator<Item = (NodeId, Nanos)> {
        let (slot_start, deadline) = (config.get_slot_start(slot), config.timing.observation_deadline);
        let get_skipped_time = move |node, steps: &VecDeque<ClockStep>| {
            // A validator ignores a shard that is more than a slot ahead of its clock, and requests it only at its deadline.
            let min_reading = released_at.map(|time| self.find_min_reading(node, time, config.get_delay_bound()));
            if min_reading.is_some_and(|reading| reading < slot_start - config.timing.slot_duration) {
                return deadline;
            }
            sum_skipped_time(steps.iter(), slot_start, deadline)
        };
        let times = self.steps.iter().map(move |(&node, steps)| (node, get_skipped_time(node, steps)));
        times.filter(|&(node, time)| time > 0 && config.is_validator(node))
    }

    /// Returns the lowest reading of the clock of `node` during the `duration` after the true time `start`.
    fn find_min_reading(&self, node: NodeId, start: ProtocolTime, duration: Nanos) -> ProtocolTime {
        let Some(steps) = self.steps.get(&node) else { return start };
        let later_steps = steps.range(steps.partition_point(|step| step.time < start)..);
        let readings =
            later_steps.take_while(|step| step.time < start + duration).map(|step| step.time + step.new_offset);
        readings.fold(start + self.get_offset(node, start), ProtocolTime::min)
    }

    /// Returns the offset with which the clock of `node` first showed `slot`. Returns `None` if a step of at least the
    /// prevote deadline interrupted or skipped the time from the slot's bids to its prevotes.
    fn find_slot_offset(&self, config: &Config, slot: Slot, node: NodeId) -> Option<Nanos> {
        let (timing, slot_start) = (&config.timing, config.get_slot_start(slot));
        let mut offset = 0;
        for step in self.steps.get(&node).into_iter().flatten() {
            if step.time + step.old_offset > slot_start + timing.prevote_deadline {
                return Some(step.old_offset);
            }
            let has_reached_slot = step.time + step.old_offset.max(step.new_offset) > slot_start - timing.bid_cutoff;
            if has_reached_slot && (step.new_offset - step.old_offset).abs() >= timing.prevote_deadline {
                return None;
            }
            offset = step.new_offset;
        }
        Some(offset)
    }
}

/// Returns how much of the `duration` after the reading `start` a slow clock skipped. Reads `steps` only until the clock
/// has shown the end of that interval, because a stall keeps the steps of all later slots.
fn sum_skipped_time<'a>(steps: impl Iterator<Item = &'a ClockStep>, start: ProtocolTime, duration: Nanos) -> Nanos {
    let get_reading = |time: ProtocolTime| (time - start).clamp(0, duration);
    // A step skips no reading that the clock showed before it was set back.
    let skipped_times = steps.scan(0, |max_reading, step| {
        *max_reading = get_reading(step.time + step.old_offset).max(*max_reading);
        (*max_reading < duration).then(|| (get_reading(step.time + step.new_offset.min(0)) - *max_reading).max(0))
    });
    skipped_times.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_time_reads_no_steps_of_later_slots() {
        let origin = Config::new_uniform(4, 1).get_slot_start(Slot(1));
        let create_step = |index: Nanos| ClockStep { time: origin + (100 * index + 10), old_offset: -5, new_offset: 0 };
        let steps: Vec<_> = (0..1000).map(create_step).collect();
        let mut unread_steps = steps.iter();
        assert_eq!(sum_skipped_time(&mut unread_steps, origin + 200, 75), 5);
        assert_eq!(unread_steps.len(), 996);
    }

    #[test]
    fn steps_are_kept_until_the_rows_of_their_slots_are_final() {
        let (config, builder) = (Config::new_uniform(4, 1), NodeId(4));
        let mut clock_steps = ClockSteps::default();
        for slot in 30..1000 {
            let offset = -config.timing.slot_duration * (20 + slot as Nanos % 2);
            clock_steps.add_changes(&vec![(config.get_slot_start(Slot(slot)), offset, Bitmap::from_iter([builder]))]);
        }
        for (slot, expected) in [(18, false), (40, true), (900, true)] {
            clock_steps.prune_steps(config.get_slot_start(Slot(slot)));
            assert_eq!(
                clock_steps.is_slot_unsynchronized(&config, Slot(slot), NodeId(0), &Bitmap::default()),
                expected
            );
        }
        assert_eq!(clock_steps.steps[&builder].len(), MAX_STEP_COUNT + 100);
    }
}
