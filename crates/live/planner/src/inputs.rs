//! What determines a plan.

use slotsim_backend::RealBackend;
use slotsim_scenario::Scenario;
use slotsim_types::Config;
use std::sync::Arc;

pub struct PlanInputs<'a> {
    /// A result of [`Scenario::calibrate_bids`].
    pub scenario: &'a Scenario,
    /// That of the live run, with its chain id.
    pub config: Arc<Config>,
    /// It has the secret key of every node.
    pub backend: Arc<RealBackend>,
}
