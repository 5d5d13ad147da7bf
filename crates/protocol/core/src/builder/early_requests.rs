//! A6: a builder asks before the deadline for what it lacks in order to bid `proven`.
//!
//! Validators keep these requests until they can answer them. Whatever a `timely` validator had by the deadline then
//! reaches the builder one hop later, and its bid takes a second. Requests that wait for evidence would end after six.

use crate::follower::Follower;
use crate::proofs;
use slotsim_spec::recovery::estimate_transfer_slots;
use slotsim_types::{Availability, Config, Context, Nanos, NodeTime, PayloadId, Slot, Timer};

/// Sets the timer early enough for a request to reach the validators by the deadline of the slot of `payload`. Under
/// `sampling` it sets an earlier one too, if a validator needs long to send every builder its shard.
pub fn schedule_early_requests(context: &mut Context, payload: &PayloadId) {
    let (config, slot) = (context.config, payload.slot);
    if slot < context.get_slot() {
        return;
    }
    let request_time = get_request_time(config, slot);
    context.set_timer(request_time, Timer::EarlyRequests(slot));
    if config.availability != Availability::Full {
        // Gossip has a delay bound to bring an honest builder's payload.
        let shard_request_time =
            (request_time - estimate_answer_time(config, payload)).max(context.now + config.get_delay_bound());
        if shard_request_time < request_time {
            context.set_timer(shard_request_time, Timer::EarlyRequests(slot));
        }
    }
}

fn get_request_time(config: &Config, slot: Slot) -> NodeTime {
    config.get_observation_deadline(slot) - config.get_delay_bound() / 3
}

/// Returns an upper estimate of the time in which a validator sends its shard of `payload` to every builder.
fn estimate_answer_time(config: &Config, payload: &PayloadId) -> Nanos {
    let shard_bytes = u64::from(config.get_shard_length(payload.length));
    let slot_count = estimate_transfer_slots(config, u64::from(config.builder_count) * shard_bytes).min(1.0);
    config.timing.round_to_tick((slot_count * config.timing.slot_duration as f64) as Nanos)
        + config.get_slow_start_time(shard_bytes)
}

pub fn request_missing_data(context: &mut Context, follower: &mut Follower, slot: Slot) {
    for entry in follower.chain.tree.get_slot_entries(slot) {
        if context.config.availability == Availability::Full || context.now >= get_request_time(context.config, slot) {
            proofs::query_proof(context, entry);
        }
        // Under `full`, gossip brings the payload from any validator that has it.
        if entry.payload_received_at.is_none() && context.config.availability != Availability::Full {
            follower.payloads.rebuild_from_every_validator(context, entry.block.get_payload_id());
        }
    }
}
