//! The clock of several hosts: their keepers exchange reports in rounds, all to all and without a leader. No I/O here.
//!
//! A report has the earliest timestamp that its host has not finished, including the arrivals that it announces. Once
//! a host has every member's report of a round, it has also been told of all messages that were sent before those
//! reports, and their minimum bounds every later one. `journal/multi-host-clock.md` has the reasons.

use crate::keeper::{HOLD_TIMEOUT, Keeper, KeeperSettings, MAX_OBSERVED_INTERVAL, RemoteLimits};
use crate::remote_messages::Announcement;
use crate::table::{ClockTable, membership};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{MILLISECOND, Nanos, NodeId};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// A host reports at least this often, and repeats a report whose round has not ended.
const HEARTBEAT_INTERVAL: Nanos = 100 * MILLISECOND;

/// While rounds change nothing, each waits this much longer than the previous one.
const BACKOFF_INCREMENT: Nanos = MILLISECOND / 4;

/// One round skips at most the slot length divided by this. That bounds how far the hosts' readings differ, and so how
/// far in another host's past a client's input can be.
const SKIP_DIVISOR: Nanos = 50;

/// Without a majority the clock runs at its mean speed, or the wall clock's if that is less, divided by this. It then
/// stays behind the majority, which would otherwise have to jump when the hosts meet again.
const MINORITY_SPEED_DIVISOR: f64 = 2.0;

/// The earliest times of one host, or of all.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Bounds {
    next_time: Nanos,
    active_time: Nanos,
    barrier: Nanos,
}

impl Bounds {
    const fn create_uniform(time: Nanos) -> Bounds {
        Bounds { next_time: time, active_time: time, barrier: time }
    }

    fn merge_with(self, other: Bounds) -> Bounds {
        Bounds {
            next_time: self.next_time.min(other.next_time),
            active_time: self.active_time.min(other.active_time),
            barrier: self.barrier.min(other.barrier),
        }
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    sender_index: usize,
    round: u64,
    time: Nanos,
    watermark: Nanos,
    bounds: Bounds,
    /// Whether the recipient's reports reach the sender. Hosts wait for each other only if both directions work.
    is_recipient_heard: bool,
    is_synchronized: bool,
    announcements: Vec<Announcement>,
}

#[derive(Clone)]
struct Peer {
    /// The observed time since its last report, and since the last one that showed that it hears this host.
    silence: Nanos,
    disconnection: Nanos,
    /// Its reports of the current round and of later ones.
    rounds: VecDeque<(u64, Bounds)>,
}

impl Peer {
    fn is_member(&self) -> bool {
        self.disconnection < HOLD_TIMEOUT
    }
}

/// The keeper of one of several hosts.
pub struct Exchange {
    table: Arc<ClockTable>,
    keeper: Keeper,
    validator_count: usize,
    max_skip: Nanos,
    /// Indexed by host. The own element is never a member.
    peers: Vec<Peer>,
    /// Indexed by node: the last sequence number that was announced to its host.
    reported_sequences: Vec<u64>,
    round: u64,
    /// What this host has reported in the current round.
    own_bounds: Option<Bounds>,
    /// The result of the previous round, and the number of rounds before it that had the same.
    agreed_bounds: Bounds,
    unchanged_round_count: Nanos,
    is_synchronized: bool,
    /// Pairs of a monotonic time and the reading then: at the synchronization, and at the loss of the majority.
    start: (Nanos, Nanos),
    minority_start: Option<(Nanos, Nanos)>,
    advanced_at: Nanos,
    reported_at: Nanos,
    broadcast_at: Nanos,
}

impl Exchange {
    /// Starts at the monotonic time `now`. A host that `is_late` joins a running clock, and holds nothing until it is
    /// synchronized. Otherwise all hosts start now, at the same reading.
    pub fn new(
        table: Arc<ClockTable>,
        settings: KeeperSettings,
        validator_count: usize,
        is_late: bool,
        now: Nanos,
    ) -> Exchange {
        let time = table.get_time();
        let create_peer = |index| {
            let silence = if is_late || index == table.get_host_index() { HOLD_TIMEOUT } else { 0 };
            Peer { silence, disconnection: silence, rounds: VecDeque::new() }
        };
        Exchange {
            keeper: Keeper::new(table.clone(), settings, now),
            validator_count,
            max_skip: settings.slot_duration / SKIP_DIVISOR,
            peers: (0..table.get_host_count()).map(create_peer).collect(),
            reported_sequences: vec![0; table.get_entries().len()],
            round: 0,
            own_bounds: None,
            agreed_bounds: Bounds::create_uniform(time),
            unchanged_round_count: 0,
            is_synchronized: !is_late,
            start: (now, time),
            minority_start: None,
            advanced_at: now,
            reported_at: now - HEARTBEAT_INTERVAL,
            broadcast_at: now - HEARTBEAT_INTERVAL,
            table,
        }
    }

    /// Returns whether the clock has been level with those of a majority of the validators, so that nodes may start.
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    pub fn handle_report(&mut self, report: ClockReport, now: Nanos) {
        let ClockReport { sender_index, round, time, watermark, bounds, .. } = report;
        // A member's watermark cannot pass what this host has reported, and a late host's only by a window. So the
        // sender has gone on without this host.
        if watermark > self.table.get_time() + 2 * self.max_skip
            || (!self.is_synchronized && time > self.table.get_time())
        {
            self.jump_to_time(time, now);
        }
        let peer = &mut self.peers[sender_index];
        if !report.is_synchronized || (report.is_recipient_heard && !peer.is_member()) {
            self.table.write_off_messages(sender_index);
            self.table.request_reconnection(sender_index);
        }
        peer.silence = 0;
        if !report.is_recipient_heard {
            return;
        }
        peer.disconnection = 0;
        report.announcements.iter().for_each(|announcement| self.table.apply_announcement(sender_index, announcement));
        if round >= self.round && peer.rounds.back().is_none_or(|&(last_round, _)| last_round < round) {
            peer.rounds.push_back((round, bounds));
        }
        // A member is at most one round ahead, unless it has not waited for this host.
        if round > self.round + u64::from(self.own_bounds.is_some()) {
            self.begin_round(round);
        }
    }

    /// Moves a lagging clock forward. The nodes see a pause.
    fn jump_to_time(&mut self, time: Nanos, now: Nanos) {
        let header = self.table.get_header();
        header.horizon.store(time, SeqCst);
        header.watermark.fetch_max(time, SeqCst);
        let release = |state| (state != membership::DETACHED).then_some(membership::RELEASED);
        for entry in self.table.get_entries() {
            let _ = entry.membership.fetch_update(SeqCst, SeqCst, release);
        }
        header.forced_release_count.fetch_add(self.is_synchronized.into(), SeqCst);
        self.keeper.allow_time(time, now);
        (self.agreed_bounds, self.minority_start) = (Bounds::create_uniform(time), None);
    }

    fn begin_round(&mut self, round: u64) {
        (self.round, self.own_bounds) = (round, None);
        self.peers.iter_mut().for_each(|peer| peer.rounds.retain(|&(peer_round, _)| peer_round >= round));
    }

    /// Like [`Keeper::advance_clock`]. The horizon does not pass `max_time`. It also calls `send_report` with the
    /// index of each host that gets a report, and must be called again as soon as one arrives.
    pub fn advance_clock(
        &mut self,
        now: Nanos,
        max_time: Nanos,
        wake_node: impl FnMut(NodeId),
        mut send_report: impl FnMut(usize, ClockReport),
    ) -> Nanos {
        self.exclude_silent_peers(now);
        let has_majority = self.has_majority();
        self.finish_round(has_majority, now);
        let Bounds { next_time, active_time, barrier } = self.agreed_bounds;
        let max_horizon = self.get_minority_limit(has_majority, now).min(max_time);
        let is_host_excluded = self.peers.iter().filter(|peer| peer.is_member()).count() + 1 < self.peers.len();
        let limits = RemoteLimits { next_time, active_time, barrier, max_horizon, is_host_excluded };
        let scan_delay = self.keeper.advance_clock_within(limits, now, wake_node);

        let elapsed = now - self.reported_at;
        if self.own_bounds.is_none() && (elapsed >= HEARTBEAT_INTERVAL || self.is_report_due(elapsed)) {
            self.send_reports(now, &mut send_report);
            return 0;
        } else if elapsed >= HEARTBEAT_INTERVAL {
            self.send_reports(now, &mut send_report);
        }
        // A host that waits for the others has nothing to scan for, unless a client wakes a node.
        if self.own_bounds.is_some() && self.is_idle() { MILLISECOND } else { scan_delay }
    }

    fn exclude_silent_peers(&mut self, now: Nanos) {
        let interval = (now - std::mem::replace(&mut self.advanced_at, now)).min(MAX_OBSERVED_INTERVAL);
        for (index, peer) in self.peers.iter_mut().enumerate() {
            let was_member = peer.is_member();
            (peer.silence, peer.disconnection) = (peer.silence + interval, peer.disconnection + interval);
            if was_member && !peer.is_member() {
                peer.rounds.clear();
                self.table.write_off_messages(index);
                self.table.get_header().forced_release_count.fetch_add(1, SeqCst);
            }
        }
    }

    fn has_majority(&self) -> bool {
        let host_count = self.peers.len();
        let hosts =
            (0..host_count).filter(|&index| index == self.table.get_host_index() || self.peers[index].is_member());
        let count: usize = hosts.map(|index| self.validator_count.saturating_sub(index).div_ceil(host_count)).sum();
        2 * count > self.validator_count
    }

    /// Ends the round if every member has reported.
    fn finish_round(&mut self, has_majority: bool, now: Nanos) {
        let mut members = self.peers.iter().filter(|peer| peer.is_member());
        let merge_peer = |bounds: Bounds, peer: &Peer| Some(bounds.merge_with(peer.rounds.front()?.1));
        let Some(bounds) = self.own_bounds.and_then(|own_bounds| members.try_fold(own_bounds, merge_peer)) else {
            return;
        };
        self.begin_round(self.round + 1);
        if self.is_synchronized {
            let is_unchanged = std::mem::replace(&mut self.agreed_bounds, bounds) == bounds;
            self.unchanged_round_count = if is_unchanged { self.unchanged_round_count + 1 } else { 0 };
        } else if has_majority {
            let time = self.table.get_time();
            (self.is_synchronized, self.start) = (true, (now, time));
            // A host sends far less than a message a nanosecond, so this exceeds the numbers of its previous process.
            self.reported_sequences.fill(time as u64);
            self.table.get_entries().iter().for_each(|entry| entry.announced_count.store(time as u64, SeqCst));
        }
    }

    fn get_minority_limit(&mut self, has_majority: bool, now: Nanos) -> Nanos {
        if has_majority {
            self.minority_start = None;
            return Nanos::MAX;
        }
        let (lost_at, lost_time) = *self.minority_start.get_or_insert((now, self.table.get_time()));
        // One slot is added to both, so that a clock that has not moved yet has a speed.
        let slot_duration = self.max_skip * SKIP_DIVISOR;
        let speed = (lost_time - self.start.1 + slot_duration) as f64 / (lost_at - self.start.0 + slot_duration) as f64;
        lost_time + ((now - lost_at) as f64 * speed.min(1.0) / MINORITY_SPEED_DIVISOR) as Nanos
    }

    /// Returns whether only another round lets the nodes continue.
    fn is_report_due(&self, elapsed: Nanos) -> bool {
        let Bounds { next_time, barrier, .. } = self.agreed_bounds;
        self.is_synchronized
            && elapsed >= (self.unchanged_round_count - 1) * BACKOFF_INCREMENT
            && self.table.get_time() >= next_time.min(barrier - 1)
            && self.is_idle()
    }

    /// Returns whether every node has handled what the horizon and the gate allow.
    fn is_idle(&self) -> bool {
        let (horizon, gate) = (self.table.get_time(), self.table.get_header().gate.load(SeqCst));
        let mut entries =
            self.table.iter_host_nodes(self.table.get_host_index()).map(|node| self.table.get_entry(node));
        entries.all(|entry| match entry.membership.load(SeqCst) {
            membership::JOINING => entry.join_time.load(SeqCst) > horizon,
            membership::ATTACHED => {
                let (inbox_time, next_time) = (entry.inbox_time.load(SeqCst), entry.next_time.load(SeqCst));
                let is_gated = || (gate + 1..=next_time).contains(&entry.wake_gate.load(SeqCst));
                inbox_time > horizon && (next_time > horizon || (entry.is_waiting.load(SeqCst) && is_gated()))
            }
            _ => true,
        })
    }

    /// Sends this round's report, or repeats it without its announcements. Hosts that are not heard get one only as a
    /// heartbeat.
    fn send_reports(&mut self, now: Nanos, send_report: &mut impl FnMut(usize, ClockReport)) {
        let mut announcements = vec![Vec::new(); self.peers.len()];
        let bounds = self.own_bounds.unwrap_or_else(|| self.collect_bounds(&mut announcements));
        (self.own_bounds, self.reported_at) = (Some(bounds), now);
        let is_broadcast = now - self.broadcast_at >= HEARTBEAT_INTERVAL;
        if is_broadcast {
            self.broadcast_at = now;
        }
        let (sender_index, round, is_synchronized) = (self.table.get_host_index(), self.round, self.is_synchronized);
        let (time, watermark) = (self.table.get_time(), self.table.get_watermark());
        for (index, (peer, announcements)) in self.peers.iter().zip(announcements).enumerate() {
            let is_recipient_heard = peer.silence < HOLD_TIMEOUT;
            if index != sender_index && (is_recipient_heard || is_broadcast) {
                let report = ClockReport {
                    sender_index,
                    round,
                    time,
                    watermark,
                    bounds,
                    is_recipient_heard,
                    is_synchronized,
                    announcements,
                };
                send_report(index, report);
            }
        }
    }

    /// Returns this host's bounds, and appends the announcements for each member to its element of `announcements`.
    fn collect_bounds(&mut self, announcements: &mut [Vec<Announcement>]) -> Bounds {
        if !self.is_synchronized {
            return Bounds::create_uniform(Nanos::MAX);
        }
        // A node announces its messages before it publishes a later time, so the outboxes are read last.
        let time = self.table.get_time();
        let barrier = self.table.get_header().barrier.load(SeqCst).max(time);
        let minima = self.keeper.scan_entries();
        let limit = time + self.max_skip;
        let mut bounds =
            Bounds { next_time: minima.next_time.min(limit), active_time: minima.active_time.min(limit), barrier };
        for index in (0..self.peers.len()).filter(|&index| index != self.table.get_host_index()) {
            for node in self.table.iter_host_nodes(index) {
                let announcement = self.table.take_announcement(node, &mut self.reported_sequences[node.as_usize()]);
                if let Some(announcement) = announcement.filter(|_| self.peers[index].is_member()) {
                    bounds.next_time = bounds.next_time.min(announcement.earliest_arrival);
                    bounds.active_time = bounds.active_time.min(announcement.earliest_arrival);
                    announcements[index].push(announcement);
                }
            }
        }
        bounds
    }
}
