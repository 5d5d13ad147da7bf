//! What a recorder needs to know about its run.

use slotsim_scenario::{Scenario, SharedFaultSchedule, TraceFilter};
use slotsim_types::{Backend, Config};
use std::sync::Arc;

#[derive(Clone)]
pub struct RecorderOptions {
    pub scenario: Scenario,
    pub config: Arc<Config>,
    /// Needs no secret keys.
    pub backend: Arc<dyn Backend>,
    /// The scenario's `slots`: the number of rows.
    pub slot_count: u64,
    /// Supplies the `fault` column and the Byzantine validators. A slot is looked up once it has ended.
    pub faults: SharedFaultSchedule,
    pub trace: Option<TraceFilter>,
}

impl RecorderOptions {
    /// Returns the options of a run with the faults of `scenario` alone.
    pub fn new(scenario: &Scenario, config: Arc<Config>, backend: Arc<dyn Backend>) -> RecorderOptions {
        let (slot_count, faults) = (scenario.get_slot_count(), scenario.create_shared_fault_schedule());
        let trace = scenario.get_trace_filter().cloned();
        RecorderOptions { scenario: scenario.clone(), config, backend, slot_count, faults, trace }
    }
}
