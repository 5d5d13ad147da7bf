//! How far nodes may run, given the earliest unfinished inputs.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Nanos, NodeId};

/// Nodes may run this many further tolerances ahead of an input of low impact (`journal/decisions/switch.md`).
const LOW_IMPACT_TOLERANCE_COUNT: Nanos = 3;

/// With few steps, cores are idle while the last nodes of each one finish (`journal/decisions/one-machine.md`).
const STEPS_PER_TOLERANCE: Nanos = 12;

/// How much the timing of other nodes depends on an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Impact {
    /// The input leads to a message for which the slot waits.
    High,
    /// It leads to no message unless a timeout has passed, or is a piece of bulk data, whose transfer takes much longer.
    Low,
}

impl Impact {
    /// Returns the time at which an input with the timestamp `time` holds the horizon.
    pub fn get_hold_time(self, time: Nanos, tolerance: Nanos) -> Nanos {
        time.saturating_add(if self == Impact::Low { LOW_IMPACT_TOLERANCE_COUNT * tolerance } else { 0 })
    }
}

/// The earliest times among a set of unfinished inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Minima {
    /// The earliest timestamp.
    pub next_time: Nanos,
    /// The least sum of an input's hold time and the lookahead of its node.
    pub send_time: Nanos,
    /// The least sum of a timestamp and the lookahead, among the inputs that can lead to a message on which a frozen view
    /// depends. No such message arrives before this time plus the lookahead of its recipient.
    pub active_send_time: Nanos,
}

impl Minima {
    pub const NONE: Minima = Minima { next_time: Nanos::MAX, send_time: Nanos::MAX, active_send_time: Nanos::MAX };

    pub fn merge(self, other: Minima) -> Minima {
        Minima {
            next_time: self.next_time.min(other.next_time),
            send_time: self.send_time.min(other.send_time),
            active_send_time: self.active_send_time.min(other.active_send_time),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Window {
    tolerance: Nanos,
    /// The horizon moves in multiples of this, so that one grant covers several inputs.
    step: Nanos,
    lookaheads: Vec<Nanos>,
    max_lookahead: Nanos,
}

impl Window {
    /// A node may handle an input although a message that is up to `tolerance` earlier can still be sent to it.
    /// `lookaheads` is indexed by node, and no message takes less than the sum of those of its sender and recipient.
    pub fn new(tolerance: Nanos, lookaheads: Vec<Nanos>) -> Window {
        Window {
            tolerance,
            step: (tolerance / STEPS_PER_TOLERANCE).max(1),
            max_lookahead: lookaheads.iter().copied().max().unwrap_or(0),
            lookaheads,
        }
    }

    pub fn get_tolerance(&self) -> Nanos {
        self.tolerance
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

    /// Returns the minima of one message that `node` must handle at `time`.
    pub fn get_input_minima(&self, node: NodeId, time: Nanos, impact: Impact) -> Minima {
        let active_send_time = time.saturating_add(self.get_lookahead(node));
        Minima { next_time: time, send_time: impact.get_hold_time(active_send_time, self.tolerance), active_send_time }
    }

    /// Returns the position that `minima` allow, if no node may pass `limit`.
    pub(crate) fn compute_position(&self, minima: Minima, limit: Nanos) -> Position {
        let horizon = minima.send_time.saturating_add(self.tolerance);
        let horizon = (horizon - horizon.rem_euclid(self.step)).min(limit);
        let time = horizon.saturating_add(self.max_lookahead).min(limit);
        let gate = (minima.active_send_time - 1).min(horizon);
        Position { time, horizon, gate, watermark: minima.next_time.min(time.saturating_add(1)) }
    }
}

/// The state of the clock. No field ever decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    /// The clock's reading. No node has handled a later input.
    pub time: Nanos,
    /// A node may handle inputs up to this time plus its lookahead.
    pub horizon: Nanos,
    /// The same for deadlines. Every message that precedes them is at the scheduler.
    pub gate: Nanos,
    /// Every input before this time has been handled, and its events are in the log.
    pub watermark: Nanos,
}

impl Position {
    pub const START: Position = Position { time: -1, horizon: -1, gate: -1, watermark: 0 };

    pub fn max(self, other: Position) -> Position {
        Position {
            time: self.time.max(other.time),
            horizon: self.horizon.max(other.horizon),
            gate: self.gate.max(other.gate),
            watermark: self.watermark.max(other.watermark),
        }
    }
}
