//! The classes of messages that a node can declare to be silent ([`crate::Node::get_silent_classes`]).

use crate::{Config, GossipMessage, MAX_STRIPE_COUNT, Message, StripeMask};
use borsh::{BorshDeserialize, BorshSerialize};

/// A set of classes. The chunks of each stripe are one class, and shards are another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MessageClasses(u32);

impl MessageClasses {
    pub const NONE: MessageClasses = MessageClasses(0);
    pub const SHARDS: MessageClasses = MessageClasses(1 << MAX_STRIPE_COUNT);

    pub fn from_stripes(stripes: StripeMask) -> MessageClasses {
        MessageClasses(stripes.into())
    }

    /// Returns the one class of `message`, or none.
    pub fn from_message(message: &Message, config: &Config) -> MessageClasses {
        match message {
            Message::Gossip(GossipMessage::Chunk(chunk)) => {
                MessageClasses(1 << (chunk.index % config.gossip.stripe_count))
            }
            Message::Shard(_) => MessageClasses::SHARDS,
            _ => MessageClasses::NONE,
        }
    }

    pub fn union(self, other: MessageClasses) -> MessageClasses {
        MessageClasses(self.0 | other.0)
    }

    pub fn intersects(self, other: MessageClasses) -> bool {
        self.0 & other.0 != 0
    }
}
