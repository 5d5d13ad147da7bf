//! The thread that exchanges packets and the clock's rounds with the other hosts.

use crate::data_cache::{DataCache, DataMessage};
use crate::frame::{decode_frame, encode_frame};
use crate::frame_sender::OutgoingFrame;
use crate::packet::Packet;
use crate::switch::{BridgeEvent, Generation, State, Switch};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_clock::{Minima, RoundMessage, Rounds};
use slotsim_types::{Nanos, ProtocolTime};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};
use std::{mem, sync::Arc};

/// Up to this many hosts exchange their reports directly. More form groups.
const MAX_UNGROUPED_HOST_COUNT: usize = 16;

/// A batch costs a frame for each peer. So until the host reports or has a spare core, its packets wait this long for each member.
const BATCH_DELAY_PER_MEMBER: Duration = Duration::from_micros(500);

/// How often the limits and the pace are read, while the host has a report or packets to send.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A host whose nodes have run for this long in one round reports as soon as that moves the horizon.
const EARLY_REPORT_DELAY: Duration = Duration::from_millis(10);

/// On the guided schedule, a round only moves the watermark and the limit, and no node waits for it.
const GUIDED_REPORT_DELAY: Duration = Duration::from_millis(5);

/// While nothing is due, the `paced` clock takes this many rounds a slot.
const IDLE_ROUNDS_PER_SLOT: Nanos = 120;

/// Returns the number of messages, one after another, that a round of `host_count` hosts takes.
pub fn count_round_hops(host_count: usize) -> u32 {
    match host_count {
        ..=1 => 0,
        2..=MAX_UNGROUPED_HOST_COUNT => 1,
        _ => 3,
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    /// The first item of a generation. Every packet of earlier generations precedes it.
    GenerationStart,
    /// The frame's packets count toward this round.
    Batch(u64),
    Round(RoundMessage),
    Data(DataMessage),
}

/// The number of the sender's generation with the items, and the packets.
type BridgeFrame = ((u64, Vec<Item>), Vec<Packet>);

struct CurrentGeneration {
    generation: Arc<Generation>,
    rounds: Rounds,
    /// The members whose [`Item::GenerationStart`] has arrived, this host included.
    started_member_count: usize,
    /// The latest result, and when it applied.
    minima: Minima,
    round_started_at: Instant,
}

pub(crate) struct HostBridge {
    switch: Arc<Switch>,
    frame_sender: Sender<Vec<OutgoingFrame>>,
    current: Option<CurrentGeneration>,
    /// The frames of generations that this host has not begun.
    early_frames: Vec<(usize, BridgeFrame)>,
    cache: DataCache,
    outgoing: BTreeMap<usize, (Vec<Item>, Vec<Packet>)>,
    batch_sent_at: Instant,
    /// That of the switch when the current generation began.
    rewind_count: u64,
    /// The first generation since the latest rewind. The frames of earlier ones are dropped.
    min_generation_number: u64,
}

impl HostBridge {
    pub fn new(switch: Arc<Switch>, frame_sender: Sender<Vec<OutgoingFrame>>) -> HostBridge {
        let ((early_frames, outgoing), cache) = (Default::default(), DataCache::new(switch.settings.slot_duration));
        HostBridge {
            switch,
            frame_sender,
            current: None,
            early_frames,
            cache,
            outgoing,
            batch_sent_at: Instant::now(),
            rewind_count: 0,
            min_generation_number: 0,
        }
    }

    pub fn run_to_end(mut self, events: &Receiver<BridgeEvent>) {
        loop {
            let is_waiting = self.current.as_ref().is_none_or(|current| current.rounds.has_reported());
            let timeout =
                if is_waiting && self.switch.state.lock().outbox.is_empty() { Duration::MAX } else { POLL_INTERVAL };
            for event in events.recv_timeout(timeout).into_iter().chain(events.try_iter()) {
                if let BridgeEvent::Frame(host_index, frame) = event {
                    self.handle_frame(host_index, decode_frame(frame).expect("the hosts of a run have one version"));
                }
            }
            while self.advance_rounds() {}
            self.send_frames();
        }
    }

    fn queue_item(&mut self, host_index: usize, item: Item) {
        self.outgoing.entry(host_index).or_default().0.push(item);
    }

    fn begin_generation(&mut self, generation: Arc<Generation>) {
        let (host_index, members) =
            (self.switch.settings.host_index, Vec::from_iter(generation.members.keys().copied()));
        self.send_frames();
        let peers: Vec<_> = members.iter().copied().filter(|&index| index != host_index).collect();
        peers.iter().for_each(|&index| self.queue_item(index, Item::GenerationStart));
        let previous = self.current.take().map(|previous| previous.generation);
        let leader_count =
            if members.len() <= MAX_UNGROUPED_HOST_COUNT { members.len() } else { members.len().isqrt() };
        self.current = Some(CurrentGeneration {
            generation: generation.clone(),
            rounds: Rounds::new(members, host_index, leader_count),
            started_member_count: 1,
            minima: Minima { next_time: ProtocolTime::MIN, send_time: ProtocolTime::MIN },
            round_started_at: Instant::now(),
        });
        // The sender of a frame of a generation that this host has skipped may have failed since.
        let (skipped_frames, other_frames): (Vec<_>, Vec<_>) =
            mem::take(&mut self.early_frames).into_iter().partition(|(_, frame)| frame.0.0 < generation.number);
        skipped_frames.into_iter().for_each(|(index, frame)| self.handle_frame(index, frame));
        self.cache.begin_generation(peers, |index| {
            previous.as_ref().is_none_or(|it| it.members.get(&index) != generation.members.get(&index))
        });
        other_frames.into_iter().for_each(|(index, frame)| self.handle_frame(index, frame));
    }

    fn handle_frame(&mut self, host_index: usize, frame: BridgeFrame) {
        if frame.0.0 < self.min_generation_number {
            return;
        }
        let Some(current) = self.current.as_mut().filter(|current| current.generation.number >= frame.0.0) else {
            return self.early_frames.push((host_index, frame));
        };
        let ((generation_number, items), packets) = frame;
        let is_current = generation_number == current.generation.number;
        packets.into_iter().for_each(|packet| self.cache.receive_packet(host_index, packet, is_current));
        for item in items {
            match item {
                Item::Data(message) => self.cache.handle_message(host_index, message, is_current),
                _ if !is_current => {}
                Item::GenerationStart => current.started_member_count += 1,
                Item::Batch(round) => current.rounds.record_received_batch(round),
                Item::Round(message) => current.rounds.handle_message(message),
            }
        }
    }

    /// Passes packets in both directions, applies a result and reports. Returns whether another call can do more.
    fn advance_rounds(&mut self) -> bool {
        let switch = self.switch.clone();
        let (window, waiting_minima) = (&switch.settings.window, self.get_waiting_minima());
        let mut state = switch.state.lock();
        let is_rewound = state.rewind_count != self.rewind_count;
        for packet in self.cache.complete_packets.drain(..).filter(|_| !is_rewound) {
            packet.queue_in(&mut state.scheduler);
        }
        state.has_incomplete_packets = !is_rewound && waiting_minima != Minima::NONE;
        let Some(generation) = state.generation.clone().filter(|generation| generation.members.len() > 1) else {
            return false;
        };
        let Some(current) = self.current.as_mut().filter(|current| current.generation.number == generation.number)
        else {
            if is_rewound {
                (self.rewind_count, self.min_generation_number) = (state.rewind_count, generation.number);
                self.cache = DataCache::new(switch.settings.slot_duration);
            }
            drop(state);
            self.begin_generation(generation);
            return true;
        };
        if let Some(result) = current.rounds.take_result() {
            let (previous_watermark, slot_duration) = (state.scheduler.get_watermark(), switch.settings.slot_duration);
            (current.minima, current.round_started_at) = (result.minima, Instant::now());
            switch.advance_clock(&mut state, result.minima.merge(waiting_minima), result.limit);
            state.figures.round_count += 1;
            if state.scheduler.get_watermark().as_nanos() / slot_duration
                > previous_watermark.as_nanos() / slot_duration
            {
                self.cache.remove_old_data(previous_watermark);
            }
        }
        let minima = state.scheduler.get_minima().merge(waiting_minima);
        let limit = current.find_report_limit(&switch, &state, minima);
        limit.into_iter().for_each(|limit| state.scheduler.promise_minima(limit));
        let is_batch_due = limit.is_some()
            || state.scheduler.has_spare_core()
            || self.batch_sent_at.elapsed() >= BATCH_DELAY_PER_MEMBER * generation.members.len() as u32;
        let packets = if is_batch_due { mem::take(&mut state.outbox) } else { Vec::new() };
        let has_grant = state.scheduler.has_grant();
        drop(state);
        if has_grant {
            switch.wake_worker();
        }

        let mut batch_minima = BTreeMap::new();
        for packet in packets {
            let (host_index, route) = (generation.node_hosts[packet.route.to.as_usize()], packet.route);
            let minima = batch_minima.entry(host_index).or_insert(Minima::NONE);
            *minima = minima.merge(window.get_input_minima(route.to, route.arrival));
            self.outgoing.entry(host_index).or_default().1.push(packet);
        }
        for (host_index, minima) in batch_minima {
            let round = current.rounds.record_sent_batch(host_index, minima);
            self.outgoing.entry(host_index).or_default().0.push(Item::Batch(round));
            self.batch_sent_at = Instant::now();
        }
        limit.inspect(|&limit| current.rounds.report_minima(minima, limit)).is_some()
    }

    /// Returns the minima of the packets that wait for their data. Their recipients must stay below them.
    fn get_waiting_minima(&self) -> Minima {
        let window = &self.switch.settings.window;
        let get_minima = |Packet { route, .. }: &Packet| window.get_blocking_minima(route.to, route.arrival);
        self.cache.iter_waiting_packets().map(get_minima).fold(Minima::NONE, Minima::merge)
    }

    fn send_frames(&mut self) {
        let Some(current) = &mut self.current else { return };
        let generation_number = current.generation.number;
        for (host_index, message) in current.rounds.take_messages() {
            self.queue_item(host_index, Item::Round(message));
        }
        for (&host_index, (_, packets)) in &mut self.outgoing {
            self.cache.remove_shared_data(host_index, packets);
        }
        for (host_index, message) in mem::take(&mut self.cache.messages) {
            self.queue_item(host_index, Item::Data(message));
        }
        let create_frame = |(host_index, (items, packets)): (_, (_, Vec<_>))| OutgoingFrame {
            host_index,
            parts: encode_frame(&(generation_number, items), &packets),
            has_packets: !packets.is_empty(),
        };
        if !self.outgoing.is_empty() {
            let frames = mem::take(&mut self.outgoing).into_iter().map(create_frame).collect();
            self.frame_sender.send(frames).expect("the frame sender runs until the process ends");
        }
    }
}

impl CurrentGeneration {
    /// Returns this host's limit if it should report `minima` now. The host that holds the clock withholds its report,
    /// so that no round is wasted.
    fn find_report_limit(&self, switch: &Switch, state: &State, minima: Minima) -> Option<ProtocolTime> {
        if self.rounds.has_reported() || self.started_member_count < self.generation.members.len() {
            return None;
        }
        let (settings, time) = (&switch.settings, state.scheduler.get_time());
        let (table_limit, pace) = (settings.table.get_limit(), state.get_pace_limit());
        let next_time = self.minima.next_time.min(minima.next_time);
        let is_due = if next_time > time {
            table_limit > time && pace >= next_time.min(time + settings.slot_duration / IDLE_ROUNDS_PER_SLOT)
        } else if state.scheduler.is_guided() && minima.next_time <= state.scheduler.get_permitted_time() {
            self.round_started_at.elapsed() >= GUIDED_REPORT_DELAY
        } else if state.scheduler.is_idle() || minima.next_time > time {
            minima.next_time != self.minima.next_time || self.round_started_at.elapsed() >= EARLY_REPORT_DELAY
        } else {
            minima.send_time > self.minima.send_time && self.round_started_at.elapsed() >= EARLY_REPORT_DELAY
        };
        is_due.then_some(table_limit.min(pace).max(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Body, Route, Sharing, SwitchSettings};
    use bytes::Bytes;
    use slotsim_clock::{ClockTable, Window};
    use slotsim_types::{Digest, NodeId};

    #[test]
    fn packet_of_a_skipped_generation_holds_the_clock_only_if_its_host_is_still_a_member() {
        for (members, expected_count) in [(vec![0, 1, 2], 1), (vec![0, 1], 0)] {
            let settings = SwitchSettings {
                window: Arc::new(Window::new(vec![50; 3])),
                slot_duration: 1000,
                is_paced: false,
                core_count: 1,
                mapping_capacity: 0,
                host_index: 0,
                table: Arc::new(ClockTable::create().unwrap()),
                on_barrier: Box::new(|| {}),
            };
            let (frame_sender, _frames) = std::sync::mpsc::channel();
            let mut bridge = HostBridge::new(Switch::start(settings, None).unwrap(), frame_sender);
            let create_generation = |number, members: &[usize]| {
                let members = members.iter().map(|&index| (index, 1)).collect();
                Arc::new(Generation { number, members, node_hosts: [0, 1, 1].into() })
            };
            bridge.begin_generation(create_generation(1, &[0, 1, 2]));
            let route = Route { from: NodeId(2), to: NodeId(0), arrival: ProtocolTime::from_nanos(100), order: 0 };
            let mut body = Body::new(vec![0], Bytes::new(), Sharing::OnDemand);
            body.reference = Some(Digest([1; 32]));
            bridge.handle_frame(2, ((2, Vec::new()), vec![Packet { route, body: Arc::new(body) }]));
            bridge.begin_generation(create_generation(3, &members));
            assert_eq!(bridge.cache.iter_waiting_packets().count(), expected_count);
        }
    }
}
