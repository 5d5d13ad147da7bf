//! A6: a builder asks before the deadline for what it lacks in order to bid `proven`.
//!
//! Validators keep these requests until they can answer them. Whatever a `timely` validator had by the deadline then
//! reaches the builder one hop later, and its bid takes a second. Requests that wait for evidence would end after six.

use crate::follower::Follower;
use crate::proofs;
use slotsim_types::{Availability, Context, Slot, Timer};

/// Sets the timer early enough for a request to reach the validators by the deadline of `slot`.
pub fn schedule_early_requests(context: &mut Context, slot: Slot) {
    let config = context.config;
    if slot >= context.get_slot() {
        context.set_timer(
            config.get_observation_deadline(slot) - config.get_delay_bound() / 3,
            Timer::EarlyRequests(slot),
        );
    }
}

pub fn request_missing_data(context: &mut Context, follower: &mut Follower, slot: Slot) {
    for entry in follower.chain.tree.get_slot_entries(slot) {
        proofs::query_proof(context, entry);
        // Under `full`, gossip brings the payload from any validator that has it.
        if entry.payload_received_at.is_none() && context.config.availability != Availability::Full {
            follower.payloads.rebuild_from_every_validator(context, entry.block.get_payload_id());
        }
    }
}
