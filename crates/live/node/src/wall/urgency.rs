//! When the event loop must wake for an input.

use slotsim_types::{Config, Input, Message, Priority};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Prompt,
    /// Bulk data. It may wait for the queue's slack, so that one wake-up handles several inputs.
    Deferrable,
}

impl Urgency {
    pub const ALL: [Urgency; 2] = [Urgency::Prompt, Urgency::Deferrable];

    pub fn classify_input(input: &Input, config: &Config) -> Urgency {
        match input {
            Input::Message { message, .. } => Urgency::classify_message(message, config),
            _ => Urgency::Prompt,
        }
    }

    pub fn classify_message(message: &Message, config: &Config) -> Urgency {
        match message {
            Message::ProofGossip(_) => Urgency::Prompt,
            _ if matches!(message.get_priority(config), Priority::Retrieval | Priority::Control) => Urgency::Prompt,
            _ if message.get_proof().is_some() => Urgency::Prompt,
            _ => Urgency::Deferrable,
        }
    }
}
