//! How far nodes may run, given the earliest unfinished inputs.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Nanos, NodeId, ProtocolTime};

/// Nodes may run this many further tolerances ahead of an input, by its [`Impact`] (`journal/switch.md`, `journal/one-machine.md`).
const EXTRA_TOLERANCE_COUNTS: [Nanos; Impact::ALL.len()] = [0, 3, 15];

/// With few steps, cores are idle while the last nodes of each one finish (`journal/one-machine.md`).
const STEPS_PER_TOLERANCE: Nanos = 12;

/// How much the timing of other nodes depends on an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Impact {
    /// The input leads to a message for which the slot waits.
    High,
    /// It leads to no message unless a timeout has passed, or is a piece of bulk data, whose transfer takes much longer.
    Low,
    /// It belongs to shard repair or to the rebuild of a past payload, for which a slot does not normally wait.
    Background,
}

impl Impact {
    pub const ALL: [Impact; 3] = [Impact::High, Impact::Low, Impact::Background];

    /// Returns the time at which an input with the timestamp `time` holds the horizon.
    pub fn get_hold_time(self, time: ProtocolTime, tolerance: Nanos) -> ProtocolTime {
        time.saturating_add(EXTRA_TOLERANCE_COUNTS[self as usize] * tolerance)
    }
}

/// The earliest times among a set of unfinished inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Minima {
    /// The earliest timestamp.
    pub next_time: ProtocolTime,
    /// The least sum of an input's hold time and the lookahead of its node.
    pub send_time: ProtocolTime,
    /// The least sum of a timestamp and the lookahead, among the inputs that can lead to a message on which a frozen view
    /// depends. No such message arrives before this time plus the lookahead of its recipient.
    pub active_send_time: ProtocolTime,
}

impl Minima {
    pub const NONE: Minima =
        Minima { next_time: ProtocolTime::MAX, send_time: ProtocolTime::MAX, active_send_time: ProtocolTime::MAX };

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
    pub fn get_input_minima(&self, node: NodeId, time: ProtocolTime, impact: Impact) -> Minima {
        let active_send_time = time.saturating_add(self.get_lookahead(node));
        Minima { next_time: time, send_time: impact.get_hold_time(active_send_time, self.tolerance), active_send_time }
    }

    /// Returns the position that `minima` allow, if no node may pass `limit`.
    pub(crate) fn compute_position(&self, minima: Minima, limit: ProtocolTime) -> Position {
        let horizon = minima.send_time.saturating_add(self.tolerance);
        let horizon = (horizon - horizon.as_nanos().rem_euclid(self.step)).min(limit);
        let time = horizon.saturating_add(self.max_lookahead).min(limit);
        let gate = (minima.active_send_time - 1).min(horizon);
        let silent_horizon = if horizon == limit { limit } else { Position::START.silent_horizon };
        Position { time, horizon, gate, silent_horizon, watermark: minima.next_time.min(time.saturating_add(1)) }
    }
}

/// The state of the clock. No field ever decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    /// The clock's reading. No node has handled a later input.
    pub time: ProtocolTime,
    /// A node may handle inputs up to this time plus its lookahead.
    pub horizon: ProtocolTime,
    /// The same for deadlines. Every message that precedes them is at the scheduler.
    pub gate: ProtocolTime,
    /// The same for silent messages. It moves only at a limit, because whoever has set that waits for the watermark.
    pub silent_horizon: ProtocolTime,
    /// Every input before this time has been handled, and its events are in the log.
    pub watermark: ProtocolTime,
}

impl Position {
    pub const START: Position = Position {
        time: ProtocolTime::from_nanos(-1),
        horizon: ProtocolTime::from_nanos(-1),
        gate: ProtocolTime::from_nanos(-1),
        silent_horizon: ProtocolTime::from_nanos(-1),
        watermark: ProtocolTime::ZERO,
    };

    pub fn max(self, other: Position) -> Position {
        Position {
            time: self.time.max(other.time),
            horizon: self.horizon.max(other.horizon),
            gate: self.gate.max(other.gate),
            silent_horizon: self.silent_horizon.max(other.silent_horizon),
            watermark: self.watermark.max(other.watermark),
        }
    }
}
