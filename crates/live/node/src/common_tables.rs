//! What every node derives from the genesis file alike.

use crate::DecodedGenesis;
use anyhow::Result;
use slotsim_backend::RealBackend;
use slotsim_core::{Protocol, voting::list_rule_names};
use slotsim_scenario::{Overrides, Scenario, SharedFaultSchedule};
use slotsim_store::Reader;
use slotsim_types::NodeId;
use std::sync::Arc;

/// It holds everything whose size or cost grows with the number of validators, and no secret.
pub struct CommonTables {
    pub(crate) genesis: DecodedGenesis,
    pub(crate) backend: RealBackend,
    pub(crate) setup: ProtocolSetup,
}

pub(crate) struct ProtocolSetup {
    pub scenario: Scenario,
    pub shared_schedule: SharedFaultSchedule,
    pub protocol: Arc<Protocol>,
}

impl CommonTables {
    /// The tables of a builder serve any node.
    pub(crate) fn new(genesis: DecodedGenesis, node: NodeId) -> Result<CommonTables> {
        let (config, text) = (&genesis.config, genesis.get_scenario_text(node)?);
        let scenario = Scenario::parse("genesis file", text, &Overrides::default(), &list_rule_names())?;
        let backend = RealBackend::from_key_table(config.clone(), genesis.keys.clone(), [])?;
        let shared_schedule = scenario.create_shared_fault_schedule();
        let protocol = Protocol::new(config.clone(), &backend, Arc::new(scenario.create_workload(&shared_schedule)))?;
        // The stores of a process share the tables of their codec, which the first reader computes.
        Reader::open("".as_ref(), config.clone(), node);
        Ok(CommonTables { genesis, backend, setup: ProtocolSetup { scenario, shared_schedule, protocol } })
    }
}
