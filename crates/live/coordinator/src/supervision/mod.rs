//! Watches a running generation: records its stalls and disturbances, and ends a run that makes no progress.

mod disk_probe;
mod exit_timer;
mod health;
mod protocol_clock;
mod wall_clock;

use slotsim_control::host_state::HostState;
use slotsim_control::plan::Plan;
use slotsim_results::Measurement;
use slotsim_types::Nanos;

pub use self::disk_probe::DiskProbe;
pub use self::exit_timer::{ExitTimer, run_with_timeout};
pub use self::protocol_clock::StallMonitor;
pub use self::wall_clock::WallMonitor;
use crate::Notification;
use crate::hosts::Hosts;

pub enum Reaction {
    Notify(Notification),
    Record(Nanos, Measurement),
    /// The run must stop for this cause.
    Stop(String),
}

pub trait Monitor {
    /// Is called several times a second with the hosts' latest `states`.
    fn watch_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan) -> Vec<Reaction>;
}
