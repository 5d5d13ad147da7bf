//! O5: `timely` validators sign the observations of a slot only if some node may need evidence.
//!
//! Whoever is `late` at the deadline also lacked something one delay bound earlier. Its demand and the next proposer's
//! request take three hops, so the request reaches every validator by the deadline.

use crate::chain::Chain;
use crate::periodic_timer::set_periodic_timer;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Context, Expiry, Message, NodeTime, Slot, Timer};

/// The previous, the current and the next slot, as far as their observations have been requested.
#[derive(Default, Saveable)]
pub struct RequestedSlots([Slot; 3]);

impl RequestedSlots {
    pub fn insert(&mut self, context: &Context, slot: Slot) {
        if slot.0.abs_diff(context.get_slot().0) <= 1 {
            self.0[slot.0 as usize % self.0.len()] = slot;
        }
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.0.contains(&slot)
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        self.0.iter_mut().for_each(|slot| expiry.reset_slot(slot));
    }
}

/// The next proposer is earlier than the others, so that its request spares them their demands if a proof is late for all.
fn get_demand_time(context: &Context, slot: Slot) -> NodeTime {
    let config = context.config;
    let lead_time = if config.is_proposer_candidate(slot + 1, context.node) { config.timing.relay_timeout } else { 0 };
    (config.get_observation_deadline(slot) - config.get_delay_bound() - lead_time).max(config.get_slot_start(slot))
}

pub fn set_timer(context: &mut Context, slot: Slot) {
    set_periodic_timer(context, get_demand_time(context, slot), Timer::ObservationDemand(slot));
}

pub fn handle_timer(context: &mut Context, chain: &Chain, slot: Slot) {
    if !chain.is_slot_complete(context.config, slot) && context.now >= get_demand_time(context, slot) {
        for proposer in context.config.iter_proposers(slot + 1, chain.tree.get_expected_parent(slot + 1)) {
            context.send(proposer, Message::ObservationDemand(slot));
        }
    }
}
