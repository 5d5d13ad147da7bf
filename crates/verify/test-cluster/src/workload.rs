//! A workload without random draws.

use slotsim_core::Protocol;
use slotsim_types::{Backend, BidPlan, Config, MILLISECOND, Nanos, NodeId, Slot, Workload};
use std::sync::Arc;

/// Returns the protocol of `config` with a `RotatingWorkload`.
pub fn create_protocol(config: Arc<Config>, backend: &dyn Backend) -> Arc<Protocol> {
    Protocol::new(config.clone(), backend, Arc::new(RotatingWorkload(config))).expect("the voting rule exists")
}

/// Builder `slot % builder_count` wins each slot, with a payload of 100 kB and a proving cost of 172 ms.
struct RotatingWorkload(Arc<Config>);

impl Workload for RotatingWorkload {
    fn get_bid_plan(&self, slot: Slot, builder: NodeId) -> BidPlan {
        let is_winner = builder == self.0.get_builder_id((slot.0 % u64::from(self.0.builder_count)) as u32);
        BidPlan { value: 1 + u64::from(is_winner), payload_bytes: 100_000, proving_cost: 172 * MILLISECOND }
    }

    fn get_proving_time(&self, _builder: NodeId, proving_cost: Nanos) -> Nanos {
        proving_cost
    }
}
