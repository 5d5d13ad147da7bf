//! What all workers of a run share.

use crate::error::{Error, Result};
use slotsim_backend::{ModelledBackend, RealBackend};
use slotsim_core::Protocol;
use slotsim_machine::Model;
use slotsim_results::RecorderOptions;
use slotsim_scenario::{FaultSchedule, Scenario, SharedFaultSchedule};
use slotsim_state::Environment;
use slotsim_types::{Backend, Config, Digest, Node, NodeConstructor, NodeId, Slot};
use std::sync::Arc;

/// Replaces or wraps a node each time that it starts. Tests use it to inject bugs.
pub type NodeWrapper = Arc<dyn Fn(NodeId, Box<dyn Node>) -> Box<dyn Node> + Send + Sync>;

#[derive(Clone)]
pub struct Setup {
    pub scenario: Scenario,
    pub model: Model,
    pub faults: Arc<FaultSchedule>,
    /// The first slot that is never simulated.
    pub end_slot: Slot,
    pub protocol: Arc<Protocol>,
    shared_faults: SharedFaultSchedule,
    pub node_wrapper: Option<NodeWrapper>,
    /// See [`slotsim_backend::symbolic`].
    pub is_symbolic: bool,
    /// The backend of a result of [`Setup::new_modelled`].
    pub modelled_backend: Option<Arc<ModelledBackend>>,
}

impl Setup {
    /// `scenario` is a result of [`Scenario::calibrate_bids`].
    pub fn new(scenario: &Scenario, node_wrapper: Option<NodeWrapper>) -> Result<Setup> {
        let config = create_config(scenario)?;
        Ok(Setup { node_wrapper, ..Setup::from_backend(scenario, config.clone(), create_backend(scenario, config)?)? })
    }

    /// Ignores `virtual.real_backend`, which changes no time.
    pub fn new_modelled(scenario: &Scenario, is_symbolic: bool) -> Result<Setup> {
        let config = create_config(scenario)?;
        let backend = Arc::new(ModelledBackend::new_with_mode(config.clone(), is_symbolic));
        Ok(Setup {
            is_symbolic,
            modelled_backend: Some(backend.clone()),
            ..Setup::from_backend(scenario, config, backend)?
        })
    }

    /// Returns a setup whose nodes can start from genesis in any slot at the same cost.
    pub fn new_without_records(scenario: &Scenario, is_symbolic: bool) -> Result<Setup> {
        let mut setup = Setup::new_modelled(scenario, is_symbolic)?;
        Arc::get_mut(&mut setup.protocol).expect("a new setup has no nodes").omits_records = true;
        Ok(setup)
    }

    pub fn from_backend(scenario: &Scenario, config: Arc<Config>, backend: Arc<dyn Backend>) -> Result<Setup> {
        let shared_faults = scenario.create_shared_fault_schedule();
        let protocol = Protocol::new(config.clone(), &*backend, Arc::new(scenario.create_workload(&shared_faults)))
            .map_err(|error| Error::Setup(error.to_string()))?;
        Ok(Setup {
            scenario: scenario.clone(),
            model: Model::new(scenario, config, backend),
            faults: scenario.get_fault_schedule().clone(),
            end_slot: scenario.get_final_slot() + 1,
            protocol,
            shared_faults,
            node_wrapper: None,
            is_symbolic: false,
            modelled_backend: None,
        })
    }

    pub fn create_node(&self, id: NodeId) -> Box<dyn Node> {
        // No fault is injected into a virtual run, so an honest validator needs no wrapper, which would hide its state
        // from the prefetcher.
        let node = if self.faults.needs_wrapper(id) {
            slotsim_machine::create_node_factory(&self.protocol, &self.shared_faults).create_node(id)
        } else {
            slotsim_core::create_node(&self.protocol, id)
        };
        let node = slotsim_results::add_message_tracing(node, id, self.scenario.get_trace_filter());
        match &self.node_wrapper {
            Some(wrap_node) => wrap_node(id, node),
            None => node,
        }
    }

    /// Returns the inputs that a saved state refers to.
    pub fn create_environment(&self) -> Environment {
        let setup = self.clone();
        slotsim_machine::create_node_environment(&self.protocol, &self.shared_faults, self.model.backend.clone())
            .with_value::<NodeConstructor>(Arc::new(move |id| setup.create_node(id)))
    }

    /// Like [`Setup::create_environment`], but every loaded node has the wrapper for faults, as on the live engine.
    pub fn create_wrapping_environment(&self) -> Environment {
        let factory = slotsim_machine::create_node_factory(&self.protocol, &self.shared_faults);
        self.create_environment().with_value::<NodeConstructor>(Arc::new(move |id| factory.create_node(id)))
    }

    pub fn create_recorder_options(&self) -> RecorderOptions {
        RecorderOptions {
            scenario: self.scenario.clone(),
            config: self.model.config.clone(),
            backend: self.model.backend.clone(),
            slot_count: self.model.slot_count,
            faults: self.shared_faults.clone(),
            trace: self.scenario.get_trace_filter().cloned(),
        }
    }

    /// Returns what `summary.json` lists as modelled.
    pub fn list_modelled_parts(&self) -> Vec<String> {
        let is_real = self.scenario.get_settings().virtual_engine.real_backend;
        let backend_parts = ["payload bytes", "signatures", "execution"].into_iter().filter(|_| !is_real);
        ["time", "network", "disks", "proving"].into_iter().chain(backend_parts).map(String::from).collect()
    }
}

fn create_config(scenario: &Scenario) -> Result<Arc<Config>> {
    scenario.require_link_model()?;
    // The chain id depends on nothing but the seed, so that runs which differ in one setting stay paired.
    Ok(Arc::new(scenario.create_config(Digest::compute("slotsim/virtual/genesis", &scenario.get_settings().seed))))
}

pub fn create_backend(scenario: &Scenario, config: Arc<Config>) -> Result<Arc<dyn Backend>> {
    if scenario.get_settings().virtual_engine.real_backend {
        Ok(Arc::new(RealBackend::from_seed(config).map_err(|error| Error::Setup(error.to_string()))?))
    } else {
        Ok(Arc::new(ModelledBackend::new(config)))
    }
}
