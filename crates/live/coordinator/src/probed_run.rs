//! Tells the HTTP probe where the nodes of a sequential run are, and when they replay.

use std::net::SocketAddr;
use std::sync::Arc;

use slotsim_agent::probe::ProbeTarget;
use slotsim_node::Genesis;
use slotsim_supervisor::GenerationId;
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::replay::ReplayGate;
use crate::shared_plan::SharedPlan;

pub struct ProbedRun {
    pub genesis: Arc<Genesis>,
    pub plan: Arc<SharedPlan>,
    pub gate: Arc<ReplayGate>,
}

impl ProbeTarget for ProbedRun {
    fn get_time(&self) -> Option<ProtocolTime> {
        self.plan.get_copy().get_time()
    }

    fn has_remote_clock(&self) -> bool {
        let plan = self.plan.get_copy();
        !plan.hosts.is_empty() && plan.clock_table.is_some()
    }

    fn get_api_address(&self, node: NodeId) -> SocketAddr {
        self.plan.get_copy().list_api_addresses(&self.genesis)[node.as_usize()]
    }

    fn get_first_slot(&self) -> Slot {
        Slot(1)
    }

    fn get_open_generation(&self) -> Option<GenerationId> {
        self.gate.get_open_generation()
    }

    fn wait_until_open(&self) -> Option<GenerationId> {
        self.gate.wait_until_open()
    }
}
