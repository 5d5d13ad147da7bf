//! The pending events of one partition, with their messages, timers and results.

use crate::{event::PendingEvent, pool::Pool, queue::EventQueue};
use rustc_hash::FxBuildHasher;
use slotsim_types::{
    BroadcastId, Config, GossipMessage, Input, Message, NodeId, NodeTime, Priority, StateParts, Timer,
};
use std::{hash::BuildHasher, mem::discriminant};

/// Replaces a message that has been moved. It owns no memory.
pub const NO_MESSAGE: Message = Message::RelayAcknowledgement(BroadcastId(0));

struct PooledMessage {
    message: Message,
    attributes: MessageAttributes,
}

/// What the engine derives from a message, once for all copies that share an entry.
#[derive(Clone, Copy)]
pub struct MessageAttributes {
    pub wire_size: u32,
    pub priority: Priority,
    pub state_parts: StateParts,
}

impl Default for PooledMessage {
    fn default() -> PooledMessage {
        let attributes =
            MessageAttributes { wire_size: 0, priority: Priority::Control, state_parts: StateParts::empty() };
        PooledMessage { message: NO_MESSAGE, attributes }
    }
}

pub struct Schedule {
    pub queue: EventQueue,
    messages: Pool<PooledMessage>,
    timers: Pool<Option<Timer>>,
    results: Pool<Option<Input>>,
}

impl Schedule {
    pub fn new(queue: EventQueue) -> Schedule {
        Schedule { queue, messages: Pool::default(), timers: Pool::default(), results: Pool::default() }
    }

    /// Stores `message` for one user and returns its index. It leaves [`NO_MESSAGE`] behind.
    #[inline(always)]
    pub fn insert_message(&mut self, config: &Config, message: &mut Message) -> u32 {
        let sharing_key = get_sharing_key(message);
        if let Some(sharing_key) = sharing_key
            && let Some(index) = self.messages.share_recent(sharing_key, |other| is_copy(message, &other.message))
        {
            *message = NO_MESSAGE;
            return index;
        }
        let (index, entry) = self.messages.allocate_entry(sharing_key);
        entry.attributes = MessageAttributes {
            wire_size: message.get_wire_size(config) as u32,
            priority: message.get_priority(config),
            state_parts: StateParts::from_message(message),
        };
        std::mem::forget(std::mem::replace(&mut entry.message, std::mem::replace(message, NO_MESSAGE)));
        index
    }

    #[inline(always)]
    pub fn add_message_users(&mut self, index: u32, user_count: u32) {
        self.messages.add_users(index, user_count);
    }

    #[inline(always)]
    pub fn get_message(&self, index: u32) -> &Message {
        &self.messages.get_value(index).message
    }

    #[inline(always)]
    pub fn get_attributes(&self, message_index: u32) -> MessageAttributes {
        self.messages.get_value(message_index).attributes
    }

    /// Removes a user of message `index`, and returns its copy. Each arm builds the input, so that it is written in place.
    #[inline(always)]
    pub fn take_message(&mut self, index: u32, from: NodeId, received_at: NodeTime) -> Input {
        let (PooledMessage { message, .. }, is_last_user) = self.messages.remove_user(index);
        match message {
            _ if is_last_user => Input::Message { from, received_at, message: std::mem::replace(message, NO_MESSAGE) },
            // `Message::clone` is not inlined.
            Message::Gossip(GossipMessage::Chunk(chunk)) => {
                Input::Message { from, received_at, message: Message::Gossip(GossipMessage::Chunk(chunk.clone())) }
            }
            _ => Input::Message { from, received_at, message: message.clone() },
        }
    }

    /// Starts loading the messages of `events`. Treating every event as a message avoids a branch.
    #[inline(always)]
    pub fn prefetch_messages(&self, events: &[PendingEvent]) {
        events.iter().for_each(|event| self.messages.prefetch_entry(event.value_index));
    }

    /// Removes a user of message `index`.
    pub fn discard_message(&mut self, index: u32) {
        if let (entry, true) = self.messages.remove_user(index) {
            entry.message = NO_MESSAGE;
        }
    }

    #[inline]
    pub fn insert_timer(&mut self, timer: &Timer) -> u32 {
        let sharing_key = hash_variant(timer);
        self.timers.share_recent(sharing_key, |other| other.as_ref() == Some(timer)).unwrap_or_else(|| {
            let (index, entry) = self.timers.allocate_entry(Some(sharing_key));
            *entry = Some(*timer);
            index
        })
    }

    #[inline]
    pub fn take_timer(&mut self, index: u32) -> Timer {
        self.timers.remove_user(index).0.expect("the entry has a user")
    }

    pub fn insert_result(&mut self, input: Input) -> u32 {
        let (index, entry) = self.results.allocate_entry(None);
        *entry = Some(input);
        index
    }

    pub fn take_result(&mut self, index: u32) -> Input {
        self.results.remove_user(index).0.take().expect("the entry has a user")
    }
}

#[inline(always)]
fn hash_variant<T>(value: &T) -> usize {
    FxBuildHasher.hash_one(discriminant(value)) as usize
}

/// Returns `None` unless many nodes receive a copy of `message`.
#[inline(always)]
fn get_sharing_key(message: &Message) -> Option<usize> {
    match message {
        Message::Gossip(GossipMessage::Chunk(chunk)) => Some(2 * chunk.index as usize),
        Message::Announcement(announcement) => Some(hash_variant(announcement) | 1),
        Message::Gossip(GossipMessage::ChunkAnnouncement { index, .. }) => Some(2 * *index as usize + 1),
        Message::Gossip(control) => Some(hash_variant(control) | 1),
        Message::ShardRequest(_) => Some(hash_variant(message)),
        _ => None,
    }
}

/// Returns true only for equal messages.
#[inline(always)]
pub fn is_copy(message: &Message, other: &Message) -> bool {
    match (message, other) {
        (Message::Gossip(GossipMessage::Chunk(chunk)), Message::Gossip(GossipMessage::Chunk(other))) => {
            // Comparing bytes would call `memcmp`, which is very slow for the dangling pointer of an empty chunk.
            (chunk.payload, chunk.index) == (other.payload, other.index)
                && std::ptr::eq(&chunk.data.0[..], &other.data.0[..])
        }
        (Message::Announcement(announcement), Message::Announcement(other)) => announcement == other,
        (Message::Gossip(control), Message::Gossip(other)) => control == other,
        (Message::ShardRequest(payload), Message::ShardRequest(other)) => payload == other,
        _ => false,
    }
}
