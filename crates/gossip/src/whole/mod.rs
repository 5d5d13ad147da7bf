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
    holders: Vec<(NodeId, Nanos)>,
    /// The sender of each IWANT that was answered.
    served_peers: Vec<NodeId>,
    /// The recipient and time of this node's latest IWANT.
    requests: Vec<(NodeId, Nanos)>,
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
            |&peer: &NodeId| peer != source && Some(peer) != entry.builder && !entry.state.holds(context, peer);
        let (mut recipients, holders): (Vec<NodeId>, Vec<NodeId>) =
            self.mesh.iter_mesh_peers().partition(lacks_payload);
        for peer in holders
            .into_iter()
            .chain(entry.state.requests.iter().map(|&(peer, _)| peer).filter(|_| ev("IDWREQ", 1) == 1))
        {
            context.send(peer, Message::Gossip(GossipMessage::IDontWant(id)));
        }
        if entry.builder == Some(context.node) {
            let g = context.config.gossip;
            let t = crate::members::get_transmission_time(
                id.length.into(),
                crate::members::get_uplink(context.config, context.node),
            )
            .max(1);
            let n = match ev("FLOOD", 0) {
                0 => 0,
                1 => g.mesh_degree as usize,
                2 => (g.mesh_degree as usize).max((g.heartbeat / t) as usize),
                _ => 1000,
            };
            recipients.extend(self.mesh.sample_other_peers(context, n.saturating_sub(recipients.len())));
        }
        for peer in recipients {
            context.send(peer, Message::Gossip(GossipMessage::IDontWant(id)));
            self.uploads.send_payload(context, &entry.assembly, peer);
        }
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
            (GossipMessage::IDontWant(id), Some(Entry { state, .. })) if !state.holders.iter().any(|h| h.0 == from) => {
                if ev("CANCEL", 1) == 1 {
                    self.uploads.cancel_queued(&id, from);
                }
                state.holders.push((from, context.now))
            }
            // Gossipsub cannot see a message that is partly received, so it requests that one too.
            (GossipMessage::IHave(id), Some(Entry { assembly, state, .. })) if !assembly.is_complete() => {
                let timeout = IWANT_HEARTBEAT_COUNT * context.config.gossip.heartbeat;
                let ok = match ev("IWANT", 0) {
                    0 => state.requests.last().is_none_or(|&(_, sent_at)| context.has_timed_out(sent_at, timeout)),
                    1 => true,
                    2 => state.requests.is_empty(),
                    3 => state.requests.iter().all(|r| r.0 != from),
                    _ => state.requests.last().is_none_or(|&(_, sent_at)| context.has_timed_out(sent_at, timeout / 4)),
                };
                if ok {
                    state.requests.push((from, context.now));
                    context.send(from, Message::Gossip(GossipMessage::IWant(id)));
                }
            }
            (GossipMessage::IWant(_), Some(Entry { assembly, state, .. })) if assembly.is_complete() => {
                let served_count = state.served_peers.iter().filter(|&&peer| peer == from).count();
                if served_count < MAX_RETRANSMISSION_COUNT && (ev("SERVE", 0) == 1 || !state.holds(context, from)) {
                    state.served_peers.push(from);
                    self.uploads.send_payload(context, assembly, from);
                }
            }
            _ => {}
        }
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<State>], timer: GossipTimer) {
        if timer == GossipTimer::Heartbeat {
            self.handle_heartbeat(context, entries);
        } else {
            self.uploads.handle_timer(context, entries);
        }
    }

    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<State>], slot: Slot) {
        self.mesh.handle_deadline(context, entries, slot);
    }
}

pub(crate) fn ev(n: &'static str, d: i64) -> i64 {
    thread_local!(static M: std::cell::RefCell<std::collections::HashMap<&'static str,Option<i64>>> = Default::default());
    M.with(|m| {
        m.borrow_mut().entry(n).or_insert_with(|| std::env::var(n).ok().map(|s| s.parse().unwrap())).unwrap_or(d)
    })
}
impl State {
    fn holds(&self, context: &Context, peer: NodeId) -> bool {
        self.holders.iter().any(|h| h.0 == peer && context.now - h.1 < ev("EXP", 100000) * 1_000_000)
    }
}
