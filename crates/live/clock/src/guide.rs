//! The guided schedule: what a virtual run has predicted for one node, and how far that lets the node run.

use crate::inbox::Inbox;
use slotsim_types::{NodeId, ProtocolTime};
use std::collections::VecDeque;
use std::fmt;

/// The messages of `node` have differed from the prediction, so no input from the watermark on is verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub node: NodeId,
    pub arrival: ProtocolTime,
    /// Whether the predicted message is absent. Otherwise the message was not predicted.
    pub is_missing: bool,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Mismatch { node, arrival, is_missing } = self;
        let description = if *is_missing { "lacks a predicted" } else { "has an unpredicted" };
        write!(formatter, "node {node} {description} message at {arrival} ns")
    }
}

/// Both lists are sorted, and hold only the times that the node has not passed.
#[derive(Default)]
pub(crate) struct NodeGuide {
    arrivals: VecDeque<ProtocolTime>,
    /// This many of `arrivals` equal those of the first messages in the inbox.
    matched_count: usize,
    /// The times of the inputs for whose results other nodes wait.
    send_times: VecDeque<ProtocolTime>,
}

impl NodeGuide {
    /// Appends the times from `min_time` on.
    pub fn append_times(&mut self, min_time: ProtocolTime, arrivals: &[ProtocolTime], send_times: &[ProtocolTime]) {
        for (target, times) in [(&mut self.arrivals, arrivals), (&mut self.send_times, send_times)] {
            target.extend(&times[times.partition_point(|&time| time < min_time)..]);
        }
    }

    pub fn remove_times_from(&mut self, time: ProtocolTime) {
        for times in [&mut self.arrivals, &mut self.send_times] {
            times.truncate(times.partition_point(|&other| other < time));
        }
        self.matched_count = self.matched_count.min(self.arrivals.len());
    }

    /// Must accompany the same removal from the inbox.
    pub fn remove_arrivals_before(&mut self, time: ProtocolTime) {
        let count = self.arrivals.partition_point(|&arrival| arrival < time);
        self.arrivals.drain(..count);
        self.matched_count = self.matched_count.saturating_sub(count);
    }

    pub fn remove_send_times_before(&mut self, time: ProtocolTime) {
        while self.send_times.pop_front_if(|send_time| *send_time < time).is_some() {}
    }

    pub fn find_send_time(&self) -> Option<ProtocolTime> {
        self.send_times.front().copied()
    }

    /// Returns the first predicted arrival that the inbox lacks.
    pub fn find_missing_arrival(&self) -> Option<ProtocolTime> {
        self.arrivals.get(self.matched_count).copied()
    }

    /// Must follow each addition to `inbox` or to the prediction, which covers the arrivals before `end_time`. Returns the
    /// arrival of a message that was not predicted.
    pub fn match_messages<M>(&mut self, inbox: &Inbox<M>, end_time: ProtocolTime) -> Option<ProtocolTime> {
        loop {
            let (arrival, expected) = (inbox.get_arrival(self.matched_count), self.find_missing_arrival());
            if expected != Some(arrival) {
                return (arrival < expected.unwrap_or(end_time)).then_some(arrival);
            }
            self.matched_count += 1;
        }
    }
}
