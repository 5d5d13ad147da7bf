//! The conservative schedule: how far nodes may run, given the earliest unfinished inputs.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Nanos, NodeId, ProtocolTime};

/// The earliest times among a set of unfinished inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Minima {
    /// The earliest timestamp.
    pub next_time: ProtocolTime,
    /// The least sum of a timestamp and the lookahead of its node. No further message arrives before this time plus the
    /// lookahead of its recipient.
    pub send_time: ProtocolTime,
}

impl Minima {
    pub const NONE: Minima = Minima { next_time: ProtocolTime::MAX, send_time: ProtocolTime::MAX };

    pub fn merge(self, other: Minima) -> Minima {
        Minima { next_time: self.next_time.min(other.next_time), send_time: self.send_time.min(other.send_time) }
    }
}

#[derive(Clone, Debug)]
pub struct Window {
    /// The horizon moves in multiples of this, so that one grant covers several inputs. The earliest input is always due,
    /// because a step is at most two lookaheads.
    step: Nanos,
    lookaheads: Vec<Nanos>,
    max_lookahead: Nanos,
}

impl Window {
    /// `lookaheads` is indexed by node. Each is positive, and no message takes less than the sum of those of its sender and
    /// its recipient.
    pub fn new(lookaheads: Vec<Nanos>) -> Window {
        let min_lookahead = lookaheads.iter().copied().min().unwrap_or(0);
        assert!(min_lookahead > 0, "the least of `lookaheads` is {min_lookahead} ns; expected a positive value");
        Window { step: 2 * min_lookahead, max_lookahead: lookaheads.iter().copied().fold(0, Nanos::max), lookaheads }
    }

    /// Lets the horizon take any value. On several hosts it moves only once a round in any case.
    pub fn without_steps(self) -> Window {
        Window { step: 1, ..self }
    }

    pub fn get_node_count(&self) -> usize {
        self.lookaheads.len()
    }

    pub fn get_lookahead(&self, node: NodeId) -> Nanos {
        self.lookaheads[node.as_usize()]
    }

    /// Returns the minima of one input that `node` must handle at `time`.
    pub fn get_input_minima(&self, node: NodeId, time: ProtocolTime) -> Minima {
        Minima { next_time: time, send_time: time.saturating_add(self.get_lookahead(node)) }
    }

    /// Returns minima that keep the horizon of `node` before `time`.
    pub fn get_blocking_minima(&self, node: NodeId, time: ProtocolTime) -> Minima {
        Minima { next_time: time, send_time: time - self.get_lookahead(node) }
    }

    /// Returns the position that `minima` allow, if no node may pass `limit`.
    pub(crate) fn compute_position(&self, minima: Minima, limit: ProtocolTime) -> Position {
        let horizon = minima.send_time - 1;
        let horizon = horizon.round_down(self.step).min(limit);
        let time = horizon.saturating_add(self.max_lookahead).min(limit);
        Position { time, horizon, watermark: minima.next_time.min(time.saturating_add(1)) }
    }
}

/// The state of the clock. Only a rewind decreases a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    /// The clock's reading. No node has handled a later input.
    pub time: ProtocolTime,
    /// A node may handle inputs up to this time plus its lookahead, and up to `time`. Every message that arrives by then
    /// is at the scheduler.
    pub horizon: ProtocolTime,
    /// Every input before this time has been handled, and its events are in the log.
    pub watermark: ProtocolTime,
}

impl Position {
    /// Returns the position at which every input before `time` has been handled, and no other.
    pub fn new_before(time: ProtocolTime) -> Position {
        Position { time: time - 1, horizon: time - 1, watermark: time }
    }

    pub fn max(self, other: Position) -> Position {
        Position {
            time: self.time.max(other.time),
            horizon: self.horizon.max(other.horizon),
            watermark: self.watermark.max(other.watermark),
        }
    }
}
