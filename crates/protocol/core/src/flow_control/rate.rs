//! Measures the rate of this node's downlink while it is the bottleneck. No node is told of a `bandwidth` fault.
//!
//! A message cannot follow another of its priority sooner than the link can carry it, so the fastest such pair bounds the
//! link's rate from below. The link is saturated if the mean rate of a period comes close to that peak.

use slotsim_state::Saveable;
use slotsim_types::{Context, Nanos, NodeId, NodeTime, Priority};

/// A period shows saturation once it has this many messages, and has lasted half a slot.
const MIN_MESSAGE_COUNT: u32 = 6;
/// A period ends when its mean rate falls below this fraction of its peak.
const MIN_UTILIZATION: (u64, u64) = (3, 4);
/// A measured rate applies for this many slots, unless faster messages refute it.
const LIFETIME_SLOTS: Nanos = 8;

#[derive(Clone, Copy, Saveable)]
struct Rate {
    byte_count: u64,
    duration: u64,
}

impl Rate {
    const ZERO: Rate = Rate { byte_count: 0, duration: 1 };

    /// Returns whether this rate exceeds `other` times `numerator / denominator`.
    fn exceeds(self, other: Rate, (numerator, denominator): (u64, u64)) -> bool {
        u128::from(self.byte_count * denominator) * u128::from(other.duration)
            > u128::from(other.byte_count * numerator) * u128::from(self.duration)
    }
}

#[derive(Saveable)]
struct BusyPeriod {
    started_at: NodeTime,
    /// These counts leave out the message that started the period.
    byte_count: u64,
    message_count: u32,
    peak_rate: Rate,
    /// The sender of every message, or `None` if there are several. One slow uplink also delivers at a steady rate.
    sole_sender: Option<NodeId>,
}

impl BusyPeriod {
    fn new(started_at: NodeTime, sender: NodeId) -> BusyPeriod {
        BusyPeriod { started_at, byte_count: 0, message_count: 0, peak_rate: Rate::ZERO, sole_sender: Some(sender) }
    }
}

#[derive(Saveable)]
pub struct RateMeter {
    /// The latest arrival of each [`Priority`].
    last_received_at: [NodeTime; 4],
    period: BusyPeriod,
    /// The latest rate of a saturated period, and when that period ended.
    measurement: Option<(Rate, NodeTime)>,
}

impl Default for RateMeter {
    fn default() -> RateMeter {
        let period = BusyPeriod::new(NodeTime::ZERO, NodeId(0));
        RateMeter { last_received_at: [NodeTime::ZERO; 4], period, measurement: None }
    }
}

impl RateMeter {
    #[inline]
    pub fn record_message(
        &mut self,
        slot_duration: Nanos,
        (from, received_at): (NodeId, NodeTime),
        priority: Priority,
        byte_count: u64,
    ) {
        let gap = received_at.abs_diff(std::mem::replace(&mut self.last_received_at[priority as usize], received_at));
        let (rate, period) = (Rate { byte_count, duration: gap }, &mut self.period);
        self.measurement.take_if(|(measured_rate, _)| rate.exceeds(*measured_rate, (2, 1)));
        if rate.exceeds(period.peak_rate, (1, 1)) {
            period.peak_rate = rate;
        }
        period.byte_count += byte_count;
        period.message_count += 1;
        period.sole_sender.take_if(|sender| *sender != from);
        let mean_rate = Rate { byte_count: period.byte_count, duration: received_at.abs_diff(period.started_at) };
        // An idle link also receives one message a slot at a steady rate.
        if gap < slot_duration as u64 * 7 / 8 && mean_rate.exceeds(period.peak_rate, MIN_UTILIZATION) {
            let is_long = period.message_count >= MIN_MESSAGE_COUNT && mean_rate.duration >= slot_duration as u64 / 2;
            if !is_long || period.sole_sender.is_some() {
                return;
            }
            self.measurement = Some((mean_rate, received_at));
        }
        self.period = BusyPeriod::new(received_at, from);
    }

    /// Returns the bytes that the downlink carries in a slot, if it has been saturated recently.
    #[inline]
    pub fn get_slot_capacity(&self, context: &Context) -> Option<u64> {
        let slot_duration = context.config.timing.slot_duration;
        let (rate, measured_at) = self.measurement?;
        (!context.has_timed_out(measured_at, LIFETIME_SLOTS * slot_duration))
            .then(|| (u128::from(rate.byte_count) * slot_duration as u128 / u128::from(rate.duration)) as u64)
    }

    /// Forgets what no later message depends on.
    pub fn expire_history(&mut self, context: &Context) {
        if self.get_slot_capacity(context).is_none() {
            *self = RateMeter::default();
        }
    }
}
