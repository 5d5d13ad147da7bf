//! Sans-IO payload gossip.
//!
//! [`PayloadGossip`] delivers each payload that a valid block names to every member: all nodes, or only the builders
//! with [`Availability::Sampling`](slotsim_types::Availability). The `segmented` mode pushes verified chunks along
//! striped trees and repairs gaps by pulling. The `whole` mode models gossipsub with one large message, and
//! `announced` models it with one message per chunk. [`ProofGossip`] spreads large proofs in those two modes.

#![forbid(unsafe_code)]

mod announced;
mod assembly;
mod congestion;
mod members;
mod mesh;
mod proofs;
mod router;
mod segmented;
mod whole;

pub use assembly::visit_assembled_chunks;
pub use proofs::{ProofGossip, ProofOverlay, derive_proof_commitment};

use announced::Announced;
use members::Members;
use mesh::Graph;
use router::Router;
use segmented::{Forest, Segmented};
use slotsim_state::{Environment, Saveable};
use slotsim_types::{
    Config, Context, Fragment, GossipMessage, GossipMode, GossipTimer, INITIAL_BUFFER_CAPACITY, Input, NodeId,
    NodeTime, Payload, PayloadId, PrefetchStage, Slot, prefetch_value,
};
use std::sync::Arc;
use whole::Whole;

/// The static tables of a run, derived from its seed and placements. The nodes of a process share one.
pub struct Overlay(Tables);

enum Tables {
    Segmented(Arc<Forest>),
    Whole(Graph),
    Announced(Graph),
}

impl Overlay {
    pub fn new(config: &Config) -> Overlay {
        Overlay(match config.gossip.mode {
            GossipMode::Segmented => Tables::Segmented(Arc::new(Forest::new(config))),
            GossipMode::Whole => Tables::Whole(Graph::new(config)),
            GossipMode::Announced => Tables::Announced(Graph::new(config)),
        })
    }

    /// Adds the tables that a saved [`PayloadGossip`] refers to. They grow with the number of nodes, so no node saves them.
    pub fn extend_environment(&self, environment: Environment) -> Environment {
        match &self.0 {
            Tables::Segmented(forest) => environment.with_value(forest.clone()),
            Tables::Whole(_) | Tables::Announced(_) => environment,
        }
    }
}

/// A node has obtained a whole payload. There is one per payload, and none for a payload that the node published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completion {
    pub payload: PayloadId,
    /// The arrival time of the last chunk.
    pub received_at: NodeTime,
}

/// What a router's messages hold.
#[derive(Clone, Copy, PartialEq, Eq, Saveable)]
enum Topic {
    Payloads,
    Proofs,
}

impl Topic {
    /// [`ProofGossip`] passes on only the chunks of authentic proofs.
    #[inline]
    fn verify_chunk(self, context: &mut Context, chunk: &Fragment) -> bool {
        self == Topic::Proofs || context.verify_chunk(chunk)
    }

    fn get_deadline(self, config: &Config, slot: Slot) -> NodeTime {
        match self {
            Topic::Payloads => config.get_payload_deadline(slot),
            Topic::Proofs => config.get_observation_deadline(slot),
        }
    }

    fn get_max_length(self, config: &Config) -> u32 {
        match self {
            Topic::Payloads => config.max_payload_bytes,
            Topic::Proofs => config.proof_wire_bytes,
        }
    }
}

/// The gossip state of one node. A node that is not a member ignores every call.
#[derive(Saveable)]
pub struct PayloadGossip(Mode);

#[allow(
    clippy::large_enum_variant,
    reason = "the default mode is inline, which avoids an indirection for each message"
)]
#[derive(Saveable)]
enum Mode {
    Segmented(Router<Segmented>),
    // Boxed, so that they do not enlarge the nodes of the default mode.
    Whole(Box<Router<Whole>>),
    Announced(Box<Router<Announced>>),
    NonMember,
}

/// Evaluates `$call` with `$router` bound to the router of `$mode`, or returns the default for a non-member.
macro_rules! dispatch {
    ($mode:expr, $router:ident => $call:expr) => {
        match $mode {
            Mode::Segmented($router) => $call,
            Mode::Whole($router) => $call,
            Mode::Announced($router) => $call,
            Mode::NonMember => Default::default(),
        }
    };
}

impl PayloadGossip {
    pub fn new(overlay: Arc<Overlay>, config: &Config, node: NodeId) -> PayloadGossip {
        match Members::new(config).contains(node) {
            true => PayloadGossip::new_member(&overlay, node, Topic::Payloads),
            false => PayloadGossip(Mode::NonMember),
        }
    }

    fn new_member(overlay: &Overlay, node: NodeId, topic: Topic) -> PayloadGossip {
        PayloadGossip(match &overlay.0 {
            Tables::Segmented(forest) => Mode::Segmented(Router::new(Segmented::new(forest.clone(), node), topic)),
            Tables::Whole(graph) => Mode::Whole(Box::new(Router::new(Whole::new(graph, node, topic), topic))),
            Tables::Announced(graph) => {
                Mode::Announced(Box::new(Router::new(Announced::new(graph, node, topic), topic)))
            }
        })
    }

    /// Call at every start or restart, before any other method.
    pub fn start(&mut self, context: &mut Context) {
        dispatch!(&mut self.0, router => router.start(context))
    }

    /// Declares that a valid block of `builder` names `payload`, which enables forwarding and repair. Idempotent.
    pub fn expect_payload(&mut self, context: &mut Context, payload: PayloadId, builder: NodeId) -> Option<Completion> {
        dispatch!(&mut self.0, router => router.expect_payload(context, payload, builder))
    }

    /// Sends out the node's own `payload`, which then counts as held. Idempotent.
    pub fn publish(&mut self, context: &mut Context, payload: &Payload) {
        dispatch!(&mut self.0, router => router.publish(context, payload))
    }

    #[inline]
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        message: GossipMessage,
    ) -> Option<Completion> {
        dispatch!(&mut self.0, router => router.handle_message(context, from, received_at, message))
    }

    pub fn handle_timer(&mut self, context: &mut Context, timer: GossipTimer) {
        dispatch!(&mut self.0, router => router.handle_timer(context, timer))
    }

    /// Returns whether `timer` will have no effect.
    pub fn is_timer_obsolete(&self, timer: GossipTimer) -> bool {
        dispatch!(&self.0, router => router.is_timer_obsolete(timer))
    }

    /// Returns whether this node's downlink has had a backlog in the last few slots.
    pub fn is_congested(&self, context: &Context) -> bool {
        dispatch!(&self.0, router => router.is_congested(context))
    }

    /// Keeps [`Self::is_congested`] true for a few more slots.
    pub fn extend_backoff(&mut self, context: &Context) {
        dispatch!(&mut self.0, router => router.extend_backoff(context))
    }

    fn mark_missed_if_empty(&mut self, payload: &PayloadId) {
        dispatch!(&mut self.0, router => router.mark_missed_if_empty(payload))
    }

    /// Returns the payload if the node holds all of its chunks.
    pub fn get_payload(&self, payload: &PayloadId) -> Option<Payload> {
        dispatch!(&self.0, router => router.get_payload(payload))
    }

    /// Call at every observation deadline, with the current slot minus 1. Forgets the payloads of slots below `below`
    /// and ends their requests, reports duplicates, and replaces peers that have failed.
    pub fn prune(&mut self, context: &mut Context, below: Slot) {
        dispatch!(&mut self.0, router => router.prune(context, below))
    }

    /// See [`slotsim_types::Node::prefetch_state`].
    #[inline]
    pub fn prefetch_state(&self, input: &Input, stage: PrefetchStage) {
        // A timer visits every payload in memory, and a message nearly always names the latest.
        let entry_count = if matches!(input, Input::Timer(_)) { INITIAL_BUFFER_CAPACITY } else { 1 };
        match stage {
            PrefetchStage::Fields => prefetch_value(self),
            PrefetchStage::Buffers => dispatch!(&self.0, router => router.prefetch_entries(entry_count)),
        }
    }

    /// Returns the number of payloads in memory, complete or not.
    pub fn get_buffered_item_count(&self) -> usize {
        dispatch!(&self.0, router => router.get_buffered_item_count())
    }
}
