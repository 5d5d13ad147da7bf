//! Advances the clock and wakes the nodes whose inputs are due.

use crate::table::{ClockTable, Entry, SLOT_HISTORY_LENGTH, membership};
use slotsim_types::{MILLISECOND, Nanos, NodeId, SECOND, Slot};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// The longest wall time for which a node that does not answer, a lost message or the checker holds the clock.
pub const HOLD_TIMEOUT: Nanos = 5 * SECOND;

/// A longer gap between two scans means that the keeper itself was stopped, and counts as this much.
pub(crate) const MAX_OBSERVED_INTERVAL: Nanos = 50 * MILLISECOND;

/// The time between two scans while nodes work, and while the clock waits for the wall clock.
const BUSY_SCAN_INTERVAL: Nanos = MILLISECOND / 20;
const IDLE_SCAN_INTERVAL: Nanos = MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub struct KeeperSettings {
    pub slot_duration: Nanos,
    /// How far the horizon may be ahead of the watermark.
    pub window: Nanos,
    /// The horizon moves in multiples of this, so that one wake-up handles several inputs. At most `window`.
    pub step: Nanos,
    /// The least modelled latency of a message.
    pub lookahead: Nanos,
    /// Whether the clock stays behind the wall clock.
    pub is_paced: bool,
}

/// The earliest unfinished timestamps of a scan.
#[derive(Clone, Copy)]
pub(crate) struct Minima {
    pub next_time: Nanos,
    pub active_time: Nanos,
}

/// What the other hosts allow.
#[derive(Clone, Copy)]
pub(crate) struct RemoteLimits {
    pub next_time: Nanos,
    pub active_time: Nanos,
    pub barrier: Nanos,
    pub max_horizon: Nanos,
    /// Whether the clock runs without a host, whose nodes may be running.
    pub is_host_excluded: bool,
}

pub struct Keeper {
    table: Arc<ClockTable>,
    settings: KeeperSettings,
    /// The monotonic time at which a paced clock reads 0 at the earliest.
    origin: Nanos,
    scanned_at: Nanos,
    /// For how long the watermark has waited for a node, and the horizon for the checker.
    node_hold: Nanos,
    checker_hold: Nanos,
    /// A limit of the checker that has timed out.
    expired_checker_limit: Option<Nanos>,
    /// The heartbeats at half of the timeout, when every node was woken.
    probed_heartbeats: Option<Vec<u64>>,
    /// The first slot whose start is not recorded.
    next_slot: Slot,
}

impl Keeper {
    /// Starts the clock at the monotonic time `now`.
    pub fn new(table: Arc<ClockTable>, settings: KeeperSettings, now: Nanos) -> Keeper {
        let time = table.get_time();
        Keeper {
            table,
            settings,
            origin: now - time,
            scanned_at: now,
            node_hold: 0,
            checker_hold: 0,
            expired_checker_limit: None,
            probed_heartbeats: None,
            next_slot: Slot((time.max(0) / settings.slot_duration) as u64),
        }
    }

    /// Advances the clock as far as the nodes allow at the monotonic time `now`, and calls `wake_node` for each node
    /// that must run. Returns the time until the next call.
    pub fn advance_clock(&mut self, now: Nanos, wake_node: impl FnMut(NodeId)) -> Nanos {
        let (next_time, active_time, barrier, max_horizon) = [Nanos::MAX; 4].into();
        let remote = RemoteLimits { next_time, active_time, barrier, max_horizon, is_host_excluded: false };
        self.advance_clock_within(remote, now, wake_node)
    }

    /// Lets a paced clock read `time` at the monotonic time `now`.
    pub(crate) fn allow_time(&mut self, time: Nanos, now: Nanos) {
        self.origin = self.origin.min(now - time);
    }

    pub(crate) fn advance_clock_within(
        &mut self,
        remote: RemoteLimits,
        now: Nanos,
        mut wake_node: impl FnMut(NodeId),
    ) -> Nanos {
        let interval = (now - std::mem::replace(&mut self.scanned_at, now)).min(MAX_OBSERVED_INTERVAL);
        let table = self.table.clone();
        let (header, KeeperSettings { window, step, lookahead, is_paced, .. }) = (table.get_header(), self.settings);
        // The agent attaches a node, moves the barrier and confirms a command in that order, and they are read in reverse.
        let is_command_pending = header.applied_command_count.load(SeqCst) < header.added_command_count.load(SeqCst);
        let barrier = if is_command_pending { table.get_time() + 1 } else { header.barrier.load(SeqCst) };
        let (barrier, mut minima) = (barrier.min(remote.barrier), self.scan_entries());
        minima.next_time = minima.next_time.min(remote.next_time);
        minima.active_time = minima.active_time.min(remote.active_time);

        let pace = if is_paced { now - self.origin } else { Nanos::MAX };
        let open_limit = minima.next_time.saturating_add(window).min(pace).min(remote.max_horizon);
        let limit = open_limit.min(self.get_checker_limit(open_limit, interval));
        let horizon = (limit - limit.rem_euclid(step)).min(barrier - 1).max(table.get_time());
        let is_released = |(_, entry): (_, &Entry)| entry.membership.load(SeqCst) == membership::RELEASED;
        if self.record_slot_starts(horizon, now) && (remote.is_host_excluded || iter_entries(&table).any(is_released)) {
            header.forced_release_count.fetch_add(1, SeqCst);
        }
        header.horizon.store(horizon, SeqCst);
        let gate = minima.active_time.saturating_add(lookahead).min(horizon).max(header.gate.load(SeqCst));
        header.gate.store(gate, SeqCst);
        let watermark = minima.next_time.min(horizon + 1).min(barrier);
        let has_advanced = header.watermark.fetch_max(watermark, SeqCst) < watermark;

        let is_held = minima.next_time <= horizon;
        let is_probe_due = self.limit_hold(is_held && !has_advanced, interval);
        for (node, entry) in iter_entries(&table) {
            let is_due = || {
                entry.wake_horizon.load(SeqCst).min(entry.inbox_time.load(SeqCst)) <= horizon
                    || entry.wake_gate.load(SeqCst) <= gate
                    || entry.membership.load(SeqCst) != membership::ATTACHED
            };
            if entry.is_waiting.load(SeqCst)
                && entry.membership.load(SeqCst) != membership::DETACHED
                && (is_probe_due || is_due())
                && entry.is_waiting.swap(false, SeqCst)
            {
                wake_node(node);
            }
        }
        if is_held || !is_paced { BUSY_SCAN_INTERVAL } else { IDLE_SCAN_INTERVAL.min(step) }
    }

    pub(crate) fn scan_entries(&self) -> Minima {
        let earliest_change = &self.table.get_header().earliest_change.0;
        earliest_change.store(Nanos::MAX, SeqCst);
        let mut minima = Minima { next_time: Nanos::MAX, active_time: Nanos::MAX };
        let mut include_times = |next_time: Nanos, active_time: Nanos| {
            minima.next_time = minima.next_time.min(next_time);
            minima.active_time = minima.active_time.min(active_time);
        };
        for (_, entry) in iter_entries(&self.table) {
            match entry.membership.load(SeqCst) {
                membership::JOINING => include_times(entry.join_time.load(SeqCst), entry.join_time.load(SeqCst)),
                membership::ATTACHED => {
                    // A node moves a time from its inbox to its own times, so the inbox is read first.
                    let inbox_time = entry.inbox_time.load(SeqCst);
                    include_times(inbox_time, inbox_time);
                    include_times(entry.next_time.load(SeqCst), entry.active_time.load(SeqCst));
                }
                _ => {}
            }
        }
        let changed_time = earliest_change.load(SeqCst);
        include_times(changed_time, changed_time);
        minima
    }

    /// Returns the checker's limit, unless it has kept the clock from reaching `open_limit` for too long.
    fn get_checker_limit(&mut self, open_limit: Nanos, interval: Nanos) -> Nanos {
        let limit = self.table.get_header().checker_limit.load(SeqCst);
        let is_holding = limit < open_limit && self.table.get_watermark() + self.settings.step > limit;
        self.checker_hold = if is_holding { self.checker_hold + interval } else { 0 };
        if self.checker_hold >= HOLD_TIMEOUT {
            self.expired_checker_limit = Some(limit);
        }
        if self.expired_checker_limit == Some(limit) {
            self.checker_hold = 0;
            return Nanos::MAX;
        }
        limit
    }

    /// Returns whether a slot has started.
    fn record_slot_starts(&mut self, horizon: Nanos, now: Nanos) -> bool {
        let slot = Slot((horizon.max(0) / self.settings.slot_duration) as u64);
        for started in self.next_slot.0.max(slot.0.saturating_sub(SLOT_HISTORY_LENGTH as u64))..=slot.0 {
            let (known_slot, time) = &self.table.get_header().slot_starts[started as usize % SLOT_HISTORY_LENGTH];
            time.store(now, SeqCst);
            known_slot.store(started, SeqCst);
        }
        std::mem::replace(&mut self.next_slot, slot + 1) <= slot
    }

    /// Releases the nodes that have not answered when the watermark has been held for [`HOLD_TIMEOUT`]. Returns true
    /// halfway, when all nodes must be woken, so that any number of stopped nodes hold the clock only once.
    fn limit_hold(&mut self, is_held: bool, interval: Nanos) -> bool {
        if !is_held {
            (self.node_hold, self.probed_heartbeats) = (0, None);
            return false;
        }
        self.node_hold += interval;
        let entries = self.table.get_entries();
        if self.probed_heartbeats.is_none() && self.node_hold >= HOLD_TIMEOUT / 2 {
            self.probed_heartbeats = Some(entries.iter().map(|entry| entry.heartbeat.load(SeqCst)).collect());
            self.table.get_header().probe_count.fetch_add(1, SeqCst);
            return true;
        }
        if let Some(heartbeats) = self.probed_heartbeats.take_if(|_| self.node_hold >= HOLD_TIMEOUT) {
            self.node_hold = 0;
            let watermark = self.table.get_watermark();
            let released =
                entries.iter().zip(heartbeats).filter(|&(entry, count)| release_node(entry, count, watermark));
            if released.count() > 0 {
                self.table.get_header().forced_release_count.fetch_add(1, SeqCst);
            }
        }
        false
    }
}

/// Stops waiting for a node whose heartbeat is still `heartbeat`. One that only misses a message attaches itself again
/// at `watermark`, which writes the message off and skips none of its inputs. Returns whether either applies.
fn release_node(entry: &Entry, heartbeat: u64, watermark: Nanos) -> bool {
    let state = if entry.heartbeat.load(SeqCst) == heartbeat {
        membership::RELEASED
    } else if entry.is_missing_message.load(SeqCst) {
        entry.join_time.store(watermark, SeqCst);
        membership::JOINING
    } else {
        return false;
    };
    let change = |previous| matches!(previous, membership::JOINING | membership::ATTACHED).then_some(state);
    entry.membership.fetch_update(SeqCst, SeqCst, change).is_ok()
}

/// Iterates over the nodes of this host.
fn iter_entries(table: &ClockTable) -> impl Iterator<Item = (NodeId, &Entry)> {
    table.iter_host_nodes(table.get_host_index()).map(|node| (node, table.get_entry(node)))
}
