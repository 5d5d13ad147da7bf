//! A6: a builder asks before the deadline for what it lacks in order to bid `proven`.
//!
//! Validators keep these requests until they can answer them. Whatever a `timely` validator had by the deadline then
//! reaches the builder one hop later, and its bid takes a second. Requests that wait for evidence would end after six.

use crate::follower::Follower;
use crate::proofs;
use slotsim_spec::supply;
use slotsim_types::{Context, Slot, Timer};

pub fn schedule_early_requests(context: &mut Context, slot: Slot) {
    if let Ok(time) = supply::check_early_request(context.config, slot, context.get_slot()) {
        context.set_timer(time, Timer::EarlyRequests(slot));
    }
}

pub fn request_missing_data(context: &mut Context, follower: &mut Follower, slot: Slot) {
    for entry in follower.chain.tree.get_slot_entries(slot) {
        proofs::query_proof(context, entry);
        if supply::needs_early_rebuild(context.config, entry.payload_received_at.is_some()) {
            follower.payloads.rebuild_from_every_validator(context, entry.block.get_payload_id());
        }
    }
}
