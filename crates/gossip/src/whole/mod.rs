//! `whole` gossip: gossipsub v1.2 with the payload as one message.
//!
//! A node forwards a payload only when it is complete, to every mesh peer that has not sent IDONTWANT. The message
//! travels as chunks so that concurrent uploads share the uplink ([`uploads`]). Constants are gossipsub's defaults.

mod uploads;

use crate::{
    mesh::{Graph, Mesh},
    router::{Entry, Strategy},
};
use slotsim_types::{Context, GossipMessage, GossipTimer, Message, Nanos, NodeId, Slot, Timer, derive_index};
use uploads::Uploads;

/// Heartbeats at which a payload is announced (`history_gossip`).
const ANNOUNCEMENT_COUNT: u8 = 3;

/// IWANTs of one peer for one payload that are answered (`gossip_retransmission`).
const MAX_RETRANSMISSION_COUNT: usize = 3;

/// Heartbeats for which an IWANT suppresses further ones (`iwant_followup_time`: 3 s, with heartbeats of 0.7 s).
const IWANT_HEARTBEAT_COUNT: Nanos = 4;

pub(crate) struct Whole {
    mesh: Mesh,
    uploads: Uploads,
    is_heartbeat_set: bool,
}

#[derive(Default)]
pub(crate) struct State {
    /// The peers that sent IDONTWANT.
    holders: Vec<NodeId>,
    /// The sender of each IWANT that was answered.
    served_peers: Vec<NodeId>,
    /// The recipient and time of this node's latest IWANT.
    request: Option<(NodeId, Nanos)>,
    remaining_announcement_count: u8,
}

impl Whole {
    pub fn new(graph: &Graph, node: NodeId) -> Whole {
        Whole { mesh: Mesh::new(graph, node), uploads: Uploads::default(), is_heartbeat_set: false }
    }

    /// Forwards a payload that has become both complete and expected. `source` sent its last chunk.
    fn forward_payload(&mut self, context: &mut Context, entry: &mut Entry<State>, source: NodeId) {
        let id = entry.assembly.id;
        let lacks_payload =
            |&peer: &NodeId| peer != source && Some(peer) != entry.builder && !entry.state.holders.contains(&peer);
        let (recipients, holders): (Vec<NodeId>, Vec<NodeId>) = self.mesh.iter_mesh_peers().partition(lacks_payload);
        for peer in holders.into_iter().chain(entry.state.request.map(|(peer, _)| peer)) {
            context.send(peer, Message::Gossip(GossipMessage::IDontWant(id)));
        }
        self.uploads.send_payload(context, &entry.assembly, recipients);
        entry.state.remaining_announcement_count = ANNOUNCEMENT_COUNT;
        self.schedule_heartbeat(context);
    }

    /// Sets the timer for the node's next heartbeat. Heartbeats have a fixed phase, and idle ones are skipped.
    fn schedule_heartbeat(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_heartbeat_set, true) {
            let interval = context.config.gossip.heartbeat.max(1);
            let phase = derive_index(context.config.seed, "gossip/phase", &[context.node.0.into()], interval as usize);
            let at = context.now + interval - (context.now - phase as Nanos).rem_euclid(interval);
            context.set_timer(at, Timer::Gossip(GossipTimer::Heartbeat));
        }
    }

    fn handle_heartbeat(&mut self, context: &mut Context, entries: &mut [Entry<State>]) {
        self.is_heartbeat_set = false;
        self.mesh.replenish(context);
        for entry in entries.iter_mut().filter(|entry| entry.state.remaining_announcement_count > 0) {
            for peer in self.mesh.sample_lazy_peers(context) {
                context.send(peer, Message::Gossip(GossipMessage::IHave(entry.assembly.id)));
            }
            entry.state.remaining_announcement_count -= 1;
            if entry.state.remaining_announcement_count > 0 {
                self.schedule_heartbeat(context);
            }
        }
    }
}

impl Strategy for Whole {
    type State = State;

    fn start(&mut self, context: &mut Context) {
        self.mesh.start(context);
    }

    fn handle_expected(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        if entry.assembly.is_complete() {
            self.forward_payload(context, entry, context.node);
        }
    }

    fn handle_published(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        self.forward_payload(context, entry, context.node);
    }

    #[inline]
    fn handle_chunk(&mut self, context: &mut Context, entry: &mut Entry<State>, from: NodeId, _: u32, is_new: bool) {
        if is_new && entry.builder.is_some() && entry.assembly.is_complete() {
            self.forward_payload(context, entry, from);
        }
    }

    fn handle_control(
        &mut self,
        context: &mut Context,
        entry: Option<&mut Entry<State>>,
        from: NodeId,
        message: GossipMessage,
    ) {
        if !self.mesh.handle_control(context, from, &message) {
            return;
        }
        match (message, entry) {
            (GossipMessage::Prune, _) => self.schedule_heartbeat(context),
            (GossipMessage::IDontWant(_), Some(Entry { state, .. })) if !state.holders.contains(&from) => {
                state.holders.push(from)
            }
            // Gossipsub cannot see a message that is partly received, so it requests that one too.
            (GossipMessage::IHave(id), Some(Entry { assembly, state, .. })) if !assembly.is_complete() => {
                let timeout = IWANT_HEARTBEAT_COUNT * context.config.gossip.heartbeat;
                if state.request.is_none_or(|(_, sent_at)| context.has_timed_out(sent_at, timeout)) {
                    state.request = Some((from, context.now));
                    context.send(from, Message::Gossip(GossipMessage::IWant(id)));
                }
            }
            (GossipMessage::IWant(_), Some(Entry { assembly, state, .. })) if assembly.is_complete() => {
                let served_count = state.served_peers.iter().filter(|&&peer| peer == from).count();
                if served_count < MAX_RETRANSMISSION_COUNT && !state.holders.contains(&from) {
                    state.served_peers.push(from);
                    self.uploads.send_payload(context, assembly, vec![from]);
                }
            }
            _ => {}
        }
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<State>], timer: GossipTimer) {
        if timer == GossipTimer::Heartbeat {
            self.handle_heartbeat(context, entries);
        }
    }

    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<State>], slot: Slot) {
        self.mesh.handle_deadline(context, entries, slot);
    }
}
