//! Finds the datagrams that the real network between two hosts has lost.
//!
//! Sender and recipient count them by the quarter slot of their modelled arrival, and the sender then sends its count. A
//! sequence number would show a loss only with the pair's next datagram, which can be many slots later.

use super::frame::WireFrame;
use crate::TransportKey;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_types::{Config, MILLISECOND, Nanos, NodeId, ProtocolTime, SECOND, TransportModel};
use std::{collections::BTreeMap, net::SocketAddr};

/// The counts of a slot up to its deadline are compared before the slot is saved. A later restart does not mark it.
const PERIODS_PER_SLOT: Nanos = 4;
/// A count follows its last datagram by this time. A cut that loses both is long enough for the hosts' heartbeats.
const COUNT_DELAY: Nanos = 200 * MILLISECOND;
/// A node that continues has read what filled its sockets after this time.
const DRAIN_DURATION: Nanos = SECOND;
/// The clocks of two hosts differ by less than this.
const MAX_CLOCK_ERROR: Nanos = 100 * MILLISECOND;
/// A recipient keeps its counts for this time plus three slots.
const COUNT_RETENTION: Nanos = 5 * SECOND;

/// The datagrams from one node to another whose modelled arrival is in one period.
#[derive(BorshSerialize, BorshDeserialize)]
struct DatagramCount {
    from: NodeId,
    to: NodeId,
    period_start: ProtocolTime,
    first_sent_at: ProtocolTime,
    last_sent_at: ProtocolTime,
    count: u64,
}

pub struct LossDetector {
    node: NodeId,
    key: [u8; 32],
    slot_duration: Nanos,
    period_duration: Nanos,
    /// Whether the datagrams to and from each node are counted.
    is_counted: Vec<bool>,
    /// Both are keyed by the start of the period and the peer.
    sent_counts: BTreeMap<(ProtocolTime, NodeId), DatagramCount>,
    received_counts: BTreeMap<(ProtocolTime, NodeId), u64>,
    /// `received_counts` no longer has the periods that start before this time.
    expired_time: ProtocolTime,
    /// The senders' counts that exceeded the received ones.
    deficits: Vec<DatagramCount>,
    /// The time and the value of the latest argument of [`LossDetector::record_drop_count`].
    drop_sample: (ProtocolTime, u64),
    /// An outage of this node has made its sockets drop datagrams that were sent before this time.
    overflow_end_time: ProtocolTime,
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
            period_duration: config.timing.slot_duration / PERIODS_PER_SLOT,
            is_counted: addresses.iter().map(is_counted).collect(),
            sent_counts: BTreeMap::new(),
            received_counts: BTreeMap::new(),
            expired_time: ProtocolTime::MIN,
            deficits: Vec::new(),
            drop_sample: (ProtocolTime::MIN, 0),
            overflow_end_time: ProtocolTime::MIN,
        }
    }

    fn find_period_start(&self, peer: NodeId, arrival: ProtocolTime) -> Option<ProtocolTime> {
        self.is_counted[peer.as_usize()].then(|| self.get_period_start(arrival))
    }

    fn get_period_start(&self, time: ProtocolTime) -> ProtocolTime {
        time.saturating_sub(time.as_nanos().rem_euclid(self.slot_duration) % self.period_duration)
    }

    /// Returns the first time after `now` at which the counts of a further period are due, unless there are no counts.
    pub fn find_next_count_time(&self, now: ProtocolTime) -> Option<ProtocolTime> {
        (!self.sent_counts.is_empty())
            .then(|| self.get_period_start(now - COUNT_DELAY) + self.period_duration + COUNT_DELAY)
    }

    pub fn count_sent_datagram(&mut self, to: NodeId, arrival: ProtocolTime, now: ProtocolTime) {
        let Some(period_start) = self.find_period_start(to, arrival) else { return };
        let first =
            DatagramCount { from: self.node, to, period_start, first_sent_at: now, last_sent_at: now, count: 0 };
        let sent = self.sent_counts.entry((period_start, to)).or_insert(first);
        (sent.count, sent.last_sent_at) = (sent.count + 1, now);
    }

    pub fn count_received_datagram(&mut self, from: NodeId, arrival: ProtocolTime) {
        if let Some(period_start) = self.find_period_start(from, arrival) {
            *self.received_counts.entry((period_start, from)).or_default() += 1;
        }
    }

    /// Removes the counts that are due at `now`, and returns the frame of each with its recipient.
    pub fn take_count_frames(&mut self, now: ProtocolTime) -> Vec<(NodeId, WireFrame)> {
        let ended_periods = ..(now - self.period_duration, NodeId(0));
        let counts = self.sent_counts.extract_if(ended_periods, |_, sent| sent.last_sent_at + COUNT_DELAY <= now);
        let encode_count = |(_, sent): (_, DatagramCount)| {
            let encoding = borsh::to_vec(&sent).expect("writing to a Vec cannot fail");
            let mac = Bytes::copy_from_slice(blake3::keyed_hash(&self.key, &encoding).as_bytes());
            (sent.to, WireFrame([mac, encoding.into(), Bytes::new()]))
        };
        counts.map(encode_count).collect()
    }

    /// Ignores a `datagram` that is no authenticated count for this node.
    pub fn compare_count(&mut self, datagram: &[u8]) {
        if let Some((mac, encoding)) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()
            && let Ok(sent) = DatagramCount::try_from_slice(encoding)
            && blake3::keyed_hash(&self.key, encoding) == *mac
            && sent.to == self.node
            && sent.period_start >= self.expired_time
            && self.received_counts.get(&(sent.period_start, sent.from)) < Some(&sent.count)
        {
            self.deficits.push(sent);
        }
    }

    pub fn expire_counts(&mut self, now: ProtocolTime) {
        self.expired_time = self.expired_time.max(now - COUNT_RETENTION - 3 * self.slot_duration);
        self.received_counts = self.received_counts.split_off(&(self.expired_time, NodeId(0)));
    }

    pub fn has_deficits(&self) -> bool {
        !self.deficits.is_empty()
    }

    /// `drop_count` is the number of datagrams that the node's sockets have dropped until `now`. The node last started or
    /// continued at `running_since`. Its sockets receive during a pause, so only a drop makes that explain a loss.
    pub fn record_drop_count(&mut self, drop_count: u64, now: ProtocolTime, running_since: ProtocolTime) {
        let (previous_time, previous_count) = std::mem::replace(&mut self.drop_sample, (now, drop_count));
        if drop_count != previous_count && previous_time < running_since + DRAIN_DURATION {
            self.overflow_end_time = running_since + DRAIN_DURATION;
        }
    }

    /// Returns the start of the first period with a loss that was found since the previous call. The node had no sockets
    /// before its `start_time`.
    pub fn take_loss_time(&mut self, start_time: ProtocolTime) -> Option<ProtocolTime> {
        let outage_end_time = self.overflow_end_time.max(start_time + MAX_CLOCK_ERROR);
        let losses = self.deficits.drain(..).filter(|sent| sent.first_sent_at >= outage_end_time);
        losses.map(|sent| sent.period_start).min()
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
        find_loss_slot_after(transport, received_count, (start_slot, count_slot), |_, _| {})
    }

    /// `prepare_recipient` also gets the time at which the datagrams were sent.
    fn find_loss_slot_after(
        transport: TransportModel,
        received_count: usize,
        (start_slot, count_slot): (u64, u64),
        prepare_recipient: impl FnOnce(&mut LossDetector, ProtocolTime),
    ) -> Option<u64> {
        let config = Config { transport, ..Config::new_uniform(2, 1) };
        let addresses = [1, 2, 2].map(|host| SocketAddr::from(([127, 0, 0, host], 1)));
        let [mut sender, mut recipient] =
            [0, 1].map(|node| LossDetector::new(&config, NodeId(node), &addresses, TransportKey([1; 32])));
        let (time, running_since) = (config.get_slot_start(Slot(10)) + 5, config.get_slot_start(Slot(start_slot)));
        (0..3).for_each(|_| sender.count_sent_datagram(NodeId(1), time, time));
        (0..received_count).for_each(|_| recipient.count_received_datagram(NodeId(0), time));
        assert!(sender.take_count_frames(time + COUNT_DELAY).is_empty());
        let now = config.get_observation_deadline(Slot(count_slot));
        recipient.expire_counts(now);
        prepare_recipient(&mut recipient, time);
        sender.take_count_frames(now).into_iter().for_each(|(_, frame)| recipient.compare_count(&frame.0.concat()));
        recipient.take_loss_time(running_since).map(|time| config.get_slot_at(time).0)
    }

    /// Returns whether the recipient learns of a datagram that is lost `loss_offset` into slot 10, if its sender ends at `end_offset`.
    fn is_loss_found(loss_offset: Nanos, end_offset: Nanos) -> bool {
        let config = Config::new_uniform(2, 1);
        let addresses = [1, 2, 2].map(|host| SocketAddr::from(([127, 0, 0, host], 1)));
        let [mut sender, mut recipient] =
            [0, 1].map(|node| LossDetector::new(&config, NodeId(node), &addresses, TransportKey([1; 32])));
        let [mut now, end_time] = [loss_offset, end_offset].map(|offset| config.get_slot_start(Slot(10)) + offset);
        sender.count_sent_datagram(NodeId(1), now, now);
        while let Some(time) = sender.find_next_count_time(now).filter(|&time| time < end_time) {
            now = time;
            sender.take_count_frames(now).into_iter().for_each(|(_, frame)| recipient.compare_count(&frame.0.concat()));
        }
        recipient.take_loss_time(ProtocolTime::ZERO).is_some_and(|time| config.get_slot_at(time) == Slot(10))
    }

    #[test]
    fn loss_before_the_deadline_is_found_within_its_slot() {
        for offset in [0, 299, 300, 840, 899] {
            assert!(is_loss_found(offset * MILLISECOND, 1200 * MILLISECOND), "{offset} ms");
        }
    }

    #[test]
    fn only_a_datagram_that_a_running_recipient_lacks_on_a_modelled_link_is_a_loss() {
        let transport = Config::new_uniform(2, 1).transport;
        assert_eq!([0, 2, 3].map(|count| find_loss_slot(transport, count, 0, 11)), [Some(10), Some(10), None]);
        assert_eq!(find_loss_slot(transport, 0, 11, 11), None, "the recipient was down");
        assert_eq!(find_loss_slot(transport, 3, 0, 100), None, "the recipient's count has expired");
        assert_eq!(find_loss_slot(TransportModel::Host, 2, 0, 11), None);
    }

    #[test]
    fn pause_explains_a_loss_only_if_the_sockets_have_dropped_a_datagram_in_it() {
        let transport = Config::new_uniform(2, 1).transport;
        for (drop_counts, expected) in [([0, 0], Some(10)), ([0, 3], None), ([3, 3], Some(10))] {
            let record_drops = |recipient: &mut LossDetector, sent_at: ProtocolTime| {
                recipient.record_drop_count(drop_counts[0], sent_at - SECOND, ProtocolTime::ZERO);
                recipient.record_drop_count(drop_counts[1], sent_at + SECOND, sent_at + 240 * MILLISECOND);
            };
            assert_eq!(find_loss_slot_after(transport, 0, (0, 11), record_drops), expected, "{drop_counts:?}");
        }
    }
}
