//! Lets equal data enter a host once.
//!
//! The node that first sends some shared data sends it whole, once to each host. Every other copy is a reference by hash,
//! and a host that lacks the data requests it from the host of that reference.

use crate::packet::{Body, Packet};
use bytes::Bytes;
use slotsim_types::{Digest, Nanos, NodeId};
use std::collections::HashMap;
use std::sync::Arc;

struct Entry {
    data: Bytes,
    /// The latest arrival of a packet with this data.
    last_arrival: Nanos,
    /// The node of this host that sent the data before any other, and the hosts that have it from there.
    origin: Option<(NodeId, Vec<usize>)>,
}

#[derive(Default)]
pub struct DataCache {
    entries: HashMap<Digest, Entry>,
    /// The packets whose data was requested, each with the host that it came from.
    waiting_packets: HashMap<Digest, Vec<(usize, Packet)>>,
    /// The requests to send, each with its host.
    pub requests: Vec<(usize, Digest)>,
    /// The packets from other hosts that have their data.
    pub complete_packets: Vec<Packet>,
}

impl DataCache {
    /// Replaces the shared data of `packets`, which go to `host_index` in this order, with references.
    pub fn remove_shared_data(&mut self, host_index: usize, packets: &mut [Packet]) {
        let mut replacements = HashMap::new();
        for Packet { route, body } in packets {
            let Some(digest) = body.get_digest() else { continue };
            let create_entry =
                || Entry { data: body.data.clone(), last_arrival: 0, origin: Some((route.from, Vec::new())) };
            let entry = self.entries.entry(digest).or_insert_with(create_entry);
            entry.last_arrival = entry.last_arrival.max(route.arrival);
            // The original is kept beside its replacement, so that no other body gets its address.
            let (_, replacement) = replacements.entry(Arc::as_ptr(body)).or_insert_with(|| {
                let mut replacement = Body::clone(body);
                replacement.reference = Some(digest);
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
    pub fn receive_packet(&mut self, host_index: usize, mut packet: Packet) {
        let Some(digest) = packet.body.reference else { return self.complete_packets.push(packet) };
        if !packet.body.data.is_empty() {
            self.insert_data(digest, packet.body.data.clone());
        }
        if let Some(entry) = self.entries.get_mut(&digest) {
            entry.last_arrival = entry.last_arrival.max(packet.route.arrival);
            Arc::make_mut(&mut packet.body).data = entry.data.clone();
            return self.complete_packets.push(packet);
        }
        let waiting = self.waiting_packets.entry(digest).or_default();
        self.requests.extend(waiting.is_empty().then_some((host_index, digest)));
        waiting.push((host_index, packet));
    }

    pub fn insert_data(&mut self, digest: Digest, data: Bytes) {
        self.entries.entry(digest).or_insert(Entry { data, last_arrival: 0, origin: None });
        for (host_index, packet) in self.waiting_packets.remove(&digest).unwrap_or_default() {
            self.receive_packet(host_index, packet);
        }
    }

    pub fn get_data(&self, digest: &Digest) -> Option<Bytes> {
        self.entries.get(digest).map(|entry| entry.data.clone())
    }

    pub fn iter_waiting_packets(&self) -> impl Iterator<Item = &Packet> {
        self.waiting_packets.values().flatten().map(|(_, packet)| packet)
    }

    /// Cancels the waiting packets of the hosts that `has_failed` selects, and requests the data of the others again.
    pub fn cancel_requests(&mut self, has_failed: impl Fn(usize) -> bool) {
        self.requests.clear();
        for (host_index, packet) in std::mem::take(&mut self.waiting_packets).into_values().flatten() {
            if !has_failed(host_index) {
                self.receive_packet(host_index, packet);
            }
        }
    }

    /// Forgets the data whose packets all arrive before `time`. A waiting packet holds the clock at its arrival, so no
    /// host needs data from before the watermark.
    pub fn remove_old_data(&mut self, time: Nanos) {
        self.entries.retain(|_, entry| entry.last_arrival >= time);
    }
}
