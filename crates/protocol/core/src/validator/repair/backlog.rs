//! The shards that this validator's disk lacks.

use slotsim_state::Saveable;
use slotsim_types::{BackgroundJob, Context, Event, Fragment, InventoryQuery, Output, PayloadId, SegmentState, Slot};
use std::{collections::BTreeMap, ops::Range};

/// Bounds the work and the size of one inventory.
pub const MAX_SEGMENT_COUNT: u32 = 1024;

/// Each unexpired proven payload without a durable shard is in exactly one of the maps.
#[derive(Default, Saveable)]
pub struct Backlog {
    missing: BTreeMap<Slot, PayloadId>,
    /// More than N - W validators have answered that they lack these (P5).
    lost: BTreeMap<Slot, PayloadId>,
    unstored: BTreeMap<Slot, Fragment>,
    unstored_bytes: usize,
    is_storing: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.missing.len() + self.lost.len() + self.unstored.len()
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() && self.unstored.is_empty()
    }

    pub fn get_unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn find_unstored_shard(&self, payload: &PayloadId) -> Option<&Fragment> {
        self.unstored.get(&payload.slot).filter(|shard| shard.payload == *payload)
    }

    /// Returns whether this validator has no shard of `payload`, in memory or on its disk.
    pub fn lacks_shard(&self, payload: &PayloadId) -> bool {
        self.missing.get(&payload.slot).or_else(|| self.lost.get(&payload.slot)) == Some(payload)
    }

    /// Iterates over the payloads in `slots` that lack a shard and are not lost.
    pub fn iter_missing(&self, slots: Range<Slot>) -> impl Iterator<Item = PayloadId> + '_ {
        self.missing.range(slots).map(|(_, &payload)| payload)
    }

    pub fn get_lost_payloads(&self) -> &BTreeMap<Slot, PayloadId> {
        &self.lost
    }

    /// Returns whether `payload` is new to the backlog.
    pub fn insert(&mut self, payload: PayloadId) -> bool {
        !self.lost.contains_key(&payload.slot)
            && !self.unstored.contains_key(&payload.slot)
            && self.missing.insert(payload.slot, payload).is_none()
    }

    pub fn remove(&mut self, slot: Slot) {
        self.missing.remove(&slot);
        self.lost.remove(&slot);
    }

    /// Returns whether the payload of `slot` was missing.
    pub fn mark_lost(&mut self, slot: Slot) -> bool {
        self.missing.remove(&slot).map(|payload| self.lost.insert(slot, payload)).is_some()
    }

    /// Removes and returns the lost payloads.
    pub fn take_lost_payloads(&mut self) -> impl Iterator<Item = PayloadId> + use<> {
        std::mem::take(&mut self.lost).into_values()
    }

    pub fn remove_expired(&mut self, custody_start: Slot) {
        for payloads in [&mut self.missing, &mut self.lost] {
            payloads.extract_if(..custody_start, |_, _| true).for_each(drop);
        }
    }

    /// Keeps the verified `shard` until [`Backlog::store_shards`] has stored it.
    pub fn add_unstored_shard(&mut self, context: &Context, shard: Fragment) {
        self.unstored_bytes += shard.get_shard_wire_size(context.config);
        self.unstored.insert(shard.payload.slot, shard);
    }

    /// Starts to store the shards below `durable_tip_slot`, unless the disk is still storing earlier ones.
    pub fn store_shards(&mut self, context: &mut Context, durable_tip_slot: Slot) {
        if self.is_storing {
            return;
        }
        let shards: Vec<_> = self.unstored.range(..durable_tip_slot).map(|(_, shard)| shard.clone()).collect();
        if !shards.is_empty() {
            self.is_storing = true;
            context.outputs.push(Output::Background(BackgroundJob::StoreShards(shards)));
        }
    }

    pub fn handle_stored_shards(&mut self, context: &mut Context, shards: &[Fragment]) {
        self.is_storing = false;
        for shard in shards {
            self.unstored.remove(&shard.payload.slot);
            self.unstored_bytes -= shard.get_shard_wire_size(context.config);
            context.report(Event::ShardRepaired(shard.payload));
        }
    }
}

/// Answers `query` for a validator whose unexpired, saved slots are `known_slots`. Returns `None` if it is too large.
pub fn list_segment_states(
    backlog: Option<&Backlog>,
    known_slots: Range<Slot>,
    query: &InventoryQuery,
) -> Option<Vec<SegmentState>> {
    let get_boundary = |index: u32| query.first_slot + u64::from(index) * u64::from(query.segment_slot_count);
    let get_state = |index| {
        let slots = get_boundary(index).max(known_slots.start)..get_boundary(index + 1).min(known_slots.end);
        let has_payload = |payloads: &BTreeMap<_, _>| payloads.range(slots.clone()).next().is_some();
        match backlog {
            _ if slots.is_empty() => SegmentState::Unknown,
            Some(backlog) if has_payload(&backlog.missing) || has_payload(&backlog.lost) => SegmentState::Incomplete,
            _ => SegmentState::Complete,
        }
    };
    (query.segment_count <= MAX_SEGMENT_COUNT).then(|| (0..query.segment_count).map(get_state).collect())
}
