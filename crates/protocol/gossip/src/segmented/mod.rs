//! `segmented` gossip: cut-through push along striped trees.
//!
//! A node forwards each verified chunk at once to its children in the chunk's stripe ([`forest`]), so a fault-free slot
//! on a fast network costs one copy of each chunk, one timer and no control message. Delivery does not depend on the trees:
//! a node that still lacks chunks after a timeout pulls them from random relays ([`repair`], [`serving`]). If its parent sent
//! nothing, it subscribes to the peer that served it, until the parent returns ([`subscriptions`]).

mod forest;
mod probes;
mod repair;
mod serving;
mod stripes;
mod subscriptions;

pub(crate) use forest::Forest;

use crate::{
    congestion::get_min_timeout,
    router::{Entry, Strategy, get_repair_timer},
};
use forest::PUBLISHER;
use probes::Probes;
use repair::Repair;
use serving::Serving;
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, GossipTimer, Message, Nanos, NodeId, NodeTime, Slot, StripeMask, Timer};
use smallvec::SmallVec;
use std::sync::Arc;
use stripes::Stripes;
use subscriptions::{Subscribers, Subscriptions};

/// The most repair intervals for which a node waits for the push.
const MAX_PUSH_INTERVAL_COUNT: Nanos = 2;

#[derive(Saveable)]
pub(crate) struct Segmented {
    stripes: Stripes,
    /// The stripes in which this node has children. It saves a leaf the lookup in `forest`.
    interior_stripes: StripeMask,
    /// Indexed by stripe.
    parents: SmallVec<[NodeId; 4]>,
    subscribers: Subscribers,
    subscriptions: Subscriptions,
    /// The time from block to payload in the latest slot with a payload, or 0 if that payload needed a download.
    push_duration: Nanos,
    /// The mean time of a hop from the proposer to this node, for the latest payload that needed no download.
    hop_time: Nanos,
    #[saveable(environment)]
    forest: Arc<Forest>,
}

#[derive(Default, Saveable)]
pub(crate) struct State {
    /// The stripes of which the static parent sent a chunk.
    parent_stripes: StripeMask,
    /// The stripes of which a builder sent a chunk.
    publisher_stripes: StripeMask,
    expected_at: NodeTime,
    /// Present from the first repair round.
    repair: Option<Box<Repair>>,
    /// Present until [`GossipTimer::Overdue`].
    probes: Option<Box<Probes>>,
    /// Present from the first query or request of a peer.
    serving: Option<Box<Serving>>,
}

impl Segmented {
    pub fn new(forest: Arc<Forest>, node: NodeId) -> Segmented {
        let stripes = Stripes { count: forest.trees.len() as u32 };
        Segmented {
            stripes,
            interior_stripes: stripes.select(|stripe| !forest.trees[stripe as usize].get_children(node).is_empty()),
            parents: forest.trees.iter().map(|tree| tree.parents[node.as_usize()]).collect(),
            subscribers: Subscribers::default(),
            subscriptions: Subscriptions::default(),
            push_duration: 0,
            hop_time: 0,
            forest,
        }
    }

    /// Pushes chunk `index` to the children and subscribers in its stripe, except the builder and `from`.
    #[inline]
    fn forward_chunk(&self, context: &mut Context, entry: &Entry<State>, index: u32, from: NodeId) {
        let stripe = self.stripes.get_stripe(index);
        let children = match self.interior_stripes >> stripe & 1 {
            1 => self.forest.trees[stripe as usize].get_children(context.node),
            _ => &[],
        };
        if children.is_empty() && self.subscribers.is_empty() {
            return;
        }
        // A subscription to a builder that is not a relay covers only the payloads that it publishes.
        let pushes_to_subscribers =
            self.forest.members.relays.contains(&context.node.0) || entry.builder == Some(context.node);
        let subscribers = self.subscribers.iter_stripe(stripe).filter(|_| pushes_to_subscribers);
        for peer in children.iter().copied().chain(subscribers) {
            if peer != from && Some(peer) != entry.builder {
                entry.assembly.send_chunk(context, peer, index);
            }
        }
    }

    /// Subscribes to the peers that served the stripes of `entry` in place of their parents.
    fn update_subscriptions(&mut self, context: &mut Context, entry: &Entry<State>) {
        let Entry { state, builder, .. } = entry;
        if state.repair.is_none() && self.subscriptions.is_empty() {
            return;
        }
        for stripe in 0..self.stripes.count {
            let has_publisher_chunk = state.publisher_stripes >> stripe & 1 == 1;
            if state.parent_stripes >> stripe & 1 == 1 {
                self.subscriptions.cancel(context, stripe);
            } else if let Some(server) = state.repair.as_ref().and_then(|repair| repair.get_server(stripe)) {
                let source = if Some(server) == *builder { PUBLISHER } else { server };
                // One builder that withholds its payload must not end a subscription that serves every builder's.
                if has_publisher_chunk || !self.subscriptions.has_confirmed_publisher(stripe) {
                    self.subscriptions.replace(context, stripe, source);
                } else if let Some(builder) = *builder {
                    // A restart may have erased the subscription at this builder.
                    subscriptions::send_to_source(context, builder, GossipMessage::Subscribe(stripe as u8));
                }
            } else if has_publisher_chunk {
                self.subscriptions.confirm_publisher(stripe);
            }
        }
    }
}

impl Strategy for Segmented {
    type State = State;

    fn handle_expected(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        if !entry.assembly.is_empty() {
            for index in (0..entry.assembly.chunk_count).filter(|&index| entry.assembly.has_chunk(index)) {
                self.forward_chunk(context, entry, index, context.node);
            }
        }
        entry.state.expected_at = context.now;
        if !entry.assembly.is_complete() {
            // Queries would add load to a network or host that has been slow, so the first round waits longer then.
            let interval = repair::get_interval(context.config, &self.forest, &entry.assembly.id);
            let timeout = (self.push_duration + context.config.timing.round_to_tick(interval / 2))
                .clamp(interval, MAX_PUSH_INTERVAL_COUNT * interval);
            context.set_timer(context.now + timeout, Timer::Gossip(get_repair_timer(&entry.assembly.id)));
            if let Some(builder) = entry.builder
                && let Some(may_query_publisher) = repair::plan_early_queries(
                    context,
                    &self.forest,
                    &entry.assembly.id,
                    builder,
                    timeout,
                    self.hop_time,
                )
            {
                let mut repair =
                    Repair::new(context.config, self.stripes, builder, &entry.assembly, entry.last_received_at);
                repair.send_early_queries(context, &self.forest, &entry.assembly, may_query_publisher);
                entry.state.repair = Some(repair);
                let hop_time = repair::limit_hop_time(context, &entry.assembly.id, self.hop_time);
                entry.state.probes =
                    Some(Probes::send_to_ancestors(context, &self.forest, entry.assembly.id, hop_time));
            }
        }
    }

    fn handle_published(&mut self, context: &mut Context, entry: &mut Entry<State>) {
        for index in 0..entry.assembly.chunk_count {
            for &root in self.forest.trees[self.stripes.get_stripe(index) as usize].get_children(PUBLISHER) {
                if root != context.node {
                    entry.assembly.send_chunk(context, root, index);
                }
            }
            self.forward_chunk(context, entry, index, context.node);
        }
        if repair::needs_backup_roots(context, &self.forest, &entry.assembly.id) {
            for index in 0..entry.assembly.chunk_count {
                let root = self.forest.trees[self.stripes.get_stripe(index) as usize].backup_root;
                if let Some(root) = root.filter(|&root| root != context.node) {
                    entry.assembly.send_chunk(context, root, index);
                }
            }
            entry.state.probes = Some(Probes::send_to_roots(context, &self.forest, entry.assembly.id));
        }
        if let Some(serving) = &mut entry.state.serving {
            serving.send_offers(context, StripeMask::MAX);
        }
    }

    #[inline]
    fn handle_chunk(
        &mut self,
        context: &mut Context,
        entry: &mut Entry<State>,
        from: NodeId,
        index: u32,
        is_new: bool,
    ) {
        let stripe = self.stripes.get_stripe(index);
        let parent = self.parents[stripe as usize];
        let is_from_builder = context.config.is_builder(from);
        if from == parent || (parent == PUBLISHER && is_from_builder) {
            entry.state.parent_stripes |= 1 << stripe;
        }
        if is_from_builder {
            entry.state.publisher_stripes |= 1 << stripe;
        }
        if !is_new || entry.builder.is_none() {
            return;
        }
        self.forward_chunk(context, entry, index, from);
        let Entry { assembly, state, .. } = entry;
        if let Some(repair) = &mut state.repair {
            repair.handle_chunk(context, &self.forest, assembly, from, stripe);
        }
        // Pushed stripes complete at about the same time, so one offer covers them. Downloads may be far apart.
        if let Some(serving) = &mut state.serving
            && (assembly.is_complete() || state.repair.as_ref().is_some_and(|repair| repair.has_downloads()))
        {
            serving.send_offers(context, self.stripes.get_complete(assembly));
        }
        // A repair that misses the deadline would otherwise miss it again in every slot.
        let slot = assembly.id.slot;
        if assembly.is_complete()
            && (context.config.get_observation_deadline(slot)..context.config.get_observation_deadline(slot + 1))
                .contains(&context.now)
        {
            self.update_subscriptions(context, entry);
        }
    }

    fn handle_control(
        &mut self,
        context: &mut Context,
        entry: Option<&mut Entry<State>>,
        from: NodeId,
        message: GossipMessage,
    ) {
        match (message, entry) {
            _ if !self.forest.members.contains(from) => {}
            (GossipMessage::Subscribe(stripe), _) if u32::from(stripe) < self.stripes.count => {
                let is_child = self.forest.trees[usize::from(stripe)].parents[from.as_usize()] == context.node;
                if !is_child {
                    self.subscribers.insert(context, self.stripes, from, stripe.into());
                }
            }
            (GossipMessage::Unsubscribe(stripe), _) => self.subscribers.remove(from, stripe.into()),
            (GossipMessage::Query { payload, stripes: 0 }, _) => {
                context.send(from, Message::Gossip(GossipMessage::Offer { payload, stripes: 0 }))
            }
            (GossipMessage::Offer { stripes: 0, .. }, Some(Entry { state, .. })) => {
                state.probes.iter_mut().for_each(|probes| probes.record_response(from))
            }
            (GossipMessage::Query { payload, stripes }, Some(Entry { assembly, state, .. })) => {
                let serving = state.serving.get_or_insert_with(|| Serving::new(payload));
                serving.handle_query(context, from, stripes, self.stripes.get_complete(assembly));
            }
            (GossipMessage::Request { payload, first_index, chunks }, Some(Entry { assembly, state, .. })) => {
                let serving = state.serving.get_or_insert_with(|| Serving::new(payload));
                serving.handle_request(context, assembly, from, self.stripes.iter_requested(first_index, chunks));
            }
            (GossipMessage::Offer { stripes, .. }, Some(Entry { assembly, state, .. })) => {
                if let Some(repair) = &mut state.repair {
                    repair.handle_offer(context, &self.forest, assembly, from, stripes);
                }
            }
            _ => {}
        }
    }

    fn was_requested(&self, entry: &Entry<State>, from: NodeId, index: u32) -> bool {
        let stripe = self.stripes.get_stripe(index);
        entry.state.repair.as_ref().is_some_and(|repair| repair.was_requested(from, stripe))
    }

    fn handle_timer(&mut self, context: &mut Context, entries: &mut [Entry<State>], timer: GossipTimer) {
        for entry in entries.iter_mut().filter(|entry| timer == GossipTimer::Overdue(entry.assembly.id.slot)) {
            let Some(probes) = entry.state.probes.take() else { continue };
            if entry.builder == Some(context.node) {
                probes.bypass_silent_roots(context, &self.forest, &entry.assembly);
            } else if let Some(repair) = &mut entry.state.repair {
                repair.request_stripes_of_silent_ancestors(context, &self.forest, &entry.assembly, &probes);
            }
        }
        for entry in entries.iter_mut().filter(|entry| !entry.assembly.is_complete()) {
            if let Some(builder) = entry.builder
                && get_repair_timer(&entry.assembly.id) == timer
            {
                let Entry { assembly, state, last_received_at, is_congested, .. } = entry;
                let repair = state.repair.get_or_insert_with(|| {
                    Repair::new(context.config, self.stripes, builder, assembly, *last_received_at)
                });
                repair.min_timeout = get_min_timeout(context.config, *is_congested);
                repair.handle_timer(context, &self.forest, assembly, *last_received_at, state.parent_stripes);
                if let Some(serving) = &mut state.serving {
                    serving.send_offers(context, self.stripes.get_complete(assembly));
                }
            }
        }
    }

    fn is_timer_obsolete(&self, entries: &[Entry<State>], timer: GossipTimer) -> bool {
        !matches!(timer, GossipTimer::Overdue(_))
            && entries.iter().all(|entry| entry.assembly.is_complete() || get_repair_timer(&entry.assembly.id) != timer)
    }

    fn handle_deadline(&mut self, context: &mut Context, entries: &mut [Entry<State>], slot: Slot) {
        for entry @ Entry { assembly, state, builder, last_received_at, .. } in entries.iter() {
            if assembly.id.slot != slot || builder.is_none() {
                continue;
            }
            if assembly.is_complete() {
                let was_pushed = state.repair.as_ref().is_none_or(|repair| !repair.has_downloads());
                self.push_duration =
                    if was_pushed { last_received_at.signed_duration_since(state.expected_at).max(0) } else { 0 };
                if was_pushed && *builder != Some(context.node) {
                    let hop_count =
                        self.forest.trees.iter().map(|tree| 1 + tree.count_hops(context.node)).max().unwrap_or(1);
                    let duration = last_received_at.signed_duration_since(context.config.get_slot_start(slot)).max(0);
                    self.hop_time = context.config.timing.round_to_tick(duration / hop_count as Nanos);
                }
            }
            self.update_subscriptions(context, entry);
        }
        self.subscriptions.renew(context);
        self.subscribers.remove_expired(slot);
    }
}
