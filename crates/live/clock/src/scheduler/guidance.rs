//! The scheduler's part of the guided schedule.
//!
//! The prediction decides only when a node runs. An input is verified once the watermark has passed it, because a message
//! that arrives within an earlier horizon is a [`Mismatch`], which holds the watermark.

use super::Scheduler;
use crate::entry::Attachment;
use crate::guide::Mismatch;
use crate::window::Position;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::collections::VecDeque;

/// Nodes may run to the end of this many slots after that of the watermark.
const LEAD_SLOT_COUNT: Nanos = 1;

pub(super) struct Guidance {
    /// Changes whenever the prediction is discarded or shortened.
    pub id: u64,
    /// `None` on the conservative schedule.
    slot_duration: Option<Nanos>,
    /// The prediction covers the times before this one.
    pub end_time: ProtocolTime,
    /// A node that has its predicted messages may run up to this time.
    pub time: ProtocolTime,
    /// In the order in which they became due, so that a node collects further messages while it waits. The first is still due.
    pub due_nodes: VecDeque<NodeId>,
    pub mismatch: Option<Mismatch>,
}

impl Guidance {
    pub fn new(id: u64) -> Guidance {
        Guidance {
            id,
            slot_duration: None,
            end_time: ProtocolTime::ZERO,
            time: ProtocolTime::from_nanos(-1),
            due_nodes: VecDeque::new(),
            mismatch: None,
        }
    }

    /// It moves in whole slots, because each move makes the nodes that have reached it run once more.
    pub fn compute_time(&self, position: Position, limit: ProtocolTime) -> ProtocolTime {
        let get_end = |duration| {
            ProtocolTime::from_nanos((position.watermark.as_nanos() / duration + LEAD_SLOT_COUNT + 1) * duration - 1)
        };
        self.slot_duration.map_or(self.time, |duration| get_end(duration).min(limit).max(self.time))
    }
}

impl<M> Scheduler<M> {
    /// Selects the guided schedule until the next rewind, and returns the id for [`Scheduler::extend_guide`]. Every host of
    /// a generation must call it before that begins, or none.
    pub fn enable_guide(&mut self, slot_duration: Nanos) -> u64 {
        self.guidance.slot_duration = Some(slot_duration);
        self.guidance.id
    }

    /// Returns whether the prediction is ahead of the clock. Otherwise nodes run as on the conservative schedule.
    pub fn is_guided(&self) -> bool {
        self.guidance.end_time > self.position.time.max(ProtocolTime::ZERO)
    }

    /// No node gets a grant after a mismatch, until the next rewind.
    pub fn get_mismatch(&self) -> Option<Mismatch> {
        self.guidance.mismatch
    }

    /// Extends the prediction to just before `end_time`, unless `id` is obsolete. `nodes` has each node of the host, with the
    /// sorted times of its arrivals and of its inputs that send a message. These may repeat the earlier prediction.
    pub fn extend_guide<'a>(
        &mut self,
        id: u64,
        end_time: ProtocolTime,
        nodes: impl Iterator<Item = (NodeId, &'a [ProtocolTime], &'a [ProtocolTime])>,
    ) {
        if id != self.guidance.id || end_time <= self.guidance.end_time {
            return;
        }
        let watermark = self.position.watermark;
        let min_time = std::mem::replace(&mut self.guidance.end_time, end_time).max(watermark);
        for (node, arrivals, send_times) in nodes {
            let unpredicted_arrival = self.update_entry(node, |entry| {
                if entry.attachment == Attachment::Down {
                    entry.take_messages_before(watermark);
                }
                entry.guide.append_times(min_time.max(entry.horizon + 1).max(entry.start_time), arrivals, send_times);
                entry.guide.match_messages(&entry.inbox, end_time)
            });
            self.record_mismatch(node, unpredicted_arrival, false);
        }
    }

    /// Discards the prediction from `time` on, which no node has reached. Returns the new id for [`Scheduler::extend_guide`].
    pub fn truncate_guide(&mut self, time: ProtocolTime) -> u64 {
        (self.guidance.id, self.guidance.end_time) = (self.guidance.id + 1, self.guidance.end_time.min(time));
        for node in (0..self.entries.len() as u32).map(NodeId) {
            self.update_entry(node, |entry| entry.guide.remove_times_from(time));
        }
        self.guidance.id
    }

    pub(super) fn advance_guided_time(&mut self, limit: ProtocolTime) {
        let time = self.guidance.compute_time(self.position, limit);
        if std::mem::replace(&mut self.guidance.time, time) != time {
            (0..self.entries.len() as u32).for_each(|index| self.update_due_nodes(NodeId(index)));
        }
    }

    /// Must follow each change of the entry of `node`.
    pub(super) fn update_due_nodes(&mut self, node: NodeId) {
        let Guidance { end_time, time, ref mut due_nodes, .. } = self.guidance;
        let entry = &mut self.entries[node.as_usize()];
        if !entry.is_queued && entry.is_due_by_guide(end_time, time) {
            entry.is_queued = true;
            due_nodes.push_back(node);
        }
        while let Some(first) =
            due_nodes.pop_front_if(|first| !self.entries[first.as_usize()].is_due_by_guide(end_time, time))
        {
            self.entries[first.as_usize()].is_queued = false;
        }
    }

    pub(super) fn record_mismatch(&mut self, node: NodeId, arrival: Option<ProtocolTime>, is_missing: bool) {
        if let Some(arrival) = arrival.filter(|_| self.guidance.slot_duration.is_some()) {
            self.guidance.mismatch.get_or_insert(Mismatch { node, arrival, is_missing });
        }
    }
}
