//! The constant offset of each node's clock.

use slotsim_types::{Config, Nanos, NodeId, derive_index};

pub(crate) fn draw_clock_skew(config: &Config, max_clock_skew: Nanos, node: NodeId) -> Nanos {
    let tick = config.timing.get_tick();
    let max_tick_count = max_clock_skew / tick;
    let index = derive_index(config.seed, "clock-skew", &[node.0.into()], 2 * max_tick_count as usize + 1);
    (index as Nanos - max_tick_count) * tick
}
