//! Finds the message that completed a slot's block, payload or proof at each node.

use crate::trace::{Trace, Transmission};
use slotsim_results::{ArrivalItem, SlotRow};
use slotsim_types::{Config, NodeId, Slot, View};
use std::collections::{BTreeMap, btree_map::Entry};

#[derive(Clone, Copy)]
pub struct Delivery {
    pub received_ms: f64,
    pub sender: NodeId,
    /// `None` if the trace does not lead back to the item's origin.
    pub hop_count: Option<u32>,
}

type Deliveries = BTreeMap<NodeId, Delivery>;

fn insert_if_earlier(deliveries: &mut Deliveries, node: NodeId, delivery: Delivery) {
    match deliveries.entry(node) {
        Entry::Occupied(entry) if entry.get().received_ms <= delivery.received_ms => {}
        entry => _ = entry.insert_entry(delivery),
    }
}

/// Returns each node's first receipt among the `copies` of one message of `origin`.
fn find_first_receipts<'a>(copies: impl IntoIterator<Item = &'a Transmission>, origin: Option<NodeId>) -> Deliveries {
    let mut receipts = Vec::from_iter(copies.into_iter().filter_map(|copy| Some((copy.received_ms?, copy))));
    receipts.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut deliveries = Deliveries::new();
    for (received_ms, copy) in receipts.into_iter().filter(|(_, copy)| copy.to != copy.from && Some(copy.to) != origin)
    {
        let earlier_hop_count = match deliveries.get(&copy.from) {
            Some(earlier) => earlier.hop_count.filter(|_| Some(earlier.received_ms) <= copy.sent_ms),
            None => (Some(copy.from) == origin).then_some(0),
        };
        let hop_count = earlier_hop_count.map(|count| count + 1);
        insert_if_earlier(&mut deliveries, copy.to, Delivery { received_ms, sender: copy.from, hop_count });
    }
    deliveries
}

/// Returns the last chunk of each node that has received all `chunk_count` of them.
fn find_last_chunks<'a>(
    copies: impl Iterator<Item = &'a Transmission>,
    origin: Option<NodeId>,
    chunk_count: u32,
) -> Deliveries {
    let mut copies_by_index: BTreeMap<_, Vec<_>> = BTreeMap::new();
    copies.for_each(|copy| copies_by_index.entry(copy.message.index).or_default().push(copy));
    let mut chunks_by_node: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, delivery) in copies_by_index.into_values().flat_map(|copies| find_first_receipts(copies, origin)) {
        chunks_by_node.entry(node).or_default().push(delivery);
    }
    chunks_by_node.retain(|_, chunks| chunks.len() == chunk_count as usize);
    let find_last =
        |chunks: Vec<Delivery>| chunks.into_iter().max_by(|left, right| left.received_ms.total_cmp(&right.received_ms));
    chunks_by_node.into_iter().filter_map(|(node, chunks)| Some((node, find_last(chunks)?))).collect()
}

pub fn find_deliveries(config: &Config, trace: &Trace, row: &SlotRow, item: ArrivalItem) -> Deliveries {
    let iter_copies = |kind: &'static str| {
        trace
            .transmissions
            .iter()
            .filter(move |copy| copy.message.kind == kind && copy.message.slot == Some(Slot(row.slot)))
    };
    let list_reporters = |name: &str| {
        let events = trace
            .events
            .iter()
            .filter(|event| event.fields["event"] == name && event.fields["block"]["slot"] == row.slot);
        Vec::from_iter(events.map(|event| event.node))
    };
    // A chunk does not name its block, so the copies of an equivocator's blocks cannot be told apart.
    let [proposer] = list_reporters("proposed")[..] else { return Deliveries::new() };
    let builder = row.builder.map(|index| config.get_builder_id(index));
    match item {
        ArrivalItem::Block => find_first_receipts(iter_copies("block"), Some(proposer)),
        ArrivalItem::Payload => {
            let chunk_count = row.payload_bytes.map_or(0, |length| config.get_chunk_count(length));
            find_last_chunks(iter_copies("chunk"), builder, chunk_count)
        }
        // The copies of different systems cannot be told apart.
        ArrivalItem::Proof if config.get_proof_system_count() > 1 => Deliveries::new(),
        ArrivalItem::Proof => {
            let mut deliveries = find_first_receipts(iter_copies("proof"), builder);
            let gossiped =
                find_last_chunks(iter_copies("proof_chunk"), builder, config.get_chunk_count(config.proof_wire_bytes));
            // The bids and the block of a later slot carry a small proof.
            let carriers = trace.transmissions.iter().filter(|Transmission { message, to, .. }| {
                let is_proving = message.bid_value.is_some() && message.view == Some(View::Timely);
                is_proving
                    && config.has_small_proofs()
                    && message.slot > Some(Slot(row.slot))
                    && row.block_id.is_some()
                    && Some(*to) != builder
            });
            for (node, delivery) in gossiped.into_iter().chain(find_first_receipts(carriers, None)) {
                insert_if_earlier(&mut deliveries, node, delivery);
            }
            deliveries
        }
    }
}
