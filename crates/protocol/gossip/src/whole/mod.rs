//! `whole` gossip: gossipsub v1.2 with the payload as one message.
//!
//! A node forwards a payload only when it is complete, to every mesh peer that has not sent IDONTWANT. The message
//! travels as chunks so that concurrent uploads share the uplink ([`uploads`]). Constants are gossipsub's defaults.

mod uploads;

use crate::{
    Topic,
    members::{get_transmission_time, get_uplink},
    mesh::{BackupRelays, Graph, Mesh},
    router::{Entry, Strategy, get_repair_timer},
};
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, GossipMessage, GossipTimer, GossipsubLibrary, Message, Nanos, NodeId, NodeTime, Slot, Timer,
    derive_index,
};
use uploads::{QueuedForwards, Uploads};

/// Heartbeats at which a payload is announced (`history_gossip`).
const ANNOUNCEMENT_COUNT: u8 = 3;

/// IWANTs of one peer for one payload that are answered (`gossip_retransmission`).
const MAX_RETRANSMISSION_COUNT: usize = 3;

/// The time for which an IWANT suppresses further ones (`iwant_followup_time`).
const IWANT_TIMEOUT_MILLISECONDS: i64 = 3000;

/// rust-libp2p's `IDONTWANT_TIMEOUT`.
const IDONTWANT_TIMEOUT_MILLISECONDS: i64 = 3000;

#[derive(Saveable)]
pub(crate) struct Whole {
    mesh: Mesh,
    backup_relays: BackupRelays,
    uploads: Uploads,
    is_heartbeat_set: bool,
}

#[derive(Default, Saveable)]
pub(crate) struct State {
    /// The peers that sent IDONTWANT, and when.
    holders: Vec<(NodeId, NodeTime)>,
    /// The sender of each IWANT that was answered.
    served_peers: Vec<NodeId>,
    /// The recipient and time of each IWANT that this node sent.
    requests: Vec<(NodeId, NodeTime)>,
    remaining_announcement_count: u8,
    queued_forwards: QueuedForwards,
}

impl State {
    /// Returns whether `peer` has sent an IDONTWANT that has not expired.
    fn is_unwanted_by(&self, context: &Context, peer: NodeId) -> bool {
        let lifetime = get_idontwant_lifetime(context.config);
        self.holders
            .iter()
            .any(|&(holder, received_at)| holder == peer && !context.has_timed_out(received_at, lifetime))
    }

    /// Returns whether an IHAVE of `announcer` gets an IWANT. Neither library can see a message that is partly received.
    fn should_request(&self, context: &Context, announcer: NodeId) -> bool {
        let gossip = &context.config.gossip;
        let request_count = self.requests.iter().filter(|&&(peer, _)| peer == announcer).count();
        let timeout = gossip.scale_milliseconds(&context.config.timing, IWANT_TIMEOUT_MILLISECONDS);
        let is_expired = |&(_, sent_at): &(NodeId, NodeTime)| context.has_timed_out(sent_at, timeout);
        request_count < MAX_RETRANSMISSION_COUNT
            && (gossip.library == GossipsubLibrary::Go || self.requests.last().is_none_or(is_expired))
    }
}

fn get_idontwant_lifetime(Config { gossip, timing, .. }: &Config) -> Nanos {
    match gossip.library {
        GossipsubLibrary::Rust | GossipsubLibrary::Nim => {
            gossip.scale_milliseconds(timing, IDONTWANT_TIMEOUT_MILLISECONDS)
        }
        GossipsubLibrary::Go => gossip.heartbeat * 3,
    }
}

/// Returns the peers that the publisher of `length` bytes sends to, unless its mesh has more. Only nim-libp2p limits
/// flooding, to what the uplink sends in one heartbeat.
fn get_publishing_degree(context: &Context, length: u32) -> usize {
    let gossip = &context.config.gossip;
    let upload_time =
        get_transmission_time(context.config, length.into(), get_uplink(context.config, context.node)).max(1);
    let flood_count = match gossip.library {
        _ if !gossip.has_flood_publishing => 0,
        GossipsubLibrary::Nim => (gossip.heartbeat / upload_time) as usize,
        GossipsubLibrary::Rust | GossipsubLibrary::Go => usize::MAX,
    };
    flood_count.max(gossip.mesh_degree as usize)
}

impl Whole {
    pub fn new(graph: &Graph, node: NodeId, topic: Topic) -> Whole {
        Whole {
            mesh: Mesh::new(graph, node),
            backup_relays: BackupRelays::new(topic),
            uploads: Uploads::default(),
            is_heartbeat_set: false,
        }
    }

    /// Forwards a payload that has become both complete and expected. `source` sent its last chunk.
    fn forward_payload(&mut self, context: &mut Context, entry: &mut Entry<State>, source: NodeId) {
        let id = entry.assembly.id;
        let lacks_payload = |&peer: &NodeId| {
            peer != source && Some(peer) != entry.builder && !entry.state.is_unwanted_by(context, peer)
        };
        let (mut recipients, holders): (Vec<NodeId>, Vec<NodeId>) =
            self.mesh.iter_mesh_peers().partition(lacks_payload);
        for peer in holders.into_iter().chain(entry.state.requests.iter().map(|&(peer, _)| peer)) {
            context.send(peer, Message::Gossip(GossipMessage::IDontWant(id)));
        }
        if entry.builder == Some(context.node) {
            let added_count = get_publishing_degree(context, id.length).saturating_sub(recipients.len());
            recipients.extend(self.mesh.sample_other_peers(context, added_count));
            let validators = self.mesh.sample_ungraftable_peers(context);
            recipients.retain(|peer| !validators.contains(peer));
            recipients.splice(..0, validators);
        }
        self.uploads.send_payload(context, &entry.assembly, &mut entry.state.queued_forwards, recipients);
        entry.state.remaining_announcement_count = ANNOUNCEMENT_COUNT;
        self.schedule_heartbeat(context);
    }

    /// Sets the timer for the node's next heartbeat. Heartbeats have a fixed phase, and idle ones are skipped.
    fn schedule_heartbeat(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_heartbeat_set, true) {
            let interval = context.config.gossip.heartbeat.max(1);
            let phase = derive_index(context.config.seed, "gossip/phase", &[context.node.0.into()], interval as usize);
            let phase = context.config.timing.round_to_tick(phase as Nanos);
            let at = (context.now - phase).round_down(interval) + phase + interval;
            context.set_timer(at, Timer::Gossip(GossipTimer::Heartbeat));
        }
    }

    fn handle_heartbeat(&mut self, context: &mut Context, entries: &mut [Entry<State>]) {
        self.is_heartbeat_set = false;
        self.mesh.replenish(context);
        for entry in entries.iter_mut().filter(|entry| entry.state.remaining_announcement_count > 0) {
            for peer in self.mesh.sample_other_peers(context, context.config.gossip.lazy_degree as usize) {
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
        self.backup_relays.schedule_request(context, entry);
        if entry.assembly.is_complete() {
            self.forward_payload(context, entry, context.node);
        }
    }

    fn handle_published(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        self.backup_relays.record_publication(context, entry.assembly.id);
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
        if let Some(entry) = &entry {
            self.backup_relays.handle_control(context, entry, from, &message);
        }
        if matches!(message, GossipMessage::BackupRequest(_)) || !self.mesh.handle_control(context, from, &message) {
            return;
        }
        match (message, entry) {
            (GossipMessage::Prune, _) => self.schedule_heartbeat(context),
            (GossipMessage::IDontWant(_), Some(Entry { state, .. })) => {
                state.holders.retain(|&(holder, _)| holder != from);
                state.holders.push((from, context.now));
                state.queued_forwards.withdraw_forwards(from);
            }
            (GossipMessage::IHave(id), Some(Entry { assembly, state, .. }))
                if !assembly.is_complete() && state.should_request(context, from) =>
            {
                state.requests.push((from, context.now));
                context.send(from, Message::Gossip(GossipMessage::IWant(id)));
            }
            (GossipMessage::IWant(_), Some(Entry { assembly, state, .. })) if assembly.is_complete() => {
                let served_count = state.served_peers.iter().filter(|&&peer| peer == from).count();
                if served_count < MAX_RETRANSMISSION_COUNT && !state.is_unwanted_by(context, from) {
                    state.served_peers.push(from);
                    self.uploads.send_payload(context, assembly, &mut state.queued_forwards, vec![from]);
                }
            }
            _ => {}
        }
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<State>], timer: GossipTimer) {
        match timer {
            GossipTimer::Heartbeat => self.handle_heartbeat(context, entries),
            GossipTimer::Overdue(slot) => self.backup_relays.send_requests(context, entries, slot),
            GossipTimer::Repair { .. } => {
                for entry in entries.iter_mut().filter(|entry| get_repair_timer(&entry.assembly.id) == timer) {
                    self.uploads.handle_timer(context, &entry.assembly, &mut entry.state.queued_forwards);
                }
            }
        }
    }

    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<State>], slot: Slot) {
        self.mesh.handle_deadline(context, entries, slot);
        self.backup_relays.handle_deadline();
    }
}
