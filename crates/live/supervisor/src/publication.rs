//! Decides up to which slot the nodes show their records to clients. No slot waits for it.
//!
//! A saved slot is published once every member and the coordinator have it in their logs. Any one of them that is no old copy
//! then keeps the nodes from restarting from stores that lack it. A majority would not, because most voters may be restored too.

use std::collections::BTreeMap;

use slotsim_types::Slot;

use crate::generation::Address;
use crate::message::{Body, Message};
use crate::output::Output;
use crate::replica::Replica;
use crate::settings::HostIndex;

#[derive(Default)]
pub(crate) struct Publication {
    published_slot: Slot,
    /// Host: the slot that it has confirmed to the coordinator since the last tick.
    confirmed_slot: Slot,
    /// Coordinator: the slot that each host has confirmed in this generation.
    host_slots: BTreeMap<HostIndex, Slot>,
}

impl Publication {
    /// Makes a host repeat its confirmation, because that or the answer may be lost.
    pub fn handle_tick(&mut self) {
        self.confirmed_slot = self.published_slot;
    }

    pub fn handle_message(&mut self, replica: &mut Replica, message: &Message) {
        match (&message.body, message.from) {
            _ if message.generation != replica.generation || !replica.is_started() => {}
            (&Body::ConfirmSavedSlot(slot), Address::Host(host)) => {
                let host_slot = self.host_slots.entry(host).or_default();
                // A repeated confirmation shows that the host may have missed the answer.
                if slot <= std::mem::replace(host_slot, slot.max(*host_slot)) {
                    replica.send_message(message.from, Body::PublishSlot(self.published_slot));
                }
            }
            (&Body::PublishSlot(slot), _) => self.raise_published_slot(replica, slot),
            _ => {}
        }
    }

    /// Sends the messages that are due. Call it after the replica has applied its committed entries.
    pub fn advance_publication(&mut self, replica: &mut Replica) {
        // Every process of a generation has stored the log up to its `Start`.
        self.raise_published_slot(replica, replica.state.saved_slot_at_start);
        if !replica.is_started() {
            return self.host_slots.clear();
        }
        let saved_slot = replica.state.saved_slot;
        let is_due = saved_slot > self.published_slot;
        let Some(generation) = replica.state.get_generation().filter(|_| is_due).cloned() else { return };
        if replica.address.get_host().is_some() {
            if std::mem::replace(&mut self.confirmed_slot, saved_slot) < saved_slot {
                replica.send_message(Address::Coordinator(generation.coordinator), Body::ConfirmSavedSlot(saved_slot));
            }
            return;
        }
        let host_slots = generation.members.keys().map(|host| self.host_slots.get(host).copied().unwrap_or_default());
        let slot = host_slots.fold(saved_slot, Slot::min);
        if slot > self.published_slot {
            self.raise_published_slot(replica, slot);
            for &host in generation.members.keys() {
                replica.send_message(Address::Host(host), Body::PublishSlot(slot));
            }
        }
    }

    fn raise_published_slot(&mut self, replica: &mut Replica, slot: Slot) {
        if slot > self.published_slot {
            self.published_slot = slot;
            replica.outputs.push(Output::RaisePublishedSlot(slot));
        }
    }
}
