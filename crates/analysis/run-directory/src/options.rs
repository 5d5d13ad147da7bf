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
