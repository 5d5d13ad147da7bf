//! Decides which of a host's nodes may run, and how far.

mod guidance;

use crate::entry::{Activity, Attachment, Entry};
use crate::minimum_tree::MinimumTree;
use crate::window::{Minima, Position, Window};
use borsh::{BorshDeserialize, BorshSerialize};
use guidance::Guidance;
use slotsim_types::{NodeId, ProtocolTime};
use std::collections::VecDeque;
use std::sync::Arc;

/// The permission for a node to run once. The node answers with the time of its next input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The node may handle inputs up to this time, because it has every message that arrives by then.
    pub horizon: ProtocolTime,
    /// When the node's current process starts.
    pub start_time: ProtocolTime,
}

/// `M` is a message, which the scheduler keeps until its arrival is due.
pub struct Scheduler<M> {
    window: Arc<Window>,
    entries: Vec<Entry<M>>,
    tree: MinimumTree,
    position: Position,
    guidance: Guidance,
    /// The latest input with which a grant has begun.
    front_time: ProtocolTime,
    /// Another host's clock may read up to this time without hearing from this host again.
    promised_time: ProtocolTime,
    start_time: ProtocolTime,
    woken_nodes: VecDeque<NodeId>,
    running_count: usize,
    blocked_count: usize,
    blocked_answer_count: u64,
    max_running_count: usize,
}

impl<M> Scheduler<M> {
    /// Every node is down at first. At most `max_running_count` nodes run at once, so that the earliest get the cores.
    pub fn new(window: Arc<Window>, max_running_count: usize) -> Scheduler<M> {
        Scheduler {
            entries: (0..window.get_node_count()).map(|_| Entry::new()).collect(),
            tree: MinimumTree::new(window.get_node_count()),
            window,
            position: Position::new_before(ProtocolTime::ZERO),
            guidance: Guidance::new(0),
            front_time: ProtocolTime::from_nanos(-1),
            promised_time: ProtocolTime::from_nanos(-1),
            start_time: ProtocolTime::ZERO,
            woken_nodes: VecDeque::new(),
            running_count: 0,
            blocked_count: 0,
            blocked_answer_count: 0,
            max_running_count,
        }
    }

    pub fn get_time(&self) -> ProtocolTime {
        self.position.time
    }

    pub fn get_watermark(&self) -> ProtocolTime {
        self.position.watermark
    }

    /// Returns the clock's reading, or a later time at which a node has had an input.
    pub fn get_front_time(&self) -> ProtocolTime {
        self.position.time.max(self.front_time)
    }

    /// Returns the time up to which nodes may run. It exceeds the clock's reading only on the guided schedule.
    pub fn get_permitted_time(&self) -> ProtocolTime {
        self.position.time.max(self.guidance.time)
    }

    /// After a mismatch they keep the watermark of every host from passing it.
    pub fn get_minima(&self) -> Minima {
        match self.guidance.mismatch {
            Some(_) => Minima { next_time: self.position.watermark, send_time: self.position.watermark },
            None => self.tree.get_minima(),
        }
    }

    /// Returns the earliest timestamp that a new input can get. No node of any host has reached it.
    pub fn get_input_time(&self) -> ProtocolTime {
        (self.get_permitted_time().max(self.promised_time) + 1).max(self.start_time)
    }

    /// Sets the input time after all hosts have agreed that no clock has reached `start_time`.
    pub fn set_start_time(&mut self, start_time: ProtocolTime) {
        (self.start_time, self.promised_time) = (start_time, self.position.time);
    }

    /// Moves the clock to just before `start_time`. Every node is down afterwards, and has no grant and no messages. The
    /// schedule is conservative.
    pub fn rewind_clock(&mut self, start_time: ProtocolTime) {
        self.position = Position::new_before(start_time);
        (self.guidance, self.front_time) = (Guidance::new(self.guidance.id + 1), start_time - 1);
        self.set_start_time(start_time);
        self.woken_nodes.clear();
        for node in (0..self.entries.len() as u32).map(NodeId) {
            self.detach_node(node);
            self.update_entry(node, |entry| {
                let (answer_count, request_count) = (entry.answer_count, entry.request_count);
                *entry = Entry { start_time, horizon: start_time - 1, answer_count, request_count, ..Entry::new() };
            });
        }
    }

    /// Returns the permitted time after [`Scheduler::advance_clock`].
    pub fn predict_time(&self, minima: Minima, limit: ProtocolTime) -> ProtocolTime {
        let position = self.position.max(self.window.compute_position(minima, limit));
        position.time.max(self.guidance.compute_time(position, limit))
    }

    /// Records that the other hosts are told this host's minima and `limit`.
    pub fn promise_minima(&mut self, limit: ProtocolTime) {
        self.promised_time = self.predict_time(self.get_minima(), limit);
    }

    /// Moves the clock as far as the `minima` of all hosts allow, but not beyond `limit`.
    pub fn advance_clock(&mut self, minima: Minima, limit: ProtocolTime) {
        self.position = self.position.max(self.window.compute_position(minima, limit));
        self.promised_time = self.position.time;
        self.advance_guided_time(limit);
    }

    /// Makes the clock wait for the next process of `node`, and returns the time at which that starts.
    pub fn hold_node(&mut self, node: NodeId) -> ProtocolTime {
        let time = self.get_input_time();
        self.set_activity(node, Activity::Idle);
        self.update_entry(node, |entry| {
            if entry.attachment != Attachment::Starting {
                (entry.attachment, entry.start_time) = (Attachment::Starting, time);
                (entry.next_time, entry.report_time) = (time, ProtocolTime::MAX);
                entry.take_messages_before(time);
                entry.guide.remove_send_times_before(time);
            }
            entry.start_time
        })
    }

    /// Lets `node` run, after [`Scheduler::hold_node`].
    pub fn attach_node(&mut self, node: NodeId) {
        self.update_entry(node, |entry| entry.attachment = Attachment::Attached);
    }

    /// Stops waiting for `node`, which a fault holds down.
    pub fn detach_node(&mut self, node: NodeId) {
        self.set_activity(node, Activity::Idle);
        self.update_entry(node, |entry| entry.attachment = Attachment::Down);
    }

    pub fn queue_message(&mut self, recipient: NodeId, arrival: ProtocolTime, message: M) {
        let (watermark, guide_end_time) = (self.position.watermark, self.guidance.end_time);
        let unpredicted_arrival = self.update_entry(recipient, |entry| {
            if entry.attachment == Attachment::Down {
                entry.take_messages_before(watermark);
            }
            // This verifies the order, whatever was predicted.
            let is_late = arrival <= entry.horizon;
            if arrival < entry.start_time {
                return is_late.then_some(arrival);
            }
            let is_unpredicted = is_late || arrival <= entry.get_guided_horizon(guide_end_time);
            entry.inbox.insert_message(arrival, message);
            is_unpredicted.then_some(arrival).or_else(|| entry.guide.match_messages(&entry.inbox, guide_end_time))
        });
        self.record_mismatch(recipient, unpredicted_arrival, false);
    }

    /// Iterates over the messages that `node` has not been given, earliest first.
    pub fn iter_messages(&self, node: NodeId) -> impl Iterator<Item = &M> {
        self.entries[node.as_usize()].inbox.iter_messages()
    }

    /// Sets the number of the host's requests that `node` has not answered. They do not hold the clock.
    pub fn set_request_count(&mut self, node: NodeId, request_count: usize) {
        let entry = &mut self.entries[node.as_usize()];
        entry.answer_count += u64::from(request_count < entry.request_count);
        entry.request_count = request_count;
    }

    /// Holds the clock until `node` has answered a further grant, because its next input may have become earlier.
    pub fn request_report(&mut self, node: NodeId) {
        let time = self.get_input_time();
        self.update_entry(node, |entry| entry.report_time = entry.report_time.min(time));
    }

    /// Gives `node` a grant even if it has no input that is due.
    pub fn wake_node(&mut self, node: NodeId) {
        self.woken_nodes.push_back(node);
    }

    /// Returns whether [`Scheduler::take_grant`] is likely to return a grant.
    pub fn has_grant(&self) -> bool {
        !self.woken_nodes.is_empty() || self.find_due_node().is_some()
    }

    /// Returns whether the guided schedule has no node that waits for a core.
    pub fn has_spare_core(&self) -> bool {
        self.is_guided() && self.guidance.due_nodes.is_empty()
    }

    /// Returns whether no node has a grant or is due for one.
    pub fn is_idle(&self) -> bool {
        self.running_count + self.blocked_count == 0 && self.find_due_node().is_none()
    }

    /// Returns whether `node` has a grant or a request that it has not answered.
    pub fn is_busy(&self, node: NodeId) -> bool {
        self.has_open_grant(node) || self.entries[node.as_usize()].request_count > 0
    }

    fn has_open_grant(&self, node: NodeId) -> bool {
        self.entries[node.as_usize()].activity != Activity::Idle
    }

    pub fn get_answer_count(&self, node: NodeId) -> u64 {
        self.entries[node.as_usize()].answer_count
    }

    /// Returns how often nodes have said that they wait for their disks or provers.
    pub fn get_blocked_answer_count(&self) -> u64 {
        self.blocked_answer_count
    }

    fn find_due_node(&self) -> Option<NodeId> {
        if self.running_count >= self.max_running_count || self.guidance.mismatch.is_some() {
            return None;
        }
        // Only an idle host runs a node that the guide does not call for. That moves the watermark past a wrong prediction.
        let may_run_any = self.running_count == 0 || !self.is_guided();
        let position = Position { time: self.get_permitted_time(), ..self.position };
        self.guidance.due_nodes.front().copied().or_else(|| may_run_any.then(|| self.tree.find_due_node(&position))?)
    }

    /// Returns a node that may run, with its grant and the messages that arrive up to its horizon.
    pub fn take_grant(&mut self) -> Option<(NodeId, Grant, Vec<M>)> {
        let mut woken_nodes = std::iter::from_fn(|| self.woken_nodes.pop_front());
        let node = woken_nodes.find(|node| self.entries[node.as_usize()].can_run()).or_else(|| self.find_due_node())?;
        let entry = &self.entries[node.as_usize()];
        let safe_horizon = (self.position.horizon + self.window.get_lookahead(node)).min(self.position.time);
        let guided_horizon = entry.get_guided_horizon(self.guidance.end_time).min(self.guidance.time);
        let (horizon, next_time) = (safe_horizon.max(guided_horizon).max(entry.horizon), entry.get_next_time());
        self.record_mismatch(node, entry.guide.find_missing_arrival().filter(|&arrival| arrival <= horizon), true);
        if self.guidance.mismatch.is_some() {
            return None;
        }
        self.set_activity(node, Activity::Running);
        let input_time = self.get_input_time();
        self.front_time = self.front_time.max(next_time.min(horizon));
        Some(self.update_entry(node, |entry| {
            (entry.next_time, entry.report_time, entry.horizon) =
                (next_time.min(input_time), ProtocolTime::MAX, horizon);
            (node, Grant { horizon, start_time: entry.start_time }, entry.take_messages_before(horizon + 1))
        }))
    }

    /// Records that `node` is alive, and needs no core until its disk or its prover has finished.
    pub fn block_node(&mut self, node: NodeId) {
        self.blocked_answer_count += 1;
        self.entries[node.as_usize()].answer_count += 1;
        if self.has_open_grant(node) {
            self.set_activity(node, Activity::Blocked);
        }
    }

    /// Records the answer to a grant. The messages that the node sent must be queued first.
    pub fn finish_grant(&mut self, node: NodeId, next_time: ProtocolTime) {
        if self.has_open_grant(node) {
            self.set_activity(node, Activity::Idle);
            self.update_entry(node, |entry| {
                entry.next_time = next_time;
                entry.guide.remove_send_times_before(next_time.min(entry.horizon + 1));
            });
        }
    }

    fn set_activity(&mut self, node: NodeId, activity: Activity) {
        let entry = &mut self.entries[node.as_usize()];
        entry.answer_count += 1;
        let previous = std::mem::replace(&mut entry.activity, activity);
        for (count, counted) in
            [(&mut self.running_count, Activity::Running), (&mut self.blocked_count, Activity::Blocked)]
        {
            *count = *count + usize::from(activity == counted) - usize::from(previous == counted);
        }
    }

    fn update_entry<T>(&mut self, node: NodeId, change: impl FnOnce(&mut Entry<M>) -> T) -> T {
        let entry = &mut self.entries[node.as_usize()];
        let result = change(entry);
        self.tree.set_keys(node, entry.get_keys(self.window.get_lookahead(node), self.guidance.end_time));
        self.update_due_nodes(node);
        result
    }
}
