//! Detection of failed relays, on a network whose hops leave no time to repair a stripe after it is overdue.
//!
//! As the block arrives, a node probes the relays between it and the publisher. A probe is a query for no stripe, and its
//! response an offer of none. After one round trip the node knows which paths are broken, and who holds their stripes, so
//! it requests those without an offer. The publisher probes the roots, and pushes to the children of a failed one.
//! Only a failure or a late response causes duplicates.

use super::{
    forest::{Forest, PUBLISHER, Tree},
    repair::limit_hop_time,
};
use crate::assembly::Assembly;
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, GossipTimer, Message, Nanos, NodeId, PayloadId, Timer};

#[derive(Saveable)]
pub(super) struct Probes {
    /// The peers that have not responded.
    silent_peers: Vec<NodeId>,
}

impl Probes {
    /// Probes the ancestors of this node and the backup root in each stripe.
    pub fn send_to_ancestors(
        context: &mut Context,
        forest: &Forest,
        payload: PayloadId,
        hop_time: Nanos,
    ) -> Box<Probes> {
        let node = context.node;
        let iter_peers = |tree| Tree::iter_ancestors(tree, node).chain(tree.backup_root);
        Probes::send(context, forest.trees.iter().flat_map(iter_peers).collect(), payload, hop_time)
    }

    /// Probes the relays to which this publisher has pushed `payload`. The block has just taken one hop.
    pub fn send_to_roots(context: &mut Context, forest: &Forest, payload: PayloadId) -> Box<Probes> {
        let roots = forest.trees.iter().flat_map(|tree| iter_roots(forest, tree)).collect();
        Probes::send(context, roots, payload, limit_hop_time(context, &payload, Nanos::MAX))
    }

    /// Sets [`GossipTimer::Overdue`] to a time after the responses.
    fn send(context: &mut Context, mut peers: Vec<NodeId>, payload: PayloadId, hop_time: Nanos) -> Box<Probes> {
        peers.retain(|&peer| peer != context.node);
        peers.sort_unstable();
        peers.dedup();
        for &peer in &peers {
            context.send(peer, Message::Gossip(GossipMessage::Query { payload, stripes: 0 }));
        }
        let timing = &context.config.timing;
        let timeout = 2 * hop_time + timing.round_to_tick(timing.relay_timeout / 2);
        context.set_timer(context.now + timeout, Timer::Gossip(GossipTimer::Overdue(payload.slot)));
        Box::new(Probes { silent_peers: peers })
    }

    pub fn record_response(&mut self, peer: NodeId) {
        self.silent_peers.retain(|&silent_peer| silent_peer != peer);
    }

    /// If an ancestor of `node` in `tree` is silent, returns a peer that gets the stripe without any silent one.
    pub fn find_source(&self, tree: &Tree, node: NodeId, builder: NodeId) -> Option<NodeId> {
        let is_silent = |peer: &NodeId| self.silent_peers.contains(peer);
        let highest_silent = tree.iter_ancestors(node).filter(is_silent).last()?;
        let backup_root = tree.backup_root.filter(|root| *root != node && !is_silent(root));
        Some(tree.iter_ancestors(highest_silent).next().or(backup_root).unwrap_or(builder))
    }

    /// Pushes the stripe of each silent root to its children, first to those that forward it, for as long as the copies can
    /// leave this publisher's uplink a third of the delay bound before the deadline.
    pub fn bypass_silent_roots(&self, context: &mut Context, forest: &Forest, assembly: &Assembly) {
        let mut recipients = Vec::new();
        for (stripe, tree) in (0..).zip(&forest.trees) {
            for root in iter_roots(forest, tree).filter(|root| self.silent_peers.contains(root)) {
                let children = tree
                    .get_children(root)
                    .iter()
                    .filter(|&&child| Some(child) != tree.backup_root && child != context.node);
                recipients.extend(children.map(|&child| (tree.get_children(child).is_empty(), stripe, child)));
            }
        }
        recipients.sort_by_key(|&(is_leaf, ..)| is_leaf);
        let (config, stripe_count) = (context.config, forest.trees.len());
        let copy_time = config.get_upload_time(context.node, assembly.id.length as usize / stripe_count).max(1);
        let remaining_time = config.get_payload_deadline(assembly.id.slot).signed_duration_since(context.now);
        let copy_count = (remaining_time - config.get_delay_bound() / 3).max(0) / copy_time;
        for (_, stripe, child) in recipients.into_iter().take(copy_count as usize) {
            (stripe..assembly.chunk_count)
                .step_by(stripe_count)
                .for_each(|index| assembly.send_chunk(context, child, index));
        }
    }
}

fn iter_roots<'a>(forest: &'a Forest, tree: &'a Tree) -> impl Iterator<Item = NodeId> {
    let recipients = tree.get_children(PUBLISHER).iter().copied();
    recipients.filter(|root| forest.members.relays.contains(&root.0)).chain(tree.backup_root)
}
