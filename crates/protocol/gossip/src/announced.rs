//! `announced` gossip, after EIP-8411: each chunk is a gossipsub message that is pushed to two mesh peers and announced
//! to the others, which request it if they lack it.

use crate::{
    Topic,
    congestion::get_min_timeout,
    members::{get_transmission_time, get_uplink},
    mesh::{BackupRelays, Graph, Mesh},
    router::{Entry, Strategy, get_repair_timer},
};
use slotsim_state::Saveable;
use slotsim_types::{
    Context, GossipMessage, GossipTimer, Message, Nanos, NodeId, NodeTime, PayloadId, Slot, Timer, derive_index,
};
use smallvec::SmallVec;
use std::collections::VecDeque;

const PUSH_COUNT: usize = 2;

/// The most announcements that a node keeps for blocks that have yet to arrive. The oldest is dropped first.
const MAX_EARLY_ANNOUNCEMENT_COUNT: usize = 256;

#[derive(Saveable)]
pub(crate) struct Announced {
    mesh: Mesh,
    backup_relays: BackupRelays,
    topic: Topic,
    /// Each is sent once, so dropping those that overtake their block could lose the payload.
    early_announcements: VecDeque<(NodeId, GossipMessage)>,
    /// The congested peers, each with the slot of its `Unsubscribe`. Until the next slot's deadline they get only announcements.
    unsubscribed_peers: Vec<(NodeId, Slot)>,
}

#[derive(Default, Saveable)]
pub(crate) struct State {
    /// Indexed by chunk, and empty until first use.
    chunks: Vec<ChunkState>,
    is_timer_set: bool,
    /// This node published the payload, and no peer has sent a control message about it since.
    is_unanswered: bool,
    /// A `Heartbeat` timer is set, at which this node sends IWANT if its mesh has stayed silent about the payload.
    is_query_pending: bool,
    /// The peers outside the mesh that have sent IHAVE.
    holders: Vec<NodeId>,
}

#[derive(Clone, Default, Saveable)]
struct ChunkState {
    /// The peers that announced the chunk. The first `request_count` have been asked for it.
    announcers: SmallVec<[NodeId; 4]>,
    request_count: usize,
    requested_at: NodeTime,
    /// The peers whose request has been served. Each is served once.
    served_peers: SmallVec<[NodeId; 4]>,
}

impl Entry<State> {
    fn allocate_chunk_states(&mut self) {
        self.state.chunks.resize_with(self.assembly.chunk_count as usize, ChunkState::default);
    }

    fn get_chunk_state(&mut self, index: u32) -> Option<&mut ChunkState> {
        self.allocate_chunk_states();
        self.state.chunks.get_mut(index as usize)
    }

    /// Requests the missing chunk `index` from its next announcer, unless an earlier request has yet to time out.
    fn request_chunk(&mut self, context: &mut Context, index: u32) {
        let (config, payload) = (context.config, self.assembly.id);
        let chunk = &mut self.state.chunks[index as usize];
        let Some(&peer) = chunk.announcers.get(chunk.request_count) else { return };
        // The response waits behind the announcer's pushes.
        let pushed_byte_count = PUSH_COUNT as u64 * u64::from(payload.length);
        let timeout = config.timing.relay_timeout
            + config.get_slow_start_time(config.get_chunk_length(payload.length, index).into())
            + get_transmission_time(config, pushed_byte_count, get_uplink(config, peer));
        let timeout = timeout.max(get_min_timeout(config, self.is_congested));
        if chunk.request_count == 0 || context.has_timed_out(chunk.requested_at, timeout) {
            (chunk.request_count, chunk.requested_at) = (chunk.request_count + 1, context.now);
            context.send(peer, Message::Gossip(GossipMessage::Request { payload, first_index: index, chunks: 1 }));
        }
        self.set_repair_timer(context, timeout);
    }

    fn set_repair_timer(&mut self, context: &mut Context, timeout: Nanos) {
        if !std::mem::replace(&mut self.state.is_timer_set, true) {
            context.set_timer(context.now + timeout, Timer::Gossip(get_repair_timer(&self.assembly.id)));
        }
    }

    /// Makes a sender of IHAVE the next announcer of chunk `index`, if every announcer has been asked for it.
    fn add_holder_as_announcer(&mut self, node: NodeId, index: u32) {
        let State { chunks, holders, .. } = &mut self.state;
        let chunk = &mut chunks[index as usize];
        if chunk.request_count == chunk.announcers.len() {
            let mut rotated = holders.iter().cycle().skip((node.0 + index) as usize).take(holders.len());
            let holder = rotated.find(|holder| !chunk.announcers.contains(holder));
            chunk.announcers.extend(holder.copied());
        }
    }
}

impl Announced {
    pub fn new(graph: &Graph, node: NodeId, topic: Topic) -> Announced {
        Announced {
            mesh: Mesh::new(graph, node),
            backup_relays: BackupRelays::new(topic),
            topic,
            early_announcements: VecDeque::new(),
            unsubscribed_peers: Vec::new(),
        }
    }

    /// No builder relays for a validator, so validators with full meshes can leave a builder without any mesh peer.
    /// Builders that outnumber the validators have a mesh of their own, so a few of them are enough.
    fn announce_completion(&mut self, context: &mut Context, payload: PayloadId) {
        self.mesh.send_idontwant(context, payload);
        let config = context.config;
        if config.is_validator(context.node) {
            let peers = if config.has_builder_majority() {
                self.mesh.sample_other_peers(context, config.gossip.lazy_degree as usize)
            } else {
                self.mesh.iter_other_peers().collect()
            };
            for builder in peers.into_iter().filter(|&peer| config.is_builder(peer)) {
                context.send(builder, Message::Gossip(GossipMessage::IHave(payload)));
            }
        }
    }

    /// Sends IWANT to the validators outside the mesh if no peer has pushed or announced a chunk of `entry`, because
    /// every mesh peer may be down. A congested node does not, because the chunks may be queued on its downlink.
    fn query_other_peers(&self, context: &mut Context, entry: &mut Entry<State>) {
        if std::mem::take(&mut entry.state.is_query_pending)
            && !entry.is_congested
            && entry.assembly.is_empty()
            && entry.state.chunks.is_empty()
        {
            for peer in self.mesh.iter_other_peers().filter(|&peer| context.config.is_validator(peer)) {
                context.send(peer, Message::Gossip(GossipMessage::IWant(entry.assembly.id)));
            }
        }
    }

    fn forward_chunk(&self, context: &mut Context, entry: &mut Entry<State>, index: u32, from: NodeId) {
        let builder = entry.builder;
        let announcers = entry.state.chunks.get(index as usize).map_or(&[][..], |chunk| &chunk.announcers);
        let mut peers: SmallVec<[NodeId; 16]> = (self.mesh.iter_mesh_peers())
            .filter(|&peer| peer != from && Some(peer) != builder && !announcers.contains(&peer))
            .collect();
        self.push_and_announce_chunk(context, entry, index, &mut peers);
    }

    /// Pushes chunk `index` to up to `PUSH_COUNT` of `peers`, and announces it to the others.
    fn push_and_announce_chunk(&self, context: &mut Context, entry: &Entry<State>, index: u32, peers: &mut [NodeId]) {
        let payload = entry.assembly.id;
        let counters = [payload.slot.0, context.node.0.into(), index.into()];
        let offset = derive_index(context.config.seed, "gossip/push", &counters, peers.len());
        peers.rotate_left(offset);
        for (rank, &peer) in peers.iter().enumerate() {
            if rank < PUSH_COUNT && self.unsubscribed_peers.iter().all(|&(node, _)| node != peer) {
                entry.assembly.send_chunk(context, peer, index);
            } else {
                context.send(peer, Message::Gossip(GossipMessage::ChunkAnnouncement { payload, index }));
            }
        }
    }
}

impl Strategy for Announced {
    type State = State;

    fn start(&mut self, context: &mut Context) {
        self.mesh.start(context);
    }

    fn handle_expected(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        self.backup_relays.schedule_request(context, entry);
        for (from, message) in std::mem::take(&mut self.early_announcements) {
            if message.get_payload_id() == Some(&entry.assembly.id) {
                self.handle_control(context, Some(entry), from, message);
            } else if message.get_payload_id().is_some_and(|payload| payload.slot >= entry.assembly.id.slot) {
                self.early_announcements.push_back((from, message));
            }
        }
        for index in 0..entry.assembly.chunk_count {
            if entry.assembly.has_chunk(index) {
                self.forward_chunk(context, entry, index, context.node);
            }
        }
        if entry.assembly.is_complete() {
            self.announce_completion(context, entry.assembly.id);
        } else if self.topic == Topic::Payloads && context.config.is_validator(context.node) {
            entry.state.is_query_pending = true;
            context
                .set_timer(context.now + context.config.timing.prevote_deadline, Timer::Gossip(GossipTimer::Heartbeat));
        }
    }

    fn handle_published(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        self.backup_relays.record_publication(context, entry.assembly.id);
        let mut validators = self.mesh.sample_ungraftable_peers(context);
        if !validators.is_empty() {
            (0..entry.assembly.chunk_count)
                .for_each(|index| self.push_and_announce_chunk(context, entry, index, &mut validators));
        }
        self.handle_expected(context, entry);
        entry.state.is_unanswered = true;
        let timer = Timer::Gossip(get_repair_timer(&entry.assembly.id));
        context.set_timer(context.now + 2 * context.config.timing.relay_timeout, timer);
    }

    fn handle_chunk(
        &mut self,
        context: &mut Context,
        entry: &mut Entry<State>,
        from: NodeId,
        index: u32,
        is_new: bool,
    ) {
        if is_new && entry.builder.is_some() {
            self.forward_chunk(context, entry, index, from);
            if entry.assembly.is_complete() {
                self.announce_completion(context, entry.assembly.id);
            }
        }
    }

    fn handle_control(
        &mut self,
        context: &mut Context,
        entry: Option<&mut Entry<State>>,
        from: NodeId,
        message: GossipMessage,
    ) {
        if let Some(entry) = &entry {
            self.backup_relays.handle_control(context, entry, from, &message);
        }
        if matches!(message, GossipMessage::BackupRequest(_)) || !self.mesh.handle_control(context, from, &message) {
            return;
        }
        if matches!(message, GossipMessage::Unsubscribe(_)) {
            self.unsubscribed_peers.retain(|&(node, _)| node != from);
            self.unsubscribed_peers.push((from, context.get_slot()));
        }
        let Some(entry) = entry else {
            if matches!(message, GossipMessage::ChunkAnnouncement { .. }) {
                if self.early_announcements.len() == MAX_EARLY_ANNOUNCEMENT_COUNT {
                    self.early_announcements.pop_front();
                }
                self.early_announcements.push_back((from, message));
            }
            return;
        };
        entry.state.is_unanswered = false;
        match message {
            GossipMessage::ChunkAnnouncement { index, .. } if !entry.assembly.has_chunk(index) => {
                if let Some(chunk) = entry.get_chunk_state(index).filter(|chunk| !chunk.announcers.contains(&from)) {
                    chunk.announcers.push(from);
                    entry.request_chunk(context, index);
                }
            }
            // The mesh gets one more heartbeat to announce the chunks.
            GossipMessage::IHave(_) if !entry.assembly.is_complete() && !entry.state.holders.contains(&from) => {
                entry.state.holders.push(from);
                entry.allocate_chunk_states();
                entry.set_repair_timer(context, context.config.gossip.heartbeat);
            }
            GossipMessage::IWant(payload) if entry.assembly.is_complete() => {
                context.send(from, Message::Gossip(GossipMessage::IHave(payload)));
            }
            GossipMessage::Request { first_index: index, .. } if entry.assembly.has_chunk(index) => {
                if let Some(chunk) = entry.get_chunk_state(index).filter(|chunk| !chunk.served_peers.contains(&from)) {
                    chunk.served_peers.push(from);
                    entry.assembly.send_chunk(context, from, index);
                }
            }
            _ => {}
        }
    }

    fn was_requested(&self, entry: &Entry<State>, from: NodeId, index: u32) -> bool {
        (entry.state.chunks.get(index as usize))
            .is_some_and(|chunk| chunk.announcers[..chunk.request_count].contains(&from))
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<State>], timer: GossipTimer) {
        if let GossipTimer::Overdue(slot) = timer {
            return self.backup_relays.send_requests(context, entries, slot);
        }
        if timer == GossipTimer::Heartbeat {
            return entries.iter_mut().for_each(|entry| self.query_other_peers(context, entry));
        }
        for entry in entries.iter_mut().filter(|entry| get_repair_timer(&entry.assembly.id) == timer) {
            entry.state.is_timer_set = false;
            // Every mesh peer of the publisher may be down. Gossipsub's IHAVE reaches other peers then.
            if std::mem::take(&mut entry.state.is_unanswered) {
                for peer in self.mesh.sample_other_peers(context, context.config.gossip.lazy_degree as usize) {
                    for index in 0..entry.assembly.chunk_count {
                        let announcement = GossipMessage::ChunkAnnouncement { payload: entry.assembly.id, index };
                        context.send(peer, Message::Gossip(announcement));
                    }
                }
            }
            for index in 0..entry.state.chunks.len() as u32 {
                if !entry.assembly.has_chunk(index) {
                    entry.add_holder_as_announcer(context.node, index);
                    entry.request_chunk(context, index);
                }
            }
        }
    }

    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<State>], slot: Slot) {
        self.mesh.handle_deadline(context, entries, slot);
        self.backup_relays.handle_deadline();
        self.unsubscribed_peers.retain(|&(_, unsubscribed_in)| unsubscribed_in == slot);
        // Peers do not push to a chunk's announcers, so the pushes concentrate on the slowest nodes, and can alone sustain a backlog.
        if entries.last().is_some_and(|entry| entry.is_congested) {
            for peer in self.mesh.iter_mesh_peers() {
                context.send(peer, Message::Gossip(GossipMessage::Unsubscribe(0)));
            }
        }
    }
}
