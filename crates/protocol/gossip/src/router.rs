//! What all gossip modes share: admission and verification of chunks, buffering, completion and pruning.

use crate::{
    Completion, Topic,
    assembly::Assembly,
    congestion::{Backoff, BusyPeriod, LateDuplicates},
};
use slotsim_state::Saveable;
use slotsim_types::{Context, Event, Fragment, GossipMessage, GossipTimer, NodeId, NodeTime, Payload, PayloadId, Slot};

/// The most payloads that a node buffers before a block names them. Each sender may open one per slot.
const MAX_UNEXPECTED_PAYLOAD_COUNT: usize = 8;

/// One payload at one node.
#[derive(Saveable)]
pub(crate) struct Entry<State> {
    pub assembly: Assembly,
    /// Set once a valid block names the payload. Nothing is forwarded, offered or requested before that.
    pub builder: Option<NodeId>,
    /// The sender of the first chunk, if that preceded the block.
    first_sender: Option<NodeId>,
    /// The latest arrival time of a new chunk.
    pub last_received_at: NodeTime,
    /// Gossip had delivered no chunk when the payload arrived outside it, after its observation deadline.
    pub is_missed: bool,
    /// The node was in [`Backoff`] at some time since it created this entry.
    pub is_congested: bool,
    late_duplicates: LateDuplicates,
    unreported_duplicate_bytes: u32,
    pub state: State,
}

/// The forwarding decisions of a gossip mode.
pub(crate) trait Strategy {
    /// What the mode keeps for each payload.
    type State: Default + Saveable;

    fn start(&mut self, _context: &mut Context) {}

    /// A block has named the payload, of which some or all chunks may be buffered.
    fn handle_expected(&mut self, context: &mut Context, entry: &mut Entry<Self::State>);

    /// The node has published the payload, and holds all of its chunks.
    fn handle_published(&mut self, context: &mut Context, entry: &mut Entry<Self::State>);

    /// Chunk `index` has arrived and is held. `is_new` is false for a duplicate. The payload may be unexpected.
    fn handle_chunk(
        &mut self,
        context: &mut Context,
        entry: &mut Entry<Self::State>,
        from: NodeId,
        index: u32,
        is_new: bool,
    );

    /// `entry` is that of the payload which `message` names, if a block has named it too.
    fn handle_control(
        &mut self,
        context: &mut Context,
        entry: Option<&mut Entry<Self::State>>,
        from: NodeId,
        message: GossipMessage,
    );

    /// Returns whether this node has requested chunk `index` from `from`.
    fn was_requested(&self, _entry: &Entry<Self::State>, _from: NodeId, _index: u32) -> bool {
        false
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<Self::State>], timer: GossipTimer);

    fn is_timer_obsolete(&self, _entries: &[Entry<Self::State>], _timer: GossipTimer) -> bool {
        false
    }

    /// The observation deadline of `slot` has come. `entries` includes those about to be pruned.
    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<Self::State>], slot: Slot);
}

#[derive(Saveable)]
pub(crate) struct Router<S: Strategy> {
    /// In order of creation. The last is nearly always the one that a message names.
    entries: Vec<Entry<S::State>>,
    pruned_below: Slot,
    backoff: Backoff,
    busy_period: BusyPeriod,
    topic: Topic,
    strategy: S,
}

impl<S: Strategy> Router<S> {
    pub fn new(strategy: S, topic: Topic) -> Self {
        Router {
            entries: Vec::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY),
            pruned_below: Slot::GENESIS,
            backoff: Backoff::default(),
            busy_period: BusyPeriod::default(),
            topic,
            strategy,
        }
    }

    pub fn start(&mut self, context: &mut Context) {
        self.strategy.start(context);
    }

    pub fn expect_payload(&mut self, context: &mut Context, id: PayloadId, builder: NodeId) -> Option<Completion> {
        let entry_index = self.find_entry(&id).or_else(|| self.insert_entry(context, id, None))?;
        let entry = &mut self.entries[entry_index];
        if entry.builder.is_some() {
            return None;
        }
        entry.builder = Some(builder);
        self.strategy.handle_expected(context, entry);
        report_if_complete(context, entry)
    }

    pub fn publish(&mut self, context: &mut Context, payload: &Payload) {
        let id = payload.id;
        let Some(entry_index) = self.find_entry(&id).or_else(|| self.insert_entry(context, id, None)) else { return };
        let entry = &mut self.entries[entry_index];
        if entry.builder.is_some() && entry.assembly.is_complete() {
            return;
        }
        entry.builder = Some(context.node);
        for chunk in &payload.chunks {
            if !entry.assembly.has_chunk(chunk.index) {
                entry.assembly.insert_chunk(chunk.index, chunk.data.clone());
            }
        }
        self.strategy.handle_published(context, entry);
    }

    #[inline]
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        message: GossipMessage,
    ) -> Option<Completion> {
        if let GossipMessage::Chunk(chunk) = message {
            return self.handle_chunk(context, from, received_at, chunk);
        }
        let entry_index = message.get_payload_id().and_then(|id| self.find_entry(id));
        let entry = entry_index.map(|index| &mut self.entries[index]).filter(|entry| entry.builder.is_some());
        self.strategy.handle_control(context, entry, from, message);
        None
    }

    #[inline]
    fn handle_chunk(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        chunk: Fragment,
    ) -> Option<Completion> {
        let entry_index = match self.find_entry(&chunk.payload) {
            Some(entry_index) => {
                let entry = &mut self.entries[entry_index];
                if entry.assembly.has_chunk(chunk.index) {
                    let byte_count = context.config.get_chunk_length(chunk.payload.length, chunk.index);
                    entry.unreported_duplicate_bytes = entry.unreported_duplicate_bytes.saturating_add(byte_count);
                    self.strategy.handle_chunk(context, entry, from, chunk.index, false);
                    entry.builder?;
                    let chunk_count = entry.assembly.chunk_count;
                    let is_saturated = self.busy_period.record_duplicate(context, received_at, byte_count);
                    // A late release or a slow relay also causes late duplicates, so the first evidence must be responses.
                    let has_backlog = (self.backoff.has_recent_backlog(chunk.payload.slot)
                        || self.strategy.was_requested(entry, from, chunk.index))
                        && entry.late_duplicates.record_duplicate(context.config, received_at, chunk_count)
                        && self.backoff.record_backlog(context, chunk.payload.slot);
                    if is_saturated || has_backlog {
                        self.extend_backoff(context);
                    }
                    return None;
                }
                (chunk.index < entry.assembly.chunk_count && self.topic.verify_chunk(context, &chunk))
                    .then_some(entry_index)?
            }
            None => {
                // Behind a long backlog, every chunk arrives after its payload was pruned. It is as useless as a duplicate.
                let byte_count = context.config.get_chunk_length(chunk.payload.length, chunk.index);
                if chunk.payload.slot + 1 < context.get_slot()
                    && self.busy_period.record_duplicate(context, received_at, byte_count)
                {
                    self.extend_backoff(context);
                }
                self.admit_unexpected(context, from, &chunk)?
            }
        };
        let entry = &mut self.entries[entry_index];
        entry.assembly.insert_chunk(chunk.index, chunk.data);
        let byte_count = context.config.get_chunk_length(chunk.payload.length, chunk.index);
        self.busy_period.record_chunk(context, received_at, byte_count);
        entry.late_duplicates.record_new_chunk(received_at);
        entry.last_received_at = entry.last_received_at.max(received_at);
        self.strategy.handle_chunk(context, entry, from, chunk.index, true);
        report_if_complete(context, entry)
    }

    /// Creates an entry for a valid `chunk` that precedes its block, if the bounds allow, and returns its index.
    fn admit_unexpected(&mut self, context: &mut Context, from: NodeId, chunk: &Fragment) -> Option<usize> {
        let id = chunk.payload;
        let mut unexpected = self.entries.iter().filter(|entry| entry.builder.is_none());
        let is_admitted = (context.get_slot() - 1..=context.get_slot() + 1).contains(&id.slot)
            && chunk.index < context.config.get_chunk_count(id.length)
            && unexpected.clone().count() < MAX_UNEXPECTED_PAYLOAD_COUNT
            && !unexpected.any(|entry| entry.first_sender == Some(from) && entry.assembly.id.slot == id.slot)
            && self.topic.verify_chunk(context, chunk);
        if is_admitted { self.insert_entry(context, id, Some(from)) } else { None }
    }

    pub fn handle_timer(&mut self, context: &mut Context, timer: GossipTimer) {
        self.strategy.handle_timer(context, &mut self.entries, timer);
    }

    pub fn is_timer_obsolete(&self, timer: GossipTimer) -> bool {
        self.strategy.is_timer_obsolete(&self.entries, timer)
    }

    /// Sets [`Entry::is_missed`] if this node holds no chunk of `id`.
    pub fn mark_missed_if_empty(&mut self, id: &PayloadId) {
        if let Some(entry) = self.find_entry(id).map(|index| &mut self.entries[index]) {
            entry.is_missed |= entry.assembly.is_empty();
        }
    }

    pub fn get_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.entries[self.find_entry(id)?].assembly.get_payload()
    }

    pub fn prune(&mut self, context: &mut Context, below: Slot) {
        for entry in self.entries.iter_mut().filter(|entry| entry.unreported_duplicate_bytes > 0) {
            let byte_count = std::mem::take(&mut entry.unreported_duplicate_bytes);
            context.report(Event::DuplicatesReceived { slot: entry.assembly.id.slot, byte_count });
        }
        self.strategy.handle_deadline(context, &mut self.entries, below + 1);
        // The clock may have stepped back, which lowers `below` and leaves entries of future slots.
        self.pruned_below = below;
        self.entries.retain(|entry| (below..=below + 2).contains(&entry.assembly.id.slot));
    }

    pub fn is_congested(&self, context: &Context) -> bool {
        self.backoff.is_active(context)
    }

    pub fn extend_backoff(&mut self, context: &Context) {
        self.backoff.restart(context.now);
        self.entries.iter_mut().for_each(|entry| entry.is_congested = true);
    }

    pub fn get_buffered_item_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn prefetch_entries(&self, entry_count: usize) {
        self.entries.iter().rev().take(entry_count).for_each(slotsim_types::prefetch_value);
    }

    #[inline]
    fn find_entry(&self, id: &PayloadId) -> Option<usize> {
        self.entries.iter().rposition(|entry| entry.assembly.id == *id)
    }

    /// Appends an empty entry and returns its index, unless `id` is too long or its slot has been pruned.
    fn insert_entry(&mut self, context: &Context, id: PayloadId, first_sender: Option<NodeId>) -> Option<usize> {
        // A clock that has stepped back since the last `prune` must not keep the current slot's payload out.
        if id.slot < self.pruned_below.min(context.get_slot()) || id.length > self.topic.get_max_length(context.config)
        {
            return None;
        }
        self.entries.push(Entry {
            assembly: Assembly::new(context.config, id),
            builder: None,
            first_sender,
            last_received_at: NodeTime::MIN,
            is_missed: false,
            is_congested: self.backoff.is_active(context),
            late_duplicates: LateDuplicates::default(),
            unreported_duplicate_bytes: 0,
            state: S::State::default(),
        });
        Some(self.entries.len() - 1)
    }
}

/// Returns the timer that belongs to `payload`.
pub(crate) fn get_repair_timer(payload: &PayloadId) -> GossipTimer {
    GossipTimer::Repair { slot: payload.slot, commitment_prefix: payload.commitment.derive_short_prefix() }
}

/// Call after `entry` has become expected or has gained a chunk.
#[inline]
fn report_if_complete<State>(context: &mut Context, entry: &Entry<State>) -> Option<Completion> {
    if !entry.assembly.is_complete() || entry.builder.is_none() {
        return None;
    }
    let (payload, received_at) = (entry.assembly.id, entry.last_received_at);
    context.report(Event::PayloadReceived { payload, received_at });
    Some(Completion { payload, received_at })
}
