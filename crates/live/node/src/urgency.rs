//! When the event loop must wake for an input, and who waits for it.

use slotsim_clock::Impact;
use slotsim_types::{Announcement, Config, GossipMessage, Input, Message, Priority, ProofTimer, Timer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Prompt,
    /// Bulk data. On the wall clock it may wait for the queue's slack, so that one wake-up handles several inputs.
    Deferrable,
    /// Prompt, but no other node's view depends on it, so no deadline waits for it. `Driver::get_active_time` has an exception.
    Passive,
    /// Prompt, but it leads to no message unless a timeout has passed.
    Terminal,
}

impl Urgency {
    pub const ALL: [Urgency; 4] = [Urgency::Prompt, Urgency::Deferrable, Urgency::Passive, Urgency::Terminal];

    pub fn classify_input(input: &Input, config: &Config) -> Urgency {
        use Timer::*;
        match input {
            Input::Message { message, .. } => Urgency::classify_message(message, config),
            Input::Timer(Deadline(_)) | Input::Flushed => Urgency::Passive,
            Input::Timer(Proof(ProofTimer::Verification, _)) => Urgency::Prompt,
            Input::Timer(
                Gossip(_) | Proof(..) | Broadcast(_) | Sampling(_) | Sync(_) | Retrieval(_) | EarlyRequests(_),
            ) => Urgency::Terminal,
            _ => Urgency::Prompt,
        }
    }

    pub fn classify_message(message: &Message, config: &Config) -> Urgency {
        match message {
            Message::Announcement(Announcement::VoteCertificate(..) | Announcement::Proof(_))
            | Message::RelayAcknowledgement(_)
            | Message::Gossip(GossipMessage::Subscribe(_) | GossipMessage::Unsubscribe(_)) => Urgency::Terminal,
            Message::ProofGossip(_) => Urgency::Prompt,
            _ if message.get_priority(config) == Priority::Control || message.get_proof().is_some() => Urgency::Prompt,
            _ => Urgency::Deferrable,
        }
    }

    pub fn get_impact(self) -> Impact {
        match self {
            Urgency::Prompt | Urgency::Passive => Impact::High,
            Urgency::Deferrable | Urgency::Terminal => Impact::Low,
        }
    }
}
