//! Finds the datagrams that the real network between two hosts has lost.
//!
//! Sender and recipient count them by the slot of their modelled arrival, and the sender then sends its count. A sequence
//! number would show a loss only with the pair's next datagram, which can be many slots later.

use super::frame::Frame;
use crate::TransportKey;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_types::{Config, MILLISECOND, Nanos, NodeId, SECOND, TransportModel};
use std::{collections::BTreeMap, net::SocketAddr};

/// A count follows its last datagram by this time. A cut that loses both is long enough for the hosts' heartbeats.
const COUNT_DELAY: Nanos = 200 * MILLISECOND;
/// A node that continues has read what filled its sockets after this time.
const DRAIN_DURATION: Nanos = SECOND;
/// A recipient keeps its counts for this time plus three slots.
const COUNT_RETENTION: Nanos = 5 * SECOND;

/// The datagrams from one node to another whose modelled arrival is in one slot.
#[derive(BorshSerialize, BorshDeserialize)]
struct DatagramCount {
    from: NodeId,
    to: NodeId,
    slot_start: Nanos,
    first_sent_at: Nanos,
    last_sent_at: Nanos,
    count: u64,
}

pub struct LossDetector {
    node: NodeId,
    key: [u8; 32],
    slot_duration: Nanos,
    /// Whether the datagrams to and from each node are counted.
    is_counted: Vec<bool>,
    /// Both are keyed by the start of the slot and the peer.
    sent_counts: BTreeMap<(Nanos, NodeId), DatagramCount>,
    received_counts: BTreeMap<(Nanos, NodeId), u64>,
    /// `received_counts` no longer has the slots that start before this time.
    expired_time: Nanos,
    /// The senders' counts that exceeded the received ones.
    deficits: Vec<DatagramCount>,
}

impl LossDetector {
    pub fn new(config: &Config, node: NodeId, addresses: &[SocketAddr], key: TransportKey) -> LossDetector {
        // Under the transport `host`, the real network's losses are part of the experiment.
        let is_counted = |address: &SocketAddr| {
            config.transport != TransportModel::Host && address.ip() != addresses[node.as_usize()].ip()
        };
        LossDetector {
            node,
            key: blake3::derive_key("slotsim datagram count 1", &[key.0, config.chain_id.0].concat()),
            slot_duration: config.timing.slot_duration,
            is_counted: addresses.iter().map(is_counted).collect(),
            sent_counts: BTreeMap::new(),
            received_counts: BTreeMap::new(),
            expired_time: Nanos::MIN,
            deficits: Vec::new(),
        }
    }

    fn find_slot_start(&self, peer: NodeId, arrival: Nanos) -> Option<Nanos> {
        self.is_counted[peer.as_usize()].then(|| arrival.saturating_sub(arrival.rem_euclid(self.slot_duration)))
    }

    pub fn count_sent_datagram(&mut self, to: NodeId, arrival: Nanos, now: Nanos) {
        let Some(slot_start) = self.find_slot_start(to, arrival) else { return };
        let first = DatagramCount { from: self.node, to, slot_start, first_sent_at: now, last_sent_at: now, count: 0 };
        let sent = self.sent_counts.entry((slot_start, to)).or_insert(first);
        (sent.count, sent.last_sent_at) = (sent.count + 1, now);
    }

    pub fn count_received_datagram(&mut self, from: NodeId, arrival: Nanos) {
        if let Some(slot_start) = self.find_slot_start(from, arrival) {
            *self.received_counts.entry((slot_start, from)).or_default() += 1;
        }
    }

    /// Removes the counts that are due at `now`, and returns the frame of each with its recipient.
    pub fn take_count_frames(&mut self, now: Nanos) -> Vec<(NodeId, Frame)> {
        let ended_slots = ..(now - self.slot_duration, NodeId(0));
        let counts = self.sent_counts.extract_if(ended_slots, |_, sent| sent.last_sent_at + COUNT_DELAY <= now);
        let encode_count = |(_, sent): (_, DatagramCount)| {
            let encoding = borsh::to_vec(&sent).expect("writing to a Vec cannot fail");
            let mac = Bytes::copy_from_slice(blake3::keyed_hash(&self.key, &encoding).as_bytes());
            (sent.to, Frame([mac, encoding.into(), Bytes::new()]))
        };
        counts.map(encode_count).collect()
    }

    /// Ignores a `datagram` that is no authenticated count for this node.
    pub fn compare_count(&mut self, datagram: &[u8]) {
        if let Some((mac, encoding)) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()
            && let Ok(sent) = DatagramCount::try_from_slice(encoding)
            && blake3::keyed_hash(&self.key, encoding) == *mac
            && sent.to == self.node
            && sent.slot_start >= self.expired_time
            && self.received_counts.get(&(sent.slot_start, sent.from)) < Some(&sent.count)
        {
            self.deficits.push(sent);
        }
    }

    pub fn expire_counts(&mut self, now: Nanos) {
        self.expired_time = self.expired_time.max(now - COUNT_RETENTION - 3 * self.slot_duration);
        self.received_counts = self.received_counts.split_off(&(self.expired_time, NodeId(0)));
    }

    /// Returns the start of the first slot with a loss that was found since the previous call. The node last started or
    /// continued at `running_since`, and its outage explains the losses before that.
    pub fn take_loss_time(&mut self, running_since: Nanos) -> Option<Nanos> {
        let losses = self.deficits.drain(..).filter(|sent| sent.first_sent_at >= running_since + DRAIN_DURATION);
        losses.map(|sent| sent.slot_start).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::Slot;

    /// Node 0 sends three datagrams in slot 10, and its count at the deadline of `count_slot`. Returns the slot of the loss
    /// that node 1 finds.
    fn find_loss_slot(
        transport: TransportModel,
        received_count: usize,
        start_slot: u64,
        count_slot: u64,
    ) -> Option<u64> {
        let config = Config { transport, ..Config::new_uniform(2, 1) };
        let addresses = [1, 2, 2].map(|host| SocketAddr::from(([127, 0, 0, host], 1)));
        let [mut sender, mut recipient] =
            [0, 1].map(|node| LossDetector::new(&config, NodeId(node), &addresses, TransportKey([1; 32])));
        let (time, running_since) = (config.get_slot_start(Slot(10)) + 5, config.get_slot_start(Slot(start_slot)));
        (0..3).for_each(|_| sender.count_sent_datagram(NodeId(1), time, time));
        (0..received_count).for_each(|_| recipient.count_received_datagram(NodeId(0), time));
        assert!(sender.take_count_frames(config.get_observation_deadline(Slot(10))).is_empty());
        let now = config.get_observation_deadline(Slot(count_slot));
        recipient.expire_counts(now);
        sender.take_count_frames(now).into_iter().for_each(|(_, frame)| recipient.compare_count(&frame.0.concat()));
        recipient.take_loss_time(running_since).map(|time| config.get_slot_at(time).0)
    }

    #[test]
    fn only_a_datagram_that_a_running_recipient_lacks_on_a_modelled_link_is_a_loss() {
        let transport = Config::new_uniform(2, 1).transport;
        assert_eq!([0, 2, 3].map(|count| find_loss_slot(transport, count, 0, 11)), [Some(10), Some(10), None]);
        assert_eq!(find_loss_slot(transport, 0, 11, 11), None, "the recipient was down or paused");
        assert_eq!(find_loss_slot(transport, 3, 0, 100), None, "the recipient's count has expired");
        assert_eq!(find_loss_slot(TransportModel::Host, 2, 0, 11), None);
    }
}
