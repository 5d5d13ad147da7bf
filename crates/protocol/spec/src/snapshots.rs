//! C1 to C6: coded snapshots, and the expiry of shards (`docs/concepts/retention.md`).

use crate::require;
use SnapshotRejection::*;
use slotsim_types::{Config, Header, NodeId, PayloadId, SECOND, Slot, derive_index};

/// The mean number of validators that download a snapshot from one builder in one slot, at most.
pub const SNAPSHOT_DOWNLOADS_PER_SLOT: u32 = 32;

/// The lower bound keeps snapshots to a small share of the traffic, and the upper one bounds a builder's replay.
const SNAPSHOT_INTERVAL_RANGE: (u64, u64) = (16, 256);
/// The downloads of a snapshot are spread over its interval divided by this.
const DOWNLOAD_WINDOW_DIVISOR: u64 = 4;
/// A download may take up to two to the power of this many intervals, and builders keep a state for each rank.
const MAX_SNAPSHOT_RANK: u32 = 5;

/// Validators send their attestations to another collector after this many slots without a certificate.
const COLLECTION_SLOT_COUNT: u64 = 2;
/// A restarted validator asks all others for their certificates within this many slots, and at least
/// `MIN_QUERY_BATCH_SIZE` in each. A restart of the whole cluster then takes few messages a slot.
const QUERY_SLOT_COUNT: u32 = 32;
const MIN_QUERY_BATCH_SIZE: u32 = 16;
const SHORT_QUERY_SIZE: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotRejection {
    TooEarly { clock_slot: Slot, first_slot: Slot },
    NotCollectionSlot { clock_slot: Slot },
    TooFewAnswers { answer_count: usize, required_count: usize },
    ShardMissing { snapshot_slot: Slot },
    NotAboveState { snapshot_slot: Slot, state_slot: Slot },
    AboveHead { snapshot_slot: Slot, head_slot: Slot },
}

pub trait SnapshotRules {
    /// Returns the number of slots between coded snapshots.
    ///
    /// At half the retention, the latest certified snapshot is recent enough for shards to be deleted as they expire.
    fn get_snapshot_interval(&self) -> u64;

    /// Returns the number of slots over which the validators spread the starts of their downloads of a snapshot.
    fn get_snapshot_window(&self) -> u64;

    /// C1: returns whether the committed `block` is the first of its interval, so that its pre-state is coded.
    fn is_snapshot_block(&self, block: &Header) -> bool;

    /// C1: returns whether the snapshot of `slot` stays open when that of `later_slot` opens.
    ///
    /// Every second snapshot thus stays open for two intervals, every fourth for four, and so on. Validators whose
    /// downloads take longer than an interval complete the same snapshots, without any message to agree on them.
    fn outranks_snapshot(&self, slot: Slot, later_slot: Slot) -> bool;

    /// C4: returns the lowest slot whose payload is in custody: it has not expired, or it follows the certified
    /// snapshot of `snapshot_slot`.
    fn get_custody_start(&self, tip_slot: Slot, snapshot_slot: Slot) -> Slot;
}

impl SnapshotRules for Config {
    fn get_snapshot_interval(&self) -> u64 {
        let (min_interval, max_interval) = SNAPSHOT_INTERVAL_RANGE;
        let interval = (self.custody_retention_slots.unwrap_or(u64::MAX) / 2).clamp(min_interval, max_interval);
        let min_window = self.validator_count.div_ceil(SNAPSHOT_DOWNLOADS_PER_SLOT * self.builder_count);
        interval.max(DOWNLOAD_WINDOW_DIVISOR * u64::from(min_window))
    }

    fn get_snapshot_window(&self) -> u64 {
        let validators_per_builder = self.validator_count.div_ceil(self.builder_count);
        (self.get_snapshot_interval() / DOWNLOAD_WINDOW_DIVISOR).min(validators_per_builder.into())
    }

    fn is_snapshot_block(&self, block: &Header) -> bool {
        let interval = self.get_snapshot_interval();
        block.slot.0 / interval > block.get_parent().slot.0 / interval
    }

    fn outranks_snapshot(&self, slot: Slot, later_slot: Slot) -> bool {
        let get_rank = |slot: Slot| (slot.0 / self.get_snapshot_interval()).trailing_zeros().min(MAX_SNAPSHOT_RANK);
        get_rank(slot) > get_rank(later_slot)
    }

    fn get_custody_start(&self, tip_slot: Slot, snapshot_slot: Slot) -> Slot {
        self.custody_retention_slots
            .map_or(Slot::GENESIS, |slot_count| compute_custody_start(tip_slot, snapshot_slot, slot_count))
    }
}

/// C2: `validator` starts its download of a snapshot in its own slot of the window.
pub fn check_download_start(
    config: &Config,
    validator: NodeId,
    snapshot_slot: Slot,
    clock_slot: Slot,
) -> Result<(), SnapshotRejection> {
    let first_slot = snapshot_slot + u64::from(validator.0 / config.builder_count) % config.get_snapshot_window();
    require!(clock_slot >= first_slot, TooEarly { clock_slot, first_slot });
    Ok(())
}

/// C3: after the window, validators attest to a snapshot in every second slot. Returns the collector of `clock_slot`.
pub fn check_attestation(config: &Config, snapshot_slot: Slot, clock_slot: Slot) -> Result<NodeId, SnapshotRejection> {
    let first_slot = snapshot_slot + config.get_snapshot_window() + 1;
    require!(clock_slot >= first_slot, TooEarly { clock_slot, first_slot });
    require!(clock_slot.0.is_multiple_of(COLLECTION_SLOT_COUNT), NotCollectionSlot { clock_slot });
    Ok(NodeId(derive_index(config.seed, "snapshot collector", &[clock_slot.0], config.validator_count as usize) as u32))
}

/// C4: returns whether expired shards have stayed for longer than the two intervals that they may take without faults.
pub fn is_deletion_overdue(config: &Config, certified_slot: Slot, tip_slot: Slot) -> bool {
    config
        .custody_retention_slots
        .is_some_and(|slot_count| certified_slot + slot_count.max(2 * config.get_snapshot_interval()) < tip_slot - 1)
}

/// C4: [`SnapshotRules::get_custody_start`] with retention.
pub fn compute_custody_start(tip_slot: Slot, snapshot_slot: Slot, retention_slot_count: u64) -> Slot {
    snapshot_slot.min(tip_slot - 1 - retention_slot_count)
}

/// The progress of a restarted validator's search for the highest certificate.
#[derive(Clone, Copy, Debug)]
pub struct QueryStatus {
    pub clock_slot: Slot,
    pub tip_slot: Slot,
    /// The slot of the highest snapshot that the validator knows to be certified.
    pub certified_slot: Slot,
    pub is_caught_up: bool,
    pub answer_count: usize,
}

/// C5: the query ends once enough validators have answered, or once no higher certificate can exist.
pub fn check_query_end(config: &Config, status: QueryStatus) -> Result<(), SnapshotRejection> {
    let QueryStatus { clock_slot, tip_slot, certified_slot, is_caught_up, answer_count } = status;
    let (interval, required_count) = (config.get_snapshot_interval(), get_required_answer_count(config));
    let is_latest = is_caught_up && certified_slot.0 / interval == tip_slot.0 / interval;
    let is_first_interval = clock_slot.0 < interval && config.custody_retention_slots.is_none();
    require!(
        is_latest || is_first_interval || answer_count >= required_count,
        TooFewAnswers { answer_count, required_count }
    );
    Ok(())
}

/// One of W validators is not faulty. Without retention a missed certificate costs only time, so a few answers are enough.
fn get_required_answer_count(config: &Config) -> usize {
    let count = config.custody_retention_slots.map_or(SHORT_QUERY_SIZE as usize, |_| config.get_witness_threshold());
    count.min(config.validator_count as usize - 1)
}

/// Returns the number of validators that the query asks in each slot.
pub fn get_query_batch_size(config: &Config) -> u32 {
    let full_size = (config.validator_count / QUERY_SLOT_COUNT).max(MIN_QUERY_BATCH_SIZE);
    config.custody_retention_slots.map_or(SHORT_QUERY_SIZE, |_| full_size).min(config.validator_count)
}

/// C5: a ready validator has ended its query, so that `answer_count` is `None`, and holds its shard of the certified
/// snapshot durably. Without retention the payloads alone yield the state, so readiness waits for neither.
pub fn check_snapshot_readiness(
    config: &Config,
    answer_count: Option<usize>,
    missing_snapshot: Option<PayloadId>,
) -> Result<(), SnapshotRejection> {
    match (config.custody_retention_slots, answer_count, missing_snapshot) {
        (None, ..) | (_, None, None) => Ok(()),
        (_, Some(answer_count), _) => {
            Err(TooFewAnswers { answer_count, required_count: get_required_answer_count(config) })
        }
        (_, None, Some(snapshot)) => Err(ShardMissing { snapshot_slot: snapshot.slot }),
    }
}

/// C5: returns whether a validator lacks the certificate of the interval before that of `tip_slot`.
pub fn has_missed_certificate(config: &Config, certified_slot: Slot, tip_slot: Slot) -> bool {
    let interval = config.get_snapshot_interval();
    certified_slot.0 / interval + 1 < tip_slot.0 / interval
}

/// C6: a builder recovers from a certified snapshot that is later than its own state, and whose block it can have.
pub fn check_recovery_snapshot(
    snapshot_slot: Slot,
    state_slot: Slot,
    head_slot: Slot,
) -> Result<(), SnapshotRejection> {
    require!(snapshot_slot > state_slot, NotAboveState { snapshot_slot, state_slot });
    require!(snapshot_slot <= head_slot, AboveHead { snapshot_slot, head_slot });
    Ok(())
}

/// Returns twice the number of slots that `byte_count` bytes take on the validators' median uplink.
pub fn estimate_transfer_slots(config: &Config, byte_count: u64) -> f64 {
    let placements = &config.placements[..config.validator_count as usize];
    let mut uplinks: Vec<_> = placements.iter().map(|placement| placement.uplink_bits_per_second).collect();
    let bits_per_second = *uplinks.select_nth_unstable((placements.len() - 1) / 2).1;
    let slot_seconds = config.timing.slot_duration as f64 / SECOND as f64;
    2.0 * 8.0 * byte_count as f64 / bits_per_second as f64 / slot_seconds
}

/// C6: returns the slots that `node` waits before it downloads `byte_count` bytes from one validator. The number of
/// builders that download starts at one, and doubles after every [`estimate_transfer_slots`]. Validators do not wait.
///
/// One builder with the chain and the state is enough for blocks to continue, and the others can download both from it.
/// If all of them recovered at once, they would share the validators' uplinks and finish together.
pub fn get_recovery_delay_slots(config: &Config, node: NodeId, byte_count: u64) -> u32 {
    let builder_index = node.0.saturating_sub(config.validator_count);
    match (builder_index + 1).ilog2() {
        0 => 0,
        rank => (f64::from(rank) * estimate_transfer_slots(config, byte_count)) as u32,
    }
}
