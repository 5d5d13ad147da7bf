//! The bounds of the replicated log while the checker holds the clock at the end of a slot, as it does around a fault that damages
//! a disk. No replay may pass that hold.
//!
//! A node whose work extends past the slot of the checker's limit needs the later fault commands, and thus a bound there. That
//! *held bound* is just before the end of a slot, and its distance from that end is proportional to a number of *held slots*, the last
//! of which it is in. No node may handle an input of those slots, and a replay ends at their start.

use slotsim_types::{Config, Nanos, ProtocolTime};

/// The inputs and the checkpoint that follow one held bound precede the next.
const NANOS_PER_HELD_SLOT: Nanos = 4;
const MAX_HELD_SLOT_COUNT: Nanos = 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BoundRequest {
    pub time: ProtocolTime,
    /// The request is void if the log has a later bound than this.
    pub max_previous: Option<ProtocolTime>,
}

fn get_slot_end(config: &Config, time: ProtocolTime) -> ProtocolTime {
    config.get_slot_start(config.get_slot_at(time) + 1) - 1
}

/// Returns the bound that is at least `awaited_time`, and that holds the slots after `released_time` if it must be later.
fn create_bound(config: &Config, released_time: ProtocolTime, awaited_time: ProtocolTime) -> ProtocolTime {
    if awaited_time <= released_time {
        return released_time;
    }
    let create_held_bound = |slot_end: ProtocolTime| {
        let slot_count = (config.get_slot_at(slot_end).0 + 1 - config.get_slot_at(released_time + 1).0) as Nanos;
        slot_end - slot_count.min(MAX_HELD_SLOT_COUNT) * NANOS_PER_HELD_SLOT
    };
    let slot_end = get_slot_end(config, awaited_time);
    Some(create_held_bound(slot_end))
        .filter(|&bound| bound >= awaited_time)
        .unwrap_or_else(|| create_held_bound(slot_end + config.timing.slot_duration))
}

/// Returns the bound to request instead of `bound`, for nodes whose work has reached `awaited_time`.
pub fn select_bound(
    config: &Config,
    bound: ProtocolTime,
    awaited_time: ProtocolTime,
    checker_limit: ProtocolTime,
) -> ProtocolTime {
    // No fault damages a disk up to this time, unless the checker has read the disks.
    let limit_slot_end = get_slot_end(config, checker_limit);
    let bound = if checker_limit == limit_slot_end { bound.min(checker_limit) } else { bound };
    create_bound(config, bound.max(get_slot_end(config, awaited_time).min(limit_slot_end)), awaited_time)
}

/// Returns the request that adds `bound` to `committed_bound`, the latest one that this host knows.
///
/// A held bound must not hold a slot that the log has released, because another host may have run it. Its request is therefore
/// conditional, and the host makes a new one when it learns of a later bound.
pub fn create_bound_request(config: &Config, bound: ProtocolTime, committed_bound: ProtocolTime) -> BoundRequest {
    let latest_bound = bound.max(committed_bound);
    if find_held_time(config, latest_bound).is_none() {
        return BoundRequest { time: bound, max_previous: None };
    }
    let released_time = get_released_time(config, bound).max(get_released_time(config, committed_bound));
    // The start of its slot, because the bound itself rises with each released slot.
    let awaited_time = config.get_slot_start(config.get_slot_at(latest_bound)).max(released_time + 1);
    let time = create_bound(config, released_time, awaited_time);
    BoundRequest { time, max_previous: Some(committed_bound.max(released_time)) }
}

/// Returns the time before which the nodes must stay, if `bound` is a held bound.
pub fn find_held_time(config: &Config, bound: ProtocolTime) -> Option<ProtocolTime> {
    let (slot, distance) = (config.get_slot_at(bound), get_slot_end(config, bound) - bound);
    let slot_count = distance / NANOS_PER_HELD_SLOT;
    (distance % NANOS_PER_HELD_SLOT == 0 && (1..=MAX_HELD_SLOT_COUNT.min(slot.0 as Nanos + 1)).contains(&slot_count))
        .then(|| config.get_slot_start(slot + 1 - slot_count as u64))
}

/// Returns the time up to which the nodes may run under `bound`.
pub fn get_released_time(config: &Config, bound: ProtocolTime) -> ProtocolTime {
    find_held_time(config, bound).map_or(bound, |time| time - 1)
}

#[cfg(test)]
mod tests {
    use slotsim_types::Slot;

    use super::*;

    #[test]
    fn bound_covers_the_awaited_time_and_lets_no_node_pass_a_hold() {
        let config = Config::new_uniform(4, 1);
        let [hold, slot_end] = [7, 8].map(|slot| config.get_slot_start(Slot(slot)) - 1);
        for (awaited_time, checker_limit, expected_bound, expected_held_time) in [
            (hold, hold, hold, None),
            (hold + 1, hold, slot_end - NANOS_PER_HELD_SLOT, Some(hold + 1)),
            (hold + 1, slot_end, slot_end, None),
            (hold, hold + 1, slot_end, None),
        ] {
            let bound = select_bound(&config, slot_end, awaited_time, checker_limit);
            assert_eq!((bound, find_held_time(&config, bound)), (expected_bound, expected_held_time));
        }
    }

    #[test]
    fn work_that_outlasts_the_slot_after_a_hold_lets_no_replay_pass_it() {
        let config = Config::new_uniform(4, 1);
        let [held_time, awaited_time] = [7, 8].map(|slot| config.get_slot_start(Slot(slot)));
        let bound = select_bound(&config, held_time - 1, awaited_time, held_time - 1);
        assert!(bound >= awaited_time);
        assert_eq!(find_held_time(&config, bound), Some(held_time), "a replay passes the hold");
    }

    #[test]
    fn work_that_outlasts_the_slot_of_an_ordinary_limit_releases_no_later_slot() {
        let config = Config::new_uniform(4, 1);
        let [limit, held_time, later_time] = [6, 7, 10].map(|slot| config.get_slot_start(Slot(slot)));
        for awaited_time in [held_time, later_time - 1, later_time] {
            let bound = select_bound(&config, limit - 1, awaited_time, limit);
            assert!(bound >= awaited_time);
            assert_eq!(find_held_time(&config, bound), Some(held_time));
        }
    }

    /// Each host may know any earlier bound of the log.
    #[test]
    fn requests_hold_no_released_slot_and_reach_every_selected_bound() {
        let config = Config::new_uniform(4, 1);
        let get_end = |slot: u64| config.get_slot_start(Slot(slot + 1)) - 1;
        let pairs = (6..10).flat_map(|released_slot| (6..10).map(move |awaited_slot| (released_slot, awaited_slot)));
        let bounds = Vec::from_iter(pairs.map(|(released_slot, awaited_slot)| {
            create_bound(&config, get_end(released_slot), config.get_slot_start(Slot(awaited_slot)))
        }));
        let apply_request = |log_bound: ProtocolTime, bound, known_bound| {
            let BoundRequest { time, max_previous } = create_bound_request(&config, bound, known_bound);
            if max_previous.is_none_or(|it| log_bound <= it) { log_bound.max(time) } else { log_bound }
        };
        let get_released = |bound| get_released_time(&config, bound);
        for (&known_bound, &bound) in bounds.iter().flat_map(|first| bounds.iter().map(move |second| (first, second))) {
            let is_successor =
                |&&it: &&ProtocolTime| it >= known_bound && get_released(it) >= get_released(known_bound);
            for &log_bound in bounds.iter().filter(is_successor) {
                let next_bound = apply_request(log_bound, bound, known_bound);
                assert!(get_released(next_bound) >= get_released(log_bound), "a released slot is held again");
                let final_bound = apply_request(next_bound, bound, next_bound);
                assert!(final_bound >= bound);
                assert_eq!(get_released(final_bound), get_released(log_bound).max(get_released(bound)));
            }
        }
    }
}
