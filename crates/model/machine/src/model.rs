//! The constants that all machines of a run share.

use slotsim_backend::{FSYNC_DURATION, READ_DURATION, scale_duration};
use slotsim_link::Topology;
use slotsim_scenario::Scenario;
use slotsim_types::{Backend, Config, Nanos, Work};
use std::sync::Arc;

#[derive(Clone)]
pub struct Model {
    pub config: Arc<Config>,
    pub backend: Arc<dyn Backend>,
    pub topology: Arc<Topology>,
    pub slot_count: u64,
    pub(crate) initial_slot_count: u64,
    pub(crate) fsync_duration: Nanos,
    pub(crate) read_duration: Nanos,
    ticks_per_work_nanosecond: f64,
}

impl Model {
    pub fn new(scenario: &Scenario, config: Arc<Config>, backend: Arc<dyn Backend>) -> Model {
        let work_time_factor = scenario.get_settings().get_work_time_factor();
        Model {
            topology: scenario.get_topology().clone(),
            slot_count: scenario.get_slot_count(),
            initial_slot_count: scenario.get_initial_slot_count(),
            fsync_duration: scale_duration(FSYNC_DURATION, work_time_factor),
            read_duration: scale_duration(READ_DURATION, work_time_factor),
            ticks_per_work_nanosecond: work_time_factor / config.timing.get_tick() as f64,
            config,
            backend,
        }
    }

    #[inline]
    pub(crate) fn get_work_duration(&self, work: Work) -> Nanos {
        self.scale_work(slotsim_backend::get_work_duration(work))
    }

    /// Returns the protocol time of work that takes `duration` on the reference machine.
    #[inline]
    pub(crate) fn scale_work(&self, duration: Nanos) -> Nanos {
        scale_duration(duration, self.ticks_per_work_nanosecond) * self.config.timing.get_tick()
    }
}
