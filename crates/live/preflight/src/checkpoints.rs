//! Estimates what checkpoints add to a host. `journal/decisions/check-across-replays.md` has the measurements.

use std::time::Duration;

use slotsim_clock::ClockMode;
use slotsim_results::estimate_result_bytes;
use slotsim_scenario::{FaultKind, Scenario};
use slotsim_supervisor::{CheckpointSpacing, DEFAULT_CHECKPOINT_INTERVAL};
use slotsim_types::{Config, SNAPSHOT_BYTES};

/// The payloads in the nodes' buffers and working sets. A part holds each distinct one once.
const SHARED_PAYLOAD_COUNT: f64 = 30.0;
const BUILDER_PAYLOAD_COUNT: f64 = 2.0;
/// The builders' states, and the shards of a snapshot.
const SNAPSHOT_COUNT: f64 = 4.0;
const NODE_BYTES: f64 = 40e3;
/// The complete checkpoint, and the one that is being written.
const STORED_CHECKPOINT_COUNT: f64 = 2.0;
/// A host's own part, and its copies of those of other hosts.
const MAX_HELD_PART_COUNT: f64 = 3.0;
/// The nodes' states, their encoding, and the compressed objects.
const MEMORY_COPY_COUNT: f64 = 3.0;
/// The chain entries and the states from which a lost store is regenerated.
const CATALOG_BYTES_PER_SLOT: f64 = 3100.0;

/// Returns the nanoseconds of wall time for which a store keeps what it deletes or loses: up to two checkpoint intervals. A shorter
/// interval than the default does not count, because a checkpoint also takes time to complete.
fn get_undo_duration(checkpoint_interval: Option<Duration>) -> f64 {
    2.0 * checkpoint_interval.unwrap_or_default().max(DEFAULT_CHECKPOINT_INTERVAL).as_nanos() as f64
}

/// Returns the number of slots for which a store keeps an undo directory. `fast_ratio` is the wall time of a slot on the fast
/// clock, divided by the slot length.
pub fn count_undo_slots(
    config: &Config,
    clock: ClockMode,
    checkpoint_interval: Option<Duration>,
    fast_ratio: f64,
) -> u64 {
    let time_ratio = match clock {
        ClockMode::Wall => return 0,
        ClockMode::Paced => 1.0,
        ClockMode::Fast => fast_ratio,
    };
    let max_duration = CheckpointSpacing::new(config).map_or(f64::MAX, |spacing| 2.0 * spacing.max_duration as f64);
    ((get_undo_duration(checkpoint_interval) / time_ratio).min(max_duration) / config.timing.slot_duration as f64)
        .ceil() as u64
}

#[derive(Default)]
pub struct CheckpointEstimate {
    pub disk_bytes: f64,
    /// The part of `disk_bytes` that is in the stores.
    pub undo_bytes: f64,
    pub memory_bytes: f64,
}

impl CheckpointEstimate {
    /// The counts are those of the host, and `payload_bytes` is the mean.
    pub fn new(
        scenario: &Scenario,
        (config, clock, checkpoint_interval): (&Config, ClockMode, Option<Duration>),
        [validator_count, builder_count]: [f64; 2],
        payload_bytes: f64,
    ) -> Self {
        let (node_count, slot_count) = (validator_count + builder_count, scenario.get_final_slot().0 as f64);
        let part_bytes = (SHARED_PAYLOAD_COUNT + BUILDER_PAYLOAD_COUNT * builder_count) * payload_bytes
            + SNAPSHOT_COUNT * f64::from(SNAPSHOT_BYTES)
            + NODE_BYTES * node_count;
        let part_count = (config.get_node_count() as f64 / node_count).ceil().min(MAX_HELD_PART_COUNT);
        let result_copy_bytes = if part_count > 1.0 { estimate_result_bytes(scenario) as f64 } else { 0.0 };
        let deletes_shards =
            config.custody_retention_slots.is_some() || scenario.get_fault_schedule().has_fault(FaultKind::Crash);
        let undo_duration = match CheckpointSpacing::new(config).map(|spacing| 2.0 * spacing.max_duration as f64) {
            Some(duration) if clock == ClockMode::Fast => duration,
            duration => get_undo_duration(checkpoint_interval).min(duration.unwrap_or(f64::MAX)),
        };
        let undo_slot_count = slot_count.min(undo_duration / config.timing.slot_duration as f64);
        let undo_bytes = validator_count * undo_slot_count * f64::from(config.get_shard_length(payload_bytes as u32));
        let undo_bytes = if deletes_shards { undo_bytes } else { 0.0 };
        CheckpointEstimate {
            disk_bytes: part_count * STORED_CHECKPOINT_COUNT * part_bytes
                + (part_count + 1.0) * slot_count * CATALOG_BYTES_PER_SLOT
                + result_copy_bytes
                + undo_bytes,
            undo_bytes,
            memory_bytes: MEMORY_COPY_COUNT * part_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    use super::*;

    #[test]
    fn disk_estimate_of_the_fast_clock_counts_the_shards_of_two_checkpoint_spacings() {
        let scenario = parse_scenario("slots = 900\nprotocol.custody_retention_slots = 191").unwrap();
        let config = create_unkeyed_config(&scenario);
        let [paced_bytes, fast_bytes] = [ClockMode::Paced, ClockMode::Fast]
            .map(|clock| CheckpointEstimate::new(&scenario, (&config, clock, None), [1.0, 0.0], 2e6).disk_bytes);
        let slot_count = (fast_bytes - paced_bytes) / f64::from(config.get_shard_length(2_000_000));
        assert_eq!(slot_count.round(), 160.0 - 33.0);
    }

    #[test]
    fn disk_estimate_covers_the_measured_checkpoints() {
        for (counts @ [validator_count, builder_count], measured_bytes) in [([100, 4], 129e6), ([7, 20], 230e6)] {
            let text = format!("slots = 40\nvalidators.count = {validator_count}\nbuilders.count = {builder_count}");
            let scenario = parse_scenario(&text).unwrap();
            let config = create_unkeyed_config(&scenario);
            let estimate =
                CheckpointEstimate::new(&scenario, (&config, ClockMode::Fast, None), counts.map(f64::from), 2e6);
            assert!((measured_bytes..1.5 * measured_bytes).contains(&estimate.disk_bytes), "{}", estimate.disk_bytes);
        }
    }
}
