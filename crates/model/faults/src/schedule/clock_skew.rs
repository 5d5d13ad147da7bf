//! The constant offset of each node's clock.

use super::FaultSchedule;
use slotsim_types::{Nanos, NodeId, derive_index};

impl FaultSchedule {
    /// Returns the constant by which the clock of `node` is ahead of true time. `clock-offset` faults add to it.
    pub fn get_clock_skew(&self, node: NodeId) -> Nanos {
        let (config, tick) = (&self.context.config, self.context.config.timing.get_tick());
        let max_tick_count = self.context.max_clock_skew / tick;
        let index = derive_index(config.seed, "clock-skew", &[node.0.into()], 2 * max_tick_count as usize + 1);
        (index as Nanos - max_tick_count) * tick
    }

    /// Returns how long before a time on the clock of `to` a small message must leave by the clock of `from`, without faults.
    pub fn get_lead_time(&self, from: NodeId, to: NodeId) -> Nanos {
        self.context.topology.get_max_latency(from, to) + self.get_clock_skew(to) - self.get_clock_skew(from)
    }
}
