//! When the event loop must wake for an input, and who waits for it.

use slotsim_clock::Impact;
use slotsim_types::{
    Announcement, Config, GossipMessage, Input, Message, Priority, ProofTimer, ProtocolTime, ReadResult, Timer,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Prompt,
    /// Bulk data, or the retrieval of a past payload. On the wall clock it may wait for the queue's slack, so that
    /// one wake-up handles several inputs.
    Deferrable,
    /// Prompt, but no other node's view depends on it, so no deadline waits for it. `Driver::get_active_time` has an exception.
    Passive,
    /// Prompt, but it leads to no message unless a timeout has passed, or only to a bid, which waits for a gated timer.
    Terminal,
    /// A part of shard repair or of the rebuild of a past payload. It may wait as bulk data does.
    Background,
}

impl Urgency {
    pub const ALL: [Urgency; 5] =
        [Urgency::Prompt, Urgency::Deferrable, Urgency::Passive, Urgency::Terminal, Urgency::Background];

    pub fn classify_input(input: &Input, due: ProtocolTime, config: &Config) -> Urgency {
        use Timer::*;
        match input {
            Input::Message { message, .. } => Urgency::classify_message(message, due, config),
            Input::ReadCompleted { result: ReadResult::Shard(_), .. } => Urgency::Deferrable,
            Input::BackgroundCompleted(_) | Input::Timer(Repair | RepairCollection(_)) => Urgency::Background,
            Input::Timer(Deadline(_)) | Input::Flushed => Urgency::Passive,
            Input::Timer(Proof(ProofTimer::Verification, _)) => Urgency::Prompt,
            Input::Timer(
                Bid(_) | Gossip(_) | Proof(..) | Broadcast(_) | Sampling(_) | Sync(_) | Retrieval(_) | EarlyRequests(_),
            ) => Urgency::Terminal,
            _ => Urgency::Prompt,
        }
    }

    pub fn classify_message(message: &Message, due: ProtocolTime, config: &Config) -> Urgency {
        let is_past_retrieval = message.get_retrieval_slot().is_some_and(|slot| slot + 1 < config.get_slot_at(due));
        match message {
            Message::Announcement(Announcement::VoteCertificate(..) | Announcement::Proof(_))
            | Message::Bid(_)
            | Message::RelayAcknowledgement(_)
            | Message::Gossip(GossipMessage::Subscribe(_) | GossipMessage::Unsubscribe(_)) => Urgency::Terminal,
            Message::Repair(_) => Urgency::Background,
            Message::ProofGossip(_) => Urgency::Prompt,
            // The last shard starts a rebuild, which takes long.
            Message::Shard(_) if is_past_retrieval => Urgency::Background,
            _ if is_past_retrieval => Urgency::Deferrable,
            _ if message.get_priority(config) == Priority::Control || message.get_proof().is_some() => Urgency::Prompt,
            _ => Urgency::Deferrable,
        }
    }

    pub fn get_impact(self) -> Impact {
        match self {
            Urgency::Prompt | Urgency::Passive => Impact::High,
            Urgency::Deferrable | Urgency::Terminal => Impact::Low,
            Urgency::Background => Impact::Background,
        }
    }
}
