//! Exchanges packets and the clock's rounds with the other hosts.

use crate::bulk_queue::BulkQueue;
use crate::data_cache::{DataCache, DataMessage};
use crate::frame::{decode_frame, encode_frame};
use crate::packet::Packet;
use crate::routed_batches::{RoutedBatches, SentBatch};
use crate::switch::{State, Switch};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_clock::{Batch, Minima, RoundMessage, RoundResult, Rounds, Window};
use slotsim_types::{Blob, Nanos, ProtocolTime};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{mem, sync::Arc};

/// Up to this many hosts exchange their reports directly. More form groups.
const MAX_UNGROUPED_HOST_COUNT: usize = 16;

/// A batch costs a frame for each peer. So until the host reports, its packets wait this long for each member.
const BATCH_DELAY_PER_MEMBER: Duration = Duration::from_micros(500);

/// A host whose nodes have run for this long in one round reports as soon as that moves the horizon.
const EARLY_REPORT_DELAY: Duration = Duration::from_millis(10);

/// While nothing is due, the `paced` clock takes this many rounds a slot.
const IDLE_ROUNDS_PER_SLOT: Nanos = 120;

/// Returns the most messages, one after another, that a round of `host_count` hosts takes.
pub fn count_round_hops(host_count: usize) -> u32 {
    match host_count {
        ..=1 => 0,
        2..=MAX_UNGROUPED_HOST_COUNT => 1,
        _ => 3,
    }
}

/// Returns the number of hosts to which one of `host_count` sends a frame in a busy round.
pub fn count_round_peers(host_count: usize) -> usize {
    let group_count = count_groups(host_count);
    group_count + host_count / group_count - 2
}

fn count_groups(host_count: usize) -> usize {
    if host_count <= MAX_UNGROUPED_HOST_COUNT { host_count } else { host_count.isqrt() }
}

/// Reliable, ordered connections to the other hosts.
pub trait RemoteHosts: Send {
    /// Sends the concatenation of `parts`, without blocking.
    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>);
}

/// A set of host processes, and the nodes that each runs.
#[derive(Debug)]
pub struct Epoch {
    pub number: u64,
    /// The id of each host's process, by the host's index.
    pub members: BTreeMap<usize, u64>,
    /// Indexed by node.
    pub node_hosts: Arc<[usize]>,
}

/// What the switch must do after [`HostBridge::handle_inputs`].
#[derive(Clone, Copy, Default)]
pub(crate) struct BridgeStatus {
    pub has_grant: bool,
    /// Whether the clock waits for a limit, the pace or a timeout, of which no input tells the bridge.
    pub needs_polling: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    /// The first item of an epoch. Every packet of earlier epochs precedes it or is in its batches.
    EpochStart(Vec<SentBatch>),
    Round(RoundMessage),
    Data(DataMessage),
}

/// The number of the sender's epoch with the items, and the packets.
type Frame = ((u64, Vec<Item>), Vec<Packet>);

struct CurrentEpoch {
    epoch: Arc<Epoch>,
    rounds: Rounds,
    /// The members whose [`Item::EpochStart`] has arrived, this host included.
    started_member_count: usize,
    /// The latest result, and when it applied.
    minima: Minima,
    round_started_at: Instant,
    /// Those of the packets that have left since the previous report.
    sent_minima: Minima,
}

pub(crate) struct HostBridge {
    remote_hosts: Box<dyn RemoteHosts>,
    current: Option<CurrentEpoch>,
    /// The frames of epochs that this host has not begun.
    early_frames: Vec<(usize, Frame)>,
    cache: DataCache,
    /// Those of the packets in `cache` that wait for their data. The gate must stay below them.
    waiting_minima: Minima,
    routed_batches: RoutedBatches,
    bulk_queue: BulkQueue,
    outgoing: BTreeMap<usize, (Vec<Item>, Vec<Packet>)>,
    batch_sent_at: Instant,
}

impl HostBridge {
    pub fn new(remote_hosts: Box<dyn RemoteHosts>, slot_duration: Nanos) -> HostBridge {
        HostBridge {
            remote_hosts,
            current: None,
            early_frames: Vec::new(),
            cache: DataCache::new(slot_duration),
            waiting_minima: Minima::NONE,
            routed_batches: RoutedBatches::default(),
            bulk_queue: BulkQueue::default(),
            outgoing: BTreeMap::new(),
            batch_sent_at: Instant::now(),
        }
    }

    /// Handles `frames`, each with the index of its sender, and every change of the switch's state.
    pub fn handle_inputs(&mut self, switch: &Switch, frames: Vec<(usize, Bytes)>) -> BridgeStatus {
        let mut has_received = !frames.is_empty();
        for (host_index, frame) in frames {
            self.handle_frame(host_index, decode_frame(frame).expect("the hosts of a run have one version"));
        }
        loop {
            if let Some(status) = self.advance_rounds(switch, has_received) {
                self.send_frames(switch);
                return status;
            }
            has_received = true;
        }
    }

    fn queue_item(&mut self, host_index: usize, item: Item) {
        self.outgoing.entry(host_index).or_default().0.push(item);
    }

    fn begin_epoch(&mut self, switch: &Switch, epoch: Arc<Epoch>) {
        let (host_index, members) = (switch.settings.host_index, Vec::from_iter(epoch.members.keys().copied()));
        self.send_frames(switch);
        let peers: Vec<_> = members.iter().copied().filter(|&index| index != host_index).collect();
        let previous = self.current.take().map(|previous| previous.epoch);
        let has_failed =
            |index| previous.as_ref().is_some_and(|it| it.members.get(&index) != epoch.members.get(&index));
        let mut unconfirmed_batches = self.routed_batches.take_unconfirmed_batches();
        for &index in &peers {
            let batches = unconfirmed_batches.remove(&index).filter(|_| !has_failed(index));
            self.queue_item(index, Item::EpochStart(batches.unwrap_or_default()));
        }
        self.cache.begin_epoch(peers, has_failed);
        let group_count = count_groups(members.len());
        self.current = Some(CurrentEpoch {
            epoch,
            rounds: Rounds::new(members, host_index, group_count),
            started_member_count: 1,
            minima: Minima {
                next_time: ProtocolTime::MIN,
                send_time: ProtocolTime::MIN,
                active_send_time: ProtocolTime::MIN,
            },
            round_started_at: Instant::now(),
            sent_minima: Minima::NONE,
        });
        mem::take(&mut self.early_frames).into_iter().for_each(|(index, frame)| self.handle_frame(index, frame));
    }

    fn handle_frame(&mut self, host_index: usize, frame: Frame) {
        let Some(current) = self.current.as_mut().filter(|current| current.epoch.number >= frame.0.0) else {
            return self.early_frames.push((host_index, frame));
        };
        let ((epoch_number, items), packets) = frame;
        let is_current = epoch_number == current.epoch.number;
        packets.into_iter().for_each(|packet| self.cache.receive_packet(host_index, packet, is_current));
        for item in items {
            match item {
                Item::Data(message) => self.cache.handle_message(host_index, message, is_current),
                Item::EpochStart(batches) => {
                    current.started_member_count += usize::from(is_current);
                    let contents = batches.into_iter().filter_map(|it| self.routed_batches.find_missed_content(it));
                    contents.for_each(|content| receive_batch(&mut self.cache, content, false));
                }
                Item::Round(message) if is_current => current.rounds.handle_message(message),
                Item::Round(_) => {}
            }
        }
    }

    /// Passes packets in both directions, applies a result and reports. Returns `None` if another call can do more.
    fn advance_rounds(&mut self, switch: &Switch, has_received: bool) -> Option<BridgeStatus> {
        let (settings, mut result) = (&switch.settings, None);
        if let Some(current) = &mut self.current
            && let Some(RoundResult { minima, limit, batches, .. }) = current.rounds.take_result()
        {
            self.routed_batches.record_result(current.epoch.number);
            batches.into_iter().for_each(|batch| receive_batch(&mut self.cache, batch.content, true));
            result = Some((minima, limit));
        }
        if has_received {
            self.waiting_minima = self.compute_waiting_minima(&settings.window);
        }

        let mut state = switch.state.lock();
        for packet in self.cache.complete_packets.drain(..) {
            packet.queue_in(&mut state.scheduler);
        }
        let Some(epoch) = state.epoch.clone().filter(|epoch| epoch.members.len() > 1) else {
            return Some(BridgeStatus { has_grant: true, needs_polling: state.epoch.is_some() });
        };
        let Some(current) = self.current.as_mut().filter(|current| current.epoch.number == epoch.number) else {
            drop(state);
            self.begin_epoch(switch, epoch);
            return None;
        };
        if let Some((minima, limit)) = result {
            let previous_watermark = state.scheduler.get_watermark();
            (current.minima, current.round_started_at) = (minima, Instant::now());
            switch.advance_clock(&mut state, minima.merge(self.waiting_minima), limit);
            state.figures.round_count += 1;
            self.bulk_queue.begin_round();
            let get_slot = |time: ProtocolTime| time.as_nanos() / settings.slot_duration;
            if get_slot(state.scheduler.get_watermark()) > get_slot(previous_watermark) {
                self.cache.remove_old_data(previous_watermark);
            }
        }
        let minima = state.scheduler.get_minima().merge(self.waiting_minima);
        let limit = current.find_report_limit(switch, &state, minima);
        limit.into_iter().for_each(|limit| state.scheduler.promise_minima(limit));
        let batch_delay = BATCH_DELAY_PER_MEMBER * epoch.members.len() as u32;
        let (is_idle, time) = (state.scheduler.is_idle(), state.scheduler.get_time());
        let is_early_batch_due =
            self.batch_sent_at.elapsed() >= batch_delay || (result.is_some() && !self.bulk_queue.is_empty());
        let is_batch_due = limit.is_some() || (current.rounds.is_direct() && is_early_batch_due);
        let status = BridgeStatus {
            has_grant: state.scheduler.has_grant(),
            needs_polling: is_idle && !current.rounds.has_reported(),
        };
        if !is_batch_due {
            return Some(status);
        }
        let mut packets = mem::take(&mut state.outbox);
        drop(state);

        self.bulk_queue.defer_packets(&mut packets, &settings.window);
        if !self.bulk_queue.is_empty() {
            // No host's clock passes this prediction in the next round, so no packet is late for having waited.
            let minima = minima.merge(relax_minima(self.bulk_queue.get_minima(), &settings.window));
            let predict_time = |limit| switch.read_scheduler(|scheduler| scheduler.predict_time(minima, limit));
            packets.extend(
                self.bulk_queue.take_packets(limit.map_or(time + settings.window.get_tolerance(), predict_time)),
            );
        }
        let mut batches = Vec::new();
        for (host_index, mut packets) in current.split_packets(packets, &settings.window) {
            self.cache.remove_shared_data(host_index, &mut packets);
            self.batch_sent_at = Instant::now();
            if current.rounds.is_direct() {
                self.outgoing.entry(host_index).or_default().1.extend(packets);
            } else {
                let content = Blob(encode_frame(&settings.host_index, &packets).concat().into());
                batches.push(Batch { host_index, content });
            }
        }
        let Some(limit) = limit else { return Some(status) };
        self.routed_batches.record_report(epoch.number, current.rounds.get_round(), &batches);
        let minima = minima.merge(mem::replace(&mut current.sent_minima, Minima::NONE));
        current.rounds.report_minima(minima, limit, batches);
        None
    }

    fn compute_waiting_minima(&self, window: &Window) -> Minima {
        let get_minima = |packet: &Packet| Minima {
            active_send_time: packet.route.arrival - window.get_lookahead(packet.route.to),
            ..packet.get_minima(window)
        };
        self.cache.iter_waiting_packets().map(get_minima).fold(Minima::NONE, Minima::merge)
    }

    fn send_frames(&mut self, switch: &Switch) {
        let Some(current) = &mut self.current else { return };
        let (epoch_number, round_messages) = (current.epoch.number, current.rounds.take_messages());
        for (host_index, message) in mem::take(&mut self.cache.messages) {
            self.queue_item(host_index, Item::Data(message));
        }
        for (host_index, message) in round_messages {
            self.queue_item(host_index, Item::Round(message));
        }
        for (host_index, (items, packets)) in mem::take(&mut self.outgoing) {
            let is_report = |item: &Item| matches!(item, Item::Round(message) if !message.has_batches());
            match packets.is_empty() && items.iter().all(is_report) {
                true => switch.state.lock().figures.clock_frame_count += 1,
                false => switch.state.lock().figures.data_frame_count += 1,
            }
            self.remote_hosts.send_frame(host_index, encode_frame(&(epoch_number, items), &packets));
        }
    }
}

/// `content` is a frame whose header is the index of its sender.
fn receive_batch(cache: &mut DataCache, content: Blob, is_current_epoch: bool) {
    let (host_index, packets) = decode_frame(content.0).expect("the hosts of a run have one version");
    packets.into_iter().for_each(|packet| cache.receive_packet(host_index, packet, is_current_epoch));
}

/// Returns what a report says of packets with `minima` that have left. Their recipients handle them first in the next
/// round, so the horizon need not wait for that.
fn relax_minima(minima: Minima, window: &Window) -> Minima {
    Minima { send_time: minima.send_time + window.get_tolerance(), ..minima }
}

impl CurrentEpoch {
    /// Returns `packets` by the index of their host, and makes the next report cover them.
    fn split_packets(&mut self, packets: Vec<Packet>, window: &Window) -> BTreeMap<usize, Vec<Packet>> {
        let mut host_packets = BTreeMap::<_, Vec<_>>::new();
        for packet in packets {
            self.sent_minima = self.sent_minima.merge(relax_minima(packet.get_minima(window), window));
            host_packets.entry(self.epoch.node_hosts[packet.route.to.as_usize()]).or_default().push(packet);
        }
        host_packets
    }

    /// Returns this host's limit if it should report `minima` now. The host that holds the clock withholds its report,
    /// so that no round is wasted.
    fn find_report_limit(&self, switch: &Switch, state: &State, minima: Minima) -> Option<ProtocolTime> {
        if self.rounds.has_reported() || self.started_member_count < self.epoch.members.len() {
            return None;
        }
        let (settings, time) = (&switch.settings, state.scheduler.get_time());
        let (table_limit, pace) =
            (settings.table.get_limit(), state.pace.map_or(ProtocolTime::MAX, |pace| pace.get_limit()));
        let next_time = self.minima.next_time.min(minima.next_time);
        let is_due = if next_time > time {
            table_limit > time && pace >= next_time.min(time + settings.slot_duration / IDLE_ROUNDS_PER_SLOT)
        } else if state.scheduler.is_idle()
            || minima.send_time.min(minima.active_send_time) > time + settings.window.get_tolerance()
        {
            let holds_clock = Minima { next_time: self.minima.next_time, ..minima } == self.minima;
            !holds_clock || self.round_started_at.elapsed() >= EARLY_REPORT_DELAY
        } else {
            minima.send_time >= self.minima.send_time + settings.window.get_tolerance() / 2
                && self.round_started_at.elapsed() >= EARLY_REPORT_DELAY
        };
        is_due.then_some(table_limit.min(pace).max(time))
    }
}
