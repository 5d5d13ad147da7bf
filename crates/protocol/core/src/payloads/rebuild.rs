//! Collection of W shards from their custodians (P3).

use super::snapshot_parts::SnapshotParts;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Context, Fragment, Message, Nanos, NodeId, PayloadId, derive_index};

/// How often each validator is asked before a rebuild fails that no client waits for.
const PASS_COUNT: u32 = 3;
/// Requests go out in waves, so that the answers do not arrive in one burst.
const WAVES_PER_PASS: u32 = 8;
const MIN_WAVE_SIZE: u32 = 16;
/// Bounds the shift of a timeout that doubles with each pass.
const MAX_DOUBLING_COUNT: u32 = 40;

#[derive(Saveable)]
pub struct Rebuild {
    first_validator: u32,
    /// Validators visited so far, over all passes.
    visit_count: u32,
    /// The number of shards when the previous wave was due.
    previous_shard_count: usize,
    pub snapshot_parts: SnapshotParts,
    holders: Bitmap,
    shards: Vec<Fragment>,
}

impl Rebuild {
    pub fn new(context: &Context) -> Rebuild {
        let counters = [context.node.0.into(), context.config.get_time_counter(context.now)];
        let validator_count = context.config.validator_count;
        let first_validator = derive_index(context.config.seed, "rebuild", &counters, validator_count as usize) as u32;
        Rebuild {
            first_validator,
            visit_count: 0,
            previous_shard_count: 0,
            snapshot_parts: SnapshotParts::default(),
            holders: Bitmap::default(),
            shards: Vec::new(),
        }
    }

    /// Sends the next wave of requests and returns the time to wait for answers; `None` after the last pass. There is no
    /// last pass if `has_client`.
    pub fn request_shards(&mut self, context: &mut Context, payload: PayloadId, has_client: bool) -> Option<Nanos> {
        let validator_count = context.config.validator_count;
        let relay_timeout = context.config.timing.relay_timeout;
        // While most answers are outstanding and they keep arriving, this node's host or link is the limit, and another
        // wave would only lengthen its queue (`journal/decisions/multi-host.md`).
        let has_progressed = std::mem::replace(&mut self.previous_shard_count, self.shards.len()) < self.shards.len();
        if has_progressed && 2 * self.shards.len() < self.visit_count as usize {
            return Some(relay_timeout);
        }
        let pass = Some(self.visit_count / validator_count).filter(|&pass| has_client || pass < PASS_COUNT)?;
        let pass_end = (pass + 1) * validator_count;
        let wave_end = pass_end.min(self.visit_count + validator_count.div_ceil(WAVES_PER_PASS).max(MIN_WAVE_SIZE));
        for visit in std::mem::replace(&mut self.visit_count, wave_end)..wave_end {
            let validator = NodeId((self.first_validator + visit) % validator_count);
            if !self.holders.contains(validator) {
                context.send(validator, Message::ShardRequest(payload));
            }
        }
        Some(if wave_end == pass_end { get_pass_timeout(context, &payload, pass) } else { relay_timeout / 2 })
    }

    /// Like [`Self::request_shards`], for a certified snapshot. It has no last pass.
    pub fn request_snapshot_shards(&mut self, context: &mut Context, snapshot: PayloadId) -> Nanos {
        self.snapshot_parts.request_parts(context, snapshot, self.first_validator, &self.holders)
    }

    /// Sends a whole pass at once, and returns the time to wait for answers. A validator that has no shard yet answers
    /// if it gets one by the deadline.
    pub fn request_every_shard(&mut self, context: &mut Context, payload: PayloadId) -> Nanos {
        context.config.iter_validators().for_each(|validator| context.send(validator, Message::ShardRequest(payload)));
        self.visit_count = context.config.validator_count;
        context.config.timing.slot_duration / 2
    }

    /// Returns all shards if `shard` is the last one needed.
    pub fn add_shard(&mut self, context: &mut Context, shard: &Fragment) -> Option<&[Fragment]> {
        let holder = NodeId(shard.index);
        if context.config.is_validator(holder) && !self.holders.contains(holder) && context.verify_shard(shard) {
            self.holders.insert(holder);
            self.shards.push(shard.clone());
        }
        (self.shards.len() >= context.config.get_witness_threshold()).then_some(&self.shards)
    }
}

/// Returns how long to wait for the answers to `pass`. A pass that precedes their arrival only duplicates them.
fn get_pass_timeout(context: &Context, payload: &PayloadId, pass: u32) -> Nanos {
    let (config, timing, factor) = (context.config, &context.config.timing, 2 << pass.min(MAX_DOUBLING_COUNT));
    let shard_length = config.get_shard_length(payload.length);
    let shard_time = config.get_slow_start_time(shard_length.into())
        + config.get_upload_time(context.node, config.validator_count as usize * shard_length as usize);
    let timeout = (timing.relay_timeout + shard_time).saturating_mul(factor).min(timing.slot_duration);
    if pass < PASS_COUNT { timeout.max(timing.relay_timeout * factor) } else { timeout }
}
