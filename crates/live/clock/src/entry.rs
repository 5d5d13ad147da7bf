//! What the scheduler knows of one node.

use crate::guide::NodeGuide;
use crate::inbox::Inbox;
use crate::minimum_tree::Keys;
use crate::window::Minima;
use slotsim_types::{Nanos, ProtocolTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attachment {
    /// The node holds nothing, and loses the messages that arrive.
    Down,
    /// The node has no process that could run, and holds the clock at its `start_time`.
    Starting,
    Attached,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Idle,
    Running,
    /// The node has a grant, and waits for its disk or its prover.
    Blocked,
}

pub struct Entry<M> {
    pub attachment: Attachment,
    pub activity: Activity,
    /// The earliest unfinished input that is not in `inbox`.
    pub next_time: ProtocolTime,
    /// The node needs a further grant by this time, even without an input.
    pub report_time: ProtocolTime,
    pub start_time: ProtocolTime,
    /// That of the latest grant.
    pub horizon: ProtocolTime,
    pub inbox: Inbox<M>,
    pub guide: NodeGuide,
    /// Whether the node is in the scheduler's queue of the guided schedule.
    pub is_queued: bool,
    /// Increases whenever the node shows that it is not stuck.
    pub answer_count: u64,
    /// The requests of the host that the node has not answered.
    pub request_count: usize,
}

impl<M> Entry<M> {
    pub fn new() -> Entry<M> {
        Entry {
            attachment: Attachment::Down,
            activity: Activity::Idle,
            next_time: ProtocolTime::MAX,
            report_time: ProtocolTime::MAX,
            start_time: ProtocolTime::ZERO,
            horizon: ProtocolTime::from_nanos(-1),
            inbox: Inbox::new(),
            guide: NodeGuide::default(),
            is_queued: false,
            answer_count: 0,
            request_count: 0,
        }
    }

    pub fn can_run(&self) -> bool {
        (self.attachment, self.activity) == (Attachment::Attached, Activity::Idle)
    }

    pub fn get_next_time(&self) -> ProtocolTime {
        self.next_time.min(self.report_time).min(self.inbox.get_arrival(0)).max(self.start_time)
    }

    pub fn take_messages_before(&mut self, time: ProtocolTime) -> Vec<M> {
        self.guide.remove_arrivals_before(time);
        self.inbox.take_messages_before(time)
    }

    /// Returns the time up to which the node has every predicted message, if the prediction ends at `guide_end_time`.
    pub fn get_guided_horizon(&self, guide_end_time: ProtocolTime) -> ProtocolTime {
        self.guide.find_missing_arrival().unwrap_or(guide_end_time) - 1
    }

    /// Returns whether the node can reach its next send, or else `guided_time`. Other inputs wait, and so share a grant.
    pub fn is_due_by_guide(&self, guide_end_time: ProtocolTime, guided_time: ProtocolTime) -> bool {
        let time = self.guide.find_send_time().map_or(guided_time, |time| time.min(guided_time));
        self.can_run() && (self.get_next_time()..=self.get_guided_horizon(guide_end_time)).contains(&time)
    }

    pub fn get_keys(&self, lookahead: Nanos, guide_end_time: ProtocolTime) -> Keys {
        let next_time = self.get_next_time();
        let minima = Minima { next_time, send_time: next_time.saturating_add(lookahead) };
        match self.attachment {
            Attachment::Down => Keys::NONE,
            _ if self.can_run() => {
                let has_messages = next_time <= self.get_guided_horizon(guide_end_time);
                let horizon = if has_messages { ProtocolTime::MIN } else { next_time - lookahead };
                Keys { minima, rank: minima.send_time, due_time: next_time, horizon }
            }
            _ => Keys { minima, ..Keys::NONE },
        }
    }
}
