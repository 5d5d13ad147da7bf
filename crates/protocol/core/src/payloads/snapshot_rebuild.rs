//! The requests for the shards of a certified snapshot (C5, C6).
//!
//! The size of a snapshot does not follow the workload, so one shard may take a slow link many slots. Each holder therefore
//! sends its shard in parts, one for each request, and the requests continue for as long as the snapshot is needed.

use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Context, Fragment, MAX_SNAPSHOT_EXTENSION_FACTOR, Message, Nanos, NodeId, NodeTime, PayloadId,
    RepairMessage, ShardPart,
};
use std::collections::BTreeMap;

#[derive(Default, Saveable)]
pub struct SnapshotRebuild {
    /// The parts that have arrived from each validator that was asked and has not sent its last one.
    partial_shards: BTreeMap<NodeId, Vec<ShardPart>>,
    /// Validators visited so far, over all passes.
    visit_count: u32,
    has_progressed: bool,
    timeout: Nanos,
    /// The time of the first requests.
    started_at: NodeTime,
    /// The time from the first requests to the first part, which shows the rate of the downlink.
    first_response_time: Option<Nanos>,
    /// Every validator, in the order of the requests.
    validators: Vec<NodeId>,
    holders: Bitmap,
    shards: Vec<Fragment>,
}

fn request_part(context: &mut Context, holder: NodeId, snapshot: PayloadId, part_index: u32) {
    context.send(holder, Message::Repair(RepairMessage::SnapshotPartRequest { snapshot, part_index }));
}

impl SnapshotRebuild {
    pub fn new(started_at: NodeTime, validators: Vec<NodeId>) -> SnapshotRebuild {
        SnapshotRebuild { started_at, validators, ..SnapshotRebuild::default() }
    }

    /// Unless a part has arrived since the previous call, resumes the partial shards and asks for few more shards than
    /// are missing. Returns the time until the next call.
    pub fn request_parts(&mut self, context: &mut Context, snapshot: PayloadId) -> Nanos {
        let slot_duration = context.config.timing.slot_duration;
        if std::mem::take(&mut self.has_progressed) {
            return self.timeout.max(self.get_response_timeout(slot_duration));
        }
        // If no holder has answered, the parts are probably on a slow downlink, and further requests would only fill it.
        if !self.partial_shards.is_empty()
            && self.first_response_time.is_none()
            && !context.has_timed_out(self.started_at, slot_duration)
        {
            return self.timeout;
        }
        let (config, node, validator_count) = (context.config, context.node, context.config.validator_count);
        let started = self.partial_shards.iter().filter(|(_, parts)| !parts.is_empty());
        let mut sources: Bitmap = started.map(|(&validator, _)| validator).collect();
        let (holders, get_validator) = (&self.holders, |visit| self.validators[(visit % validator_count) as usize]);
        let visits = self.visit_count..self.visit_count + validator_count;
        let missing_count = config.count_missing_holders(&self.shards);
        for visit in
            visits.filter(|&visit| !holders.contains(get_validator(visit))).take((3 * missing_count).div_ceil(2))
        {
            sources.insert(get_validator(visit));
            self.visit_count = visit + 1;
        }
        let mut transfer_time = 0;
        for source in sources.iter() {
            request_part(context, source, snapshot, self.partial_shards.entry(source).or_default().len() as u32);
            let part_bytes = config.get_validator_shard_length(snapshot.length, source)
                / config.get_shard_part_count(&snapshot, source, node);
            let link_times = [
                config.get_upload_time(source, part_bytes as usize),
                config.get_download_time(node, part_bytes as usize),
            ];
            // Every builder may have a part in the holder's queue.
            let queue_time =
                (Nanos::from(config.builder_count) * link_times[0]).min(config.timing.slot_duration) + link_times[1];
            transfer_time = transfer_time.max(queue_time + config.get_slow_start_time(part_bytes.into()));
        }
        let pass = self.visit_count / validator_count;
        self.timeout =
            transfer_time + (config.timing.relay_timeout * Nanos::from(1 + pass)).min(config.timing.slot_duration);
        self.timeout.max(self.get_response_timeout(slot_duration))
    }

    /// Returns how long the gap between two parts can be on the downlink that delivered the first.
    fn get_response_timeout(&self, slot_duration: Nanos) -> Nanos {
        self.first_response_time.map_or(0, |time| (2 * time).min(slot_duration))
    }

    /// Requests the part after `part`, or returns the unverified shard that `part` completes.
    pub fn add_part(&mut self, context: &mut Context, from: NodeId, part: ShardPart) -> Option<Fragment> {
        let snapshot = part.fragment.payload;
        let max_bytes = MAX_SNAPSHOT_EXTENSION_FACTOR * part.fragment.get_shard_wire_size(context.config);
        let parts = self.partial_shards.get_mut(&from).filter(|parts| {
            let byte_count: usize = parts.iter().chain([&part]).map(|part| part.fragment.data.0.len()).sum();
            parts.len() as u32 == part.part_index && byte_count <= max_bytes
        })?;
        parts.push(part);
        self.has_progressed = true;
        self.first_response_time.get_or_insert(context.now.signed_duration_since(self.started_at));
        if (parts.len() as u32) < context.config.get_shard_part_count(&snapshot, from, context.node) {
            request_part(context, from, snapshot, parts.len() as u32);
            return None;
        }
        let data = ShardPart::join_data(&self.partial_shards.remove(&from)?);
        Some(Fragment { payload: snapshot, index: from.0, data })
    }

    /// Returns all shards if `shard` is the last one needed.
    pub fn add_shard(&mut self, context: &mut Context, shard: &Fragment) -> Option<Vec<Fragment>> {
        let holder = NodeId(shard.index);
        if context.config.is_validator(holder) && !self.holders.contains(holder) && context.verify_shard(shard) {
            self.holders.insert(holder);
            self.shards.push(shard.clone());
        }
        (context.config.count_missing_holders(&self.shards) == 0).then(|| std::mem::take(&mut self.shards))
    }
}
