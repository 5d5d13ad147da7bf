//! Which state an input is likely to touch, so that an engine can prefetch it. A wrong estimate only costs time.

use crate::{Announcement, Message, Timer};

bitflags::bitflags! {
    /// Parts of the state of a validator and of its disk.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct StateParts: u8 {
        /// The gossip state of the latest payload.
        const LATEST_PAYLOAD = 1 << 0;
        const ALL_PAYLOADS = 1 << 1 | Self::LATEST_PAYLOAD.bits();
        const BLOCK_TREE = 1 << 2;
        /// What a validator examines after every input that can change a decision.
        const DECISIONS = 1 << 3 | Self::BLOCK_TREE.bits();
        const ATTESTATIONS = 1 << 4;
        /// The validator's shards and samples, and the changes of the chain that release them.
        const CUSTODY = 1 << 5;
        const WRITES = 1 << 6;
        const FLUSHES = 1 << 7 | Self::WRITES.bits();
    }
}

impl StateParts {
    #[inline]
    pub fn from_message(message: &Message) -> StateParts {
        match (message, message.get_announcement()) {
            (Message::Gossip(_), _) => Self::LATEST_PAYLOAD,
            (Message::ShardRequest(_) | Message::SampleRequest { .. }, _) => Self::CUSTODY,
            (Message::Attestation(_), _) => Self::empty(),
            (Message::Shard(_) | Message::Sample(_), _) | (_, Some(Announcement::VoteCertificate(..))) => {
                Self::DECISIONS | Self::CUSTODY | Self::WRITES
            }
            (_, Some(Announcement::Block(_) | Announcement::BlockWithEvidence(..))) => Self::all() - Self::FLUSHES,
            // The flush that this starts mostly completes before the node leaves the cache.
            (_, Some(Announcement::PrevoteCertificate(..))) => Self::DECISIONS | Self::ATTESTATIONS | Self::FLUSHES,
            _ => Self::DECISIONS,
        }
    }

    #[inline]
    pub fn from_timer(timer: &Timer) -> StateParts {
        match timer {
            Timer::Gossip(_) => Self::ALL_PAYLOADS,
            Timer::ObservationDemand(_) => Self::BLOCK_TREE,
            Timer::Deadline(_) => Self::all(),
            _ => Self::DECISIONS,
        }
    }
}
