//! Lets equal data enter a host once. Packets name their shared data by its hash.
//!
//! - [`Sharing::OnDemand`]: the node that first sends the data sends it whole, once to each host. A host that lacks the
//!   data of another packet requests it from the host of that packet.
//! - [`Sharing::Broadcast`]: the host that first sends the data gives it to one peer, chosen by the hash, which forwards it
//!   to all others. Each host therefore uploads about one copy of a payload, however many hosts there are.

use crate::packet::{Body, Packet, Sharing};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_types::{Blob, Digest, Nanos, NodeId, ProtocolTime};
use std::collections::HashMap;
use std::sync::Arc;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum DataMessage {
    Request(Digest),
    Response(Digest, Blob),
    /// Every host keeps the data until `expiry`.
    Broadcast {
        digest: Digest,
        data: Blob,
        expiry: ProtocolTime,
        should_forward: bool,
    },
}

struct Entry {
    data: Bytes,
    /// The entry stays until the watermark has passed this time.
    expiry: ProtocolTime,
    /// Until this time every host of the current generation has the data, or is about to get it.
    broadcast_expiry: Option<ProtocolTime>,
    /// The node of this host that sent the data before any other, and the hosts that have it from there.
    origin: Option<(NodeId, Vec<usize>)>,
}

#[derive(Default)]
pub struct DataCache {
    /// How long data is kept after the arrival of its latest packet.
    lifetime: Nanos,
    peers: Vec<usize>,
    entries: HashMap<Digest, Entry>,
    /// The packets whose data has not arrived, each with the host that it came from.
    waiting_packets: HashMap<Digest, Vec<(usize, Packet)>>,
    /// The messages to send, each with its host.
    pub messages: Vec<(usize, DataMessage)>,
    /// The packets from other hosts that have their data.
    pub complete_packets: Vec<Packet>,
}

impl DataCache {
    pub fn new(lifetime: Nanos) -> DataCache {
        DataCache { lifetime, ..DataCache::default() }
    }

    /// Cancels the waiting packets of the hosts that `has_failed` selects. Those hosts may also have left a broadcast
    /// unfinished, so the data of the other packets is requested from their senders.
    pub fn begin_generation(&mut self, peers: Vec<usize>, has_failed: impl Fn(usize) -> bool) {
        self.peers = peers;
        self.entries.values_mut().for_each(|entry| entry.broadcast_expiry = None);
        for (host_index, packet) in std::mem::take(&mut self.waiting_packets).into_values().flatten() {
            if !has_failed(host_index) {
                self.receive_packet(host_index, packet, false);
            }
        }
    }

    /// Replaces the shared data of `packets`, which go to `host_index` in this order, with references. The sharing of a
    /// reference says whether its data comes unasked.
    pub fn remove_shared_data(&mut self, host_index: usize, packets: &mut [Packet]) {
        let mut replacements = HashMap::new();
        for Packet { route, body } in packets {
            let Some(digest) = body.get_digest() else { continue };
            let expiry = route.arrival + self.lifetime;
            let entry = self.entries.entry(digest).or_insert_with(|| {
                let (data, is_broadcast) = (body.data.clone(), body.sharing == Sharing::Broadcast);
                if is_broadcast {
                    let peer =
                        self.peers[usize::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) % self.peers.len()];
                    self.messages.push((
                        peer,
                        DataMessage::Broadcast { digest, data: Blob(data.clone()), expiry, should_forward: true },
                    ));
                }
                let origin = (!is_broadcast).then(|| (route.from, Vec::new()));
                Entry { data, expiry, broadcast_expiry: is_broadcast.then_some(expiry), origin }
            });
            entry.expiry = entry.expiry.max(expiry);
            let is_broadcast = Some(route.arrival) <= entry.broadcast_expiry;
            // The original is kept beside its replacement, so that no other body gets its address.
            let (_, replacement) = replacements.entry((Arc::as_ptr(body), is_broadcast)).or_insert_with(|| {
                let mut replacement = Body::clone(body);
                replacement.reference = Some(digest);
                replacement.sharing = if is_broadcast { Sharing::Broadcast } else { Sharing::OnDemand };
                match &mut entry.origin {
                    Some((node, hosts)) if *node == route.from && !hosts.contains(&host_index) => {
                        hosts.push(host_index)
                    }
                    _ => replacement.data = Bytes::new(),
                }
                (body.clone(), Arc::new(replacement))
            });
            *body = replacement.clone();
        }
    }

    /// Adds `packet`, which came from `host_index`, to `complete_packets` now or once its data has arrived.
    pub fn receive_packet(&mut self, host_index: usize, mut packet: Packet, is_current_generation: bool) {
        let Some(digest) = packet.body.reference else { return self.complete_packets.push(packet) };
        if !packet.body.data.is_empty() {
            self.insert_data(digest, packet.body.data.clone(), None);
        }
        if let Some(entry) = self.entries.get_mut(&digest) {
            entry.expiry = entry.expiry.max(packet.route.arrival + self.lifetime);
            Arc::make_mut(&mut packet.body).data = entry.data.clone();
            return self.complete_packets.push(packet);
        }
        let waiting = self.waiting_packets.entry(digest).or_default();
        if waiting.is_empty() && !(is_current_generation && packet.body.sharing == Sharing::Broadcast) {
            self.messages.push((host_index, DataMessage::Request(digest)));
        }
        waiting.push((host_index, packet));
    }

    pub fn handle_message(&mut self, host_index: usize, message: DataMessage, is_current_generation: bool) {
        match message {
            DataMessage::Request(digest) => {
                // A repeated request can follow the response to the first, after which the data may be gone.
                let data = self.entries.get(&digest).map(|entry| Blob(entry.data.clone()));
                self.messages.extend(data.map(|data| (host_index, DataMessage::Response(digest, data))));
            }
            DataMessage::Response(digest, data) => self.insert_data(digest, data.0, None),
            DataMessage::Broadcast { digest, data, expiry, should_forward } => {
                if should_forward && is_current_generation {
                    let message = DataMessage::Broadcast { digest, data: data.clone(), expiry, should_forward: false };
                    let peers = self.peers.iter().filter(|&&peer| peer != host_index);
                    self.messages.extend(peers.map(|&peer| (peer, message.clone())));
                }
                self.insert_data(digest, data.0, is_current_generation.then_some(expiry));
            }
        }
    }

    fn insert_data(&mut self, digest: Digest, data: Bytes, broadcast_expiry: Option<ProtocolTime>) {
        let entry = self.entries.entry(digest).or_insert(Entry {
            data,
            expiry: ProtocolTime::ZERO,
            broadcast_expiry,
            origin: None,
        });
        entry.broadcast_expiry = entry.broadcast_expiry.max(broadcast_expiry);
        entry.expiry = entry.expiry.max(broadcast_expiry.unwrap_or(ProtocolTime::ZERO));
        for (host_index, packet) in self.waiting_packets.remove(&digest).unwrap_or_default() {
            self.receive_packet(host_index, packet, true);
        }
    }

    pub fn iter_waiting_packets(&self) -> impl Iterator<Item = &Packet> {
        self.waiting_packets.values().flatten().map(|(_, packet)| packet)
    }

    /// A packet that waits for its data holds the clock at its arrival, so no host needs what has expired.
    pub fn remove_old_data(&mut self, watermark: ProtocolTime) {
        self.entries.retain(|_, entry| entry.expiry >= watermark);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Route;

    #[test]
    fn reference_that_overtakes_the_original_is_requested_and_delivered_once() {
        let data = Bytes::from_static(b"chunk");
        let digest = Digest(blake3::hash(&data).into());
        let create_packet = |from, data| {
            let route = Route { from: NodeId(from), to: NodeId(2), arrival: ProtocolTime::from_nanos(100), order: 0 };
            let mut body = Body::new(vec![0], data, Sharing::OnDemand);
            body.reference = Some(digest);
            Packet { route, body: Arc::new(body) }
        };
        let mut cache = DataCache::new(1000);
        cache.receive_packet(1, create_packet(1, Bytes::new()), true);
        assert!(cache.complete_packets.is_empty());
        cache.receive_packet(0, create_packet(0, data.clone()), true);
        cache.handle_message(1, DataMessage::Response(digest, Blob(data.clone())), true);

        assert!(matches!(cache.messages[..], [(1, DataMessage::Request(requested))] if requested == digest));
        let copies = Vec::from_iter(cache.complete_packets.iter().map(|it| (it.route.from.0, it.body.data.clone())));
        assert_eq!(copies, [(1, data.clone()), (0, data)]);
        assert_eq!(cache.iter_waiting_packets().count(), 0);
    }
}
