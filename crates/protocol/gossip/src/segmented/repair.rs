//! Pull repair of one payload.
//!
//! Each round queries a few more relays. A query stands until the payload is pruned, so a payload that few nodes hold
//! spreads without further rounds. Chunks are requested only after an offer, at first each stripe from one peer. A
//! delay that slows the push slows that exchange too, so it causes control messages but few duplicates.

use super::{
    MAX_PUSH_INTERVAL_COUNT,
    forest::{Forest, PUBLISHER},
    probes::Probes,
    stripes::Stripes,
};
use crate::{
    assembly::Assembly,
    members::{Members, get_transmission_time, get_uplink},
    router::get_repair_timer,
};
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, GossipMessage, Message, Nanos, NodeId, NodeTime, PayloadId, StripeMask, Timer, derive_index,
};
use smallvec::SmallVec;
use std::{cmp::Reverse, ops::Range};

const QUERIES_PER_ROUND: u32 = 4;

/// Rounds after which a node that has seen neither a chunk nor an offer sets no more timers.
const MAX_UNANSWERED_ROUND_COUNT: u32 = 4;

const MAX_ROUND_COUNT: u32 = 20;

/// The expected number of members that query the publisher in the first round. It doubles in each round.
const PUBLISHER_QUERY_COUNT: usize = 16;

/// Once this many requests for a stripe have failed, it is requested from `HEDGED_REQUEST_COUNT` peers at a time.
/// Otherwise fast peers with false offers, which arrive first, could win every retry.
const SINGLE_REQUEST_COUNT: u32 = 2;
const HEDGED_REQUEST_COUNT: u32 = 3;

#[derive(Saveable)]
pub(super) struct Repair {
    stripes: Stripes,
    builder: NodeId,
    relays: Range<u32>,
    /// The lower bound of the request timeout and of the time between rounds after the first request.
    pub min_timeout: Nanos,
    round_count: u32,
    is_timer_set: bool,
    was_deferred: bool,
    /// The peers that have been queried.
    peers: Vec<Peer>,
    /// Indexed by stripe.
    downloads: Vec<Download>,
    /// The peer and the stripe of each request that has been sent.
    requests: Vec<(NodeId, u32)>,
}

#[derive(Saveable)]
struct Peer {
    node: NodeId,
    offered_stripes: StripeMask,
    timeout_count: u32,
}

#[derive(Clone, Copy, Default, Saveable)]
struct Download {
    /// The peer with the outstanding request.
    peer: Option<NodeId>,
    /// A peer without timeouts may take over, until the first chunk of the response arrives.
    is_replaceable: bool,
    request_count: u32,
    /// When that request was sent, or last yielded a chunk.
    last_active_at: NodeTime,
    /// When the first chunk of the stripe that was not requested arrived, at the latest.
    push_started_at: Option<NodeTime>,
    /// Until then the rest of the stripe is probably waiting for the pusher's window, and a request would duplicate it.
    push_expires_at: NodeTime,
    /// The peer whose response completed the stripe.
    server: Option<NodeId>,
}

/// Returns the time between rounds, which is what a fault-free push may take: three one-way delays, and the
/// transfer of `payload` by a typical relay.
pub(super) fn get_interval(config: &Config, forest: &Forest, payload: &PayloadId) -> Nanos {
    config.timing.relay_timeout * 3 / 2 + get_transfer_time(config, forest, payload, payload.length.into())
}

/// Returns whether the publisher sends a second copy to the backup roots, because a repair of a failed root would miss the deadline.
/// That takes five hops after the longest timeout, and the block has just taken one.
pub(super) fn needs_backup_roots(context: &Context, forest: &Forest, payload: &PayloadId) -> bool {
    let config = context.config;
    let hop_time = context.now.signed_duration_since(config.get_slot_start(payload.slot));
    has_backup_roots(config, forest)
        && context.now + MAX_PUSH_INTERVAL_COUNT * get_interval(config, forest, payload) + 5 * hop_time
            > config.get_payload_deadline(payload.slot)
}

/// A large proof would wait behind the second copy.
fn has_backup_roots(config: &Config, forest: &Forest) -> bool {
    config.has_small_proofs() && forest.trees[0].backup_root.is_some()
}

/// Returns `Some` if a repair that starts after `timeout` would miss the deadline, and would meet it if its queries left now, as the block
/// arrives. A query, an offer, a request and a chunk take four hops. `hop_time` is that of an earlier payload, and counts only
/// as far as this block was slow too. The result says whether to query `builder`: a slow one is spared the duplicates, which would
/// delay its proof.
pub(super) fn plan_early_queries(
    context: &Context,
    forest: &Forest,
    payload: &PayloadId,
    builder: NodeId,
    timeout: Nanos,
    hop_time: Nanos,
) -> Option<bool> {
    let config = context.config;
    let hop_time = limit_hop_time(context, payload, hop_time);
    let deadline = config.get_payload_deadline(payload.slot);
    // Behind a slow publisher, `hop_time` includes its upload, which a repair among the relays does not repeat.
    let min_hop_count = if has_backup_roots(config, forest) { 3 } else { 4 };
    let is_builder_fast = config.get_upload_time(builder, PUBLISHER_QUERY_COUNT * payload.length as usize) <= hop_time;
    let is_useful = (context.now + min_hop_count * hop_time..context.now + 4 * hop_time + timeout).contains(&deadline);
    (is_useful && (is_builder_fast || has_backup_roots(config, forest))).then_some(is_builder_fast)
}

/// Returns `hop_time`, or the time that the block of `payload` has taken until now if that is shorter.
pub(super) fn limit_hop_time(context: &Context, payload: &PayloadId, hop_time: Nanos) -> Nanos {
    hop_time.min(context.now.signed_duration_since(context.config.get_slot_start(payload.slot)))
}

/// Returns the inactivity that ends a request: a round trip, and the transfer of one stripe by a typical relay.
fn get_request_timeout(config: &Config, forest: &Forest, payload: &PayloadId) -> Nanos {
    let stripe_bytes = u64::from(payload.length) / forest.trees.len() as u64;
    config.timing.relay_timeout + get_transfer_time(config, forest, payload, stripe_bytes)
}

/// Returns the time in which a typical relay transmits `byte_count` bytes, or the slow start of the first chunk if that
/// is longer. A typical pair has half the round trip that `get_slow_start_time` allows for.
fn get_transfer_time(config: &Config, forest: &Forest, payload: &PayloadId, byte_count: u64) -> Nanos {
    let slow_start_time = config.get_slow_start_time(config.get_chunk_length(payload.length, 0).into()) / 2;
    get_transmission_time(config, byte_count, forest.median_uplink).max(slow_start_time)
}

impl Repair {
    /// `last_received_at` is the arrival time of the latest chunk in `assembly`.
    pub fn new(
        config: &Config,
        stripes: Stripes,
        builder: NodeId,
        assembly: &Assembly,
        last_received_at: NodeTime,
    ) -> Box<Repair> {
        let mut repair = Box::new(Repair {
            stripes,
            builder,
            relays: Members::new(config).relays,
            min_timeout: 0,
            round_count: 0,
            is_timer_set: false,
            was_deferred: false,
            peers: Vec::new(),
            requests: Vec::new(),
            downloads: vec![Download { push_expires_at: NodeTime::MIN, ..Download::default() }; stripes.count as usize],
        });
        for index in (0..assembly.chunk_count).filter(|&index| assembly.has_chunk(index)) {
            repair.record_push(config, &assembly.id, stripes.get_stripe(index), last_received_at);
        }
        repair
    }

    /// Returns the relay or the publisher that served `stripe`. Another builder would push nothing to a subscriber.
    pub fn get_server(&self, stripe: u32) -> Option<NodeId> {
        self.downloads[stripe as usize].server.filter(|&node| node == self.builder || self.relays.contains(&node.0))
    }

    /// Returns whether a peer is sending, or has sent, a stripe on request.
    pub fn has_downloads(&self) -> bool {
        self.downloads.iter().any(|download| download.peer.is_some() || download.server.is_some())
    }

    /// Returns whether `stripe` has been requested from `from`.
    pub fn was_requested(&self, from: NodeId, stripe: u32) -> bool {
        self.requests.contains(&(from, stripe))
    }

    /// Runs a round for an incomplete payload. `parent_stripes` are those of which the static parent sent a chunk.
    pub fn handle_timer(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        last_received_at: NodeTime,
        parent_stripes: StripeMask,
    ) {
        self.is_timer_set = false;
        let relay_timeout = context.config.timing.relay_timeout;
        // A push that is slow but under way gets one more interval. Only one, because its sender may be Byzantine.
        if self.round_count == 0 && !self.was_deferred && last_received_at > context.now - relay_timeout / 2 {
            self.was_deferred = true;
            return self.schedule_round(context, forest, assembly);
        }

        self.request_offered(context, forest, assembly);
        let is_unassigned = |stripe: u32| {
            self.downloads[stripe as usize].peer.is_none() && self.needs_request(context.now, assembly, stripe)
        };
        let unassigned_stripes = self.stripes.select(is_unassigned);
        // A parent that sent part of a stripe is running, and its other chunks were probably lost.
        for stripe in (0..self.stripes.count).filter(|stripe| (unassigned_stripes & parent_stripes) >> stripe & 1 == 1)
        {
            let parent = forest.trees[stripe as usize].parents[context.node.as_usize()];
            let parent = if parent == PUBLISHER { self.builder } else { parent };
            self.send_request(context, assembly, parent, stripe);
        }
        // After a timeout, the peer that has the new request may be the one that failed, so others are queried too.
        if unassigned_stripes != 0 || self.peers.iter().any(|peer| peer.timeout_count > 0) {
            self.send_queries(context, forest, assembly, true);
        }
        self.request_stripes_of_silent_roots(context, forest, assembly, parent_stripes);
        self.round_count += 1;

        if self.has_offers() || !assembly.is_empty() || self.round_count < MAX_UNANSWERED_ROUND_COUNT {
            self.schedule_round(context, forest, assembly);
        }
    }

    /// If the sole root of a stripe has failed, only the publisher can offer that stripe. A node that has queried the
    /// publisher therefore requests it at once, which saves two hops. It does so only if another stripe has been pushed over
    /// at least as many hops, which a slow network would have delayed as much.
    fn request_stripes_of_silent_roots(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        parent_stripes: StripeMask,
    ) {
        let node = context.node;
        let count_hops = |stripe: u32| forest.trees[stripe as usize].count_hops(node);
        let pushed_stripes = parent_stripes & self.stripes.get_complete(assembly);
        let max_hop_count =
            (0..self.stripes.count).filter(|stripe| pushed_stripes >> stripe & 1 == 1).map(count_hops).max();
        let Some(max_hop_count) = max_hop_count.filter(|_| self.peers.iter().any(|peer| peer.node == self.builder))
        else {
            return;
        };
        for stripe in 0..self.stripes.count {
            let download = &mut self.downloads[stripe as usize];
            let recipients = forest.trees[stripe as usize].get_children(PUBLISHER);
            let roots = recipients.iter().filter(|root| self.relays.contains(&root.0));
            if roots.count() == 1
                && (2..=max_hop_count).contains(&count_hops(stripe))
                && (download.push_started_at, download.request_count) == (None, 0)
                && !self.stripes.is_complete(assembly, stripe)
            {
                (download.peer, download.last_active_at) = (Some(self.builder), context.now);
                (download.request_count, download.is_replaceable) = (1, true);
                self.send_request(context, assembly, self.builder, stripe);
            }
        }
    }

    /// Requests each stripe of which no chunk has been pushed, and whose path from the publisher has a silent relay.
    pub fn request_stripes_of_silent_ancestors(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        probes: &Probes,
    ) {
        for (stripe, tree) in (0..).zip(&forest.trees) {
            let download = &mut self.downloads[stripe as usize];
            if let Some(source) = probes.find_source(tree, context.node, self.builder)
                && (download.push_started_at, download.request_count) == (None, 0)
                && !self.stripes.is_complete(assembly, stripe)
            {
                (download.peer, download.last_active_at) = (Some(source), context.now);
                (download.request_count, download.is_replaceable) = (1, true);
                match self.peers.iter_mut().find(|peer| peer.node == source) {
                    Some(peer) => peer.offered_stripes |= 1 << stripe,
                    None => self.peers.push(Peer { node: source, offered_stripes: 1 << stripe, timeout_count: 0 }),
                }
                self.send_request(context, assembly, source, stripe);
            }
        }
    }

    /// Call while the timer of the first round is set.
    pub fn send_early_queries(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        may_query_publisher: bool,
    ) {
        self.is_timer_set = true;
        self.send_queries(context, forest, assembly, may_query_publisher);
    }

    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        from: NodeId,
        stripes: StripeMask,
    ) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == from) {
            peer.offered_stripes |= stripes;
            self.request_offered(context, forest, assembly);
            self.schedule_round(context, forest, assembly);
        }
    }

    /// Call after a new chunk of `stripe`, pushed or requested, has been added to `assembly`.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        forest: &Forest,
        assembly: &Assembly,
        from: NodeId,
        stripe: u32,
    ) {
        let download = &mut self.downloads[stripe as usize];
        if download.peer == Some(from) {
            (download.is_replaceable, download.last_active_at) = (false, context.now);
        } else {
            self.record_push(context.config, &assembly.id, stripe, context.now);
        }
        if self.stripes.is_complete(assembly, stripe) {
            let download = &mut self.downloads[stripe as usize];
            let has_offered = |peer: &Peer| peer.node == from && peer.offered_stripes >> stripe & 1 == 1;
            download.server = self.peers.iter().any(has_offered).then_some(from);
            download.peer = None;
            self.request_offered(context, forest, assembly);
        }
        self.schedule_round(context, forest, assembly);
    }

    /// Waits a round trip for the next pushed chunk of `stripe`, but in all no longer than slow start can take, because
    /// the pusher may be Byzantine.
    fn record_push(&mut self, config: &Config, payload: &PayloadId, stripe: u32, received_at: NodeTime) {
        let slow_start_time = config.get_slow_start_time((payload.length / self.stripes.count).into());
        let download = &mut self.downloads[stripe as usize];
        let started_at = *download.push_started_at.get_or_insert(received_at);
        download.push_expires_at = (received_at + config.timing.relay_timeout).min(started_at + slow_start_time);
    }

    fn needs_request(&self, now: NodeTime, assembly: &Assembly, stripe: u32) -> bool {
        now >= self.downloads[stripe as usize].push_expires_at && !self.stripes.is_complete(assembly, stripe)
    }

    fn has_offers(&self) -> bool {
        self.peers.iter().any(|peer| peer.offered_stripes != 0)
    }

    fn schedule_round(&mut self, context: &mut Context, forest: &Forest, assembly: &Assembly) {
        if !self.is_timer_set && self.round_count < MAX_ROUND_COUNT && !assembly.is_complete() {
            self.is_timer_set = true;
            let get_delay = if self.has_offers() { get_request_timeout } else { get_interval };
            // Before the first request there is no retry to postpone.
            let min_delay = if self.requests.is_empty() { 0 } else { self.min_timeout };
            let at = context.now + get_delay(context.config, forest, &assembly.id).max(min_delay);
            context.set_timer(at, Timer::Gossip(get_repair_timer(&assembly.id)));
        }
    }

    /// Abandons the requests that have been inactive for `timeout`.
    fn expire_requests(&mut self, context: &Context, timeout: Nanos) {
        for stripe in 0..self.downloads.len() {
            if context.has_timed_out(self.downloads[stripe].last_active_at, timeout) {
                self.abandon_request(stripe);
            }
        }
    }

    fn abandon_request(&mut self, stripe: usize) {
        let node = self.downloads[stripe].peer.take();
        if let Some(peer) = self.peers.iter_mut().find(|peer| Some(peer.node) == node) {
            peer.timeout_count += 1;
        }
    }

    /// Requests each incomplete stripe that an idle peer has offered.
    fn request_offered(&mut self, context: &mut Context, forest: &Forest, assembly: &Assembly) {
        self.expire_requests(context, get_request_timeout(context.config, forest, &assembly.id).max(self.min_timeout));
        // Nodes start with different stripes, so that they have something to offer each other.
        let mut stripes: SmallVec<[u32; 8]> =
            (0..self.stripes.count).map(|offset| (offset + context.node.0) % self.stripes.count).collect();
        // If the round trip exceeds the timeout, the answer to an expired request is still on its way.
        stripes.sort_by_key(|&stripe| self.downloads[stripe as usize].request_count > 0);
        for stripe in stripes {
            if !self.needs_request(context.now, assembly, stripe) {
                continue;
            }
            let Some(&Peer { node, timeout_count, .. }) = self.select_peer(context.config, stripe) else { continue };
            self.abandon_request(stripe as usize);
            let request_count = self.downloads[stripe as usize].request_count + 1;
            let is_hedged =
                request_count.checked_sub(SINGLE_REQUEST_COUNT).is_some_and(|count| count % HEDGED_REQUEST_COUNT != 0);
            self.downloads[stripe as usize] = Download {
                peer: Some(node),
                is_replaceable: timeout_count > 0 || is_hedged,
                request_count,
                last_active_at: context.now,
                server: None,
                ..self.downloads[stripe as usize]
            };
            self.send_request(context, assembly, node, stripe);
        }
    }

    fn send_request(&mut self, context: &mut Context, assembly: &Assembly, node: NodeId, stripe: u32) {
        self.requests.push((node, stripe));
        self.stripes.request_missing(context, assembly, node, stripe);
    }

    /// Returns the peer to ask for `stripe` now, if any. One stripe per peer at a time spreads the load, and limits
    /// what a false offer can delay. A sole holder that has served one stripe gets the others at once, which saves a
    /// round trip for each.
    fn select_peer(&self, config: &Config, stripe: u32) -> Option<&Peer> {
        let download = &self.downloads[stripe as usize];
        let is_busy = |peer: &Peer| self.downloads.iter().any(|download| download.peer == Some(peer.node));
        let has_served = |peer: &Peer| self.downloads.iter().any(|download| download.server == Some(peer.node));
        let has_one_holder = || self.peers.iter().filter(|peer| peer.offered_stripes != 0).count() == 1;
        (self.peers.iter())
            .filter(|peer| peer.offered_stripes >> stripe & 1 == 1)
            .filter(|peer| download.peer.is_none() || (download.is_replaceable && peer.timeout_count == 0))
            .filter(|peer| !is_busy(peer) || (has_served(peer) && has_one_holder()))
            .min_by_key(|peer| (!has_served(peer), peer.timeout_count, Reverse(get_uplink(config, peer.node))))
    }

    /// Queries relays drawn anew for each slot, so that no fixed set of failed nodes isolates this one. A few members
    /// also query the publisher, which is the only holder if the roots have failed.
    fn send_queries(&mut self, context: &mut Context, forest: &Forest, assembly: &Assembly, may_query_publisher: bool) {
        let (seed, relays) = (context.config.seed, &forest.members.relays);
        let draw_index = |query_index: u32, bound: usize| {
            let counters = [assembly.id.slot.0, context.node.0.into(), self.round_count.into(), query_index.into()];
            derive_index(seed, "gossip/query", &counters, bound)
        };
        let mut targets: Vec<NodeId> =
            (0..QUERIES_PER_ROUND).map(|index| NodeId(relays.start + draw_index(index, relays.len()) as u32)).collect();
        if may_query_publisher
            && draw_index(QUERIES_PER_ROUND, forest.members.all.len()) < PUBLISHER_QUERY_COUNT << self.round_count
        {
            targets.push(self.builder);
        }
        let config = context.config;
        // The few relays then need to serve only the first builders.
        if config.has_builder_majority() && !relays.contains(&context.node.0) {
            let indices =
                (1..=QUERIES_PER_ROUND).map(|rank| draw_index(QUERIES_PER_ROUND + rank, config.builder_count as usize));
            targets.extend(indices.map(|index| config.get_builder_id(index as u32)));
        }
        targets.sort_unstable();
        targets.dedup();
        targets.retain(|&node| node != context.node);

        let stripes = self.stripes.select(|stripe| !self.stripes.is_complete(assembly, stripe));
        for node in targets {
            if self.peers.iter().all(|peer| peer.node != node) {
                self.peers.push(Peer { node, offered_stripes: 0, timeout_count: 0 });
            }
            context.send(node, Message::Gossip(GossipMessage::Query { payload: assembly.id, stripes }));
        }
    }
}
