//! Decides which saved slots the nodes show to clients, and which inputs are acknowledged. No slot waits for it.
//!
//! Both are published once every member and the coordinator have them in their logs. Any one of these that is no old copy then
//! supplies the inputs, and keeps the nodes from restarting from stores that lack the slot. A majority would not, because most
//! voters may be restored too.
//!
//! The protocol clock waits for every process anyway, so the coordinator collects the confirmations. The wall clock runs on
//! without any of them, so each process collects its own, and does without those that time out.

use std::collections::BTreeMap;

use slotsim_types::Slot;

use crate::detector::SILENCE_TICKS;
use crate::generation::{Address, Generation, GenerationId};
use crate::message::{Body, Counter, Message};
use crate::output::Output;
use crate::replica::{RETRY_TICKS, Replica};

pub(crate) struct Publication {
    counter: Counter,
    /// That of the latest output.
    output_value: u64,
    round: Round,
}

/// The confirmations in one generation.
#[derive(Default)]
struct Round {
    generation: GenerationId,
    published_value: u64,
    /// What this process has confirmed. It is lowered to repeat the confirmation.
    sent_value: u64,
    confirmed_values: BTreeMap<Address, u64>,
    /// Wall clock: the slot that the nodes of this host have saved, which a log without a majority lacks.
    reported_value: u64,
    /// Wall clock: an unpublished value, and the tick since which it waits.
    pending_value: Option<(u64, u64)>,
    /// Wall clock: the value that each process has failed to confirm in time. Nothing waits for it until it has.
    missed_values: BTreeMap<Address, u64>,
}

impl Publication {
    pub fn new(counter: Counter) -> Publication {
        Publication { counter, output_value: 0, round: Round::default() }
    }

    pub fn report_value(&mut self, value: u64) {
        self.round.reported_value = self.round.reported_value.max(value);
    }

    /// Makes the process repeat its confirmation, because that or the answer may be lost.
    pub fn handle_tick(&mut self, replica: &Replica) {
        if !replica.settings.is_wall_clock {
            self.round.sent_value = self.round.published_value;
        } else if replica.tick.is_multiple_of(RETRY_TICKS) {
            self.round.sent_value = 0;
        }
    }

    pub fn handle_message(&mut self, replica: &mut Replica, message: &Message) {
        match message.body {
            _ if message.generation != replica.generation || !replica.is_started() => {}
            Body::Confirm(counter, value) if counter == self.counter => {
                let confirmed_value = self.round.confirmed_values.entry(message.from).or_default();
                let is_repeated = value <= std::mem::replace(confirmed_value, value.max(*confirmed_value));
                // The host may have missed the answer.
                if is_repeated && !replica.settings.is_wall_clock {
                    replica.send_message(message.from, Body::Publish(counter, self.round.published_value));
                }
            }
            Body::Publish(counter, value) if counter == self.counter => self.raise_published_value(replica, value),
            _ => {}
        }
    }

    /// Sends the messages that are due. Call it after the replica has applied its committed entries.
    pub fn advance_publication(&mut self, replica: &mut Replica) {
        let Some(generation) = replica.state.get_generation().cloned() else { return };
        if generation.id != self.round.generation {
            self.round = Round { generation: generation.id, ..Round::default() };
        }
        let logged_value = match self.counter {
            Counter::SavedSlot => {
                // Every process of a generation has stored the log up to its `Start`.
                self.raise_published_value(replica, replica.state.saved_slot_at_start.0);
                replica.state.saved_slot.0
            }
            Counter::InputCount => replica.state.input_count as u64,
        };
        if replica.settings.is_wall_clock {
            self.exchange_with_peers(replica, &generation, logged_value);
        } else if replica.is_started() && logged_value > self.round.published_value {
            self.exchange_with_coordinator(replica, &generation, logged_value);
        }
    }

    fn exchange_with_coordinator(&mut self, replica: &mut Replica, generation: &Generation, logged_value: u64) {
        let coordinator = Address::Coordinator(generation.coordinator);
        if replica.address != coordinator {
            return self.send_confirmation(replica, [coordinator], logged_value);
        }
        let members = generation.members.keys().copied().map(Address::Host);
        let value = members.clone().map(|host| self.round.get_confirmed_value(host)).fold(logged_value, u64::min);
        if value > self.round.published_value {
            self.raise_published_value(replica, value);
            members.for_each(|host| replica.send_message(host, Body::Publish(self.counter, value)));
        }
    }

    fn exchange_with_peers(&mut self, replica: &mut Replica, generation: &Generation, logged_value: u64) {
        let (own_address, tick) = (replica.address, replica.tick);
        if replica.is_started() {
            self.send_confirmation(replica, generation.iter_addresses().filter(|&it| it != own_address), logged_value);
        }
        let round = &mut self.round;
        round.confirmed_values.insert(own_address, logged_value);
        if let Some((value, _)) = round.pending_value.take_if(|(_, since)| tick - *since >= SILENCE_TICKS) {
            round.missed_values.extend(generation.iter_addresses().map(|address| (address, value)));
        }
        let get_limit = |address| {
            let value = round.get_confirmed_value(address);
            (Some(&value) >= round.missed_values.get(&address)).then_some(value)
        };
        let latest_value = logged_value.max(round.reported_value);
        let value = generation.iter_addresses().filter_map(get_limit).fold(latest_value, u64::min);
        self.raise_published_value(replica, value);
        let mut pending_values = self.round.pending_value.into_iter().chain([(latest_value, tick)]);
        self.round.pending_value = pending_values.find(|&(value, _)| value > self.round.published_value);
    }

    fn send_confirmation(&mut self, replica: &mut Replica, recipients: impl IntoIterator<Item = Address>, value: u64) {
        if std::mem::replace(&mut self.round.sent_value, value) < value {
            recipients.into_iter().for_each(|to| replica.send_message(to, Body::Confirm(self.counter, value)));
        }
    }

    fn raise_published_value(&mut self, replica: &mut Replica, value: u64) {
        self.round.published_value = self.round.published_value.max(value);
        if value > self.output_value {
            self.output_value = value;
            replica.outputs.push(match self.counter {
                Counter::SavedSlot => Output::RaisePublishedSlot(Slot(value)),
                Counter::InputCount => Output::AcknowledgeInputs(value as usize),
            });
        }
    }
}

impl Round {
    fn get_confirmed_value(&self, address: Address) -> u64 {
        self.confirmed_values.get(&address).copied().unwrap_or_default()
    }
}
